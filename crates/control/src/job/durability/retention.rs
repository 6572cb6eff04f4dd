//! Which checkpoints of a job's lineage the workers may delete.
//!
//! Invariant: a release is never taken back, because the order may already be on its way.

use std::collections::BTreeSet;

use lockstep_protocol::CheckpointName;

#[derive(Default)]
pub(super) struct CheckpointRetention {
    /// The newest checkpoint that has been readable. Later ones may still be arriving.
    horizon: Option<CheckpointName>,
    /// The checkpoints before the horizon that are not released.
    kept: BTreeSet<CheckpointName>,
    /// The checkpoints after the horizon that will never be whole.
    missed: BTreeSet<CheckpointName>,
}

impl CheckpointRetention {
    pub fn has_released(&self, name: CheckpointName) -> bool {
        (Some(name) < self.horizon && !self.kept.contains(&name)) || self.missed.contains(&name)
    }

    /// Releases checkpoints of which some segment has never been kept.
    pub fn release_missed(&mut self, missed: impl Iterator<Item = CheckpointName>) {
        self.missed.extend(missed);
        self.missed.retain(|&name| Some(name) > self.horizon);
    }

    /// Releases all checkpoints before `readable`, except for the `wanted` ones.
    pub fn advance(&mut self, readable: CheckpointName, wanted: impl Iterator<Item = CheckpointName>) {
        self.kept = wanted.chain([readable]).filter(|&name| !self.has_released(name)).collect();
        self.horizon = self.horizon.max(Some(readable));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_stays_released_although_it_is_wanted_again() {
        let name = |superstep| CheckpointName { superstep, ..CheckpointName::default() };
        let mut retention = CheckpointRetention::default();
        let released =
            |retention: &CheckpointRetention| [1, 2, 3, 4].map(|it| retention.has_released(name(it)));
        retention.advance(name(3), [name(1)].into_iter());
        assert_eq!(released(&retention), [false, true, false, false]);
        retention.advance(name(1), [name(2)].into_iter());
        assert_eq!(released(&retention), [false, true, false, false]);
        retention.advance(name(4), [].into_iter());
        assert_eq!(released(&retention), [true, true, true, false]);
    }
}
