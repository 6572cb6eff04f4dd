//! Admits the plan and the supersteps, and divides what they leave over.
//!
//! That goes first to the pages that every dense superstep reads. The rest goes to an index of edges by sender, without which
//! sparse supersteps are slower, then to the histories that compress values, then to the other pages, and then to addressed
//! messages. A program that sends those as a rule keeps half for them.

use lockstep_engine::{
    Compression, Counts, PagedPartition, Plan, PlanRoom, Result, SCRATCH_USAGE, wave_rows,
};
use lockstep_protocol::{Compress, Footprint};
use lockstep_store::BUCKET_WRITER_BYTES;

use super::Budget;
use super::budget::{MIB, THREAD_BYTES};
use super::estimate::Estimate;
use super::need::LEAST_MESSAGE_BYTES;
use crate::load::Survey;
use crate::member::Assignment;

/// Pages come and go in all sizes. This share of their memory is held back for the holes that they leave in the heap.
const HOLES_SHARE: u64 = 16;
/// The plan holds this share back besides.
const PLANNING_HOLES_SHARE: u64 = 4;
/// Where memory is plentiful, pages are allowed this much more than they are thought to take, and a quarter.
const PAGE_SLACK_BYTES: u64 = 16 * MIB;
/// Once all else has its memory, the log of supersteps may take all but one part in this many of the rest.
const UNLOGGED_SHARE: u64 = 4;

/// What a plan leaves room for.
pub struct Room {
    pub message_bytes: usize,
    /// So much of that may be [shared](Plan::share_memory) with the machine's other members instead.
    pub most_shared_bytes: usize,
    /// How many parts of the output can go to a bucket at once.
    pub uploads: usize,
    pub for_index: bool,
    /// See [`ReplayLog`](lockstep_engine::ReplayLog).
    pub for_log: bool,
    /// This is the job's, unless that is `auto` and any member lacks the memory for it.
    pub compression: Compression,
    pub replicas: ReplicaRoom,
}

/// What is left for copies of partitions. They need none of it, since copies can go to scratch.
#[derive(Clone, Copy, Default)]
pub struct ReplicaRoom {
    pub copy_bytes: u64,
}

impl Budget {
    /// Admits the plan, and returns the memory in which it is made.
    pub fn admit_built<'a>(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: impl Iterator<Item = &'a PagedPartition> + Clone,
    ) -> Result<PlanRoom> {
        self.pager.take_peak_scratch_bytes();
        let estimate = self.estimate_from_partitions(assignment, survey, partitions);
        let counts = estimate.low;
        let computing = self.computing(counts);
        let mut spare = self.admit(
            assignment,
            survey,
            estimate,
            self.planning(&survey.partitioning, counts),
            &[computing],
        )?;
        spare.deduct(estimate.high.resident_bytes.saturating_sub(counts.resident_bytes));

        let bytes_in_supersteps = self.limit_bytes - computing.memory_bytes(counts.partitions);
        let wave_rows =
            wave_rows(bytes_in_supersteps + self.engine_need(counts).least_page_bytes, self.message_bytes);
        // The targets of one wave's rows are read back together.
        spare.deduct(wave_rows.min(counts.rows) * size_of::<u64>() as u64);
        spare.pin(self.for_replay(spare.for_pages()));
        let least_bytes = self.builder_bytes(&survey.partitioning);
        let more_bytes = spare.take(spare.for_working().min(self.threads * 2 * least_bytes));
        // The lists of mirrors are many small pages, and the holes that they leave are too small for what replaces them.
        spare.take(spare.free_bytes / PLANNING_HOLES_SHARE);
        // A first plan may only just have fitted, and the job was admitted on the promise that a recovery has more room.
        if assignment.resumes_midway() {
            spare.draw_on_slack();
        }
        self.pager.allow(without_holes(spare.for_pages()))?;
        let working_bytes = least_bytes + more_bytes + self.threads * THREAD_BYTES;
        Ok(PlanRoom { pager: self.pager.clone(), working_bytes, wave_rows })
    }

    /// Admits the supersteps, and sets the pager's allowance for them. All members call this together.
    pub fn admit_planned(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        plan: &Plan,
        wanted: Compression,
    ) -> Result<Room> {
        SCRATCH_USAGE.reserve(self.pager.take_peak_scratch_bytes());
        self.admit_supersteps(assignment, survey, plan, wanted)
    }

    /// As [`Self::admit_planned`], and may follow it.
    pub fn admit_supersteps(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        plan: &Plan,
        wanted: Compression,
    ) -> Result<Room> {
        let (mesh, counts) = (&assignment.mesh, Counts::of_plan(plan));
        let string_bytes =
            plan.shards.iter().map(|shard| shard.partition.strings.heap_bytes() as u64).sum::<u64>();
        // The strings for the output are fetched while the runs are still held.
        let counts = Counts { resident_bytes: counts.resident_bytes + string_bytes, ..counts };
        let (need, footprint) = (self.engine_need(counts), self.computing(counts));
        let mut spare = self.admit(assignment, survey, Estimate::exact(counts), footprint, &[])?;
        spare.deduct(plan.shared_bytes() as u64);
        let mut message_bytes = if self.sends_singly { spare.take(spare.free_bytes / 2) } else { 0 };
        let busy_bytes = need.dense_page_bytes - need.least_page_bytes;

        // A program may turn out to be slow without the index, so compression never takes its place. One that reads its edges would
        // index them again in every superstep, so then the pages do not either.
        let before_index_bytes = if self.reads_edges { 0 } else { busy_bytes };
        let for_index = need.index_bytes <= spare.beyond(before_index_bytes) + message_bytes;
        if for_index {
            message_bytes -=
                need.index_bytes - spare.take(need.index_bytes.min(spare.beyond(before_index_bytes)));
        }

        let coded_mirrors =
            plan.mirrors_shared_with(|peer| wanted.may_code(mesh.routes(), mesh.rank(), peer));
        // Each thread also holds a plain copy of the batch that it codes, which is for one partition.
        let coded_mirrors =
            coded_mirrors + self.threads * counts.largest_partition_vertices.min(coded_mirrors);
        let history_bytes =
            self.engine_need(Counts { coded_mirrors, ..counts }).share_bytes - need.share_bytes;
        let fits = history_bytes <= spare.beyond(busy_bytes);
        let compression = if wanted.when == Compress::Never || mesh.all_reduce(fits, |a, b| a && b)? {
            spare.take(history_bytes);
            wanted
        } else {
            Compression { with_history: false, ..wanted }
        };

        let all_bytes = need.all_page_bytes;
        // Arenas come before the pages' quarter of slack, since the half of them that receives holds what pages otherwise would.
        let arena_bytes =
            plan.bytes_to_share(mesh, self.message_bytes as usize).saturating_sub(plan.shared_bytes());
        let arena_bytes =
            spare.take((arena_bytes as u64).min(spare.beyond(all_bytes + PAGE_SLACK_BYTES) / 2));
        let slack_bytes = (all_bytes / 4).saturating_sub(arena_bytes / 2) + PAGE_SLACK_BYTES;
        let beyond_bytes = spare.beyond(all_bytes + slack_bytes);
        // The log's part stays in the pager's allowance.
        let log_bytes = if self.logs { beyond_bytes - beyond_bytes / UNLOGGED_SHARE } else { 0 };
        let beyond_bytes = beyond_bytes - log_bytes;
        let replicas = self.room_for_replicas(self.limit_bytes - beyond_bytes - message_bytes);
        message_bytes += spare.take(beyond_bytes);
        // An attempt that restores nothing decodes no fragments. That memory first makes up for any slack that is lacking.
        let unused_bytes =
            if assignment.resumes_midway() { 0 } else { self.decoding_bytes(counts).min(spare.free_bytes) };
        let unused_bytes = unused_bytes + self.inbox_bytes(counts);
        self.pager.allow(need.least_page_bytes + without_holes(spare.for_pages() + unused_bytes))?;
        // Spools give way to pages when those are written, but the worker's checkpoints cannot evict them.
        let unplaced_bytes =
            need.tight_page_bytes.saturating_sub(self.pager.allowance_bytes() + self.pager.scratch_bytes());
        self.pager.free_up_scratch(unplaced_bytes + self.kept_file_bytes(counts));
        // The quarter that is held back is for what the allocator cannot reuse.
        // An interpreter needs more, since it holds all the messages of a batch as objects.
        let message_bytes =
            (message_bytes - replicas.copy_bytes) / 4 * if self.is_interpreted { 1 } else { 3 };
        Ok(Room {
            message_bytes: (LEAST_MESSAGE_BYTES + message_bytes + arena_bytes) as usize,
            most_shared_bytes: ((LEAST_MESSAGE_BYTES + message_bytes) / 4 + arena_bytes) as usize,
            uploads: 1 + (message_bytes / BUCKET_WRITER_BYTES) as usize,
            for_index,
            for_log: log_bytes > 0,
            compression,
            replicas,
        })
    }

    /// Before a member that has had this `footprint` takes up its partitions of a new attempt, which may be more.
    pub fn room_for_replicas_after(&self, assignment: &Assignment, footprint: Footprint) -> ReplicaRoom {
        let owned = assignment.partitions().count() as u64;
        self.room_for_replicas(footprint.memory_bytes(owned) + footprint.page_bytes * owned)
    }

    /// Replicas get memory only where there is plenty: no more than the job needs, and half of what twice that leaves.
    fn room_for_replicas(&self, need_bytes: u64) -> ReplicaRoom {
        ReplicaRoom { copy_bytes: need_bytes.min(self.limit_bytes.saturating_sub(2 * need_bytes) / 2) }
    }
}

fn without_holes(bytes: u64) -> u64 {
    bytes - bytes / HOLES_SHARE
}
