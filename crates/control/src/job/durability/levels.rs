//! How safe the checkpoints are, what each is worth, and how soon the next must be made safe.

use lockstep_protocol::{CheckpointName, Tolerance};

/// The newest checkpoint at each level on the live workers.
#[derive(Clone, Copy, Default)]
pub(super) struct Levels {
    pub local: Option<CheckpointName>,
    pub protected: Option<CheckpointName>,
    /// The losses that this one survives. There are none if at most one worker stays.
    pub tolerance: Tolerance,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    Routine,
    /// The next checkpoint is not to wait for its interval.
    Soon,
    /// No newer checkpoint will come for now, so work on an older one is dropped.
    Final,
}

/// What it costs to shed a checkpoint, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Worth {
    Incomplete,
    /// The store has it, or a later one.
    Stored,
    /// The job has another to fall back on.
    Spare,
    /// It is being uploaded or restored. It is not shed, and neither is a dearer one, since it will soon be cheaper.
    InUse,
    /// The job has nothing else that is as new and as safe.
    Last,
}
