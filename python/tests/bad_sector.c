// Preloaded into a process to fail every read of the file that BAD_FILE names, under any of its names.

#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool fails(int file) {
    struct stat opened, bad;
    if (fstat(file, &opened) || !S_ISREG(opened.st_mode) || stat(getenv("BAD_FILE"), &bad)) return false;
    errno = EIO;
    return opened.st_dev == bad.st_dev && opened.st_ino == bad.st_ino;
}

ssize_t read(int file, void *bytes, size_t count) {
    return fails(file) ? -1 : syscall(SYS_read, file, bytes, count);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    return fails(file) ? -1 : syscall(SYS_pread64, file, bytes, count, offset);
}
