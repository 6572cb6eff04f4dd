//! Works out what computing on some partitions takes, from their sizes or from an estimate of those.

use lockstep_engine::{PagedPartition, STRIPE_SLOTS, history_bytes};
use lockstep_graph::Cuts;
use lockstep_protocol::Footprint;
use lockstep_store::BUCKET_WRITER_BYTES;

use super::Budget;
use super::budget::{BASE_BYTES, MIB, THREAD_BYTES};
use crate::member::Assignment;

pub(super) const LEAST_MESSAGE_BYTES: u64 = 8 * MIB;

/// For each vertex of a job that settles: up to two entries in the queue.
const QUEUE_BYTES: u64 = 24;

/// A thread holds a message for each slot of a stripe this many times: in the totals, in a tray, and in entries and a frame that
/// grow by doubling. [`THREAD_BYTES`] has room for that only with messages of eight bytes.
const STRIPE_COPIES: u64 = 6;

/// A thread's working memory for each request of the shard that it computes, at worst.
const REQUEST_MERGING_BYTES: u64 = 72;

/// Every worker keeps each hub's id and its place in an index, and handles its degree and its message.
pub(super) const HUB_BYTES: u64 = 96;

/// Of some partitions together.
#[derive(Clone, Copy, Default)]
pub(super) struct Sizes {
    pub partitions: u64,
    pub partition_bytes: u64,
    pub vertices: u64,
    pub edges: u64,
    pub rows: u64,
    pub hub_rows: u64,
    pub inflow_slots: u64,
    /// The slots, inwards and outwards, whose last message is kept for compression. Unknown before the plan.
    pub coded_slots: u64,
    /// Of a job that settles: the targets of edges that leave a district, and the messages that can come
    /// in by others' exits. Unknown before the plan.
    pub exits: u64,
    pub arrivals: u64,
    /// Of the whole graph.
    pub hubs: u64,
}

impl Sizes {
    pub fn of<'a>(cuts: &Cuts, partitions: impl IntoIterator<Item = &'a PagedPartition>) -> Sizes {
        let mut sizes = Sizes { hubs: cuts.hubs().ids().len() as u64, ..Sizes::default() };
        for partition in partitions {
            sizes.partitions += 1;
            // The strings for the output are fetched while the runs are still held.
            sizes.partition_bytes += (partition.bytes() + partition.strings.heap_bytes()) as u64;
            sizes.edges += partition.edges();
            sizes.rows += partition.rows();
            sizes.hub_rows += partition.hub_rows();
        }
        sizes
    }
}

impl Budget {
    /// Rows and slots are not known yet, and are taken to be as few as in a web crawl.
    pub(super) fn estimate(&self, assignment: &Assignment, cuts: &Cuts) -> Sizes {
        let (edges, vertices) = (own_sum(assignment, cuts.edges()), own_sum(assignment, cuts.vertices()));
        let rows = edges / 6;
        let partition_bytes = edges * (2 + self.weight_bytes) + rows * 4 + vertices * 6;
        Sizes {
            partitions: assignment.partitions().count() as u64,
            partition_bytes,
            vertices,
            edges,
            rows,
            inflow_slots: rows / 2,
            ..Sizes::of(cuts, [])
        }
    }

    /// Returns how much of what [`Self::computing`] counts is in pages.
    pub(super) fn paged_bytes(&self, sizes: Sizes) -> u64 {
        let slot_bytes = if self.combine && !self.settles { 8 + self.message_bytes } else { 0 };
        sizes.partition_bytes
            + (sizes.rows + sizes.hub_rows) * 2
            + sizes.vertices * 8
            + sizes.inflow_slots * slot_bytes
    }

    pub(super) fn needs_index(&self) -> bool {
        !self.combine || self.settles || self.reads_edges
    }

    pub(super) fn computing(&self, sizes: Sizes, indexed: bool) -> Footprint {
        // An id, an outlet, a message out and a value.
        let mut vertex_bytes = 16 + self.message_bytes + self.value_bytes;
        // Two snapshots, and the open inbox that one is made from or the values of a last one.
        let inbox_bytes = if self.combine { self.message_bytes } else { 0 };
        let snapshot_bytes = 2 * (self.value_bytes + inbox_bytes) + inbox_bytes.max(self.value_bytes);
        // Initial values are gone before the first snapshot.
        vertex_bytes += self.initial_bytes.max(snapshot_bytes * u64::from(self.snapshots));
        if self.requests {
            // A response with its asker and place: the last superstep's, whose memory the allocator may not
            // manage to reuse, this one's, and the snapshots'. And an id in a frame of requests.
            vertex_bytes += (8 + self.value_bytes) * if self.snapshots { 4 } else { 2 } + 8;
            vertex_bytes +=
                (REQUEST_MERGING_BYTES * self.threads).div_ceil(sizes.partitions.max(self.threads));
        }
        // A slot has its vertex, and an entry in a frame, perhaps with its number.
        let slot_bytes = sizes.inflow_slots * (8 + self.message_bytes)
            + sizes.coded_slots * history_bytes(self.message_bytes as usize) as u64;
        let combining_bytes = match (self.combine, self.settles) {
            (false, _) => 0,
            (true, false) => slot_bytes,
            // An exit has its id, and a message with its count. Frames that come in wait whole for the barrier.
            (true, true) => {
                sizes.vertices * QUEUE_BYTES
                    + sizes.exits * (20 + self.message_bytes)
                    + sizes.exits.max(sizes.arrivals) * (8 + self.message_bytes)
            }
        };
        // A job that settles indexes the hubs' edges once for each thread, and any other for each partition.
        let hub_indexes = if self.settles { self.threads } else { sizes.partitions };
        let index_bytes =
            sizes.edges * (4 + self.weight_bytes) + (sizes.vertices + hub_indexes * sizes.hubs) * 4;
        let bytes = sizes.partition_bytes
            + (sizes.rows + sizes.hub_rows) * 2
            + sizes.vertices * vertex_bytes
            + combining_bytes
            + index_bytes * u64::from(indexed);
        let upload_bytes = bytes.min(BUCKET_WRITER_BYTES) * u64::from(self.uploads);
        let stripe_slots = (sizes.vertices / sizes.partitions).max(sizes.rows.min(STRIPE_SLOTS));
        let stripe_bytes =
            stripe_slots * STRIPE_COPIES * inbox_bytes.saturating_sub(8) * u64::from(!self.settles);
        Footprint {
            fixed_bytes: BASE_BYTES
                + self.threads * (THREAD_BYTES + stripe_bytes)
                + LEAST_MESSAGE_BYTES
                + upload_bytes
                + sizes.hubs * HUB_BYTES,
            partition_bytes: bytes / sizes.partitions,
            page_bytes: 0,
            doubt_bytes: 0,
        }
    }
}

/// Of this member's partitions.
pub(super) fn own_sum(assignment: &Assignment, by_partition: &[u64]) -> u64 {
    assignment.partitions().map(|partition| by_partition[partition.index()]).sum()
}
