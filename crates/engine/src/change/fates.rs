//! What a change makes of each vertex. The groups are the connected components of the contracted pairs, and are found by the
//! same code as those of `wcc`.

use std::sync::Arc;

use lockstep_graph::Partition;
use lockstep_net::Mesh;
use lockstep_program::{Column, ComponentProgram, Max, Min, Parameters, Rows, Signedness, VertexId};
use parking_lot::Mutex;

use crate::change_log::ChangeLog;
use crate::{
    Error, Exchange, Links, PagedPartition, Plan, Result, Settings, bits, erase_component_program,
    parallel_map,
};

/// The fates of one shard's vertices.
pub(super) struct Fates {
    /// This has the smallest id in each vertex's group.
    pub groups: Vec<u64>,
    /// This has a bit for each vertex, which is set if its group leaves the graph.
    pub removed: Vec<u64>,
}

impl Fates {
    /// Returns the vertex of the new graph that takes over the edges and messages of an old one.
    #[inline]
    pub fn heir(&self, vertex: usize) -> Option<u64> {
        (!bits::contains(&self.removed, vertex)).then(|| self.groups[vertex])
    }

    /// A pair with an id that is no vertex gives the error `unknown`. All members call this together.
    pub fn agree(
        mesh: &Mesh,
        plan: &Plan,
        logs: &[ChangeLog],
        settings: Settings,
        unknown: &(dyn Fn(u64) -> Error + Sync),
    ) -> Result<Vec<Fates>> {
        let mut fates = parallel_map(plan.shards.iter().zip(logs), |(), (shard, log)| {
            let mut removed = bits::none(shard.ids.len());
            let vertices = shard.find_all(log.removed_vertices.iter().copied()).expect("they were called");
            vertices.into_iter().for_each(|vertex| bits::insert(&mut removed, vertex as usize));
            Ok(Fates { groups: shard.ids.iter().collect(), removed })
        })?;
        if !mesh.all_reduce(logs.iter().any(|log| log.contracted_pairs.items > 0), |a, b| a || b)? {
            return Ok(fates);
        }

        let (queue, wanted) = (Mutex::new(logs.iter()), vec![true; plan.owners.len()]);
        let links = Links::from_input(Exchange::on(mesh, plan), &wanted, 0, &|contract| {
            std::iter::from_fn(|| queue.lock().next())
                .try_for_each(|log| log.contracted_pairs.replay(contract))
        })?;
        let paired = parallel_map(plan.shards.iter().enumerate(), |memory, (nth, shard)| {
            let partition = Partition::without_edges(links.vertices(nth, memory)?);
            Ok((shard.id, Arc::new(PagedPartition::new(partition, &plan.partitioning, &plan.pager)?)))
        })?;
        let paired = Arc::new(Plan::agree_on_listed(
            mesh,
            plan.partitioning.clone(),
            plan.owners.clone(),
            paired,
            &plan.pager,
        )?);
        let mut removed = Vec::from_iter(logs.iter().flat_map(|log| log.removed_vertices.iter().copied()));
        removed.sort_unstable();
        let program = erase_component_program(Groups { ids: plan.signedness, removed });
        let mut components = program.start(paired.clone(), Settings { links, ..settings })?;
        while !components.position().finished {
            components.step(mesh, &|| false)?;
        }

        parallel_map(fates.iter_mut().enumerate(), |(), (nth, fates)| {
            let (ids, mut vertex) = (&paired.shards[nth].ids, 0);
            let columns = components.results(nth, 0..ids.len()).columns;
            let [(_, Column::U64(groups)), (_, Column::U64(removed))] = &columns[..] else {
                unreachable!("these are the columns of `Groups`")
            };
            for ((id, &group), &is_removed) in ids.iter().zip(groups).zip(removed) {
                vertex = plan.shards[nth].ids.find(vertex, id).ok_or_else(|| unknown(id))?;
                fates.groups[vertex] = group;
                if is_removed == 1 {
                    bits::insert(&mut fates.removed, vertex);
                }
            }
            Ok(())
        })?;
        Ok(fates)
    }
}

/// Finds each group's smallest id, and whether any of its members is removed.
struct Groups {
    ids: Signedness,
    /// These are this member's, ascending.
    removed: Vec<u64>,
}

impl ComponentProgram for Groups {
    type Fold = (Min<u64>, Max<u64>);

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Groups { ids: parameters.signedness(), removed: Vec::new() })
    }

    fn item(&self, id: VertexId) -> (u64, u64) {
        (self.ids.sort_key(id), self.removed.binary_search(&id).is_ok().into())
    }

    fn rows(&self, folds: &[(u64, u64)]) -> Rows {
        let (groups, removed) = folds.iter().map(|&(key, removed)| (self.ids.sort_key(key), removed)).unzip();
        Rows {
            vertices: None,
            columns: vec![("group", Column::U64(groups)), ("removed", Column::U64(removed))],
        }
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["group"]
    }
}
