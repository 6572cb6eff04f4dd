//! Which partition holds which vertex, and which edge.
//!
//! Partitions are ranges of ids, which keeps whatever locality the ids have. An edge lies with its
//! source, unless that is a hub: a vertex with so many out-edges that they are better kept with their
//! targets. `choose.rs` says when that is.

use lockstep_protocol::PartitionId;

use super::mix;
use super::ranges::Ranges;
use crate::Hubs;
use crate::bytes::{put_array, take_array};

/// The largest count of edges or of vertices. It leaves room for the arithmetic that is done with them.
const MOST_COUNT: u64 = 1 << 56;

#[derive(Clone, Debug, PartialEq)]
pub struct Partitioning {
    pub(crate) bounds: Ranges,
    /// The partition that each range is, and the other way round.
    in_id_order: Vec<PartitionId>,
    ranges: Vec<usize>,
    is_interleaved: bool,
    hubs: Hubs,
    /// This has the number of hubs below each range, and then that of all hubs.
    hubs_below: Vec<usize>,
    /// Of each partition, as the sample suggests.
    edges: Vec<u64>,
    vertices: Vec<u64>,
}

impl Partitioning {
    /// `edges` and `vertices` are of each range.
    pub(crate) fn new(
        starts: Vec<u64>,
        hubs: Hubs,
        edges: Vec<u64>,
        vertices: Vec<u64>,
        is_interleaved: bool,
    ) -> Partitioning {
        let ranges = mix::order(&edges, &vertices, is_interleaved);
        let mut in_id_order = vec![PartitionId(0); ranges.len()];
        (0..).zip(&ranges).for_each(|(partition, &range)| in_id_order[range] = PartitionId(partition));
        let [edges, vertices] =
            [edges, vertices].map(|counts| ranges.iter().map(|&range| counts[range]).collect());
        let below = starts.iter().map(|&start| hubs.ids().partition_point(|&hub| hub < start));
        let hubs_below = [0].into_iter().chain(below).chain([hubs.ids().len()]).collect();
        Partitioning {
            bounds: Ranges::new(starts),
            in_id_order,
            ranges,
            is_interleaved,
            hubs,
            hubs_below,
            edges,
            vertices,
        }
    }

    /// The same ranges, numbered for a job in which a front moves through the graph.
    pub fn interleaved(self) -> Partitioning {
        let (edges, vertices) = (self.by_range(&self.edges), self.by_range(&self.vertices));
        Partitioning::new(self.bounds.starts, self.hubs, edges, vertices, true)
    }

    pub(super) fn by_range(&self, by_partition: &[u64]) -> Vec<u64> {
        self.in_id_order.iter().map(|partition| by_partition[partition.index()]).collect()
    }

    pub fn partitions(&self) -> usize {
        self.bounds.starts.len() + 1
    }

    /// About how many edges each partition has. Duplicates of one edge cannot be cut apart.
    pub fn edges(&self) -> &[u64] {
        &self.edges
    }

    /// About how many vertices each partition has.
    pub fn vertices(&self) -> &[u64] {
        &self.vertices
    }

    pub fn in_id_order(&self) -> &[PartitionId] {
        &self.in_id_order
    }

    /// The least id that `partition` could hold.
    pub fn start_of(&self, partition: PartitionId) -> u64 {
        self.ranges[partition.index()].checked_sub(1).map_or(0, |index| self.bounds.starts[index])
    }

    /// The least id above all that `partition` could hold, if there is one.
    pub fn end_of(&self, partition: PartitionId) -> Option<u64> {
        self.bounds.starts.get(self.ranges[partition.index()]).copied()
    }

    #[inline]
    pub fn partition_of(&self, id: u64) -> PartitionId {
        self.in_id_order[self.range_of(id)]
    }

    /// How many ranges lie below that of `id`.
    #[inline]
    pub fn range_of(&self, id: u64) -> usize {
        self.bounds.of(id)
    }

    pub fn hubs(&self) -> &Hubs {
        &self.hubs
    }

    /// The numbers of the hubs that are vertices of `partition`.
    pub fn hubs_in(&self, partition: PartitionId) -> std::ops::Range<usize> {
        let range = self.ranges[partition.index()];
        self.hubs_below[range]..self.hubs_below[range + 1]
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = vec![u8::from(self.is_interleaved)];
        for array in [
            &self.bounds.starts[..],
            self.hubs.ids(),
            &self.by_range(&self.edges),
            &self.by_range(&self.vertices),
        ] {
            put_array(&mut out, array);
        }
        out
    }

    pub fn from_bytes(mut input: &[u8]) -> Option<Partitioning> {
        let is_interleaved = *input.split_off_first()? == 1;
        let mut next = || take_array::<u64>(&mut input);
        let (starts, hubs, edges, vertices) = (next()?, next()?, next()?, next()?);
        let is_likely = |counts: &[u64]| {
            let sum = counts.iter().fold(0u64, |sum, &count| sum.saturating_add(count));
            counts.len() == starts.len() + 1 && sum <= MOST_COUNT
        };
        let is_sound = starts.is_sorted() && hubs.is_sorted() && is_likely(&edges) && is_likely(&vertices);
        is_sound.then(|| Partitioning::new(starts, Hubs::new(hubs), edges, vertices, is_interleaved))
    }
}
