//! Finds out whether the log is the reason why no coordinator answers.
//!
//! A coordinator that refuses the log exits and writes nothing more to the store. So a client that gets no
//! answer reads the log itself, on a thread of its own, and can give the user the same reason.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_control::log;
use lockstep_store::Store;

use crate::operations::Operations;

/// A check reads the whole log, which a call that is answered after a short delay should not cause.
const FIRST_DELAY: Duration = Duration::from_secs(3);
const INTERVAL: Duration = Duration::from_secs(60);

/// Lasts for one call to the cluster.
pub(super) struct LogCheck {
    due: Instant,
    running: Option<JoinHandle<Option<String>>>,
}

impl LogCheck {
    pub fn new() -> LogCheck {
        LogCheck { due: Instant::now() + FIRST_DELAY, running: None }
    }

    /// Starts a check if one is due, and gives the fault that a finished one has found. It never blocks.
    pub fn poll(&mut self, store: &Store) -> Option<String> {
        if self.running.is_none() && Instant::now() >= self.due {
            let store = store.clone();
            let check = move || log::find_fault(store.url(), |batch| Operations::perform_all(&store, batch));
            self.running = thread::Builder::new().spawn(check).ok();
        }
        let finished = self.running.take_if(|check| check.is_finished())?;
        self.due = Instant::now() + INTERVAL;
        finished.join().ok()?
    }
}
