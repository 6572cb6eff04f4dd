//! This executor's place in one attempt.
//!
//! Invariant: once a newer attempt has begun, nothing done through an older assignment reaches the
//! coordinator, and all its waits end in [`Error::Interrupted`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lockstep_engine::{Error, ReplayLog, Result};
use lockstep_net::Mesh;
use lockstep_protocol::{Activity, Attempt, AttemptPlan, Footprint, PartitionId, Progress};
use lockstep_recovery::{Need, Next};
use lockstep_store::Pace;

use super::control_channel::ControlChannel;
use super::data::{Event, Member, Task, Upload};
use super::peers::Peers;
use crate::storage::bad_sectors::BadSectors;

pub struct Assignment {
    pub plan: Arc<AttemptPlan>,
    pub mesh: Arc<Mesh>,
    pub bad_sectors: BadSectors,
    peers: Arc<Peers>,
    control_channel: Arc<ControlChannel>,
}

impl Assignment {
    pub(super) fn among(peers: Arc<Peers>, control_channel: Arc<ControlChannel>) -> Assignment {
        let bad_sectors = BadSectors::new(peers.mesh.failure_timeout());
        Assignment { plan: peers.plan.clone(), mesh: peers.mesh.clone(), bad_sectors, peers, control_channel }
    }

    #[cfg(test)]
    pub fn new(plan: Arc<AttemptPlan>, mesh: Mesh, control_channel: Arc<ControlChannel>) -> Assignment {
        Assignment::among(Peers::new(plan, mesh), control_channel)
    }

    /// This member's, ascending.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        let owned = (0..).zip(&*self.plan.owners).filter(|&(_, &owner)| owner == self.mesh.rank());
        owned.map(|(partition, _)| PartitionId(partition))
    }

    /// Waits until all of this member's links are up. The caller must have freed the last attempt's memory.
    pub fn link(&self) -> Result<()> {
        self.link_beside(|| Ok(()))
    }

    /// As [`Self::link`], and does some `work` meanwhile.
    pub fn link_beside(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.peers.has_torn_down.store(true, Relaxed);
        work()?;
        self.mesh.wait_until_linked()?;
        self.report(|progress| progress.own.links = self.mesh.links() as u32);
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        Ok(self.mesh.interrupt().check()?)
    }

    /// Changes what the next regular report will say.
    pub fn report(&self, change: impl FnOnce(&mut Progress)) {
        if let Some(progress) = self.control_channel.state.lock().member.progress_of(self.plan.attempt) {
            change(progress);
        }
    }

    /// As [`Self::report`], but at once.
    pub fn announce(&self, change: impl FnOnce(&mut Progress)) {
        self.report(change);
        self.control_channel.drive(|member, _| member.request_urgent_report());
    }

    /// Ends what this member was doing. Its time goes to `next` from now on.
    pub fn turn_to(&self, next: Option<Activity>) {
        let mut state = self.control_channel.state.lock();
        if state.member.progress().attempt != self.plan.attempt {
            return;
        }
        state.count_activity();
        let ended = std::mem::replace(&mut state.activity, next.map(|next| (next, Instant::now())));
        let micros = state.member.progress().own.timing.activity_micros;
        drop(state);
        if let Some((activity, _)) = ended {
            tracing::debug!("{activity:?} took {:?}", Duration::from_micros(micros[activity as usize]));
        }
    }

    pub fn begin(&self, activity: Activity) {
        self.turn_to(Some(activity));
        tracing::debug!("{activity:?} begins");
    }

    /// Whether the attempt resumes from a checkpoint.
    pub fn resumes_midway(&self) -> bool {
        self.plan.resume_from.is_some()
    }

    /// Returns what this member last worked out that it needs, in this attempt or an earlier one.
    pub fn footprint(&self) -> Option<Footprint> {
        self.control_channel.state.lock().member.progress().own.footprint
    }

    pub fn count_input(&self, bytes: u64) {
        self.control_channel.state.lock().member.count_input(bytes);
    }

    /// Calls the state machine with this attempt, and frees what it lets go of.
    pub fn drive<T>(&self, call: impl FnOnce(&mut Member, Attempt) -> T) -> T {
        self.control_channel.drive(|member, _| call(member, self.plan.attempt))
    }

    /// Hands an event of this attempt to the state machine.
    pub fn tell(&self, event: Event) {
        // Supersteps can be very short, and the end of one gives no other thread anything to do.
        let may_bring_work = !matches!(event, Event::Stepped { .. });
        self.control_channel.drive(|member, now| member.handle(now, self.plan.attempt, event));
        if may_bring_work {
            self.control_channel.heard.notify_all();
        }
    }

    /// Performs the state machine's tasks until the attempt has no more.
    pub fn perform_tasks(&self, mut perform: impl FnMut(Task) -> Result<Event>) -> Result<()> {
        while let Some(task) = self.wait_for(Member::poll_task) {
            self.tell(perform(task)?);
        }
        Ok(())
    }

    /// Waits for the next upload. Returns `None` if the attempt will have no more.
    pub fn next_upload(&self) -> Option<Upload> {
        self.wait_for(Member::poll_upload)
    }

    /// Drops from the `log` what is older than the newest safe checkpoint.
    pub fn prune(&self, log: &ReplayLog) {
        let safe_superstep = self.control_channel.state.lock().member.safe_superstep(self.plan.attempt);
        log.forget_before(safe_superstep);
    }

    pub fn vote(&self) -> bool {
        self.control_channel.state.lock().member.vote(self.control_channel.now(), self.plan.attempt)
    }

    pub fn ends_graph_file(&self) -> bool {
        self.control_channel
            .state
            .lock()
            .member
            .ends_graph_file(self.control_channel.now(), self.plan.attempt)
    }

    fn wait_for<T>(&self, mut poll: impl FnMut(&mut Member, Duration, Attempt) -> Next<T>) -> Option<T> {
        let (control_channel, mut state) = (&self.control_channel, self.control_channel.state.lock());
        while self.check().is_ok() {
            let now = control_channel.now();
            let next = poll(&mut state.member, now, self.plan.attempt);
            control_channel.report_if_urgent(&state);
            match next {
                Next::Run(work) => {
                    let _freed_without_the_lock = state.member.take_released();
                    drop(state);
                    return Some(work);
                }
                Next::Wait(Some(deadline)) => {
                    _ = control_channel.heard.wait_for(&mut state, deadline.saturating_sub(now))
                }
                Next::Wait(None) => control_channel.heard.wait(&mut state),
                Next::Over => break,
            }
        }
        None
    }

    /// Runs `transfer` as one of the cluster's bounded number. One thread at a time may call this.
    pub fn with_permit<T>(&self, transfer: impl FnOnce(Pace) -> Result<T>) -> Result<T> {
        let permit = self.wait_for(|member, _, attempt| member.poll_permit(attempt));
        let pace = permit.map(|permit| Pace::new(permit.bytes_per_second));
        let result = pace.clone().ok_or(Error::Interrupted).and_then(transfer);
        let bytes = pace.filter(|_| result.is_ok()).map_or(0, |pace| pace.bytes());
        self.control_channel.drive(|member, _| member.release_permit(self.plan.attempt, bytes));
        result
    }

    /// Tries `work` until it gives anything but [`Error::Unavailable`].
    pub fn retry<T>(&self, need: Need, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let (control_channel, attempt) = (&self.control_channel, self.plan.attempt);
        let mut retry = control_channel.drive(|member, now| member.begin_retry(now, need));
        let result = loop {
            let why = match work() {
                Err(Error::Unavailable(why)) => why,
                result => break result,
            };
            let was_shown = retry.is_shown();
            let pause =
                control_channel.drive(|member, now| member.handle_outage(now, attempt, &mut retry, &why));
            if retry.is_shown() && !was_shown {
                tracing::warn!("will keep trying: {why}");
            }
            // Members that failed together do not come back together.
            if self.mesh.interrupt().wait(pause.mul_f64(0.5 + fastrand::f64())) {
                break Err(Error::Interrupted);
            }
        };
        control_channel.drive(|member, _| member.end_retry(attempt, retry));
        result
    }
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::{Exchange, Rank};

    use super::*;
    use crate::member::fixture;

    #[test]
    fn a_member_judges_no_peer_until_it_has_freed_the_last_attempt() {
        let mesh = Mesh::on_loopback(1, Exchange::Direct, Duration::from_secs(60)).unwrap().remove(0);
        let (control_channel, plan) = fixture::job_on([Rank(0); 2]);
        let assignment = Assignment::new(plan, mesh, control_channel);
        assert_eq!(assignment.peers.silent_peers(), None);
        assignment.link().unwrap();
        assert_eq!(assignment.peers.silent_peers(), Some(Vec::new()));
    }
}
