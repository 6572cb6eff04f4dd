//! When to take a snapshot, and which to keep in memory.
//!
//! Members vote at each barrier, and all take a snapshot if all say yes, so a checkpoint's parts are
//! always of one superstep although the coordinator's orders reach members at different times.
//! A member says no while its last snapshot is incomplete: a slow store makes checkpoints rarer,
//! never the computation slower, and memory holds no more than two.

use std::collections::BTreeMap;

use lockstep_protocol::{CheckpointId, Orders};

pub struct Snapshots<S> {
    /// As in the job's spec.
    every: Option<u64>,
    kept: BTreeMap<CheckpointId, S>,
    /// The newest snapshot of this attempt.
    last: Option<CheckpointId>,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<S>,
}

impl<S> Snapshots<S> {
    pub fn new(every: Option<u64>) -> Self {
        Snapshots { every, kept: BTreeMap::new(), last: None, released: Vec::new() }
    }

    pub fn saves_anything(&self) -> bool {
        self.every != Some(0)
    }

    /// Forgets all snapshots but the one that the new attempt starts from, and returns that, if it is here.
    pub fn begin_attempt(&mut self, restore: Option<CheckpointId>) -> Option<&S> {
        self.release(|id| Some(id) != restore);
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
        self.release(|id| Some(id) < orders.complete);
    }

    pub fn keep(&mut self, id: CheckpointId, snapshot: S) {
        self.kept.insert(id, snapshot);
        self.last = Some(id);
    }

    fn release(&mut self, is_useless: impl Fn(CheckpointId) -> bool) {
        self.released.extend(self.kept.extract_if(.., |&id, _| is_useless(id)).map(|(_, it)| it));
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
        let mut snapshots = Snapshots::new(Some(5));
        assert!(!snapshots.vote(4, &Orders::default()) && snapshots.vote(5, &Orders::default()));
        snapshots.keep(id(2, 5), ());
        assert!(!snapshots.vote(10, &complete(id(1, 40))));
        assert!(snapshots.vote(15, &complete(id(2, 5))));
    }

    #[test]
    fn the_complete_snapshot_is_kept_until_a_newer_is_complete() {
        let mut snapshots = Snapshots::new(None);
        snapshots.keep(id(1, 5), "five");
        snapshots.keep(id(1, 9), "nine");
        snapshots.prune(&complete(id(1, 5)));
        assert_eq!(snapshots.begin_attempt(Some(id(1, 5))), Some(&"five"));
        assert_eq!(snapshots.begin_attempt(Some(id(1, 9))), None);
    }
}
