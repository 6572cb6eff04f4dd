//! Which workers the first cluster's leader has been in touch with. It cannot answer for the others.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Incarnation, Term};

use crate::world::{Process, World};

#[derive(Default)]
pub struct Reach {
    /// When a leader's connection to each worker last ended.
    dropped_at: RefCell<BTreeMap<Incarnation, Duration>>,
    /// When each worker was first heard to follow the leader of each term.
    followed_at: RefCell<BTreeMap<(Incarnation, Term), Duration>>,
}

impl Reach {
    pub fn dropped(&self, coordinator: &Process, worker: Incarnation) {
        if coordinator.world.checks.leader() == Some(coordinator.id) {
            self.dropped_at.borrow_mut().insert(worker, coordinator.world.now());
        }
    }

    pub fn followed(&self, coordinator: &Process, worker: Incarnation, term: Term) {
        let log = &coordinator.world.checks.logs.borrow()[0];
        if (log.leader, log.term) == (Some(coordinator.id), term) {
            self.followed_at.borrow_mut().entry((worker, term)).or_insert(coordinator.world.now());
        }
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
