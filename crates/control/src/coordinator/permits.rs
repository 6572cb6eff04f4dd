//! Leave to move saved state, so that a whole cluster never floods the store at once.
//!
//! Invariant: this leader never grants a permit that takes the holders past the limit, or their rates
//! past the total. Members are served in the order in which they asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lockstep_protocol::{Attempt, Incarnation, JobKey, Permit};

/// One member's wish for one permit. A loss or a new attempt ends it, and so frees the permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Transfer {
    pub worker: Incarnation,
    pub job: JobKey,
    pub attempt: Attempt,
    pub number: u32,
}

pub(super) struct Permits {
    limit: usize,
    bytes_per_second: Option<u64>,
    holders: BTreeMap<Transfer, Permit>,
    queue: VecDeque<Transfer>,
    peak_holders: usize,
}

impl Permits {
    pub fn new(limit: u32, bytes_per_second: Option<u64>) -> Permits {
        let limit = limit.max(1) as usize;
        Permits { limit, bytes_per_second, holders: BTreeMap::new(), queue: VecDeque::new(), peak_holders: 0 }
    }

    /// Takes in all current wishes, each with the permit that it already has, perhaps from another leader.
    pub fn update(&mut self, wishes: &BTreeMap<Transfer, Option<Permit>>) {
        self.holders.retain(|transfer, _| wishes.contains_key(transfer));
        self.holders.extend(wishes.iter().filter_map(|(transfer, held)| Some((*transfer, (*held)?))));
        let is_waiting =
            |transfer: &Transfer| wishes.contains_key(transfer) && !self.holders.contains_key(transfer);
        self.queue.retain(is_waiting);
        let queued: BTreeSet<Transfer> = self.queue.iter().copied().collect();
        self.queue
            .extend(wishes.keys().filter(|transfer| is_waiting(transfer) && !queued.contains(transfer)));
    }

    /// A transfer keeps its rate to the end, so each gets the share that holds if all `members` ask.
    pub fn grant(&mut self, members: usize) {
        let share = self.bytes_per_second.map(|total| (total / members.clamp(1, self.limit) as u64).max(1));
        while self.has_room_for(share)
            && let Some(transfer) = self.queue.pop_front()
        {
            self.holders.insert(transfer, Permit { bytes_per_second: share });
        }
        self.peak_holders = self.peak_holders.max(self.holders.len());
    }

    pub fn held_for(&self, transfer: Transfer) -> Option<Permit> {
        self.holders.get(&transfer).copied()
    }

    pub fn peak_holders(&self) -> u32 {
        self.peak_holders as u32
    }

    fn has_room_for(&self, share: Option<u64>) -> bool {
        let granted: u64 = self.holders.values().filter_map(|permit| permit.bytes_per_second).sum();
        let fits = self.bytes_per_second.is_none_or(|total| granted + share.unwrap_or(0) <= total);
        self.holders.is_empty() || (self.holders.len() < self.limit && fits)
    }
}
