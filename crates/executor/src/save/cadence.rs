//! When to take a snapshot, and which to keep in memory. No I/O and no clock.
//!
//! Members vote at each barrier, and all take a snapshot if all say yes, so a checkpoint's parts are
//! always of one superstep although the coordinator's orders reach members at different times.
//! A member says no while its last snapshot is incomplete: a slow store makes checkpoints rarer,
//! never the computation slower, and memory holds no more than two.

use std::collections::BTreeMap;

use lockstep_protocol::{CheckpointId, Orders};

pub struct Cadence<S> {
    /// As in the job's spec.
    every: Option<u64>,
    kept: BTreeMap<CheckpointId, S>,
    /// The newest snapshot of this attempt.
    last: Option<CheckpointId>,
}

impl<S> Cadence<S> {
    pub fn new(every: Option<u64>) -> Self {
        Cadence { every, kept: BTreeMap::new(), last: None }
    }

    pub fn saves_anything(&self) -> bool {
        self.every != Some(0)
    }

    /// Forgets all snapshots but the one that the new attempt starts from, and gives that, if it is here.
    pub fn begin_attempt(&mut self, restore: Option<CheckpointId>) -> Option<&S> {
        self.kept.retain(|&id, _| Some(id) == restore);
        self.last = None;
        self.kept.values().next()
    }

    /// Whether this member would take a snapshot of the start of `superstep`.
    pub fn vote(&self, superstep: u64, orders: &Orders) -> bool {
        let due = orders.checkpoint_due || self.every.is_some_and(|every| superstep.is_multiple_of(every));
        self.saves_anything() && due && !self.is_saving(orders)
    }

    /// Whether the last snapshot is incomplete. If so, a rollback would go to the one before it.
    pub fn is_saving(&self, orders: &Orders) -> bool {
        self.last > orders.complete
    }

    /// Drops the snapshots that a complete checkpoint has replaced.
    pub fn prune(&mut self, orders: &Orders) {
        self.kept.retain(|&id, _| Some(id) >= orders.complete);
    }

    pub fn keep(&mut self, id: CheckpointId, snapshot: S) {
        self.kept.insert(id, snapshot);
        self.last = Some(id);
    }
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::Attempt;

    use super::*;

    fn id(attempt: u32, superstep: u64) -> CheckpointId {
        CheckpointId { attempt: Attempt(attempt), superstep }
    }

    fn complete(id: CheckpointId) -> Orders {
        Orders { complete: Some(id), ..Orders::default() }
    }

    #[test]
    fn no_snapshot_is_taken_while_the_last_is_incomplete() {
        let mut cadence = Cadence::new(Some(5));
        assert!(!cadence.vote(4, &Orders::default()) && cadence.vote(5, &Orders::default()));
        cadence.keep(id(2, 5), ());
        assert!(!cadence.vote(10, &complete(id(1, 40))));
        assert!(cadence.vote(15, &complete(id(2, 5))));
    }

    #[test]
    fn the_complete_snapshot_is_kept_until_a_newer_is_complete() {
        let mut cadence = Cadence::new(None);
        cadence.keep(id(1, 5), "five");
        cadence.keep(id(1, 9), "nine");
        cadence.prune(&complete(id(1, 5)));
        assert_eq!(cadence.begin_attempt(Some(id(1, 5))), Some(&"five"));
        assert_eq!(cadence.begin_attempt(Some(id(1, 9))), None);
    }
}
