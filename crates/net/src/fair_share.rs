//! Tells a peer that waits for a core from one that is frozen, by waiting in processor time.
//!
//! Overloaded cores go first to threads that mostly sleep, as one does that waits for a peer. So its clock runs on while
//! the peer's busy threads wait for seconds. But no thread can use a core for long before the others on it have had
//! their turns.

use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// This is many of the scheduler's slices, and far more than a peer needs to let go of a link and answer on it.
const SHARE: Duration = Duration::from_millis(100);

/// In an outage all members wait at once, and they may be on the same cores. Together they use no more than this of each,
/// because the coordinator judges by the complaints that come within a short time of the first.
const MOST_OF_A_CORE: Duration = Duration::from_millis(400);

/// A thread of low priority on busy cores may not get its share for minutes, or ever.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Keeps this thread busy until it has had its share as one of so many `members`, and returns whether `suspicion` held
/// throughout.
pub(crate) fn outlasts(members: usize, suspicion: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    let is_late = || began.elapsed() > LONGEST_WAIT;
    holds_on_each_core(members, || !is_late() && suspicion()) || (is_late() && suspicion())
}

/// It takes a part on each core that it may use, because one core can have ten times as many threads waiting as the next.
fn holds_on_each_core(members: usize, suspicion: impl Fn() -> bool) -> bool {
    let usable_cores = thread::available_parallelism().map_or(1, usize::from);
    let share = SHARE.min(MOST_OF_A_CORE * usable_cores as u32 / members as u32);
    let Ok(allowed) = sched_getaffinity(None) else { return holds_for(share, &suspicion) };
    // If all began on the same core, they would queue for one after the other.
    let own = sched_getcpu().min(CpuSet::MAX_CPU);
    let has_held = (own..CpuSet::MAX_CPU).chain(0..own).filter(|&core| allowed.is_set(core)).all(|core| {
        let mut only = CpuSet::new();
        only.set(core);
        let _may_be_forbidden = sched_setaffinity(None, &only);
        holds_for(share / allowed.count(), &suspicion)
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
