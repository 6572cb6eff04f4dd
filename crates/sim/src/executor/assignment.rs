//! An executor's place in one attempt. Once that is abandoned, all its waits are interrupted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Routes;
use lockstep_protocol::{AttemptPlan, Orders, PartitionId, Progress, Rank};

use super::{Error, Line, Neighbour, REPORT_EVERY, Result};
use crate::Seen;
use crate::checks::Transfer;
use crate::world::{millis, seconds, until};

const PATIENCE: Duration = seconds(2);

pub struct Assignment {
    pub line: Rc<Line>,
    pub plan: Arc<AttemptPlan>,
    pub rank: Rank,
    /// This member's, ascending.
    partitions: Vec<PartitionId>,
    pub routes: Routes,
    /// Ascending.
    pub neighbours: Vec<Neighbour>,
    pub rounds: Cell<u32>,
    /// While a round waits, it polls the links in place of the background thread.
    pub is_in_round: Cell<bool>,
    pub links_due_at: Cell<Duration>,
    /// The neighbours that the background thread is to dial again.
    pub redials: RefCell<Vec<Rank>>,
    pub is_saving_checkpoint: Cell<bool>,
    is_abandoned: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Essential,
    Background,
}

impl Assignment {
    pub fn new(line: Rc<Line>, plan: Arc<AttemptPlan>, rank: Rank) -> Assignment {
        let routes = Routes::new(plan.machines.clone(), plan.rows);
        if routes.rows() > 1 && routes.machine_size(rank) != routes.machine_size(Rank(0)) {
            line.process.world.see(Seen::RelayedOnUnevenMachines);
        }
        let neighbours = routes.neighbours(rank).map(|peer| Neighbour::new(&routes, rank, peer)).collect();
        let owned = (0..).map(PartitionId).zip(&*plan.owners).filter(|(_, owner)| **owner == rank);
        Assignment {
            partitions: owned.map(|(id, _)| id).collect(),
            line,
            plan,
            rank,
            routes,
            neighbours,
            rounds: Cell::new(0),
            is_in_round: Cell::new(false),
            links_due_at: Cell::default(),
            redials: RefCell::default(),
            is_saving_checkpoint: Cell::new(false),
            is_abandoned: Cell::new(false),
        }
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.iter().copied()
    }

    pub fn abandon(&self) {
        self.is_abandoned.set(true);
    }

    pub fn check(&self) -> Result<()> {
        if self.is_abandoned.get() { Err(Error::Interrupted) } else { Ok(()) }
    }

    pub fn report(&self, change: impl FnOnce(&mut Progress)) {
        self.report_within(REPORT_EVERY, change);
    }

    pub fn announce(&self, change: impl FnOnce(&mut Progress)) {
        self.report_within(Duration::ZERO, change);
    }

    fn report_within(&self, delay: Duration, change: impl FnOnce(&mut Progress)) {
        let Line { process, progress, report_by, .. } = &*self.line;
        let mut progress = progress.borrow_mut();
        if progress.attempt == self.plan.attempt {
            change(&mut progress);
        }
        report_by.update(|time| time.min(process.now() + delay));
        if process.has_reached(report_by.get()) {
            process.wake();
        }
    }

    pub fn orders(&self) -> Orders {
        Some(self.line.orders.get()).filter(|orders| orders.attempt == self.plan.attempt).unwrap_or_default()
    }

    pub async fn wait_for<T>(&self, mut ready: impl FnMut() -> Option<T>) -> Result<T> {
        until(|| self.check().map(|()| ready()).transpose()).await
    }

    pub async fn sleep(&self, duration: Duration) -> Result<()> {
        let process = &self.line.process;
        let deadline = process.now() + duration;
        self.wait_for(|| process.has_reached(deadline).then_some(())).await
    }

    /// Takes between half of `longest` and all of it.
    pub async fn work_for(&self, longest: Duration) -> Result<()> {
        let world = &self.line.process.world;
        self.sleep(longest - world.dice.up_to(world.scenario.skew.min(longest / 2))).await
    }

    pub async fn with_permit<T>(&self, transfer: impl AsyncFnOnce() -> Result<T>) -> Result<T> {
        self.wait_for(|| self.orders().permit.is_none().then_some(())).await?;
        self.announce(|progress| progress.wants_permit = true);
        let process = &self.line.process;
        let wanted_at = process.world.now();
        let result = async {
            let permit = self.wait_for(|| self.orders().permit).await?;
            let (job, attempt, rank) = (self.line.job.key, self.plan.attempt, self.rank);
            let _in_progress = process
                .world
                .checks
                .permits
                .begin(process, Transfer { job, attempt, rank, permit, wanted_at });
            self.sleep(process.world.dice.up_to(process.world.scenario.transfer_time)).await?;
            transfer().await
        };
        let result = result.await;
        self.announce(|progress| progress.wants_permit = false);
        result
    }

    pub async fn retry<T>(&self, need: Need, work: impl AsyncFn() -> Result<T>) -> Result<T> {
        self.line.storage_calls.update(|calls| calls + 1);
        let result = self.keep_trying(need, work).await;
        self.line.storage_calls.update(|calls| calls - 1);
        result
    }

    async fn keep_trying<T>(&self, need: Need, work: impl AsyncFn() -> Result<T>) -> Result<T> {
        let process = &self.line.process;
        let (began, mut pause) = (process.now(), millis(20));
        let show = |why: Option<String>| {
            if need == Need::Essential && process.now() - began > PATIENCE {
                self.announce(|progress| progress.waiting_for = why);
            }
        };
        loop {
            match work().await {
                Err(Error::Unavailable(why)) => show(Some(why)),
                result => {
                    show(None);
                    return result;
                }
            }
            self.sleep(pause).await?;
            pause = (pause * 2).min(seconds(1));
        }
    }
}
