//! Log lines about workers that come and go. Of a crowd, the first few are named and the rest are counted.

use std::fmt::Arguments;
use std::time::Duration;

use crate::Tick;

const MOST_NAMED: u32 = 20;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Register {
    period_began: Tick,
    movements: u32,
}

impl Register {
    pub fn note(&mut self, now: Tick, worker: &str, what: Arguments) {
        match self.count(now) {
            true => tracing::info!(worker, "worker {worker} {what}"),
            false => tracing::debug!(worker, "worker {worker} {what}"),
        }
    }

    pub fn warn(&mut self, now: Tick, worker: &str, what: Arguments) {
        match self.count(now) {
            true => tracing::warn!(worker, "worker {worker} {what}"),
            false => tracing::debug!(worker, "worker {worker} {what}"),
        }
    }

    pub fn step(&mut self, now: Tick, workers: u32) {
        if now - self.period_began >= PERIOD
            && let unnamed @ 1.. = std::mem::take(&mut self.movements).saturating_sub(MOST_NAMED)
        {
            tracing::info!("{unnamed} more workers came or went; the cluster has {workers}");
        }
    }

    /// Says whether this one is to be named.
    fn count(&mut self, now: Tick) -> bool {
        if self.movements == 0 {
            self.period_began = now;
        }
        self.movements += 1;
        self.movements <= MOST_NAMED
    }
}
