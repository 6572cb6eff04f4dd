// Sends a process SIGTERM while it installs its handler: just before the system call if NOTICE is "before", and
// just after it if that is "after". With "open", the signal comes as the process opens its first file.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void give_notice_if(const char *moment) {
    static _Atomic int notices;
    if (!strcmp(getenv("NOTICE"), moment) && !notices++) kill(getpid(), SIGTERM);
}

int open64(const char *path, int flags, mode_t mode) {
    __typeof__(&open64) real = dlsym(RTLD_NEXT, "open64");
    give_notice_if("open");
    return real(path, flags, mode);
}

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    __typeof__(&sigaction) real = dlsym(RTLD_NEXT, "sigaction");
    if (number != SIGTERM || !action) return real(number, action, old);
    give_notice_if("before");
    int result = real(number, action, old);
    give_notice_if("after");
    return result;
}
