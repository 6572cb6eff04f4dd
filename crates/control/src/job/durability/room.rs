//! Which checkpoint gives way when an executor needs its worker's disk.
//!
//! Each job makes an offer, and the worker sheds the cheapest of all. A job's last safe checkpoint goes only once the store has it. An executor
//! waits for that for as long as the work in it took. It then gets the room if the checkpoint is its own job's, and otherwise does without.

use lockstep_protocol::{CheckpointName, KeptFiles};

use super::Durability;
use super::catalogue::Catalogue;
use super::levels::Worth;
use crate::job::context::Context;

/// An upload gets this many failure timeouts, however little is at stake.
const LEAST_TIMEOUTS: u32 = 1;

impl Durability {
    /// Returns the cheapest of the job's checkpoints that are in the way on one worker.
    pub(super) fn cheapest(
        &self,
        files: &KeptFiles,
        catalogue: &Catalogue,
        resumed_from: Option<CheckpointName>,
        context: &Context,
    ) -> Option<(Worth, CheckpointName)> {
        let (record, stored) = (catalogue.record, catalogue.stored());
        let worth = |name| {
            let it = Some(name);
            // An attempt that has no room to plan beside its checkpoint can still read that from the store.
            if (it == resumed_from && it != stored) || self.proposed.contains(&it) {
                Worth::InUse
            } else if it <= stored {
                Worth::Stored
            } else if it == self.uploader.target() || it == self.last_safe(catalogue) {
                let stake =
                    self.room_stake.unwrap_or_default().max(LEAST_TIMEOUTS * context.config.failure_timeout);
                if self.room_wait.is_worth(stake, context) { Worth::InUse } else { Worth::Last }
            } else if catalogue.is_readable(name) {
                Worth::Spare
            } else {
                Worth::Incomplete
            }
        };
        // An upload that has begun is the likeliest to reach the store.
        let own = files.in_the_way.iter().filter(|it| it.job == record.key).map(|&it| (worth(it), it));
        own.min_by_key(|&(worth, name)| (worth, Some(name) == self.uploader.target()))
    }

    fn last_safe(&self, catalogue: &Catalogue) -> Option<CheckpointName> {
        let protected = self.safeguards.last_protected(catalogue.record);
        protected
            .filter(|&it| Some(it) > catalogue.stored() && catalogue.is_readable(it))
            .or(self.levels.local)
    }

    /// Returns the job's checkpoints that give way to a new segment of any job, which are those that the store has.
    pub(super) fn in_the_way_of_segments(
        &self,
        files: &KeptFiles,
        catalogue: &Catalogue,
        resumed_from: Option<CheckpointName>,
    ) -> Vec<CheckpointName> {
        let stored = catalogue.stored().filter(|_| files.checkpoints.iter().any(|kept| kept.is_missed));
        let names =
            files.checkpoints.iter().map(|kept| kept.name).filter(|it| it.job == catalogue.record.key);
        let gives_way = |it| it <= stored && it != resumed_from && !self.proposed.contains(&it);
        names.filter(|&name| gives_way(Some(name))).collect()
    }
}
