//! The executor's end of the channel to its worker.
//!
//! Two threads serve it, so that orders are heeded and signs of life go out whatever the computation
//! is doing. In particular a new attempt's links are made at once, while the old attempt winds down.

use std::fs::File;
use std::io;
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_engine::{SCRATCH_CALLS, SCRATCH_USAGE};
use lockstep_net::{Mesh, MeshOptions};
use lockstep_protocol::{
    Activity, AttemptPlan, Call, Credentials, FailureReason, JobSetup, Orders, Phase, Progress, Rank, Reexec,
    Resources, ToExecutor, channel,
};
use lockstep_security::Identity;
use lockstep_store::calls::FOLDER_CALLS;
use lockstep_store::start_thread;
use lockstep_store::unserved::UNSERVED_READS;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};

use super::data::Member;
use super::peers::Peers;
use super::{Event, log_context};
use crate::code::binary::binary_of;
use crate::memory;
use crate::storage::watch::Watch;

const REPORT_EVERY: Duration = Duration::from_millis(100);

/// A call to a folder is reported after so many failure timeouts. The coordinator then finds out whose fault that is.
const FOLDER_CALL_TIMEOUTS: u32 = 3;

/// A scratch disk is this machine's alone, so after so many failure timeouts in one call the machine is unfit.
const SCRATCH_CALL_TIMEOUTS: u32 = 12;

pub struct ControlChannel {
    pub(super) heeds_fstab: bool,
    /// The state machine is given the time since this moment.
    started: Instant,
    pub state: Mutex<State>,
    /// The worker keeps a graph in this between jobs.
    pub lent_file: Option<File>,
    /// Signalled when the state machine may have work for a thread that waits.
    pub heard: Condvar,
    /// Signalled when a report is urgent.
    pub to_tell: Condvar,
    /// Held while a message is on its way down the channel, and up.
    reading: Mutex<()>,
    writing: Mutex<()>,
}

pub struct State {
    pub member: Member,
    /// What the computation is doing, and up to when that is counted in the progress.
    pub activity: Option<(Activity, Instant)>,
    /// The waits of the current mesh that had passed by then.
    counted_waits: Duration,
    /// Goes with the next report, whatever attempt that is of, and ends the process.
    last_words: Option<FailureReason>,
    current: Option<Arc<Peers>>,
    /// Whether a thread has turned to `current`.
    taken: bool,
    /// Calls from peers that have heard of an attempt before this executor has.
    early_calls: Vec<(Call, TcpStream)>,
    identity: Option<Identity>,
    /// Whether this program has taken another executor's place.
    is_successor: bool,
}

impl State {
    fn identity(&self) -> &Identity {
        self.identity.as_ref().expect("credentials come before an attempt")
    }

    /// Brings the time of the current activity up to date, so that it counts even if it never ends.
    pub fn count_activity(&mut self) {
        let waits = self.current.as_ref().map(|it| it.mesh.waited()).unwrap_or_default();
        let waited = waits.saturating_sub(std::mem::replace(&mut self.counted_waits, waits));
        if let Some((activity, counted_to)) = &mut self.activity {
            let since = std::mem::replace(counted_to, Instant::now());
            let attempt = self.member.progress().attempt;
            let own = &mut self.member.progress_of(attempt).expect("it is the current one").own;
            own.timing.activity_micros[*activity as usize] += (*counted_to - since).as_micros() as u64;
            if matches!(activity, Activity::Regions) {
                own.blocked_in_renumbering += waited;
            }
        }
    }
}

impl ControlChannel {
    /// Also returns the job's setup, which is the worker's first word unless it comes with a `reexec`.
    pub fn open(
        worker: UnixStream,
        reexec: Option<Reexec>,
    ) -> io::Result<(Arc<ControlChannel>, Arc<JobSetup>, Resources)> {
        let (job, resources, file) = match &reexec {
            Some(reexec) => (reexec.job.clone(), reexec.resources.clone(), None),
            None => match channel::receive_with_socket(&worker)? {
                (ToExecutor::Setup(job, resources), file) => (job, resources, file),
                _ => return Err(io::Error::other("the worker did not begin with the job's setup")),
            },
        };
        let control_channel =
            Arc::new(ControlChannel { lent_file: file.map(File::from), ..ControlChannel::new(job.clone()) });
        if let Some(reexec) = reexec {
            control_channel.resume(reexec);
        }
        log_context::enter_job(&job, &resources);
        control_channel.start_threads(worker, job.clone())?;
        Ok((control_channel, job, resources))
    }

    pub(crate) fn new(job: Arc<JobSetup>) -> ControlChannel {
        let state = State {
            member: Member::new(job.clone()),
            activity: None,
            counted_waits: Duration::ZERO,
            last_words: None,
            current: None,
            taken: false,
            early_calls: Vec::new(),
            identity: None,
            is_successor: false,
        };
        ControlChannel {
            heeds_fstab: job.staging.heeds_fstab,
            started: Instant::now(),
            state: Mutex::new(state),
            lent_file: None,
            heard: Condvar::new(),
            to_tell: Condvar::new(),
            reading: Mutex::new(()),
            writing: Mutex::new(()),
        }
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Calls the state machine with the time, and then does what that may have made necessary.
    pub fn drive<T>(&self, call: impl FnOnce(&mut Member, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let result = call(&mut state.member, self.now());
        self.report_if_urgent(&state);
        let _freed_without_the_lock = state.member.take_released();
        drop(state);
        result
    }

    pub fn report_if_urgent(&self, state: &State) {
        if state.member.is_report_urgent() {
            self.to_tell.notify_one();
        }
    }

    fn start_threads(self: &Arc<Self>, worker: UnixStream, job: Arc<JobSetup>) -> io::Result<()> {
        let timeout = job.failure_timeout;
        let (listener, reporter, down) = (self.clone(), self.clone(), worker.try_clone()?);
        start_thread("orders", move || exit_after(listener.listen(&down, &job)))?;
        start_thread("progress", move || exit_after(reporter.report(&worker, timeout)))
    }

    /// Begins the attempt that another executor was in, before any later word from the worker is heard.
    fn resume(&self, reexec: Reexec) {
        let mut state = self.state.lock();
        state.member.handle_orders(reexec.orders);
        (state.identity, state.is_successor) = (Some(Identity::new(reexec.credentials)), true);
        self.begin(&mut state, &reexec.job, reexec.plan, reexec.rank);
    }

    /// Calls `successor` with the orders and the credentials while the channel is between messages both ways, so that it can
    /// leave the channel to another program.
    pub fn between_messages<T>(&self, successor: impl FnOnce(Orders, Credentials) -> T) -> T {
        let _quiet = (self.reading.lock(), self.writing.lock());
        let state = self.state.lock();
        let (orders, credentials) = (state.member.orders(), state.identity().credentials().clone());
        drop(state);
        successor(orders, credentials)
    }

    /// Reports a failure and ends the process, for when the computation cannot be got back.
    pub fn say_last(&self, failure: FailureReason) {
        let mut state = self.state.lock();
        state.last_words = Some(failure);
        state.member.request_urgent_report();
        self.to_tell.notify_one();
    }

    /// How far the job is, such as "in superstep 2".
    pub fn place(&self) -> String {
        let Progress { phase, superstep, .. } = *self.state.lock().member.progress();
        match phase {
            Phase::Loading => "while the job was loading".into(),
            Phase::Running => format!("in superstep {superstep}"),
            _ => format!("after superstep {superstep}, its last"),
        }
    }

    /// Waits for an attempt that has not been run yet, passing over any that a newer has replaced.
    pub(super) fn next_attempt(&self) -> Arc<Peers> {
        let mut state = self.state.lock();
        self.heard.wait_while(&mut state, |state| state.taken || state.current.is_none());
        state.taken = true;
        state.current.clone().expect("just waited for")
    }

    fn listen(&self, worker: &UnixStream, job: &JobSetup) -> io::Result<()> {
        loop {
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(worker, PollFlags::IN)], None))?;
            let _reading = self.reading.lock();
            let (message, socket) = channel::receive_with_socket(worker)?;
            let mut state = self.state.lock();
            match (message, socket) {
                (ToExecutor::Credentials(credentials), _) => {
                    let identity = Identity::new(credentials);
                    state.current.iter().for_each(|current| current.mesh.set_identity(identity.clone()));
                    // A worker sends credentials again only when the secret has been replaced.
                    if let Some(before) = state.identity.replace(identity) {
                        before.revoke();
                        state.early_calls.clear();
                    }
                }
                (ToExecutor::Begin(plan, rank), _) => self.begin(&mut state, job, plan, rank),
                (ToExecutor::Orders(orders), _) => state.member.handle_orders(orders),
                (ToExecutor::KeptBytes { on_disk, in_memory }, _) => {
                    SCRATCH_USAGE.set_kept(on_disk);
                    memory::set_checkpoint_bytes(in_memory);
                }
                (ToExecutor::Peer(call), Some(socket)) => state.early_calls.push((call, socket.into())),
                _ => {}
            }
            let State { current, member, early_calls, .. } = &mut *state;
            if let Some(current) = current {
                for (call, socket) in
                    early_calls.extract_if(.., |(call, _)| call.hello.attempt <= current.plan.attempt)
                {
                    current.mesh.accept(call, socket);
                }
                if !member.is_live(current.plan.attempt) {
                    current.mesh.abandon();
                }
            }
            self.heard.notify_all();
        }
    }

    fn begin(&self, state: &mut State, job: &JobSetup, plan: Arc<AttemptPlan>, rank: Rank) {
        if !state.member.handle_begin(plan.clone(), rank) {
            return;
        }
        let older = state.current.take();
        state.activity = Some((Activity::Link, Instant::now()));
        let options = MeshOptions {
            job: job.key,
            attempt: plan.attempt,
            author: plan.author,
            rank,
            machines: plan.machines.clone(),
            addresses: plan.addresses.clone(),
            rows: plan.rows,
            failure_timeout: job.failure_timeout,
            identity: state.identity().clone(),
            replaces_connections: job.spec.checkup.is_none(),
            is_ready: state.is_successor || binary_of(job).is_none(),
        };
        match Mesh::start_after(options, older.as_ref().map(|older| &*older.mesh)) {
            Ok(mesh) => state.current = Some(Peers::new(plan, mesh)),
            Err(error) => {
                let failure = FailureReason::Unfit(format!("cannot make links: {error}"));
                state.member.handle(self.now(), plan.attempt, Event::GaveUp(failure));
            }
        }
        state.taken = false;
        self.to_tell.notify_one();
    }

    fn report(&self, worker: &UnixStream, failure_timeout: Duration) -> io::Result<()> {
        let mut folders = Watch::new(&FOLDER_CALLS, failure_timeout * FOLDER_CALL_TIMEOUTS);
        let mut scratch = Watch::new(&SCRATCH_CALLS, failure_timeout * SCRATCH_CALL_TIMEOUTS);
        loop {
            let mut state = self.state.lock();
            self.to_tell.wait_while_for(&mut state, |state| !state.member.is_report_urgent(), REPORT_EVERY);
            state.count_activity();
            let mut progress = state.member.take_report();
            let (current, last_words) = (state.current.clone(), state.last_words.clone());
            drop(state);
            progress.remarks = super::remarks::for_report(current.as_ref().map_or(1, |it| it.mesh.members()));
            if let Some(current) = current {
                (progress.wait, progress.links) = (current.mesh.wait(), current.mesh.measurements());
                (progress.silent_peers, progress.is_isolated) =
                    (current.silent_peers(), current.mesh.is_isolated());
            }
            progress.unanswered = folders.look(Instant::now()).map(|url| format!("{url} does not answer"));
            if progress.waiting_for.is_some() || progress.unanswered.is_some() {
                progress.unserved_reads = UNSERVED_READS.sample(Instant::now());
            }
            let unfit = |folder| FailureReason::Unfit(format!("its scratch folder {folder} does not answer"));
            let last_words = last_words.or(scratch.look(Instant::now()).map(unfit));
            // Breakdowns would count against the job, once for each machine that is fixed.
            let last_words = last_words.or_else(|| FOLDER_CALLS.loss().map(FailureReason::Unfit));
            progress.failure = last_words.clone().or(progress.failure);
            [progress.own.memory_bytes, progress.own.peak_memory_bytes] = memory::resident_and_peak_bytes();
            (progress.own.scratch_bytes, progress.own.peak_scratch_bytes) =
                (SCRATCH_USAGE.bytes(), SCRATCH_USAGE.peak_bytes());
            progress.own.reserved_scratch_bytes = SCRATCH_USAGE.reserved_bytes();
            let _writing = self.writing.lock();
            channel::send(worker, &progress)?;
            if last_words.is_some() {
                return Ok(());
            }
        }
    }
}

/// Without its worker an executor has no business. Nothing needs tidying: scratch files have no
/// names, and what it was writing to the store is in no log.
fn exit_after(_closed: io::Result<()>) {
    // SAFETY: `_exit` has no preconditions. Unlike `exit` it runs no destructors under other threads' feet.
    unsafe { libc::_exit(0) }
}
