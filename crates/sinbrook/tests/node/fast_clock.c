// A preloaded library that advances the wall clock of libc by four days. The API of a node reads that clock, but its
// engine calls the vDSO, and so books entries at the real time.

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += 4 * 86400;
    return result;
}
