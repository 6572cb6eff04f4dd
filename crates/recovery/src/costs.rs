//! What it takes to get a lost member's partitions back without a copy, going by what loading and saving took.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A read that is this short is not worth the scratch space of the spools, nor a rebuild.
const NEGLIGIBLE_READ: Duration = Duration::from_millis(250);

/// As measured by one member, or the worst over all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GraphCosts {
    /// The last renumbering and shuffle. A rebuild repeats them on all members, however few partitions are lost.
    pub rebuilding: Duration,
    /// The time spent on saving the graph so far, waits for the store's permits and its bandwidth included.
    pub saving: Duration,
    pub has_unsaved: bool,
}

impl GraphCosts {
    pub fn merge(self, other: GraphCosts) -> GraphCosts {
        GraphCosts {
            rebuilding: self.rebuilding.max(other.rebuilding),
            saving: self.saving.max(other.saving),
            has_unsaved: self.has_unsaved || other.has_unsaved,
        }
    }

    /// Whether this `share` of the graph is rebuilt sooner than it is read, at the speed at which the store took it.
    pub fn favours_rebuilding(self, share: f64) -> bool {
        !self.rebuilding.is_zero() && self.saving.mul_f64(share) > self.rebuilding.max(NEGLIGIBLE_READ)
    }

    /// From the quickest source, when one of so many `members` is lost.
    pub fn of_a_loss(self, members: u32) -> Duration {
        if self.has_unsaved { self.rebuilding } else { self.rebuilding.min(self.saving / members) }
    }
}
