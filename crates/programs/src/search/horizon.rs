//! How far a search must go to have the distances of all its targets.
//!
//! A target's distance only falls after it is first reached. So once all are reached, the farthest of those first
//! distances is the *horizon*, and no path beyond it can improve any of them.

use lockstep_program::{Fold, record};

record! {
    /// What the targets have reported.
    #[derive(Clone, Copy, Default)]
    pub struct Targets {
        listed: u64,
        reached: u64,
        farthest: f64,
    }
}

impl Targets {
    /// Each target contributes this once in the job.
    pub const LISTED: Targets = Targets { listed: 1, reached: 0, farthest: 0.0 };

    /// A target contributes this when a search first reaches it.
    #[inline]
    pub fn reached_at(farthest: f64) -> Targets {
        Targets { listed: 0, reached: 1, farthest }
    }

    #[inline]
    pub fn horizon(&self) -> f64 {
        if self.listed > 0 && self.reached == self.listed { self.farthest } else { f64::INFINITY }
    }

    pub fn listed(&self) -> u64 {
        self.listed
    }

    /// Begins another search for the same targets.
    pub fn forget_reached(&mut self) {
        (self.reached, self.farthest) = (0, 0.0);
    }
}

/// This aggregator adds up over all supersteps.
impl Fold for Targets {
    type Item = Targets;

    #[inline]
    fn identity() -> Targets {
        Targets::default()
    }

    #[inline]
    fn fold(into: &mut Targets, item: Targets) {
        (into.listed, into.reached) = (into.listed + item.listed, into.reached + item.reached);
        into.farthest = into.farthest.max(item.farthest);
    }

    fn carry(earlier: &Targets, into: &mut Targets) {
        Targets::fold(into, *earlier);
    }
}
