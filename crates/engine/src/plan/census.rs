//! What a plan knows of the whole graph, and the check that all members have parts of the same one.

use std::collections::BTreeSet;

use lockstep_graph::Renumbering;
use lockstep_protocol::PartitionId;
use serde::{Deserialize, Serialize};

use crate::{Error, PagedPartition, Result, Shard};

/// What some shards have together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Census {
    pub vertices: u64,
    pub edges: u64,
    /// This is the first partition that has a vertex.
    pub first_occupied: Option<PartitionId>,
}

/// What some partitions say of themselves. Every attempt gathers it anew, even if it keeps the census.
#[derive(Serialize, Deserialize)]
pub(super) struct Holdings {
    edges: BuiltEdges,
    /// This is there if they were all built from the same input.
    input_digest: Option<u64>,
    /// These are the ways in which their vertices are numbered.
    renumberings: BTreeSet<Option<Renumbering>>,
}

/// The edges that partitions hold, and those that their builders have merged with parallel ones.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BuiltEdges {
    pub held: u64,
    pub merged: u64,
}

impl Census {
    pub fn of(shards: &[Shard]) -> Census {
        Census {
            vertices: shards.iter().map(|shard| shard.ids.len() as u64).sum(),
            edges: shards.iter().map(|shard| shard.edges).sum(),
            first_occupied: shards.iter().find(|shard| !shard.ids.is_empty()).map(|shard| shard.id),
        }
    }

    pub fn merge(self, other: Census) -> Census {
        Census {
            vertices: self.vertices + other.vertices,
            edges: self.edges + other.edges,
            first_occupied: self.first_occupied.into_iter().chain(other.first_occupied).min(),
        }
    }
}

impl Holdings {
    pub fn of<'a>(
        input_digest: u64,
        partitions: impl Iterator<Item = &'a PagedPartition> + Clone,
    ) -> Holdings {
        Holdings {
            edges: BuiltEdges {
                held: partitions.clone().map(PagedPartition::edges).sum(),
                merged: partitions.clone().map(|partition| partition.merged_edges).sum(),
            },
            input_digest: Some(input_digest),
            renumberings: partitions.map(PagedPartition::renumbering).collect(),
        }
    }

    pub fn merge(mut self, other: Holdings) -> Holdings {
        self.edges.held += other.edges.held;
        self.edges.merged += other.edges.merged;
        self.input_digest.take_if(|digest| Some(*digest) != other.input_digest);
        self.renumberings.extend(other.renumberings);
        self
    }

    /// All partitions must be of one input and one renumbering, since otherwise there would be wrong answers and no other sign.
    pub fn check(self) -> Result<BuiltEdges> {
        self.input_digest.ok_or_else(Error::input_changed)?;
        match self.renumberings.len() {
            0 | 1 => Ok(self.edges),
            _ => Err(Error::broken("the partitions' vertices are not all numbered in the same way")),
        }
    }
}
