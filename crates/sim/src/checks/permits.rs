//! No more members move saved state at once, or faster, than the cluster allows.
//!
//! A leader cannot stop a worker that it has lost, and must not wait for it. So a transfer stops counting
//! once its attempt is replaced, or its worker has been out of the leader's reach.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use lockstep_protocol::{Attempt, JobKey, Permit, Rank};

use super::{JobFacts, Verdict, judge};
use crate::coverage::Seen;
use crate::world::{Process, World};

/// A bound that follows the store never rises above this in a cluster of up to twice as many workers.
const HIGHEST_MEASURED_BOUND: u32 = 32;

#[derive(Default)]
pub struct Permits {
    transfers: RefCell<Vec<Weak<Transfer>>>,
}

pub struct Transfer {
    pub job: JobKey,
    pub attempt: Attempt,
    pub rank: Rank,
    pub permit: Permit,
    pub wanted_at: Duration,
}

impl Permits {
    /// The transfer lasts until the result is dropped.
    pub fn begin(&self, executor: &Process, transfer: Transfer) -> Rc<Transfer> {
        let transfer = Rc::new(transfer);
        let mut transfers = self.transfers.borrow_mut();
        transfers.retain(|other| other.strong_count() > 0);
        transfers.push(Rc::downgrade(&transfer));
        let open = transfers.iter().filter_map(Weak::upgrade);
        let counted: Vec<_> = open.filter(|it| it.counts(&executor.world)).collect();
        judge(&executor.world, check_limits(&executor.world, &counted));
        transfer
    }
}

impl Transfer {
    fn counts(&self, world: &World) -> bool {
        let jobs = world.checks.jobs.borrow();
        let is_current = |job: &&JobFacts| {
            job.is_active() && (job.key, job.attempts.len()) == (self.job, self.attempt.0 as usize)
        };
        jobs.values().find(is_current).and_then(|job| job.attempts.last()).is_some_and(|attempt| {
            // The transfer may be of a larger attempt of this number, which the log has lost.
            let seat = attempt.roster.seats.get(self.rank.index());
            seat.is_some_and(|seat| {
                world.checks.reach.has_lasted_since(world, seat.worker.incarnation, self.wanted_at)
            })
        })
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
