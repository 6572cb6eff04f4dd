//! The partitions that a member has.
//!
//! Invariant: all of them have the numbering of the member's survey. When the survey changes its
//! numbering they are dropped, and built again.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Attempt, PartitionId};

use crate::costs::GraphCosts;
use crate::inventory::Numbering;
use crate::task::Data;

pub struct Partitions<D: Data> {
    /// This is `None` until the member has a survey.
    numbering: Option<Numbering>,
    held: BTreeMap<PartitionId, Held<D>>,
    pub costs: GraphCosts,
    /// When the upload of the graph that is under way began.
    saving_since: Option<Duration>,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<D::Partition>,
}

struct Held<D: Data> {
    partition: D::Partition,
    /// The attempt in which it came here, for as long as it is not in the store.
    unsaved_since: Option<Attempt>,
}

impl<D: Data> Partitions<D> {
    pub fn new() -> Self {
        Partitions {
            numbering: None,
            held: BTreeMap::new(),
            costs: GraphCosts::default(),
            saving_since: None,
            released: Vec::new(),
        }
    }

    pub fn numbering(&self) -> Option<Numbering> {
        self.numbering
    }

    pub fn adopt(&mut self, numbering: Option<Numbering>) {
        if std::mem::replace(&mut self.numbering, numbering) != numbering {
            self.keep_only(&[]);
        }
    }

    /// `kept` ascends.
    pub fn keep_only(&mut self, kept: &[PartitionId]) {
        let others = self.held.extract_if(.., |id, _| kept.binary_search(id).is_err());
        self.released.extend(others.map(|(_, held)| held.partition));
    }

    /// Drops the partitions that are [lost](Data::is_lost).
    pub fn release_lost(&mut self) {
        let lost = self.held.extract_if(.., |_, held| D::is_lost(&held.partition));
        self.released.extend(lost.map(|(_, held)| held.partition));
    }

    /// A member keeps its former partitions for their new owners, but only as many as fit beside all of its `own`, which
    /// ascend. The new owners get the rest as they would get those of a lost member.
    pub fn make_room(&mut self, own: &[PartitionId], capacity: usize) {
        // What it holds already has been found to fit.
        let room = capacity.max(self.held.len()).saturating_sub(own.len());
        let former = self.ids().filter(|id| own.binary_search(id).is_err()).take(room);
        let mut kept = Vec::from_iter(former.chain(own.iter().copied()));
        kept.sort_unstable();
        self.keep_only(&kept);
    }

    pub fn insert(&mut self, id: PartitionId, partition: D::Partition, unsaved_since: Option<Attempt>) {
        self.held.insert(id, Held { partition, unsaved_since });
    }

    pub fn ids(&self) -> impl Iterator<Item = PartitionId> {
        self.held.keys().copied()
    }

    pub fn get(&self, id: PartitionId) -> Option<&D::Partition> {
        self.held.get(&id).map(|held| &held.partition)
    }

    fn unsaved(&self) -> impl Iterator<Item = (PartitionId, &D::Partition)> {
        self.held.iter().filter_map(|(&id, held)| held.unsaved_since.map(|_| (id, &held.partition)))
    }

    /// Counts the time of the upload of the graph that was under way, if any, and notes whether another begins.
    pub fn time_saving(&mut self, now: Duration, begins: bool) {
        let since = std::mem::replace(&mut self.saving_since, begins.then_some(now));
        self.costs.saving += since.map_or(Duration::ZERO, |since| now - since);
    }

    pub fn missing(&self, wanted: &[PartitionId]) -> Vec<PartitionId> {
        wanted.iter().copied().filter(|id| !self.held.contains_key(id)).collect()
    }

    pub fn all(&self) -> Vec<(PartitionId, D::Partition)> {
        self.held.iter().map(|(&id, held)| (id, held.partition.clone())).collect()
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.unsaved().map(|(_, partition)| D::bytes_of(partition) as u64).sum()
    }

    pub fn unsaved_fraction(&self) -> f64 {
        self.unsaved().count() as f64 / self.held.len().max(1) as f64
    }

    /// Returns the partitions of the next file of the saved graph, or none if all are saved.
    ///
    /// The end of an attempt wastes the file that is being written. So each attempt that finds the graph unsaved writes files
    /// half as large as the one before, until a file takes less time than an attempt lasts.
    pub fn next_to_save(&self, attempt: Attempt) -> Vec<(PartitionId, D::Partition)> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let most = self.held.len().checked_shr(attempt.0 - 1).unwrap_or(0);
        let most_bytes = D::GRAPH_FILE_BYTES.checked_shr(attempt.0 - 1).unwrap_or(0);
        for (id, partition) in self.unsaved().take(most.max(1)) {
            bytes += D::bytes_of(partition);
            if bytes > most_bytes && !batch.is_empty() {
                break;
            }
            batch.push((id, partition.clone()));
        }
        batch
    }

    pub fn mark_unsaved(&mut self, lost: &[PartitionId], attempt: Attempt) {
        for id in lost {
            if let Some(held) = self.held.get_mut(id) {
                held.unsaved_since.get_or_insert(attempt);
            }
        }
    }

    /// An upload may outlast its `attempt`. It says nothing of a partition that a later attempt has built again.
    pub fn mark_saved(&mut self, saved: &[PartitionId], attempt: Attempt) {
        for id in saved {
            if let Some(held) = self.held.get_mut(id) {
                held.unsaved_since.take_if(|built_in| *built_in <= attempt);
            }
        }
    }
}
