//! When the members take a checkpoint.
//!
//! The interval is Young's (1974): `sqrt(2 * cost * MTBF)`. The mean time between failures is taken to be the job's length over
//! two, or over its failures if it has had more. Its age stands for its length, unless its state is large and it knows what
//! remains. A young job overrates its failures by that, so checkpoints also keep to a budget, which grows with each failure.
//!
//! A checkpoint stops the members while they write it, and then slows their supersteps while the workers protect it.
//! Young's interval goes by both, and so does the budget until the first failure. From then on the budget covers only the stop,
//! so that a slow protection does not make further losses dearer.
//!
//! The interval does not count on a [replay](crate::replay), since a longer one would need more fresh pages for the log.

use std::time::Duration;

const ASSUMED_FAILURES: u32 = 2;

/// What remains of a job counts for at most this many times its age, so that a very long job is still protected early.
const MOST_AGES_AHEAD: u32 = 4;

/// The share of the supersteps' time that a job may spend on checkpoints, and what each failure adds to it.
const BUDGET: f64 = 0.08;
const BUDGET_A_FAILURE: f64 = 0.02;

/// The state of more vertices than this on each member is *large*. Sending less takes round trips rather than bandwidth.
const MOST_SMALL_VERTICES: u64 = 400_000;

/// A protection delays the supersteps by about one part in this many of the time that it takes. Most of that time is spent waiting
/// for the last fragments. See journal/protection-first.md.
const PROTECTION_SHARE: u32 = 6;

/// These are the seconds for each vertex of a member that are assumed until a checkpoint has been timed.
const STOP_SECONDS_A_VERTEX: f64 = 20e-9;
const PROTECTION_SECONDS_A_VERTEX: f64 = 300e-9;

/// A protection that takes this many times as long as that was held up by a fault, and not by its bytes.
const MOST_PROTECTION_FACTOR: u32 = 10;

/// Times are the age of the member's executor. The members vote, so the one that waits longest decides.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// For how long the latest two checkpoints stopped the members. The lesser counts, so that one stall does not put the next off for long.
    /// Until there are two, the estimate stands for the earlier one.
    costs: [Option<Duration>; 2],
    /// How long the protection before the latest took. Again the lesser counts, since the first one makes the connections.
    earlier_protection: Option<Duration>,
    /// When this attempt last took a checkpoint, or resumed from one.
    saved_at: Option<Duration>,
    failures: u32,
    /// The expected times of the stop and of the protection, if the state is large.
    estimates: Option<[Duration; 2]>,
}

impl Schedule {
    /// An attempt that `resumes` from no checkpoint takes one at its first barrier, unless the `vertices` of a member are many.
    pub fn begin_attempt(&mut self, now: Duration, failures: u32, resumes: bool, vertices: u64) {
        let estimate = |seconds| Duration::from_secs_f64(seconds * vertices as f64);
        let is_large = vertices > MOST_SMALL_VERTICES;
        self.estimates = is_large.then(|| [STOP_SECONDS_A_VERTEX, PROTECTION_SECONDS_A_VERTEX].map(estimate));
        (self.saved_at, self.failures) = ((resumes || is_large).then_some(now), failures);
    }

    /// This is for after a replay, whose checkpoint is old and has lost some of its files.
    pub fn fall_due(&mut self) {
        self.saved_at = None;
    }

    /// `remaining` is how long the supersteps will still take, if that is known. The last one is followed by a checkpoint anyway.
    pub fn is_due(
        &self,
        now: Duration,
        remaining: Option<Duration>,
        protection_time: Option<Duration>,
    ) -> bool {
        let [latest, earlier] = self.costs;
        let stop = latest.into_iter().chain(earlier.or(self.estimates.map(|[stop, _]| stop))).min();
        let Some((saved_at, stop)) = self.saved_at.zip(stop) else { return true };
        let protection_time = protection_time.into_iter().chain(self.earlier_protection).min();
        let cost = stop + self.protection_time(protection_time) / PROTECTION_SHARE;
        let ahead = self.estimates.and(remaining).unwrap_or_default().min(now * MOST_AGES_AHEAD);
        let between_failures = (now + ahead) / self.failures.max(ASSUMED_FAILURES);
        let young =
            Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt());
        let budgeted = if self.failures == 0 { cost } else { stop };
        let interval = young.max(budgeted.div_f64(BUDGET + BUDGET_A_FAILURE * f64::from(self.failures)));
        now >= saved_at + interval && remaining.is_none_or(|remaining| remaining > interval / 2)
    }

    /// Returns how long the bytes of a protection take, given how long the last one took. It is zero for a small state.
    pub fn protection_time(&self, measured: Option<Duration>) -> Duration {
        self.estimates.map_or(Duration::ZERO, |[_, expected]| {
            measured.unwrap_or(expected).min(expected * MOST_PROTECTION_FACTOR)
        })
    }

    /// Takes how long the last protection took, before another begins.
    pub fn count_protection(&mut self, took: Option<Duration>) {
        self.earlier_protection = took;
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
        (from..).find(|&now| schedule.is_due(Duration::from_secs(now), None, None)).unwrap() - from
    }

    #[test]
    fn the_interval_keeps_to_a_budget_that_grows_with_failures_and_is_never_shorter_than_youngs() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        assert_eq!(due_after(&schedule, 0), 0);
        schedule.count_checkpoint(seconds(80), seconds(2));
        assert_eq!(due_after(&schedule, 80), 25);
        schedule.begin_attempt(seconds(80), 1, true, 0);
        assert_eq!(due_after(&schedule, 80), 20);
        let is_due_with = |remaining| schedule.is_due(seconds(100), Some(seconds(remaining)), None);
        assert!(is_due_with(11) && !is_due_with(9));
        schedule.begin_attempt(seconds(9900), 1, true, 0);
        assert_eq!(due_after(&schedule, 9900), 142);
        schedule.begin_attempt(seconds(80), 1, false, 0);
        assert_eq!(due_after(&schedule, 80), 0);
    }

    #[test]
    fn a_large_state_skips_the_first_barrier_and_is_spaced_by_the_time_of_its_protection() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(20), 0, false, 5_000_000);
        assert_eq!(due_after(&schedule, 20), 5);
        schedule.count_checkpoint(seconds(100), Duration::from_millis(100));
        let interval =
            |protection| (0..).find(|it| schedule.is_due(seconds(100 + it), None, Some(seconds(protection))));
        assert_eq!([0, 3, 15, 600].map(interval), [4, 9, 33, 33].map(Some));
    }

    #[test]
    fn after_a_failure_a_slow_protection_counts_only_for_youngs_interval() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(20), 1, false, 5_000_000);
        schedule.count_checkpoint(seconds(100), Duration::from_millis(100));
        assert_eq!((0..).find(|it| schedule.is_due(seconds(100 + it), None, Some(seconds(15)))), Some(18));
    }

    #[test]
    fn one_slow_protection_does_not_lengthen_the_interval() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(20), 0, false, 5_000_000);
        schedule.count_protection(Some(seconds(3)));
        schedule.count_checkpoint(seconds(100), Duration::from_millis(100));
        assert_eq!((0..).find(|it| schedule.is_due(seconds(100 + it), None, Some(seconds(15)))), Some(9));
    }

    #[test]
    fn a_large_state_is_spaced_by_the_whole_length_of_its_job() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(200), 0, false, 60_000_000);
        schedule.count_checkpoint(seconds(250), seconds(3));
        schedule.count_checkpoint(seconds(300), seconds(3));
        let interval = |remaining: Option<u64>| {
            (0..).find(|it| schedule.is_due(seconds(300 + it), remaining.map(seconds), Some(seconds(21))))
        };
        assert_eq!([None, Some(1200), Some(1_000_000)].map(interval), [82, 103, 117].map(Some));
    }

    #[test]
    fn a_stall_in_the_first_checkpoint_of_a_large_state_does_not_put_off_the_second() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(90), 0, false, 5_000_000);
        schedule.count_checkpoint(seconds(110), seconds(6));
        assert_eq!(due_after(&schedule, 110), 7);
    }

    #[test]
    fn a_checkpoint_is_due_at_once_after_a_replay() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.begin_attempt(seconds(1000), 0, false, 5_000_000);
        assert_eq!(due_after(&schedule, 1000), 19);
        schedule.fall_due();
        assert_eq!(due_after(&schedule, 1000), 0);
    }

    #[test]
    fn one_slow_checkpoint_does_not_lengthen_the_interval() {
        let (mut schedule, seconds) = (Schedule::default(), Duration::from_secs);
        schedule.count_checkpoint(seconds(10), seconds(1));
        schedule.count_checkpoint(seconds(60), seconds(30));
        assert_eq!(due_after(&schedule, 60), 13);
    }
}
