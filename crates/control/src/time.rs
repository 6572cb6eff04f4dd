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

impl Tick {
    /// Returns the moment so long before this one, or else the origin.
    pub(crate) fn before(self, duration: Duration) -> Tick {
        Tick(self.0.saturating_sub(duration))
    }
}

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
