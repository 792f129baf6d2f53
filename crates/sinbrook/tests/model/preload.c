// A preloaded library that shifts a node's clocks, and kills the node at a chosen write. It skips syncs, which a kill of
// the process cannot undo. The file $MODEL_CONTROL_PATH has a `struct control`.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct control {
    // It is added to the wall clock and the boot clock.
    int64_t elapsed_seconds;
    // It is added only to the wall clock, because it may be negative.
    int64_t first_offset_seconds;
    // The write of this process that takes `remaining_write_count` from 1 to 0 kills it instead.
    int64_t victim_pid;
    int64_t remaining_write_count;
} *control;

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (control && (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME)) time->tv_sec += control->elapsed_seconds;
    if (control && clock == CLOCK_REALTIME) time->tv_sec += control->first_offset_seconds;
    return result;
}

// The engine calls the vDSO without libc, so this process's copy of that function becomes `mov rax, target; jmp rax`.
__attribute__((constructor)) static void install_clock(void) {
    int descriptor = open(getenv("MODEL_CONTROL_PATH"), O_RDWR | O_CLOEXEC);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    void *function = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = clock_gettime;
    unsigned char code[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(code + 2, &target, sizeof target);
    // A debugger's way to write code. Unlike `mprotect`, it does not depend on the size of the vDSO or on its seal.
    int memory = open("/proc/self/mem", O_WRONLY | O_CLOEXEC);
    long written_count = function ? syscall(SYS_pwrite64, memory, code, sizeof code, function) : 0;
    close(memory);
    if (control != MAP_FAILED && written_count == sizeof code) return;
    Dl_info vdso;
    if (control == MAP_FAILED || !dladdr(function, &vdso) ||
        mprotect(vdso.dli_fbase, 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) {
        perror("cannot replace the clock");
        abort();
    }
    memcpy(function, code, sizeof code);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    if (control->victim_pid == getpid() && __atomic_sub_fetch(&control->remaining_write_count, 1, __ATOMIC_SEQ_CST) == 0) {
        raise(SIGKILL);
    }
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

int fsync(int descriptor) { return 0; }

int fdatasync(int descriptor) { return 0; }
