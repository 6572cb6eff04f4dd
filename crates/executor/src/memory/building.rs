//! Works out the memory in which one partition is built.
//!
//! Partitions cost about the same, but the edges that one vertex holds cannot be cut apart. A vertex that costs as much as several
//! partitions has one to itself, which is called *oversized*. Most of a builder's memory is for the distinct ends of edges, and
//! such a partition has few of those: it is one target of hubs, or, where hubs are not split, one source.

use lockstep_graph::Partitioning;
use lockstep_protocol::PartitionId;

use super::Budget;

/// A builder's working memory for each edge or listed vertex of its partition, at worst; weights take two more copies.
/// It is also enough for a thread of the plan, which numbers the ids of about as many rows.
const BUILDER_BYTES: u64 = 76;
/// An edge whose ends are not new is gathered, grouped and sorted in this much; weights take four more copies.
const REPEAT_BYTES: u64 = 30;
/// One without a weight takes only this much if the ids of its partition lie close together.
const NEAR_REPEAT_BYTES: u64 = 16;
/// They do if the partition has this many edges for each id of its range.
const NEAR_EDGES_AN_ID: u64 = 256;

impl Budget {
    /// Returns the memory of a builder for so many `items`, which are edges or vertices.
    pub(super) fn builder_bytes_for(&self, items: u64) -> u64 {
        items * (BUILDER_BYTES + 2 * self.weight_bytes)
    }

    /// Returns the memory of a builder for any partition.
    pub(super) fn builder_bytes(&self, partitioning: &Partitioning) -> u64 {
        let [edges, vertices] =
            [partitioning.edges(), partitioning.vertices()].map(|it| it.iter().sum::<u64>());
        let (most_edges, has_hubs) = (partitioning.most_even_edges(), !partitioning.hubs().ids().is_empty());
        let bytes_of = |id: PartitionId| {
            let edges = partitioning.edges()[id.index()];
            let distinct_bytes = self.builder_bytes_for(edges.max(partitioning.vertices()[id.index()]));
            if edges <= most_edges {
                return distinct_bytes;
            }
            let ids = partitioning.end_of(id).map_or(u64::MAX, |end| end - partitioning.start_of(id));
            let is_near = has_hubs && self.weight_bytes == 0 && ids <= edges / NEAR_EDGES_AN_ID;
            let repeat_bytes = if is_near { NEAR_REPEAT_BYTES } else { REPEAT_BYTES + 4 * self.weight_bytes };
            distinct_bytes
                .min(edges * repeat_bytes + self.builder_bytes_for(if has_hubs { 0 } else { vertices }))
        };
        let even_bytes = self.builder_bytes_for(edges / partitioning.partitions() as u64);
        partitioning.in_id_order().iter().copied().map(bytes_of).fold(even_bytes.max(1), u64::max)
    }
}
