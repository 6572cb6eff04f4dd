//! What it takes to get a lost member's partitions back without a copy, going by what loading and saving took.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A read that is this short is not worth the scratch space of the spools, nor a rebuild.
const NEGLIGIBLE_READ: Duration = Duration::from_millis(250);

/// Most jobs lose no worker, so the graph is copied only if a loss would cost this many times as much without copies.
const COPY_PAYOFF: u32 = 4;

/// As measured by one member, or the worst over all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GraphCosts {
    /// The last renumbering and shuffle. A rebuild repeats them on all members, however few partitions are lost.
    pub rebuilding: Duration,
    /// The longest shuffle so far. It moved about as many bytes as a copy of the graph would.
    pub shuffling: Duration,
    /// The time spent on saving the graph so far, waits for the store's permits and its bandwidth included.
    pub saving: Duration,
    pub has_unsaved: bool,
}

impl GraphCosts {
    pub fn merge(self, other: GraphCosts) -> GraphCosts {
        GraphCosts {
            rebuilding: self.rebuilding.max(other.rebuilding),
            shuffling: self.shuffling.max(other.shuffling),
            saving: self.saving.max(other.saving),
            has_unsaved: self.has_unsaved || other.has_unsaved,
        }
    }

    /// Whether this `share` of the graph is rebuilt sooner than it is read, at the speed at which the store took it.
    pub fn favours_rebuilding(self, share: f64) -> bool {
        !self.rebuilding.is_zero() && self.saving.mul_f64(share) > self.rebuilding.max(NEGLIGIBLE_READ)
    }

    /// Whether to copy the graph to the holders, which takes about as long as a shuffle.
    pub fn favours_copying(self, members: u32) -> bool {
        let reading = if self.has_unsaved { Duration::MAX } else { self.saving / members };
        self.shuffling * COPY_PAYOFF < self.rebuilding.min(reading)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_graph_is_copied_only_if_both_a_rebuild_and_the_store_are_much_slower() {
        let seconds = Duration::from_secs;
        let plain = GraphCosts {
            rebuilding: seconds(10),
            shuffling: seconds(9),
            saving: seconds(0),
            has_unsaved: true,
        };
        assert!(!plain.favours_copying(16));
        let renumbered = GraphCosts { rebuilding: seconds(60), ..plain };
        assert!(renumbered.favours_copying(16));
        let saved = |saving| GraphCosts { saving: seconds(saving), has_unsaved: false, ..renumbered };
        assert!(saved(640).favours_copying(16) && !saved(160).favours_copying(16));
    }
}
