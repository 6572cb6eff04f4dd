//! What supersteps on one member's share of a graph take, in memory and in pages.
//!
//! Only the vertices' state must be in memory. The rest is in pages, which the member's [`Pager`](crate::Pager) keeps in
//! whatever memory it is allowed, and otherwise on scratch. Snapshots, initial values, addressed messages and the links are not counted here.

use lockstep_graph::BLOCK_SENDERS;
use lockstep_program::InEdges;

use crate::dense::stripe::STRIPE_MIRRORS;
use crate::plan::shard::SendIndex;
use crate::plan::{SMALL_WAVE_ROWS, WAVE_ROWS_A_SENDER};
use crate::weights::WeightShape;
use crate::{PagedPartition, Plan, history_bytes};

/// A wave may have this many rows however short memory is, or the tape's pages would become too many and too small.
const LEAST_WAVE_ROWS: u64 = 1 << 20;
/// Bins for that many rows are done without if they would take more than this.
const LEAST_PAGE_BYTES: u64 = 16 << 20;
/// A member that folds batches as they come holds about this many messages for each vertex: its total, and those out of turn.
const WAITING_MESSAGES_A_VERTEX: u64 = 3;
/// Each vertex has a bit in up to five sets.
const FLAG_BYTES: u64 = 1;
/// The queue of a job that settles has an entry for every fourth vertex. With room, it may have one more for each vertex.
const QUEUE_BYTES: u64 = 3;
const QUEUE_ENTRY_BYTES: u64 = 12;
/// A thread holds a message for each mirror of a stripe this many times: in the totals, in a pooled buffer, and in entries and a frame that
/// grow by doubling.
const STRIPE_COPIES: u64 = 6;
/// A thread's working memory for each request of the shard that it computes, at worst.
const REQUEST_MERGING_BYTES: u64 = 72;
/// While mirrors are numbered, each has its id in a list with repeats, and a count of edges.
const MIRROR_NUMBERING_BYTES: u64 = 24;
const IN_DEGREE_BYTES: u64 = 8;
/// An in-edge is sorted with its list, its source and its weight. While runs are merged, it is there twice.
const TRANSPOSING_BYTES: u64 = 2 * 20;
/// This tells where a vertex's rows are in both tables of properties.
const PROPERTY_PLACE_BYTES: u64 = 8;
/// A batch of messages to in-neighbours takes this much with its frame.
const IN_EDGE_BATCH_BYTES: u64 = 4 << 20;
/// While the graph changes, a vertex's state is in pages. It has a fate instead, and a part in the contraction with its item.
const CHANGING_VERTEX_BYTES: u64 = 36 + crate::CONTRACTION_VERTEX_BYTES;
/// A thread numbers the targets of one partition's rows, and then sorts the rows or holds the targets' fates.
const SUBSCRIBING_ROW_BYTES: u64 = MIRROR_NUMBERING_BYTES + 20;
/// Every member keeps each hub's id and its place in an index, and handles its degree and its message.
const HUB_BYTES: u64 = 96;

/// The size of one member's share. Before there is a plan, the caller estimates what it cannot count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub partitions: u64,
    /// This is the size of the partitions' own pages.
    pub partition_bytes: u64,
    /// They take this much less for being compressed on scratch.
    pub compression_gain_bytes: u64,
    /// This is the size of the ids, names, strings and hubs' degrees, which are always in memory.
    pub resident_bytes: u64,
    pub vertices: u64,
    /// These are the vertices with out-edges.
    pub senders: u64,
    pub edges: u64,
    /// So many edges lead to its vertices, or 0 if that is not known.
    pub in_edges: u64,
    /// Whether the weights need eight bytes each. Otherwise a job that settles keeps them in four.
    pub has_wide_weights: bool,
    pub rows: u64,
    pub hub_rows: u64,
    /// These are the distinct targets of the rows, or 0 if they have not been counted.
    pub mirrors: u64,
    /// So many values arrive in a dense superstep, from this member too.
    pub receive_map_mirrors: u64,
    /// These are the mirrors, inwards and outwards, whose last message is kept for compression.
    pub coded_mirrors: u64,
    /// For a job that settles, these are the targets of the edges that leave a subgraph.
    pub ghosts: u64,
    /// For a job that settles, so many messages can come in by the others' ghosts.
    pub arrivals: u64,
    /// These are all of the graph's.
    pub hubs: u64,
    /// This is the most that any partition of the graph has.
    pub largest_partition_vertices: u64,
    /// These two are the most that any of this member's partitions has.
    pub largest_partition_rows: u64,
    pub largest_partition_edges: u64,
}

/// How a job's supersteps run.
#[derive(Clone, Copy)]
pub struct Mode {
    pub value_bytes: u64,
    pub message_bytes: u64,
    /// It is 0 if the edges have no weights.
    pub weight_bytes: u64,
    /// Whether the program reads its vertices' own edges.
    pub reads_edges: bool,
    pub in_edges: InEdges,
    /// The properties of a vertex and of an edge take this much.
    pub property_bytes: [u64; 2],
    pub requests: bool,
    pub views_neighbours: bool,
    pub changes_graph: bool,
    pub threads: u64,
    pub combine: bool,
    pub settle: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// Each thread needs this memory, whatever the number of partitions.
    pub thread_bytes: u64,
    /// The graph's hubs take this memory on every member, from the survey on.
    pub hub_bytes: u64,
    /// This memory is needed too, and grows with the share.
    pub share_bytes: u64,
    /// An index by sender would take this much more. It is 0 for a job without a combiner, whose share includes it.
    /// So does that of a job that settles, for which this is what a queue of all vertices would take more.
    pub index_bytes: u64,
    /// The pager must be allowed this much on top.
    pub least_page_bytes: u64,
    /// With this allowance, dense supersteps read nothing from scratch. Only the partitions' own pages go there.
    pub dense_page_bytes: u64,
    /// With this allowance, no page goes to scratch. What an allowance lacks of it must fit there.
    pub all_page_bytes: u64,
    /// The pages take about this much in memory and on scratch together, if both are short and all vertices send.
    pub tight_page_bytes: u64,
    /// The pages take this much at the most while the plan is made.
    pub planning_page_bytes: u64,
}

impl Counts {
    /// Counts all that the `partitions` tell by themselves.
    pub fn of_partitions<'a>(partitions: impl IntoIterator<Item = &'a PagedPartition>) -> Counts {
        let (mut counts, mut weights) = (Counts::default(), WeightShape::default());
        for partition in partitions {
            counts.partitions += 1;
            counts.partition_bytes += (partition.bytes() - partition.resident_bytes()) as u64;
            counts.compression_gain_bytes += partition.compression_gain_bytes() as u64;
            counts.resident_bytes += partition.resident_bytes() as u64;
            counts.senders += partition.senders();
            counts.edges += partition.edges();
            weights = weights.merge(partition.weights);
            counts.rows += partition.rows();
            counts.hub_rows += partition.hub_rows();
            counts.largest_partition_rows =
                counts.largest_partition_rows.max(partition.rows() + partition.hub_rows());
            counts.largest_partition_edges = counts.largest_partition_edges.max(partition.edges());
        }
        Counts { has_wide_weights: weights.is_wide(), ..counts }
    }

    /// Returns how much one partition may have of the `bytes` that all edges take. Partitions are about equal, unless one holds a whole hub.
    pub fn in_one_partition(&self, bytes: u64) -> u64 {
        match self.largest_partition_edges * self.partitions > 2 * self.edges {
            true => bytes.min(bytes.div_ceil(self.edges.max(1)) * self.largest_partition_edges),
            false => bytes / self.partitions.max(1),
        }
    }

    /// Counts everything but the coded mirrors.
    pub fn of_plan(plan: &Plan) -> Counts {
        let counts = Counts::of_partitions(plan.shards.iter().map(|shard| &*shard.partition));
        let id_bytes: usize = plan.shards.iter().map(|shard| shard.ids.heap_bytes()).sum();
        Counts {
            resident_bytes: counts.resident_bytes + id_bytes as u64,
            vertices: plan.own_vertices(),
            mirrors: if plan.mirrors > 0 { plan.mirrors } else { counts.rows.min(plan.vertices) },
            receive_map_mirrors: plan.receive_map_mirrors(),
            ghosts: plan.most_ghosts(),
            arrivals: plan.arrivals,
            hubs: plan.partitioning.hubs().ids().len() as u64,
            largest_partition_vertices: plan.partitioning.vertices().iter().copied().max().unwrap_or(0),
            ..counts
        }
    }
}

/// Returns [`PlanRoom::wave_rows`](crate::PlanRoom::wave_rows) for supersteps whose pager will be allowed so many bytes.
pub fn wave_rows(page_bytes: u64, message_bytes: u64) -> u64 {
    // Bins may take a third of the allowance. In a masked pass each holds a count too.
    (page_bytes / 3 / (message_bytes.next_multiple_of(8) + 8)).max(LEAST_WAVE_ROWS)
}

impl Need {
    pub fn of(counts: Counts, mode: Mode) -> Need {
        let Counts { partitions, vertices, edges, rows, hubs, .. } = counts;
        let Mode { value_bytes, message_bytes, weight_bytes, .. } = mode;
        let by_mirror = mode.combine && !mode.settle;

        let mut share_bytes = counts.resident_bytes + vertices * (value_bytes + FLAG_BYTES);
        share_bytes += counts.coded_mirrors * history_bytes(message_bytes as usize) as u64;
        if mode.settle {
            // A ghost has its id, and a message with its count. Frames that come in wait whole for the barrier.
            share_bytes += vertices * (message_bytes + QUEUE_BYTES)
                + counts.ghosts * (20 + message_bytes)
                + counts.ghosts.max(counts.arrivals) * (8 + message_bytes);
        } else {
            // A sender has its message, and a byte in a mask.
            share_bytes += (counts.senders + hubs.min(vertices)) * (message_bytes + 1);
        }
        if mode.requests {
            // A response has its asker and place. The last superstep's memory may not be reusable for this one's. A request has an id in a frame.
            let merging_bytes = (REQUEST_MERGING_BYTES * mode.threads).div_ceil(partitions.max(mode.threads));
            share_bytes += vertices * (2 * (8 + value_bytes) + 8 + merging_bytes);
        }
        let (mut in_edge_bytes, mut in_edge_thread_bytes) = (0, 0);
        share_bytes += if mode.in_edges == InEdges::Ignored { 0 } else { vertices * IN_DEGREE_BYTES };
        if mode.in_edges.are_followed() {
            let mirrors =
                if counts.mirrors > 0 { counts.mirrors } else { rows }.min(counts.ghosts + vertices);
            share_bytes += mirrors * MIRROR_NUMBERING_BYTES.max(8 + message_bytes);
            in_edge_thread_bytes =
                counts.senders.max(hubs).min(BLOCK_SENDERS as u64) * message_bytes + IN_EDGE_BATCH_BYTES;
            // Rows, senders and the others' mirrors each have a number. A message for a mirror waits in a frame.
            in_edge_bytes = (rows + counts.hub_rows + counts.senders + counts.arrivals) * 4
                + mirrors * (4 + message_bytes);
        }
        if mode.in_edges.are_listed() {
            in_edge_bytes += edges * (8 + weight_bytes) * (1 + u64::from(mode.reads_edges));
        }
        // A job that settles indexes the hubs' edges once for each thread. Any other does for each partition, and keeps the rows' targets.
        let all_target_bytes =
            counts.partition_bytes.saturating_sub(edges * (2 + weight_bytes) + counts.senders * 4);
        let (hub_indexes, target_bytes) =
            if mode.settle { (mode.threads, 0) } else { (partitions, all_target_bytes) };
        let kept_weight_bytes =
            if mode.settle && !counts.has_wide_weights { weight_bytes / 2 } else { weight_bytes };
        let index_bytes =
            edges * (4 + kept_weight_bytes) + (vertices + hub_indexes * hubs) * 4 + target_bytes;
        let needs_index = !by_mirror;
        // Without an index, a thread whose program reads edges holds a block and that block's index.
        let reading_bytes = if mode.reads_edges && !needs_index {
            counts.in_one_partition(counts.partition_bytes + index_bytes)
        } else {
            0
        };

        let send_index_bytes = vertices * size_of::<SendIndex>() as u64;
        let stripe_mirrors = counts.largest_partition_vertices.max(rows.min(STRIPE_MIRRORS));
        let stripe_bytes = if by_mirror { stripe_mirrors * message_bytes * STRIPE_COPIES } else { 0 };
        let bin_bytes = rows.min(SMALL_WAVE_ROWS.max(counts.senders * WAVE_ROWS_A_SENDER)) * message_bytes;
        // A row has its mirror and a share of a span. An incoming mirror has its place, and a message in a batch that may list it.
        let tape_bytes = edges * (2 + weight_bytes)
            + (rows + counts.hub_rows) * 3
            + counts.receive_map_mirrors * (8 + message_bytes);
        // The least allowance is the same for all shares that have one. What a small share needs in its place grows with it, and the
        // coordinator must know that, or it would give a member more partitions than fit.
        let is_small = 2 * bin_bytes < LEAST_PAGE_BYTES;
        share_bytes += if by_mirror && is_small { 2 * bin_bytes } else { 0 };
        let (least_page_bytes, dense_page_bytes) = match (by_mirror, mode.settle) {
            (true, _) => {
                (if is_small { 0 } else { LEAST_PAGE_BYTES }, send_index_bytes + tape_bytes + bin_bytes)
            }
            (false, false) => (0, send_index_bytes + counts.hub_rows * 3),
            (false, true) => (0, 0),
        };
        let property_bytes = vertices * mode.property_bytes[0] + edges * mode.property_bytes[1];
        share_bytes += if mode.property_bytes == [0; 2] { 0 } else { vertices * PROPERTY_PLACE_BYTES };
        let (mut view_bytes, mut mirroring_bytes) = (0, 0);
        if mode.changes_graph {
            share_bytes = share_bytes.max(counts.resident_bytes + vertices * CHANGING_VERTEX_BYTES);
            mirroring_bytes = counts.largest_partition_rows * SUBSCRIBING_ROW_BYTES;
        }
        if mode.views_neighbours {
            // An edge has its mirror's number. There is at most a mirror for each row, with an id, a subscription and a view.
            view_bytes = vertices * 4 + edges * (4 + weight_bytes) + rows * (12 + message_bytes);
            mirroring_bytes = counts.largest_partition_edges * 2 * (4 + weight_bytes)
                + counts.largest_partition_rows * SUBSCRIBING_ROW_BYTES.max(16 + message_bytes);
        }
        let dense_page_bytes = dense_page_bytes + in_edge_bytes + property_bytes + view_bytes;
        let unread_bytes =
            if by_mirror { 0 } else { rows * 3 } + if mode.settle { send_index_bytes } else { 0 };
        let transposing_bytes = counts.in_edges * TRANSPOSING_BYTES * u64::from(mode.in_edges.are_listed());
        let all_page_bytes = dense_page_bytes.max(least_page_bytes)
            + unread_bytes
            + counts.partition_bytes
            + transposing_bytes;
        // Waves shrink with the memory for their bins, a full batch lists no mirrors, and send indices are compressed.
        let folded_bytes =
            counts.receive_map_mirrors.saturating_sub(vertices * WAITING_MESSAGES_A_VERTEX) * message_bytes;
        let optional_bytes = if by_mirror {
            bin_bytes + counts.receive_map_mirrors * 6 + folded_bytes + rows / 2 + send_index_bytes / 4 * 3
        } else {
            0
        };
        // The plan copies the edges to the tape, and the rows' targets to lists that last until those have mirrors.
        let copied_bytes =
            edges * (2 + weight_bytes) + all_target_bytes.saturating_sub(counts.compression_gain_bytes);
        Need {
            thread_bytes: stripe_bytes + reading_bytes + in_edge_thread_bytes + mirroring_bytes,
            hub_bytes: hubs * HUB_BYTES,
            share_bytes: share_bytes + if needs_index { index_bytes } else { 0 },
            index_bytes: if needs_index {
                vertices * QUEUE_ENTRY_BYTES * u64::from(mode.settle)
            } else {
                index_bytes
            },
            least_page_bytes,
            dense_page_bytes: dense_page_bytes.max(least_page_bytes),
            all_page_bytes,
            tight_page_bytes: all_page_bytes - optional_bytes - counts.compression_gain_bytes,
            planning_page_bytes: counts.partition_bytes - counts.compression_gain_bytes
                + if by_mirror { copied_bytes } else { 0 },
        }
    }
}
