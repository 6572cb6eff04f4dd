//! What the state machine asks of its driver, and what the driver answers.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{FailureReason, PartitionId, Position, Rank, SavedFile, SegmentName, Staged};

use crate::costs::InputCosts;
use crate::inventory::{Inventory, Numbering};
use crate::outcome::Outcome;
use crate::transfers::Item;

/// The driver's handles to what lasts between attempts. The state machine keeps them, and never looks inside.
pub trait Data {
    /// One partition of the graph.
    type Partition: Clone;
    /// An [`Item`] as it has come from another member. It may have been damaged since.
    type Copy: Clone;

    /// The graph is saved in files of about this size, so that an interrupted save keeps most of its work.
    const GRAPH_FILE_BYTES: usize;

    fn bytes_of(partition: &Self::Partition) -> usize;

    /// Whether `partition` lies on a disk that has failed a read since, so that it must be got again as a lost one is.
    fn is_lost(_partition: &Self::Partition) -> bool {
        false
    }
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
    /// Send these to their owners, and keep all that arrives. Collective. It may give [`Event::Adopted`] for a partition as soon
    /// as that is whole, and ends with [`Event::Received`].
    Transfer(Vec<Outgoing<D>>),
    /// Hand these over to members that stay, and keep what arrives if there is room. Collective; ends with [`Event::Received`].
    Copy(Vec<Outgoing<D>>),
    /// Merge this outcome with those of all members. Collective; ends with [`Event::Concluded`].
    Conclude(Outcome),
    /// Read those of the `missing` partitions that are sound in `files`, which are ordered newest first.
    /// Collective, since fragments come first. It may give [`Event::PartitionBuilt`], and ends with [`Event::GraphRead`].
    ReadGraph { missing: Vec<PartitionId>, files: Vec<SavedFile> },
    /// Read the `missing` partitions from the prepared input. Ends with [`Event::GraphRead`].
    ReadPrepared { missing: Vec<PartitionId> },
    /// Give this inventory to all members. Collective; ends with [`Event::Inventories`].
    Exchange(Inventory),
    /// Build the partitions that any member lacks, from their fragments, or else from spools and the input. Collective. It may give
    /// [`Event::Surveyed`], then gives [`Event::PartitionBuilt`] for each of this member's, and ends with [`Event::Built`].
    Build(Arc<[Inventory]>),
    /// Agree on how messages reach these partitions, which are all of this member's. Collective. It may give
    /// [`Event::InputTimed`], and ends with [`Event::Planned`].
    Plan {
        partitions: Vec<(PartitionId, D::Partition)>,
        /// Whether the attempt resumes from a checkpoint of the finished computation. All members are told the same. If so, the
        /// plan takes the vertices from that checkpoint, and any of the partitions may be missing.
        only_writes: bool,
    },
    /// Bring the computation to the checkpoint that the plan names, or else to superstep 0, and wait until all members have.
    /// Then [replay](crate::replay) as far as their logs allow. Collective; ends with [`Event::Restored`].
    Restore,
    /// Run one superstep, and ask [`crate::Member::vote`] just before its barrier. Collective; ends with [`Event::Stepped`].
    Superstep,
    /// Take a snapshot, write it as this segment, and give that to the worker. Collective; ends with [`Event::CheckpointWritten`],
    /// even if the worker could not keep the segment.
    Checkpoint(SegmentName),
    /// Delete the spools, and the fragments of the graph. Ends with [`Event::SpoolsDropped`].
    DropSpools,
    /// Stage this member's parts of the output. Ends with [`Event::Staged`].
    Write,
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
    Copy(D::Copy),
}

/// A file of the graph for the uploading thread, which runs behind the computation. It ends with [`Event::GraphSaved`]. The file
/// has the first partition, and the others unless it [ends early](crate::Member::ends_graph_file).
pub struct Upload<D: Data> {
    pub path: String,
    pub partitions: Vec<(PartitionId, D::Partition)>,
}

/// What came of a task or an upload.
pub enum Event<D: Data> {
    Linked {
        /// Whether partitions come from the prepared input as they are, so that none is ever built or saved.
        uses_prepared: bool,
        /// The member that is handed each of this one's partitions if it leaves, in their order. A lone member has none.
        holders: Vec<Rank>,
        /// How many partitions fit this member's memory at once.
        capacity: usize,
    },
    /// It leaves out the copies that were damaged.
    Adopted {
        /// That of the member's survey, if it has one by now.
        numbering: Option<Numbering>,
        partitions: Vec<(PartitionId, D::Partition)>,
    },
    Received {
        /// The items that have arrived whole, and were kept.
        copies: Vec<(Item, D::Copy)>,
        /// The copies that this member could not send, because they are damaged.
        damaged: Vec<Item>,
    },
    Concluded(Outcome),
    /// A check of the edges has failed, so the member has dropped its survey and its spools. It then gives the attempt up.
    GraphForgotten,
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
    /// These are the greatest of any member, once the plan has evicted the spools that it must.
    InputTimed(InputCosts),
    Planned,
    Restored(Position),
    Stepped {
        position: Position,
        /// Whether all members voted for a checkpoint.
        is_unanimous: bool,
    },
    CheckpointWritten,
    SpoolsDropped,
    /// The names of the staged parts.
    Staged(Staged),
    GraphSaved(SavedFile),
    GaveUp(FailureReason),
}
