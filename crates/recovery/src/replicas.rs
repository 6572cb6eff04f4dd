//! The copies of partitions that leavers have handed to a member, until the next attempt's transfers bring them to their owners.
//!
//! Any copy may be dropped, since a partition can be read or built again.

use std::collections::BTreeMap;

use crate::transfers::Item;

pub struct Replicas<C> {
    pub copies: BTreeMap<Item, C>,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<C>,
}

impl<C> Replicas<C> {
    pub fn new() -> Self {
        Replicas { copies: BTreeMap::new(), released: Vec::new() }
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
    }
}
