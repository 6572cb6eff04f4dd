//! How the members stop at a barrier, so that their partitions can move.

use std::time::Duration;

use lockstep_protocol::{CheckpointId, Orders, STOP_PATIENCE, Stop, Stopped};

use super::{Copying, Course, Purpose, Stage, Taken};
use crate::agreement::Item;
use crate::kept::Kept;
use crate::stop::Stopping;
use crate::task::Data;

/// Members that wait for the store compute on after this time. By then the coordinator has given up on any leaver.
const STORE_PATIENCE: Duration = Duration::from_secs(15);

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
        let items = self.own.iter().map(|&it| Item::State(id, it));
        self.hand_over(Purpose::HandOverState(id, stopping.clone()), items, stopping, kept)
    }

    /// The workers keep the state, so members that are leaving hand over only their partitions.
    pub(super) fn stop_after_segments(
        &mut self,
        now: Duration,
        stopping: &Stopping,
        kept: &mut Kept<D>,
    ) -> Stage {
        self.last_stop = Some(stopping.id);
        match stopping.leavers.is_empty() {
            true => self.await_move(now, kept),
            false => self.hand_over(
                Purpose::HandOverGraph,
                self.own.iter().copied().map(Item::Graph),
                stopping,
                kept,
            ),
        }
    }

    fn hand_over(
        &self,
        purpose: Purpose,
        items: impl Iterator<Item = Item>,
        stopping: &Stopping,
        kept: &Kept<D>,
    ) -> Stage {
        let spares_all_copies = stopping.spares_all_copies(&self.plan.machines);
        let would_leave = |item: &Item| !spares_all_copies || !kept.replicas.replicated.contains(item);
        let items = items.filter(|item| stopping.is_leaving(self.rank) && would_leave(item)).collect();
        let recipients = stopping.recipients(&self.own, &self.holders, self.plan.members);
        Stage::Copy(Copying { purpose, items, recipients })
    }

    /// The leavers have sent their part of the checkpoint `id`. If it was not kept, a move would now lose that checkpoint, so
    /// the members do not report that they have stopped until the store has it.
    pub(super) fn conclude_hand_over(
        &mut self,
        now: Duration,
        id: CheckpointId,
        stopping: &Stopping,
        is_kept: bool,
        kept: &mut Kept<D>,
    ) -> Stage {
        if is_kept || !kept.snapshots.saves_anything() {
            let items = self.own.iter().copied().map(Item::Graph);
            return self.hand_over(Purpose::HandOverGraph, items, stopping, kept);
        }
        if kept.snapshots.last_for_store() != Some(id) {
            self.overtake(now, Taken { id, cost: Duration::ZERO }, Duration::ZERO, kept);
        }
        Stage::AwaitStore { id, deadline: now + STORE_PATIENCE }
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
