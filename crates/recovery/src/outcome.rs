//! What the members tell each other after a checkpoint or a round of copies, so that all go on alike.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::costs::GraphCosts;
use crate::stop::Stopping;

/// That of one member, or of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// Every copy has been kept by its holder.
    pub is_copied: bool,
    /// The members stop for a move after the checkpoint.
    pub stopping: Option<Stopping>,
    /// The time that the checkpoint has kept the computation waiting.
    pub cost: Duration,
    pub graph_costs: GraphCosts,
}

impl Outcome {
    pub fn merge(self, other: Outcome) -> Outcome {
        Outcome {
            is_copied: self.is_copied && other.is_copied,
            stopping: Stopping::merge(self.stopping, other.stopping),
            cost: self.cost.max(other.cost),
            graph_costs: self.graph_costs.merge(other.graph_costs),
        }
    }
}
