//! How a member gets its partitions, and their state, at the start of an attempt.

use std::sync::Arc;

use lockstep_protocol::{CheckpointId, PartitionId, Trouble};

use super::{Course, Purpose, Stage, files_with};
use crate::agreement::{Agreement, Lineage, agree};
use crate::inventory::{self, Inventory};
use crate::kept::Kept;
use crate::task::{Data, Restore};

/// Each transfer after the first is for a copy that turned out damaged, so this many have some other cause.
const MOST_TRANSFERS: u32 = 4;

/// A build of the partitions that the members lack, and what they can do instead if it fails.
pub(super) struct Rebuild {
    pub inventories: Arc<[Inventory]>,
    /// The store has these of this member's partitions, and building them again does not change them.
    pub saved: Vec<PartitionId>,
    /// Whether the members build only because they expect that to be quicker than reading the saved graph.
    is_optional: bool,
    /// Whether this member builds beside partitions or states, which it did not have in the first load.
    is_crowded: bool,
}

impl Rebuild {
    /// Returns the trouble to report. If the next attempt can avoid it, then it says nothing of the job or of its needs.
    pub fn review<D: Data>(&self, trouble: Trouble, kept: &mut Kept<D>) -> Trouble {
        // A footprint that the member has not reported as its own is that of all that happened to be resident.
        let is_overflow = |footprint| self.is_crowded && kept.progress.own.footprint != Some(footprint);
        let why = match trouble {
            Trouble::OutOfMemory(footprint) if self.is_optional || is_overflow(footprint) => {
                "it ran out of memory".to_owned()
            }
            Trouble::Fatal(why) | Trouble::Unfit(why) | Trouble::Unreadable { why, .. }
                if self.is_optional =>
            {
                why
            }
            trouble => return trouble,
        };
        kept.has_failed_to_rebuild = true;
        Trouble::RebuildFailed(format!(
            "it could not rebuild the lost partitions, and will get them another way: {why}"
        ))
    }
}

impl<D: Data> Course<D> {
    pub(super) fn is_saved(&self, id: PartitionId) -> bool {
        self.plan.graph.iter().any(|file| file.partitions.contains(&id))
    }

    /// Returns the checkpoint that the attempt resumes from, if the members have all of it among themselves.
    pub(super) fn checkpoint_on_peers(&self) -> Option<CheckpointId> {
        self.agreement.as_ref().filter(|agreement| agreement.is_from_peers)?.checkpoint
    }

    /// A partition comes from another member if any has it, or else from the saved graph, or else it is built.
    pub(super) fn take_stock(&mut self, all: Arc<[Inventory]>, kept: &mut Kept<D>) -> Stage {
        let has_read = self.agreement.is_some();
        if let Some(rank) = all.iter().find_map(|inventory| inventory.graph_missed_by) {
            kept.announce().graph_missed_by.get_or_insert(rank);
        }
        if !has_read {
            let agreement = agree(&self.plan, &all);
            if self.plan.may_ask_for_donors && agreement.checkpoint < inventory::newest_checkpoint(&all) {
                kept.announce().wants_donors = true;
                return Stage::Finished;
            }
            if !agreement.transfers.is_empty() {
                return self.transfer(&agreement, kept);
            }
            self.follow(agreement, kept);
        }
        if self.plan.first_donor().is_some() {
            return Stage::Finished;
        }
        match self.checkpoint_on_peers().filter(|_| !has_read && kept.snapshots.saves_anything()) {
            Some(resumed_from) => {
                let carried_on = kept.snapshots.last_for_store().filter(|&id| id != resumed_from);
                self.copy(Purpose::RepairState(all), [resumed_from].into_iter().chain(carried_on), kept)
            }
            None => self.load(all, has_read, kept),
        }
    }

    pub(super) fn load(&self, all: Arc<[Inventory]>, has_read: bool, kept: &mut Kept<D>) -> Stage {
        if inventory::is_complete(&all) {
            self.repair_graph(kept)
        } else if !has_read && kept.progress.uses_prepared_partitions {
            Stage::ReadPrepared
        } else if !has_read && inventory::is_worth_reading(&all, self.plan.owners.len()) {
            Stage::ReadGraph
        } else {
            self.build(all, has_read, kept)
        }
    }

    fn build(&self, all: Arc<[Inventory]>, has_read: bool, kept: &mut Kept<D>) -> Stage {
        // The vertices keep their ids for the sake of a checkpoint. What reading has not brought is damaged in the store.
        let is_sound = |id: &PartitionId| !has_read || kept.partitions.get(*id).is_some();
        let is_saved = |id: &PartitionId| self.resumed_from().is_some() && self.is_saved(*id) && is_sound(id);
        let saved = self.own.iter().copied().filter(is_saved).collect();
        if inventory::has_failed_to_rebuild(&all) {
            let inventories = self.drop_graph(&all, kept);
            return Stage::SpillForBuild(Rebuild {
                inventories,
                saved,
                is_optional: false,
                is_crowded: false,
            });
        }
        let (missing, missing_but_saved) = inventory::count_missing_and_saved(&all);
        let is_optional = !has_read && missing > 0 && missing_but_saved == missing;
        let is_crowded = kept.partitions.ids().next().is_some() || self.resumed_from().is_some();
        Stage::Build(Rebuild { inventories: all, saved, is_optional, is_crowded })
    }

    /// All members do this together, to build all partitions in the memory that the first load had. Returns what they lack then.
    ///
    /// The input is dealt as in that load too. Survivors would otherwise answer for their own splits and for a share of the
    /// lost ones, and sorting strings and renumbering take memory for each. A spool is still used if its split stays.
    fn drop_graph(&self, all: &[Inventory], kept: &mut Kept<D>) -> Arc<[Inventory]> {
        kept.partitions.keep_only(&[]);
        kept.replicas.forget_graph();
        let afresh = |it: &Inventory| Inventory { missing: Vec::new(), spooled: Vec::new(), ..it.clone() };
        let mut all = Vec::from_iter(all.iter().map(afresh));
        for (partition, owner) in (0..).map(PartitionId).zip(&*self.plan.owners) {
            all[owner.index()].missing.push(partition);
        }
        all.into()
    }

    /// The members exchange inventories again afterwards, which show what has arrived sound.
    fn transfer(&mut self, agreement: &Agreement, kept: &mut Kept<D>) -> Stage {
        self.transfers += 1;
        if self.transfers > MOST_TRANSFERS {
            self.give_up(Trouble::Broken("what its peers send keeps arriving damaged".into()), kept);
            return Stage::Finished;
        }
        let own = agreement.transfers.iter().filter(|transfer| transfer.from == self.rank);
        Stage::Transfer(own.map(|transfer| (transfer.item, transfer.to)).collect())
    }

    fn follow(&mut self, mut agreement: Agreement, kept: &mut Kept<D>) {
        let (resumed_from, stored) = (agreement.checkpoint, self.plan.restore.as_ref().map(|it| it.id));
        let fallback = agreement.fallback;
        kept.partitions.keep_only(&self.own);
        kept.release_checkpoints(|id| {
            ![resumed_from, fallback, stored, agreement.unfinished_upload].contains(&Some(id))
                || agreement.misfits.contains(&id)
        });
        kept.snapshots.begin_attempt(agreement.interrupted_uploads, agreement.unfinished_upload);
        kept.announce().resumed_superstep = Some(resumed_from.map_or(0, |id| id.superstep));
        let (replicas, replicated) = (&mut kept.replicas, std::mem::take(&mut agreement.replicated));
        replicas.lineage = Some(Lineage { attempt: self.plan.attempt, resumed_from, fallback });
        replicas.replicated = replicated.into_iter().filter(|&item| self.is_own(item)).collect();
        replicas.copies_graph = agreement.copies_graph;
        self.agreement = Some(agreement);
        replicas.complete = fallback.or(self.checkpoint_on_peers());
    }

    pub(super) fn repair_graph(&self, kept: &Kept<D>) -> Stage {
        if kept.replicas.copies_graph { self.copy_graph(Purpose::RepairGraph, kept) } else { Stage::Plan }
    }

    pub(super) fn resumed_from(&self) -> Option<CheckpointId> {
        self.agreement.as_ref()?.checkpoint
    }

    pub(super) fn choose_restore(&self, kept: &Kept<D>) -> Option<Restore<D>> {
        let id = self.resumed_from()?;
        let (mut in_memory, mut from_store) = (Vec::new(), Vec::new());
        for &partition in &self.own {
            match kept.state(id, partition) {
                Some(state) => in_memory.push((partition, state)),
                None => from_store.push(partition),
            }
        }
        let files =
            self.plan.restore.iter().filter(|stored| stored.id == id).flat_map(|stored| &stored.files);
        Some(Restore { id, in_memory, files: files_with(files, &from_store), from_store })
    }
}
