// Kills its process at the fsync that KILL_AT_SYNC counts to. Every change to a store ends in one.
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    static _Atomic int syncs;
    if (++syncs == atoi(getenv("KILL_AT_SYNC"))) raise(SIGKILL);
    return syscall(SYS_fsync, file);
}
