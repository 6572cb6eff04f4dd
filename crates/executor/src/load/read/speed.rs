//! Times the reading of edges, and their coding, which is the same work for any format and never waits for storage. The leader
//! sets the members' shares by both.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::core_time::CoreClock;
use crate::member::Assignment;

/// It serves all threads for one stretch of reading, in which the member waits for no peer.
pub(super) struct Speedometer {
    counted_to: Mutex<Instant>,
}

impl Speedometer {
    pub fn start() -> Speedometer {
        Speedometer { counted_to: Mutex::new(Instant::now()) }
    }

    /// Runs `code` on so many `edges`, and reports how long that took. A member reads on more threads than it has cores, so the
    /// wait for a core is left out. Time that the machine's host has stolen stays in.
    pub fn timed<T>(&self, assignment: &Assignment, edges: usize, code: impl FnOnce() -> T) -> T {
        // A wait for a core just outside of the timed part can then only hide this one piece of work.
        let (queued_before, began) = (queued_time(), Instant::now());
        let coded = code();
        let took = began.elapsed().saturating_sub(queued_time().saturating_sub(queued_before));
        assignment.report(|progress| {
            let now = Instant::now();
            progress.own.reading += now - std::mem::replace(&mut *self.counted_to.lock(), now);
            progress.own.coding += took;
            progress.own.coded_edges += edges as u64;
        });
        coded
    }
}

/// Returns for how long this thread has been ready to run without a core.
fn queued_time() -> Duration {
    thread_local!(static CLOCK: CoreClock = CoreClock::open());
    CLOCK.with(CoreClock::read).queued
}
