//! An executor's place in one attempt. Once that is abandoned, all its waits are interrupted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Routes;
use lockstep_protocol::{Attempt, AttemptPlan, PartitionId, Permit, Progress, Rank};
use lockstep_recovery::{Member, Need, Next};

use super::{ControlChannel, Data, Error, Event, Neighbour, REPORT_EVERY, Result};
use crate::Seen;
use crate::checks;
use crate::facts::{Mover, Transfer};
use crate::world::until;

pub struct Assignment {
    pub control_channel: Rc<ControlChannel>,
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
    /// When this superstep's messages entered a queue, until its barrier opens.
    pub blocked_since: Cell<Option<Duration>>,
    is_abandoned: Cell<bool>,
}

impl Assignment {
    pub fn new(control_channel: Rc<ControlChannel>, plan: Arc<AttemptPlan>, rank: Rank) -> Assignment {
        let routes = Routes::new(plan.machines.clone(), plan.rows);
        if routes.rows() > 1 && routes.machine_size(rank) != routes.machine_size(Rank(0)) {
            control_channel.process.world.see(Seen::RelayedOnUnevenMachines);
        }
        let neighbours = routes.neighbours(rank).map(|peer| Neighbour::new(&routes, rank, peer)).collect();
        let owned = (0..).map(PartitionId).zip(&*plan.owners).filter(|(_, owner)| **owner == rank);
        Assignment {
            partitions: owned.map(|(id, _)| id).collect(),
            control_channel,
            plan,
            rank,
            routes,
            neighbours,
            rounds: Cell::new(0),
            is_in_round: Cell::new(false),
            links_due_at: Cell::default(),
            redials: RefCell::default(),
            is_saving_checkpoint: Cell::new(false),
            blocked_since: Cell::default(),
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

    /// Changes what the next regular report will say.
    pub fn report(&self, change: impl FnOnce(&mut Progress)) {
        let ControlChannel { process, member, report_by, .. } = &*self.control_channel;
        if let Some(progress) = member.borrow_mut().progress_of(self.plan.attempt) {
            change(progress);
        }
        report_by.update(|time| time.min(process.now() + REPORT_EVERY));
        if process.has_reached(report_by.get()) {
            process.wake();
        }
    }

    /// Hands an event of this attempt to the state machine.
    pub fn tell(&self, event: Event) {
        // Another thread may have work now.
        if !matches!(event, Event::Stepped { .. }) {
            self.control_channel.process.wake();
        }
        self.control_channel.drive(|member, now| member.handle(now, self.plan.attempt, event));
        self.check_progress();
        self.report(|_| {});
    }

    fn check_progress(&self) {
        let ControlChannel { process, member, job, .. } = &*self.control_channel;
        if let Some(progress) = member.borrow_mut().progress_of(self.plan.attempt) {
            checks::progress_shown(process, job.key, self.rank, progress);
        }
    }

    /// Waits until the state machine has work for the calling thread. Returns `None` if it will have no more.
    pub async fn next<T>(
        &self,
        mut poll: impl FnMut(&mut Member<Data>, Duration, Attempt) -> Next<T>,
    ) -> Option<T> {
        until(|| match self.control_channel.drive(|member, now| poll(member, now, self.plan.attempt)) {
            Next::Run(work) => Some(Some(work)),
            Next::Wait(deadline) => {
                // A member that has waited for the store reports its stop without an event.
                self.check_progress();
                deadline.map(|deadline| self.control_channel.process.has_reached(deadline));
                None
            }
            Next::Over => Some(None),
        })
        .await
    }

    pub async fn wait_for<T>(&self, mut ready: impl FnMut() -> Option<T>) -> Result<T> {
        until(|| self.check().map(|()| ready()).transpose()).await
    }

    pub async fn sleep(&self, duration: Duration) -> Result<()> {
        let process = &self.control_channel.process;
        let deadline = process.now() + duration;
        self.wait_for(|| process.has_reached(deadline).then_some(())).await
    }

    /// Takes between half of `longest` and all of it.
    pub async fn work_for(&self, longest: Duration) -> Result<()> {
        let world = &self.control_channel.process.world;
        self.sleep(longest - world.dice.up_to(world.scenario.skew.min(longest / 2))).await
    }

    pub async fn with_permit<T>(&self, transfer: impl AsyncFnOnce() -> Result<T>) -> Result<T> {
        let delayed = async |delay| {
            self.sleep(delay).await?;
            transfer().await
        };
        self.with_permit_of((Member::poll_permit, Member::release_permit), delayed).await
    }

    /// The `transfer` is given the time that it is to take.
    pub async fn with_permit_of<T>(
        &self,
        (poll, release): (
            impl Fn(&mut Member<Data>, Attempt) -> Next<Permit>,
            impl Fn(&mut Member<Data>, Attempt, u64),
        ),
        transfer: impl AsyncFnOnce(Duration) -> Result<T>,
    ) -> Result<T> {
        let process = &self.control_channel.process;
        let mut wanted_at = process.world.now();
        let permit = self.next(|member, _, attempt| {
            if !member.progress().wants_permit {
                wanted_at = process.world.now();
            }
            poll(member, attempt)
        });
        let permit = permit.await;
        let result = async {
            let permit = permit.ok_or(Error::Interrupted)?;
            let (job, attempt, rank) = (self.control_channel.job.key, self.plan.attempt, self.rank);
            let _in_progress = process
                .world
                .checks
                .permits
                .begin(process, Transfer { job, mover: Mover::Member(attempt, rank), permit, wanted_at });
            transfer(process.world.dice.up_to(process.world.scenario.transfer_time)).await
        };
        let result = result.await;
        self.control_channel.drive(|member, _| release(member, self.plan.attempt, result.is_ok().into()));
        result
    }

    pub async fn retry<T>(&self, need: Need, work: impl AsyncFn() -> Result<T>) -> Result<T> {
        let (control_channel, attempt) = (&self.control_channel, self.plan.attempt);
        let mut retry = control_channel.drive(|member, now| member.begin_retry(now, need));
        let result = loop {
            let why = match work().await {
                Err(Error::Unavailable(why)) => why,
                result => break result,
            };
            let pause =
                control_channel.drive(|member, now| member.handle_outage(now, attempt, &mut retry, &why));
            if let Err(interrupted) =
                self.sleep(pause / 2 + control_channel.process.world.dice.up_to(pause)).await
            {
                break Err(interrupted);
            }
        };
        control_channel.drive(|member, _| member.end_retry(attempt, retry));
        result
    }
}
