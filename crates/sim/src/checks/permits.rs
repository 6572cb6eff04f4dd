//! No more members move saved state at once, or faster, than the cluster allows.
//!
//! A leader cannot stop a worker that it has lost, and must not wait for it. So a transfer stops counting
//! once its attempt is replaced, or has paused and dismissed its member, or its worker has been out of the leader's reach.

use std::rc::Rc;

use lockstep_protocol::{Incarnation, Upload};

use super::{Verdict, judge};
use crate::coverage::Seen;
use crate::facts::{Mover, Permits, Transfer};
use crate::world::{Process, World};

/// A bound that follows the store never rises above this in a cluster of up to twice as many workers.
const HIGHEST_MEASURED_BOUND: u32 = 32;

impl Permits {
    pub fn begin_upload(&self, process: &Process, worker: Incarnation, order: &Upload) -> Rc<Transfer> {
        // The order may have been on its way for a failure timeout, and for as long as the worker was paused.
        let wanted_at = process.now().saturating_sub(process.world.scenario.failure_timeout);
        let (job, permit) = (order.segment.checkpoint.job, order.permit);
        self.begin(process, Transfer { job, mover: Mover::Worker(worker), permit, wanted_at })
    }

    /// The transfer lasts until the result is dropped.
    pub fn begin(&self, executor: &Process, transfer: Transfer) -> Rc<Transfer> {
        let transfer = Rc::new(transfer);
        let mut transfers = self.transfers.borrow_mut();
        transfers.retain(|(process, other)| other.strong_count() > 0 && executor.world.is_alive(*process));
        transfers.push((executor.id, Rc::downgrade(&transfer)));
        let open = transfers.iter().filter_map(|(_, it)| it.upgrade());
        let counted: Vec<_> = open.filter(|it| it.counts(&executor.world)).collect();
        judge(&executor.world, check_limits(&executor.world, &counted));
        transfer
    }
}

impl Transfer {
    fn counts(&self, world: &World) -> bool {
        let jobs = world.checks.jobs.borrow();
        let Some(job) = jobs.values().find(|job| job.is_active() && job.key == self.job) else {
            return false;
        };
        let worker = match self.mover {
            Mover::Worker(worker) => Some(worker),
            Mover::Member(attempt, rank) => {
                let current = job.attempts.last().filter(|_| job.attempts.len() == attempt.0 as usize);
                // The transfer may be of a larger attempt of this number, which the log has lost.
                let member = current.and_then(|it| it.assignment.members.get(rank.index()));
                let is_dismissed = |it: &Incarnation| {
                    current.is_some_and(|it| it.has_paused) && !world.checks.reach.is_staying(*it)
                };
                member.map(|member| member.worker.incarnation).filter(|it| !is_dismissed(it))
            }
        };
        worker.is_some_and(|worker| world.checks.reach.has_lasted_since(world, worker, self.wanted_at))
    }
}

fn check_limits(world: &World, transfers: &[Rc<Transfer>]) -> Verdict {
    let (count, limit) =
        (transfers.len() as u32, world.scenario.max_store_transfers.unwrap_or(HIGHEST_MEASURED_BOUND));
    ensure!(count <= limit, "{count} members move saved state at once, with {limit} permits");
    super::load::transferring(world, transfers.len());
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
