//! Admits the stages of a job that contracts its graph. Only the vertices must fit, since links and requests wait in pages.

use lockstep_engine::{CONTRACTION_VERTEX_BYTES, Compression, Counts, Links, Plan, Result};
use lockstep_protocol::Footprint;
use lockstep_store::BUCKET_WRITER_BYTES;

use super::budget::{LEAST_PAGE_BYTES, MIB};
use super::estimate::Estimate;
use super::{Budget, Room};
use crate::load::Survey;
use crate::member::Assignment;

/// This is for the pages that are being filled, and for the last links, which every member gets.
const EXCHANGE_BYTES: u64 = 8 * MIB;
/// This share of the pages' memory is held back, since the holes that they leave in the heap are too small for arrays.
const HOLES_SHARE: u64 = 4;

/// What a survey leaves room for.
pub struct ContractingRoom {
    /// Each thread contracts the input in a table of this size.
    pub table_bytes: u64,
    /// How many threads can find the vertices of a partition each.
    pub numberers: usize,
}

impl Budget {
    /// Returns what contracting the input needs, and what the supersteps and the writing need.
    pub(super) fn contraction(&self, counts: Counts) -> [Footprint; 2] {
        let in_memory = |working_bytes: u64, share_bytes: u64| {
            let partition_bytes = LEAST_PAGE_BYTES + share_bytes / counts.partitions;
            Footprint::in_memory(self.fixed_bytes() + EXCHANGE_BYTES + working_bytes, partition_bytes)
        };
        let vertex_bytes = CONTRACTION_VERTEX_BYTES + self.value_bytes;
        let state_bytes = counts.resident_bytes + counts.vertices * vertex_bytes;
        // Each thread, and the one that saves the vertices, may hold a copy of one partition's state or responses.
        let copy_bytes = (self.threads + 1) * counts.largest_partition_vertices * vertex_bytes;
        let upload_bytes = state_bytes.min(BUCKET_WRITER_BYTES) * u64::from(self.uploads);
        [
            in_memory(numbering_bytes(counts), counts.resident_bytes),
            in_memory(copy_bytes + upload_bytes, state_bytes + self.decoding_bytes(counts)),
        ]
        .map(|stage| Footprint { page_bytes: counts.partition_bytes / counts.partitions, ..stage })
    }

    /// Admits contracting the input, and sets the pager's allowance for that. This member's partitions will keep
    /// `string_bytes` of string ids.
    pub fn admit_contracting(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        string_bytes: u64,
    ) -> Result<ContractingRoom> {
        let estimate = self.with_links(self.estimate_from_survey(assignment, survey, string_bytes));
        let [loading, computing] = self.contraction(estimate.low);
        let mut spare = self.admit(assignment, survey, estimate, loading, &[computing])?;
        spare.deduct(self.unpaged_bytes());
        let all_threads = self.threads * assignment.mesh.members() as u64;
        let least_bytes = numbering_bytes(estimate.low).max(1);
        let working_bytes = least_bytes + spare.free_bytes / 2;
        let table_bytes =
            Links::most_table_bytes(&survey.partitioning, all_threads).min(working_bytes / self.threads);
        let numberers = (working_bytes / least_bytes).min(self.threads);
        spare.take((self.threads * table_bytes).max(numberers * least_bytes) - least_bytes);
        spare.take(spare.free_bytes / HOLES_SHARE);
        self.pager.allow(spare.for_pages())?;
        Ok(ContractingRoom { table_bytes, numberers: numberers as usize })
    }

    /// Admits the supersteps, and sets the pager's allowance for them.
    pub fn admit_contracted(&self, assignment: &Assignment, survey: &Survey, plan: &Plan) -> Result<Room> {
        // The strings for the output are fetched while the runs are still held.
        let string_bytes: u64 = plan.shards.iter().map(|it| it.partition.strings.heap_bytes() as u64).sum();
        let counts = Counts::of_plan(plan);
        let low = Counts { resident_bytes: counts.resident_bytes + string_bytes, ..counts };
        let high = self.estimate_from_survey(assignment, survey, 2 * string_bytes).high;
        let estimate = self.with_links(Estimate { low, high });
        let [_, computing] = self.contraction(estimate.low);
        let mut spare = self.admit(assignment, survey, estimate, computing, &[])?;
        spare.take(spare.free_bytes / HOLES_SHARE);
        self.pager.allow(spare.for_pages())?;
        Ok(Room {
            message_bytes: 0,
            most_shared_bytes: 0,
            uploads: 1 + (spare.free_bytes / 2 / BUCKET_WRITER_BYTES) as usize,
            for_index: true,
            for_log: false,
            compression: Compression::NONE,
            replicas: Default::default(),
        })
    }

    /// Counts links and requests in place of laid-out edges. Each vertex has a link at least, and each edge two at most.
    pub(super) fn with_links(&self, Estimate { low, high }: Estimate) -> Estimate {
        const LEAST_LINK_BYTES: u64 = 4;
        const ID_BYTES: u64 = 8;
        let most_bytes = high.edges * 4 * ID_BYTES + high.vertices * (3 * ID_BYTES + self.value_bytes);
        Estimate {
            low: Counts { partition_bytes: low.vertices * LEAST_LINK_BYTES, ..low },
            high: Counts { partition_bytes: most_bytes, ..high },
        }
    }
}

fn numbering_bytes(counts: Counts) -> u64 {
    let vertices = counts.largest_partition_vertices;
    Links::numbering_bytes(vertices, vertices + 2 * counts.edges / counts.partitions)
}
