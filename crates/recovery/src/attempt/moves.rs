//! How the members stop at a barrier, so that their partitions can move.

use std::time::Duration;

use lockstep_protocol::{Orders, PartitionId, STOP_TIMEOUT, Stop, Stopped};

use super::Course;
use super::stage::{Copying, Purpose, Stage};
use crate::kept::Kept;
use crate::stop::Stopping;
use crate::task::Data;

impl<D: Data> Course<D> {
    pub(super) fn pending_stop(&self, orders: &Orders) -> Option<Stop> {
        orders.stop.filter(|order| Some(order.id) != self.last_stop)
    }

    /// All members have just taken a checkpoint under one order to stop. The workers keep that, so members that are leaving
    /// hand over only their partitions.
    pub(super) fn stop(&mut self, now: Duration, stopping: &Stopping, kept: &mut Kept<D>) -> Stage {
        self.last_stop = Some(stopping.id);
        if stopping.leavers.is_empty() {
            return self.await_move(now, kept);
        }
        let spares_all_copies = stopping.spares_all_copies(&self.plan.machines);
        let would_leave = |partition: &PartitionId| {
            stopping.is_leaving(self.rank)
                && !(spares_all_copies && kept.replicas.replicated.contains(partition))
        };
        let sends =
            self.own.iter().copied().zip(stopping.recipients(&self.own, &self.holders, self.plan.members));
        Stage::Copy(Copying {
            purpose: Purpose::HandOver,
            sends: sends.filter(|(it, _)| would_leave(it)).collect(),
        })
    }

    pub(super) fn await_move(&self, now: Duration, kept: &mut Kept<D>) -> Stage {
        kept.announce().stopped =
            self.last_stop.map(|id| Stopped { id, superstep: self.position().superstep });
        Stage::AwaitMove { deadline: now + STOP_TIMEOUT }
    }
}
