//! What the two large steps of the search have brought to a member's homes. It outlasts an attempt, so that the next one sends
//! only what the lost homes had.
//!
//! It is a cache, and may be cleared at any time. Invariant: a home's item is here only if its step has ended on this member, and
//! is used only along with those that were made from the same input and labels.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::{Error, Result};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::moving::Moved;
use super::section::{Edges, Names};
use crate::all_to_all::{AllToAll, RecordBatches};

#[derive(Default)]
pub struct Finished {
    /// These are the sampled links, until the labels are final.
    pub(super) runs: ByHome<Arc<RecordBatches<1>>>,
    /// These stay until the shuffle is over.
    pub(super) sections: ByHome<Section>,
}

#[derive(Clone)]
pub(super) enum Section {
    Moved(Arc<Moved>),
    Numbered(Arc<Edges>, Arc<Names>),
}

/// Each item comes with a hash of what it was made from.
pub(super) struct ByHome<T>(Mutex<BTreeMap<usize, (u64, T)>>);

/// What an attempt finds of one step.
pub(super) struct Stock<T> {
    /// This is a hash of what the step works from.
    pub origin: u64,
    /// This says for each of all homes whether the step must send to it.
    pub is_missing: Vec<bool>,
    /// This has an entry for each of this member's homes.
    pub own: Vec<Option<T>>,
}

impl Finished {
    pub fn clear(&self) {
        self.runs.clear();
        self.sections.clear();
    }

    /// Keeps the items of the homes whose partitions this member is `missing`. Any other would take memory beside a partition.
    pub fn keep_only(&self, missing: &[PartitionId]) {
        let is_kept = |home: usize| missing.contains(&PartitionId(home as u32));
        self.runs.0.lock().retain(|&home, _| is_kept(home));
        self.sections.0.lock().retain(|&home, _| is_kept(home));
    }
}

impl<T> Default for ByHome<T> {
    fn default() -> Self {
        ByHome(Mutex::default())
    }
}

impl<T: Clone> ByHome<T> {
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn put(&self, home: usize, origin: u64, item: T) {
        self.0.lock().insert(home, (origin, item));
    }

    pub fn remove(&self, home: usize) {
        self.0.lock().remove(&home);
    }

    /// All members call this together. The sum of their `parts` is the origin. The log calls the items by this `name`.
    pub fn take_stock(&self, all_to_all: &AllToAll, part: u64, name: &str) -> Result<Stock<T>> {
        let own = Vec::from_iter(all_to_all.own.iter().map(|home| self.0.lock().get(home).cloned()));
        let held = all_to_all.own.iter().zip(&own).filter_map(|(&home, it)| Some((home, it.as_ref()?.0)));
        let merge = |a: (u64, Vec<_>), b: (u64, Vec<_>)| (a.0.wrapping_add(b.0), [a.1, b.1].concat());
        let (origin, mut held) = all_to_all.mesh.all_reduce((part, held.collect()), merge)?;
        held.retain(|it| it.1 == origin);
        if all_to_all.mesh.rank() == Rank(0) && !held.is_empty() {
            tracing::info!(
                kept = held.len(),
                "the workers have kept {name} of the last search for communities"
            );
        }
        let mut is_missing = vec![true; all_to_all.homes()];
        for (home, _) in held {
            *is_missing.get_mut(home).ok_or_else(Error::malformed_frame)? = false;
        }
        let own = own.into_iter().map(|it| it.filter(|it| it.0 == origin).map(|it| it.1)).collect();
        Ok(Stock { origin, is_missing, own })
    }
}

impl<T> Stock<T> {
    /// Returns one in which nothing was kept, and either all homes or none are missing.
    pub fn empty(all_to_all: &AllToAll, is_missing: bool) -> Stock<T> {
        let own = all_to_all.own.iter().map(|_| None).collect();
        Stock { origin: 0, is_missing: vec![is_missing; all_to_all.homes()], own }
    }
}
