//! Finds out whether the log is the reason why no coordinator answers.
//!
//! A coordinator that refuses the log exits and writes nothing more to the store. So a client that gets no
//! answer reads the log itself, on a thread of its own, and can give the user the same reason.
//! So does one that must know of a job before it starts a cluster.

use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_control::ledger::Stage;
use lockstep_control::log;
use lockstep_protocol::JobId;
use lockstep_store::Store;

use super::timeouts::STATUS_TIMEOUT;
use crate::identity;
use crate::operations::Operations;

/// A check reads the whole log, which a call that is answered after a short delay should not cause.
const FIRST_DELAY: Duration = Duration::from_secs(3);
const INTERVAL: Duration = Duration::from_secs(60);

/// Returns the number of workers with which an open job was submitted, if the store's log can be read in good time.
pub fn workers_of_open_job(store_url: &str, job: &JobId) -> Option<u32> {
    let (url, job, (sender, found)) = (store_url.to_owned(), job.clone(), mpsc::channel());
    let look = move || {
        let store = Store::open(&url).ok()?;
        let ledger = log::find_ledger(store.url(), |batch| Operations::perform_all(&store, batch)).ok()?;
        ledger.jobs.get(&job).filter(|record| record.stage != Stage::Ended)?.spec.workers
    };
    lockstep_store::start_thread("log", move || sender.send(look())).ok()?;
    found.recv_timeout(STATUS_TIMEOUT).ok()?
}

/// Lasts for one call to the cluster.
pub(super) struct LogCheck {
    due: Instant,
    running: Option<JoinHandle<Option<String>>>,
    /// What the last check found.
    suspected: Option<String>,
}

impl LogCheck {
    pub fn new() -> LogCheck {
        LogCheck { due: Instant::now() + FIRST_DELAY, running: None, suspected: None }
    }

    /// Starts a check if one is due, and gives a fault that two in a row have found, since a store may be in the middle of being emptied. It never blocks.
    pub fn poll(&mut self, store: &Store) -> Option<String> {
        if self.running.is_none() && Instant::now() >= self.due {
            let store = store.clone();
            let check = move || {
                // A restore writes the identity and the first entry last.
                let is_founded = store.head(identity::PATH).is_ok() || identity::has_log(&store) == Ok(true);
                is_founded
                    .then(|| log::find_fault(store.url(), |batch| Operations::perform_all(&store, batch)))?
            };
            self.running = thread::Builder::new().spawn(check).ok();
        }
        let finished = self.running.take_if(|check| check.is_finished())?;
        let found = finished.join().ok().flatten();
        self.due = Instant::now() + if found.is_some() { FIRST_DELAY } else { INTERVAL };
        std::mem::replace(&mut self.suspected, found.clone())
            .filter(|earlier| found.as_ref() == Some(earlier))
    }
}
