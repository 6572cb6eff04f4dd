//! When the members take a checkpoint, and what follows one.
//!
//! A member writes its segment, gives it to its worker, and forgets it. The leader and the workers do all the rest.

use std::time::Duration;

use lockstep_protocol::{CheckpointName, Orders, SegmentName};

use super::Course;
use super::stage::Stage;
use crate::kept::Kept;
use crate::outcome::Outcome;
use crate::stop::Stopping;
use crate::task::Data;

/// The reports, orders and files of a checkpoint cost about this much, however little the members have to write.
const LEAST_COST: Duration = Duration::from_millis(8);

/// The last checkpoint may hold the output up for this long, so that a loss while writing repeats no superstep. One whose
/// protection takes longer gets no head start, since the parts themselves would be safe sooner.
const HEAD_START: Duration = Duration::from_secs(1);

impl<D: Data> Course<D> {
    /// Whether this member would take a checkpoint at the next barrier, because one is due or for a move.
    pub fn vote(&self, now: Duration, orders: &Orders, kept: &Kept<D>) -> bool {
        let Some(superstep) = self.position.map(|position| position.superstep + 1) else { return false };
        let is_hurried = orders.longest_interval.is_some_and(|interval| now >= self.checkpoint_at + interval);
        let is_due = match self.job.spec.checkpoint_every {
            Some(0) => false,
            Some(every) => is_hurried || superstep.is_multiple_of(every),
            // Partitions may still recall rounded messages in this superstep, and a checkpoint could not regenerate those.
            None if self.replayed_until == Some(superstep - 1) => is_hurried,
            None => {
                is_hurried || kept.schedule.is_due(now, kept.time_from(superstep), orders.protection_time)
            }
        };
        is_due || self.pending_stop(orders).is_some()
    }

    pub(super) fn segment(&self) -> SegmentName {
        let (job, attempt, author) = (self.job.key, self.plan.attempt, self.plan.author);
        CheckpointName { job, attempt, author, superstep: self.position().superstep }.segment(self.rank)
    }

    /// Returns what this member has to tell the others of the checkpoint that it has just written.
    pub(super) fn review_checkpoint(&self, now: Duration, orders: &Orders) -> Outcome {
        Outcome {
            stopping: self.pending_stop(orders).map(|order| Stopping::of(order, self.rank)),
            cost: (now - self.task_began).max(LEAST_COST),
        }
    }

    /// Takes the outcome of a checkpoint on all members, and returns the next stage.
    pub(super) fn follow_checkpoint(
        &mut self,
        now: Duration,
        outcome: Outcome,
        orders: &Orders,
        kept: &mut Kept<D>,
    ) -> Stage {
        let id = self.segment().checkpoint.id();
        self.checkpoint_at = now;
        kept.schedule.count_protection(orders.protection_time);
        kept.schedule.count_checkpoint(now, outcome.cost);
        if self.position().finished {
            match kept.schedule.protection_time(orders.protection_time) <= HEAD_START {
                true => Stage::AwaitLastCheckpoint { id, deadline: now + HEAD_START },
                false => Stage::Write,
            }
        } else if let Some(stopping) = outcome.stopping {
            self.stop(now, &stopping, kept)
        } else {
            Stage::Superstep
        }
    }
}
