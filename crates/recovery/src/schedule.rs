//! When the members take a checkpoint.
//!
//! The interval is Young's (1974): `sqrt(2 * cost * MTBF)`. The length of the run is unknown, so the mean time between
//! failures is taken to be the job's age over two, or over its failures if it has had more. A young job overrates its
//! failures by that, so checkpoints also keep to a budget, which grows with each failure.

use std::time::Duration;

const ASSUMED_FAILURES: u32 = 2;

/// The share of the supersteps' time that a job may spend on checkpoints, and what each failure adds to it.
const BUDGET: f64 = 0.08;
const BUDGET_A_FAILURE: f64 = 0.02;

/// Times are the age of the member's executor. The members vote, so the one that waits longest decides.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// What the latest two checkpoints cost. The lesser counts, so that one stall does not put the next off for long.
    costs: [Option<Duration>; 2],
    /// When this attempt last took a checkpoint, or resumed from one.
    saved_at: Option<Duration>,
    failures: u32,
}

impl Schedule {
    /// An attempt that `resumes` from no checkpoint takes one at its first barrier.
    pub fn begin_attempt(&mut self, now: Duration, failures: u32, resumes: bool) {
        (self.saved_at, self.failures) = (resumes.then_some(now), failures);
    }

    /// `remaining` is how long the supersteps will still take, if that is known. The last one is followed by a checkpoint anyway.
    pub fn is_due(&self, now: Duration, remaining: Option<Duration>) -> bool {
        let (Some(saved_at), Some(&cost)) = (self.saved_at, self.costs.iter().flatten().min()) else {
            return true;
        };
        let between_failures = now / self.failures.max(ASSUMED_FAILURES);
        let young =
            Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt());
        let interval = young.max(cost.div_f64(BUDGET + BUDGET_A_FAILURE * f64::from(self.failures)));
        now >= saved_at + interval && remaining.is_none_or(|remaining| remaining > interval / 2)
    }

    /// `cost` is the longest that the checkpoint took on any member.
    pub fn count_checkpoint(&mut self, now: Duration, cost: Duration) {
        (self.costs, self.saved_at) = ([Some(cost), self.costs[0]], Some(now));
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
        schedule.count_checkpoint(seconds(80), seconds(2));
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
        schedule.count_checkpoint(seconds(10), seconds(1));
        schedule.count_checkpoint(seconds(60), seconds(30));
        assert_eq!(due_after(&schedule, 60), 13);
    }
}
