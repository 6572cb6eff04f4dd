//! A plan for an attempt that resumes from the final checkpoint, and so only writes the results.
//!
//! It needs no slots, but only each partition's vertices. Those never change, so a member remembers them from its last
//! plan, and only the edges that lead into the partitions that have a new owner are looked at.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::{Cuts, Packed, Partition, Renumbering};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};

use super::{Slots, exchange_slots};
use crate::slots::rows::Piece;
use crate::slots::stripe::Placement;
use crate::{Plan, Result, Shard, parallel_map_on};

/// The vertices of some partitions, as an earlier plan of the same job found them.
#[derive(Default)]
pub struct KnownVertices(BTreeMap<(PartitionId, Option<Renumbering>), Arc<Packed>>);

impl KnownVertices {
    fn of(&self, id: PartitionId, partition: &Partition) -> Option<&Arc<Packed>> {
        self.0.get(&(id, partition.renumbering()))
    }
}

impl Plan {
    pub fn known_vertices(&self) -> KnownVertices {
        let entry = |shard: &Shard| ((shard.id, shard.partition.renumbering()), shard.ids.clone());
        KnownVertices(self.shards.iter().map(entry).collect())
    }

    /// As [`Self::agree`], for a computation that will be restored at its end and run no superstep.
    pub fn agree_on_vertices(
        mesh: &Mesh,
        cuts: Arc<Cuts>,
        owners: Vec<Rank>,
        partitions: Vec<(PartitionId, Arc<Partition>)>,
        known: &KnownVertices,
        working_bytes: u64,
    ) -> Result<Plan> {
        let unknown = partitions.iter().filter(|(id, partition)| known.of(*id, partition).is_none());
        let mut unknown: Vec<PartitionId> =
            mesh.all_reduce(unknown.map(|&(id, _)| id).collect(), |a, b| [a, b].concat())?;
        unknown.sort_by_key(|&id| (cuts.start_of(id), cuts.end_of(id).is_none(), cuts.end_of(id)));

        let own: Vec<&Partition> = partitions.iter().map(|(_, partition)| &**partition).collect();
        let placement =
            Placement { own: &own, cuts: &cuts, owners: &owners, rank: mesh.rank(), routes: mesh.routes() };
        let rows = rows_into(&placement, &unknown);
        let Slots { mut lists, .. } = exchange_slots(mesh, &placement, rows, false, working_bytes)?;

        let with_lists =
            |(id, partition)| (id, partition, lists.remove(&(mesh.rank(), id)).unwrap_or_default());
        let partitions = Vec::from_iter(partitions.into_iter().map(with_lists));
        let named_ids =
            partitions.iter().map(|(_, partition, lists)| super::named_ids(partition, &[], lists));
        let threads = super::threads_for(working_bytes, named_ids);
        let unused_degrees = vec![0; cuts.hubs().ids().len()];
        let shards = parallel_map_on(threads, partitions, |memory, (id, partition, lists)| {
            let ids = match known.of(id, &partition) {
                Some(ids) => ids.clone(),
                None => {
                    Shard::new(id, partition.clone(), Vec::new(), lists, (&cuts, &unused_degrees), memory).ids
                }
            };
            Ok(Shard::of_vertices(id, partition, ids))
        })?;
        Plan::of_shards(mesh, cuts, owners, shards)
    }
}

/// Returns the member's rows whose targets lie in these `partitions`, which are in the order of their ids.
fn rows_into(placement: &Placement, partitions: &[PartitionId]) -> Vec<Piece> {
    let (cuts, mut found) = (placement.cuts, Vec::new());
    let runs = Vec::from_iter(partitions.chunk_by(|&a, &b| cuts.end_of(a) == Some(cuts.start_of(b))));
    for piece in placement.all_rows() {
        let block = placement.block(&piece);
        for run in &runs {
            let (_, rest) = block.split(piece.rows, cuts.start_of(run[0]));
            let rows = cuts.end_of(run[run.len() - 1]).map_or(rest, |end| block.split(rest, end).0);
            found.extend((!rows.range().is_empty()).then_some(Piece { rows, ..piece }));
        }
    }
    found
}
