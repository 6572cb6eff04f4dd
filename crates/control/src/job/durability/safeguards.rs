//! The checkpoints that a job keeps beside its newest, because they survive more.
//!
//! A cluster that has shrunk protects new checkpoints against fewer losses, and full disks put them in memory. Either may pass, so
//! an older checkpoint stays until the store has caught up with it, or a newer one survives as much.

use lockstep_protocol::{CheckpointId, CheckpointName, Tolerance};

use super::catalogue::Catalogue;
use super::levels::Levels;
use crate::ledger::{JobRecord, Safeguard};

/// A cluster that shrinks step by step keeps the safest checkpoint and the newest ones, up to this number.
const MOST_PROTECTED: usize = 3;

#[derive(Default)]
pub(super) struct Safeguards {
    /// Oldest first. Each survives more than the next, and the last may survive no loss of a worker at all.
    pub protected: Vec<Safeguard>,
    /// The newest checkpoint that has been whole on the disks alone.
    pub synced: Option<CheckpointName>,
    /// The next that will be. It stays until then, or checkpoints that come faster than a sync would all be released before theirs.
    pub syncing: Option<CheckpointName>,
}

impl Safeguards {
    /// The `checkpoints` are those that have not been released, oldest first.
    pub fn update(&mut self, catalogue: &Catalogue, checkpoints: &[CheckpointName], levels: Levels) {
        let stored = catalogue.stored();
        let mut newer =
            checkpoints.iter().copied().filter(|&it| self.synced < Some(it) && Some(it) <= levels.local);
        self.synced =
            newer.rfind(|&it| catalogue.is_synced(it)).or(self.synced).filter(|&it| Some(it) > stored);
        let mut unsynced = checkpoints.iter().copied().filter(|&it| Some(it) > self.synced.max(stored));
        self.syncing = unsynced.find(|&it| catalogue.is_syncing(it) && catalogue.is_readable(it));
        if let Some(name) = levels.protected {
            self.add(name, catalogue);
        }
        let newest = self.newest();
        self.protected.retain(|it| {
            Some(it.checkpoint) == newest || Some(it.checkpoint) > stored.map(CheckpointName::id)
        });
        if self.protected.len() > MOST_PROTECTED {
            self.protected.remove(1);
        }
    }

    fn add(&mut self, name: CheckpointName, catalogue: &Catalogue) {
        let (checkpoint, tolerance) = (name.id(), catalogue.tolerance());
        if self.protected.iter().any(|it| it.checkpoint >= checkpoint && it.tolerance >= tolerance) {
            return;
        }
        self.protected.retain(|it| it.checkpoint > checkpoint || it.tolerance > tolerance);
        let holders = catalogue.reports().filter(|(_, files)| files.of(name).is_some());
        self.protected.push(Safeguard {
            checkpoint,
            tolerance,
            holders: holders.map(|(worker, _)| worker.into()).collect(),
        });
        self.protected.sort_by_key(|it| it.checkpoint);
    }

    pub fn forget_abandoned(&mut self, record: &JobRecord) {
        self.protected.retain(|it| record.name_of(it.checkpoint).is_some());
        self.synced.take_if(|name| record.has_abandoned(*name));
    }

    /// Returns the newest checkpoint that has been as safe as the cluster could make it.
    pub fn newest(&self) -> Option<CheckpointId> {
        self.protected.last().map(|it| it.checkpoint)
    }

    /// Returns the newest checkpoint that has been protected against the loss of any worker.
    pub fn last_protected(&self, record: &JobRecord) -> Option<CheckpointName> {
        record.name_of(self.protected.iter().rfind(|it| it.tolerance > Tolerance::default())?.checkpoint)
    }

    pub fn names(&self, record: &JobRecord) -> impl Iterator<Item = CheckpointName> {
        self.protected
            .iter()
            .filter_map(|it| record.name_of(it.checkpoint))
            .chain(self.synced)
            .chain(self.syncing)
    }
}
