//! The copies that a simulated executor hands to its state machine. Each is labelled with what it really is, whatever name the
//! machine keeps it under.

use lockstep_protocol::PartitionId;
use lockstep_recovery::Item;

pub struct Data;

impl lockstep_recovery::Data for Data {
    /// A partition is one vertex, whose edge follows from its id.
    type Partition = PartitionId;
    type Copy = Item;

    /// This is less than a member usually has, so that it saves its partitions in several files.
    const GRAPH_FILE_BYTES: usize = 12;

    fn bytes_of(_: &PartitionId) -> usize {
        1
    }
}
