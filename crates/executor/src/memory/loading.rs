//! Admits the stages of loading.
//!
//! Loading needs working memory for routing edges and for building one partition, and none that grows with a worker's share of
//! the graph. The edges that arrive wait in pages.

use lockstep_engine::{Counts, Error, Result};
use lockstep_graph::Router;
use lockstep_protocol::{FailureReason, Footprint};

use super::Budget;
use super::admission::refuse;
use super::estimate::{Estimate, MOST_EDGES_A_ROW, hub_degree_bytes};
use super::need::bins;
use super::pool::POOL;
use super::system;
use crate::load::Survey;
use crate::member::Assignment;

/// A sampled edge takes this much while the members sort their samples, at worst.
const SAMPLED_EDGE_BYTES: u64 = 64;
/// Few graphs need more memory than this for an edge.
const AMPLE_MEMORY_BYTES_AN_EDGE: u64 = 16;
/// Few need more than this in memory and scratch space together, even with hashed ids and weights.
const AMPLE_BYTES_AN_EDGE: u64 = 64;

/// The pool may hand out this share of the limit. Its free pages are of no use to small allocations, which need the rest.
const POOL_SHARE_OF_LIMIT: u64 = 2;

/// What a survey leaves room for.
pub struct LoadingRoom {
    /// Each thread of the shuffle has a router of this size.
    pub router_bytes: usize,
    /// The edges that arrive for a partition are gathered in pages of this size.
    pub page_bytes: usize,
    /// How many partitions can be built at once.
    pub builders: usize,
}

impl Budget {
    /// Admits reading this member's partitions from a prepared graph, where they take so many bytes without their weights.
    /// The `string_bytes` among those cannot go to scratch.
    pub fn admit_prepared(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        unweighted_bytes: u64,
        string_bytes: u64,
    ) -> Result<()> {
        let Estimate { low, high } = self.estimate_from_survey(assignment, survey, string_bytes);
        let low = Counts {
            partition_bytes: unweighted_bytes - string_bytes + low.edges * self.weight_bytes,
            ..low
        };
        // The buffers from which strings are decoded take no more than the copies that the output will need.
        let computing = self.computing(Counts { resident_bytes: low.resident_bytes + string_bytes, ..low });
        let planning = self.planning(&survey.partitioning, low);
        let spare = self.admit(assignment, survey, Estimate { low, high }, planning, &[computing])?;
        self.pager.allow(self.pager.allowance_bytes().min(spare.for_pages()))
    }

    /// As [`Self::room_for`], for a sample of so many edges.
    pub fn room_for_sample(&self, assignment: &Assignment, sampled_edges: u64) -> Result<(), Footprint> {
        self.room_for(assignment, sampled_edges * SAMPLED_EDGE_BYTES)
    }

    /// Refuses a job for the `need` of the sample that would have found its lesser hubs. The `survey` was made without that.
    pub fn refuse_sample(&self, assignment: &Assignment, survey: &Survey, need: Footprint) -> Error {
        let enough = self.foresee(assignment, survey, survey.partitioning.most_lesser_hubs(), 0);
        Error::FailureReason(FailureReason::OutOfMemory(need.in_doubt_up_to(enough)))
    }

    /// Whether a share of so many `edges` is so sure to fit that its load need not be held up for a count.
    pub fn is_ample_for(&self, edges: u64) -> bool {
        let room_bytes =
            self.limit_bytes.saturating_sub(self.fixed_bytes()).saturating_add(self.scratch_bytes);
        edges <= (self.limit_bytes / AMPLE_MEMORY_BYTES_AN_EDGE).min(room_bytes / AMPLE_BYTES_AN_EDGE)
    }

    /// Has large arrays come from the [pool](super::pool), if a share of so many `edges` is sure to fit. An interpreter could not use
    /// its pages.
    pub fn open_pool_for(&self, edges: u64) {
        if self.is_ample_for(edges) && !self.is_interpreted {
            system::open_pool((self.limit_bytes / POOL_SHARE_OF_LIMIT) as usize);
        }
    }

    /// Touches the memory for the partitions and the plan of a share of so many `edges`, by the low estimate. Its `sources` may have been
    /// counted once in each file, so no more are taken for vertices than there are rows.
    pub fn touch_ahead_for(&self, assignment: &Assignment, edges: u64, sources: u64) {
        if self.computes && !self.contracts {
            let vertices = sources.min(edges / MOST_EDGES_A_ROW);
            let need = self.engine_need(self.least_counts(assignment, edges, vertices));
            POOL.touch_ahead(need.all_page_bytes as usize);
        }
    }

    /// Returns what this member needs, unless it has room for its share of a part of the input with these totals.
    pub fn room_for_part(
        &self,
        assignment: &Assignment,
        edges: u64,
        vertices: u64,
        chunk_bytes: u64,
    ) -> Result<(), Footprint> {
        let counts = self.least_even_share(assignment, edges, vertices);
        if self.contracts {
            return self
                .room_for_stages(assignment, self.contraction(self.with_links(Estimate::exact(counts)).low));
        }
        let page_bytes = self.loading_page_bytes(counts, chunk_bytes / assignment.plan.owners.len() as u64);
        let builder_bytes = self.builder_bytes_for(counts.edges / counts.partitions);
        let loading = Footprint { page_bytes, ..Footprint::in_memory(self.fixed_bytes() + builder_bytes, 0) };
        let stages = [loading, self.planning_with(builder_bytes, counts), self.computing(counts)];
        self.room_for_stages(assignment, stages.map(|stage| self.with_margin(assignment, counts, stage)))
    }

    /// Refuses a job for the `need` of a part of its input. The `survey` is extrapolated to the whole.
    pub fn refuse_part(&self, assignment: &Assignment, survey: &Survey, hubs: u64, need: Footprint) -> Error {
        refuse(assignment, need.in_doubt_up_to(self.foresee(assignment, survey, hubs, 0)))
    }

    /// Notes the size of the largest table of string ids and that of all, which are in so many `copies` while they are sorted.
    pub fn foresee_sorting(&self, assignment: &Assignment, largest_bytes: u64, all_bytes: u64, copies: f64) {
        let mut foreseen = self.foreseen.lock();
        foreseen.string_table_bytes = largest_bytes;
        foreseen.spooled_string_bytes = all_bytes;
        foreseen.sorting_page_bytes =
            (all_bytes as f64 * copies) as u64 / assignment.plan.owners.len() as u64;
    }

    /// Returns what is enough by a `survey` that may have missed so many `hubs`. Any later refusal advises that too.
    pub fn foresee(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        hubs: u64,
        string_bytes: u64,
    ) -> Footprint {
        let estimate = self.estimate_from_survey(assignment, survey, string_bytes);
        let high = if self.contracts { self.with_links(estimate).high } else { estimate.high };
        let hubs = high.hubs.max(hubs);
        let resident_bytes =
            high.resident_bytes + hub_degree_bytes(Counts { hubs: hubs - high.hubs, ..high });
        let enough = self.enough(assignment, survey, Counts { hubs, resident_bytes, ..high });
        self.foreseen.lock().enough = enough;
        self.advise_at_scratch_limit(assignment, Footprint::in_memory(self.fixed_bytes(), 0), enough);
        enough
    }

    /// Admits the shuffle and the build, and sets the pager's allowance for both. It refuses a job now that a later stage would
    /// refuse, as far as the survey tells. This member's partitions will keep `string_bytes` of string ids.
    pub fn admit_surveyed(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        string_bytes: u64,
    ) -> Result<LoadingRoom> {
        let (partitioning, estimate) =
            (&survey.partitioning, self.estimate_from_survey(assignment, survey, string_bytes));
        let later = [self.planning(partitioning, estimate.low), self.computing(estimate.low)];
        let loading = self.loading(assignment, survey, estimate.low);
        let mut spare = self.admit(assignment, survey, estimate, loading, &later)?;
        // Such things as the tables of a renumbering are still held.
        spare.deduct(self.unpaged_bytes());
        spare.pin(self.for_replay(spare.for_pages()));

        let (builder_bytes, bins) = (self.builder_bytes(partitioning), bins(assignment, partitioning));
        let least_bytes = builder_bytes.max(Budget::least_shuffle_bytes(assignment, partitioning));
        let working_bytes = least_bytes + spare.for_working();
        let builders = (working_bytes / builder_bytes).min(self.threads);
        let page_bytes = (self.page_bytes(bins as usize) as u64).min(working_bytes / bins);
        let (least_router_bytes, most_router_bytes) = Router::heap_bytes(partitioning).into_inner();
        let more_router_bytes = ((working_bytes - bins * page_bytes) / self.threads)
            .min((most_router_bytes - least_router_bytes) as u64);
        let used_bytes = (builders * builder_bytes).max(bins * page_bytes + self.threads * more_router_bytes);
        spare.take(used_bytes.saturating_sub(least_bytes));
        self.pager.allow(spare.for_pages())?;
        Ok(LoadingRoom {
            router_bytes: least_router_bytes + more_router_bytes as usize,
            page_bytes: page_bytes as usize,
            builders: builders as usize,
        })
    }
}
