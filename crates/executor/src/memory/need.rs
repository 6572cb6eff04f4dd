//! Works out the footprint of each stage of an attempt. Only the vertices' state and some working memory must fit. The
//! rest is in pages, which may lie on scratch.

use lockstep_engine::{Counts, Mode, Need};
use lockstep_graph::{Partitioning, Router};
use lockstep_protocol::Footprint;
use lockstep_store::BUCKET_WRITER_BYTES;

use super::admission::LEAST_PINNED_BYTES;
use super::budget::{BASE_BYTES, Foreseen, LEAST_PAGE_BYTES, MIB, THREAD_BYTES};
use super::system::ARENA_SLACK_BYTES;
use super::{Budget, files};
use crate::load::Survey;
use crate::member::Assignment;

pub(super) const LEAST_MESSAGE_BYTES: u64 = 8 * MIB;

/// The kernel maps more of the binary than is used, by an amount that depends on how the file came into its cache. That
/// counts as resident in both the worker and the executor, and may take this much more than the base.
pub(super) const CODE_SLACK_BYTES: u64 = 12 * MIB;

/// A shuffled edge takes no more than this, without its weight.
const MOST_SHUFFLED_BYTES: u64 = 16;

/// A thread that sorts a table of strings holds or asks for its size this many times, if it is larger than was thought.
pub(super) const STRING_TABLE_COPIES: u64 = 3;

/// The messages of one superstep are read while those of the next arrive. Without a combiner, advice allows one along each edge.
const SPILLED_SUPERSTEPS: u64 = 2;

/// A thread that saves or restores a partition's state holds it this many times.
const SEGMENT_COPIES: u64 = 2;
/// An executor that restores from fragments holds up to this much of them.
const DECODING_BYTES: u64 = 24 * MIB;
/// The worker's tables and stripes take this much while it decodes a lost segment and codes it again.
const CODING_BYTES: u64 = 28 * MIB;
/// The segments and fragments that a worker keeps are as large as this many of its snapshots, at most.
const KEPT_SNAPSHOTS: u64 = 10;
/// Partitions are assigned so as to leave room for this many, which is two checkpoints with their fragments.
const LEAST_KEPT_SNAPSHOTS: u64 = 4;

impl Budget {
    /// Returns what the shuffle and the build need. No builder is at work during the shuffle, so they share some memory.
    pub(super) fn loading(&self, assignment: &Assignment, survey: &Survey, counts: Counts) -> Footprint {
        let partitioning = &survey.partitioning;
        let thread_bytes = THREAD_BYTES.max(2 * *Router::heap_bytes(partitioning).start() as u64);
        let working_bytes =
            self.builder_bytes(partitioning).max(Budget::least_shuffle_bytes(assignment, partitioning));
        Footprint {
            page_bytes: self
                .loading_page_bytes(counts, survey.chunk_bytes / partitioning.partitions() as u64),
            ..Footprint::in_memory(
                BASE_BYTES + self.threads * thread_bytes + working_bytes + self.engine_need(counts).hub_bytes,
                0,
            )
        }
    }

    /// Returns the size of a partition's pages while it is loaded, if its edges were spooled in so many `chunk_bytes`.
    pub(super) fn loading_page_bytes(&self, counts: Counts, chunk_bytes: u64) -> u64 {
        let most_bytes = counts.edges * (MOST_SHUFFLED_BYTES + self.weight_bytes) / counts.partitions;
        chunk_bytes.min(most_bytes).max(counts.partition_bytes / counts.partitions)
    }

    /// The plan holds the vertices' ids. In a recovery its pages lie beside the checkpoints.
    pub(super) fn planning(&self, partitioning: &Partitioning, counts: Counts) -> Footprint {
        self.planning_with(self.builder_bytes(partitioning), counts)
    }

    pub(super) fn planning_with(&self, builder_bytes: u64, counts: Counts) -> Footprint {
        let need = self.engine_need(counts);
        let bytes = counts.resident_bytes;
        Footprint {
            page_bytes: (need.planning_page_bytes + self.snapshot_bytes(counts) * LEAST_KEPT_SNAPSHOTS)
                / counts.partitions,
            ..Footprint::in_memory(
                self.fixed_bytes() + builder_bytes + need.hub_bytes,
                bytes / counts.partitions,
            )
        }
    }

    /// Returns what the supersteps and the writing need.
    pub(super) fn computing(&self, counts: Counts) -> Footprint {
        let need = self.engine_need(counts);
        // A partition is read back whole to be saved.
        let saving_bytes = 2 * counts.in_one_partition(counts.partition_bytes);
        let (state_bytes, page_bytes) = match self.computes {
            true => {
                (need.share_bytes, need.tight_page_bytes + self.snapshot_bytes(counts) * LEAST_KEPT_SNAPSHOTS)
            }
            false => (counts.resident_bytes, counts.partition_bytes),
        };
        let bytes = state_bytes
            + counts.vertices * self.initial_bytes
            + self.table_bytes
            + self.decoding_bytes(counts)
            + self.inbox_bytes(counts);
        // A small share leaves enough of the fixed buffers unused for the binary's pages, but a larger one does not.
        let bytes = bytes + CODE_SLACK_BYTES.min(state_bytes) / 2;
        let upload_bytes = (bytes + page_bytes).min(BUCKET_WRITER_BYTES) * u64::from(self.uploads);
        let fixed_bytes = BASE_BYTES
            + self.threads * THREAD_BYTES.max(need.thread_bytes)
            + need.hub_bytes
            + need.least_page_bytes
            + LEAST_MESSAGE_BYTES
            + saving_bytes
            + self.all_string_bytes
            + upload_bytes
            + self.segment_bytes(counts);
        Footprint {
            page_bytes: page_bytes / counts.partitions,
            ..Footprint::in_memory(fixed_bytes, bytes / counts.partitions)
        }
    }

    /// Returns what a refusal advises: a footprint that is enough for all stages, with as many threads as so much memory brings.
    pub(super) fn enough(&self, assignment: &Assignment, survey: &Survey, counts: Counts) -> Footprint {
        // Any vertex may turn out to be a seed and a target.
        let advised = Budget { table_bytes: counts.vertices * self.table_row_bytes, ..*self };
        let (values, value_bytes) = self.foreseen.lock().growing_values;
        let grown_bytes = values.min(counts.vertices) * value_bytes;
        self.foreseen.lock().grown_bytes = grown_bytes;
        advised.with_further_threads(counts.partitions, |it| {
            it.with_room_to_grow(
                assignment,
                it.enough_on_own_threads(assignment, survey, counts),
                grown_bytes,
            )
        })
    }

    /// As [`Self::enough`], once the values own so many `bytes` on the heap.
    pub(super) fn enough_for_grown_values(&self, assignment: &Assignment, bytes: u64) -> Footprint {
        let Foreseen { enough, grown_bytes, .. } = *self.foreseen.lock();
        self.with_further_threads(assignment.partitions().count() as u64, |advised| {
            let fixed_bytes = enough.fixed_bytes + (advised.threads - self.threads) * THREAD_BYTES;
            advised.with_room_to_grow(
                assignment,
                Footprint { fixed_bytes, ..enough },
                bytes.saturating_sub(grown_bytes),
            )
        })
    }

    /// As [`Self::with_grown_values`], with room for all the checkpoints that a job would like.
    fn with_room_to_grow(&self, assignment: &Assignment, footprint: Footprint, bytes: u64) -> Footprint {
        let further_bytes = (KEPT_SNAPSHOTS - LEAST_KEPT_SNAPSHOTS) * bytes * u64::from(self.snapshots);
        let page_bytes = footprint.page_bytes + further_bytes / assignment.partitions().count() as u64;
        self.with_grown_values(assignment, Footprint { page_bytes, ..footprint }, bytes)
    }

    /// Adds to a `footprint` what values take that own so many `bytes` on the heap, and what saving them does.
    pub(super) fn with_grown_values(
        &self,
        assignment: &Assignment,
        footprint: Footprint,
        bytes: u64,
    ) -> Footprint {
        let (each_bytes, saves) = (bytes / assignment.partitions().count() as u64, u64::from(self.snapshots));
        let saving_bytes = self.threads * SEGMENT_COPIES * each_bytes + bytes.min(CODING_BYTES);
        Footprint {
            fixed_bytes: footprint.fixed_bytes + saving_bytes * saves,
            partition_bytes: footprint.partition_bytes + each_bytes,
            page_bytes: footprint.page_bytes + LEAST_KEPT_SNAPSHOTS * each_bytes * saves,
            ..footprint
        }
    }

    /// Returns the `need` of so many `partitions` on a worker that has that much memory, and so perhaps more threads.
    fn with_further_threads(&self, partitions: u64, need: impl Fn(&Budget) -> Footprint) -> Footprint {
        let mut advised = *self;
        loop {
            let enough = need(&advised);
            // The advice takes each figure from whichever member needs the most, so it may come to a little more.
            let memory_bytes = enough.memory_bytes(partitions + 1) / 8 * 9;
            let threads = Footprint::threads_used(memory_bytes, self.most_threads);
            if threads <= advised.threads {
                // The coordinator adds this much for the further threads.
                let added_bytes = (advised.threads - self.threads) * THREAD_BYTES;
                return Footprint { fixed_bytes: enough.fixed_bytes - added_bytes, ..enough };
            }
            advised.threads = threads;
        }
    }

    fn enough_on_own_threads(&self, assignment: &Assignment, survey: &Survey, counts: Counts) -> Footprint {
        let settling = Budget { settles: self.may_settle, ..*self };
        let uncombined = if self.computes && !self.combine { counts.in_edges } else { 0 };
        let spilled_bytes = SPILLED_SUPERSTEPS * uncombined * (size_of::<u64>() as u64 + self.message_bytes);
        let with_all_pages = |budget: &Budget| Footprint {
            page_bytes: (budget.engine_need(counts).all_page_bytes + spilled_bytes) / counts.partitions,
            ..budget.computing(counts)
        };
        // A list of vertices is shuffled with its repeats, which only the size of the spools tells of.
        let loading = self.loading(assignment, survey, counts);
        let spooled_bytes = survey.chunk_bytes / survey.partitioning.partitions() as u64;
        let stages = [
            Footprint { page_bytes: loading.page_bytes.max(spooled_bytes), ..loading },
            self.planning(&survey.partitioning, counts),
            with_all_pages(self),
            with_all_pages(&settling),
        ];
        let stages = if self.contracts { &self.contraction(counts)[..] } else { &stages };
        let all = stages
            .iter()
            .copied()
            .chain([self.joining(assignment, counts), self.sorting(counts)])
            .fold(Footprint::default(), Footprint::max);
        // A graph that has yet to change is taken to keep its size.
        let changed =
            Budget { retired_bytes: self.retired_bytes.or(self.changes_graph.then_some(0)), ..*self };
        let kept_bytes = changed.kept_file_bytes(counts) / counts.partitions;
        // Under other limits, a user's binary may lie in the other place.
        Footprint {
            fixed_bytes: all.fixed_bytes
                + self.slack_bytes()
                + LEAST_PINNED_BYTES
                + files::binary_bytes()
                + super::system::children_bytes(),
            page_bytes: all.page_bytes + kept_bytes + files::binary_bytes() / counts.partitions,
            ..all
        }
    }

    /// Returns what reading and sorting string ids need.
    fn sorting(&self, counts: Counts) -> Footprint {
        let Foreseen { string_table_bytes, sorting_page_bytes, .. } = *self.foreseen.lock();
        let working_bytes = self.threads
            * (STRING_TABLE_COPIES * string_table_bytes + ARENA_SLACK_BYTES.min(string_table_bytes));
        Footprint {
            page_bytes: sorting_page_bytes,
            ..Footprint::in_memory(
                self.fixed_bytes() + working_bytes,
                counts.resident_bytes / counts.partitions,
            )
        }
    }

    /// Returns the memory that no stage puts to use where the limit allows, since the worker and the binary may take it.
    pub(super) fn slack_bytes(&self) -> u64 {
        CODE_SLACK_BYTES + CODING_BYTES * u64::from(self.snapshots)
    }

    pub(super) fn engine_need(&self, counts: Counts) -> Need {
        let mode = Mode {
            value_bytes: self.value_bytes,
            message_bytes: self.message_bytes,
            weight_bytes: self.weight_bytes,
            reads_edges: self.reads_edges,
            in_edges: self.in_edges,
            property_bytes: self.property_bytes,
            requests: self.requests,
            views_neighbours: self.views_neighbours,
            changes_graph: self.changes_graph,
            threads: self.threads,
            combine: self.combine,
            settle: self.settles,
        };
        let mut need = Need::of(counts, mode);
        need.share_bytes += self.retained_bytes;
        for bytes in [&mut need.all_page_bytes, &mut need.tight_page_bytes, &mut need.planning_page_bytes] {
            *bytes += self.retained_page_bytes;
        }
        need
    }

    /// Returns the least that the edges which arrive in a shuffle take.
    pub fn least_shuffle_bytes(assignment: &Assignment, partitioning: &Partitioning) -> u64 {
        bins(assignment, partitioning) * LEAST_PAGE_BYTES
    }

    /// Returns the size of a vertex's state in a checkpoint: its value, and a message that waits.
    fn state_bytes(&self) -> u64 {
        self.value_bytes + if self.combine { self.message_bytes } else { 0 }
    }

    /// Returns the working memory for writing and reading segments.
    fn segment_bytes(&self, counts: Counts) -> u64 {
        let partition_bytes = counts.largest_partition_vertices * self.state_bytes();
        self.threads * SEGMENT_COPIES * partition_bytes * u64::from(self.snapshots)
    }

    /// Returns the memory for decoding fragments. It grows with the share, so it is no part of a footprint's fixed bytes.
    pub(super) fn decoding_bytes(&self, counts: Counts) -> u64 {
        DECODING_BYTES.min(SEGMENT_COPIES * counts.vertices * self.value_bytes) * u64::from(self.snapshots)
    }

    /// Returns how much more a total for each vertex takes than the senders' messages, which it replaces in a checkpoint with inboxes.
    /// Pages may have this memory, since the batches that make those totals are freed then.
    pub(super) fn inbox_bytes(&self, counts: Counts) -> u64 {
        let has_inboxes = self.snapshots && self.combine && !self.settles;
        counts.vertices.saturating_sub(counts.senders) * self.message_bytes * u64::from(has_inboxes)
    }

    /// The plan sets no memory aside for decoding fragments. Under a large limit, what it holds back for holes covers that.
    pub fn can_decode_while_planning(&self) -> bool {
        self.limit_bytes >= 32 * DECODING_BYTES
    }

    /// Returns the scratch space that checkpoints should have. A job can run without it, but then has fewer of them.
    pub(super) fn kept_file_bytes(&self, counts: Counts) -> u64 {
        // Each holds a changed graph too. No stage insists on room for that, because the job would then fail midway.
        let graph_bytes =
            self.retired_bytes.filter(|_| self.snapshots).map_or(0, |it| it + counts.partition_bytes);
        KEPT_SNAPSHOTS * (self.snapshot_bytes(counts) + graph_bytes)
    }

    /// Returns what checkpoints may take beyond the room that a stage leaves them. A recovery has to plan beside them.
    pub(super) fn further_snapshot_bytes(&self, counts: Counts) -> u64 {
        (KEPT_SNAPSHOTS - LEAST_KEPT_SNAPSHOTS) * self.snapshot_bytes(counts)
    }

    fn snapshot_bytes(&self, counts: Counts) -> u64 {
        counts.vertices * self.value_bytes * u64::from(self.snapshots)
    }
}

/// Returns the number of this member's [bins](lockstep_graph::Bin).
pub(super) fn bins(assignment: &Assignment, partitioning: &Partitioning) -> u64 {
    assignment.partitions().count() as u64 * if partitioning.hubs().ids().is_empty() { 1 } else { 2 }
}
