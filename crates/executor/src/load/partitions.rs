//! The partitions that a member has loaded.

use std::sync::Arc;

use lockstep_engine::PagedPartition;
use lockstep_protocol::PartitionId;

pub type Partitions = Vec<(PartitionId, Arc<PagedPartition>)>;
