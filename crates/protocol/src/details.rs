//! The *details* of a job's status: what a user's program has put there that may be large.

use crate::{AggregatorValue, JobStatus};

/// A larger aggregator is a detail. This is room for a few dozen numbers.
const MOST_BRIEF_AGGREGATOR_BYTES: usize = 512;

impl JobStatus {
    pub fn has_details(&self) -> bool {
        !self.remarks.printed.is_empty()
            || !self.remarks.aggregator_history.is_empty()
            || !self.aggregators.values().all(is_brief)
    }

    /// Drops the printed lines, the aggregators' history, and each large aggregator.
    pub fn drop_details(&mut self) {
        (self.remarks.printed, self.remarks.aggregator_history) = Default::default();
        self.aggregators.retain(|_, value| is_brief(value));
    }

    /// Takes back from the `whole` status what has been dropped.
    pub fn restore_details(&mut self, whole: &JobStatus) {
        self.remarks.clone_from(&whole.remarks);
        self.aggregators.clone_from(&whole.aggregators);
    }
}

fn is_brief(value: &AggregatorValue) -> bool {
    value.text_bytes() <= MOST_BRIEF_AGGREGATOR_BYTES
}
