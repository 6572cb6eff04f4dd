//! What the course of an attempt reads and changes, and what outlives it.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Attempt, CheckpointId, PartitionId, Progress};

use crate::agreement::Item;
use crate::inventory::{Inventory, Numbering};
use crate::partitions::Partitions;
use crate::replicas::Replicas;
use crate::schedule::Schedule;
use crate::snapshots::Snapshots;
use crate::task::{Data, Event, Source, State};

pub struct Kept<D: Data> {
    pub partitions: Partitions<D>,
    pub snapshots: Snapshots<D::Snapshot>,
    pub replicas: Replicas<D::Copy>,
    pub schedule: Schedule,
    /// The checkpoint of the finished computation, if this member has taken or restored one.
    pub final_checkpoint: Option<CheckpointId>,
    /// See [`Inventory::has_failed_to_rebuild`].
    pub has_failed_to_rebuild: bool,
    /// How many of this member's graph files the store has lost.
    pub lost_files: u32,
    /// Whether a task has some states in hand to verify them, so that an inventory would lack them.
    pub is_adopting: bool,
    pub progress: Progress,
    /// Whether the progress has changed in a way that should not wait for the next regular report.
    pub is_urgent: bool,
}

impl<D: Data> Kept<D> {
    pub fn new(checkpoint_every: Option<u64>) -> Self {
        Kept {
            partitions: Partitions::new(),
            snapshots: Snapshots::new(checkpoint_every),
            replicas: Replicas::new(),
            schedule: Schedule::default(),
            final_checkpoint: None,
            has_failed_to_rebuild: false,
            lost_files: 0,
            is_adopting: false,
            progress: Progress::default(),
            is_urgent: false,
        }
    }

    /// Returns the progress, for a change that is to be reported at once.
    pub fn announce(&mut self) -> &mut Progress {
        self.is_urgent = true;
        &mut self.progress
    }

    /// Takes from an event what is of use whichever attempt is current: partitions, their states, and the files that
    /// hold the graph.
    pub fn take_in(&mut self, attempt: Attempt, event: &mut Event<D>) {
        self.is_adopting &= !matches!(event, Event::Adopted { .. } | Event::GaveUp(_));
        match event {
            Event::Adopted { numbering, partitions, states } => {
                self.take_up_survey(*numbering);
                partitions.iter().for_each(|(id, it)| self.partitions.insert(*id, it.clone(), Some(attempt)));
                self.replicas.adopted.extend(states.drain(..));
            }
            Event::GraphRead { numbering, partitions } => {
                self.take_up_survey(*numbering);
                partitions.drain(..).for_each(|(id, it)| self.partitions.insert(id, it, None));
            }
            Event::Surveyed(numbering) => self.take_up_survey(Some(*numbering)),
            Event::PartitionBuilt(id, it) => self.partitions.insert(*id, it.clone(), Some(attempt)),
            Event::GraphSaved(file) => {
                self.partitions.mark_saved(&file.partitions, attempt);
                self.announce().graph.push(file.clone());
            }
            _ => {}
        }
    }

    /// Takes back the report of a graph file, so that its partitions are saved again.
    pub fn lose_graph_file(&mut self, path_hash: u64) {
        let Some(nth) = self.progress.graph.iter().position(|file| file.path_hash() == path_hash) else {
            return;
        };
        let file = self.announce().graph.remove(nth);
        self.partitions.mark_unsaved(&file.partitions, self.progress.attempt);
        self.lost_files += 1;
    }

    fn take_up_survey(&mut self, numbering: Option<Numbering>) {
        if self.partitions.numbering().is_some_and(|before| Some(before) != numbering) {
            self.replicas.forget_graph();
        }
        self.partitions.adopt(numbering);
    }

    /// It leaves out what depends on the attempt.
    pub fn inventory(&self) -> Inventory {
        let own = self.snapshots.all().map(|(id, it)| (id, BTreeSet::from_iter(D::partitions_in(it))));
        let (mut states, mut graph_copies) = (BTreeMap::from_iter(own), Vec::new());
        for &item in self.replicas.copies.keys().chain(self.replicas.adopted.keys()) {
            match item {
                Item::Survey => {}
                Item::Graph(partition) => graph_copies.push(partition),
                Item::State(id, partition) => _ = states.entry(id).or_default().insert(partition),
            }
        }
        Inventory {
            numbering: self.partitions.numbering(),
            graph: self.partitions.ids().collect(),
            graph_copies,
            states: states.into_iter().map(|(id, partitions)| (id, Vec::from_iter(partitions))).collect(),
            last_upload: self.snapshots.last_for_store(),
            interrupted_uploads: self.snapshots.interruptions,
            lineage: self.replicas.lineage,
            complete: self.replicas.complete,
            misfit: self.replicas.misfit,
            copies_graph: self.replicas.copies_graph,
            graph_costs: self.partitions.costs(),
            has_failed_to_rebuild: self.has_failed_to_rebuild,
            graph_missed_by: self.progress.graph_missed_by,
            ..Inventory::default()
        }
    }

    /// Returns a partition's state, if this member has it other than as a copy that it has not verified.
    pub fn state(&self, id: CheckpointId, partition: PartitionId) -> Option<State<D>> {
        let snapshot = self.snapshots.get(id).filter(|it| D::partitions_in(it).contains(&partition));
        let adopted = || self.replicas.adopted.get(&Item::State(id, partition)).cloned().map(State::Copy);
        snapshot.cloned().map(State::Snapshot).or_else(adopted)
    }

    /// Returns this member's own states in some checkpoints, with those of partitions that it has given up since.
    pub fn states(&self, is_wanted: impl Fn(CheckpointId) -> bool) -> Vec<(Item, State<D>)> {
        let mut states = BTreeMap::new();
        for (&item, copy) in &self.replicas.adopted {
            states.insert(item, State::Copy(copy.clone()));
        }
        for (id, snapshot) in self.snapshots.all() {
            let state = |partition| (Item::State(id, partition), State::Snapshot(snapshot.clone()));
            states.extend(D::partitions_in(snapshot).into_iter().map(state));
        }
        states.into_iter().filter(|(item, _)| item.checkpoint().is_some_and(&is_wanted)).collect()
    }

    /// The states that have been spilled take the place of those in memory.
    pub fn replace_states(&mut self, spilled: Vec<(Item, D::Copy)>) {
        let ids = BTreeSet::from_iter(spilled.iter().filter_map(|(item, _)| item.checkpoint()));
        self.release_states(|id| ids.contains(&id));
        self.replicas.adopted.extend(spilled);
    }

    /// `item` must be in this member's inventory.
    pub fn source(&self, item: Item) -> Source<D> {
        let own = match item {
            Item::Survey => Some(Source::Survey),
            Item::Graph(id) => self.partitions.get(id).cloned().map(Source::Partition),
            Item::State(id, partition) => self.state(id, partition).map(|state| match state {
                State::Snapshot(snapshot) => Source::Snapshot(snapshot),
                State::Copy(copy) => Source::Copy(copy),
            }),
        };
        own.unwrap_or_else(|| Source::Copy(self.replicas.copies[&item].clone()))
    }

    /// Drops this member's own part of some checkpoints.
    pub fn release_states(&mut self, is_useless: impl Fn(CheckpointId) -> bool) {
        self.snapshots.release(&is_useless);
        self.replicas.release_adopted(is_useless);
    }

    /// Drops the snapshots that cannot be read, so that their states come from their holders or the store.
    pub fn release_spoilt_snapshots(&mut self) {
        let spoilt =
            BTreeSet::from_iter(self.snapshots.all().filter(|(_, it)| D::is_spoilt(it)).map(|(id, _)| id));
        self.snapshots.release(|id| spoilt.contains(&id));
    }

    /// Drops the copies that take scratch space, and this member's part of each such checkpoint but the `needed` one.
    pub fn shed_scratch(
        &mut self,
        needed: Option<CheckpointId>,
        snapshot_takes_any: impl Fn(&D::Snapshot) -> bool,
        copy_takes_any: impl Fn(&D::Copy) -> bool,
    ) {
        let on_scratch = |copies: &BTreeMap<Item, D::Copy>| {
            BTreeSet::from_iter(copies.iter().filter(|(_, copy)| copy_takes_any(copy)).map(|(&item, _)| item))
        };
        let (copies, adopted) = (on_scratch(&self.replicas.copies), on_scratch(&self.replicas.adopted));
        let snapshots = self.snapshots.all().filter(|(_, it)| snapshot_takes_any(it)).map(|(id, _)| id);
        let own = snapshots.chain(adopted.iter().filter_map(|item| item.checkpoint()));
        let own = BTreeSet::from_iter(own.filter(|&id| Some(id) != needed));
        let is_shed = |id| own.contains(&id) || copies.iter().any(|item| item.checkpoint() == Some(id));
        if self.replicas.complete.is_some_and(is_shed) {
            self.report_shedding();
        }
        self.replicas.release_copies(|item| copies.contains(&item));
        self.release_states(|id| own.contains(&id));
    }

    /// Drops the states that this member holds for others.
    pub fn shed_copies(&mut self) {
        let complete = self.replicas.complete;
        if self.replicas.copies.keys().any(|item| complete.is_some() && item.checkpoint() == complete) {
            self.report_shedding();
        }
        self.replicas.release_copies(|item| item.checkpoint().is_some());
    }

    /// The other members go on calling the checkpoint complete, so the coordinator must be told that it is not.
    fn report_shedding(&mut self) {
        if let Some(superstep) = self.progress.peer_checkpoint.take() {
            self.announce().shed_checkpoint = Some(superstep);
        }
    }

    /// Drops all that this member has of some checkpoints.
    pub fn release_checkpoints(&mut self, is_useless: impl Fn(CheckpointId) -> bool) {
        self.replicas.release_copies(|item| item.checkpoint().is_some_and(&is_useless));
        self.release_states(is_useless);
    }

    /// Drops what a checkpoint on the peers, or the one that is `stored`, has replaced.
    pub fn prune(&mut self, stored: Option<CheckpointId>) {
        if self.replicas.complete.take_if(|id| Some(*id) < stored).is_some() {
            self.progress.peer_checkpoint = None;
        }
        let (complete, last_upload) = (self.replicas.complete, self.snapshots.last_for_store());
        if last_upload.is_some() && last_upload <= stored {
            self.snapshots.interruptions = 0;
        }
        let copied = [complete, last_upload.filter(|_| self.snapshots.is_resumable())];
        self.replicas.release_copies(|item| item.checkpoint().is_some_and(|id| !copied.contains(&Some(id))));
        // With its part of the store's checkpoint, a survivor of several losses need not read that.
        let newest = self.snapshots.all().next_back().map(|(id, _)| id);
        let wanted = [complete, stored, last_upload, newest];
        self.release_states(|id| !wanted.contains(&Some(id)));
    }
}
