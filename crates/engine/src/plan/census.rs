//! What a plan knows of the whole graph, and the check that all members have parts of the same one.

use std::collections::BTreeSet;

use lockstep_graph::Renumbering;
use lockstep_net::Mesh;
use lockstep_protocol::PartitionId;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Shard};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Census {
    pub vertices: u64,
    pub edges: u64,
    /// This is the first partition that has a vertex.
    pub first_occupied: Option<PartitionId>,
}

/// The ways in which some partitions' vertices are numbered.
pub(super) type Renumberings = BTreeSet<Option<Renumbering>>;

impl Census {
    /// All members call this together. The same round [checks](check_renumberings) their renumberings.
    pub fn take(mesh: &Mesh, shards: &[Shard]) -> Result<Census> {
        let own = Census {
            vertices: shards.iter().map(|shard| shard.ids.len() as u64).sum(),
            edges: shards.iter().map(|shard| shard.edges).sum(),
            first_occupied: shards.iter().find(|shard| !shard.ids.is_empty()).map(|shard| shard.id),
        };
        let renumberings = Renumberings::from_iter(shards.iter().map(|shard| shard.partition.renumbering()));
        let (all, renumberings) =
            mesh.all_reduce((own, renumberings), |a, b| (a.0.merge(b.0), &a.1 | &b.1))?;
        check_renumberings(&renumberings).map(|()| all)
    }

    fn merge(self, other: Census) -> Census {
        Census {
            vertices: self.vertices + other.vertices,
            edges: self.edges + other.edges,
            first_occupied: self.first_occupied.into_iter().chain(other.first_occupied).min(),
        }
    }
}

/// All partitions must be of one renumbering, since otherwise there would be wrong answers and no other sign.
pub(super) fn check_renumberings(of_all: &Renumberings) -> Result<()> {
    match of_all.len() {
        0 | 1 => Ok(()),
        _ => Err(Error::broken("the partitions' vertices are not all numbered in the same way")),
    }
}
