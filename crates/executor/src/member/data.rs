//! The state machine's types, with this executor's partitions in them.

use std::sync::Arc;

use lockstep_engine::PagedPartition;

use crate::replicas::Replica;

pub type Member = lockstep_recovery::Member<Data>;
pub type Task = lockstep_recovery::Task<Data>;
pub type Event = lockstep_recovery::Event<Data>;
pub type Upload = lockstep_recovery::Upload<Data>;
pub type Outgoing = lockstep_recovery::Outgoing<Data>;

pub struct Data;

impl lockstep_recovery::Data for Data {
    type Partition = Arc<PagedPartition>;
    type Copy = Arc<Replica>;

    const GRAPH_FILE_BYTES: usize = 64 << 20;

    fn bytes_of(partition: &Arc<PagedPartition>) -> usize {
        partition.bytes()
    }

    fn is_lost(partition: &Arc<PagedPartition>) -> bool {
        partition.is_spoilt()
    }
}
