//! What a program that drives this command, as the Python package does, gets with `LOCKSTEP_DRIVEN=1`.
//!
//! Progress is lines of JSON on standard error, and the end of standard input counts as Ctrl-C. So a
//! driver that holds that pipe leaves no local cluster behind, even if it is killed.

use std::{env, io};

use signal_hook::consts::SIGTERM;

use crate::args::Command;

pub fn is_on() -> bool {
    env::var_os("LOCKSTEP_DRIVEN").is_some_and(|value| value == "1")
}

/// Only the commands that follow a job listen: the processes of a local cluster inherit the variable too.
pub fn watch(command: &Command) -> io::Result<()> {
    if is_on() && matches!(command, Command::Run(_) | Command::Prepare(_) | Command::Wait(_)) {
        lockstep_store::start_thread("driver", || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            signal_hook::low_level::raise(SIGTERM)
        })?;
    }
    Ok(())
}
