//! Keeps [fragments](crate::fragments) of a graph with new ids on the peers, for as long as the store lacks any of it. To build
//! one partition of such a graph again, all members would renumber all of it, or sort all of its strings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_engine::Result;
use lockstep_protocol::{PartitionId, Rank};
use lockstep_recovery::GraphCosts;
use lockstep_recovery::inventory::{self, Inventory};
use xxhash_rust::xxh3::xxh3_64;

use super::{Loader, Partitions, Survey};
use crate::fragments::Protection;
use crate::member::{Assignment, Event};

impl Loader {
    /// All members call this together, each with all of its `partitions`.
    pub fn protect(&self, assignment: &Assignment, partitions: &Partitions) -> Result<()> {
        let Some(protection) = self.protection(assignment, self.survey()) else { return Ok(()) };
        let is_saved = |id| assignment.plan.graph.iter().any(|file| file.partitions.contains(&id));
        if assignment.mesh.all_reduce(assignment.partitions().all(is_saved), |a, b| a && b)? {
            return Ok(());
        }
        let sizes = Vec::from_iter(partitions.iter().map(|(id, it)| (*id, it.bytes() as u64)));
        let by_id = BTreeMap::from_iter(partitions.iter().cloned());
        let coded = protection.protect(&sizes, |id, bytes| by_id[&id].put(bytes))?;
        if coded > 0 && assignment.mesh.rank() == Rank(0) {
            tracing::info!(partitions = coded, "the workers have sent each other fragments of the graph");
        }
        Ok(())
    }

    /// Decodes what the members lack from its fragments, and builds whatever they lack then. All members call this together.
    pub(super) fn recover_or_build(
        &mut self,
        assignment: &Assignment,
        inventories: &[Inventory],
    ) -> Result<Event> {
        let mut inventories = inventories.to_vec();
        if let Some(decoded) = self.decode_missing(assignment, &inventories)? {
            let decoded = assignment.mesh.all_gather(decoded)?;
            for (inventory, decoded) in inventories.iter_mut().zip(decoded) {
                inventory.missing.retain(|id| !decoded.contains(id));
            }
            if inventory::is_complete(&inventories) {
                // A new member learns what a build would take, since that decides when it saves its partitions.
                let GraphCosts { rebuilding, shuffling, .. } = inventory::graph_costs(&inventories);
                return Ok(Event::Built { rebuilding, shuffling });
            }
        }
        let built = self.build_missing(assignment, &inventories)?;
        self.distrusts_fragments = false;
        Ok(built)
    }

    /// Returns the partitions that this member has decoded, or `None` if the members have no use for fragments.
    fn decode_missing(
        &self,
        assignment: &Assignment,
        inventories: &[Inventory],
    ) -> Result<Option<Vec<PartitionId>>> {
        // After a failed rebuild, the members load in the memory that the first load had.
        let is_fit = |it: &Inventory| it.numbering == inventories[0].numbering && !it.has_failed_to_rebuild;
        let Some(survey) = self.survey.as_deref().filter(|_| inventories.iter().all(is_fit)) else {
            return Ok(None);
        };
        let Some(protection) = self.protection(assignment, survey) else { return Ok(None) };
        let missing = BTreeSet::from_iter(inventories.iter().flat_map(|it| &it.missing).copied());
        let decoded = protection.recover(&missing, |id, bytes| {
            let partition = survey.take_partition(&bytes).filter(|_| !self.distrusts_fragments);
            drop(bytes);
            let Some(partition) = partition else { return Ok(None) };
            assignment.tell(Event::PartitionBuilt(id, Arc::new(self.page(partition, survey)?)));
            Ok(Some(id))
        })?;
        if !decoded.is_empty() {
            tracing::info!(
                partitions = decoded.len(),
                "this worker has decoded lost partitions of the graph"
            );
        }
        Ok(Some(decoded))
    }

    /// The answer is the same for all members whose surveys have the same numbering. A contracted graph's links are in no partition.
    fn protection<'a>(&'a self, assignment: &'a Assignment, survey: &Survey) -> Option<Protection<'a>> {
        let is_built = !self.uses_prepared && !self.budget.contracts && self.job.spec.prepare.is_none();
        (is_built && self.has_new_ids(survey) && self.job.spec.saves_anything()).then(|| Protection {
            assignment,
            budget: &self.budget,
            fragments: &self.fragments,
            graph: xxh3_64(&survey.to_bytes()),
        })
    }
}
