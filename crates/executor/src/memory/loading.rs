//! Admits the stages of loading.
//!
//! Loading needs working memory for routing edges and for building one partition, and none that grows with a worker's share of
//! the graph. The edges that arrive wait in pages.

use lockstep_engine::Result;
use lockstep_graph::{Cuts, Router};
use lockstep_protocol::Footprint;

use super::budget::{BASE_BYTES, LEAST_PAGE_BYTES, THREAD_BYTES};
use super::need::{HUB_BYTES, Sizes};
use super::{Budget, lend_to_links};
use crate::load::Survey;
use crate::member::Assignment;

/// A builder's working memory for each edge or listed vertex of its partition, at worst; weights take two more copies.
const BUILDER_BYTES: u64 = 76;

/// A sampled edge takes this much while the members sort their samples, at worst.
const SAMPLED_EDGE_BYTES: u64 = 64;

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
        self.admit(assignment, &[self.computing(sizes, self.needs_index())]).map(drop)
    }

    /// Returns the memory that a sample of so many edges takes.
    pub fn sample_bytes(sampled_edges: u64) -> u64 {
        sampled_edges * SAMPLED_EDGE_BYTES
    }

    /// Admits the shuffle and the build, and sets the pager's allowance for both. It refuses a job now that a later stage would
    /// refuse, as far as the survey tells.
    pub fn admit_surveyed(&self, assignment: &Assignment, survey: &Survey) -> Result<LoadingRoom> {
        let (cuts, owned) = (&survey.cuts, assignment.partitions().count() as u64);
        let sizes = self.estimate(assignment, cuts);
        let (least_router_bytes, most_router_bytes) = Router::heap_bytes(cuts).into_inner();
        let (least_router_bytes, most_router_bytes) = (least_router_bytes as u64, most_router_bytes as u64);
        let thread_bytes = THREAD_BYTES.max(2 * least_router_bytes);
        let base_bytes = BASE_BYTES + self.threads * thread_bytes + sizes.hubs * HUB_BYTES;
        let (builder_bytes, bins) = (self.builder_bytes(cuts), bins(assignment, cuts));
        // No builder is at work during the shuffle, so the two stages share this.
        let least_working_bytes = builder_bytes.max(Budget::least_shuffle_bytes(assignment, cuts));
        // A tenth more, as the cuts come from a sample.
        let loading = Footprint {
            page_bytes: survey.chunk_bytes / cuts.partitions() as u64,
            ..Footprint::in_memory(base_bytes + least_working_bytes, sizes.partition_bytes / owned / 10 * 11)
        };
        let computing = self.computing(sizes, self.needs_index());
        self.admit(assignment, &[loading, computing])?;

        let spare_bytes = self.beside_stranded(assignment, self.limit_bytes - loading.memory_bytes(owned))?;
        // Such things as the tables of a renumbering are still held.
        let spare_bytes = lend_to_links(assignment, spare_bytes).saturating_sub(self.unpaged_bytes());
        // Working memory gets what the pages leave, or else half.
        let more_bytes = spare_bytes.saturating_sub(owned * loading.page_bytes).max(spare_bytes / 2);
        let builders = (1 + more_bytes / builder_bytes).min(self.threads);
        let working_bytes = least_working_bytes + more_bytes;
        let page_bytes = (self.page_bytes(bins as usize) as u64).min(working_bytes / bins);
        let more_router_bytes =
            ((working_bytes - bins * page_bytes) / self.threads).min(most_router_bytes - least_router_bytes);
        let used_bytes = (builders * builder_bytes).max(bins * page_bytes + self.threads * more_router_bytes);
        self.pager.allow(least_working_bytes + spare_bytes - used_bytes)?;
        Ok(LoadingRoom {
            router_bytes: (least_router_bytes + more_router_bytes) as usize,
            page_bytes: page_bytes as usize,
            builders: builders as usize,
        })
    }

    /// Returns the least that the edges which arrive in a shuffle take.
    pub fn least_shuffle_bytes(assignment: &Assignment, cuts: &Cuts) -> u64 {
        bins(assignment, cuts) * LEAST_PAGE_BYTES
    }

    fn builder_bytes(&self, cuts: &Cuts) -> u64 {
        let largest = cuts.edges().iter().chain(cuts.vertices()).max().expect("there is a partition");
        (largest * (BUILDER_BYTES + 2 * self.weight_bytes)).max(1)
    }
}

/// Returns the number of this member's [bins](lockstep_graph::Bin).
fn bins(assignment: &Assignment, cuts: &Cuts) -> u64 {
    assignment.partitions().count() as u64 * if cuts.hubs().ids().is_empty() { 1 } else { 2 }
}
