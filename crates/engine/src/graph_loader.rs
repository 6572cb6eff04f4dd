//! What the engine needs of the executor in order to go on in a changed graph.

use std::sync::Arc;

use lockstep_graph::Partitioning;
use lockstep_net::Mesh;
use lockstep_protocol::PartitionId;

use crate::{Compression, EdgeLog, PagedPartition, Plan, Result};

/// This member's part of a changed graph. It has the same partitions as in the input, but their ranges of ids are new.
pub struct ChangedGraph {
    pub partitioning: Arc<Partitioning>,
    pub partitions: Vec<(PartitionId, Arc<PagedPartition>)>,
}

/// A plan, with the [settings](crate::Settings) that depend on the memory which it leaves.
pub struct Admitted {
    pub plan: Arc<Plan>,
    pub compression: Compression,
    pub has_memory_for_index: bool,
}

/// All members make the same calls together. Each fails if its stage does not fit beside `retired_bytes` of other pages.
pub trait GraphLoader: Send + Sync {
    /// Makes room for so many more `bytes` while the changes are applied. A member calls this one by itself.
    fn admit_working_memory(&self, bytes: u64) -> Result<()>;

    /// Cuts, shuffles and builds the graph that is in all members' `logs`, of which each has one for each of its partitions.
    fn load(&self, mesh: &Mesh, logs: Vec<EdgeLog>, retired_bytes: u64) -> Result<ChangedGraph>;

    fn plan(&self, mesh: &Mesh, graph: ChangedGraph, retired_bytes: u64) -> Result<Admitted>;

    /// Makes room for the values of the `input`'s vertices again.
    fn admit_results(&self, input: &Plan) -> Result<()>;
}
