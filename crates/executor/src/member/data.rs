//! The state machine's types, with this executor's partitions and snapshots in them.

use std::sync::Arc;

use lockstep_engine::PagedPartition;
use lockstep_engine::Snapshot;
use lockstep_protocol::PartitionId;
use lockstep_recovery::Changes;

use crate::replicas::Replica;

pub type Member = lockstep_recovery::Member<Data>;
pub type Task = lockstep_recovery::Task<Data>;
pub type Event = lockstep_recovery::Event<Data>;
pub type Upload = lockstep_recovery::Upload<Data>;
pub type Outgoing = lockstep_recovery::Outgoing<Data>;
pub type Base = lockstep_recovery::Base<Data>;
pub type State = lockstep_recovery::State<Data>;
pub type Restore = lockstep_recovery::Restore<Data>;

pub struct Data;

impl lockstep_recovery::Data for Data {
    type Partition = Arc<PagedPartition>;
    type Snapshot = Arc<Snapshot>;
    type Copy = Arc<Replica>;

    const GRAPH_FILE_BYTES: usize = 64 << 20;

    fn bytes_of(partition: &Arc<PagedPartition>) -> usize {
        partition.bytes()
    }

    fn is_lost(partition: &Arc<PagedPartition>) -> bool {
        partition.is_spoilt()
    }

    fn is_spoilt(snapshot: &Arc<Snapshot>) -> bool {
        snapshot.is_spoilt()
    }

    fn partitions_in(snapshot: &Arc<Snapshot>) -> Vec<PartitionId> {
        snapshot.partitions().collect()
    }

    fn changes_in(snapshot: &Arc<Snapshot>) -> Changes {
        let (changed_blocks, blocks) = snapshot.count_changes();
        Changes { changed_blocks, blocks }
    }
}
