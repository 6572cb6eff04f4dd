//! Keeps [fragments](crate::fragments) of a graph with new ids on the peers. To build
//! one partition of such a graph again, all members would renumber all of it, or sort all of its strings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use lockstep_engine::{PagedPartition, Result};
use lockstep_graph::Partition;
use lockstep_protocol::{PartitionId, Rank, SavedFile};
use lockstep_recovery::GraphCosts;
use lockstep_recovery::inventory::{self, Inventory};
use xxhash_rust::xxh3::xxh3_64;

use super::renumber::Keeping;
use super::{Loader, Merging, Partitions, Survey};
use crate::fragments::{Protection, Sent, Subject};
use crate::member::{Assignment, Event};
use crate::save;

/// Any store gives a graph back in a moment if its spools took less than this.
const SMALL_GRAPH_BYTES: u64 = 256 << 20;

impl Loader {
    /// The fragments of a large graph stay even when the store has it, for as long as scratch has the room. A store that shares the
    /// workers' machines or links is slowest just after a loss.
    pub(super) fn drop_small_fragments(&self) {
        if self.survey.as_ref().is_none_or(|it| it.chunk_bytes < SMALL_GRAPH_BYTES) && self.fragments.clear()
        {
            tracing::info!("this worker has dropped its fragments of the graph");
        }
    }

    /// All members call this together, each with all of its `partitions`.
    pub fn protect(&self, assignment: &Assignment, partitions: &Partitions) -> Result<()> {
        let Some(protection) = self.protection(assignment, self.survey()) else { return Ok(()) };
        let is_saved = |id| assignment.plan.graph.iter().any(|file| file.partitions.contains(&id));
        if assignment.mesh.all_reduce(assignment.partitions().all(is_saved), |a, b| a && b)? {
            return Ok(());
        }
        let sizes = Vec::from_iter(partitions.iter().map(|(id, it)| (*id, it.bytes() as u64)));
        let by_id = BTreeMap::from_iter(partitions.iter().cloned());
        let put = |id, bytes: &mut Vec<u8>| {
            bytes.reserve(by_id[&id].bytes());
            by_id[&id].load().map(|partition| partition.put_compact(bytes))
        };
        let begun = Instant::now();
        // A spool saves the reading of one split, and the fragments the whole load.
        let evict = || {
            let has_evicted = self.evictor.evict_spool();
            if has_evicted {
                tracing::info!("a spool has given way to fragments of the graph");
            }
            has_evicted
        };
        let Sent { coded, repaired, bytes } = protection.protect(&sizes, &put, &evict)?;
        if bytes > 0 && assignment.mesh.rank() == Rank(0) {
            let seconds = begun.elapsed().as_secs_f64();
            tracing::info!(
                coded,
                repaired,
                bytes,
                seconds,
                "the workers have sent each other fragments of the graph"
            );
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
        let keep = |id, partition| {
            assignment.tell(Event::PartitionBuilt(id, Arc::new(partition)));
            id
        };
        if let Some(decoded) = self.decode_missing(assignment, &inventories, keep)? {
            let decoded = assignment.mesh.all_gather(decoded)?;
            for (inventory, decoded) in inventories.iter_mut().zip(decoded) {
                inventory.missing.retain(|id| !decoded.contains(id));
            }
            if inventory::is_complete(&inventories) {
                // A new member learns what a build would take, since that decides when it saves its partitions.
                let GraphCosts { rebuilding, shuffling, .. } = inventory::graph_costs(&inventories);
                self.finished.clear();
                return Ok(Event::Built { rebuilding, shuffling });
            }
        }
        let built = self.build_missing(assignment, &inventories)?;
        self.distrusts_fragments = false;
        Ok(built)
    }

    /// Returns those of the `missing` partitions that the saved `files` have. Fragments come first, since the store may be busy with
    /// the rest of the graph, or have lost a server too. All members call this together.
    pub(super) fn decode_or_read(
        &mut self,
        assignment: &Assignment,
        mut missing: Vec<PartitionId>,
        mut files: Vec<SavedFile>,
    ) -> Result<Vec<(PartitionId, PagedPartition)>> {
        let decoded =
            self.decode_missing(assignment, &self.inventories, |id, it| (id, it))?.unwrap_or_default();
        missing.retain(|id| decoded.iter().all(|it| it.0 != *id));
        let is_saved = |id| files.iter().any(|file| file.partitions.contains(&id));
        let (mut saved, unsaved): (Vec<_>, Vec<_>) = decoded.into_iter().partition(|it| is_saved(it.0));
        unsaved.into_iter().for_each(|(id, it)| assignment.tell(Event::PartitionBuilt(id, Arc::new(it))));
        if !saved.is_empty() {
            files.retain(|file| file.partitions.iter().any(|id| missing.contains(id)));
        }
        saved.extend(save::read_graph(
            assignment,
            &self.store,
            &self.budget,
            &missing,
            &files,
            &mut self.survey,
        )?);
        Ok(saved)
    }

    /// Returns what `keep` makes of each partition that this member has decoded, or `None` if the members have no use for fragments.
    fn decode_missing<T: Send>(
        &self,
        assignment: &Assignment,
        inventories: &[Inventory],
        keep: impl Fn(PartitionId, PagedPartition) -> T + Sync,
    ) -> Result<Option<Vec<T>>> {
        // After a failed rebuild, the members load in the memory that the first load had.
        let is_fit = |it: &Inventory| it.numbering == inventories[0].numbering && !it.has_failed_to_rebuild;
        let Some(survey) = self.survey.as_deref().filter(|_| inventories.iter().all(is_fit)) else {
            return Ok(None);
        };
        let Some(protection) = self.protection(assignment, survey) else { return Ok(None) };
        let missing = BTreeSet::from_iter(inventories.iter().flat_map(|it| &it.missing).copied());
        let decoded = protection.recover(&missing, |id, bytes| {
            let is_right =
                |it: &Partition| it.renumbering() == survey.renumbering && !self.distrusts_fragments;
            let partition = Partition::take_compact(&mut &bytes[..]).filter(is_right);
            drop(bytes);
            let Some(partition) = partition else { return Ok(None) };
            Ok(Some(keep(id, self.page(partition, survey)?)))
        })?;
        if !decoded.is_empty() {
            tracing::info!(
                partitions = decoded.len(),
                "this worker has decoded lost partitions of the graph"
            );
        }
        Ok(Some(decoded))
    }

    /// Returns where the search for communities leaves its finished steps, if the job protects anything.
    pub(super) fn keeping<'a>(&'a self, assignment: &'a Assignment, survey: &Survey) -> Option<Keeping<'a>> {
        // The next attempt would need that memory to sort strings, to sieve the input or to find its repeats.
        let input = self.spools.input();
        let is_as_read =
            !input.has_string_ids && input.sieve.is_none() && self.merging() != Merging::BeforeShuffle;
        self.job.spec.saves_anything().then_some(Keeping {
            assignment,
            budget: &self.budget,
            fragments: &self.fragments,
            input: survey.input_digest,
            finished: &self.finished,
            is_caching: is_as_read,
        })
    }

    /// The answer is the same for all members whose surveys have the same numbering. A contracted graph's links are in no partition.
    fn protection<'a>(&'a self, assignment: &'a Assignment, survey: &Survey) -> Option<Protection<'a>> {
        let is_built = !self.uses_prepared && !self.budget.contracts && self.job.spec.prepare.is_none();
        (is_built && self.has_new_ids(survey) && self.job.spec.saves_anything()).then(|| Protection {
            assignment,
            budget: &self.budget,
            fragments: &self.fragments,
            subject: Subject::Graph(xxh3_64(&survey.to_bytes())),
        })
    }
}

#[cfg(test)]
mod tests {
    use lockstep_engine::Error;
    use lockstep_formats::IdsSeen;
    use lockstep_graph::{Alone, Chunk, OriginalIds, Packed, Renumbering};
    use lockstep_program::Weights;
    use lockstep_protocol::{Attempt, Layout};
    use lockstep_store::Store;

    use super::*;
    use crate::load::numbering_of;
    use crate::member::fixture;

    #[test]
    fn a_large_graph_is_decoded_even_once_it_is_saved_but_not_by_a_member_whose_partitions_were_wrong() {
        let graph = Chunk { sources: (0..300).collect(), targets: (1..301).collect(), ..Chunk::default() };
        let (partitioning, renumbering) = (Arc::new(Alone::cut(&graph, 1, 3, false)), Renumbering(7));
        let survey = Arc::new(Survey {
            partitioning: partitioning.clone(),
            chunk_bytes: SMALL_GRAPH_BYTES,
            renumbering: Some(renumbering),
            method: None,
            subgraph: Default::default(),
            ids: IdsSeen::default().decide().unwrap(),
            input_digest: 0,
            edges: None,
            leaving_fraction: 1.0,
            in_edge_skew: 1.0,
        });
        let decoded =
            fixture::attempt(Attempt(1), (&[0, 1, 2], &[0, 1, 2].map(Rank)), |assignment, budget, _| {
                let (rank, store) =
                    (assignment.mesh.rank(), Store::open(std::env::temp_dir().to_str().unwrap()).unwrap());
                let layout =
                    Layout { both_ways: false, split_hubs: false, regions: false, communities: true };
                let mut loader = Loader::new(
                    fixture::job().into(),
                    store,
                    &fixture::resources(),
                    layout,
                    1,
                    Weights::Ignored,
                    *budget,
                );
                loader.survey = Some(survey.clone());
                let mut own = Alone::build(&graph, &partitioning).remove(rank.index());
                own.original_ids = Some(OriginalIds { renumbering, by_vertex: Packed::new(&[5]) });
                let own = vec![(PartitionId(rank.0), Arc::new(loader.page(own, &survey).unwrap()))];
                loader.protect(assignment, &own).unwrap();
                loader.drop_spools();
                if rank == Rank(1) {
                    loader.forget_if_wrong(assignment, &Err(Error::WrongGraph("it has other edges".into())));
                    // The next attempt brings the survey back from a peer.
                    loader.survey = Some(survey.clone());
                }
                let numbering = Some(numbering_of(&survey));
                let lacking =
                    |id| Inventory { numbering, missing: vec![PartitionId(id)], ..Inventory::default() };
                loader.decode_missing(assignment, &[0, 1, 2].map(lacking), |id, _| id.0).unwrap().unwrap()
            });
        assert_eq!(decoded, [vec![0], vec![], vec![2]]);
    }
}
