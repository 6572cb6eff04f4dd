//! Admits the plan and the supersteps, and divides what they leave over.
//!
//! That goes first to an index of edges by sender, without which quiet supersteps are slower, then to the histories that
//! compress values, then to the bins that speed up busy supersteps, and then to addressed messages, which can go to disk.

use lockstep_engine::{Compression, PagedPartition, Plan, PlanRoom, Result, wave_rows};
use lockstep_protocol::{Compress, Footprint};
use lockstep_store::BUCKET_WRITER_BYTES;

use super::budget::{MIB, THREAD_BYTES};
use super::need::{LEAST_MESSAGE_BYTES, Sizes, own_sum};
use super::{Budget, lend_to_links};
use crate::load::Survey;
use crate::member::Assignment;

/// What a plan leaves room for.
pub struct Room {
    pub message_bytes: usize,
    /// How many parts of the output can go to a bucket at once.
    pub uploads: usize,
    /// Or what it would take.
    pub for_index: Result<(), Footprint>,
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

impl Budget {
    /// Before the plan, taking this member to receive a value for most of its rows.
    /// Gives the working memory that the plan may use.
    pub fn admit_built<'a>(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        partitions: impl Iterator<Item = &'a PagedPartition>,
    ) -> Result<PlanRoom> {
        let mut sizes = Sizes::of(&survey.cuts, partitions);
        sizes.vertices = own_sum(assignment, survey.cuts.vertices());
        sizes.inflow_slots = (sizes.rows * 2 / 3).min(sizes.vertices * assignment.mesh.members() as u64);
        if assignment.mesh.routes().combines_for_others(assignment.mesh.rank()) {
            // It takes as many in as a relay, and its own relays have combined some.
            sizes.inflow_slots += sizes.inflow_slots / 2;
        }
        let spare_bytes = self.admit(assignment, &[self.computing(sizes, self.needs_index())])?;
        // Values and messages do not exist yet.
        let working_bytes = spare_bytes / 2
            + self.threads * THREAD_BYTES
            + sizes.vertices * (self.value_bytes + self.message_bytes);
        self.pager.allow(self.paged_bytes(sizes) + spare_bytes / 2)?;
        Ok(PlanRoom {
            pager: self.pager.clone(),
            working_bytes,
            wave_rows: wave_rows(self.pager.allowance_bytes(), self.message_bytes),
        })
    }

    /// Before the first superstep. All members call this together.
    pub fn admit_planned(&self, assignment: &Assignment, plan: &Plan, wanted: Compression) -> Result<Room> {
        let sizes = Sizes::of(&plan.cuts, plan.shards.iter().map(|shard| &*shard.partition));
        let sizes = Sizes { vertices: plan.own_vertices(), inflow_slots: plan.inflow_slots(), ..sizes };
        let sizes = Sizes { exits: plan.most_exits(), arrivals: plan.arrivals, ..sizes };
        let (mesh, routes) = (&assignment.mesh, assignment.mesh.routes());
        let coded_slots = plan.slots_shared_with(|peer| wanted.may_code(routes, mesh.rank(), peer));
        // Each thread also holds a plain copy of the parcel that it codes, which is for one partition.
        let largest_parcel = plan.cuts.vertices().iter().copied().max().unwrap_or(0).min(coded_slots);
        let coded = Sizes { coded_slots: coded_slots + self.threads * largest_parcel, ..sizes };
        let needed = if wanted.when == Compress::Always { coded } else { sizes };
        self.admit(assignment, &[self.computing(needed, self.needs_index())])?;

        let spare_with = |sizes: Sizes, indexed| {
            self.limit_bytes.checked_sub(self.computing(sizes, indexed).memory_bytes(sizes.partitions))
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
        // The tape's edges and the bins leave at least half to the links and the messages, which lose more by having too little.
        let useful_bytes =
            sizes.edges * (2 + self.weight_bytes) + sizes.rows * (20 + self.message_bytes) + 16 * MIB;
        let tape_bytes = useful_bytes.min(spare_bytes / 2);
        self.pager.allow(self.paged_bytes(sizes) + tape_bytes)?;
        let snapshot_bytes = sizes.vertices * (self.value_bytes + self.message_bytes);
        let replicas = self.room_for_replicas(self.limit_bytes - spare_bytes, snapshot_bytes);
        // The quarter that is held back is for what the allocator cannot reuse.
        let spare_bytes = lend_to_links(assignment, spare_bytes - tape_bytes - replicas.bytes) / 4 * 3;
        Ok(Room {
            message_bytes: (LEAST_MESSAGE_BYTES + spare_bytes) as usize,
            uploads: 1 + (spare_bytes / BUCKET_WRITER_BYTES) as usize,
            for_index,
            compression,
            replicas,
        })
    }

    /// Before a member that has had this `footprint` takes up its partitions of a new attempt, which may be more.
    pub fn room_for_replicas_after(&self, assignment: &Assignment, footprint: Footprint) -> ReplicaRoom {
        self.room_for_replicas(footprint.memory_bytes(assignment.partitions().count() as u64), 0)
    }

    /// Replicas get memory only where there is plenty: no more than the job needs, and half of what twice that leaves.
    fn room_for_replicas(&self, need_bytes: u64, snapshot_bytes: u64) -> ReplicaRoom {
        let bytes = need_bytes.min(self.limit_bytes.saturating_sub(2 * need_bytes) / 2);
        match bytes.checked_sub(2 * snapshot_bytes) {
            Some(copy_bytes) => ReplicaRoom { copy_bytes, has_spare_snapshots: bytes > 0, bytes },
            None => ReplicaRoom { copy_bytes: bytes, has_spare_snapshots: false, bytes },
        }
    }
}
