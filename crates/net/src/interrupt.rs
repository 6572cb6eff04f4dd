//! Tells all threads of an attempt to give it up, waking those that wait on sockets.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Error;

pub struct Interrupt {
    raised: AtomicBool,
    trigger: UnixStream,
    /// Readable for good once raised.
    pub(crate) signal: UnixStream,
}

impl Interrupt {
    pub fn new() -> io::Result<Interrupt> {
        let (trigger, signal) = UnixStream::pair()?;
        Ok(Interrupt { raised: AtomicBool::new(false), trigger, signal })
    }

    pub fn raise(&self) {
        self.raised.store(true, Ordering::SeqCst);
        let _already_shut = self.trigger.shutdown(Shutdown::Write);
    }

    /// Sleeps until it is raised, or for `timeout` at most. Tells whether it is.
    pub fn wait(&self, timeout: Duration) -> bool {
        poll_for(&mut [PollFd::new(&self.signal, PollFlags::IN)], timeout);
        self.check().is_err()
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.raised.load(Ordering::SeqCst) { Err(Error::Interrupted) } else { Ok(()) }
    }
}

/// A signal or a passing lack of memory only ends the wait early, which every caller allows for.
pub(crate) fn poll_for(sockets: &mut [PollFd], timeout: Duration) {
    let _woken_early = poll(sockets, Timespec::try_from(timeout).ok().as_ref());
}
