//! The copies of partitions that a member holds for its peers, and what it knows of those that they hold for it.
//!
//! The graph is copied once, and only if that pays. Any copy may be dropped, since a partition can be read or built again.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::PartitionId;

use crate::transfers::Item;

pub struct Replicas<C> {
    pub copies: BTreeMap<Item, C>,
    /// Those of this member's partitions that are known to have a copy at a holder.
    pub replicated: BTreeSet<PartitionId>,
    /// Whether the members have decided that the graph is worth copying.
    pub copies_graph: bool,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<C>,
}

impl<C> Replicas<C> {
    pub fn new() -> Self {
        Replicas {
            copies: BTreeMap::new(),
            replicated: BTreeSet::new(),
            copies_graph: false,
            released: Vec::new(),
        }
    }

    pub fn keep(&mut self, copies: Vec<(Item, C)>) {
        self.released.extend(copies.into_iter().filter_map(|(item, copy)| self.copies.insert(item, copy)));
    }

    pub fn release(&mut self, is_useless: impl Fn(Item, &C) -> bool) {
        self.released
            .extend(self.copies.extract_if(.., |&item, copy| is_useless(item, copy)).map(|(_, it)| it));
    }

    /// For when the graph has been built again under other ids.
    pub fn forget_graph(&mut self) {
        self.release(|item, _| item != Item::Survey);
        self.replicated.clear();
    }
}
