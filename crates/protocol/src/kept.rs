//! The files that workers keep: their names, what a worker reports of them, and what the leader orders.
//!
//! A checkpoint is one immutable *segment* for each rank of the attempt that took it. A worker keeps whole segments and
//! Reed-Solomon *fragments* of segments, whether or not it is a member of any job.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Attempt, CheckpointId, CoordinatorId, JobKey, Opinion, Permit, Rank};

/// Names a checkpoint among those of all jobs and clusters. The job's key and the author are random, so a file of
/// another store, or of an attempt that a log has lost, never has the name of a file that is wanted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointName {
    pub job: JobKey,
    pub attempt: Attempt,
    /// See [`crate::AttemptPlan::author`].
    pub author: CoordinatorId,
    /// The checkpoint is the state at the start of this superstep.
    pub superstep: u64,
}

impl CheckpointName {
    pub fn id(self) -> CheckpointId {
        CheckpointId { attempt: self.attempt, superstep: self.superstep }
    }

    pub fn segment(self, rank: Rank) -> SegmentName {
        SegmentName { checkpoint: self, rank }
    }
}

/// Names the state of one rank's partitions in one checkpoint. If a name is written twice, the first content stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    pub checkpoint: CheckpointName,
    pub rank: Rank,
}

/// This text is also the label that the segment's bundle is sealed with.
impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CheckpointName { job, attempt, author, superstep } = self.checkpoint;
        write!(f, "{:016x}-{attempt}-{:016x}-{superstep}-{}", job.0, author.0, self.rank)
    }
}

/// A systematic Reed-Solomon code. Any `data` of its `data + parity` fragments give the segment back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ErasureCode {
    pub data: u8,
    pub parity: u8,
}

impl ErasureCode {
    pub fn fragments(self) -> usize {
        usize::from(self.data) + usize::from(self.parity)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fragment {
    pub code: ErasureCode,
    /// The data fragments come first.
    pub index: u8,
}

/// The losses that a protected checkpoint survives. A greater value survives more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tolerance {
    /// Any so many machines may be lost at once, with their disks.
    pub machines: u32,
    /// Whether any one zone may be lost.
    pub zone: bool,
    /// This exceeds `machines` only in a cluster of one machine.
    pub workers: u32,
}

/// Names one file that a worker keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    pub segment: SegmentName,
    /// This is `None` for the whole segment.
    pub fragment: Option<Fragment>,
}

impl From<SegmentName> for FileName {
    fn from(segment: SegmentName) -> FileName {
        FileName { segment, fragment: None }
    }
}

/// A set of ranks, stored as ascending runs of evenly spaced ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankSet {
    runs: Vec<Range<u32>>,
    /// A run leaves so many ranks out after each of its own.
    gap: u32,
}

impl RankSet {
    pub fn contains(&self, rank: Rank) -> bool {
        self.below(rank.0.saturating_add(1)).any(|it| it == rank)
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Iterates over the ranks below `limit`. A few bytes can claim any number of ranks, so there is no unlimited form.
    pub fn below(&self, limit: u32) -> impl Iterator<Item = Rank> {
        let step = self.gap as usize + 1;
        self.runs.iter().flat_map(move |run| (run.start..run.end.min(limit)).step_by(step)).map(Rank)
    }
}

impl FromIterator<Rank> for RankSet {
    fn from_iter<I: IntoIterator<Item = Rank>>(ranks: I) -> RankSet {
        let (ranks, mut runs) = (BTreeSet::from_iter(ranks), Vec::<Range<u32>>::new());
        let gap =
            ranks.iter().zip(ranks.iter().skip(1)).map(|(rank, next)| next.0 - rank.0 - 1).min().unwrap_or(0);
        for Rank(rank) in ranks {
            match runs.last_mut() {
                Some(run) if rank - run.end == gap => run.end = rank.saturating_add(1),
                _ => runs.push(rank..rank.saturating_add(1)),
            }
        }
        RankSet { runs, gap }
    }
}

/// All that a worker keeps and does with files. It is part of every report to the leader.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptFiles {
    /// A worker that has just started may have more files than it reports, until it has read all of its state directory.
    pub is_scanning: bool,
    /// A worker that has notice asks to be let go. The request gets a new number whenever the worker gains a file.
    pub leave_request: Option<u64>,
    /// Why the worker has lately had to refuse a file, such as a full disk.
    pub cannot_keep: Option<String>,
    /// These are in ascending order of their names.
    pub checkpoints: Vec<KeptCheckpoint>,
    /// The upload that is running, with its permit, which may be from an earlier leader.
    pub upload: Option<(SegmentName, Permit)>,
    /// Why the last try of each ordered transfer failed. The worker tries again for as long as the order stands.
    pub failures: Vec<(SegmentName, TransferFailure)>,
    /// These checkpoints, of any job, have files on a disk that the executor needs for its messages.
    pub in_the_way: Vec<CheckpointName>,
    /// How far the worker's previous process had come, by what it left in the state directory.
    pub reached_before: Option<Reached>,
    /// The path that [`FileOrders::verify`] names, and the worker's opinion on that file.
    pub verified: Option<(String, Opinion)>,
}

/// The superstep that a member is computing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    pub job: JobKey,
    pub attempt: Attempt,
    pub superstep: u64,
}

impl KeptFiles {
    pub fn of(&self, name: CheckpointName) -> Option<&KeptCheckpoint> {
        self.checkpoints.iter().find(|checkpoint| checkpoint.name == name)
    }
}

/// A worker's files of one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptCheckpoint {
    pub name: CheckpointName,
    /// The ranks whose whole segments the worker has.
    pub segments: RankSet,
    /// The size of those whole segments together.
    pub segment_bytes: u64,
    /// The ranks of whose segments the worker has each fragment.
    pub fragments: Vec<(Fragment, RankSet)>,
    /// The segments that this process has uploaded to the store, with their sizes.
    pub uploaded: Vec<(Rank, u64)>,
    /// That of the least safe among those files.
    pub persistence: Persistence,
    /// Whether the worker has further files, which its disk does not give for now.
    pub has_unreadable: bool,
    /// Whether the worker could not keep the segment of its own executor, so that the checkpoint will never be whole.
    pub is_missed: bool,
}

/// Whether a kept file would survive a loss of power, from the safest down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Persistence {
    #[default]
    Synced,
    Syncing,
    InMemory,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransferFailure {
    /// The worker lacks the segment and could not get it from the order's sources, for this reason.
    Unavailable(String),
    /// The workers at these addresses could not be reached, or had no room for their fragments.
    Undelivered(Vec<String>),
    /// The store did not take the upload, for this reason.
    Store(String),
}

/// Where a segment can be read. A reader tries the holders, then the fragments, and then the store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sources {
    /// The addresses of workers that have the whole segment.
    pub holders: Vec<String>,
    /// The addresses of workers that have fragments.
    pub fragments: Vec<(Fragment, String)>,
    /// The segment's path in the store.
    pub stored: Option<String>,
}

impl Sources {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty() && self.fragments.is_empty() && self.stored.is_none()
    }
}

/// What the leader now wants a worker to do with files. It is part of every directive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileOrders {
    /// The worker deletes its files of these checkpoints. Only an order deletes a sound file,
    /// so a leader that has yet to learn of a checkpoint cannot harm it.
    pub release: Vec<CheckpointName>,
    /// The worker deletes its files of these checkpoints too, because they are in the way. Other workers keep theirs.
    pub shed: Vec<CheckpointName>,
    /// None of the checkpoints that are in the way will be shed, so the executor should not wait for that.
    pub denies_room: bool,
    /// The worker reads this segment at this path in the store, since another has called it corrupt.
    pub verify: Option<(SegmentName, String)>,
    /// The worker begins these in the order given. It abandons one that is no longer listed.
    pub protect: Vec<Protect>,
    /// An upload that has begun runs on while this is `None`. It stops if another is ordered, or its checkpoint is released.
    pub upload: Option<Upload>,
    /// This grants the [`KeptFiles::leave_request`] of this number. Without that, a worker serves its files until its time is up.
    pub dismissal: Option<u64>,
}

/// An order to encode a segment and to put its fragments on other workers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Protect {
    pub segment: SegmentName,
    /// A worker that lacks the segment fetches it from these. If there are none, it waits until it has the segment.
    pub sources: Sources,
    pub code: ErasureCode,
    /// The index of each fragment to send, and the address of the worker that is to keep it.
    pub targets: Vec<(u8, String)>,
    /// The limit on what the worker sends for this order. `None` is no limit.
    pub bytes_per_second: Option<u64>,
}

/// An order to copy a segment to the store. The leader gives it together with the permit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    pub segment: SegmentName,
    /// See [`Protect::sources`].
    pub sources: Sources,
    pub path: String,
    pub permit: Permit,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ranks_take_a_few_bytes_and_a_claim_of_billions_is_cut_short() {
        let set = RankSet::from_iter((0..800).rev().filter(|&rank| rank != 70).map(Rank));
        assert!(postcard::to_stdvec(&set).unwrap().len() < 8);
        assert!(set.contains(Rank(69)) && !set.contains(Rank(70)) && !set.contains(Rank(800)));
        assert_eq!(set.below(u32::MAX).count(), 799);
        assert_eq!(RankSet { runs: vec![0..2, 3..u32::MAX], gap: 0 }.below(5).count(), 4);
    }

    #[test]
    fn a_set_has_exactly_its_ranks_whatever_the_gaps_between_them() {
        for (bits, scale) in (0..1u32 << 10).flat_map(|bits| [1, 8, 128, 257].map(|scale| (bits, scale))) {
            let ranks = (0..10).filter(|nth| bits >> nth & 1 == 1).map(|nth| Rank(nth * scale));
            assert!(RankSet::from_iter(ranks.clone()).below(u32::MAX).eq(ranks));
        }
    }
}
