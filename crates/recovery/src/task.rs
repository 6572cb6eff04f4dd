//! What the state machine asks of its driver, and what the driver answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{CheckpointId, PartitionId, Position, Rank, SavedFile, SegmentName, Staged, Trouble};

use crate::agreement::Item;
use crate::inventory::{Inventory, Numbering};
use crate::replicas::Outcome;
use crate::schedule::Changes;

/// The driver's handles to what lasts between attempts. The state machine keeps them, and never looks inside.
pub trait Data {
    /// One partition of the graph.
    type Partition: Clone;
    /// The state of one member's partitions at the start of one superstep.
    type Snapshot: Clone;
    /// An [`Item`] as it has come from another member. It may have been damaged since.
    type Copy: Clone;

    /// The graph is saved in files of about this size, so that an interrupted save keeps most of its work.
    const GRAPH_FILE_BYTES: usize;

    fn bytes_of(partition: &Self::Partition) -> usize;

    /// Whether `partition` lies on a disk that has failed a read since, so that it must be got again as a lost one is.
    fn is_lost(_partition: &Self::Partition) -> bool {
        false
    }

    /// Returns the partitions whose state is in `snapshot`, ascending.
    fn partitions_in(snapshot: &Self::Snapshot) -> Vec<PartitionId>;

    /// Whether part of `snapshot` has turned out to be unreadable. That cannot happen to one which is all in memory.
    fn is_spoilt(_snapshot: &Self::Snapshot) -> bool {
        false
    }

    /// Returns how much of `snapshot` differs from the one before it in its attempt.
    fn changes_in(snapshot: &Self::Snapshot) -> Changes;
}

/// The answer to a thread that asks for work.
pub enum Next<T> {
    Run(T),
    /// Ask again after the next orders or event, and at the given time at the latest.
    Wait(Option<Duration>),
    /// The attempt has no more work for this thread.
    Over,
}

/// Work for the computing thread. Each task ends with the event that is named here, or with [`Event::GaveUp`].
/// All members perform a *collective* task together, since it has rounds of the mesh.
pub enum Task<D: Data> {
    /// Wait until the links to all neighbours are up. Ends with [`Event::Linked`].
    Link,
    /// Verify and decode these copies, which are for this member's own use. Ends with [`Event::Adopted`].
    Adopt(Vec<(Item, D::Copy)>),
    /// Send these to their owners, and keep all that arrives. Collective; ends with [`Event::Received`].
    Transfer(Vec<Outgoing<D>>),
    /// Send these to their holders, and keep what arrives if there is room. Collective; ends with [`Event::Received`].
    Copy {
        outgoing: Vec<Outgoing<D>>,
        /// All members have this, or none. With it they send only what has changed since their previous snapshot, and a
        /// holder does not keep a copy whose base turns out to be missing or damaged.
        base: Option<Base<D>>,
        /// Whether members that are leaving hand these over. The computation then stands still, so they may take its
        /// working memory.
        is_hand_over: bool,
    },
    /// Move this member's own states to scratch, to make room. Ends with [`Event::Spilled`].
    Spill(Vec<(Item, State<D>)>),
    /// Merge this outcome with those of all members. Collective; ends with [`Event::Concluded`].
    Conclude(Outcome),
    /// Read those of the `missing` partitions that are sound in `files`, which are ordered newest first.
    /// Ends with [`Event::GraphRead`].
    ReadGraph { missing: Vec<PartitionId>, files: Vec<SavedFile> },
    /// Read the `missing` partitions from the prepared input. Ends with [`Event::GraphRead`].
    ReadPrepared { missing: Vec<PartitionId> },
    /// Give this inventory to all members. Collective; ends with [`Event::Inventories`].
    Exchange(Inventory),
    /// Build the partitions that any member lacks, from spools and the input. Collective. It gives
    /// [`Event::Surveyed`], then [`Event::PartitionBuilt`] for each of this member's, and ends with [`Event::Built`].
    Build(Arc<[Inventory]>),
    /// Agree on how messages reach these partitions, which are all of this member's. Collective; ends with [`Event::Planned`].
    Plan {
        partitions: Vec<(PartitionId, D::Partition)>,
        /// Whether this member knows that the attempt resumes from a checkpoint of the finished computation. If any
        /// member does, no message will be sent, and the plan may leave them out.
        resumes_at_end: bool,
    },
    /// Bring the computation to a checkpoint, or to superstep 0 if there is none, and wait until all members have.
    /// Collective; ends with [`Event::Restored`].
    Restore(Option<Restore<D>>),
    /// Run one superstep, and ask [`crate::Member::vote`] just before its barrier. Collective; ends with [`Event::Stepped`].
    Superstep,
    /// Take a snapshot of the computation as it stands. Collective; ends with [`Event::SnapshotTaken`].
    Snapshot,
    /// Take a snapshot, write it as this segment, and give that to the worker. Collective; ends with [`Event::CheckpointWritten`],
    /// even if the worker could not keep the segment.
    Checkpoint(SegmentName),
    /// Delete the spools. Ends with [`Event::SpoolsDropped`].
    DropSpools,
    /// Stage this member's parts of the output. Ends with [`Event::Staged`].
    Write,
}

/// The copies that a member holds of the checkpoint before the one that is being copied.
pub type Base<D> = BTreeMap<PartitionId, <D as Data>::Copy>;

/// Where the state of a member's partitions comes from, unless [`lockstep_protocol::AttemptPlan::resume_from`] says that.
pub struct Restore<D: Data> {
    pub id: CheckpointId,
    /// This member already has the state of these partitions. They are in ascending order.
    pub in_memory: Vec<(PartitionId, State<D>)>,
    /// The state of these partitions must be read from the store. They are in ascending order.
    pub from_store: Vec<PartitionId>,
    /// These files of the store's checkpoint hold the state of the partitions in `from_store`.
    pub files: Vec<SavedFile>,
}

/// Where one partition's state is.
pub enum State<D: Data> {
    Snapshot(D::Snapshot),
    Copy(D::Copy),
}

pub struct Outgoing<D: Data> {
    pub item: Item,
    pub to: Rank,
    pub source: Source<D>,
}

/// Where an item that is to be sent is.
pub enum Source<D: Data> {
    /// The driver keeps the survey.
    Survey,
    Partition(D::Partition),
    Snapshot(D::Snapshot),
    Copy(D::Copy),
}

/// Work for the uploading thread, which runs behind the computation.
pub enum Upload<D: Data> {
    /// Ends with [`Event::GraphSaved`]. The file has the first partition, and the others unless it
    /// [ends early](crate::Member::ends_graph_file).
    Graph { path: String, partitions: Vec<(PartitionId, D::Partition)> },
    /// Ends with [`Event::SnapshotSaved`], unless it is dropped because it [is overtaken](crate::Member::is_overtaken).
    Snapshot { path: String, id: CheckpointId, states: Vec<(PartitionId, State<D>)> },
}

/// What came of a task or an upload.
pub enum Event<D: Data> {
    Linked {
        /// Whether partitions come from the prepared input as they are, so that none is ever built or saved.
        uses_prepared: bool,
        /// The member that keeps a copy of each of this one's partitions, in their order. A lone member has none.
        holders: Vec<Rank>,
        /// The same for their states.
        state_holders: Vec<Rank>,
        /// How many partitions fit this member's memory at once.
        capacity: usize,
    },
    /// It leaves out the copies that were damaged.
    Adopted {
        /// That of the member's survey, if it has one by now.
        numbering: Option<Numbering>,
        partitions: Vec<(PartitionId, D::Partition)>,
        states: Vec<(Item, D::Copy)>,
    },
    Received {
        /// The items that have arrived whole, and were kept.
        copies: Vec<(Item, D::Copy)>,
        /// Whether those are all that were sent to this member.
        has_kept_all: bool,
        /// The copies that this member could not send, because they are damaged.
        damaged: Vec<Item>,
        sent_bytes: u64,
    },
    /// These are the states on scratch, in the order in which they were given, unless they did not all fit there.
    Spilled(Option<Vec<(Item, D::Copy)>>),
    Concluded(Outcome),
    GraphRead {
        /// That of the member's survey, if it has one by now.
        numbering: Option<Numbering>,
        partitions: Vec<(PartitionId, D::Partition)>,
    },
    /// All members' inventories, by rank.
    Inventories(Arc<[Inventory]>),
    /// The members have agreed on a survey with this numbering.
    Surveyed(Numbering),
    PartitionBuilt(PartitionId, D::Partition),
    Built {
        /// The time from the survey to the end of the shuffle, which a rebuild would take again.
        rebuilding: Duration,
        /// The shuffle's part of that.
        shuffling: Duration,
    },
    Planned {
        /// Whether the member has the memory for more than two snapshots.
        has_spare_memory: bool,
    },
    Restored(Position),
    Stepped {
        position: Position,
        /// Whether all members voted for a snapshot.
        is_unanimous: bool,
    },
    SnapshotTaken(D::Snapshot),
    CheckpointWritten,
    SpoolsDropped,
    /// The names of the staged parts.
    Staged(Staged),
    GraphSaved(SavedFile),
    SnapshotSaved {
        file: SavedFile,
        /// The processor time that the upload took.
        cost: Duration,
    },
    GaveUp(Trouble),
}
