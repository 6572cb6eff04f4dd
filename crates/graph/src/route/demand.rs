//! Tells which chunks can be skipped, or sent on whole, without decoding them.
//!
//! An edge belongs to the partition of its source, unless that is a hub. So a chunk is of no use if the ids from its
//! least source to its greatest include neither a hub nor any id of a wanted partition. This is a zone map, as in a
//! column store, and like one it helps only if the rows are roughly sorted.

use lockstep_protocol::PartitionId;
use multiversion::multiversion;

use crate::{Chunk, Partitioning};

/// The least and the greatest of a chunk's sources and listed vertices.
#[derive(Clone, Copy)]
pub struct SourceBounds {
    least: u64,
    most: u64,
}

impl SourceBounds {
    pub fn of(chunk: &Chunk) -> SourceBounds {
        widen(widen(SourceBounds { least: u64::MAX, most: 0 }, &chunk.sources), &chunk.vertices)
    }

    /// Returns the fraction of all partitions that the chunk's sources may lie in.
    pub fn spread(self, partitioning: &Partitioning) -> f64 {
        (partitioning.range_of(self.least)..partitioning.range_of(self.most) + 1).len() as f64
            / partitioning.partitions() as f64
    }

    /// Returns the partition that all of the chunk belongs to, if there is one. Input that is sorted by source, as crawls
    /// are, mostly comes in such chunks.
    pub fn only_partition(self, partitioning: &Partitioning) -> Option<PartitionId> {
        let (SourceBounds { least, most }, partition) = (self, partitioning.partition_of(self.least));
        let has_hub = any_between(partitioning.hubs().ids(), least, most);
        (least <= most && partition == partitioning.partition_of(most) && !has_hub).then_some(partition)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl", "x86_64+avx2"))]
fn widen(SourceBounds { mut least, mut most }: SourceBounds, ids: &[u64]) -> SourceBounds {
    for &id in ids {
        (least, most) = (least.min(id), most.max(id));
    }
    SourceBounds { least, most }
}

/// The partitions that are to be built.
pub struct Demand<'a> {
    partitioning: &'a Partitioning,
    /// Their places in the order of ids, ascending.
    ranges: Vec<usize>,
}

impl<'a> Demand<'a> {
    /// `wanted` has a flag for each partition.
    pub fn new(partitioning: &'a Partitioning, wanted: &[bool]) -> Demand<'a> {
        let is_wanted = |&range: &usize| wanted[partitioning.in_id_order()[range].index()];
        Demand { partitioning, ranges: (0..partitioning.partitions()).filter(is_wanted).collect() }
    }

    pub fn partitioning(&self) -> &'a Partitioning {
        self.partitioning
    }

    /// Returns false only if a chunk with these bounds has nothing for a wanted partition.
    pub fn may_need(&self, SourceBounds { least, most }: SourceBounds) -> bool {
        any_between(&self.ranges, self.partitioning.range_of(least), self.partitioning.range_of(most))
            || any_between(self.partitioning.hubs().ids(), least, most)
    }
}

fn any_between<T: Ord>(ascending: &[T], least: T, most: T) -> bool {
    ascending.get(ascending.partition_point(|item| *item < least)).is_some_and(|item| *item <= most)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::{Hubs, Router};

    #[test]
    fn a_chunk_is_skipped_only_if_a_router_would_drop_all_of_it() {
        let partitioning =
            Partitioning::new(vec![10, 20, 20, 30], Hubs::new(vec![35]), vec![1; 5], vec![1; 5], true);
        let mut skipped = 0;
        for (wanted, first, second) in (0..5).flat_map(|it| (0..1600).map(move |n| (it, n / 40, n % 40))) {
            let wanted = Vec::from_iter((0..5).map(|partition| partition == wanted));
            let edges = Chunk { sources: vec![first, second], targets: vec![5, 25], ..Chunk::default() };
            let mut both_ways = edges.clone();
            both_ways.add_reversed();
            for chunk in [Chunk { vertices: vec![first, second], ..Chunk::default() }, edges, both_ways] {
                if !Demand::new(&partitioning, &wanted).may_need(SourceBounds::of(&chunk)) {
                    let refuse = |_, _: &[u8], _| -> Result<(), Infallible> { panic!("{chunk:?} is needed") };
                    let mut router = Router::new(&partitioning, &wanted, 0);
                    let Ok(()) = router.route(&chunk, refuse);
                    let Ok(()) = router.finish(partitioning.in_id_order()[0], refuse);
                    skipped += 1;
                }
            }
        }
        assert!(skipped > 5000, "{skipped}");
    }
}
