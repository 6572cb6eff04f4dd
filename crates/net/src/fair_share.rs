//! Tells a peer that waits for a core from one that is frozen, by waiting in processor time.
//!
//! Overloaded cores go first to threads that mostly sleep, as one does that waits for a peer. So its clock runs on while
//! the peer's busy threads wait for seconds. But no thread can use a core for long before the others on it have had
//! their turns.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// This is many of the scheduler's slices, and far more than a peer needs to let go of a link and answer on it.
const SHARE: Duration = Duration::from_millis(100);

/// Keeps this thread busy until it has had [`SHARE`], and returns whether `suspicion` held throughout. It takes a part on
/// each core that it may use, because one core can have ten times as many threads waiting as the next.
pub(crate) fn outlasts(suspicion: impl Fn() -> bool) -> bool {
    let Ok(allowed) = sched_getaffinity(None) else { return holds_for(SHARE, &suspicion) };
    let has_held = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).all(|core| {
        let mut only = CpuSet::new();
        only.set(core);
        let _may_be_forbidden = sched_setaffinity(None, &only);
        holds_for(SHARE / allowed.count(), &suspicion)
    });
    let _may_be_forbidden = sched_setaffinity(None, &allowed);
    has_held
}

/// Returns whether `condition` holds while the calling thread uses this much processor time.
pub(crate) fn holds_for(processor_time: Duration, condition: impl Fn() -> bool) -> bool {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let until = used() + processor_time;
    while condition() {
        if used() >= until {
            return true;
        }
    }
    false
}
