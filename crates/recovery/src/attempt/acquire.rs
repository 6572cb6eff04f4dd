//! How a member gets its partitions at the start of an attempt.

use std::sync::Arc;

use lockstep_protocol::{CheckpointId, FailureReason, PartitionId};

use super::Course;
use super::stage::{Rebuild, Stage};
use crate::inventory::{self, Inventory};
use crate::kept::Kept;
use crate::task::Data;
use crate::transfers::{Item, Transfer, arrange};

/// Each transfer after the first two is for a copy that turned out damaged, so this many have some other cause.
const MOST_TRANSFERS: u32 = 5;

impl<D: Data> Course<D> {
    pub(super) fn is_saved(&self, id: PartitionId) -> bool {
        self.plan.graph.iter().any(|file| file.partitions.contains(&id))
    }

    /// A partition comes from another member if any has it, or else from the saved graph, or else it is built. An attempt
    /// that only writes needs no partitions, but a new member still needs the survey.
    pub(super) fn take_stock(&mut self, all: Arc<[Inventory]>, kept: &mut Kept<D>) -> Stage {
        let has_read = self.has_arranged;
        if let Some(rank) = all.iter().find_map(|inventory| inventory.graph_missed_by) {
            kept.announce().graph_missed_by.get_or_insert(rank);
        }
        if !has_read {
            self.only_writes = inventory::only_writing_is_left(&all);
            let mut transfers = arrange(&self.plan, &all);
            // Surveys have a round of their own, so that each partition can be adopted as it arrives.
            if self.only_writes || transfers.iter().any(|transfer| transfer.item == Item::Survey) {
                transfers.retain(|transfer| transfer.item == Item::Survey);
            }
            if !transfers.is_empty() {
                return self.transfer(&transfers, kept);
            }
            self.end_transfers(kept);
        }
        if self.only_writes || inventory::is_complete(&all) {
            Stage::Plan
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
            return Stage::Build(Rebuild { inventories, saved, is_optional: false, is_crowded: false });
        }
        let (missing, missing_but_saved) = inventory::count_missing_and_saved(&all);
        let is_optional = !has_read && missing > 0 && missing_but_saved == missing;
        let is_crowded = kept.partitions.ids().next().is_some();
        Stage::Build(Rebuild { inventories: all, saved, is_optional, is_crowded })
    }

    /// All members do this together, to build all partitions in the memory that the first load had. Returns what they lack then.
    ///
    /// The input is assigned as in that load too. Survivors would otherwise answer for their own splits and for a share of the
    /// lost ones, and sorting strings and renumbering take memory for each. A spool is still used if its split stays.
    fn drop_graph(&self, all: &[Inventory], kept: &mut Kept<D>) -> Arc<[Inventory]> {
        kept.partitions.keep_only(&[]);
        let afresh = |it: &Inventory| Inventory { missing: Vec::new(), spooled: Vec::new(), ..it.clone() };
        let mut all = Vec::from_iter(all.iter().map(afresh));
        for (partition, owner) in (0..).map(PartitionId).zip(&*self.plan.owners) {
            all[owner.index()].missing.push(partition);
        }
        all.into()
    }

    /// The members exchange inventories again afterwards, which show what has arrived sound.
    fn transfer(&mut self, transfers: &[Transfer], kept: &mut Kept<D>) -> Stage {
        self.transfers += 1;
        if self.transfers > MOST_TRANSFERS {
            self.give_up(FailureReason::Broken("what its peers send keeps arriving damaged".into()), kept);
            return Stage::Finished;
        }
        let own = transfers.iter().filter(|transfer| transfer.from == self.rank);
        Stage::Transfer(own.map(|transfer| (transfer.item, transfer.to)).collect())
    }

    /// Each owner now has whatever this member had for it.
    fn end_transfers(&mut self, kept: &mut Kept<D>) {
        kept.partitions.keep_only(&self.own);
        kept.replicas.release(|_, _| true);
        kept.announce().resumed_superstep = Some(self.resumed_from().map_or(0, |id| id.superstep));
        self.has_arranged = true;
    }

    pub(super) fn resumed_from(&self) -> Option<CheckpointId> {
        self.plan.resumed_from()
    }
}
