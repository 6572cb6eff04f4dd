//! Which workers the first cluster's leader has been in touch with. It cannot answer for the others.

use std::time::Duration;

use lockstep_control::log;
use lockstep_protocol::{Incarnation, Term, WorkerInfo};

use crate::facts::Reach;
use crate::world::{Host, Process, World};

impl Reach {
    pub fn hear_of_notice(&self, worker: Incarnation) {
        self.leavers.borrow_mut().insert(worker);
    }

    pub(super) fn is_leaving(&self, worker: Incarnation) -> bool {
        self.leavers.borrow().contains(&worker)
    }

    /// Whether the leader may count on this worker, for all that it has heard.
    pub(super) fn is_staying(&self, worker: Incarnation) -> bool {
        self.followers.borrow().contains_key(&worker) && !self.is_leaving(worker)
    }

    /// Whether the worker follows the present leader, and has no notice.
    pub(super) fn is_led(&self, world: &World, worker: Incarnation) -> bool {
        let term = world.checks.logs.borrow()[0].term;
        self.is_staying(worker) && self.followers.borrow()[&worker].0 == term
    }

    pub fn heal(&self, world: &World, (from, to): (Host, Host)) {
        self.struck_at.borrow_mut().extend([(from, world.now()), (to, world.now())]);
    }

    pub(super) fn is_spared_since(&self, world: &World, host: Host, time: Duration) -> bool {
        !world.network.has_cut(host) && self.struck_at.borrow().get(&host).is_none_or(|struck| *struck < time)
    }

    pub fn dropped(&self, coordinator: &Process, worker: Incarnation) {
        if coordinator.world.checks.leader() == Some(coordinator.id) {
            self.dropped_at.borrow_mut().insert(worker, coordinator.world.now());
            self.followers.borrow_mut().remove(&worker);
        }
    }

    pub fn followed(&self, coordinator: &Process, worker: &WorkerInfo, term: Term) {
        let log = &coordinator.world.checks.logs.borrow()[0];
        if (log.leader, log.term) == (Some(coordinator.id), term) {
            let now = coordinator.world.now();
            self.followed_at.borrow_mut().entry((worker.incarnation, term)).or_insert(now);
            self.followers.borrow_mut().insert(worker.incarnation, (term, worker.memory_bytes));
        }
    }

    /// An entry may land long after it was decided on, and is judged by what its leader knew then.
    pub fn proposes(&self, coordinator: &Process, path: &str) {
        let log = &coordinator.world.checks.logs.borrow()[0];
        if log.leader == Some(coordinator.id) {
            let followers = self.followers.borrow();
            let memories = followers.values().filter(|(term, _)| *term == log.term).map(|(_, bytes)| *bytes);
            let mut proposals = self.followers_at_proposal.borrow_mut();
            proposals.entry((log.term, path.to_owned())).or_insert_with(|| memories.collect());
        }
    }

    /// Before an entry that cannot be taken back, a leader that has decided looks whether the position after it is taken.
    pub fn reads(&self, coordinator: &Process, path: &str) {
        let next = coordinator.world.checks.logs.borrow()[0].positions;
        if path == log::path(next + 1) {
            self.proposes(coordinator, &log::path(next));
        }
    }

    pub(super) fn memories_in_sight(&self, term: Term, path: &str) -> Vec<u64> {
        self.followers_at_proposal.borrow_mut().remove(&(term, path.to_owned())).unwrap_or_default()
    }

    /// Whether the leader has been in touch with the worker since `time`, and still is.
    pub(super) fn has_followed_since(&self, world: &World, worker: Incarnation, time: Duration) -> bool {
        self.followers.borrow().contains_key(&worker) && self.has_lasted_since(world, worker, time)
    }

    /// False if a leader's connection to the worker has ended since `time`, or if the worker has taken most
    /// of a failure timeout to find a new leader.
    pub(super) fn has_lasted_since(&self, world: &World, worker: Incarnation, time: Duration) -> bool {
        let log = &world.checks.logs.borrow()[0];
        let in_time = time.max(log.term_began + world.scenario.failure_timeout * 3 / 4);
        self.dropped_at.borrow().get(&worker).is_none_or(|dropped| *dropped < time)
            && self.followed_at.borrow().get(&(worker, log.term)).is_some_and(|heard| *heard <= in_time)
    }
}
