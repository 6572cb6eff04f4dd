//! The copies that a member holds for its peers, and what it knows of the copies that they hold for it.
//!
//! At a checkpoint each member keeps its snapshot, and copies each partition's state to that partition's *holder*. The
//! partitions themselves are copied once, if that pays.
//!
//! Invariant: the copies of a checkpoint are dropped only once a newer one is complete, on the peers or in the store,
//! or once a loss has taken all of some partition's, or when the job cannot run without their room. A member reports the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{CheckpointId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::agreement::{Item, Lineage};
use crate::costs::GraphCosts;
use crate::schedule::Changes;
use crate::stop::Stopping;

pub struct Replicas<C> {
    pub copies: BTreeMap<Item, C>,
    /// This member's own states that are in no snapshot, because they were another member's or have been spilled. They
    /// have been verified.
    pub adopted: BTreeMap<Item, C>,
    pub lineage: Option<Lineage>,
    /// The last checkpoint on the peers that this member could not restore. Its copies are sound, so they are no better.
    pub misfit: Option<CheckpointId>,
    /// Those of this member's items that are known to have a copy at a holder.
    pub replicated: BTreeSet<Item>,
    pub copies_graph: bool,
    /// The checkpoint that a loss would now go back to, if the members have it among themselves.
    pub complete: Option<CheckpointId>,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<C>,
}

/// How a round of copies went, on one member or on all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// Every copy has been kept by its holder.
    pub is_copied: bool,
    /// The checkpoint goes to the store too. The members settle this in a round of its own, before they copy.
    pub for_store: bool,
    /// The members stop for a move after the checkpoint.
    pub stopping: Option<Stopping>,
    /// The time that the checkpoint has kept the computation waiting.
    pub cost: Duration,
    pub changes: Changes,
    /// What copying the graph would take, at the speed of this round.
    pub graph_copy_cost: Duration,
    pub graph_costs: GraphCosts,
}

impl Outcome {
    pub fn merge(self, other: Outcome) -> Outcome {
        Outcome {
            is_copied: self.is_copied && other.is_copied,
            for_store: self.for_store && other.for_store,
            stopping: Stopping::merge(self.stopping, other.stopping),
            cost: self.cost.max(other.cost),
            changes: self.changes.merge(other.changes),
            graph_copy_cost: self.graph_copy_cost.max(other.graph_copy_cost),
            graph_costs: self.graph_costs.merge(other.graph_costs),
        }
    }
}

impl<C> Replicas<C> {
    pub fn new() -> Self {
        Replicas {
            copies: BTreeMap::new(),
            adopted: BTreeMap::new(),
            lineage: None,
            misfit: None,
            replicated: BTreeSet::new(),
            copies_graph: false,
            complete: None,
            released: Vec::new(),
        }
    }

    pub fn keep(&mut self, copies: Vec<(Item, C)>) {
        self.released.extend(copies.into_iter().filter_map(|(item, copy)| self.copies.insert(item, copy)));
    }

    pub fn copies_of(&self, id: CheckpointId) -> BTreeMap<PartitionId, C>
    where
        C: Clone,
    {
        let copies = self.copies.iter().filter(|(item, _)| item.checkpoint() == Some(id));
        copies.filter_map(|(item, copy)| Some((item.partition()?, copy.clone()))).collect()
    }

    pub fn release_copies(&mut self, is_useless: impl Fn(Item) -> bool) {
        self.released.extend(self.copies.extract_if(.., |&item, _| is_useless(item)).map(|(_, it)| it));
    }

    /// A state that was verified when it was adopted may have been damaged since. It must not be offered again.
    pub fn release_damaged(&mut self, damaged: &[Item]) {
        let held = damaged.iter().flat_map(|item| [self.copies.remove(item), self.adopted.remove(item)]);
        self.released.extend(held.flatten());
    }

    pub fn release_adopted(&mut self, is_useless: impl Fn(CheckpointId) -> bool) {
        let useless = self.adopted.extract_if(.., |item, _| item.checkpoint().is_some_and(&is_useless));
        self.released.extend(useless.map(|(_, it)| it));
    }

    /// For when the graph has been built again under other ids.
    pub fn forget_graph(&mut self) {
        self.release_copies(|item| matches!(item, Item::Graph(_)));
        self.replicated.retain(|item| !matches!(item, Item::Graph(_)));
    }

    /// Returns those of this member's `items` that have no copy.
    pub fn unreplicated(&self, items: impl Iterator<Item = Item>) -> Vec<Item> {
        items.filter(|item| !self.replicated.contains(item)).collect()
    }
}
