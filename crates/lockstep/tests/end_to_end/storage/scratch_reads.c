// Preloaded into a worker to spoil its reads from files in a folder named "faulty", for as long as a file beside that
// folder says so: "faulty.slow", "faulty.hung" or "faulty.broken". "faulty.broken-for-programs" fails only the reads
// that a compiled program's own call leads to.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <execinfo.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { DELAY_MICROSECONDS = 10000, MOST_FRAMES = 128 };

static bool has_fault(int file, const char *fault) {
    char link[32], path[PATH_MAX + 16] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *folder = readlink(link, path, PATH_MAX) > 0 ? strstr(path, "/faulty/") : NULL;
    if (!folder) return false;
    sprintf(folder, "/faulty.%s", fault);
    return access(path, F_OK) == 0;
}

static bool is_within_a_program(void) {
    void *frames[MOST_FRAMES];
    Dl_info found;
    for (int count = backtrace(frames, MOST_FRAMES); count-- > 0;)
        if (dladdr(frames[count], &found) && found.dli_sname && !strcmp(found.dli_sname, "lockstep_compute")) return true;
    return false;
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    if (has_fault(file, "slow")) usleep(DELAY_MICROSECONDS);
    while (has_fault(file, "hung")) usleep(DELAY_MICROSECONDS);
    if (has_fault(file, "broken") || (has_fault(file, "broken-for-programs") && is_within_a_program())) {
        errno = EIO;
        return -1;
    }
    return ((__typeof__(&pread64))dlsym(RTLD_NEXT, "pread64"))(file, bytes, count, offset);
}
