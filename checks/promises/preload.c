/* LD_PRELOAD library: clock offsets, slow or failed syncs, and a copy of each synced file for power loss. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <netinet/in.h>
#include <time.h>
#include <unistd.h>
static volatile struct { int64_t elapsed_seconds, sync_delay_us, is_disk_full, is_sync_failing, wall_clock_error_seconds; } *control;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int read_clock(clockid_t id, struct timespec *value) {
    int result = syscall(SYS_clock_gettime, id, value);
    if (id == CLOCK_REALTIME || id == CLOCK_BOOTTIME) value->tv_sec += control->elapsed_seconds;
    if (id == CLOCK_REALTIME) value->tv_sec += control->wall_clock_error_seconds;
    return result;
}
__attribute__((constructor)) static void install_hooks(void) {
    control = mmap(0, 40, PROT_READ, MAP_SHARED, open(getenv("PRELOAD_CONTROL"), O_RDONLY), 0);
    /* The node calls the vDSO directly, so redirect this process's private copy of it (x86-64). */
    char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *target = read_clock;
    memcpy(jump + 2, &target, 8);
    Dl_info info;
    if (!dladdr(entry, &info) || mprotect(info.dli_fbase, 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) abort();
    memcpy(entry, jump, 12);
}
/* Copies the file to $SYNCED_DIRECTORY/<inode>. A hard link prevents the reuse of the inode number. */
static void save_synced_content(int fd) {
    static char content[1 << 16], saved[1 << 16];
    char source_path[64], path[512];
    struct stat info;
    if (!getenv("SYNCED_DIRECTORY") || fstat(fd, &info) || !S_ISREG(info.st_mode) || !info.st_nlink) return;
    pthread_mutex_lock(&lock);
    snprintf(source_path, sizeof source_path, "/proc/self/fd/%d", fd);
    snprintf(path, sizeof path, "%s/%lu.link", getenv("SYNCED_DIRECTORY"), info.st_ino);
    linkat(AT_FDCWD, source_path, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
    path[strlen(path) - 5] = 0;
    /* Closing a second descriptor would release SQLite's POSIX locks, so a readable fd is used directly. */
    int source = (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY ? open(source_path, O_RDONLY) : fd;
    int target = open(path, O_RDWR | O_CREAT, 0600);
    off_t offset = 0;
    for (ssize_t size; (size = pread(source, content, sizeof content, offset)) > 0; offset += size)
        if (pread(target, saved, size, offset) != size || memcmp(content, saved, size)) syscall(SYS_pwrite64, target, content, size, offset);
    if (ftruncate(target, offset)) abort();
    close(target);
    if (source != fd) close(source);
    pthread_mutex_unlock(&lock);
}
int fsync(int fd) {
    usleep(control->sync_delay_us);
    if (control->is_sync_failing) return errno = EIO, -1;
    save_synced_content(fd);
    return 0;
}
int fdatasync(int fd) { return fsync(fd); }
static int is_refused(int fd) { struct stat info; return control && control->is_disk_full && fd > 2 && !fstat(fd, &info) && S_ISREG(info.st_mode); }
ssize_t write(int fd, const void *data, size_t size) { return is_refused(fd) ? (errno = ENOSPC, -1) : syscall(SYS_write, fd, data, size); }
ssize_t pwrite64(int fd, const void *data, size_t size, off64_t offset) {
    return is_refused(fd) ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, fd, data, size, offset);
}
/* Binds each outbound IPv4 connection to 127.0.1.$FIRM_INDEX, so that the proxy knows its source. */
int connect(int fd, const struct sockaddr *address, socklen_t size) {
    if (address->sa_family == AF_INET && getenv("FIRM_INDEX")) {
        struct sockaddr_in source = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(0x7f000101 + atoi(getenv("FIRM_INDEX")))};
        bind(fd, (struct sockaddr *)&source, sizeof source);
    }
    return syscall(SYS_connect, fd, address, size);
}
