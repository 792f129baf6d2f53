/* Through LD_PRELOAD, makes each name lookup append one byte to the file $LOOKUP_LOG_PATH and never return. */
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    int descriptor = open(getenv("LOOKUP_LOG_PATH"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (write(descriptor, ".", 1) != 1) abort();
    close(descriptor);
    for (;;) pause();
}
