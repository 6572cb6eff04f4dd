//! What a program that drives this command, as the Python package does, gets with `LOCKSTEP_DRIVEN=1`.
//!
//! Progress is lines of JSON on standard error, and the end of standard input counts as Ctrl-C. So a
//! driver that holds that pipe leaves no local cluster behind, even if it is killed. A job that is accepted is printed with its
//! key, and an error is followed by a line of JSON with its code.

use std::env;
use std::io::{self, Write};

use lockstep_node::Error;
use lockstep_protocol::Refusal;
use signal_hook::consts::SIGTERM;

use crate::args::Command;

// This gives a driver progress that it can parse, and a way to stop the command: Python's Ctrl-C took 0.07 s
// with 16 workers on 33 million edges. It is off because the end of standard input then cancels the job. Only
// a program that holds that pipe should turn it on. See journal/python-package.md.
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

/// A driver decides by this code, and never by the words of a message.
pub fn tell_code(error: &anyhow::Error) {
    let code = match error.downcast_ref() {
        Some(Error::Declined(Refusal::QueueFull, _)) => "queue-full",
        Some(Error::Declined(Refusal::IdTaken, _)) => "id-taken",
        Some(Error::Declined(Refusal::Committed, _)) => "committed",
        Some(Error::Unavailable(_)) => "unavailable",
        Some(Error::Unconfirmed(_)) => "unconfirmed",
        Some(Error::Declined(Refusal::Other, _) | Error::Refused(_) | Error::NoSuchJob(_)) | None => {
            "refused"
        }
    };
    if is_on() {
        let _driver_is_gone = io::stderr().write_all(format!("{{\"error\":\"{code}\"}}\n").as_bytes());
    }
}
