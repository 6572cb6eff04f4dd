//! Finds out whether the store answers this member at all, for as long as it has work with storage.
//!
//! A failed transfer does not tell: a disk may be full, or the input's bucket down, for all members alike.
//! Only the coordinator knows whether the silence is this member's alone, and it decides what follows.

use std::io;
use std::sync::Arc;
use std::thread;

use lockstep_protocol::JobSetup;
use lockstep_store::{Error, Store, calls};

use crate::member::ControlChannel;

/// A mount that hangs never gives a thread back.
const MOST_PROBES_AT_ONCE: usize = 16;

/// Keeps [`lockstep_protocol::Progress::store_silence`] up to date.
pub fn start(control_channel: Arc<ControlChannel>, store: Store, job: &JobSetup) -> io::Result<()> {
    let interval = control_channel.state.lock().member.store_tick_interval();
    let absent = Arc::new(format!("{}/probe", job.folder));
    let watch = move || {
        // A cluster's executors start together, and must not probe in step.
        thread::sleep(interval.mul_f64(fastrand::f64()));
        for tick in fastrand::u64(..2).. {
            thread::sleep(interval);
            let should_probe = control_channel.state.lock().member.handle_store_tick(tick);
            if store.is_throttling() {
                // That is an answer too, and a probe would only add to the load.
                control_channel.state.lock().member.handle_store_answer();
            } else if should_probe && Arc::strong_count(&absent) <= MOST_PROBES_AT_ONCE {
                let (control_channel, store, absent) =
                    (control_channel.clone(), store.clone(), absent.clone());
                let _goes_unanswered = thread::Builder::new().spawn(move || {
                    let path = absent.to_string();
                    calls::if_abandoned(move |_| drop(absent));
                    if let Ok(_) | Err(Error::NotFound(_)) = store.get(&path) {
                        control_channel.state.lock().member.handle_store_answer();
                    }
                });
            }
        }
    };
    lockstep_store::start_thread("probe", watch)
}
