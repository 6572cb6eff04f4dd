//! Makes evictions for broken links rarer while they do not help.
//!
//! Each doubles the evidence that the next one needs. The doubling is taken back if the job then runs undisturbed, so a job
//! that loses one bad machine after another stays alert, while a job on an evenly bad network keeps its workers.

use std::time::Duration;

use crate::Tick;
use crate::job::health::cost::MOST_DOUBLINGS;

#[derive(Default)]
pub(super) struct Backoff {
    doublings: u32,
    /// The time of the latest eviction, until it is known whether it helped.
    evicted_at: Option<Tick>,
}

impl Backoff {
    /// How many times the usual evidence an eviction needs now.
    pub fn caution(&self) -> u32 {
        1 << self.doublings.min(MOST_DOUBLINGS)
    }

    pub fn count_eviction(&mut self, now: Tick) {
        (self.doublings, self.evicted_at) = (self.doublings + 1, Some(now));
    }

    /// Links have broken again, so the latest eviction did not help.
    pub fn count_relapse(&mut self) {
        self.evicted_at = None;
    }

    /// An eviction has helped if no link has broken for the `calm` that follows it.
    pub fn review(&mut self, now: Tick, calm: Duration) {
        if self.evicted_at.take_if(|at| now - *at >= calm).is_some() {
            self.doublings -= 1;
        }
    }
}
