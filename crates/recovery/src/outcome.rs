//! What the members tell each other after a checkpoint, so that all go on alike.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::stop::Stopping;

/// That of one member, or of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// The members stop for a move after the checkpoint.
    pub stopping: Option<Stopping>,
    /// The time that the checkpoint has kept the computation waiting.
    pub cost: Duration,
}

impl Outcome {
    pub fn merge(self, other: Outcome) -> Outcome {
        Outcome { stopping: Stopping::merge(self.stopping, other.stopping), cost: self.cost.max(other.cost) }
    }
}
