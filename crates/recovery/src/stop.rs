//! Stopping at a barrier so that partitions can move, and what a member that is leaving hands over first.
//!
//! A stop is a checkpoint, after which the members wait for the next attempt. Nothing else is special about it: that attempt
//! finds the checkpoint and the partitions as it would after a loss.

use lockstep_protocol::{PartitionId, Rank, Stop};
use serde::{Deserialize, Serialize};

/// The order to stop that one member has at a checkpoint, or that all members have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stopping {
    pub id: u64,
    /// The members that will not be in the next attempt, ascending.
    pub leavers: Vec<Rank>,
}

impl Stopping {
    pub(crate) fn of(order: Stop, rank: Rank) -> Stopping {
        Stopping { id: order.id, leavers: Vec::from_iter(order.is_leaving.then_some(rank)) }
    }

    /// Orders reach members at different times, and the members stop only if all have the same.
    pub(crate) fn merge(one: Option<Stopping>, other: Option<Stopping>) -> Option<Stopping> {
        let (mut one, other) = one.zip(other).filter(|(one, other)| one.id == other.id)?;
        one.leavers.extend(other.leavers);
        one.leavers.sort_unstable();
        Some(one)
    }

    pub(crate) fn is_leaving(&self, rank: Rank) -> bool {
        self.leavers.binary_search(&rank).is_ok()
    }

    /// Returns the member that is to keep each of a leaver's `own` partitions. That is its holder, which is also the
    /// likeliest next owner, unless the holder leaves too. Returns none if no member stays.
    pub(crate) fn recipients(&self, own: &[PartitionId], holders: &[Rank], members: u32) -> Vec<Rank> {
        let staying = Vec::from_iter((0..members).map(Rank).filter(|&rank| !self.is_leaving(rank)));
        let recipient = |(partition, &holder): (&PartitionId, &Rank)| match self.is_leaving(holder) {
            false => Some(holder),
            true => Some(staying[partition.index().checked_rem(staying.len())?]),
        };
        own.iter().zip(holders).filter_map(recipient).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaving(id: u64, ranks: &[u32]) -> Stopping {
        Stopping { id, leavers: ranks.iter().copied().map(Rank).collect() }
    }

    #[test]
    fn members_stop_only_if_all_have_the_same_order() {
        let merged = |other| Stopping::merge(Some(leaving(7, &[3])), other);
        assert_eq!(merged(Some(leaving(7, &[1]))), Some(leaving(7, &[1, 3])));
        assert_eq!([merged(Some(leaving(8, &[]))), merged(None)], [None, None]);
    }

    #[test]
    fn nothing_is_handed_to_a_member_that_leaves_too() {
        let (own, holders) = ([0, 1, 2].map(PartitionId), [1, 1, 2].map(Rank));
        assert_eq!(leaving(7, &[0, 1]).recipients(&own, &holders, 4), [2, 3, 2].map(Rank));
        assert_eq!(leaving(7, &[0, 1, 2]).recipients(&own, &holders, 3), []);
    }
}
