//! Shortens the interval between checkpoints while attempts keep dying before they have one to show.

use std::time::Duration;

use lockstep_protocol::{CheckpointName, Phase};

use crate::Tick;
use crate::job::attempt::LiveAttempt;

/// One attempt that dies before its first checkpoint is bad luck. This many in a row are a pattern.
const FRUITLESS_ATTEMPTS_BEFORE_LIMIT: u32 = 2;

/// The interval limit ends once an attempt has lasted this many times as long as the last fruitless one, and for the least time.
const CALM_FACTOR: u32 = 4;
const LEAST_CALM: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct IntervalLimit {
    /// This is `None` until all members of this attempt compute. It lasts through moves.
    run: Option<Run>,
    /// Where the last attempt that was no move resumed.
    resumed_superstep: u64,
    fruitless_attempts: u32,
    /// The interval, and how long the last fruitless attempt computed for.
    limit: Option<(Duration, Duration)>,
}

struct Run {
    began: Tick,
    /// The furthest superstep, and when it was first seen.
    reached: (u64, Tick),
}

impl IntervalLimit {
    pub fn longest_interval(&self) -> Option<Duration> {
        self.limit.map(|(interval, _)| interval)
    }

    pub fn roll_back(&mut self, resumed_superstep: u64) {
        let has_advanced =
            resumed_superstep > std::mem::replace(&mut self.resumed_superstep, resumed_superstep);
        let Some(run) = self.run.take() else { return };
        self.fruitless_attempts = if has_advanced { 0 } else { self.fruitless_attempts + 1 };
        if self.fruitless_attempts >= FRUITLESS_ATTEMPTS_BEFORE_LIMIT {
            let life = run.reached.1 - run.began;
            self.limit = Some((life / (1 << self.fruitless_attempts.min(16)), life));
        }
    }

    pub fn observe(&mut self, now: Tick, attempt: &LiveAttempt, newest: Option<CheckpointName>) {
        let Some(furthest) = attempt.furthest().filter(|_| attempt.common_phase() >= Phase::Running) else {
            return;
        };
        let run = self.run.get_or_insert(Run { began: now, reached: (furthest.superstep, now) });
        if furthest.superstep > run.reached.0 {
            run.reached = (furthest.superstep, now);
        }
        if newest.is_some_and(|name| name.superstep > self.resumed_superstep) {
            self.limit.take_if(|(_, life)| run.reached.1 - run.began > LEAST_CALM.max(CALM_FACTOR * *life));
        }
    }
}
