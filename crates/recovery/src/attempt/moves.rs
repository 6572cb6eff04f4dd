//! How the members stop at a barrier, so that their partitions can move.

use std::time::Duration;

use lockstep_protocol::{CheckpointId, Orders, STOP_PATIENCE, Stop, Stopped};

use super::{Copying, Course, Purpose, Stage};
use crate::agreement::Item;
use crate::kept::Kept;
use crate::stop::Stopping;
use crate::task::Data;

impl<D: Data> Course<D> {
    /// A job that saves nothing has set no memory aside for a snapshot.
    pub(super) fn pending_stop(&self, orders: &Orders, kept: &Kept<D>) -> Option<Stop> {
        let has_room = kept.snapshots.saves_anything() || self.has_spare_memory;
        orders.stop.filter(|order| has_room && Some(order.id) != self.last_stop)
    }

    /// All members have just taken the checkpoint `id` under one order to stop.
    pub(super) fn stop(
        &mut self,
        now: Duration,
        id: CheckpointId,
        stopping: &Stopping,
        kept: &mut Kept<D>,
    ) -> Stage {
        self.last_stop = Some(stopping.id);
        if stopping.leavers.is_empty() {
            return self.await_move(now, kept);
        }
        let items = match (stopping.is_leaving(self.rank), stopping.spares_all_copies(&self.plan.machines)) {
            (false, _) => Vec::new(),
            (true, true) => kept.replicas.unreplicated(&self.own, Some(id), true),
            (true, false) => self.own.iter().flat_map(|&it| [Item::State(id, it), Item::Graph(it)]).collect(),
        };
        let recipients = stopping.recipients(&self.own, &self.holders, self.plan.members);
        Stage::Copy(Copying { purpose: Purpose::HandOver, items, recipients })
    }

    pub(super) fn await_move(&self, now: Duration, kept: &mut Kept<D>) -> Stage {
        kept.announce().stopped =
            self.last_stop.map(|id| Stopped { id, superstep: self.position().superstep });
        Stage::AwaitMove { deadline: now + STOP_PATIENCE }
    }

    /// A job that saves nothing has a checkpoint only for the length of a move.
    pub(super) fn forget_checkpoints_unless_saving(&self, kept: &mut Kept<D>) {
        if !kept.snapshots.saves_anything() {
            kept.release_checkpoints(|_| true);
            kept.replicas.complete = None;
        }
    }
}
