//! This executor's place in one attempt.
//!
//! Invariant: once a newer attempt has begun, nothing done through an older assignment reaches the
//! coordinator, and all its waits end in [`Error::Interrupted`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{Error, Result};
use lockstep_net::Mesh;
use lockstep_protocol::{Activity, AttemptPlan, Footprint, Orders, PartitionId, Permit, Progress};

use super::line::{Line, State};

/// An outage shorter than this is not worth showing as a pause.
const PATIENCE: Duration = Duration::from_secs(2);
/// Pauses between tries grow to a second, or to this much for each member, so that a cluster of any size
/// asks a store in trouble about as often.
const LONGEST_PAUSE_A_MEMBER: Duration = Duration::from_millis(4);

pub struct Assignment {
    pub plan: Arc<AttemptPlan>,
    pub mesh: Mesh,
    line: Arc<Line>,
}

/// Whether the job can go on while something is retried.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Essential,
    Background,
}

impl Assignment {
    pub fn new(plan: Arc<AttemptPlan>, mesh: Mesh, line: Arc<Line>) -> Assignment {
        Assignment { plan, mesh, line }
    }

    /// This member's, ascending.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        let owned = (0..).zip(&*self.plan.owners).filter(|&(_, &owner)| owner == self.mesh.rank());
        owned.map(|(partition, _)| PartitionId(partition))
    }

    /// Waits until all of this member's links are up.
    pub fn link(&self) -> Result<()> {
        self.mesh.wait_until_linked()?;
        let links = self.mesh.routes().neighbours(self.mesh.rank()).count() as u32;
        self.report(|progress| progress.own.links = links);
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        Ok(self.mesh.interrupt().check()?)
    }

    /// Changes what the next regular report will say.
    pub fn report(&self, change: impl FnOnce(&mut Progress)) {
        let progress = &mut self.line.state.lock().progress;
        if progress.attempt == self.plan.attempt {
            change(progress);
        }
    }

    /// As [`Self::report`], but at once.
    pub fn announce(&self, change: impl FnOnce(&mut Progress)) {
        self.report(change);
        self.line.state.lock().urgent = true;
        self.line.to_tell.notify_one();
    }

    /// Ends what this member was doing. Its time goes to `next` from now on.
    pub fn turn_to(&self, next: Option<Activity>) {
        let mut state = self.line.state.lock();
        if state.progress.attempt != self.plan.attempt {
            return;
        }
        state.count_activity();
        let ended = std::mem::replace(&mut state.activity, next.map(|next| (next, Instant::now())));
        let micros = state.progress.own.timing.activity_micros;
        drop(state);
        if let Some((activity, _)) = ended {
            tracing::debug!("{activity:?} took {:?}", Duration::from_micros(micros[activity as usize]));
        }
    }

    pub fn begin(&self, activity: Activity) {
        self.turn_to(Some(activity));
        tracing::debug!("{activity:?} begins");
    }

    /// For the fields of the progress that outlive an attempt: the saved graph and the input read.
    pub fn record(&self, change: impl FnOnce(&mut Progress)) {
        change(&mut self.line.state.lock().progress);
    }

    /// Whether the members have agreed to resume from a checkpoint.
    pub fn resumes_midway(&self) -> bool {
        self.line.state.lock().progress.resumed_superstep > Some(0)
    }

    pub fn footprint(&self) -> Option<Footprint> {
        self.line.state.lock().progress.own.footprint
    }

    pub fn orders(&self) -> Orders {
        self.own(self.line.state.lock().orders)
    }

    fn own(&self, orders: Orders) -> Orders {
        if orders.attempt == self.plan.attempt { orders } else { Orders::default() }
    }

    /// Gives the first orders that are `ready`, or the newest once `patience` has run out.
    pub fn await_orders(&self, patience: Duration, ready: impl Fn(&Orders) -> bool) -> Result<Orders> {
        let mut state = self.line.state.lock();
        let is_waiting = |state: &mut State| self.check().is_ok() && !ready(&self.own(state.orders));
        self.line.heard.wait_while_for(&mut state, is_waiting, patience);
        self.check().map(|()| self.own(state.orders))
    }

    /// Runs `transfer` as one of the cluster's bounded number. One thread at a time may call this.
    pub fn with_permit<T>(&self, transfer: impl FnOnce(Permit) -> Result<T>) -> Result<T> {
        // A permit that still shows is the last one, which may have gone to another member already.
        self.await_orders(Duration::MAX, |orders| orders.permit.is_none())?;
        self.announce(|progress| progress.wants_permit = true);
        let granted = self.await_orders(Duration::MAX, |orders| orders.permit.is_some());
        let result = granted.and_then(|orders| transfer(orders.permit.expect("waited for without limit")));
        self.announce(|progress| progress.wants_permit = false);
        result
    }

    /// Tries `work` until it gives anything but [`Error::Unavailable`].
    pub fn retry<T>(&self, need: Need, work: impl FnMut() -> Result<T>) -> Result<T> {
        self.line.state.lock().storage_calls += 1;
        let result = self.keep_trying(need, work);
        self.line.state.lock().storage_calls -= 1;
        result
    }

    fn keep_trying<T>(&self, need: Need, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let (began, mut pause, mut told) = (Instant::now(), Duration::from_millis(20), false);
        let longest_pause = Duration::from_secs(1).max(LONGEST_PAUSE_A_MEMBER * self.mesh.members() as u32);
        let show = |why: Option<String>| {
            self.announce(|progress| match need {
                Need::Essential => progress.waiting_for = why,
                Need::Background => progress.cannot_save = why,
            });
        };
        loop {
            match work() {
                Err(Error::Unavailable(why)) if began.elapsed() > PATIENCE => {
                    if !std::mem::replace(&mut told, true) {
                        tracing::warn!("will keep trying: {why}");
                    }
                    show(Some(why));
                }
                Err(Error::Unavailable(_)) => {}
                result => {
                    if told {
                        show(None);
                    }
                    return result;
                }
            }
            // Members that failed together do not come back together.
            if self.mesh.interrupt().wait(pause.mul_f64(0.5 + fastrand::f64())) {
                return Err(Error::Interrupted);
            }
            pause = (pause * 2).min(longest_pause);
        }
    }
}
