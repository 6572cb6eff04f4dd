//! When the first cluster's leader was in touch with each worker, and when faults struck each host.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Incarnation, Term};

use crate::world::Host;

#[derive(Default)]
pub struct Reach {
    /// When a leader's connection to each worker last ended.
    pub dropped_at: RefCell<BTreeMap<Incarnation, Duration>>,
    /// When a fault last killed or paused a process on each host, or had one of its links cut.
    pub struck_at: RefCell<BTreeMap<Host, Duration>>,
    /// The workers that a coordinator has heard to have notice.
    pub leavers: RefCell<BTreeSet<Incarnation>>,
    /// When each worker was first heard to follow the leader of each term.
    pub followed_at: RefCell<BTreeMap<(Incarnation, Term), Duration>>,
    /// The memory of each worker that follows a leader now, with that leader's term.
    pub followers: RefCell<BTreeMap<Incarnation, (Term, u64)>>,
    /// The memories of a leader's followers when it first began to append at a path, by its term and that path.
    pub followers_at_proposal: RefCell<BTreeMap<(Term, String), Vec<u64>>>,
}

impl Reach {
    pub fn strike(&self, host: Host, now: Duration) {
        self.struck_at.borrow_mut().insert(host, now);
    }
}
