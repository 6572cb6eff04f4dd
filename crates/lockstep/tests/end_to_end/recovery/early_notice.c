// Sends a process SIGTERM while it installs its handler: just before the system call if NOTICE is "before", and
// otherwise just after it.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    __typeof__(&sigaction) real = dlsym(RTLD_NEXT, "sigaction");
    if (number != SIGTERM || !action) return real(number, action, old);
    int is_before = !strcmp(getenv("NOTICE"), "before");
    if (is_before) kill(getpid(), SIGTERM);
    int result = real(number, action, old);
    if (!is_before) kill(getpid(), SIGTERM);
    return result;
}
