//! Which jobs a ledger has forgotten, and where in the log each was submitted.

use lockstep_protocol::JobId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// It is sorted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster(Vec<RosterItem>);

/// A hash of a job's id, and the position of its submission. The entry there tells ids apart that share a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RosterItem(u32, u64);

impl RosterItem {
    /// The hash ignores case, as some disks do in the names from which a roster may be made.
    pub fn new(id: &JobId, first: u64) -> RosterItem {
        RosterItem(xxh3_64(id.0.to_ascii_lowercase().as_bytes()) as u32, first)
    }

    pub fn first(self) -> u64 {
        self.1
    }
}

impl Roster {
    pub fn with(&self, more: impl Iterator<Item = RosterItem>) -> Roster {
        let mut jobs = Vec::from_iter(self.0.iter().copied().chain(more));
        jobs.sort();
        Roster(jobs)
    }

    pub fn jobs(&self) -> &[RosterItem] {
        &self.0
    }

    /// Returns the positions at which a job with this id may have been submitted, in their order.
    pub fn positions_of(&self, id: &JobId) -> impl DoubleEndedIterator<Item = u64> {
        let RosterItem(hash, _) = RosterItem::new(id, 0);
        let [start, end] =
            [self.0.partition_point(|it| it.0 < hash), self.0.partition_point(|it| it.0 <= hash)];
        self.0[start..end].iter().map(|job| job.first())
    }
}
