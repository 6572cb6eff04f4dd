//! Keeps a worker within its memory limit.
//!
//! Each stage is admitted with what it cannot do without, or asks for memory as it goes. What it leaves over is the allowance of
//! the [`Pager`], whose pages go to scratch when a stage needs their room.

use std::sync::Arc;

use lockstep_engine::{Counts, Error, InitialValues, Pager, ProgramInfo, Result};
use lockstep_program::{Edges, InEdges, Weights};
use lockstep_protocol::{FailureReason, Footprint, JobSpec, Resources};
use parking_lot::Mutex;

use super::pool::POOL;
use super::system::{
    ARENA_SLACK_BYTES, free_eagerly, never_keep_freed_memory, private_resident_bytes, resident_bytes,
    return_code_pages, trim_heap,
};
use super::table_size::TableSize;
use crate::disk_gauge::DiskGauge;
use crate::member::Assignment;

pub(super) const MIB: u64 = 1 << 20;
/// The worker, the executor's code, the least buffers of the mesh, the queues of the store, and about 2 MiB for TLS.
pub(super) const BASE_BYTES: u64 = 32 * MIB;
pub(super) const THREAD_BYTES: u64 = Footprint::THREAD_BYTES;
/// What a thread holds while it reads from a bucket: a request's worth of each column and of the file's end, and its pages.
const BUCKET_READER_BYTES: u64 = 40 * MIB;
/// With fewer, 100 ms to the first byte leave a core's 100 MB/s idle.
const BUCKET_READERS_A_THREAD: u64 = 4;
/// The mesh may take this share of the memory that a stage leaves over. Larger buffers let it overlap more.
const LINK_SHARE_OF_SPARE: u64 = 16;
/// What the same work holds differs between runs, with the order in which frames come and the holes that they leave in the
/// heap. This share of the limit is for that, and for the survey and the heads of states, which a survivor keeps.
const RECOVERY_SHARE_OF_LIMIT: u64 = 32;
/// Smaller pages would make reading them back mostly seeking.
pub(super) const LEAST_PAGE_BYTES: u64 = 64 << 10;
const MOST_PAGE_BYTES: u64 = 4 << 20;
/// A thread that reads partitions from a bucket holds several, each a few times over, in up to this much.
const MOST_READING_BYTES: u64 = 512 * MIB;
/// When pages must give way, this share of the limit is evicted besides, so that the next request need not evict again.
const EVICTED_SHARE_OF_LIMIT: u64 = 32;
/// A recovery that can replay keeps its log and its pages in memory, and one part in this many more for its guests. It leaves
/// the same part of its memory for other uses.
const REPLAY_SHARE: u64 = 4;
/// The pages that are being filled take this share of the limit together, within bounds on their size.
const OPEN_PAGES_SHARE_OF_LIMIT: u64 = 16;

pub fn threads(resources: &Resources) -> u64 {
    Footprint::threads_used(resources.memory_bytes, resources.threads)
}

/// Admits holding so many `bytes` of a user's code in memory, before there is a budget for the job.
pub fn admit_code(resources: &Resources, bytes: u64) -> Result<()> {
    // A worker that is too small for any job still runs a small program, which can then tell all that the job needs.
    if bytes <= MIB || BASE_BYTES + bytes <= resources.memory_bytes {
        return Ok(());
    }
    let fixed_bytes = BASE_BYTES + threads(resources) * THREAD_BYTES + bytes;
    Err(Error::FailureReason(FailureReason::OutOfMemory(Footprint::in_memory(fixed_bytes, 1))))
}

/// What the stages so far have found out about the job's needs.
#[derive(Clone, Copy, Default)]
pub(super) struct Foreseen {
    /// Every refusal advises at least this.
    pub enough: Footprint,
    /// No table of the string ids of a split or a run is larger.
    pub string_table_bytes: u64,
    /// The tables of all splits take this much together.
    pub spooled_string_bytes: u64,
    /// No table beside the graph is larger.
    pub largest_table: TableSize,
    /// The pages of a partition take this much while string ids are sorted.
    pub sorting_page_bytes: u64,
    /// Up to so many values may each come to own so many bytes.
    pub growing_values: (u64, u64),
    /// What is enough allows this much for those.
    pub grown_bytes: u64,
    /// The attempt has begun with this much in the pager, if that includes a log that it can replay.
    pub replay_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Budget {
    /// An executor has one for as long as its process lasts.
    pub pager: &'static Arc<Pager>,
    /// This measures the disk that the pager writes to.
    pub disk: &'static DiskGauge,
    /// What to ask for if the pages reach the scratch limit. It is known once a stage has been admitted.
    pub need_at_scratch_limit: &'static Mutex<Option<Footprint>>,
    pub(super) foreseen: &'static Mutex<Foreseen>,
    pub(super) limit_bytes: u64,
    /// The most that may be on scratch.
    pub(super) scratch_bytes: u64,
    /// What has been taken off the worker's limit to give `limit_bytes`.
    pub(super) margin_bytes: u64,
    pub(super) threads: u64,
    /// The worker would use so many with more memory.
    pub(super) most_threads: u32,
    pub(super) weight_bytes: u64,
    /// A job that only prepares a graph does not.
    pub(super) computes: bool,
    pub(super) combine: bool,
    /// Whether addressed messages are the rule.
    pub(super) sends_singly: bool,
    pub(super) may_settle: bool,
    /// Whether the supersteps are logged for a replay. This is known once the graph is built.
    pub logs: bool,
    /// Known once the graph is built.
    pub settles: bool,
    /// Whether the graph is contracted rather than laid out.
    pub contracts: bool,
    pub(super) reads_edges: bool,
    pub(super) is_interpreted: bool,
    /// An interpreted program has all string ids, in this much. It is known once there is a plan.
    pub all_string_bytes: u64,
    pub in_edges: InEdges,
    pub(super) property_bytes: [u64; 2],
    pub(super) requests: bool,
    pub(super) views_neighbours: bool,
    pub(super) changes_graph: bool,
    /// Once the graph has changed, the input's ids and strings stay in this much memory.
    pub(super) retained_bytes: u64,
    /// Its partitions and the vertices that have left stay in this much of pages.
    pub(super) retained_page_bytes: u64,
    /// The vertices that have left take this much of that. It is `None` until the graph has changed.
    pub(super) retired_bytes: Option<u64>,
    pub(super) snapshots: bool,
    /// For each vertex, until superstep 0 is over.
    pub(super) initial_bytes: u64,
    /// The seeds and targets take this much for as long. It is known once they have been read.
    pub(super) table_bytes: u64,
    /// They take up to this much for each vertex.
    pub(super) table_row_bytes: u64,
    /// Whether snapshots or results go to a bucket.
    pub(super) uploads: bool,
    /// So many columns of the output hold ids, besides the first.
    pub(super) id_columns: u64,
    pub(super) value_bytes: u64,
    pub(super) message_bytes: u64,
}

impl Budget {
    pub fn new(
        resources: &Resources,
        spec: &JobSpec,
        program_info: &ProgramInfo,
        combine: bool,
        uploads: bool,
    ) -> Budget {
        Budget {
            weight_bytes: if program_info.weights == Weights::Ignored { 0 } else { 8 },
            computes: true,
            combine,
            sends_singly: !combine || program_info.sends_by_id,
            may_settle: program_info.may_settle(spec),
            reads_edges: program_info.edges == Edges::Own,
            is_interpreted: spec.program.is_interpreted(),
            in_edges: program_info.in_edges,
            property_bytes: program_info.property_bytes(),
            requests: program_info.requests,
            views_neighbours: program_info.views_neighbours,
            changes_graph: program_info.changes_graph,
            contracts: program_info.contracts,
            snapshots: spec.checkpoint_every != Some(0),
            initial_bytes: if spec.input.initial.is_some() { InitialValues::VERTEX_BYTES } else { 0 },
            table_row_bytes: InitialValues::SEED_BYTES * u64::from(spec.input.seeds.is_some())
                + InitialValues::TARGET_BYTES * u64::from(spec.input.targets.is_some()),
            id_columns: program_info.id_columns.len() as u64,
            value_bytes: program_info.value_bytes,
            message_bytes: program_info.message_bytes,
            ..Budget::for_preparing(resources, uploads)
        }
    }

    /// For a job that loads a graph with its weights, and computes nothing.
    pub fn for_preparing(resources: &Resources, uploads: bool) -> Budget {
        let pager = Pager::new(resources.scratch.clone());
        pager.after_evictions(trim_heap);
        Budget {
            scratch_bytes: resources.scratch_bytes,
            threads: threads(resources),
            most_threads: resources.threads,
            weight_bytes: 8,
            uploads,
            ..Budget::bare(resources.memory_bytes, pager)
        }
    }

    fn bare(limit_bytes: u64, pager: Arc<Pager>) -> Budget {
        Budget {
            disk: Box::leak(Box::new(DiskGauge::new(pager.folder().to_owned()))),
            pager: Box::leak(Box::new(pager)),
            need_at_scratch_limit: Box::leak(Box::default()),
            foreseen: Box::leak(Box::default()),
            limit_bytes,
            scratch_bytes: u64::MAX,
            margin_bytes: 0,
            threads: 1,
            most_threads: 1,
            weight_bytes: 0,
            computes: false,
            combine: false,
            sends_singly: false,
            may_settle: false,
            logs: false,
            settles: false,
            contracts: false,
            reads_edges: false,
            is_interpreted: false,
            all_string_bytes: 0,
            in_edges: InEdges::Ignored,
            property_bytes: [0; 2],
            requests: false,
            views_neighbours: false,
            changes_graph: false,
            retained_bytes: 0,
            retained_page_bytes: 0,
            retired_bytes: None,
            snapshots: false,
            initial_bytes: 0,
            table_bytes: 0,
            table_row_bytes: 0,
            uploads: false,
            id_columns: 0,
            value_bytes: 0,
            message_bytes: 0,
        }
    }

    pub fn for_changed_graph(self, program_info: &ProgramInfo, input: Counts, retired_bytes: u64) -> Budget {
        let weight_bytes = if program_info.has_weights_once_changed() { 8 } else { 0 };
        Budget {
            weight_bytes,
            retained_bytes: input.resident_bytes,
            retained_page_bytes: input.partition_bytes + retired_bytes,
            retired_bytes: Some(retired_bytes),
            initial_bytes: 0,
            table_bytes: 0,
            table_row_bytes: 0,
            property_bytes: [0; 2],
            ..self
        }
    }

    /// Returns the budget beside the seeds and targets that have been `read`, if the job has any. All members agree on that.
    pub fn beside_tables(self, read: &InitialValues) -> Option<Budget> {
        (self.table_row_bytes > 0).then(|| Budget { table_bytes: read.bytes_of_seeds_and_targets(), ..self })
    }

    /// Whether a member keeps something for each edge that leads to it: the edge itself, or a message that is not combined.
    pub fn grows_with_in_edges(&self) -> bool {
        self.in_edges.are_listed() || self.computes && !self.combine
    }

    pub fn ignore_weights(&mut self) {
        self.weight_bytes = 0;
    }

    /// For work that a checkpoint will oblige it to repeat in executors that have computed.
    pub fn with_margin_for_recovery(self) -> Budget {
        let margin_bytes = self.threads * ARENA_SLACK_BYTES + self.limit_bytes / RECOVERY_SHARE_OF_LIMIT;
        let limit_bytes = self.limit_bytes.saturating_sub(margin_bytes * u64::from(self.snapshots));
        Budget { limit_bytes, margin_bytes: self.limit_bytes - limit_bytes, ..self }
    }

    /// For reading and sorting string ids, which every rebuild does again. Only an attempt that has a checkpoint to lose
    /// may use all of the limit.
    pub fn for_string_ids(self, assignment: &Assignment) -> Budget {
        if assignment.resumes_midway() { self } else { self.with_margin_for_recovery() }
    }

    /// Resets the account at the start of an attempt. The last one's plan and state have been freed, and the next are much the same size, so
    /// the allocator keeps their pages if it can: returning them and faulting them in again takes as long as planning.
    pub fn begin_attempt(&self) {
        // Any thread can reuse what is idle in the pool.
        self.return_freed_memory_unless_room_for(resident_bytes().saturating_sub(POOL.idle_bytes()));
    }

    /// Says whether the attempt that begins has a log to replay. The log is the first to give way, so the stages before the replay
    /// must then do without the working memory that they would only like to have.
    pub fn expect_replay(&self, has_log: bool) {
        self.foreseen.lock().replay_bytes = if has_log { self.pager.held_bytes() } else { 0 };
    }

    /// Returns how much of so many `bytes` must stay with the pager for the sake of a replay.
    pub(super) fn for_replay(&self, bytes: u64) -> u64 {
        let kept_bytes = self.foreseen.lock().replay_bytes;
        (kept_bytes + kept_bytes / REPLAY_SHARE).min(bytes - bytes / REPLAY_SHARE)
    }

    /// Between supersteps. Each attempt's threads leave freed memory in other arenas, which adds up over many recoveries.
    pub fn stop_keeping_freed_memory_near_limit(&self) {
        if BASE_BYTES + resident_bytes() + self.limit_bytes / RECOVERY_SHARE_OF_LIMIT > self.limit_bytes {
            never_keep_freed_memory();
        }
    }

    /// The limit must hold even if none of the freed pages can be used for these `bytes`. [`BASE_BYTES`] has room for the code of
    /// one stage, and not for that of all the stages before.
    pub(super) fn return_freed_memory_unless_room_for(&self, bytes: u64) {
        if BASE_BYTES + resident_bytes() + bytes > self.limit_bytes {
            free_eagerly();
            return_code_pages();
        }
    }

    /// How many threads may read from a bucket at once, in half of the memory that is free just now.
    pub fn bucket_readers(&self) -> usize {
        (self.free_bytes() / 2 / BUCKET_READER_BYTES)
            .clamp(self.threads, self.threads * BUCKET_READERS_A_THREAD) as usize
    }

    /// How many threads may each encode a partition of so many bytes at once, in half of the memory that is free just now.
    pub fn partition_encoders(&self, partition_bytes: usize) -> usize {
        (self.free_bytes() as usize / 2 / partition_bytes.max(1)).max(1)
    }

    /// This includes the pool's idle pages.
    pub fn free_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(BASE_BYTES + resident_bytes().saturating_sub(POOL.idle_bytes()))
    }

    /// Returns how much the sort of string ids could ask for just now.
    pub fn free_bytes_to_sort(&self) -> u64 {
        self.with_margin_for_recovery().free_bytes().saturating_sub(self.threads * THREAD_BYTES)
    }

    /// How many partitions fit at once, with all that computing on them takes.
    pub fn capacity(&self, footprint: Footprint) -> usize {
        footprint.capacity(self.limit_bytes, self.scratch_bytes) as usize
    }

    /// For work whose needs depend on the graph's shape, and so are asked for bit by bit: whether so many
    /// more bytes are free just now, and if not, what to ask the coordinator for.
    pub(super) fn room_for(&self, assignment: &Assignment, bytes: u64) -> Result<(), Footprint> {
        self.excess_with(bytes).map_or(Ok(()), |all_bytes| Err(self.need_to_hold(assignment, all_bytes)))
    }

    /// Returns what to ask the coordinator for, so that the process may hold `all_bytes`.
    pub(super) fn need_to_hold(&self, assignment: &Assignment, all_bytes: u64) -> Footprint {
        // The coordinator compares the need with the worker's whole limit.
        let all_bytes = all_bytes + self.margin_bytes;
        // A quarter more, as later steps may want more still.
        let partition_bytes = all_bytes.div_ceil(assignment.partitions().count() as u64) * 5 / 4;
        Footprint::in_memory(self.fixed_bytes(), partition_bytes).in_doubt_up_to(self.foreseen.lock().enough)
    }

    /// As [`Self::room_for`], for a decoder, whose need no other assignment of the partitions would lower. The error is the
    /// limit that would do.
    pub(super) fn room_to_decode(&self, bytes: u64) -> Result<(), u64> {
        self.excess_with(bytes).map_or(Ok(()), |all_bytes| Err(self.fixed_bytes() + all_bytes))
    }

    /// Returns what the process would hold with so many more `bytes`, if that is too much even without any pages.
    pub(super) fn excess_with(&self, bytes: u64) -> Option<u64> {
        let excess = || {
            Some(private_resident_bytes() + bytes).filter(|all| self.fixed_bytes() + all > self.limit_bytes)
        };
        let over_bytes = excess().and_then(|_| {
            free_eagerly();
            excess()
        })? + self.fixed_bytes()
            - self.limit_bytes;
        match self.pager.held_bytes().checked_sub(over_bytes) {
            Some(allowance_bytes) => {
                // Pages that scratch cannot take stay where they are, and then count as any other memory does.
                let _not_evicted = self
                    .pager
                    .allow(allowance_bytes.saturating_sub(self.limit_bytes / EVICTED_SHARE_OF_LIMIT));
                free_eagerly();
                excess()
            }
            None => Some(self.unpaged_bytes() + bytes),
        }
    }

    /// Sets the pager's allowance for the stages that read or receive, before any is admitted.
    pub fn lend_free_memory_to_pages(&self) -> Result<()> {
        let free_bytes = self.limit_bytes.saturating_sub(self.fixed_bytes() + self.unpaged_bytes());
        let reading_bytes = (free_bytes / 2).min(self.threads * MOST_READING_BYTES);
        self.pager.allow((free_bytes - reading_bytes).max(self.for_replay(free_bytes)))
    }

    /// Returns the size for pages of which so many are filled side by side.
    pub fn page_bytes(&self, open_pages: usize) -> usize {
        let bytes = self.limit_bytes / OPEN_PAGES_SHARE_OF_LIMIT / open_pages.max(1) as u64;
        bytes.clamp(LEAST_PAGE_BYTES, MOST_PAGE_BYTES) as usize
    }

    /// Returns what the process holds now besides pages, and besides what is idle in the pool.
    pub(super) fn unpaged_bytes(&self) -> u64 {
        private_resident_bytes().saturating_sub(self.pager.held_bytes() + POOL.idle_bytes())
    }

    pub(super) fn fixed_bytes(&self) -> u64 {
        BASE_BYTES + self.threads * THREAD_BYTES
    }

    /// As [`Self::room_for`], for work that the job cannot do without.
    pub fn admit_more(&self, assignment: &Assignment, bytes: u64) -> Result<()> {
        self.room_for(assignment, bytes)
            .map_err(|need| Error::FailureReason(FailureReason::OutOfMemory(need)))
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// As [`Self::admit_more`], when every thread may be about to take as much.
    pub fn admit_on_each_thread(&self, assignment: &Assignment, bytes: u64) -> Result<()> {
        self.admit_more(assignment, bytes * self.threads)
    }
}

/// Returns what is left of `spare_bytes` once the mesh has had its share.
pub fn lend_to_links(assignment: &Assignment, spare_bytes: u64) -> u64 {
    spare_bytes - assignment.mesh.lend_memory(spare_bytes / LINK_SHARE_OF_SPARE)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::time::Duration;

    use lockstep_engine::PageKind;
    use lockstep_net::Mesh;
    use lockstep_protocol::{Exchange, Rank};

    use super::*;
    use crate::member::fixture;
    use crate::strings::{self, Table};

    fn within(limit_bytes: u64) -> Budget {
        Budget::bare(limit_bytes, Pager::new(std::env::temp_dir()))
    }

    fn is_resident(address: usize) -> bool {
        // SAFETY: the call only reads a setting.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let (pages, mut entry) = (std::fs::File::open("/proc/self/pagemap").unwrap(), [0; 8]);
        pages.read_exact_at(&mut entry, 8 * (address / page_bytes) as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    #[cfg(target_env = "gnu")]
    fn a_process_over_its_limit_returns_the_holes_that_frames_have_left_and_evicts_pages() {
        let budget = within(MIB);
        let page = budget.pager.keep(PageKind::Tape, vec![7u8; 1000]).unwrap();
        // Every other frame stays, so that the heap cannot shrink from its end.
        let mut frames = Vec::from_iter((0..400).map(|_| std::hint::black_box(vec![7u8; 100_000])));
        let free = |frame: &mut Vec<u8>| std::mem::take(frame)[50_000..].as_ptr().addr();
        let holes = Vec::from_iter(frames.iter_mut().step_by(2).map(free));
        budget.shrink_if_grown_from(0);
        assert!(holes.iter().filter(|&&hole| is_resident(hole)).count() < holes.len() / 2);
        assert!(page.is_on_scratch());
    }

    #[test]
    fn a_stage_that_is_short_of_memory_does_not_keep_the_pages_of_the_binary_that_earlier_ones_used() {
        // No other test uses anything near its middle.
        static CONSTANTS: [u8; 5 << 20] = [7; 5 << 20];
        let middle = &std::hint::black_box(&CONSTANTS)[CONSTANTS.len() / 2];
        assert!(*std::hint::black_box(middle) == 7 && is_resident((&raw const *middle).addr()));
        within(BASE_BYTES).begin_attempt();
        assert!(!is_resident((&raw const *middle).addr()) && *std::hint::black_box(middle) == 7);
    }

    #[test]
    fn optional_work_that_only_just_fits_is_refused_if_a_checkpoint_would_make_it_necessary() {
        // Beside these sizes, what the other tests hold does not matter.
        let (limit_bytes, bytes) = (1000 << 30, 990 << 30);
        let fits = |budget: Budget| budget.excess_with(bytes).is_none();
        let budget = Budget { snapshots: true, ..within(limit_bytes) };
        assert!(fits(budget) && !fits(budget.with_margin_for_recovery()));
        assert!(fits(Budget { snapshots: false, ..budget }.with_margin_for_recovery()));
    }

    #[test]
    fn the_memory_that_the_workers_checkpoints_take_cannot_be_asked_for() {
        let fits = || within(1000 << 30).excess_with(996 << 30).is_none();
        assert!(fits());
        crate::memory::set_checkpoint_bytes(4 << 30);
        let fits_beside_them = fits();
        crate::memory::set_checkpoint_bytes(0);
        assert!(!fits_beside_them);
    }

    #[test]
    fn the_checkpoints_of_a_changed_graph_are_given_room_for_it_and_for_the_vertices_that_have_left() {
        let input = Budget { snapshots: true, value_bytes: 8, ..within(1 << 30) };
        let changed = Budget { retired_bytes: Some(8_000), ..input };
        let counts = Counts { vertices: 1000, partition_bytes: 24_000, ..Counts::default() };
        assert_eq!(changed.kept_file_bytes(counts), 5 * input.kept_file_bytes(counts));
        assert!(input.kept_file_bytes(counts) > 0);
        assert_eq!(Budget { snapshots: false, ..changed }.kept_file_bytes(counts), 0);
    }

    #[test]
    fn a_few_vertices_with_wide_messages_and_in_edges_need_little_memory() {
        let budget =
            Budget { computes: true, in_edges: InEdges::Listed, message_bytes: 32 << 10, ..within(1 << 30) };
        let counts =
            Counts { partitions: 1, vertices: 4, senders: 4, edges: 4, rows: 4, ..Counts::default() };
        assert!(budget.computing(counts).memory_bytes(1) < 64 * MIB);
    }

    #[test]
    fn string_ids_that_only_just_fit_are_refused_before_there_is_a_checkpoint_to_lose() {
        let sort_within = |budget: Budget| {
            let mesh = Mesh::on_loopback(1, Exchange::Direct, Duration::from_secs(60)).unwrap().remove(0);
            let (control_channel, plan) = fixture::job_on([Rank(0); 2]);
            let strings_of = |_| {
                let mut table = Table::default();
                table.number_of(b"page");
                Ok(table.into_sorted())
            };
            strings::sort(&Assignment::new(plan, mesh, control_channel), &budget, &[0], 1, &strings_of)
                .map(drop)
        };
        // Beside what so many threads take, what the other tests hold does not matter.
        let budget = Budget { threads: 100_000, snapshots: true, ..within(1000 << 30) };
        sort_within(Budget { snapshots: false, ..budget }).unwrap();
        let Err(Error::FailureReason(FailureReason::OutOfMemory(need))) = sort_within(budget) else {
            panic!("the sort left no margin");
        };
        assert!(budget.capacity(need) < 2, "by {need:?}, the worker has room");
    }
}
