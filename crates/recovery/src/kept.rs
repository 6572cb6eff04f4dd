//! What the course of an attempt reads and changes, and what outlives it.

use std::time::Duration;

use lockstep_protocol::{Attempt, CheckpointId, Progress, Rank};

use crate::inventory::{Inventory, Numbering};
use crate::partitions::Partitions;
use crate::replicas::Replicas;
use crate::schedule::Schedule;
use crate::task::{Data, Event, Outgoing, Source};
use crate::transfers::Item;

pub struct Kept<D: Data> {
    pub partitions: Partitions<D>,
    pub replicas: Replicas<D::Copy>,
    pub schedule: Schedule,
    /// The checkpoint of the finished computation, if this member has taken or restored one under its present numbering.
    pub final_checkpoint: Option<CheckpointId>,
    /// See [`Inventory::has_failed_to_rebuild`].
    pub has_failed_to_rebuild: bool,
    /// How many of this member's graph files the store has lost.
    pub lost_files: u32,
    /// The age of the executor when it first began to compute.
    pub first_load: Option<Duration>,
    pub progress: Progress,
    /// Whether the progress has changed in a way that should not wait for the next regular report.
    pub is_urgent: bool,
}

impl<D: Data> Kept<D> {
    pub fn new() -> Self {
        Kept {
            partitions: Partitions::new(),
            replicas: Replicas::new(),
            schedule: Schedule::default(),
            final_checkpoint: None,
            has_failed_to_rebuild: false,
            lost_files: 0,
            first_load: None,
            progress: Progress::default(),
            is_urgent: false,
        }
    }

    /// Returns the progress, for a change that is to be reported at once.
    pub fn announce(&mut self) -> &mut Progress {
        self.is_urgent = true;
        &mut self.progress
    }

    /// Returns how long the supersteps from this one on will take, if that is known.
    pub fn time_from(&self, superstep: u64) -> Option<Duration> {
        let timing = &self.progress.own.timing;
        let supersteps = (self.progress.last_superstep? + 1).saturating_sub(superstep);
        Some(Duration::from_micros(
            timing.superstep_micros.checked_div(timing.supersteps)?.saturating_mul(supersteps),
        ))
    }

    /// Takes from an event what is of use whichever attempt is current: partitions, and the files that hold them.
    pub fn take_in(&mut self, attempt: Attempt, event: &mut Event<D>) {
        match event {
            Event::Adopted { numbering, partitions } => {
                self.take_up_survey(*numbering);
                partitions.iter().for_each(|(id, it)| self.partitions.insert(*id, it.clone(), Some(attempt)));
            }
            Event::GraphRead { numbering, partitions } => {
                self.take_up_survey(*numbering);
                partitions.drain(..).for_each(|(id, it)| self.partitions.insert(id, it, None));
            }
            Event::Surveyed(numbering) => self.take_up_survey(Some(*numbering)),
            Event::GraphForgotten => self.take_up_survey(None),
            Event::PartitionBuilt(id, it) => self.partitions.insert(*id, it.clone(), Some(attempt)),
            Event::GraphSaved(file) => {
                self.partitions.mark_saved(&file.partitions, attempt);
                self.partitions.costs.saved_bytes += file.bytes;
                self.announce().graph.push(file.clone());
            }
            Event::InputTimed(costs) => self.partitions.costs.input = *costs,
            Event::SpoolsDropped => {
                self.partitions.costs.input.rereading = self.partitions.costs.input.reading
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
            self.final_checkpoint = None;
        }
        self.partitions.adopt(numbering);
    }

    /// It leaves out what depends on the attempt.
    pub fn inventory(&self) -> Inventory {
        let partition = |item: &Item| if let Item::Graph(id) = *item { Some(id) } else { None };
        Inventory {
            numbering: self.partitions.numbering(),
            graph: self.partitions.ids().collect(),
            graph_copies: self.replicas.copies.keys().filter_map(partition).collect(),
            graph_costs: self.partitions.costs,
            has_failed_to_rebuild: self.has_failed_to_rebuild,
            graph_missed_by: self.progress.graph_missed_by,
            ..Inventory::default()
        }
    }

    /// Each of the `sends` has an item of this member's inventory, and its receiver.
    pub fn outgoing(&self, sends: &[(Item, Rank)]) -> Vec<Outgoing<D>> {
        sends.iter().map(|&(item, to)| Outgoing { item, to, source: self.source_of(item) }).collect()
    }

    fn source_of(&self, item: Item) -> Source<D> {
        let own = match item {
            Item::Survey => Some(Source::Survey),
            Item::Graph(id) => self.partitions.get(id).cloned().map(Source::Partition),
        };
        own.unwrap_or_else(|| Source::Copy(self.replicas.copies[&item].clone()))
    }
}
