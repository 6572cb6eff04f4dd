//! How safe the checkpoints are, and how soon the next must be made safe.

use lockstep_protocol::CheckpointName;

/// The newest checkpoint at each level on the live workers.
#[derive(Clone, Copy, Default)]
pub(super) struct Levels {
    pub local: Option<CheckpointName>,
    pub protected: Option<CheckpointName>,
    /// How many machines may be lost without that one. It is 0 if at most one worker stays.
    pub tolerated_machine_losses: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    Routine,
    /// The next checkpoint is not to wait for its interval.
    Soon,
    /// No newer checkpoint will come for now, so work on an older one is dropped.
    Final,
}
