//! Starts more processes of the program that this one runs.
//!
//! Invariant: a child runs its parent's very code. It is never started by the binary's path, where an upgrade may have
//! put another build, or nothing. The kernel keeps the original file for as long as a process runs it.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use lockstep_store::fstab;

const RUNNING_BINARY: &str = "/proc/self/exe";
const PROCESS_NAME: &str = "/proc/self/comm";

/// Returns a command that runs this program, with no arguments yet.
pub fn command() -> Command {
    let mut command = Command::new(RUNNING_BINARY);
    command.arg0(env::args_os().next().unwrap_or_default());
    command.envs(fstab::is_ignored().then_some((fstab::IGNORE_VARIABLE, "1")));
    command
}

/// Daemons often ignore SIGCHLD, and all that they start inherits this. The kernel then discards the exit status of
/// every child, and waiting for one fails.
pub fn keep_exit_statuses() {
    // SAFETY: the default action runs no code of ours.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// The kernel names a child of [`command`] `exe`. This gives it the program's name again, for `top` and `pgrep`.
pub fn restore_name() {
    let program = env::args_os().next().unwrap_or_default();
    if let Some(name) = Path::new(&program).file_name()
        && fs::read(PROCESS_NAME).is_ok_and(|name| name == b"exe\n")
    {
        fs::write(PROCESS_NAME, name.as_bytes()).ok();
    }
}
