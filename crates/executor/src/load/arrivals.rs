//! What the shuffle leaves with a partition's owner.

use lockstep_protocol::PartitionId;

use super::read::Adopted;
use crate::memory::PagedRecords;

/// The records of one [bin](lockstep_graph::Bin).
#[derive(Default)]
pub struct Shuffled {
    pub received: PagedRecords,
    pub adopted: Adopted,
}

impl Shuffled {
    pub fn append(&mut self, more: Shuffled) {
        self.received.append_pages(more.received);
        self.adopted.append(more.adopted);
    }
}

/// The two bins of each of some partitions.
pub type Arrivals = Vec<(PartitionId, [Shuffled; 2])>;
