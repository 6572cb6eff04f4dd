//! How often each fault struck and each path was taken, so that a pass is known to mean something.

use std::fmt;

macro_rules! sightings {
    ($($name:ident),+ $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Seen { $($name),+ }

        impl Seen {
            pub const ALL: &[Seen] = &[$(Seen::$name),+];
        }
    };
}

sightings! {
    // Faults.
    WorkerKilled, CoordinatorKilled, ExecutorKilled, WorkerUnfit, EverythingKilled, KilledInStorm, PowerLost,
    WorkerGivenNotice, CoordinatorGivenNotice, EverythingGivenNotice, KilledWhileLeaving,
    WorkerPaused, CoordinatorPaused, WokeIntoNextJob,
    CutOff, PartlyCutOff, NetworkDown, ConnectionsReset, FrameGarbled,
    WorkerCutOffForGood, WorkerCutFromStoresForGood, LinksCutForGood, LeaderCutOffForGood,
    StoreDown, StoreDownAMinute, StoreSlow, StoreFlaky, StoreFull, StoreRestored, WorkerRefused,
    WriteSucceededWithError, WriteLandedLate,
    SavedFileDamaged, StagedPartSpoilt, CommittedPartSpoilt, ScratchFull, InputChanged, FaultsPassed,
    LogFileSpoilt, LogFileRepaired, ZombieFilledHole,
    // Faults that aim at copies and moves.
    DiskLost, ZoneLost, SegmentDecoded, MachineLost, OwnerAndHoldersKilled, AllWorkersKilled, CopyDamaged, WorkerSlowed, MachineGivenNotice, WorkerStartedLate,
    // Links.
    LinkReset, LinkStalledForGood, CreditGranted,
    ReplacedInMidFrame, ReplacedTwiceInAFrame, ReplacedDuringCheckpoint, OldConnectionDeliveredLate,
    // A job's usual course.
    Submitted, Started, InputRead, MemberRunning, Superstep, AllPermitsInUse, CheckpointFileSaved, UploadCarriedOn,
    CheckpointLogged, OldCheckpointDeleted, MemberWriting, MemberFinished, Committed, PartPublished, Success,
    CheckpointOfPreparedGraph, RelayedOnUnevenMachines, Done, OutputEmptied, UserLeft,
    // Recovery.
    CheckpointOrderedWhileLeaving, Takeover, Rollback, SpareTookOver, SpreadOverSurvivors, Paused, StoredWhilePaused, Yielded, Preempted, BackfillPreempted, OutOfMemory,
    RestoredFromMemory, RestoredFromStore, DamagedGraphRead, FellBackOneCheckpoint, FellBackToStart,
    StaleFrameInItsRound, ZombieLeftFile,
    Replayed, ReplayedToATornBarrier, ReplayedToTheEnd, ReplayCutShort, ReplayDiffered,
    // Copies on peers.
    CopyBegun, GraphCopyBegun, TransferBegun, CopyInterrupted, NoRoomForCopy, CheckpointShed, DamagedCopyFound, PartitionAdopted,
    PeerCheckpointComplete, PeerCheckpointShown, ResumedFromPeers,
    PeerCheckpointLost, WholeCheckpointAbandoned, ResumedFromStoreWithNoSurvivor, WorkerReturned, SafeAcrossMachines, LeaverLetGo, StoreLagged,
    // Moves.
    MemberStopped, Moved, MovedToJoiner, MovedFromLeaver, MovedForSpeed, ResumedAfterMove, MoveFailed,
    // Other answers and ends.
    SubmitRetried, QueueFull, OutputRefused, Stopping, Cancelled, CancelCameTooLate, LostRaceForOutput,
    LostRaceToPublish, UploadRecordRead, UploadWasSpent, OrphanAborted, Retracting, PartErased, Retracted, MarkerReplaced,
    FailedOnChangedInput, FailedForMemory, FailedForWorkers, FailedOnBreakdowns,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Coverage([u64; Seen::ALL.len()]);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage([0; _])
    }
}

impl Coverage {
    pub fn count(&self, event: Seen) -> u64 {
        self.0[event as usize]
    }

    pub(crate) fn record(&mut self, event: Seen) {
        self.0[event as usize] += 1;
    }

    pub(crate) fn add(&mut self, other: &Coverage) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Seen::ALL.iter().try_for_each(|&event| writeln!(f, "{:>12}  {event:?}", self.count(event)))
    }
}
