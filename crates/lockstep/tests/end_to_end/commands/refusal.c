// Refuses one start of a thread or a process, as a limit on processes would.
//
// REFUSAL is "COMMAND CALL N": the Nth such call in a process that runs that command of Lockstep's. The file
// "refused" in TMPDIR's parent is made then, and keeps any other process from being refused too.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char refused_call[32], note[4096];
static atomic_int calls_left;

__attribute__((constructor)) static void read_rule(int argc, char **argv) {
    char command[32];
    int nth;
    const char *rule = getenv("REFUSAL");
    if (!rule || sscanf(rule, "%31s %31s %d", command, refused_call, &nth) != 3) abort();
    if (argc > 1 && !strcmp(argv[1], command)) calls_left = nth;
    snprintf(note, sizeof note, "%s/../refused", getenv("TMPDIR"));
}

static int refuses(const char *call) {
    return !strcmp(call, refused_call) && --calls_left == 0 && !close(open(note, O_CREAT | O_EXCL, 0600));
}

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*body)(void *), void *argument) {
    return refuses("thread") ? EAGAIN : REAL(pthread_create)(thread, attributes, body, argument);
}

int posix_spawnp(pid_t *pid, const char *file, const posix_spawn_file_actions_t *actions,
                 const posix_spawnattr_t *attributes, char *const argv[], char *const envp[]) {
    return refuses("process") ? EAGAIN : REAL(posix_spawnp)(pid, file, actions, attributes, argv, envp);
}
