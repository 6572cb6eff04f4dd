//! When the members take a checkpoint on their peers. No I/O and no clock.
//!
//! The interval is Young's (1974): `sqrt(2 * cost * MTBF)`. The length of the run is unknown, so the mean time between
//! failures is taken to be the job's age over two, or over its failures if it has had more. A young job overrates its
//! failures by that, so checkpoints also keep to a budget, which grows with each failure.
//!
//! A checkpoint sends only the blocks that have changed, and a later one would have had to send those anyway. Sending a
//! block now is wasted only if it changes again, and the chance of that is taken to be the share of blocks that have
//! changed. So only that share of the cost counts. Otherwise a long interval would make the next checkpoint dear, and
//! that would make the next interval longer still.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const ASSUMED_FAILURES: u32 = 2;

/// The share of the supersteps' time that a job may spend on checkpoints, and what each failure adds to it.
const BUDGET: f64 = 0.08;
const BUDGET_A_FAILURE: f64 = 0.02;

/// How many blocks a checkpoint has, and how many of them differ from the checkpoint before.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub changed_blocks: u64,
    pub blocks: u64,
}

impl Changes {
    pub const ALL: Changes = Changes { changed_blocks: 1, blocks: 1 };

    pub fn merge(self, other: Changes) -> Changes {
        Changes {
            changed_blocks: self.changed_blocks + other.changed_blocks,
            blocks: self.blocks + other.blocks,
        }
    }
}

/// Times are the age of the member's executor. The members vote, so the one that waits longest decides.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// What the latest two checkpoints cost. The lesser counts, so that one stall does not put the next off for long.
    costs: [Option<Duration>; 2],
    /// That of the cheapest checkpoint so far, which stands for what any checkpoint costs however little has changed.
    least_cost: Option<Duration>,
    /// When this attempt last had all of its state copied, or tried to.
    copied_at: Option<Duration>,
    failures: u32,
}

impl Schedule {
    /// `is_copied` says whether the state that the attempt resumes from has all of its copies.
    pub fn begin_attempt(&mut self, now: Duration, failures: u32, is_copied: bool) {
        (self.copied_at, self.failures) = (is_copied.then_some(now), failures);
    }

    /// `remaining` is how long the supersteps will still take, if that is known. The last one is followed by a checkpoint anyway.
    pub fn is_due(&self, now: Duration, remaining: Option<Duration>) -> bool {
        let (Some(copied_at), Some(&cost)) = (self.copied_at, self.costs.iter().flatten().min()) else {
            return true;
        };
        let between_failures = now / self.failures.max(ASSUMED_FAILURES);
        let young =
            Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt());
        let interval = young.max(cost.div_f64(BUDGET + BUDGET_A_FAILURE * f64::from(self.failures)));
        now >= copied_at + interval && remaining.is_none_or(|remaining| remaining > interval / 2)
    }

    /// `cost` is the longest that the checkpoint took on any member.
    pub fn count_checkpoint(&mut self, now: Duration, cost: Duration, changes: Changes) {
        let least_cost = *self.least_cost.insert(self.least_cost.map_or(cost, |least| least.min(cost)));
        let cost = cost.mul_f64(changes.changed_blocks as f64 / changes.blocks.max(1) as f64).max(least_cost);
        (self.costs, self.copied_at) = ([Some(cost), self.costs[0]], Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn due_after(schedule: &Schedule, from: u64) -> u64 {
        (from..).find(|&now| schedule.is_due(Duration::from_secs(now), None)).unwrap() - from
    }

    #[test]
    fn the_interval_keeps_to_a_budget_that_grows_with_failures_and_is_never_shorter_than_youngs() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        assert_eq!(due_after(&schedule, 0), 0);
        schedule.count_checkpoint(seconds(80), seconds(2), Changes::ALL);
        assert_eq!(due_after(&schedule, 80), 25);
        schedule.begin_attempt(seconds(80), 1, true);
        assert_eq!(due_after(&schedule, 80), 20);
        let is_due_with = |remaining| schedule.is_due(seconds(100), Some(seconds(remaining)));
        assert!(is_due_with(11) && !is_due_with(9));
        schedule.begin_attempt(seconds(9900), 1, true);
        assert_eq!(due_after(&schedule, 9900), 142);
        schedule.begin_attempt(seconds(80), 1, false);
        assert_eq!(due_after(&schedule, 80), 0);
    }

    #[test]
    fn one_slow_checkpoint_does_not_lengthen_the_interval() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.count_checkpoint(seconds(10), seconds(1), Changes::ALL);
        schedule.count_checkpoint(seconds(60), seconds(30), Changes::ALL);
        assert_eq!(due_after(&schedule, 60), 13);
    }

    #[test]
    fn only_the_share_of_the_cost_that_is_likely_to_be_paid_again_lengthens_the_interval() {
        let seconds = Duration::from_secs;
        let interval = |changed_blocks| {
            let mut schedule = Schedule::default();
            schedule.count_checkpoint(seconds(10), seconds(1), Changes::ALL);
            for now in [40, 70] {
                schedule.count_checkpoint(seconds(now), seconds(8), Changes { changed_blocks, blocks: 100 });
            }
            due_after(&schedule, 70)
        };
        assert_eq!([100, 25, 1].map(interval), [100, 25, 13]);
    }
}
