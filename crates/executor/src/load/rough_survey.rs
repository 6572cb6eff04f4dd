//! A survey that only serves a refusal's advice, and so may come from a part of the input or from other ids.

use std::cell::Cell;
use std::sync::Arc;

use lockstep_engine::{Error, Result};
use lockstep_graph::{Partitioning, Resample, Sample};
use lockstep_protocol::Layout;

use super::read::Spools;
use super::survey::{Members, Survey, in_edge_skew};
use crate::member::Assignment;
use crate::memory::Budget;
use crate::storage::failure;

/// A member's sample, with the stride at which those of all members stand for the whole input.
pub struct RoughSample {
    pub sample: Sample,
    pub stride: u64,
    pub chunk_bytes: u64,
}

impl RoughSample {
    /// Also returns the most hubs that a finer sample could find. All members call this together.
    pub fn survey(
        &self,
        assignment: &Assignment,
        budget: &Budget,
        layout: Layout,
        spools: &Spools,
    ) -> Result<(Survey, u64)> {
        let has_lesser_hubs = Cell::new(false);
        let resample: Resample<Error> = &|_| {
            has_lesser_hubs.set(true);
            Ok(Sample::default())
        };
        let (members, partitions) = (Members(&assignment.mesh), assignment.plan.owners.len() as u32);
        let resample = layout.split_hubs.then_some(resample);
        let partitioning = if budget.contracts {
            let edges =
                assignment.mesh.all_reduce(self.sample.edges.len() as u64 * self.stride, |a, b| a + b)?;
            Partitioning::by_vertices(&members, &self.sample, self.stride, partitions, edges)?
        } else {
            Partitioning::choose(&members, &self.sample, self.stride, partitions, resample)?
        };
        let ids = assignment.mesh.all_reduce(spools.input().ids_seen(), |a, b| a.merge(b))?;
        let hubs = partitioning.most_lesser_hubs() * u64::from(has_lesser_hubs.get());
        let survey = Survey {
            in_edge_skew: in_edge_skew(assignment, budget, &partitioning, &self.sample)?,
            partitioning: Arc::new(partitioning),
            chunk_bytes: self.chunk_bytes,
            renumbering: None,
            method: None,
            subgraph: Default::default(),
            ids: ids.decide().map_err(failure::of_input)?,
            input_digest: 0,
            edges: None,
            leaving_fraction: 1.0,
        };
        Ok((survey, hubs))
    }
}
