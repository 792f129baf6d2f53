// A preloaded library that advances the wall clock of libc by four days. The API of a node reads that clock, but its
// engine calls the vDSO, and so books entries at the real time. If FAST_CLOCK_FILE is set, the clock advances
// only while that file exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *path = getenv("FAST_CLOCK_FILE");
    if (result == 0 && clock == CLOCK_REALTIME && (!path || access(path, F_OK) == 0)) time->tv_sec += 4 * 86400;
    return result;
}
