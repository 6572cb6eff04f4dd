//! Makes evictions rarer while they do not help.
//!
//! Each eviction for slowness or for broken links doubles the evidence that the next one needs. The doubling is
//! taken back if the eviction proves to have helped, so a job that loses one bad machine after another stays alert,
//! while a job on an evenly bad network keeps its workers.

use std::time::Duration;

use crate::Tick;
use crate::job::pace::Pace;

const MOST_DOUBLINGS: u32 = 5;

/// An eviction for slowness has helped if this many supersteps take at most this share of the time that they took.
const TRIAL_SUPERSTEPS: u64 = 5;
const HELPFUL_SHARE: f64 = 0.8;

/// Where there are no supersteps to compare, it has helped if the job runs undisturbed for this long.
const CALM_TIMEOUTS: u32 = 12;

#[derive(Default)]
pub(super) struct Backoff {
    doublings: u32,
    /// The latest eviction, until it is known whether it helped.
    trial: Option<Trial>,
}

struct Trial {
    evicted_at: Tick,
    /// The seconds that a superstep took before.
    pace: Option<f64>,
}

impl Backoff {
    /// How many times the usual evidence an eviction for broken links needs now.
    pub fn caution(&self) -> u32 {
        1 << self.doublings.min(MOST_DOUBLINGS)
    }

    /// The same for slowness. The worst machine often hides a second, so the doubling begins one eviction later.
    pub fn caution_for_slowness(&self) -> u32 {
        self.caution().div_ceil(2)
    }

    pub fn count_eviction(&mut self, now: Tick, pace: Option<f64>) {
        self.doublings += 1;
        self.trial = Some(Trial { evicted_at: now, pace });
    }

    /// Links have broken again, so the latest eviction did not help.
    pub fn count_relapse(&mut self) {
        self.trial = None;
    }

    /// This is called while an attempt is sound.
    pub fn review(&mut self, now: Tick, pace: &Pace, failure_timeout: Duration) {
        let Some(trial) = &self.trial else { return };
        let has_helped = match trial.pace {
            Some(before) => {
                pace.of_attempt(TRIAL_SUPERSTEPS).is_some_and(|it| it.as_secs_f64() <= before * HELPFUL_SHARE)
            }
            None => now - trial.evicted_at >= failure_timeout * CALM_TIMEOUTS,
        };
        if has_helped {
            (self.doublings, self.trial) = (self.doublings - 1, None);
        }
    }
}
