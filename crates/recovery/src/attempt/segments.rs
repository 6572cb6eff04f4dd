//! When the members take a checkpoint, and what follows one.
//!
//! A member writes its segment, gives it to its worker, and forgets it. The leader and the workers do all the rest.

use std::time::Duration;

use lockstep_protocol::{CheckpointId, CheckpointName, Orders, SegmentName};

use super::{Course, Purpose, Stage};
use crate::kept::Kept;
use crate::replicas::Outcome;
use crate::schedule::Changes;
use crate::stop::Stopping;
use crate::task::Data;

/// The reports, orders and files of a checkpoint cost about this much, however little the members have to write.
const LEAST_COST: Duration = Duration::from_millis(8);

/// How long writing waits for the last checkpoint to be safe, however little is at stake.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

impl<D: Data> Course<D> {
    /// `remaining` is how long the supersteps will still take, if that is known.
    pub(super) fn is_checkpoint_due(
        &self,
        now: Duration,
        (superstep, remaining): (u64, Option<Duration>),
        orders: &Orders,
        kept: &Kept<D>,
    ) -> bool {
        let is_hurried = orders.longest_interval.is_some_and(|interval| now >= self.checkpoint_at + interval);
        let is_due = kept.snapshots.is_due_by_interval(superstep);
        kept.snapshots.saves_anything()
            && (is_hurried || is_due.unwrap_or_else(|| kept.schedule.is_due(now, remaining)))
    }

    pub(super) fn segment(&self) -> SegmentName {
        let (job, attempt, author) = (self.job.key, self.plan.attempt, self.plan.author);
        CheckpointName { job, attempt, author, superstep: self.position().superstep }.segment(self.rank)
    }

    /// Returns what this member has to tell the others of the checkpoint that it has just written.
    pub(super) fn review_segment(&self, now: Duration, orders: &Orders, kept: &Kept<D>) -> Outcome {
        Outcome {
            stopping: self.pending_stop(orders, kept).map(|order| Stopping::of(order, self.rank)),
            cost: (now - self.task_began).max(LEAST_COST),
            graph_costs: kept.partitions.costs(),
            ..Outcome::default()
        }
    }

    /// Takes the outcome of a checkpoint on all members, and returns the next stage.
    pub(super) fn follow_segments(
        &mut self,
        now: Duration,
        outcome: Outcome,
        orders: &Orders,
        kept: &mut Kept<D>,
    ) -> Stage {
        let id = self.segment().checkpoint.id();
        self.checkpoint_at = now;
        kept.schedule.count_checkpoint(now, outcome.cost, Changes::ALL);
        kept.final_checkpoint = self.position().finished.then_some(id);
        if self.position().finished {
            Stage::AwaitLastCheckpoint { id, deadline: now + self.patience_for(id, orders, kept) }
        } else if let Some(stopping) = outcome.stopping {
            self.stop_after_segments(now, &stopping, kept)
        } else if !kept.replicas.copies_graph
            && kept.snapshots.saves_anything()
            && !self.holders.is_empty()
            && outcome.graph_costs.favours_copying(Duration::MAX, self.plan.members)
        {
            kept.replicas.copies_graph = true;
            self.copy_graph(Purpose::Graph, kept)
        } else {
            Stage::Superstep
        }
    }

    /// The last checkpoint is worth waiting for only as long as it would save much more.
    fn patience_for(&self, last: CheckpointId, orders: &Orders, kept: &Kept<D>) -> Duration {
        let timing = &kept.progress.own.timing;
        let unsafe_supersteps = last.superstep.saturating_sub(orders.safe.map_or(0, |id| id.superstep));
        let pace_micros = timing.superstep_micros.checked_div(timing.supersteps).unwrap_or(0);
        Duration::from_micros(pace_micros.saturating_mul(unsafe_supersteps) / 2).max(LEAST_PATIENCE)
    }
}
