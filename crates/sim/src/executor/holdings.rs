//! The snapshots and copies that a simulated executor hands to its state machine.
//!
//! Each is labelled with what it really is, whatever name the machine keeps it under. The executor also keeps a
//! weak reference to each, so that the checks can tell what the machine still holds without looking inside it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use lockstep_protocol::{CheckpointId, PartitionId};
use lockstep_recovery::{Changes, Item};
use serde::{Deserialize, Serialize};

use crate::graph::{File, Vertex};

pub struct Data;

impl lockstep_recovery::Data for Data {
    /// A partition is one vertex, whose edge follows from its id.
    type Partition = PartitionId;
    type Snapshot = Rc<Snapshot>;
    type Copy = Rc<Replica>;

    /// With this size a member saves several files, and an interrupted save leaves some of them.
    const GRAPH_FILE_BYTES: usize = 12;

    fn bytes_of(_: &PartitionId) -> usize {
        1
    }

    fn partitions_in(snapshot: &Rc<Snapshot>) -> Vec<PartitionId> {
        snapshot.state.partitions()
    }

    fn changes_in(_: &Rc<Snapshot>) -> Changes {
        Changes::ALL
    }
}

pub struct Snapshot {
    pub id: CheckpointId,
    /// The snapshot that the executor took before this one, from which a difference would be made.
    pub previous: Option<CheckpointId>,
    pub state: File,
}

pub struct Replica {
    pub content: Content,
    /// A fault sets this. It stands for a checksum that no longer matches.
    pub is_damaged: Cell<bool>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Content {
    Survey,
    Graph(PartitionId),
    State(CheckpointId, Vertex),
}

impl Content {
    pub fn item(self) -> Item {
        match self {
            Content::Survey => Item::Survey,
            Content::Graph(partition) => Item::Graph(partition),
            Content::State(id, vertex) => Item::State(id, vertex.id),
        }
    }
}

impl Snapshot {
    pub fn content(&self, partition: PartitionId) -> Content {
        let vertex = self.state.vertices.iter().find(|vertex| vertex.id == partition);
        Content::State(self.id, *vertex.expect("the machine asks a snapshot only for its own partitions"))
    }
}

#[derive(Default)]
pub struct Holdings {
    snapshots: RefCell<Vec<Weak<Snapshot>>>,
    copies: RefCell<Vec<Weak<Replica>>>,
    last_snapshot: Cell<Option<CheckpointId>>,
}

impl Holdings {
    pub fn new_snapshot(&self, id: CheckpointId, state: File) -> Rc<Snapshot> {
        let previous = self.last_snapshot.replace(Some(id)).filter(|it| it.attempt == id.attempt);
        track(&self.snapshots, Snapshot { id, previous, state })
    }

    pub fn new_copy(&self, content: Content) -> Rc<Replica> {
        track(&self.copies, Replica { content, is_damaged: Cell::new(false) })
    }
}

fn track<T>(list: &RefCell<Vec<Weak<T>>>, value: T) -> Rc<T> {
    let value = Rc::new(value);
    list.borrow_mut().push(Rc::downgrade(&value));
    value
}
