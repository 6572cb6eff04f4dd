// Preloaded into a process to give it a faulty file system and a wrong clock.
//
// Each call looks afresh at the file that FAULT_RULES names, whose lines are a fault and its argument.
// Only paths under a folder named "volume" are affected, and each one struck is added to FAULT_LOG.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

enum { RULES_BYTES = 1024, HOLD_CHECK_MICROSECONDS = 20000, MOST_DESCRIPTORS = 65536 };

// Gives the argument of the first rule for `fault`, in `rules`, or NULL.
static const char *argument(const char *fault, char rules[RULES_BYTES]) {
    int file = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_RULES"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return NULL;
    ssize_t bytes = read(file, rules, RULES_BYTES - 1);
    close(file);
    rules[bytes > 0 ? bytes : 0] = 0;
    size_t length = strlen(fault);
    for (char *rest, *line = strtok_r(rules, "\n", &rest); line; line = strtok_r(NULL, "\n", &rest)) {
        if (strncmp(line, fault, length) == 0 && line[length] == ' ') return line + length + 1;
    }
    return NULL;
}

static long number(const char *fault) {
    char rules[RULES_BYTES];
    const char *digits = argument(fault, rules);
    return digits ? atol(digits) : 0;
}

static bool applies(const char *fault, const char *path) {
    char rules[RULES_BYTES];
    const char *fragment = argument(fault, rules);
    return fragment && strstr(path, fragment);
}

static void record(const char *what) {
    int flags = O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC;
    int file = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_LOG"), flags, 0666);
    dprintf(file, "%s\n", what);
    close(file);
}

static bool strike(const char *path, int error) {
    record(path);
    errno = error;
    return true;
}

// The store names files by way of a descriptor of their folder. These are the names by which such were opened.
static char *opened_as[MOST_DESCRIPTORS];

// Gives the path with that folder's own name, in `real`.
static const char *resolve(const char *path, char real[PATH_MAX]) {
    unsigned folder = 0, length = 0;
    if (!path || sscanf(path, "/proc/self/fd/%u%n", &folder, (int *)&length) != 1) return path;
    if (folder >= MOST_DESCRIPTORS || !opened_as[folder] || !(fcntl(folder, F_GETFL) & O_PATH)) return path;
    snprintf(real, PATH_MAX, "%s%s", opened_as[folder], path + length);
    return real;
}

// Delays or holds a call, and says whether it must then fail.
static bool fails(const char *path, bool writes) {
    char real[PATH_MAX];
    path = resolve(path, real);
    if (!strstr(path, "/volume/")) return false;
    long delay_milliseconds = number("delay");
    if (delay_milliseconds) usleep(delay_milliseconds * 1000);
    const char *hold = writes ? "hold-writes" : "hold-reads";
    if (applies(hold, path)) record(path);
    while (applies(hold, path) && !applies("fail", path)) usleep(HOLD_CHECK_MICROSECONDS);
    if (applies("fail", path)) return strike(path, EIO);
    return writes && applies("full", path) && strike(path, ENOSPC);
}

int open64(const char *path, int flags, ...) {
    bool creates = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE;
    va_list rest;
    va_start(rest, flags);
    mode_t mode = creates ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    if (!(flags & O_PATH)) return fails(path, creates) ? -1 : REAL(open64)(path, flags, mode);
    // Such a descriptor only gives names, and the call that uses it is struck in its turn.
    int folder = REAL(open64)(path, flags, mode);
    if (folder >= 0 && folder < MOST_DESCRIPTORS) {
        free(opened_as[folder]);
        opened_as[folder] = strdup(path);
    }
    return folder;
}

DIR *opendir(const char *path) { return fails(path, false) ? NULL : REAL(opendir)(path); }

int statx(int folder, const char *given, int flags, unsigned mask, struct statx *found) {
    // A link itself can still be seen when the mount that it leads to is down.
    char target[1], real[PATH_MAX];
    const char *volatile name = given;  // Rust asks with NULL whether the call exists.
    const char *path = resolve(name, real);
    bool is_stale = name && strstr(path, "/volume/") && applies("stale", path) &&
                    !((flags & AT_SYMLINK_NOFOLLOW) && readlink(path, target, 1) > 0);
    bool may_hold = name && strstr(path, "/volume/");
    if (may_hold && applies("hold-looks", path)) record(path);
    while (may_hold && applies("hold-looks", path)) usleep(HOLD_CHECK_MICROSECONDS);
    if (may_hold && applies("deny", path) && strike(path, EACCES)) return -1;
    static int looks;
    if (is_stale && number("stale-looks") && looks++ >= number("stale-looks")) is_stale = false;
    return is_stale && strike(path, ESTALE) ? -1 : REAL(statx)(folder, given, flags, mask, found);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    return fails(to, true) ? -1 : REAL(linkat)(from_folder, from, to_folder, to, flags);
}

// Tells a new write into a folder from another try at the last one, by the number of names there.
// In staging each try has a name of its own, so there only the parts' first tries are told apart.
static unsigned long write_id(const char *folder) {
    const char *staging = strstr(folder, "/staging-");
    const char *try = staging ? strchr(staging + 1, '/') : NULL;
    if (staging && !(try && strcmp(strrchr(folder, '-'), "-1") == 0)) return try != NULL;
    unsigned long id = 0;
    for (const char *letter = folder; *letter; letter++) id = id * 131 + *letter;
    DIR *names = REAL(opendir)(folder);
    for (struct dirent *entry; names && (entry = readdir(names));) id += (entry->d_name[0] != '.') * 1000003;
    if (names) closedir(names);
    return id;
}

// A write ends by syncing its folder, so failing that is losing the reply to a write that happened.
int fsync(int file) {
    char link[32], path[PATH_MAX] = "", mark[PATH_MAX];
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && applies("lose-replies", path) &&
        fstat(file, &status) == 0 && S_ISDIR(status.st_mode)) {
        snprintf(mark, sizeof mark, "%s-%lx", getenv("FAULT_LOG"), write_id(path));
        if (mkdir(mark, 0777) == 0 && strike(path, EIO)) return -1;
    }
    return REAL(fsync)(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static __typeof__(&clock_gettime) real;
    if (!real) real = REAL(clock_gettime);
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += number("clock");
    return result;
}
