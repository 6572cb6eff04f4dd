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

    fn snapshots(&self) -> Vec<Rc<Snapshot>> {
        still_held(&self.snapshots)
    }

    pub fn copies(&self) -> Vec<Rc<Replica>> {
        still_held(&self.copies)
    }

    /// Returns the checkpoints of which anything is here, with repeats.
    pub fn checkpoints(&self) -> impl Iterator<Item = CheckpointId> {
        let copied = self.copies().into_iter().filter_map(|copy| copy.content.item().checkpoint());
        self.snapshots().into_iter().map(|snapshot| snapshot.id).chain(copied)
    }

    /// Returns the partitions whose state in a checkpoint is here, damaged or not.
    pub fn states(&self, id: CheckpointId) -> impl Iterator<Item = PartitionId> {
        self.states_among(self.copies(), id)
    }

    pub fn sound_states(&self, id: CheckpointId) -> impl Iterator<Item = PartitionId> {
        self.states_among(self.copies().into_iter().filter(|copy| !copy.is_damaged.get()).collect(), id)
    }

    fn states_among(&self, copies: Vec<Rc<Replica>>, id: CheckpointId) -> impl Iterator<Item = PartitionId> {
        let own =
            self.snapshots().into_iter().filter(move |it| it.id == id).flat_map(|it| it.state.partitions());
        let copied = copies.into_iter().map(|copy| copy.content.item());
        own.chain(copied.filter(move |item| item.checkpoint() == Some(id)).filter_map(Item::partition))
    }
}

fn track<T>(list: &RefCell<Vec<Weak<T>>>, value: T) -> Rc<T> {
    let value = Rc::new(value);
    list.borrow_mut().push(Rc::downgrade(&value));
    value
}

fn still_held<T>(list: &RefCell<Vec<Weak<T>>>) -> Vec<Rc<T>> {
    list.borrow_mut().retain(|it| it.strong_count() > 0);
    list.borrow().iter().filter_map(Weak::upgrade).collect()
}
