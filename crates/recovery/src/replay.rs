//! Confined recovery (Malewicz et al., 2010; Shen et al., 2014): which partitions compute again after a loss, and how far.
//!
//! A member logs what each of its partitions sends in each superstep, and the outcome of each barrier. When an attempt ends, it adds
//! the partitions' vertices. The next attempt restores a checkpoint as usual, and then *replays* the supersteps whose barriers any
//! member has passed. A partition that is [ahead](Ahead) of a superstep sends what it has logged, and is sent nothing.
//!
//! Each partition has a position of its own, so a torn barrier and a loss during a replay are no special cases. Any part of a log may be
//! missing. A partition that lacks anything computes again from the checkpoint, and without the barriers all do, which is a rollback.
//!
//! No checkpoint can be taken within a replay, so losses that come faster than it ends would keep the job at the same one for ever. The
//! members therefore replay from one checkpoint only a few times, and then roll back to it.
//!
//! Invariant: no partition is more than one superstep past the last replayed barrier. So whatever a partition has read was sent in a
//! replayed superstep, whose second run the driver compares with its first.

use std::collections::{BTreeMap, VecDeque};

use lockstep_protocol::{Attempt, CheckpointId, CoordinatorId, PartitionId, Rank};
use serde::{Deserialize, Serialize};

/// The leader hurries the next checkpoint on from the second of them, so losses that leave time for it never use these up.
const MOST_REPLAYS_A_CHECKPOINT: u32 = 3;

/// An attempt and its author. Two logs describe the same run of a job if they have last served the same attempt.
pub type Era = (Attempt, CoordinatorId);

/// One member's. `R` is the driver's record of a barrier or of what a partition has sent, and `V` has a partition's vertices.
pub struct Log<R, V> {
    era: Option<Era>,
    /// The superstep at which the era began, and how many replays in a row have begun there.
    replays: (u64, u32),
    supersteps: BTreeMap<u64, Superstep<R>>,
    /// Each comes with the superstep that it would compute next.
    vertices: BTreeMap<PartitionId, (u64, V)>,
}

struct Superstep<R> {
    sent: BTreeMap<PartitionId, R>,
    barrier: Option<R>,
}

/// A member has all barriers from the checkpoint on. The members follow the greatest offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    era: Era,
    /// This is the first superstep whose barrier it lacks.
    end: u64,
    /// So many have begun at the checkpoint before.
    replays: u32,
    pub rank: Rank,
}

impl Offer {
    /// The members roll back unless this holds of the greatest.
    pub fn is_worth_a_replay(&self) -> bool {
        self.replays < MOST_REPLAYS_A_CHECKPOINT
    }
}

/// A partition that has computed beyond the checkpoint.
pub struct Ahead<R, V> {
    pub vertices: V,
    /// It has sent these since, one in each superstep.
    pub sent: VecDeque<R>,
}

impl<R, V> Default for Log<R, V> {
    fn default() -> Self {
        Log { era: None, replays: (0, 0), supersteps: BTreeMap::new(), vertices: BTreeMap::new() }
    }
}

impl<R: Clone, V> Log<R, V> {
    pub fn add_sent(&mut self, superstep: u64, partition: PartitionId, sent: R) {
        self.superstep(superstep).sent.insert(partition, sent);
    }

    pub fn add_barrier(&mut self, superstep: u64, barrier: R) {
        self.superstep(superstep).barrier = Some(barrier);
    }

    /// This is for the end of an attempt. The partition has computed all supersteps before the `next`.
    pub fn add_vertices(&mut self, partition: PartitionId, next: u64, vertices: V) {
        self.vertices.insert(partition, (next, vertices));
    }

    fn superstep(&mut self, superstep: u64) -> &mut Superstep<R> {
        self.supersteps.entry(superstep).or_insert_with(|| Superstep { sent: BTreeMap::new(), barrier: None })
    }

    /// No replay will begin before a checkpoint that is safe.
    pub fn forget_before(&mut self, superstep: u64) {
        self.supersteps.extract_if(..superstep, |_, _| true).for_each(drop);
    }

    /// Makes room, and returns whether there was anything to forget.
    pub fn forget_oldest(&mut self) -> bool {
        self.supersteps.pop_first().is_some() || self.vertices.pop_first().is_some()
    }

    pub fn oldest(&self) -> Option<u64> {
        self.supersteps.keys().next().copied()
    }

    pub fn sent(&self, superstep: u64, partition: PartitionId) -> Option<&R> {
        self.supersteps.get(&superstep)?.sent.get(&partition)
    }

    /// Returns the barriers from this superstep on, as far as none is missing.
    pub fn barriers_from(&self, first: u64) -> impl Iterator<Item = &R> {
        (first..).map_while(|superstep| self.supersteps.get(&superstep)?.barrier.as_ref())
    }

    /// The attempt has `resumed` from this checkpoint, or else from the start. A log that has missed the checkpoint's own attempt may be
    /// of a run that the job has abandoned.
    pub fn offer(&self, resumed: Option<CheckpointId>, rank: Rank) -> Option<Offer> {
        let era = self.era.filter(|&(attempt, _)| resumed.is_none_or(|it| it.attempt <= attempt))?;
        let first = resumed.map_or(0, |it| it.superstep);
        let end = first + self.barriers_from(first).count() as u64;
        let replays = if self.replays.0 == first { self.replays.1 } else { 0 };
        (end > first).then_some(Offer { era, end, replays, rank })
    }

    /// Begins an `era` at the superstep `first`, after the members have agreed on the `best` offer. Returns the partitions that are ahead,
    /// among those whose vertices still `fit` a partition of this member. All that the replay cannot use is forgotten.
    pub fn begin(
        &mut self,
        era: Era,
        first: u64,
        best: Option<Offer>,
        fits: impl Fn(PartitionId, &V) -> bool,
    ) -> BTreeMap<PartitionId, Ahead<R, V>> {
        let replays = (first, best.map_or(0, |best| best.replays + 1));
        let mut old = std::mem::replace(self, Log { era: Some(era), replays, ..Log::default() });
        let Some(Offer { end, .. }) = best.filter(|best| Some(best.era) == old.era) else {
            return BTreeMap::new();
        };
        let all_vertices = std::mem::take(&mut old.vertices);
        let ahead_of = |(partition, (next, vertices)): (PartitionId, (u64, V))| {
            let sent_in = |superstep| old.sent(superstep, partition).cloned();
            let is_usable = (first + 1..=end + 1).contains(&next) && fits(partition, &vertices);
            let sent = is_usable.then(|| (first..next).map(sent_in).collect::<Option<_>>())??;
            Some((partition, Ahead { vertices, sent }))
        };
        let ahead = BTreeMap::from_iter(all_vertices.into_iter().filter_map(ahead_of));
        for (&partition, Ahead { sent, .. }) in &ahead {
            (first..).zip(sent).for_each(|(superstep, it)| self.add_sent(superstep, partition, it.clone()));
        }
        ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn era(attempt: u32) -> Era {
        (Attempt(attempt), CoordinatorId::default())
    }

    fn checkpoint(attempt: u32, superstep: u64) -> Option<CheckpointId> {
        Some(CheckpointId { attempt: Attempt(attempt), superstep })
    }

    /// The member has passed the barriers 3 to 5 of attempt 2. Partition `p` has logged the supersteps from 3 on, and stands at `3 + p`.
    fn log() -> Log<u64, ()> {
        let mut log = Log::default();
        log.begin(era(2), 3, None, |_, ()| true);
        (3..6).for_each(|superstep| log.add_barrier(superstep, superstep));
        for (partition, next) in (0..).map(PartitionId).zip(3..9) {
            (3..next).for_each(|superstep| log.add_sent(superstep, partition, superstep));
            log.add_vertices(partition, next, ());
        }
        log
    }

    fn ahead(mut log: Log<u64, ()>, first: u64, best: Option<Offer>) -> Vec<(u32, Vec<u64>)> {
        let ahead = log.begin(era(9), first, best, |partition, ()| partition != PartitionId(2));
        ahead.into_iter().map(|(partition, it)| (partition.0, it.sent.into())).collect()
    }

    #[test]
    fn a_log_is_offered_only_if_it_reaches_from_a_checkpoint_of_its_own_run_to_a_later_barrier() {
        let end_from = |resumed| log().offer(resumed, Rank(0)).map(|offer| offer.end);
        assert_eq!([checkpoint(1, 3), checkpoint(2, 5)].map(end_from), [Some(6); 2]);
        assert_eq!([None, checkpoint(1, 2), checkpoint(2, 6), checkpoint(3, 4)].map(end_from), [None; 4]);
    }

    #[test]
    fn a_partition_is_ahead_by_no_more_than_one_superstep_beyond_the_last_barrier() {
        let best = log().offer(checkpoint(1, 3), Rank(0));
        assert_eq!(ahead(log(), 3, best), [(1, vec![3]), (3, vec![3, 4, 5]), (4, vec![3, 4, 5, 6])]);
    }

    #[test]
    fn nothing_is_ahead_in_a_log_that_has_a_gap_or_has_missed_an_attempt() {
        let (best, mut full) = (log().offer(checkpoint(1, 3), Rank(0)), log());
        assert!(full.forget_oldest());
        assert_eq!(ahead(full, 3, best), []);
        assert_eq!(ahead(log(), 3, best.map(|it| Offer { era: era(3), ..it })), []);
    }
}
