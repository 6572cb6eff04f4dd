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
        if !has_read {
            let agreement = agree(&self.plan, &all);
            if !agreement.transfers.is_empty() {
                return self.transfer(&agreement, kept);
            }
            self.follow(agreement, kept);
        }
        if inventory::is_complete(&all) {
            self.repair(kept)
        } else if !has_read && kept.progress.uses_prepared_partitions {
            Stage::ReadPrepared
        } else if !has_read && inventory::is_worth_reading(&all, self.plan.owners.len()) {
            Stage::ReadGraph
        } else {
            Stage::Build(all)
        }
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
        kept.partitions.keep_only(&self.own);
        kept.release_checkpoints(|id| {
            ![resumed_from, stored, agreement.unfinished_upload].contains(&Some(id))
                || agreement.misfits.contains(&id)
        });
        kept.snapshots.begin_attempt(agreement.interrupted_uploads, agreement.unfinished_upload);
        kept.announce().resumed_superstep = Some(resumed_from.map_or(0, |id| id.superstep));
        let (replicas, replicated) = (&mut kept.replicas, std::mem::take(&mut agreement.replicated));
        replicas.lineage = Some(Lineage { attempt: self.plan.attempt, resumed_from });
        replicas.replicated = replicated.into_iter().filter(|&item| self.is_own(item)).collect();
        replicas.copies_graph = agreement.copies_graph;
        self.agreement = Some(agreement);
        replicas.complete = self.checkpoint_on_peers();
    }

    pub(super) fn repair(&self, kept: &Kept<D>) -> Stage {
        let state = self.checkpoint_on_peers().filter(|_| kept.snapshots.saves_anything());
        match (state, kept.replicas.copies_graph) {
            (None, false) => Stage::Plan,
            (state, graph) => self.copy(Purpose::Repair, state, graph, kept),
        }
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
