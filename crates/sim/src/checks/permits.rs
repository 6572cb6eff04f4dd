//! No more members move saved state at once, or faster, than the cluster allows.
//!
//! A leader cannot stop a worker that it has lost, and must not wait for it. So a transfer stops counting
//! once its attempt is replaced, once the leader's connection to its worker ends, or if its worker takes
//! most of a failure timeout to find a new leader.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use lockstep_protocol::{Attempt, JobKey, Permit, Term};

use super::{Verdict, judge};
use crate::coverage::Seen;
use crate::world::{Host, Process, World};

#[derive(Default)]
pub struct Permits {
    transfers: RefCell<Vec<Weak<Transfer>>>,
    /// When a leader's connection to each worker last ended.
    dropped_at: RefCell<BTreeMap<Host, Duration>>,
    /// When each worker was first heard to follow the leader of each term.
    followed_at: RefCell<BTreeMap<(Host, Term), Duration>>,
}

/// Lasts until it is dropped.
pub struct Transfer {
    host: Host,
    job: JobKey,
    attempt: Attempt,
    permit: Permit,
    wanted_at: Duration,
}

impl Permits {
    pub fn dropped(&self, coordinator: &Process, worker: Host) {
        if coordinator.world.checks.logs.borrow().iter().any(|log| log.leader == Some(coordinator.id)) {
            self.dropped_at.borrow_mut().insert(worker, coordinator.world.now());
        }
    }

    pub fn followed(&self, coordinator: &Process, worker: Host, term: Term) {
        let logs = coordinator.world.checks.logs.borrow();
        if logs.iter().any(|log| (log.leader, log.term) == (Some(coordinator.id), term)) {
            self.followed_at.borrow_mut().entry((worker, term)).or_insert(coordinator.world.now());
        }
    }

    pub fn begin(
        &self,
        executor: &Process,
        job: JobKey,
        attempt: Attempt,
        permit: Permit,
        wanted_at: Duration,
    ) -> Rc<Transfer> {
        let transfer = Rc::new(Transfer { host: executor.host, job, attempt, permit, wanted_at });
        let mut transfers = self.transfers.borrow_mut();
        transfers.retain(|other| other.strong_count() > 0);
        transfers.push(Rc::downgrade(&transfer));
        let open = transfers.iter().filter_map(Weak::upgrade);
        let counted: Vec<_> = open.filter(|it| self.counts(&executor.world, it)).collect();
        judge(&executor.world, check_limits(&executor.world, &counted));
        transfer
    }

    /// Only the first cluster's are counted.
    fn counts(&self, world: &World, transfer: &Transfer) -> bool {
        let (jobs, log) = (world.checks.jobs.borrow(), &world.checks.logs.borrow()[0]);
        let is_current = jobs.values().any(|job| {
            (job.key, job.attempts.len()) == (transfer.job, transfer.attempt.0 as usize)
                && job.is_active()
                && world.scenario.jobs[job.index].cluster == 0
        });
        let in_time = transfer.wanted_at.max(log.term_began + world.scenario.failure_timeout * 3 / 4);
        is_current
            && self.dropped_at.borrow().get(&transfer.host).is_none_or(|time| *time < transfer.wanted_at)
            && self.followed_at.borrow().get(&(transfer.host, log.term)).is_some_and(|time| *time <= in_time)
    }
}

fn check_limits(world: &World, transfers: &[Rc<Transfer>]) -> Verdict {
    let (count, limit) = (transfers.len() as u32, world.scenario.max_store_transfers);
    ensure!(count <= limit, "{count} members move saved state at once, with {limit} permits");
    if count == limit {
        world.see(Seen::AllPermitsInUse);
    }
    if let Some(limit) = world.scenario.store_bytes_per_second {
        let rate: Option<u64> = transfers.iter().map(|transfer| transfer.permit.bytes_per_second).sum();
        ensure!(
            rate.is_some_and(|rate| rate <= limit),
            "transfers run at {rate:?} bytes a second, over {limit}"
        );
    }
    Ok(())
}
