//! The one source of randomness in a run.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Dice(RefCell<fastrand::Rng>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(RefCell::new(fastrand::Rng::with_seed(seed)))
    }

    pub fn seed(&self) -> u64 {
        self.0.borrow_mut().u64(..)
    }

    pub fn one_in(&self, odds: usize) -> bool {
        self.among(1..=odds) == 1
    }

    pub fn among(&self, range: RangeInclusive<usize>) -> usize {
        // Drawn as 64 bits, so that a seed means the same on every machine.
        self.0.borrow_mut().u64(*range.start() as u64..=*range.end() as u64) as usize
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.among(0..=choices.len() - 1)].clone()
    }

    pub fn between(&self, range: Range<Duration>) -> Duration {
        range.start + self.up_to(range.end - range.start)
    }

    pub fn up_to(&self, longest: Duration) -> Duration {
        Duration::from_nanos(self.0.borrow_mut().u64(0..=longest.as_nanos() as u64))
    }

    /// Up to `longest`, and as likely to be a thousandth of it as a half: races lie at every scale.
    pub fn at_any_scale(&self, longest: Duration) -> Duration {
        self.up_to(longest / (1 << self.among(0..=10)))
    }
}
