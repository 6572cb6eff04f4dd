//! How far loading is, for the progress bar. Each stage has a fixed range of it.

use std::sync::atomic::{AtomicUsize, Ordering};

use lockstep_protocol::READ_FRACTION;

use crate::member::Assignment;

pub const READING: (f64, f64) = (0.0, READ_FRACTION);
pub const FINDING_REGIONS: (f64, f64) = (READ_FRACTION, 0.55);
pub const FINDING_COMMUNITIES: (f64, f64) = (READ_FRACTION, 0.7);
pub const SHUFFLING: (f64, f64) = (READ_FRACTION, 0.6);
const SHUFFLING_COMMUNITIES: (f64, f64) = (READ_FRACTION, 0.8);
pub const BUILDING: (f64, f64) = (0.6, 0.9);
/// Of a prepared graph, in place of all those.
pub const READING_PARTITIONS: (f64, f64) = (0.0, 0.6);

pub struct ProgressRange<'a> {
    assignment: &'a Assignment,
    fractions: (f64, f64),
    steps: usize,
    done: AtomicUsize,
}

impl<'a> ProgressRange<'a> {
    /// It starts later than `from` if the bar is further already.
    pub fn new(assignment: &'a Assignment, (mut from, to): (f64, f64), steps: usize) -> Self {
        assignment.report(|progress| from = from.max(progress.loaded_fraction));
        ProgressRange { assignment, fractions: (from, to), steps, done: AtomicUsize::new(0) }
    }

    /// The shuffle's range ends later if the search for communities has taken the bar further than regions do.
    pub fn of_shuffle(assignment: &'a Assignment, steps: usize) -> Self {
        let range = ProgressRange::new(assignment, SHUFFLING, steps);
        if range.fractions.0 > FINDING_REGIONS.1 {
            ProgressRange::new(assignment, SHUFFLING_COMMUNITIES, steps)
        } else {
            range
        }
    }

    pub fn advance(&self, steps: usize) {
        let ((from, to), done) = (self.fractions, self.done.fetch_add(steps, Ordering::Relaxed) + steps);
        self.assignment.report(|progress| {
            progress.loaded_fraction = from + (to - from) * (done.min(self.steps) as f64 / self.steps as f64)
        });
    }

    pub fn step(&self) {
        self.advance(1);
    }
}
