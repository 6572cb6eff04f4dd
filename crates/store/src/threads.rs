//! Starts threads without the panic of `thread::spawn`, since a limit on processes can refuse any of them.

use std::fmt::Display;
use std::{io, thread};

/// Nobody waits for the thread.
pub fn start_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<()> {
    thread::Builder::new().name(name.to_owned()).spawn(body).map(drop).map_err(no_thread)
}

/// The system's own words for this error name neither threads nor a limit.
pub fn no_thread(error: impl Display) -> io::Error {
    io::Error::other(format!("cannot start a thread: {error}; raise the limit on processes"))
}
