//! The priority up to which all districts settle in a superstep. No I/O and no clock.
//!
//! The limit moves on by a *stride* in each superstep. Too short a stride spends the time at barriers.
//! Too long a one lets districts run ahead on news that others then correct, and leaves those that the
//! front has not reached idle. So the stride is tuned from the work that all members report. It is only
//! ever multiplied, which makes the tuning the same at any scale of priorities.

use serde::{Deserialize, Serialize};

use super::queue::Key;

/// Work counts calls and edges. A barrier costs about this much of it.
const BARRIER_WORK: u64 = 4000;
/// A district ends its superstep once its work reaches its size over this, whatever the limit.
const LEAST_SUPERSTEPS: u64 = 8;
/// The share of that allowance which the busiest district should use.
const FULLNESS: std::ops::Range<f64> = 0.05..0.25;
/// The share of work that may be a vertex's second or later sending.
const REWORK: std::ops::Range<f64> = 0.15..0.25;
/// By how many strides the limit may lead the lowest message. Corrections trail behind the front, and
/// waiting for each would stall it.
const LEAD_STRIDES: f64 = 4.0;

/// The most work that a district with so many vertices and edges begins in one superstep.
pub fn allowance(size: u64) -> u64 {
    (size / LEAST_SUPERSTEPS).max(16 * BARRIER_WORK)
}

/// How one superstep went, in one district or in several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Front {
    /// Of the messages that are held back or on their way.
    pub lowest: Key,
    pub lowest_held: Key,
    pub work: u64,
    pub rework: u64,
    /// Of the busiest district, and the greatest share of its allowance that any used.
    pub most_work: u64,
    pub fullness: f64,
}

impl Front {
    pub const NONE: Front =
        Front { lowest: Key::MOST, lowest_held: Key::MOST, work: 0, rework: 0, most_work: 0, fullness: 0.0 };

    pub fn merge(self, other: Front) -> Front {
        Front {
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
pub struct Limit {
    pub key: Key,
    stride: f64,
}

impl Limit {
    /// Superstep 0 settles nothing.
    pub const FIRST: Limit = Limit { key: Key::LEAST, stride: 0.0 };

    /// The new limit is never below the lowest message, so the job gets on whatever its priorities are.
    pub fn advance(&mut self, front: Front) {
        let (reached, lowest) = (self.key.priority(), front.lowest.priority());
        if self.key != Key::LEAST {
            // The first gap between two priorities gives the scale, even if new messages keep coming below it.
            let gap = if lowest > reached { lowest } else { front.lowest_held.priority() } - reached;
            let stride = if self.stride == 0.0 { gap } else { self.stride * self.factor(front) };
            self.stride = if stride > 0.0 { stride.min(f64::MAX) } else { 0.0 };
        }
        let limit = (reached.max(lowest) + self.stride).min(lowest + LEAD_STRIDES * self.stride);
        self.key = Key::of(limit).max(front.lowest);
    }

    fn factor(&self, front: Front) -> f64 {
        let rework = front.rework as f64 / front.work.max(1) as f64;
        // Small supersteps come first: a correction that sweeps a settled area is all rework at any stride.
        if front.most_work < BARRIER_WORK || front.fullness < FULLNESS.start {
            2.0
        } else if front.fullness > FULLNESS.end || rework > REWORK.end {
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

    fn front(lowest: f64, work: u64, rework: u64) -> Front {
        let lowest = Key::of(lowest);
        Front { lowest, lowest_held: lowest, work, rework, most_work: work, fullness: work as f64 / 1e6 }
    }

    fn after(fronts: impl IntoIterator<Item = Front>) -> Limit {
        let mut limit = Limit::FIRST;
        fronts.into_iter().for_each(|front| limit.advance(front));
        limit
    }

    #[test]
    fn the_stride_follows_the_work() {
        let stride = |work, rework| after([1.0, 2.0, 3.0, 4.0].map(|at| front(at, work, rework))).stride;
        assert_eq!([stride(10, 0), stride(10, 10)], [4.0; 2]);
        assert_eq!(stride(100_000, 20_000), 1.0);
        assert!(stride(100_000, 0) > 1.0);
        assert!(stride(100_000, 50_000) < 1.0 && stride(900_000, 0) < 1.0);
    }

    #[test]
    fn the_lowest_message_is_always_within_the_limit() {
        let odd = [0.0, -0.0, 5e-324, -1e308, 1e308, f64::INFINITY, f64::NEG_INFINITY, f64::NAN, -f64::NAN];
        for pick in 0..odd.len().pow(4) {
            let priorities = [0, 1, 2, 3].map(|nth| odd[pick / odd.len().pow(nth) % odd.len()]);
            let limit = after(priorities.map(|lowest| front(lowest, 1, 0)));
            assert!(limit.key >= Key::of(priorities[3]) && limit.stride.is_finite(), "{priorities:?}");
        }
    }
}
