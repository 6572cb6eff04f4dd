//! Keeps a worker within its memory limit, by working out what each stage will take before it begins.
//!
//! Only addressed messages can go to disk. They are allowed what the graph and its state leave over.

use lockstep_engine::{Error, Plan, Result, Traits};
use lockstep_graph::Partition;
use lockstep_program::Weights;
use lockstep_protocol::{Footprint, JobSpec, Resources, Trouble};

use crate::assignment::Assignment;
use crate::load::Survey;

const MIB: u64 = 1 << 20;
/// The worker, the executor's code, and the queues of the mesh and of the store.
const BASE_BYTES: u64 = 32 * MIB;
/// What a thread reads, routes, merges or encodes with.
const THREAD_BYTES: u64 = 8 * MIB;
const LEAST_MESSAGE_BYTES: u64 = 8 * MIB;
/// A builder's working memory for each edge of its partition, without and for weights.
const BUILDER_BYTES: (u64, u64) = (40, 16);

#[derive(Clone, Copy)]
pub struct Budget {
    limit_bytes: u64,
    threads: u64,
    weighted: bool,
    combine: bool,
    /// The state itself, and its snapshots.
    copies: u64,
    value_bytes: u64,
    message_bytes: u64,
}

/// Of some partitions together.
struct Sizes {
    partitions: u64,
    partition_bytes: u64,
    vertices: u64,
    edges: u64,
    rows: u64,
    inflow_slots: u64,
}

impl Budget {
    pub fn new(resources: &Resources, spec: &JobSpec, traits: &Traits, combine: bool) -> Budget {
        Budget {
            limit_bytes: resources.memory_bytes,
            threads: resources.threads.into(),
            weighted: traits.weights != Weights::Ignored,
            combine,
            copies: if spec.checkpoint_every == Some(0) { 1 } else { 3 },
            value_bytes: traits.value_bytes,
            message_bytes: traits.message_bytes,
        }
    }

    /// Before the shuffle. Rows and slots are not known yet, and are taken to be as few as in a web crawl.
    pub fn admit_surveyed(&self, assignment: &Assignment, survey: &Survey) -> Result<()> {
        let partitions = survey.cuts.partitions() as u64;
        let (edges, rows) = (survey.edges, survey.edges / 6);
        let partition_bytes = edges * (2 + self.weight_bytes()) + rows * 4 + survey.cuts.vertices() * 6;
        let computing = self.computing(Sizes {
            partitions,
            partition_bytes,
            vertices: survey.cuts.vertices(),
            edges,
            rows,
            inflow_slots: rows / 2,
        });
        let builder_bytes =
            edges / partitions * (BUILDER_BYTES.0 + if self.weighted { BUILDER_BYTES.1 } else { 0 });
        let loading = Footprint {
            fixed_bytes: BASE_BYTES + self.threads * builder_bytes.max(THREAD_BYTES),
            partition_bytes: survey.chunk_bytes.max(partition_bytes) / partitions,
        };
        let owned = assignment.partitions().count() as u64;
        let larger =
            if need_bytes(loading, owned) > need_bytes(computing, owned) { loading } else { computing };
        self.admit(assignment, larger).map(drop)
    }

    /// Before the plan. At worst every row has a slot of its own.
    pub fn admit_built<'a>(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: impl Iterator<Item = &'a Partition>,
    ) -> Result<()> {
        let mut sizes = Sizes::of(partitions);
        sizes.vertices = survey.cuts.vertices() * sizes.partitions / survey.cuts.partitions() as u64;
        sizes.inflow_slots = sizes.rows / 3;
        self.admit(assignment, self.computing(sizes)).map(drop)
    }

    /// Before the first superstep. Gives the allowance for addressed messages.
    pub fn admit_planned(&self, assignment: &Assignment, plan: &Plan) -> Result<usize> {
        let sizes = Sizes::of(plan.shards.iter().map(|shard| &*shard.partition));
        let sizes = Sizes { vertices: plan.own_vertices(), inflow_slots: plan.inflow_slots(), ..sizes };
        // The quarter that is held back is for what the allocator cannot reuse.
        Ok((LEAST_MESSAGE_BYTES + self.admit(assignment, self.computing(sizes))? / 4 * 3) as usize)
    }

    fn computing(&self, sizes: Sizes) -> Footprint {
        // An id, an outlet, and the bounds of its edges by sender; its message out; its state.
        let inbox_bytes = if self.combine { self.message_bytes } else { 0 };
        let vertex_bytes = 20 + self.message_bytes + self.copies * (self.value_bytes + inbox_bytes);
        let slot_bytes =
            if self.combine { sizes.rows * 4 + sizes.inflow_slots * (4 + self.message_bytes) } else { 0 };
        let by_sender_bytes = sizes.edges * (4 + self.weight_bytes());
        Footprint {
            fixed_bytes: BASE_BYTES + self.threads * THREAD_BYTES + LEAST_MESSAGE_BYTES,
            partition_bytes: (sizes.partition_bytes
                + sizes.vertices * vertex_bytes
                + slot_bytes
                + by_sender_bytes)
                / sizes.partitions,
        }
    }

    fn weight_bytes(&self) -> u64 {
        if self.weighted { 8 } else { 0 }
    }

    /// Gives the bytes left over.
    fn admit(&self, assignment: &Assignment, footprint: Footprint) -> Result<u64> {
        assignment.report(|progress| progress.own.footprint = Some(footprint));
        let spare =
            self.limit_bytes.checked_sub(need_bytes(footprint, assignment.partitions().count() as u64));
        spare.ok_or(Error::Trouble(Trouble::OutOfMemory(footprint)))
    }
}

fn need_bytes(footprint: Footprint, partitions: u64) -> u64 {
    footprint.fixed_bytes + partitions * footprint.partition_bytes
}

impl Sizes {
    fn of<'a>(partitions: impl Iterator<Item = &'a Partition>) -> Sizes {
        let mut sizes =
            Sizes { partitions: 0, partition_bytes: 0, vertices: 0, edges: 0, rows: 0, inflow_slots: 0 };
        for partition in partitions {
            sizes.partitions += 1;
            sizes.partition_bytes += partition.heap_bytes() as u64;
            sizes.edges += partition.edges();
            sizes.rows += partition.rows();
        }
        sizes
    }
}

pub fn peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.unwrap_or(0) << 10
}

/// For loading, which frees the raw edges bit by bit: they must leave the process as they go.
pub fn free_eagerly() {
    tune_allocator(128 << 10, 4 << 20);
}

/// For supersteps, which each allocate the same frames again: fresh pages would cost a fault apiece.
pub fn keep_freed_memory() {
    tune_allocator(32 << 20, i32::MAX);
}

fn tune_allocator(map_from_bytes: i32, keep_bytes: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: these only set the allocator's policy and release free pages, under its own locks.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, map_from_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, keep_bytes);
        libc::malloc_trim(0);
    }
}
