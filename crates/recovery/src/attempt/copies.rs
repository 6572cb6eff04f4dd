//! The rounds in which members copy their partitions to the holders.

use std::time::Duration;

use super::Course;
use super::stage::{Copying, Purpose, Stage};
use crate::kept::Kept;
use crate::task::Data;

impl<D: Data> Course<D> {
    /// Copies those of this member's partitions that have no copy.
    pub(super) fn copy_graph(&self, purpose: Purpose, kept: &Kept<D>) -> Stage {
        let sends = self.own.iter().copied().zip(self.holders.iter().copied());
        let sends = sends.filter(|(partition, _)| !kept.replicas.replicated.contains(partition));
        Stage::Copy(Copying { purpose, sends: sends.collect() })
    }

    /// Returns the stage after a round. `is_copied` says whether all members have kept all that they were sent.
    pub(super) fn follow_copies(
        &self,
        now: Duration,
        copying: Copying,
        is_copied: bool,
        kept: &mut Kept<D>,
    ) -> Stage {
        if is_copied && copying.purpose != Purpose::HandOver {
            kept.replicas.replicated.extend(copying.sends.iter().map(|&(partition, _)| partition));
        }
        match copying.purpose {
            Purpose::First => Stage::Superstep,
            Purpose::Repair => Stage::Plan,
            Purpose::HandOver => self.await_move(now, kept),
        }
    }
}
