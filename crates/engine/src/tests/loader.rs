//! Loads a changed graph the plain way: every member builds all of it, and keeps its own partitions.

use std::sync::Arc;

use lockstep_graph::{Alone, Chunk};
use lockstep_net::Mesh;
use lockstep_protocol::{PartitionId, Rank};

use crate::{
    Admitted, ChangedGraph, Compression, EdgeLog, GraphLoader, PagedPartition, Plan, PlanRoom, ProgramInfo,
    Result,
};

pub struct PlainLoader {
    pub program_info: ProgramInfo,
    pub owners: Vec<Rank>,
    pub room: PlanRoom,
    pub combine: bool,
    pub compression: Compression,
}

impl GraphLoader for PlainLoader {
    fn admit_working_memory(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn load(&self, mesh: &Mesh, logs: Vec<EdgeLog>, _: u64) -> Result<ChangedGraph> {
        let (mut own, mut graph) = (Vec::new(), Chunk::default());
        for log in logs {
            log.replay(&mut |chunk| {
                chunk.put(&mut own);
                Ok(())
            })?;
        }
        let mut all = &mesh.all_gather(own)?.concat()[..];
        while !all.is_empty() {
            graph.take_more(&mut all).unwrap();
        }
        let partitioning =
            Arc::new(Alone::cut(&graph, 1, self.owners.len() as u32, self.program_info.allows_split_hubs()));
        let mut partitions = Vec::new();
        let built = Alone::build_merging(&graph, &partitioning, self.program_info.parallel_edges.merger());
        for (id, partition) in (0..).map(PartitionId).zip(built) {
            if self.owners[id.index()] == mesh.rank() {
                partitions
                    .push((id, Arc::new(PagedPartition::new(partition, &partitioning, &self.room.pager)?)));
            }
        }
        Ok(ChangedGraph { partitioning, partitions })
    }

    fn plan(&self, mesh: &Mesh, graph: ChangedGraph, _: u64) -> Result<Admitted> {
        let plan = Plan::agree(
            mesh,
            graph.partitioning,
            self.owners.clone(),
            graph.partitions,
            self.combine,
            &self.room,
        )?;
        Ok(Admitted { plan: Arc::new(plan), compression: self.compression, has_memory_for_index: true })
    }

    fn admit_results(&self, _: &Plan) -> Result<()> {
        Ok(())
    }
}
