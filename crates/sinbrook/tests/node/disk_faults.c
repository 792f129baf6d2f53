/* Injects a disk fault through LD_PRELOAD.
   The file $DISK_FAULT_PATH has "ACTION INDEX PATTERN". The fault hits call number INDEX, from 0, among the writes, syncs,
   renames and deletions whose path contains PATTERN, and creates the file $DISK_FAULT_PATH.hit.
   ACTION is "kill" for SIGKILL, "fail" for ENOSPC in that call, or "full" for ENOSPC in all later writes and syncs too.
   "stop" sends SIGSTOP, and the call succeeds after SIGCONT. */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <fcntl.h>
#include <unistd.h>

static int must_fail(const char *path, int needs_space) {
    static int call_count;
    char action[16], pattern[256], hit_path[4096];
    int fault_index;
    const char *control_path = getenv("DISK_FAULT_PATH");
    FILE *control = fopen(control_path, "r");
    if (!control) return 0;
    int field_count = fscanf(control, "%15s %d %255s", action, &fault_index, pattern);
    fclose(control);
    if (field_count != 3 || !strstr(path, pattern)) return 0;
    int index = __atomic_fetch_add(&call_count, 1, __ATOMIC_SEQ_CST);
    if (index < fault_index || (index > fault_index && (strcmp(action, "full") || !needs_space))) return 0;
    snprintf(hit_path, sizeof hit_path, "%s.hit", control_path);
    close(creat(hit_path, 0600));
    if (!strcmp(action, "kill")) kill(getpid(), SIGKILL);
    if (!strcmp(action, "stop")) return raise(SIGSTOP);
    errno = ENOSPC;
    return 1;
}

static int must_fail_descriptor(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return descriptor > 2 && readlink(link, path, sizeof path - 1) > 0 && must_fail(path, 1);
}

ssize_t write(int descriptor, const void *bytes, size_t count) {
    return must_fail_descriptor(descriptor) ? -1 : syscall(SYS_write, descriptor, bytes, count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    return must_fail_descriptor(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

int fsync(int descriptor) { return must_fail_descriptor(descriptor) ? -1 : syscall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return must_fail_descriptor(descriptor) ? -1 : syscall(SYS_fdatasync, descriptor); }

int rename(const char *source, const char *target) {
    return must_fail(target, 0) ? -1 : syscall(SYS_renameat2, AT_FDCWD, source, AT_FDCWD, target, 0);
}

int unlink(const char *path) { return must_fail(path, 0) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0); }
