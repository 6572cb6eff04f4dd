//! Monotonic time, less the time for which this process was itself paused.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A machine asks to be woken at least this often.
pub(crate) const WAKE_INTERVAL: Duration = Duration::from_millis(100);

/// A longer gap between two calls means that the process was stopped or starved.
const LONGEST_AWAKE_GAP: Duration = Duration::from_millis(300);

/// A process that is given notice is gone within this. Clouds, Slurm and Kubernetes allow 30 s.
pub const GRACE: Duration = Duration::from_secs(20);

/// A moment on one process's monotonic clock, as the time since any fixed origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(pub Duration);

impl Add<Duration> for Tick {
    type Output = Tick;

    fn add(self, duration: Duration) -> Tick {
        Tick(self.0 + duration)
    }
}

impl Sub for Tick {
    type Output = Duration;

    fn sub(self, earlier: Tick) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// How often signs of life cross each connection to a coordinator: less often where it would otherwise
/// get over a thousand a second, but always five times in a failure timeout.
pub(crate) fn heartbeat_interval(failure_timeout: Duration, workers: u32) -> Duration {
    (Duration::from_millis(1) * workers).clamp(failure_timeout / 10, failure_timeout / 5)
}

/// How far apart most members' routine reports are, so that the coordinator hears about 1,000 a second from a
/// job of any size.
pub(crate) fn report_gap(members: u32) -> Duration {
    Duration::from_millis(1) * members
}

/// Added to the pause between a worker's searches for a leader, so that a cluster of any size lists the
/// store a few hundred times a second at most. A new leader waits this much longer for its workers.
pub(crate) fn search_spread(failure_timeout: Duration, workers: u32) -> Duration {
    (Duration::from_millis(3) * workers).saturating_sub(beat_interval(failure_timeout))
}

/// The least time from one step of a coordinator to the next that a report brings about. A step looks at
/// every worker, and all of them report the same news at about the same time.
pub(crate) fn step_gap(workers: u32) -> Duration {
    Duration::from_micros(10) * workers.saturating_sub(100)
}

/// How often a coordinator writes its beacon and looks at the log.
pub(crate) fn beat_interval(failure_timeout: Duration) -> Duration {
    failure_timeout / 5
}

/// Others are judged by `awake`, because a process that was not listening has no right to miss them.
/// Durations for users, and the age of what this process knows, go by `real`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub real: Tick,
    pub awake: Tick,
    /// When, in awake time, the last pause ended, and how long it was.
    last_pause: Option<(Tick, Duration)>,
}

impl Clock {
    pub fn new(now: Tick) -> Clock {
        Clock { real: now, awake: now, last_pause: None }
    }

    pub fn advance(&mut self, now: Tick) {
        let gap = now - self.real;
        self.real = self.real + gap;
        self.awake = self.awake + gap.min(LONGEST_AWAKE_GAP);
        if gap > 3 * LONGEST_AWAKE_GAP {
            self.last_pause = Some((self.awake, gap));
        }
    }

    /// Whether a pause longer than `length` ended so lately that its backlog may still be coming in.
    pub fn just_woke_from(&self, length: Duration) -> bool {
        self.last_pause.is_some_and(|(ended, pause)| pause > length && self.awake - ended < length / 2)
    }
}
