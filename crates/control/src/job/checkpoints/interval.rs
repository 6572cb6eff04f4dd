//! When the next checkpoint in the store is due.
//!
//! By default the interval is Young's (1974): `sqrt(2 * cost * MTBF)`. The length of the run is unknown,
//! so the mean time between failures is the job's age so far, over three or over the failures that it has
//! had, whichever is more. Any job whose attempts keep dying before their first checkpoint is hurried.
//!
//! The first is due at once. A slow upload makes a snapshot old, so an interval counts from the last order, and not from that checkpoint's completion.

use std::time::Duration;

use lockstep_protocol::{CheckpointId, CheckpointPart, Phase};

use crate::Tick;
use crate::io::Io;
use crate::job::LiveAttempt;
use crate::ledger::JobRecord;

const ASSUMED_FAILURES: u32 = 3;

/// The share of its time that a job without failures may spend on checkpoints.
const BUDGET: f64 = 0.03;

/// Measured cost leaves out the log entry, the deletions and the syncs, which would swamp a tiny job.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);

/// One attempt that dies before its first checkpoint is bad luck. This many in a row are a pattern.
const FRUITLESS_ATTEMPTS_BEFORE_HURRY: u32 = 2;

#[derive(Default)]
pub(crate) struct Pacer {
    /// The newest complete checkpoint, as of the last step.
    newest: Option<CheckpointId>,
    /// The time that the last checkpoint took from the computation.
    cost: Duration,
    /// `None` until all members of this attempt compute. It lasts through moves.
    run: Option<Run>,
    fruitless_attempts: u32,
    hurry: Option<Hurry>,
}

struct Run {
    began: Tick,
    /// The furthest superstep, and when it was first seen.
    reached: (u64, Tick),
    /// When the last checkpoint was ordered, and when it was complete.
    unsaved_since: Tick,
    completed_at: Tick,
    due_since: Option<Tick>,
    has_checkpointed: bool,
}

#[derive(Clone, Copy)]
struct Hurry {
    interval: Duration,
    /// How long the last fruitless attempt computed for.
    life: Duration,
}

impl Pacer {
    /// A move is no failure, and does not put the next checkpoint off.
    pub fn begin_attempt(&mut self, is_move: bool) {
        if is_move {
            return;
        }
        let Some(run) = self.run.take().filter(|run| !run.has_checkpointed) else { return };
        self.fruitless_attempts += 1;
        if self.fruitless_attempts >= FRUITLESS_ATTEMPTS_BEFORE_HURRY {
            let life = run.reached.1 - run.began;
            self.hurry = Some(Hurry { interval: life / (1 << self.fruitless_attempts.min(16)), life });
        }
    }

    pub fn is_due(
        &mut self,
        io: &Io,
        permits: u32,
        record: &JobRecord,
        attempt: &LiveAttempt,
        job_age: Duration,
    ) -> bool {
        self.observe(io.now(), permits, record, attempt);
        let hurried = self.hurry.map(|hurry| hurry.interval);
        let interval = match record.spec.checkpoint_every {
            Some(0) => None,
            Some(_) => hurried,
            None if self.newest.is_none() => Some(Duration::ZERO),
            None => {
                // The store's checkpoints are only for the rare losses that the members' own do not survive.
                let failures =
                    if attempt.whole_peer_checkpoint().is_some() { 0 } else { attempt.shown().0 - 1 };
                let usual = default_interval(self.cost, job_age, failures);
                Some(hurried.map_or(usual, |hurried| hurried.min(usual)))
            }
        };
        let Some(interval) = interval else { return false };
        let Some(run) = &mut self.run else { return interval.is_zero() };
        let due_at = (run.unsaved_since + interval).max(run.completed_at + interval.min(SHORTEST_INTERVAL));
        let is_due = run.due_since.is_some() || io.has_reached(due_at);
        if is_due {
            run.due_since.get_or_insert(io.now());
        }
        is_due
    }

    fn observe(&mut self, now: Tick, permits: u32, record: &JobRecord, attempt: &LiveAttempt) {
        let newest = record.newest_checkpoint();
        let is_news = std::mem::replace(&mut self.newest, newest) != newest;
        let Some(furthest) = attempt.furthest().filter(|_| attempt.common_phase() >= Phase::Running) else {
            return;
        };
        let run = self.run.get_or_insert(Run {
            began: now,
            reached: (furthest.superstep, now),
            unsaved_since: now,
            completed_at: now,
            due_since: None,
            has_checkpointed: false,
        });
        if furthest.superstep > run.reached.0 {
            run.reached = (furthest.superstep, now);
        }
        if is_news && newest.is_some_and(|id| id.attempt == attempt.plan().attempt) {
            let parts = attempt.reports().filter_map(|(_, work)| work.progress.checkpoint.as_ref());
            self.cost = cost_in_turns(&Vec::from_iter(parts), permits).unwrap_or(self.cost);
            run.unsaved_since = run.due_since.take().unwrap_or(now);
            (run.completed_at, run.has_checkpointed) = (now, true);
            self.fruitless_attempts = 0;
            self.hurry.take_if(|hurry| now - run.began > SHORTEST_INTERVAL.max(4 * hurry.life));
        }
    }
}

/// Members upload in turns of `permits`, and the barrier waits for each turn, not only for the slowest member.
fn cost_in_turns(parts: &[&CheckpointPart], permits: u32) -> Option<Duration> {
    let (slowest, members) = (parts.iter().map(|part| part.cost).max()?, parts.len() as u32);
    let later_turns = members.div_ceil(permits.max(1)) - 1;
    Some(slowest + parts.iter().map(|part| part.upload_cost).sum::<Duration>() / members * later_turns)
}

/// From the order for one checkpoint to the order for the next.
fn default_interval(cost: Duration, job_age: Duration, failures: u32) -> Duration {
    let between_failures = job_age / failures.max(ASSUMED_FAILURES);
    let young = Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt());
    let affordable = if failures == 0 { cost.div_f64(BUDGET) } else { Duration::ZERO };
    young.max(affordable).max(SHORTEST_INTERVAL)
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::Attempt;

    use super::*;

    fn part(cost_millis: u64, upload_millis: u64) -> CheckpointPart {
        let [cost, upload_cost] = [cost_millis, upload_millis].map(Duration::from_millis);
        let id = CheckpointId { attempt: Attempt(1), superstep: 1 };
        CheckpointPart { id, files: Vec::new(), cost, upload_cost }
    }

    #[test]
    fn a_checkpoint_costs_each_of_its_turns() {
        let (usual, slow) = (part(3, 3), part(1003, 1003));
        let mut parts = [&usual; 1000];
        parts[0] = &slow;
        assert_eq!(cost_in_turns(&parts[..32], 32), Some(slow.cost));
        assert_eq!(cost_in_turns(&parts, 32), Some(slow.cost + 31 * Duration::from_millis(4)));
    }

    #[test]
    fn the_copy_to_the_peers_counts_once_however_many_turns_the_upload_takes() {
        assert_eq!(cost_in_turns(&[&part(1010, 10); 800], 32), Some(Duration::from_millis(1010 + 24 * 10)));
    }
}
