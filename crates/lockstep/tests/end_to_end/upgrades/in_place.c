// Shows each file's time of modification as its change time, as if a recording had never been packed and unpacked.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *state) {
    int outcome = syscall(SYS_statx, folder, path, flags, mask, state);
    if (outcome == 0) state->stx_ctime = state->stx_mtime;
    return outcome;
}
