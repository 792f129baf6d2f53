/* Through LD_PRELOAD, answers each name lookup with the IPv4 addresses in the file $LOOKUP_ANSWER_PATH. Without that file,
 * a lookup appends one byte to the file $LOOKUP_LOG_PATH and never returns. */
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    FILE *answer = fopen(getenv("LOOKUP_ANSWER_PATH") ?: "", "r");
    if (answer) {
        for (char text[16]; fscanf(answer, "%15s", text) == 1; result = &(*result)->ai_next) {
            *result = calloc(1, sizeof(struct addrinfo) + sizeof(struct sockaddr_in));
            struct sockaddr_in *address = (struct sockaddr_in *)(*result + 1);
            *address = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(text)};
            **result = (struct addrinfo){.ai_family = AF_INET, .ai_addrlen = sizeof *address, .ai_addr = (void *)address};
        }
        return fclose(answer);
    }
    int descriptor = open(getenv("LOOKUP_LOG_PATH"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (write(descriptor, ".", 1) != 1) abort();
    close(descriptor);
    for (;;) pause();
}
