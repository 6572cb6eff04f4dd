//! The routes that a job asks for. Every member has all of them.

use lockstep_net::Mesh;
use lockstep_program::{VertexId, split_mix};
use lockstep_protocol::PartitionId;
use serde::{Deserialize, Serialize};

use crate::{InitialValues, Plan, Result, Shard, bits, parallel_map};

/// A renumbered shard is scanned for ids, through a filter of so many bits for each.
const FILTER_BITS_AN_ID: usize = 16;

/// One end of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    pub(super) partition: PartitionId,
    /// Its index in that partition's shard.
    pub(super) vertex: u32,
    pub(super) id: VertexId,
}

#[derive(Default)]
pub struct Query {
    /// They ascend as the user's ids do. A search is known by its source's index here.
    pub(super) sources: Vec<End>,
    targets: Targets,
}

/// Each list ascends.
#[derive(Default)]
enum Targets {
    #[default]
    All,
    Same(Vec<End>),
    /// Search `s` has the ends from `bounds[s]` to `bounds[s + 1]`.
    Own {
        bounds: Vec<usize>,
        ends: Vec<End>,
    },
}

impl End {
    /// An end takes no more than this while a query is made, with its copies in frames.
    pub const MOST_BYTES: u64 = 4 * size_of::<End>() as u64;

    fn at(shard: &Shard, vertex: u32) -> End {
        End { partition: shard.id, vertex, id: shard.original_ids().get(vertex as usize) }
    }

    /// Finds those of the ascending `ids` that are vertices, in the same order. All members call this together.
    fn locate(mesh: &Mesh, plan: &Plan, ids: &[VertexId]) -> Result<Vec<End>> {
        let filter_bits = (ids.len() * FILTER_BITS_AN_ID).next_power_of_two();
        let (mut filter, bit_of) = (bits::none(filter_bits), |id| split_mix(id) as usize & (filter_bits - 1));
        ids.iter().for_each(|&id| bits::insert(&mut filter, bit_of(id)));
        let own = parallel_map(plan.shards.iter().filter(|it| !it.ids.is_empty()), |(), shard| {
            let vertices: Vec<usize> = if shard.partition.renumbering().is_some() {
                let is_asked = |id| bits::contains(&filter, bit_of(id)) && ids.binary_search(&id).is_ok();
                shard.original_ids().iter().enumerate().filter(|it| is_asked(it.1)).map(|it| it.0).collect()
            } else {
                let (least, most) = (shard.ids.get(0), shard.ids.get(shard.ids.len() - 1));
                let within =
                    ids[ids.partition_point(|&id| id < least)..].iter().take_while(|&&id| id <= most);
                within.filter_map(|&id| shard.ids.find(0, id)).collect()
            };
            Ok(Vec::from_iter(vertices.into_iter().map(|vertex| End::at(shard, vertex as u32))))
        })?;
        let mut all = mesh.all_gather(own.concat())?.concat();
        all.sort_unstable_by_key(|end| end.id);
        Ok(all)
    }
}

impl Query {
    /// Takes the same `pairs` of a source and a target on all members. The inner error has the ids that are no vertices.
    pub fn of_pairs(
        mesh: &Mesh,
        plan: &Plan,
        mut pairs: Vec<[VertexId; 2]>,
    ) -> Result<Result<Query, Vec<VertexId>>> {
        pairs.sort_unstable_by_key(|&[source, target]| (plan.signedness.sort_key(source), target));
        pairs.dedup();
        let mut ids = pairs.concat();
        ids.sort_unstable();
        ids.dedup();
        let found = End::locate(mesh, plan, &ids)?;
        let place_of = |id| found.binary_search_by_key(&id, |end| end.id);
        ids.retain(|&id| place_of(id).is_err());
        if !ids.is_empty() {
            return Ok(Err(ids));
        }
        let end_of = |id| found[place_of(id).expect("none is missing")];
        let (mut sources, mut bounds, mut ends) = (Vec::new(), vec![0], Vec::with_capacity(pairs.len()));
        for of_source in pairs.chunk_by(|one, other| one[0] == other[0]) {
            sources.push(end_of(of_source[0][0]));
            ends.extend(of_source.iter().map(|pair| end_of(pair[1])));
            ends[bounds[bounds.len() - 1]..].sort_unstable();
            bounds.push(ends.len());
        }
        Ok(Ok(Query { sources, targets: Targets::Own { bounds, ends } }))
    }

    /// Leads from the seeds in the `tables` and the `named` vertices to all targets, or else to all vertices.
    pub fn of_each_source(
        mesh: &Mesh,
        plan: &Plan,
        tables: &InitialValues,
        named: &[VertexId],
        has_targets: bool,
    ) -> Result<Query> {
        let seeds = plan.shards.iter().zip(&tables.seeds);
        let seeds = seeds.flat_map(|(shard, seeds)| seeds.iter().map(|seed| End::at(shard, seed.0)));
        let targets = plan.shards.iter().zip(&tables.targets);
        let targets = targets.flat_map(|(shard, all)| all.iter().map(|&vertex| End::at(shard, vertex)));
        let (seeds, targets): (Vec<_>, Vec<_>) =
            mesh.all_gather((Vec::from_iter(seeds), Vec::from_iter(targets)))?.into_iter().unzip();
        let (mut sources, mut targets) = (seeds.concat(), targets.concat());
        if !named.is_empty() {
            sources.extend(End::locate(mesh, plan, named)?);
        }
        sources.sort_unstable_by_key(|end| plan.signedness.sort_key(end.id));
        sources.dedup();
        targets.sort_unstable();
        Ok(Query { sources, targets: if has_targets { Targets::Same(targets) } else { Targets::All } })
    }

    /// Returns `None` if all vertices are its targets.
    pub(super) fn targets_of(&self, search: usize) -> Option<&[End]> {
        match &self.targets {
            Targets::All => None,
            Targets::Same(ends) => Some(ends),
            Targets::Own { bounds, ends } => Some(&ends[bounds[search]..bounds[search + 1]]),
        }
    }

    /// Returns how many rows this member would write if all routes existed.
    pub(super) fn own_rows(&self, plan: &Plan) -> u64 {
        let own = |ends: &[End]| ends.iter().filter(|it| plan.shard_index(it.partition).is_some()).count();
        match &self.targets {
            Targets::All => plan.own_vertices().saturating_mul(self.sources.len() as u64),
            Targets::Same(ends) => (own(ends) as u64).saturating_mul(self.sources.len() as u64),
            Targets::Own { ends, .. } => own(ends) as u64,
        }
    }

    /// It depends only on the ids of the routes' ends.
    pub(super) fn digest(&self) -> u64 {
        let sum = |seed: u64, ends: &[End]| {
            ends.iter()
                .fold(split_mix(seed), |sum, end| sum.wrapping_add(split_mix(split_mix(seed) ^ end.id)))
        };
        let of_targets = match &self.targets {
            Targets::All => 0,
            Targets::Same(ends) => sum(1, ends),
            Targets::Own { bounds, ends } => (2..)
                .zip(bounds.windows(2))
                .fold(0, |all: u64, (seed, it)| all.wrapping_add(sum(seed, &ends[it[0]..it[1]]))),
        };
        sum(0, &self.sources).wrapping_add(of_targets)
    }
}
