//! How the members stop at a barrier, so that their partitions can move.

use std::time::Duration;

use lockstep_protocol::{Orders, STOP_TIMEOUT, Stop, Stopped};

use super::Course;
use super::stage::Stage;
use crate::kept::Kept;
use crate::stop::Stopping;
use crate::task::Data;
use crate::transfers::Item;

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
        let own = if stopping.is_leaving(self.rank) { &self.own[..] } else { &[] };
        let recipients = stopping.recipients(own, &self.holders, self.plan.members);
        Stage::HandOver(own.iter().copied().map(Item::Graph).zip(recipients).collect())
    }

    pub(super) fn await_move(&self, now: Duration, kept: &mut Kept<D>) -> Stage {
        kept.announce().stopped =
            self.last_stop.map(|id| Stopped { id, superstep: self.position().superstep });
        Stage::AwaitMove { deadline: now + STOP_TIMEOUT }
    }
}
