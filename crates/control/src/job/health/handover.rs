//! How long an attempt goes on with members that are leaving.
//!
//! The members stop at the next barrier and take a checkpoint, so that no superstep is lost. If the job can go on without the
//! leavers, that is a move. Otherwise the attempt ends, and the job pauses. Past the last superstep, the members write their parts.
//!
//! None of this keeps a checkpoint safe. A worker that has notice serves its files whether or not it is still a member.

use std::time::Duration;

use lockstep_protocol::{Phase, Rank};

use super::verdict::{Departure, describe_workers};
use crate::Tick;
use crate::job::pace::Pace;
use crate::job::placement::Placer;
use crate::periods::SIGNAL_SPREAD;

/// One part in this many of a worker's notice is kept for its files to leave, and so is not spent waiting for a barrier.
const SHARE_FOR_FILES: u32 = 4;

/// How far one attempt is with handing over the partitions of members that are leaving. The first notice sets the time for any that follow.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Handover {
    #[default]
    NobodyLeaves,
    Waiting {
        since: Tick,
        longest_wait: Duration,
        goal: Goal,
    },
    /// The attempt is not to count on those that are leaving any more.
    Over,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Goal {
    Move,
    Checkpoint,
    Parts,
}

impl Handover {
    pub fn step(&mut self, placer: &Placer, pace: &Pace) {
        let Placer { attempt, context, .. } = *placer;
        let leavers = Vec::from_iter(attempt.leavers(context.membership));
        let (since, longest_wait) = match (*self, leavers.first()) {
            (Handover::Waiting { since, longest_wait, .. }, _) => (since, longest_wait),
            (Handover::NobodyLeaves, Some(&first)) => {
                let worker = attempt.name(first);
                tracing::info!(
                    event = "handover",
                    worker,
                    "worker {worker} has been given notice, and hands over"
                );
                let notice = context.membership.notice_of(attempt.worker(first));
                (context.io.now(), notice - notice / SHARE_FOR_FILES)
            }
            _ => return,
        };
        *self = match goal(placer, &leavers, pace, longest_wait)
            .filter(|_| !context.io.has_reached(since + longest_wait))
        {
            Some(goal) => Handover::Waiting { since, longest_wait, goal },
            None => Handover::Over,
        };
    }

    pub fn lets_leavers_go(self) -> bool {
        self == Handover::Over
    }

    pub fn wants_snapshot(self) -> bool {
        matches!(self, Handover::Waiting { goal: Goal::Checkpoint, .. })
    }

    /// Workers that were signalled together leave by one move. If they prove to be too many, none should be made.
    pub fn departure(self, placer: &Placer) -> Option<Departure> {
        let Handover::Waiting { since, goal: Goal::Move, .. } = self else { return None };
        let leavers: Vec<Rank> = placer.attempt.leavers(placer.context.membership).collect();
        let workers = leavers.iter().map(|&rank| placer.attempt.worker(rank));
        let reason = describe_workers(workers, ["is leaving", "are leaving"])?;
        placer.context.io.has_reached(since + SIGNAL_SPREAD).then_some(Departure { leavers, reason })
    }
}

/// Returns what the attempt can still achieve with the `leavers`, if anything.
fn goal(placer: &Placer, leavers: &[Rank], pace: &Pace, longest_wait: Duration) -> Option<Goal> {
    let Placer { record, attempt, .. } = *placer;
    let is_barrier_near = match attempt.furthest_phase() {
        // An attempt that a move has begun is about to compute, whereas any other may load for long.
        Phase::Loading => record.moved_at().is_some() && attempt.plan().resume_from.is_some(),
        Phase::Running => attempt.mean_superstep().or(pace.usual()) <= Some(longest_wait),
        Phase::Halted | Phase::Writing | Phase::Finished => return Some(Goal::Parts),
    };
    if !is_barrier_near {
        None
    } else if placer.can_spare(leavers) {
        Some(Goal::Move)
    } else {
        (record.spec.checkpoint_every != Some(0) && !attempt.has_stopped()).then_some(Goal::Checkpoint)
    }
}
