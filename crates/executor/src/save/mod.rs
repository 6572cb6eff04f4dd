//! The saved graph, and the segments of checkpoints.
//!
//! Both are bundles, with a key for each partition and one for a header that all files share: the
//! survey in the graph's files, and the snapshot's header in a checkpoint's. So any one file is enough
//! to take up the partitions in it.

mod read;
mod segment;
mod write;

use lockstep_protocol::PartitionId;
pub use read::read_graph;
pub use segment::Segments;
pub use write::start_uploads;

const HEADER_KEY: u64 = u64::MAX;

/// In a checkpoint's files: how the vertices were renumbered, if they were. It outlasts the workers and the saved graph.
const GROUPING_KEY: u64 = u64::MAX - 1;

/// In the checkpoint's file that has the [first partition](FIRST): the history of a user's aggregators.
const HISTORY_KEY: u64 = u64::MAX - 2;
const FIRST: PartitionId = PartitionId(0);

/// The final checkpoint has each partition's vertex list under this key.
fn vertex_list_key(partition: PartitionId) -> u64 {
    1 << u32::BITS | u64::from(partition.0)
}
