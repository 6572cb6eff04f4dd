//! The partitions that a member has loaded.

use std::sync::Arc;

use lockstep_engine::PagedPartition;
use lockstep_graph::Partition;
use lockstep_protocol::PartitionId;

use super::Survey;

pub type Partitions = Vec<(PartitionId, Arc<PagedPartition>)>;

impl Survey {
    /// Decodes a partition, unless it has other ids than this survey.
    pub fn take_partition(&self, mut bytes: &[u8]) -> Option<Partition> {
        Partition::take(&mut bytes).filter(|it| it.renumbering() == self.renumbering)
    }
}
