//! How long a thread has been in one call, by a measure that a pause or a busy machine does not advance.
//!
//! It is the thread's own CPU time, plus one tick for each look that finds it asleep of its own will.

use std::time::Duration;

use lockstep_engine::{CallId, Caller, children};

/// The unit of times in `/proc`, which Linux keeps the same whatever its own clock does.
const CLOCK_TICK: Duration = Duration::from_millis(10);

pub struct CallTimer {
    pub call: CallId,
    /// Of the whole process, when the call was first seen.
    pub first_resident_bytes: u64,
    first_cpu_time: Option<Duration>,
    computed: Duration,
    slept: Duration,
}

impl CallTimer {
    pub fn new(call: CallId, first_resident_bytes: u64) -> CallTimer {
        CallTimer {
            call,
            first_resident_bytes,
            first_cpu_time: None,
            computed: Duration::ZERO,
            slept: Duration::ZERO,
        }
    }

    /// For a caller that is still in this call, a `tick` or more after the last look.
    pub fn extend(&mut self, caller: &Caller, tick: Duration) {
        let Some((is_asleep, cpu_time)) = state_of(caller.thread) else { return };
        // This thread may have been held up for so long that those figures are of other work.
        if caller.call() != Some(self.call) {
            return;
        }
        self.computed = cpu_time.saturating_sub(*self.first_cpu_time.get_or_insert(cpu_time));
        if is_asleep && !caller.is_waiting() {
            self.slept += tick;
        }
    }

    /// Whether it has been seen to work, rather than just be held up.
    pub fn has_computed(&self) -> bool {
        !self.computed.is_zero()
    }

    pub fn length(&self) -> Duration {
        self.computed + self.slept
    }
}

fn state_of(thread: i32) -> Option<(bool, Duration)> {
    let (is_asleep, ticks) = children::state_in(&format!("/proc/self/task/{thread}/stat"))?;
    Some((is_asleep, CLOCK_TICK * u32::try_from(ticks).ok()?))
}

#[cfg(test)]
mod tests {
    use lockstep_engine::CallScope;

    use super::*;

    /// Computes for long enough to show in this thread's CPU time, and then looks at the `timer`.
    fn compute_and_look(caller: &Caller, timer: &mut CallTimer) -> Duration {
        let cpu_time = || state_of(caller.thread).unwrap().1;
        let start = cpu_time();
        while cpu_time() == start {}
        timer.extend(caller, CLOCK_TICK);
        timer.length()
    }

    #[test]
    fn a_call_is_not_charged_with_what_its_thread_does_afterwards() {
        let thread = rustix::thread::gettid().as_raw_pid();
        let (caller, mut timer) = CallScope::Data.run(|| {
            let caller = Caller::all().into_iter().rfind(|caller| caller.thread == thread).unwrap();
            let mut timer = CallTimer::new(caller.call().unwrap(), 0);
            timer.extend(caller, CLOCK_TICK);
            assert!(compute_and_look(caller, &mut timer) >= CLOCK_TICK);
            (caller, timer)
        });
        let length = timer.length();
        assert_eq!(compute_and_look(caller, &mut timer), length);
        assert_eq!(CallScope::Data.run(|| compute_and_look(caller, &mut timer)), length);
    }
}
