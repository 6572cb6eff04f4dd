//! How safe the checkpoints are, and how soon the next must be made safe.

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
