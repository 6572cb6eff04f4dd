//! A member's own snapshots, and when it wants one for the store.
//!
//! Members vote at each barrier, and all take a snapshot if all say yes, so a checkpoint's parts are
//! always of one superstep although the coordinator's orders reach members at different times.
//! A member wants none for the store while its last is incomplete there: a slow store makes those checkpoints rarer,
//! and never the computation slower. But one that waits for a store that is down gives way to the next.
//!
//! A new attempt usually drops the upload that it interrupts. If that keeps happening, uploads become *resumable*, so that
//! the store still gets checkpoints: later attempts carry them on, and every two further interruptions halve their files.
//!
//! Invariant: a checkpoint's upload is resumable on all members or on none. The coordinator tells which by the names of
//! its files, and deletes those of any other once its attempt is over.

use std::collections::BTreeMap;

use lockstep_protocol::{CheckpointId, Orders, SavedFile};

/// After so many uploads in a row have been interrupted, the next is resumable.
pub const INTERRUPTIONS_BEFORE_RESUMING: u32 = 2;

/// A resumable upload has at least this many files at first, or one for each partition. On a large cluster, a file for each
/// partition would flood the store with requests.
const RESUMABLE_FILES: usize = 128;

pub struct Snapshots<S> {
    /// As in the job's spec.
    every: Option<u64>,
    kept: BTreeMap<CheckpointId, S>,
    /// The newest checkpoint that this attempt has sent to the store, or carries on with.
    last: Option<CheckpointId>,
    /// What this member has saved of that.
    pub files: Vec<SavedFile>,
    /// How many uploads have been interrupted since one was completed.
    pub interruptions: u32,
    /// Those that are no longer needed, until the driver frees them.
    pub released: Vec<S>,
}

impl<S> Snapshots<S> {
    pub fn new(every: Option<u64>) -> Self {
        Snapshots {
            every,
            kept: BTreeMap::new(),
            last: None,
            files: Vec::new(),
            interruptions: 0,
            released: Vec::new(),
        }
    }

    pub fn saves_anything(&self) -> bool {
        self.every != Some(0)
    }

    /// Whether the job's own interval calls for a checkpoint at the start of `superstep`, if it has one.
    pub fn is_due_by_interval(&self, superstep: u64) -> Option<bool> {
        self.every.map(|every| every > 0 && superstep.is_multiple_of(every))
    }

    pub fn begin_attempt(&mut self, interruptions: u32, carried_on: Option<CheckpointId>) {
        if std::mem::replace(&mut self.last, carried_on) != carried_on {
            self.files.clear();
        }
        self.interruptions = interruptions;
    }

    pub fn is_resumable(&self) -> bool {
        self.interruptions >= INTERRUPTIONS_BEFORE_RESUMING
    }

    /// How many partitions go in one file of a resumable upload, if this member has `own` of `all` of them.
    pub fn partitions_a_file(&self, own: usize, all: usize) -> usize {
        let at_first = (all / RESUMABLE_FILES).min(own);
        at_first.checked_shr(self.interruptions / INTERRUPTIONS_BEFORE_RESUMING - 1).unwrap_or(0).max(1)
    }

    /// Whether this member would send the store a snapshot of the start of `superstep`.
    pub fn vote(&self, superstep: u64, orders: &Orders) -> bool {
        let due = orders.checkpoint_due || self.every.is_some_and(|every| superstep.is_multiple_of(every));
        self.saves_anything() && due && !self.is_saving(orders)
    }

    /// Returns the last checkpoint for the store, while it is incomplete there.
    pub fn unfinished(&self, orders: &Orders) -> Option<CheckpointId> {
        self.last.filter(|_| self.is_saving(orders))
    }

    /// Whether the last snapshot for the store is incomplete there, and may yet be completed.
    pub fn is_saving(&self, orders: &Orders) -> bool {
        self.last > orders.complete.max(orders.lost_checkpoint)
    }

    pub fn last_for_store(&self) -> Option<CheckpointId> {
        self.last
    }

    pub fn send_to_store(&mut self, id: CheckpointId) {
        (self.last, self.files) = (Some(id), Vec::new());
    }

    pub fn keep(&mut self, id: CheckpointId, snapshot: S) {
        self.kept.insert(id, snapshot);
    }

    pub fn get(&self, id: CheckpointId) -> Option<&S> {
        self.kept.get(&id)
    }

    /// Returns them oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = (CheckpointId, &S)> {
        self.kept.iter().map(|(&id, snapshot)| (id, snapshot))
    }

    pub fn release(&mut self, is_useless: impl Fn(CheckpointId) -> bool) {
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
    fn a_resumable_upload_of_a_large_job_has_few_files_until_it_is_interrupted_again() {
        let partitions_a_file = |interruptions, members: usize| {
            Snapshots::<()> { interruptions, ..Snapshots::new(None) }.partitions_a_file(16, 16 * members)
        };
        assert_eq!([3, 4, 6, 10, 99].map(|it| partitions_a_file(it, 800)), [16, 8, 4, 1, 1]);
        assert_eq!(partitions_a_file(2, 4), 1);
    }

    #[test]
    fn no_snapshot_goes_to_the_store_while_the_last_is_incomplete() {
        let mut snapshots = Snapshots::<()>::new(Some(5));
        assert!(!snapshots.vote(4, &Orders::default()) && snapshots.vote(5, &Orders::default()));
        snapshots.send_to_store(id(2, 5));
        assert!(!snapshots.vote(10, &complete(id(1, 40))));
        assert!(snapshots.vote(15, &complete(id(2, 5))));
    }

    #[test]
    fn a_checkpoint_that_the_store_has_lost_holds_up_no_later_one() {
        let mut snapshots = Snapshots::<()>::new(Some(5));
        let orders = Orders { lost_checkpoint: Some(id(2, 5)), ..Orders::default() };
        snapshots.send_to_store(id(2, 5));
        assert!(snapshots.vote(10, &orders));
        snapshots.send_to_store(id(2, 10));
        assert!(!snapshots.vote(15, &orders));
    }
}
