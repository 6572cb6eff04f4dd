//! A cluster-wide FIFO semaphore for transfers of checkpoints and saved graphs. It limits how many workers use the store
//! at once, and their total bandwidth. A *permit* lets one worker make one transfer.
//!
//! Invariant: this leader never grants a permit that takes the holders past the limit, or their rates
//! past the total. Members are served in the order in which they asked. Passing one permit on takes a
//! time that does not grow with the cluster.

mod bound;

use std::collections::{BTreeMap, VecDeque};

use lockstep_protocol::{Attempt, Incarnation, JobKey, Permit};
use rustc_hash::{FxHashMap, FxHashSet};

use self::bound::Bound;
use crate::Tick;

/// A worker and its executor use the store independently, each for one transfer at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Requester {
    Worker(Incarnation),
    Executor(Incarnation),
}

/// One request for one permit. A loss ends it, and so frees the permit. A new attempt ends an executor's too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Transfer {
    Segment(Incarnation),
    OfMember { worker: Incarnation, job: JobKey, attempt: Attempt, number: u32 },
}

impl Transfer {
    pub fn worker(self) -> Incarnation {
        let (Transfer::Segment(worker) | Transfer::OfMember { worker, .. }) = self;
        worker
    }

    fn requester(self) -> Requester {
        match self {
            Transfer::Segment(worker) => Requester::Worker(worker),
            Transfer::OfMember { worker, .. } => Requester::Executor(worker),
        }
    }
}

/// With the permit that the member says it has, perhaps from another leader.
pub(crate) type PermitRequest = (Transfer, Option<Permit>);

pub(super) struct Permits {
    bound: Bound,
    /// How many the running jobs had at the last grant.
    members: usize,
    bytes_per_second: Option<u64>,
    permit_requests: FxHashMap<Requester, Transfer>,
    holders: BTreeMap<Transfer, Held>,
    /// Those that have ended or been met since they joined it are passed over.
    queue: VecDeque<Transfer>,
    peak_holders: usize,
}

struct Held {
    permit: Permit,
    /// This is `None` for a permit that another leader granted.
    granted_at: Option<Tick>,
}

impl Permits {
    /// Without a `limit`, the bound on holders follows the store's speed.
    pub fn new(limit: Option<u32>, bytes_per_second: Option<u64>) -> Permits {
        Permits {
            bound: Bound::new(limit),
            members: 0,
            bytes_per_second,
            permit_requests: FxHashMap::default(),
            holders: BTreeMap::new(),
            queue: VecDeque::new(),
            peak_holders: 0,
        }
    }

    /// Takes in a worker's report, which has its present request and the bytes of the last transfer that it ended.
    pub fn hear(
        &mut self,
        now: Tick,
        requester: Requester,
        permit_request: Option<PermitRequest>,
        last_transfer_bytes: u64,
    ) {
        // A request that has merely not been granted yet is no sign that the bound is reached.
        let others_wait = self.permit_requests.len() > self.holders.len().max(self.limit());
        if let Some(Held { granted_at: Some(granted_at), .. }) = self.note(requester, permit_request)
            && others_wait
        {
            self.bound.measure(granted_at, now, last_transfer_bytes, self.members);
        }
    }

    /// Returns the permit that the worker no longer holds, if there is one.
    fn note(&mut self, requester: Requester, permit_request: Option<PermitRequest>) -> Option<Held> {
        let transfer = permit_request.map(|(transfer, _)| transfer);
        let before = match transfer {
            Some(transfer) => self.permit_requests.insert(requester, transfer),
            None => self.permit_requests.remove(&requester),
        };
        if let Some((transfer, Some(permit))) = permit_request {
            self.holders.entry(transfer).or_insert(Held { permit, granted_at: None }).permit = permit;
        }
        if before == transfer {
            return None;
        }
        self.queue.extend(transfer);
        self.holders.remove(&before?)
    }

    /// Takes in all current requests, and ends any others.
    pub fn update(&mut self, permit_requests: impl Iterator<Item = PermitRequest>) {
        let mut current = FxHashSet::default();
        for permit_request @ (transfer, _) in permit_requests {
            self.note(transfer.requester(), Some(permit_request));
            current.insert(transfer.requester());
        }
        self.permit_requests.retain(|requester, _| current.contains(requester));
        self.holders.retain(|transfer, _| current.contains(&transfer.requester()));
    }

    /// Returns the new holders. A transfer keeps its rate to the end, so each gets the share that holds if
    /// all `members` ask. The segments of a checkpoint all ask at once, so they also share what would otherwise lie idle.
    pub fn grant(&mut self, now: Tick, members: usize) -> Vec<Incarnation> {
        self.members = members;
        let share = self.bytes_per_second.map(|total| (total / members.clamp(1, self.limit()) as u64).max(1));
        let mut granted = Vec::new();
        while self.has_room_for(share)
            && let Some(transfer) = self.queue.pop_front()
        {
            if self.permit_requests.get(&transfer.requester()) == Some(&transfer)
                && !self.holders.contains_key(&transfer)
            {
                let idle =
                    share.filter(|_| matches!(transfer, Transfer::Segment(_))).map(|it| self.idle_share(it));
                let permit = Permit { bytes_per_second: share.max(idle) };
                self.holders.insert(transfer, Held { permit, granted_at: Some(now) });
                granted.push(transfer.worker());
            }
        }
        self.peak_holders = self.peak_holders.max(self.holders.len());
        granted
    }

    pub fn holders(&self) -> impl Iterator<Item = Transfer> {
        self.holders.keys().copied()
    }

    /// Returns how many workers have a segment to upload. They need not be members of any job.
    pub fn uploaders(&self) -> usize {
        self.permit_requests.keys().filter(|requester| matches!(requester, Requester::Worker(_))).count()
    }

    pub fn held_for(&self, transfer: Transfer) -> Option<Permit> {
        self.holders.get(&transfer).map(|held| held.permit)
    }

    /// How many may hold a permit now.
    pub fn limit(&self) -> usize {
        self.bound.limit(self.members)
    }

    /// Whether workers that were out of reach have come back with more transfers than there are permits or bandwidth for.
    pub fn are_overdrawn(&self) -> bool {
        self.holders.len() > self.limit()
            || (self.holders.len() > 1
                && self.bytes_per_second.is_some_and(|total| self.granted_bytes_per_second() > total))
    }

    pub fn peak_holders(&self) -> u32 {
        self.peak_holders as u32
    }

    /// Returns an equal part of the free bandwidth for each request that waits, with one `share` kept for the next to come.
    fn idle_share(&self, share: u64) -> u64 {
        let waiting = self.permit_requests.len().saturating_sub(self.holders.len()).max(1);
        self.free_bytes_per_second().unwrap_or(0).saturating_sub(share) / waiting as u64
    }

    fn granted_bytes_per_second(&self) -> u64 {
        self.holders.values().filter_map(|held| held.permit.bytes_per_second).sum()
    }

    fn free_bytes_per_second(&self) -> Option<u64> {
        self.bytes_per_second.map(|total| total.saturating_sub(self.granted_bytes_per_second()))
    }

    fn has_room_for(&self, share: Option<u64>) -> bool {
        let fits = share <= self.free_bytes_per_second();
        self.holders.is_empty() || (self.holders.len() < self.limit() && fits)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_segment_that_is_uploaded_alone_gets_all_the_bandwidth_but_one_share() {
        let (mut permits, now) = (Permits::new(None, Some(400)), Tick::default());
        let rates = [1, 2, 3].map(|worker| {
            let transfer = Transfer::Segment(Incarnation(worker));
            permits.hear(now, transfer.requester(), Some((transfer, None)), 0);
            permits.grant(now, 4);
            permits.held_for(transfer).and_then(|permit| permit.bytes_per_second)
        });
        assert_eq!(rates, [Some(300), Some(100), None]);
    }

    #[test]
    fn members_that_all_fit_within_the_bound_never_lower_it() {
        const MEMBERS: usize = 32;
        let (mut permits, mut now) = (Permits::new(None, None), Tick::default());
        let permit_request = |worker, number| {
            Some((Transfer::OfMember { worker, job: JobKey(1), attempt: Attempt(1), number }, None))
        };
        let (one, other) = (Incarnation(1), Incarnation(2));
        // One transfer always ends just after another member has asked, and before the next grant.
        for number in 0..200 {
            permits.hear(now, Requester::Executor(one), permit_request(one, number), 1000);
            permits.grant(now, MEMBERS);
            now = now + Duration::from_secs(1);
            permits.hear(now, Requester::Executor(other), permit_request(other, number), 1000);
            permits.hear(now, Requester::Executor(one), None, 1000);
            permits.grant(now, MEMBERS);
            permits.hear(now, Requester::Executor(other), None, 1000);
            assert_eq!(permits.limit(), MEMBERS);
        }
    }
}
