//! Workers arrive in waves, whose end is worth waiting for. A worker that keeps restarting must not prolong any such wait.

use std::time::Duration;

use crate::Tick;

/// Workers that arrive within this time of each other belong to one wave.
pub(crate) const WAVE_GAP: Duration = Duration::from_secs(5);

/// A wave that lasts this long without making the cluster larger is a worker that keeps restarting.
const LONGEST_WAVE: Duration = Duration::from_secs(60);

pub(super) struct Arrivals {
    last: Tick,
    /// The length and the end of each lull that was longer than all later ones. The first stands for all earlier time.
    lulls: Vec<(Duration, Tick)>,
}

impl Arrivals {
    pub fn new(now: Tick) -> Arrivals {
        Arrivals { last: now, lulls: vec![(Duration::MAX, now)] }
    }

    pub fn note(&mut self, now: Tick) {
        let lull = now - std::mem::replace(&mut self.last, now);
        self.lulls.retain(|&(earlier, _)| earlier > lull);
        self.lulls.push((lull, now));
    }

    /// The cluster is larger than ever, so a new wave begins.
    pub fn note_growth(&mut self, now: Tick) {
        *self = Arrivals { last: self.last, ..Arrivals::new(now) };
    }

    /// Returns when the wave ends for a caller that waits for a lull of `gap`.
    pub fn wave_ends(&self, gap: Duration) -> Tick {
        let lull = self.lulls.iter().rfind(|&&(length, _)| length > gap.max(WAVE_GAP));
        let (_, began) = *lull.unwrap_or(&self.lulls[0]);
        (self.last + gap).min(began + LONGEST_WAVE)
    }
}
