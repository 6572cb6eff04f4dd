//! Lets the adopter of a lost partition read the splits that hold it, if the input is sorted, so that their edges need no shuffle.
//!
//! A split's place in the input tells its partition only roughly, and an adopter has just one or two. So all members learn where each
//! split's edges went while its reader still lives. A claim is only a preference: a member that lacks this knowledge makes none.

use std::collections::BTreeMap;

use lockstep_graph::{Partitioning, SourceBounds};
use lockstep_protocol::{PartitionId, Rank};

#[derive(Default)]
pub struct Claims {
    /// By split, this has the partition that most of its edges belong to.
    partitions: BTreeMap<usize, PartitionId>,
    /// By split, this has the member that has claimed it in this attempt.
    claimants: BTreeMap<usize, Rank>,
}

impl Claims {
    pub fn learn(&mut self, main_partitions: Vec<(usize, PartitionId)>) {
        self.partitions.extend(main_partitions);
    }

    /// Returns the splits that this member claims, since it lacks these partitions, which ascend.
    pub fn announce(&self, missing: &[PartitionId]) -> Vec<usize> {
        let claimed =
            self.partitions.iter().filter(|(_, partition)| missing.binary_search(partition).is_ok());
        claimed.map(|(&split, _)| split).collect()
    }

    /// Takes what all members have announced, by rank.
    pub fn hear(&mut self, all: Vec<Vec<usize>>) {
        let of_member =
            |(rank, splits): (u32, Vec<usize>)| splits.into_iter().map(move |it| (it, Rank(rank)));
        self.claimants = (0..).zip(all).flat_map(of_member).collect();
    }

    pub(super) fn claimant(&self, split: usize) -> Option<Rank> {
        self.claimants.get(&split).copied()
    }
}

/// Returns the partition of the middle of a split whose chunks have these `bounds`, if at least half of them lie in one partition each.
pub(super) fn main_partition(bounds: &[SourceBounds], partitioning: &Partitioning) -> Option<PartitionId> {
    let partitions = Vec::from_iter(bounds.iter().filter_map(|bounds| bounds.only_partition(partitioning)));
    partitions.get(partitions.len() / 2).copied().filter(|_| 2 * partitions.len() >= bounds.len())
}
