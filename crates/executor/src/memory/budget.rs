//! Keeps a worker within its memory limit, by working out what each stage will take before it begins.
//!
//! The graph and its state must fit. What they leave over goes first to an index of edges by sender, without which
//! quiet supersteps are slower, then to the histories that compress values, then to the bins that speed up busy
//! supersteps, and then to addressed messages, which can go to disk.

use lockstep_engine::{
    Compression, Error, InitialValues, Plan, Result, STRIPE_SLOTS, Traits, history_bytes, span_bytes,
    useful_bin_bytes,
};
use lockstep_graph::{Cuts, Partition, Router};
use lockstep_program::{Edges, Weights};
use lockstep_protocol::{Compress, Footprint, JobSpec, Resources, Trouble};
use lockstep_store::BUCKET_WRITER_BYTES;

use super::system::{
    ARENA_SLACK_BYTES, free_eagerly, never_keep_freed_memory, private_resident_bytes, resident_bytes,
    return_code_pages,
};
use crate::load::Survey;
use crate::member::{Assignment, Member};

const MIB: u64 = 1 << 20;
/// The worker, the executor's code, the least buffers of the mesh, the queues of the store, and about 2 MiB for TLS.
const BASE_BYTES: u64 = 32 * MIB;
const THREAD_BYTES: u64 = Footprint::THREAD_BYTES;
/// What a thread holds while it reads from a bucket: a request's worth of each column, and its pages.
const BUCKET_READER_BYTES: u64 = 32 * MIB;
/// With fewer, 100 ms to the first byte leave a core's 100 MB/s idle.
const BUCKET_READERS_A_THREAD: u64 = 4;
/// The mesh may take this share of the memory that a stage leaves over. Larger buffers let it overlap more.
const LINK_SHARE_OF_SPARE: u64 = 16;
/// What the same work holds differs between runs, with the order in which frames come and the holes that they leave in the
/// heap. This share of the limit is for that, and for the survey and the heads of states, which a survivor keeps.
const RECOVERY_SHARE_OF_LIMIT: u64 = 32;
const LEAST_MESSAGE_BYTES: u64 = 8 * MIB;
/// A builder's working memory for each edge or listed vertex of its partition, at worst; weights take two more copies.
const BUILDER_BYTES: u64 = 76;

/// For each vertex of a job that settles: up to two entries in the queue.
const QUEUE_BYTES: u64 = 24;

/// A thread holds a message for each slot of a stripe this many times: in the totals, in a tray, and in entries and a frame that
/// grow by doubling. [`THREAD_BYTES`] has room for that only with messages of eight bytes.
const STRIPE_COPIES: u64 = 6;

/// A thread's working memory for each request of the shard that it computes, at worst.
const REQUEST_MERGING_BYTES: u64 = 72;

/// Every worker keeps each hub's id and its place in an index, and handles its degree and its message.
const HUB_BYTES: u64 = 96;

pub fn threads(resources: &Resources) -> u64 {
    Footprint::threads_used(resources.memory_bytes, resources.threads)
}

#[derive(Clone, Copy, Default)]
pub struct Budget {
    limit_bytes: u64,
    /// What has been taken off the worker's limit to give `limit_bytes`.
    margin_bytes: u64,
    threads: u64,
    weight_bytes: u64,
    combine: bool,
    /// Known once the graph is built.
    pub settles: bool,
    reads_edges: bool,
    requests: bool,
    snapshots: bool,
    /// For each vertex, until superstep 0 is over.
    initial_bytes: u64,
    /// Whether snapshots or results go to a bucket.
    uploads: bool,
    value_bytes: u64,
    message_bytes: u64,
    /// As of the start of the stage.
    pub stranded: Stranded,
}

/// States that belong on scratch, and are in memory because it has no room for them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stranded {
    /// The messages that wait in this member's own.
    pub own_bytes: u64,
    /// Those that it holds for others.
    pub copy_bytes: u64,
}

impl Stranded {
    /// Returns what they leave of a stage's `spare_bytes`. Copies that do not fit must be shed, and their owners go without.
    fn leave_of(self, spare_bytes: u64, shed_copies: impl FnOnce()) -> Result<u64> {
        let spare_bytes = spare_bytes.checked_sub(self.own_bytes).ok_or_else(no_room_for_messages)?;
        Ok(spare_bytes.checked_sub(self.copy_bytes).unwrap_or_else(|| {
            shed_copies();
            spare_bytes
        }))
    }
}

/// Whoever has sent the states still has them, so another worker can take them up.
pub fn no_room_for_messages() -> Error {
    Error::Trouble(Trouble::Unfit(
        "the messages of a checkpoint fit neither its scratch disk nor its memory; make room, or give it another --scratch".into(),
    ))
}

/// What a survey leaves room for.
pub struct LoadingRoom {
    /// For each thread of the shuffle.
    pub router_bytes: usize,
    /// What all routers together take beyond the least, which leaves that much less for the edges that come in.
    pub lent_bytes: u64,
    /// How many partitions can be built at once.
    pub builders: usize,
}

/// What a plan leaves room for.
pub struct Room {
    pub message_bytes: usize,
    /// How many parts of the output can go to a bucket at once.
    pub uploads: usize,
    /// Or what it would take.
    pub for_index: Result<(), Footprint>,
    pub bin_bytes: u64,
    /// This is the job's, unless that is `auto` and any member lacks the memory for it.
    pub compression: Compression,
    pub replicas: ReplicaRoom,
}

/// What is left for checkpoints on the peers. They need none of it, since copies can go to scratch.
#[derive(Clone, Copy, Default)]
pub struct ReplicaRoom {
    pub copy_bytes: u64,
    /// Whether two more snapshots fit than the two that every member has room for.
    pub has_spare_snapshots: bool,
    bytes: u64,
}

/// Of some partitions together.
#[derive(Clone, Copy, Default)]
struct Sizes {
    partitions: u64,
    partition_bytes: u64,
    vertices: u64,
    edges: u64,
    rows: u64,
    hub_rows: u64,
    inflow_slots: u64,
    /// This grows with the number of blocks times the number of stripes. It is unknown before the plan.
    span_bytes: u64,
    /// The slots, inwards and outwards, whose last message is kept for compression. Unknown before the plan.
    coded_slots: u64,
    /// Of a job that settles: the targets of edges that leave a district, and the messages that can come
    /// in by others' exits. Unknown before the plan.
    exits: u64,
    arrivals: u64,
    /// Of the whole graph.
    hubs: u64,
}

impl Budget {
    pub fn new(
        resources: &Resources,
        spec: &JobSpec,
        traits: &Traits,
        combine: bool,
        uploads: bool,
    ) -> Budget {
        Budget {
            limit_bytes: resources.memory_bytes,
            margin_bytes: 0,
            threads: threads(resources),
            weight_bytes: if traits.weights == Weights::Ignored { 0 } else { 8 },
            combine,
            settles: false,
            reads_edges: traits.edges == Edges::Own,
            requests: traits.requests,
            snapshots: spec.checkpoint_every != Some(0),
            initial_bytes: if spec.input.initial.is_some() { InitialValues::VERTEX_BYTES } else { 0 },
            uploads,
            value_bytes: traits.value_bytes,
            message_bytes: traits.message_bytes,
            stranded: Stranded::default(),
        }
    }

    /// For a job that loads a graph with its weights, and computes nothing.
    pub fn for_preparing(resources: &Resources, uploads: bool) -> Budget {
        Budget {
            limit_bytes: resources.memory_bytes,
            threads: threads(resources),
            weight_bytes: 8,
            uploads,
            ..Budget::default()
        }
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

    /// At the start of an attempt. The last one's plan and state have been freed, and the next are much the same size, so
    /// the allocator keeps their pages if it can: returning them and faulting them in again takes as long as planning.
    pub fn begin_attempt(&self) {
        self.return_freed_memory_unless_room_for(resident_bytes());
    }

    /// Between supersteps. Each attempt's threads leave freed memory in other arenas, which adds up over many recoveries.
    pub fn stop_keeping_freed_memory_near_limit(&self) {
        if BASE_BYTES + resident_bytes() + self.limit_bytes / RECOVERY_SHARE_OF_LIMIT > self.limit_bytes {
            never_keep_freed_memory();
        }
    }

    /// The limit must hold even if none of the freed pages can be used for these `bytes`. [`BASE_BYTES`] has room for the code of
    /// one stage, and not for that of all the stages before.
    fn return_freed_memory_unless_room_for(&self, bytes: u64) {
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

    /// What is free while the computation stands still, short of what its threads need to go on.
    pub fn reserve_bytes(&self) -> u64 {
        free_eagerly();
        self.limit_bytes.saturating_sub(BASE_BYTES + self.threads * THREAD_BYTES + private_resident_bytes())
    }

    pub fn free_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(BASE_BYTES + resident_bytes())
    }

    /// How many partitions fit at once, with all that computing on them takes.
    pub fn capacity(&self, footprint: Footprint) -> usize {
        (self.limit_bytes.saturating_sub(footprint.fixed_bytes) / footprint.partition_bytes.max(1)) as usize
    }

    /// For work whose needs depend on the graph's shape, and so are asked for bit by bit: whether so many
    /// more bytes are free just now, and if not, what to ask the coordinator for.
    pub(super) fn room_for(&self, assignment: &Assignment, bytes: u64) -> Result<(), Footprint> {
        let Some(all_bytes) = self.excess_with(bytes) else { return Ok(()) };
        // The coordinator compares the need with the worker's whole limit.
        let all_bytes = all_bytes + self.margin_bytes;
        // A quarter more, as later steps may want more still.
        let partition_bytes = all_bytes.div_ceil(assignment.partitions().count() as u64) * 5 / 4;
        Err(Footprint { fixed_bytes: self.fixed_bytes(), partition_bytes })
    }

    /// As [`Self::room_for`], for a decoder, whose need no other deal of the partitions would lower. The error is the
    /// limit that would do.
    pub(super) fn room_to_decode(&self, bytes: u64) -> Result<(), u64> {
        self.excess_with(bytes).map_or(Ok(()), |all_bytes| Err(self.fixed_bytes() + all_bytes))
    }

    /// What the process would hold with so many more `bytes`, if that is too much.
    fn excess_with(&self, bytes: u64) -> Option<u64> {
        let excess = || {
            Some(private_resident_bytes() + bytes).filter(|all| self.fixed_bytes() + all > self.limit_bytes)
        };
        excess().and_then(|_| {
            free_eagerly();
            excess()
        })
    }

    fn fixed_bytes(&self) -> u64 {
        BASE_BYTES + self.threads * THREAD_BYTES
    }

    /// As [`Self::room_for`], for work that the job cannot do without.
    pub fn admit_more(&self, assignment: &Assignment, bytes: u64) -> Result<()> {
        self.room_for(assignment, bytes).map_err(|need| Error::Trouble(Trouble::OutOfMemory(need)))
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// As [`Self::admit_more`], when every thread may be about to take as much.
    pub fn admit_on_each_thread(&self, assignment: &Assignment, bytes: u64) -> Result<()> {
        self.admit_more(assignment, bytes * self.threads)
    }

    /// Rows and slots are not known yet, and are taken to be as few as in a web crawl.
    fn estimate(&self, assignment: &Assignment, cuts: &Cuts) -> Sizes {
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

    /// Before reading this member's partitions from a prepared graph, where they take so many bytes
    /// without their weights.
    pub fn admit_prepared(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        unweighted_bytes: u64,
    ) -> Result<()> {
        let sizes = self.estimate(assignment, &survey.cuts);
        let sizes = Sizes { partition_bytes: unweighted_bytes + sizes.edges * self.weight_bytes, ..sizes };
        self.admit(assignment, self.computing(sizes, self.needs_index())).map(drop)
    }

    /// Before the shuffle.
    pub fn admit_surveyed(&self, assignment: &Assignment, survey: &Survey) -> Result<LoadingRoom> {
        let (cuts, owned) = (&survey.cuts, assignment.partitions().count() as u64);
        let sizes = self.estimate(assignment, cuts);
        let computing = self.computing(sizes, self.needs_index());
        let largest = cuts.edges().iter().chain(cuts.vertices()).max().expect("there is a partition");
        let builder_bytes = (largest * (BUILDER_BYTES + 2 * self.weight_bytes)).max(1);
        let chunk_bytes = survey.chunk_bytes / cuts.partitions() as u64;
        let (least_router_bytes, most_router_bytes) = Router::heap_bytes(cuts).into_inner();
        let (least_router_bytes, most_router_bytes) = (least_router_bytes as u64, most_router_bytes as u64);
        let thread_bytes = THREAD_BYTES.max(2 * least_router_bytes);
        // A tenth more, as the cuts come from a sample.
        let loading = Footprint {
            fixed_bytes: BASE_BYTES + self.threads * thread_bytes + builder_bytes + sizes.hubs * HUB_BYTES,
            partition_bytes: chunk_bytes.max(sizes.partition_bytes / owned) / 10 * 11,
        };
        self.admit(assignment, std::cmp::max_by_key(loading, computing, |&it| need_bytes(it, owned)))?;
        let spare_bytes = self.beside_stranded(assignment, self.limit_bytes - need_bytes(loading, owned))?;
        let spare_bytes = lend_to_links(assignment, spare_bytes);
        // No builder is at work during the shuffle, but the tables of a renumbering are still held. Routers get half
        // of what is free, and the other half is for edges that take more bytes than in the spools.
        let free_bytes = (builder_bytes + spare_bytes).saturating_sub(private_resident_bytes());
        let more_bytes = (free_bytes / 2 / self.threads).min(most_router_bytes - least_router_bytes);
        Ok(LoadingRoom {
            router_bytes: (least_router_bytes + more_bytes) as usize,
            lent_bytes: more_bytes * self.threads,
            builders: 1 + (spare_bytes / builder_bytes) as usize,
        })
    }

    /// For this member's edges as they travel: before a fine sample, which is large only if they are,
    /// and during the shuffle, in case they are far from what the sample promised. Routers hold `lent_bytes`.
    pub fn admit_chunks(&self, assignment: &Assignment, bytes: u64, lent_bytes: u64) -> Result<()> {
        let fixed_bytes = BASE_BYTES + self.threads * THREAD_BYTES + lent_bytes;
        if fixed_bytes + bytes <= self.limit_bytes {
            return Ok(());
        }
        let partition_bytes = bytes / assignment.partitions().count() as u64 * 2;
        self.admit(assignment, Footprint { fixed_bytes, partition_bytes }).map(drop)
    }

    /// Before the plan, taking this member to receive a value for most of its rows.
    /// Gives the working memory that the plan may use.
    pub fn admit_built<'a>(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: impl Iterator<Item = &'a Partition>,
    ) -> Result<u64> {
        let mut sizes = Sizes::of(&survey.cuts, partitions);
        sizes.vertices = own_sum(assignment, survey.cuts.vertices());
        sizes.inflow_slots = (sizes.rows * 2 / 3).min(sizes.vertices * assignment.mesh.members() as u64);
        if assignment.mesh.routes().combines_for_others(assignment.mesh.rank()) {
            // It takes as many in as a relay, and its own relays have combined some.
            sizes.inflow_slots += sizes.inflow_slots / 2;
        }
        let spare_bytes = self.admit(assignment, self.computing(sizes, self.needs_index()))?;
        // Values and messages do not exist yet.
        Ok(spare_bytes
            + self.threads * THREAD_BYTES
            + sizes.vertices * (self.value_bytes + self.message_bytes))
    }

    /// Before the first superstep. All members call this together.
    pub fn admit_planned(&self, assignment: &Assignment, plan: &Plan, wanted: Compression) -> Result<Room> {
        let sizes = Sizes::of(&plan.cuts, plan.shards.iter().map(|shard| &*shard.partition));
        let sizes = Sizes { vertices: plan.own_vertices(), inflow_slots: plan.inflow_slots(), ..sizes };
        let sizes = Sizes { exits: plan.most_exits(), arrivals: plan.arrivals, ..sizes };
        let sizes = Sizes { span_bytes: span_bytes(plan), ..sizes };
        let (mesh, routes) = (&assignment.mesh, assignment.mesh.routes());
        let coded_slots = plan.slots_shared_with(|peer| wanted.may_code(routes, mesh.rank(), peer));
        // Each thread also holds a plain copy of the parcel that it codes, which is for one partition.
        let largest_parcel = plan.cuts.vertices().iter().copied().max().unwrap_or(0).min(coded_slots);
        let coded = Sizes { coded_slots: coded_slots + self.threads * largest_parcel, ..sizes };
        let needed = if wanted.when == Compress::Always { coded } else { sizes };
        self.admit(assignment, self.computing(needed, self.needs_index()))?;

        let spare_with = |sizes: Sizes, indexed| {
            self.limit_bytes.checked_sub(need_bytes(self.computing(sizes, indexed), sizes.partitions))
        };
        // A program may turn out to need the index, so compression that is optional never takes its place.
        let indexed = spare_with(needed, true).is_some();
        let fits = spare_with(coded, indexed).is_some();
        if !fits && !routes.is_one_machine() {
            tracing::warn!(
                "this worker lacks the memory to compress values, so no worker does in this attempt"
            );
        }
        let all_fit = wanted.when != Compress::Auto || mesh.all_reduce(fits, |a, b| a && b)?;
        let (sizes, compression) = if all_fit { (coded, wanted) } else { (needed, Compression::NONE) };
        let spare_bytes = spare_with(sizes, indexed).expect("these sizes were found to fit");
        let spare_bytes = self.beside_stranded(assignment, spare_bytes)?;
        let for_index = if indexed { Ok(()) } else { Err(self.computing(needed, true)) };
        // Bins leave at least half to the links and the messages, which lose more by having too little.
        let bin_bytes = useful_bin_bytes(plan, self.message_bytes, spare_bytes / 2);
        let snapshot_bytes = sizes.vertices * (self.value_bytes + self.message_bytes);
        let replicas = self.room_for_replicas(self.limit_bytes - spare_bytes, snapshot_bytes);
        // The quarter that is held back is for what the allocator cannot reuse.
        let spare_bytes = lend_to_links(assignment, spare_bytes - bin_bytes - replicas.bytes) / 4 * 3;
        Ok(Room {
            message_bytes: (LEAST_MESSAGE_BYTES + spare_bytes) as usize,
            uploads: 1 + (spare_bytes / BUCKET_WRITER_BYTES) as usize,
            for_index,
            bin_bytes,
            compression,
            replicas,
        })
    }

    /// Before a member that has had this `footprint` takes up its partitions of a new attempt, which may be more.
    pub fn room_for_replicas_after(&self, assignment: &Assignment, footprint: Footprint) -> ReplicaRoom {
        self.room_for_replicas(need_bytes(footprint, assignment.partitions().count() as u64), 0)
    }

    /// Replicas get memory only where there is plenty: no more than the job needs, and half of what twice that leaves.
    fn room_for_replicas(&self, need_bytes: u64, snapshot_bytes: u64) -> ReplicaRoom {
        let bytes = need_bytes.min(self.limit_bytes.saturating_sub(2 * need_bytes) / 2);
        match bytes.checked_sub(2 * snapshot_bytes) {
            Some(copy_bytes) => ReplicaRoom { copy_bytes, has_spare_snapshots: bytes > 0, bytes },
            None => ReplicaRoom { copy_bytes: bytes, has_spare_snapshots: false, bytes },
        }
    }

    fn needs_index(&self) -> bool {
        !self.combine || self.settles || self.reads_edges
    }

    fn computing(&self, sizes: Sizes, indexed: bool) -> Footprint {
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
            + sizes.span_bytes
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
        }
    }

    /// Gives the bytes left over.
    fn admit(&self, assignment: &Assignment, footprint: Footprint) -> Result<u64> {
        assignment.report(|progress| progress.own.footprint = Some(footprint));
        let spare =
            self.limit_bytes.checked_sub(need_bytes(footprint, assignment.partitions().count() as u64));
        let spare = spare.ok_or(Error::Trouble(Trouble::OutOfMemory(footprint)))?;
        let spare = self.beside_stranded(assignment, spare)?;
        self.return_freed_memory_unless_room_for(self.limit_bytes - spare);
        Ok(lend_to_links(assignment, spare))
    }

    fn beside_stranded(&self, assignment: &Assignment, spare_bytes: u64) -> Result<u64> {
        self.stranded.leave_of(spare_bytes, || assignment.drive(Member::shed_copies))
    }
}

/// Returns what is left of `spare_bytes` once the mesh has had its share.
pub fn lend_to_links(assignment: &Assignment, spare_bytes: u64) -> u64 {
    spare_bytes - assignment.mesh.lend_memory(spare_bytes / LINK_SHARE_OF_SPARE)
}

/// Of this member's partitions.
fn own_sum(assignment: &Assignment, by_partition: &[u64]) -> u64 {
    assignment.partitions().map(|partition| by_partition[partition.index()]).sum()
}

fn need_bytes(footprint: Footprint, partitions: u64) -> u64 {
    footprint.fixed_bytes + partitions * footprint.partition_bytes
}

impl Sizes {
    fn of<'a>(cuts: &Cuts, partitions: impl IntoIterator<Item = &'a Partition>) -> Sizes {
        let mut sizes = Sizes { hubs: cuts.hubs().ids().len() as u64, ..Sizes::default() };
        for partition in partitions {
            sizes.partitions += 1;
            // The strings for the output are fetched while the runs are still held.
            sizes.partition_bytes += (partition.heap_bytes() + partition.strings.heap_bytes()) as u64;
            sizes.edges += partition.edges();
            sizes.rows += partition.rows();
            sizes.hub_rows += partition.hub_rows();
        }
        sizes
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::time::Duration;

    use lockstep_net::Mesh;
    use lockstep_protocol::{Exchange, Rank};

    use super::*;
    use crate::member::fixture;
    use crate::strings::{self, Table};

    #[test]
    fn a_stage_that_is_short_of_memory_does_not_keep_the_pages_of_the_binary_that_earlier_ones_used() {
        // No other test uses anything near its middle.
        static CONSTANTS: [u8; 5 << 20] = [7; 5 << 20];
        let middle = &std::hint::black_box(&CONSTANTS)[CONSTANTS.len() / 2];
        // SAFETY: the call only reads a setting.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let is_resident = || {
            let (page, mut entry) = (&raw const *middle as usize / page_bytes, [0; 8]);
            let pages = std::fs::File::open("/proc/self/pagemap").unwrap();
            pages.read_exact_at(&mut entry, 8 * page as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        assert!(*std::hint::black_box(middle) == 7 && is_resident());
        Budget { limit_bytes: BASE_BYTES, ..Budget::default() }.begin_attempt();
        assert!(!is_resident() && *std::hint::black_box(middle) == 7);
    }

    #[test]
    fn optional_work_that_only_just_fits_is_refused_if_a_checkpoint_would_make_it_necessary() {
        // Beside these sizes, what the other tests hold does not matter.
        let (limit_bytes, bytes) = (1000 << 30, 990 << 30);
        let fits = |budget: Budget| budget.excess_with(bytes).is_none();
        let budget = Budget { limit_bytes, threads: 1, snapshots: true, ..Budget::default() };
        assert!(fits(budget) && !fits(budget.with_margin_for_recovery()));
        assert!(fits(Budget { snapshots: false, ..budget }.with_margin_for_recovery()));
    }

    #[test]
    fn string_ids_that_only_just_fit_are_refused_before_there_is_a_checkpoint_to_lose() {
        let sort_within = |budget: Budget| {
            let mesh = Mesh::on_loopback(1, Exchange::Direct, Duration::from_secs(60)).unwrap().remove(0);
            let (line, plan) = fixture::job_on([Rank(0); 2]);
            let strings_of = |_| {
                let mut table = Table::default();
                table.number_of(b"page");
                Ok(table.into_sorted())
            };
            strings::sort(&Assignment::new(plan, mesh, line), &budget, &[0], 1, &strings_of).map(drop)
        };
        // Beside what so many threads take, what the other tests hold does not matter.
        let budget =
            Budget { limit_bytes: 1000 << 30, threads: 100_000, snapshots: true, ..Budget::default() };
        sort_within(Budget { snapshots: false, ..budget }).unwrap();
        let Err(Error::Trouble(Trouble::OutOfMemory(need))) = sort_within(budget) else {
            panic!("the sort left no margin");
        };
        assert!(budget.capacity(need) < 2, "by {need:?}, the worker has room");
    }

    #[test]
    fn states_that_scratch_refuses_take_what_is_spare_and_copies_go_if_that_is_too_little() {
        let left_of = |spare_bytes| {
            let mut are_shed = false;
            let left = Stranded { own_bytes: 10, copy_bytes: 30 }.leave_of(spare_bytes, || are_shed = true);
            left.ok().map(|left| (left, are_shed))
        };
        assert_eq!([50, 39, 9].map(left_of), [Some((10, false)), Some((29, true)), None]);
    }
}
