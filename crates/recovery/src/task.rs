//! What the state machine asks of its driver, and what the driver answers.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{CheckpointId, PartitionId, Position, SavedFile, Trouble};

use crate::inventory::{Inventory, Numbering};

/// The driver's handles to what lasts between attempts. The state machine keeps them, and never looks inside.
pub trait Data {
    /// One partition of the graph.
    type Partition: Clone;
    /// The state of one member's partitions at the start of one superstep.
    type Snapshot: Clone;

    /// The graph is saved in files of about this size, so that an interrupted save keeps most of its work.
    const GRAPH_FILE_BYTES: usize;

    fn bytes_of(partition: &Self::Partition) -> usize;

    /// Returns the partitions whose state is in `snapshot`, ascending.
    fn partitions_in(snapshot: &Self::Snapshot) -> Vec<PartitionId>;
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
    /// Delete the spools. Ends with [`Event::SpoolsDropped`].
    DropSpools,
    /// Stage this member's parts of the output. Ends with [`Event::Staged`].
    Write,
}

/// Where the state of a member's partitions comes from.
pub struct Restore<D: Data> {
    pub id: CheckpointId,
    /// This member's own snapshot of the checkpoint, if it has kept one.
    pub in_memory: Option<D::Snapshot>,
    /// The partitions that are not in that snapshot, ascending.
    pub from_store: Vec<PartitionId>,
    /// The checkpoint's files that hold any of those.
    pub files: Vec<SavedFile>,
}

/// Work for the uploading thread, which runs behind the computation.
pub enum Upload<D: Data> {
    /// Ends with [`Event::GraphSaved`].
    Graph { path: String, partitions: Vec<(PartitionId, D::Partition)> },
    /// Ends with [`Event::SnapshotSaved`], unless it is dropped because it [is overtaken](crate::Member::is_overtaken).
    Snapshot { path: String, snapshot: D::Snapshot },
}

/// What came of a task or an upload.
pub enum Event<D: Data> {
    Linked {
        /// Whether partitions come from the prepared input as they are, so that none is ever built or saved.
        uses_prepared: bool,
    },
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
    Built,
    Planned,
    Restored(Position),
    Stepped {
        position: Position,
        /// Whether all members voted for a snapshot.
        is_unanimous: bool,
    },
    SnapshotTaken(D::Snapshot),
    SpoolsDropped,
    /// The names of the staged parts.
    Staged(Vec<String>),
    GraphSaved(SavedFile),
    SnapshotSaved {
        file: SavedFile,
        /// The processor time that the upload took.
        cost: Duration,
    },
    GaveUp(Trouble),
}
