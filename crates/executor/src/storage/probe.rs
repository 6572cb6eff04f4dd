//! Finds out whether the store answers this member at all, for as long as it has work with storage.
//!
//! A failed transfer does not tell: a disk may be full, or the input's bucket down, for all members alike.
//! Only the coordinator knows whether the silence is this member's alone, and it decides what follows.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_protocol::JobSetup;
use lockstep_store::{Error, Store};

use crate::member::Line;

/// A mount that hangs never gives a thread back.
const MOST_PROBES_AT_ONCE: usize = 16;

/// Keeps [`lockstep_protocol::Progress::store_silence`] up to date.
pub fn start(line: Arc<Line>, store: Store, job: &JobSetup) -> io::Result<()> {
    let (interval, absent) = (job.failure_timeout / 2, Arc::new(format!("{}/probe", job.folder)));
    let watch = move || {
        // A cluster's executors start together, and must not probe in step.
        thread::sleep(interval.mul_f64(fastrand::f64()));
        for tick in fastrand::u64(..2).. {
            thread::sleep(interval);
            let mut state = line.state.lock();
            if state.storage_calls == 0 {
                state.progress.store_silence = Duration::ZERO;
                continue;
            }
            // Counted in advance and not by a clock, so that a pause of this process adds nothing.
            state.progress.store_silence += interval;
            // Once in a failure timeout: a whole cluster may be waiting for permits, or for a store that
            // more requests would only make slower.
            if tick.is_multiple_of(2) && Arc::strong_count(&absent) <= MOST_PROBES_AT_ONCE {
                let (line, store, absent) = (line.clone(), store.clone(), absent.clone());
                let _goes_unanswered = thread::Builder::new().spawn(move || {
                    if let Ok(_) | Err(Error::NotFound(_)) = store.get(&absent) {
                        line.state.lock().progress.store_silence = Duration::ZERO;
                    }
                });
            }
        }
    };
    thread::Builder::new().name("probe".into()).spawn(watch).map(drop)
}
