//! The stages of an attempt.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{CheckpointId, FailureReason, PartitionId, Rank};

use crate::inventory::Inventory;
use crate::kept::Kept;
use crate::outcome::Outcome;
use crate::task::Data;
use crate::transfers::Item;

/// What the computing thread does next, or is doing.
pub(super) enum Stage {
    Link,
    Adopt,
    Exchange,
    Transfer(Vec<(Item, Rank)>),
    ReadGraph,
    ReadPrepared,
    Build(Rebuild),
    Plan,
    Restore,
    /// The task to restore has been given.
    Restoring,
    Superstep,
    Checkpoint,
    ConcludeCheckpoint(Outcome),
    /// Members that are leaving send their partitions to members that stay.
    HandOver(Vec<(Item, Rank)>),
    AwaitMove {
        deadline: Duration,
    },
    AwaitLastCheckpoint {
        id: CheckpointId,
        deadline: Duration,
    },
    Write,
    Finished,
}

/// A build of the partitions that the members lack, and what they can do instead if it fails.
pub(super) struct Rebuild {
    pub inventories: Arc<[Inventory]>,
    /// The store has these of this member's partitions, and building them again does not change them.
    pub saved: Vec<PartitionId>,
    /// Whether the members build only because they expect that to be quicker than reading the saved graph.
    pub(super) is_optional: bool,
    /// Whether this member builds beside partitions, which it did not have in the first load.
    pub(super) is_crowded: bool,
}

impl Rebuild {
    /// Returns the failure to report. If the next attempt can avoid it, then it says nothing of the job or of its needs.
    pub fn review<D: Data>(&self, failure: FailureReason, kept: &mut Kept<D>) -> FailureReason {
        // A footprint that the member has not reported as its own is that of all that happened to be resident.
        let is_overflow = |footprint| self.is_crowded && kept.progress.own.footprint != Some(footprint);
        let why = match failure {
            FailureReason::OutOfMemory(footprint) if self.is_optional || is_overflow(footprint) => {
                "it ran out of memory".to_owned()
            }
            FailureReason::Fatal(why) | FailureReason::Unfit(why) | FailureReason::Unreadable { why, .. }
                if self.is_optional =>
            {
                why
            }
            failure => return failure,
        };
        kept.has_failed_to_rebuild = true;
        FailureReason::RebuildFailed(format!(
            "it could not rebuild the lost partitions, and will get them another way: {why}"
        ))
    }
}
