//! A plan for an attempt that resumes from the final checkpoint, and so only writes the results.
//!
//! It needs no slots, but only each partition's vertices. Those never change, so a member remembers them from its last
//! plan, and only the edges that lead into the partitions that have a new owner are looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_graph::{Cuts, Packed, Renumbering};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};

use super::outline::Placement;
use super::shard::{Finding, Use};
use super::threads::threads_for;
use super::{Slots, exchange_slots};
use crate::{PagedPartition, Pager, Plan, PlanRoom, Result, Shard, parallel_map, parallel_map_on};

/// The vertices of some partitions, as an earlier plan of the same job found them.
#[derive(Default)]
pub struct KnownVertices(BTreeMap<(PartitionId, Option<Renumbering>), Arc<Packed>>);

impl KnownVertices {
    fn of(&self, id: PartitionId, partition: &PagedPartition) -> Option<&Arc<Packed>> {
        self.0.get(&(id, partition.renumbering()))
    }
}

impl Plan {
    pub fn known_vertices(&self) -> KnownVertices {
        let entry = |shard: &Shard| ((shard.id, shard.partition.renumbering()), shard.ids.clone());
        KnownVertices(self.shards.iter().map(entry).collect())
    }

    /// As [`Self::agree`], for a contracted graph. Its partitions list all their vertices, and its `cuts` count its edges.
    pub fn agree_on_listed(
        mesh: &Mesh,
        cuts: Arc<Cuts>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        pager: &Arc<Pager>,
    ) -> Result<Plan> {
        let shards = parallel_map(partitions, |buffer, (id, partition)| {
            let ids = partition.read_table(buffer)?.listed.with_own_bytes();
            Shard::of_vertices(id, partition, Arc::new(ids), pager)
        })?;
        let edges = cuts.edges().iter().sum();
        Ok(Plan { edges, ..Plan::of_shards(mesh, cuts, owners, shards, pager)? })
    }

    /// As [`Self::agree`], for a computation that will be restored at its end and run no superstep.
    pub fn agree_on_vertices(
        mesh: &Mesh,
        cuts: Arc<Cuts>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
        known: &KnownVertices,
        room: &PlanRoom,
    ) -> Result<Plan> {
        let unknown = partitions.iter().filter(|(id, partition)| known.of(*id, partition).is_none());
        let unknown: BTreeSet<PartitionId> =
            mesh.all_reduce(unknown.map(|&(id, _)| id).collect(), |a, b| &a | &b)?;
        let (own, wants) =
            (if unknown.is_empty() { &[] } else { &partitions[..] }, &|_, target| unknown.contains(&target));
        let placement = Placement { mesh, own, cuts: &cuts, owners: &owners, wants };
        let Slots { mut lists, .. } = exchange_slots(&placement, false, room)?;

        let with_lists =
            |(id, partition)| (id, partition, lists.remove(&(mesh.rank(), id)).unwrap_or_default());
        let partitions = Vec::from_iter(partitions.into_iter().map(with_lists));
        let named_ids = partitions.iter().map(|(_, partition, lists)| super::named_ids(partition, lists));
        let threads = threads_for(room.working_bytes, named_ids);
        let hub_degrees = &vec![0; cuts.hubs().ids().len()];
        let finding = Finding { cuts: &cuts, hub_degrees, pager: &room.pager, purpose: Use::OnlyVertices };
        let shards = parallel_map_on(threads, partitions, |memory, (id, partition, lists)| {
            let ids = match known.of(id, &partition) {
                Some(ids) => ids.clone(),
                None => Shard::new(id, partition.clone(), lists, &finding, memory)?.ids,
            };
            Shard::of_vertices(id, partition, ids, &room.pager)
        })?;
        Plan::of_shards(mesh, cuts, owners, shards, &room.pager)
    }
}
