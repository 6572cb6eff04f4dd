//! How long each of a program's processes has been frozen: neither asleep of its own will, nor getting any processor time.
//!
//! That is a process which is stopped, or waits for a disk that hangs. It is no fault of the program's, so the time does not count
//! towards a call's. Looks are counted in place of time, since a pause of the whole worker is not the process's.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_engine::children;

#[derive(Default)]
pub struct FrozenTimers {
    /// By process, its processor time at the last look, and for how long it has been frozen.
    timers: BTreeMap<u32, (u64, Duration)>,
}

impl FrozenTimers {
    /// Looks at the `processes`, a `tick` or more after the last look. Returns the longest time for which one has been frozen.
    pub fn look(&mut self, processes: &[u32], tick: Duration) -> Duration {
        let frozen_time = |&process: &u32| {
            let (is_asleep, ticks) = children::state_in(&format!("/proc/{process}/stat"))?;
            let timer = self.timers.entry(process).or_default();
            let is_frozen = !is_asleep && ticks == timer.0;
            *timer = (ticks, if is_frozen { timer.1 + tick } else { Duration::ZERO });
            Some(timer.1)
        };
        processes.iter().filter_map(frozen_time).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    #[test]
    fn a_stopped_process_is_frozen_until_it_sleeps_again() {
        let tick = Duration::from_secs(1);
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let (pid, mut timers) = (Pid::from_child(&child), FrozenTimers::default());
        let mut look = || timers.look(&[pid.as_raw_pid() as u32], tick);
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        let first = look();
        assert_eq!([look(), look()], [first + tick, first + 2 * tick]);
        kill_process(pid, Signal::CONT).unwrap();
        while !look().is_zero() {}
        child.wait().unwrap();
        assert_eq!(look(), Duration::ZERO);
    }
}
