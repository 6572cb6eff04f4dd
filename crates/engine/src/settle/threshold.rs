//! The priority up to which all subgraphs settle in a superstep. No I/O and no clock.
//!
//! The threshold moves on by a *delta* in each superstep. Too small a delta spends the time at barriers.
//! Too large a one lets subgraphs run ahead on values that others then correct, and leaves those that the
//! frontier has not reached idle. So the delta is tuned from the work that all members report. It is only
//! ever multiplied, which makes the tuning the same at any scale of priorities.

use serde::{Deserialize, Serialize};

use super::queue::Key;

/// Work counts calls and edges. A barrier costs about this much of it.
const BARRIER_WORK: u64 = 4000;
/// A subgraph ends its superstep once its work reaches its size over this, whatever the threshold.
const LEAST_SUPERSTEPS: u64 = 8;
/// The share of that allowance which the busiest subgraph should use.
const FULLNESS: std::ops::Range<f64> = 0.05..0.25;
/// The share of work that may be a vertex's second or later sending.
const REWORK: std::ops::Range<f64> = 0.15..0.25;
/// By how many deltas the threshold may lead the lowest message. Corrections trail behind the frontier, and
/// waiting for each would stall it.
const LEAD_DELTAS: f64 = 4.0;

/// The most work that a subgraph with so many vertices and edges begins in one superstep.
pub fn allowance(size: u64) -> u64 {
    (size / LEAST_SUPERSTEPS).max(16 * BARRIER_WORK)
}

/// How one superstep went, in one subgraph or in several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FrontierStats {
    /// Of the messages that are held back or on their way.
    pub lowest: Key,
    pub lowest_held: Key,
    pub work: u64,
    pub rework: u64,
    /// Of the busiest subgraph, and the greatest share of its allowance that any used.
    pub most_work: u64,
    pub fullness: f64,
}

impl FrontierStats {
    pub const NONE: FrontierStats = FrontierStats {
        lowest: Key::MOST,
        lowest_held: Key::MOST,
        work: 0,
        rework: 0,
        most_work: 0,
        fullness: 0.0,
    };

    pub fn merge(self, other: FrontierStats) -> FrontierStats {
        FrontierStats {
            lowest: self.lowest.min(other.lowest),
            lowest_held: self.lowest_held.min(other.lowest_held),
            work: self.work + other.work,
            rework: self.rework + other.rework,
            most_work: self.most_work.max(other.most_work),
            fullness: self.fullness.max(other.fullness),
        }
    }
}

/// The same on all members.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Threshold {
    pub key: Key,
    delta: f64,
}

impl Threshold {
    /// Superstep 0 settles nothing.
    pub const FIRST: Threshold = Threshold { key: Key::LEAST, delta: 0.0 };

    /// The new threshold is never below the lowest message, so the job gets on whatever its priorities are.
    pub fn advance(&mut self, frontier: FrontierStats) {
        let (reached, lowest) = (self.key.priority(), frontier.lowest.priority());
        if self.key != Key::LEAST {
            // The first gap between two priorities gives the scale, even if new messages keep coming below it.
            let gap = if lowest > reached { lowest } else { frontier.lowest_held.priority() } - reached;
            let delta = if self.delta == 0.0 { gap } else { self.delta * self.factor(frontier) };
            self.delta = if delta > 0.0 { delta.min(f64::MAX) } else { 0.0 };
        }
        let threshold = (reached.max(lowest) + self.delta).min(lowest + LEAD_DELTAS * self.delta);
        self.key = Key::of(threshold).max(frontier.lowest);
    }

    fn factor(&self, frontier: FrontierStats) -> f64 {
        let rework = frontier.rework as f64 / frontier.work.max(1) as f64;
        // Small supersteps come first: a correction that sweeps a settled area is all rework at any delta.
        if frontier.most_work < BARRIER_WORK || frontier.fullness < FULLNESS.start {
            2.0
        } else if frontier.fullness > FULLNESS.end || rework > REWORK.end {
            0.8
        } else if rework < REWORK.start {
            1.15
        } else {
            1.0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frontier(lowest: f64, work: u64, rework: u64) -> FrontierStats {
        let lowest = Key::of(lowest);
        FrontierStats {
            lowest,
            lowest_held: lowest,
            work,
            rework,
            most_work: work,
            fullness: work as f64 / 1e6,
        }
    }

    fn after(frontiers: impl IntoIterator<Item = FrontierStats>) -> Threshold {
        let mut threshold = Threshold::FIRST;
        frontiers.into_iter().for_each(|frontier| threshold.advance(frontier));
        threshold
    }

    #[test]
    fn the_delta_follows_the_work() {
        let delta = |work, rework| after([1.0, 2.0, 3.0, 4.0].map(|at| frontier(at, work, rework))).delta;
        assert_eq!([delta(10, 0), delta(10, 10)], [4.0; 2]);
        assert_eq!(delta(100_000, 20_000), 1.0);
        assert!(delta(100_000, 0) > 1.0);
        assert!(delta(100_000, 50_000) < 1.0 && delta(900_000, 0) < 1.0);
    }

    #[test]
    fn the_lowest_message_is_always_within_the_threshold() {
        let odd = [0.0, -0.0, 5e-324, -1e308, 1e308, f64::INFINITY, f64::NEG_INFINITY, f64::NAN, -f64::NAN];
        for pick in 0..odd.len().pow(4) {
            let priorities = [0, 1, 2, 3].map(|nth| odd[pick / odd.len().pow(nth) % odd.len()]);
            let threshold = after(priorities.map(|lowest| frontier(lowest, 1, 0)));
            assert!(threshold.key >= Key::of(priorities[3]) && threshold.delta.is_finite(), "{priorities:?}");
        }
    }
}
