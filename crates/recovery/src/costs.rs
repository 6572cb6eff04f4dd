//! What it takes to get a lost member's partitions back, going by what loading and saving took.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A read that is this short is not worth the scratch space of the spools, nor a rebuild.
const NEGLIGIBLE_READ: Duration = Duration::from_millis(250);

/// A member that has saved less than this has timed only the store's latency and its own pauses, which say nothing of a read.
const LEAST_TIMED_BYTES: u64 = 1 << 20;

/// Most jobs lose no worker, so renumbering is a reason to save the graph only if it takes this many times as long as a shuffle.
const SAVING_PAYOFF: u32 = 4;

/// As measured by one member, or the worst over all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GraphCosts {
    /// The last renumbering and shuffle. A rebuild repeats them on all members, however few partitions are lost.
    pub rebuilding: Duration,
    /// The longest shuffle so far. It moved about as many bytes as saving the graph would.
    pub shuffling: Duration,
    pub input: InputCosts,
    /// The time spent on saving the graph so far, waits for the store's permits and its bandwidth included.
    pub saving: Duration,
    /// The store has taken this much in that time.
    pub saved_bytes: u64,
}

/// The time that the input takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputCosts {
    /// Reading all of it took this long.
    pub reading: Duration,
    /// A rebuild would spend this long on it however few partitions are lost, because spools that it needs are gone.
    pub rereading: Duration,
}

impl InputCosts {
    pub fn merge(self, other: InputCosts) -> InputCosts {
        InputCosts {
            reading: self.reading.max(other.reading),
            rereading: self.rereading.max(other.rereading),
        }
    }
}

impl GraphCosts {
    pub fn merge(self, other: GraphCosts) -> GraphCosts {
        GraphCosts {
            rebuilding: self.rebuilding.max(other.rebuilding),
            shuffling: self.shuffling.max(other.shuffling),
            input: self.input.merge(other.input),
            saving: self.saving.max(other.saving),
            saved_bytes: self.saved_bytes.max(other.saved_bytes),
        }
    }

    /// Whether this `share` of the graph is rebuilt sooner than it is read, at the speed at which the store took it.
    pub fn favours_rebuilding(self, share: f64) -> bool {
        let rebuilding = self.rebuilding + self.input.rereading.max(self.input.reading.mul_f64(share));
        let is_timed = !self.rebuilding.is_zero() && self.saved_bytes >= LEAST_TIMED_BYTES;
        is_timed && self.saving.mul_f64(share) > rebuilding.max(NEGLIGIBLE_READ)
    }

    /// Returns the time that any rebuild would take, if that is mostly for new ids, and otherwise none.
    pub fn slow_renumbering(self) -> Duration {
        if self.shuffling * SAVING_PAYOFF < self.rebuilding { self.rebuilding } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_is_charged_for_the_input_that_it_reads() {
        let rebuilds_a_quarter = |input_seconds: [u64; 2]| {
            let [[reading, rereading], [rebuilding, saving]] =
                [input_seconds, [30, 400]].map(|it| it.map(Duration::from_secs));
            let input = InputCosts { reading, rereading };
            GraphCosts { rebuilding, saving, saved_bytes: 1 << 30, input, ..GraphCosts::default() }
                .favours_rebuilding(0.25)
        };
        assert_eq!([[200, 0], [200, 200], [300, 0]].map(rebuilds_a_quarter), [true, false, false]);
    }

    #[test]
    fn a_pause_while_a_few_bytes_are_saved_does_not_make_the_store_slow() {
        let [rebuilding, saving] = [20, 3000].map(Duration::from_millis);
        let costs = |saved_bytes| GraphCosts { rebuilding, saving, saved_bytes, ..GraphCosts::default() };
        assert_eq!([20_000, 20_000_000].map(|bytes| costs(bytes).favours_rebuilding(0.5)), [false, true]);
    }
}
