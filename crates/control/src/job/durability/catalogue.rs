//! What the live workers report of one job's checkpoints. A worker never parses its files, so its build does not matter.

use std::collections::BTreeSet;

use lockstep_checkpoint::{Census, Placement, Site};
use lockstep_protocol::{
    CheckpointId, CheckpointName, Incarnation, KeptFiles, Persistence, Protect, Rank, Tolerance, WorkerInfo,
};

use crate::ledger::JobRecord;
use crate::membership::{Liveness, Membership};

/// What a worker is good for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Excluded,
    /// It is only read from.
    Source,
    /// It also takes fragments, unless it is leaving or cannot keep them.
    Keeper,
}

/// A function of the log and of the workers' latest reports.
pub(super) struct Catalogue<'a> {
    pub record: &'a JobRecord,
    /// A [`Census`] names workers by their positions in these two lists.
    pub workers: Vec<&'a WorkerInfo>,
    pub sites: Vec<Site<'a>>,
    placement: Placement<'a>,
}

impl<'a> Catalogue<'a> {
    pub fn new(
        record: &'a JobRecord,
        membership: &'a Membership,
        role_of: impl Fn(&WorkerInfo) -> Role,
    ) -> Catalogue<'a> {
        let (mut workers, mut sites) = (Vec::new(), Vec::new());
        for (worker, zone, files) in membership.keepers() {
            let role = role_of(worker);
            if role == Role::Excluded {
                continue;
            }
            let is_staying = role == Role::Keeper
                && files.cannot_keep.is_none()
                && record.may_use(membership.only_job(worker))
                && membership.liveness(worker) != Liveness::Leaving;
            sites.push(Site { address: &worker.address, machine: &worker.machine, zone, is_staying, files });
            workers.push(worker);
        }
        Catalogue { record, workers, placement: Placement::new(sites.clone()), sites }
    }

    pub fn reports(&self) -> impl Iterator<Item = (&'a WorkerInfo, &'a KeptFiles)> {
        self.workers.iter().zip(&self.sites).map(|(&worker, site)| (worker, site.files))
    }

    /// Returns the checkpoints in the job's lineage of which any worker has a file.
    pub fn checkpoints(&self) -> BTreeSet<CheckpointName> {
        let names = self.reports().flat_map(|(_, files)| &files.checkpoints).map(|kept| kept.name);
        let mut names = BTreeSet::from_iter(names);
        names.retain(|&name| !self.record.has_abandoned(name));
        names
    }

    /// Returns `None` for a checkpoint that is not in the job's lineage.
    pub fn census(&self, name: CheckpointName) -> Option<Census<'_>> {
        Some(Census::take(&self.placement, name, self.record.ancestor_of(name)?.members))
    }

    pub fn is_readable(&self, name: CheckpointName) -> bool {
        self.census(name).is_some_and(|census| census.ranks().all(|rank| census.is_readable(rank)))
    }

    pub fn is_synced(&self, name: CheckpointName) -> bool {
        self.census(name).is_some_and(|census| census.ranks().all(|rank| census.is_synced(rank)))
    }

    pub fn is_syncing(&self, name: CheckpointName) -> bool {
        self.reports()
            .filter_map(|(_, files)| files.of(name))
            .any(|it| it.persistence == Persistence::Syncing)
    }

    /// Returns the checkpoints of this job for which one worker reports that it could not keep its own segment.
    pub fn missed(&self, files: &KeptFiles) -> impl Iterator<Item = CheckpointName> {
        let missed = files.checkpoints.iter().filter(|kept| kept.is_missed).map(|kept| kept.name);
        missed.filter(|&name| !self.record.has_abandoned(name))
    }

    pub fn tolerance(&self) -> Tolerance {
        self.placement.tolerance()
    }

    /// Whether the workers that stay would have all of a checkpoint after the losses of [`Self::tolerance`].
    pub fn is_protected(&self, name: CheckpointName) -> bool {
        self.census(name).is_some_and(|census| census.ranks().all(|rank| census.is_protected(rank)))
    }

    /// Returns the orders that would protect the wanted segments of a checkpoint, each with the worker that is to get it.
    pub fn protection(
        &self,
        name: CheckpointName,
        is_wanted: impl Fn(&Rank) -> bool,
    ) -> Vec<(Incarnation, Protect)> {
        let Some(census) = self.census(name) else { return Vec::new() };
        let orders = census.ranks().filter(is_wanted).flat_map(|rank| census.protection(rank));
        orders.map(|(site, order)| (self.workers[site].incarnation, order)).collect()
    }

    /// Returns the size of the whole segments that the workers have of a checkpoint.
    pub fn bytes(&self, name: CheckpointName) -> u64 {
        self.reports()
            .filter_map(|(_, files)| files.of(name))
            .fold(0, |sum, kept| sum.saturating_add(kept.segment_bytes))
    }

    pub fn has_fragments(&self, name: CheckpointName) -> bool {
        self.reports().any(|(_, files)| files.of(name).is_some_and(|kept| !kept.fragments.is_empty()))
    }

    /// Returns the newest checkpoint in the store.
    pub fn stored(&self) -> Option<CheckpointName> {
        self.record.newest_checkpoint().and_then(|id: CheckpointId| self.record.name_of(id))
    }
}
