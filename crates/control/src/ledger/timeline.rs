//! How long a job has taken to reach each superstep, which is the price of going back.
//!
//! Supersteps can differ a thousandfold, so no mean gives that price. The marks lie further apart as the job goes on, and a job
//! of many hours has a few dozen.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const LEAST_GAP: Duration = Duration::from_secs(1);

/// Each mark is a superstep with the milliseconds of computing before it, in ascending order. Work that is redone counts once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline(Vec<(u64, u64)>);

impl Timeline {
    /// Notes that the job is at this superstep, and has `computed` for so long since the last that was noted.
    pub fn reach(&mut self, superstep: u64, computed: Duration) {
        let mark = |back| self.0.iter().rev().nth(back).copied().unwrap_or_default();
        let ((furthest, millis), (_, millis_before)) = (mark(0), mark(1));
        if superstep > furthest {
            let millis = millis + computed.as_nanos().div_ceil(1_000_000) as u64;
            let gap_millis = (millis_before / 4).max(LEAST_GAP.as_millis() as u64);
            self.0.pop_if(|_| millis < millis_before + gap_millis);
            self.0.push((superstep, millis));
        }
    }

    /// Returns how long so many supersteps take at the pace between the last two marks, if there is a mark.
    pub fn time_for(&self, supersteps: u64) -> Option<Duration> {
        let (&(to, end), before) = self.0.split_last()?;
        let (from, start) = before.last().copied().unwrap_or_default();
        let millis =
            end.saturating_sub(start).saturating_mul(supersteps).checked_div(to.saturating_sub(from));
        millis.map(Duration::from_millis)
    }

    /// Returns how long the job had computed when it reached this superstep, or its furthest.
    pub fn time_to(&self, superstep: u64) -> Duration {
        let (before, after) = self.0.split_at(self.0.partition_point(|&(it, _)| it <= superstep));
        let (from, millis) = before.last().copied().unwrap_or_default();
        let rest = after.first().map_or(Duration::ZERO, |&(to, next)| {
            Duration::from_millis(next.saturating_sub(millis))
                .mul_f64((superstep - from) as f64 / (to - from) as f64)
        });
        Duration::from_millis(millis) + rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_marks_tell_long_supersteps_from_a_million_short_ones() {
        let mut timeline = Timeline::default();
        (1..=4).for_each(|superstep| timeline.reach(superstep, Duration::from_secs(10)));
        (1..=1_000_004).for_each(|superstep| timeline.reach(superstep, Duration::from_millis(10)));
        let seconds = [0, 2, 4, 1004, u64::MAX].map(|it| timeline.time_to(it).as_secs_f64().round());
        assert_eq!(seconds, [0.0, 20.0, 40.0, 50.0, 10_040.0]);
        assert!(timeline.0.len() < 40);
    }
}
