//! A worker: it obeys the leader of the highest term that it has seen in one log, and minds one executor.
//!
//! A worker decides nothing about a job. Without a leader it lets its executor carry on for a failure
//! timeout, and then has it wait at a barrier. So losing a coordinator costs no work, and a job that shows as paused does not
//! advance. The attempt's number keeps the work harmless if the job has moved on.
//!
//! A paused job may lend the worker to a checkup. Its executor is then parked beside the checkup's, with all that it holds.
//!
//! A worker that is given notice starts no executor. The one that it has may still be named in another attempt, and hands
//! over from there, even if it has been halted. The worker exits as soon as its job has let it go or can gain nothing from it,
//! and within [`Config::notice`] whatever happens.

mod action;
mod contact;
mod coordinators;
mod lineage;
mod supervisor;
mod witness;

use std::path::PathBuf;
use std::time::Duration;

use lockstep_checkpoint::keeper::{self, DiskRoom, Keeper};
use lockstep_protocol::{
    Build, Directive, FailureReason, Footprint, FromCoordinator, Incarnation, JobId, JobKey, KeptFiles,
    Phase, Progress, Reached, Report, Resources, WorkerInfo,
};

use self::action::Outbox;
pub use self::action::{Action, ExecutorId};
use self::coordinators::Coordinators;
use self::supervisor::Supervisor;
use self::witness::Witness;
use crate::io::{Io, OperationId, Outcome};
use crate::opinion::Subject;
use crate::{ConnectionId, Machine, Tick};

/// What is left of the notice for stopping the executor and the process, on a machine that may be busy. A short notice
/// gives up only its last quarter, since the leader counts on the rest.
const TIME_TO_EXIT: Duration = Duration::from_secs(2);

/// A worker that has notice and loses its leader looks for another coordinator for this long.
const SEARCH_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Config {
    pub store_url: String,
    pub name: String,
    /// Where peers reach this worker.
    pub address: String,
    /// See [`Resources::local_address`].
    pub local_address: String,
    pub machine: String,
    pub zone: Option<String>,
    pub threads: u32,
    pub memory_bytes: u64,
    pub scratch: PathBuf,
    /// See [`WorkerInfo::scratch_bytes`].
    pub scratch_bytes: u64,
    /// See [`WorkerInfo::is_ephemeral`].
    pub is_ephemeral: bool,
    pub build: Build,
    /// The worker is gone within this time after it is given notice.
    pub notice: Duration,
    /// See [`lockstep_protocol::Report::only_job`].
    pub only_job: Option<JobId>,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "events are handled one at a time")]
pub enum Event {
    Received(ConnectionId, FromCoordinator),
    /// The connection has ended, or could not be made.
    Closed(ConnectionId),
    Answered(OperationId, Outcome),
    /// With the worker's own peak memory added to the executor's.
    Progress(ExecutorId, Box<Progress>),
    /// The executor has ended in this way, such as "was killed by signal 9".
    ExecutorExited(ExecutorId, String),
    /// No executor could be started, for this reason.
    ExecutorUnavailable(ExecutorId, String),
    /// Something has happened to the files that the worker keeps.
    Files(keeper::Event),
    /// The machine is about to be taken away, as SIGTERM says.
    Notice,
}

pub struct Worker {
    io: Io,
    resources: Resources,
    coordinators: Coordinators,
    keeper: Keeper,
    /// These give second opinions: on a stored segment by its path, and on the input by the question's id.
    verifier: Witness<String>,
    input_viewer: Witness<u64>,
    /// What the state directory was last told.
    reached: Option<Reached>,
    supervisor: Option<Supervisor>,
    parked: Option<Supervisor>,
    directed_at: Tick,
    /// See [`Directive::lease_ends`].
    lease_ends: Tick,
    /// When it last had a leader, or a standby that may become one.
    in_touch_at: Tick,
    notice: Duration,
    /// When the time of a worker that has notice is up, in real time.
    leaves_at: Option<Tick>,
    outbox: Outbox,
}

impl Worker {
    /// No two processes may be given the same seed.
    pub fn new(config: Config, seed: u64, now: Tick) -> Worker {
        let io = Io::new(now, seed);
        let Config { threads, memory_bytes, scratch_bytes, build, notice, .. } = config;
        let info = WorkerInfo {
            incarnation: Incarnation(io.nonce()),
            name: config.name.clone(),
            address: config.address,
            machine: config.machine,
            threads,
            memory_bytes,
            scratch_bytes,
            build,
            is_ephemeral: config.is_ephemeral,
        };
        let report = Report { only_job: config.only_job, zone: config.zone, notice, ..Report::default() };
        Worker {
            coordinators: Coordinators::new(&io, &config.store_url, info, report),
            keeper: Keeper::default(),
            verifier: Witness::default(),
            input_viewer: Witness::default(),
            reached: None,
            resources: Resources {
                worker: config.name,
                local_address: config.local_address,
                store_url: config.store_url,
                threads,
                memory_bytes,
                scratch: config.scratch,
                scratch_bytes,
                build,
            },
            supervisor: None,
            parked: None,
            directed_at: io.now(),
            lease_ends: now,
            in_touch_at: io.now(),
            notice,
            leaves_at: None,
            outbox: Outbox::new(),
            io,
        }
    }

    /// The executor that should get the socket of a peer that asks for this job.
    pub fn executor_for(&self, job: JobKey) -> Option<ExecutorId> {
        self.supervisor.as_ref().filter(|supervisor| supervisor.job() == job)?.executor()
    }

    pub fn resources(&self) -> &Resources {
        &self.resources
    }

    pub fn failure_timeout(&self) -> Duration {
        self.coordinators.failure_timeout()
    }

    /// Whether it has lately heard from a leader.
    pub fn is_following(&self) -> bool {
        self.coordinators.has_leader()
    }

    /// Its part in its job, if it has one.
    pub fn progress(&self) -> Option<Progress> {
        self.supervisor.as_ref().map(|supervisor| supervisor.work().progress)
    }

    /// Returns what the executors leave for kept files. Those now take `memory_bytes`, which count in the executors' peaks.
    pub fn room_for_files(&self, memory_bytes: u64) -> DiskRoom {
        let shares = || self.supervisor.iter().chain(&self.parked).map(Supervisor::share);
        let peak_bytes = shares().map(|it| it.peak_memory_bytes).sum::<u64>().saturating_sub(memory_bytes);
        let admitted_bytes = self.supervisor.iter().chain(&self.parked).map(|it| it.admitted_bytes).sum();
        DiskRoom {
            disk_bytes: self
                .resources
                .scratch_bytes
                .saturating_sub(shares().map(|it| it.scratch_bytes.max(it.reserved_scratch_bytes)).sum()),
            // The other half is left for the executor to grow into, as it does in a recovery.
            memory_bytes: self
                .resources
                .memory_bytes
                .saturating_sub(peak_bytes.max(admitted_bytes))
                .max(2 * Footprint::LEAST_FILE_BYTES)
                / 2,
        }
    }

    /// See [`lockstep_protocol::FileOrders::denies_room`].
    pub fn is_denied_room(&self) -> bool {
        self.keeper.is_denied_room()
    }

    fn obey(&mut self, directive: Directive) {
        (self.directed_at, self.in_touch_at) = (self.io.now(), self.io.now());
        self.lease_ends = Tick(directive.lease_ends);
        let segment =
            directive.files.verify.clone().map(|(name, path)| (path.clone(), Subject::Segment(name, path)));
        self.verifier.obey(&self.io, &self.resources.store_url, segment);
        let input = directive.input_question.map(|it| (it.id, Subject::Input(*it)));
        self.input_viewer.obey(&self.io, &self.resources.store_url, input);
        self.keeper.obey(directive.files);
        let job = directive.job_directive.map(|job_directive| job_directive.job);
        let job_of = |supervisor: &Option<Supervisor>| supervisor.as_ref().map(Supervisor::job);
        if (job.is_some() && job_of(&self.parked) == job)
            || (directive.lender.is_some() && job_of(&self.supervisor) == directive.lender)
        {
            std::mem::swap(&mut self.supervisor, &mut self.parked);
            self.coordinators.report_soon();
        }
        if let Some(parked) = self.parked.take_if(|parked| Some(parked.job()) != directive.lender) {
            parked.leave(&mut self.outbox);
        }
        let is_kept = |supervisor: &mut Supervisor| {
            Some(supervisor.job()) == job
                && directive.assignment.as_ref().is_none_or(|next| supervisor.leads_up_to(next))
        };
        if let Some(supervisor) = self.supervisor.take_if(|supervisor| !is_kept(supervisor)) {
            supervisor.span().in_scope(|| tracing::info!("this worker's part in the job is over"));
            supervisor.leave(&mut self.outbox);
            self.coordinators.report_soon();
        }
        let may_begin = self.leaves_at.is_none()
            || self.supervisor.as_ref().is_some_and(|supervisor| !supervisor.has_failed());
        if let Some(assignment) = directive.assignment.filter(|_| may_begin) {
            let supervisor =
                self.supervisor.get_or_insert_with(|| Supervisor::new(&self.io, &assignment.setup));
            self.coordinators.note_job(&assignment.setup);
            supervisor.begin(assignment, &self.resources, &mut self.outbox);
            self.coordinators.report_soon();
        }
        if let (Some(supervisor), Some(job_directive)) = (&mut self.supervisor, directive.job_directive) {
            supervisor.obey(job_directive, &mut self.outbox);
        }
    }

    fn step(&mut self) {
        if self.coordinators.begins_afresh(&mut self.outbox) {
            self.leave_jobs();
        }
        if let Some(supervisor) = &mut self.supervisor {
            supervisor.check_executor(self.coordinators.failure_timeout(), &mut self.outbox);
            if self.io.has_reached(self.directed_at + self.coordinators.failure_timeout()) {
                supervisor.hold(&mut self.outbox);
            }
            if supervisor.take_news() {
                self.coordinators.report_soon();
            }
        }
        if self.io.clock().real >= self.lease_ends {
            self.keeper.withdraw_upload();
        }
        self.outbox.extend(self.keeper.step(self.io.now().0).into_iter().map(Action::Files));
        if self.keeper.take_news() {
            self.coordinators.report_files();
        }
        if self.coordinators.has_leader() || self.coordinators.has_standby() {
            self.in_touch_at = self.io.now();
        }
        if let Some(why) = self.reason_to_leave() {
            return self.leave(why);
        }
        if let Some(supervisor) = self.supervisor.as_mut().filter(|_| self.leaves_at.is_some()) {
            supervisor.blame_shutdown();
        }
        self.coordinators.note_input_view(self.input_viewer.answer());
        let verified = self.verifier.answer();
        let files = || KeptFiles { verified: verified.clone(), ..self.keeper.report() };
        self.coordinators
            .step(|| (self.supervisor.as_ref().map(Supervisor::work), files()), &mut self.outbox);
    }

    fn reason_to_leave(&self) -> Option<&'static str> {
        let leaves_at = self.leaves_at?;
        let is_alone = self.io.has_reached(self.in_touch_at + SEARCH_TIME);
        match &self.supervisor {
            _ if self.io.clock().real >= leaves_at => Some("its time is up"),
            _ if self.keeper.is_needed() && !is_alone => None,
            None => Some("no job needs it"),
            Some(supervisor) if supervisor.has_failed() => Some("its attempt is over"),
            Some(_) if is_alone => Some("it has no coordinator to hand over to"),
            Some(_) => None,
        }
    }

    fn leave(&mut self, why: &str) {
        let _span = self.supervisor.as_ref().map(|supervisor| supervisor.span().entered());
        tracing::info!("this worker leaves: {why}");
        self.leave_jobs();
        self.outbox.push_back(Action::Leave);
    }

    fn leave_jobs(&mut self) {
        [self.supervisor.take(), self.parked.take()]
            .into_iter()
            .flatten()
            .for_each(|supervisor| supervisor.leave(&mut self.outbox));
    }
}

impl Machine for Worker {
    type Event = Event;
    type Action = Action;

    fn handle(&mut self, now: Tick, event: Event) {
        self.io.advance(now);
        self.io.step_soon();
        let supervisor = match (&event, &mut self.parked) {
            (Event::Progress(id, _) | Event::ExecutorExited(id, _), Some(parked))
                if parked.executor() == Some(*id) =>
            {
                Some(parked)
            }
            _ => self.supervisor.as_mut(),
        };
        match (event, supervisor) {
            (Event::Received(connection, message), _) => {
                if let Some(directive) = self.coordinators.receive(connection, message, &mut self.outbox) {
                    self.obey(directive);
                }
            }
            (Event::Notice, supervisor) => {
                let _span = supervisor.as_ref().map(|supervisor| supervisor.span().entered());
                tracing::info!("this worker has been given notice");
                let now = self.io.clock().real;
                self.leaves_at.get_or_insert(now + (self.notice - TIME_TO_EXIT.min(self.notice / 4)));
                self.keeper.ask_to_leave();
                self.coordinators.announce_leaving();
            }
            (Event::Files(keeper::Event::Measured(mut disk)), supervisor) => {
                disk.own_bytes += supervisor.map_or(0, |supervisor| supervisor.share().scratch_bytes);
                self.coordinators.note_disk(disk);
            }
            (Event::Files(event), _) => {
                let (was_uploading, wants_room) =
                    (self.keeper.is_uploading(), matches!(event, keeper::Event::InTheWay(_)));
                self.keeper.handle(self.io.now().0, event);
                // The next worker waits for this upload's permit, or the executor for its room.
                if wants_room || (was_uploading && !self.keeper.is_uploading()) {
                    self.coordinators.report_soon();
                }
            }
            (Event::Closed(connection), _) => self.coordinators.closed(connection),
            (Event::Answered(id, outcome), _) => self.io.answer(id, outcome),
            (Event::Progress(executor, progress), Some(supervisor)) => {
                let reached = Reached {
                    job: supervisor.job(),
                    attempt: progress.attempt,
                    superstep: progress.superstep,
                };
                if progress.phase >= Phase::Running && self.reached.replace(reached) != Some(reached) {
                    self.outbox.push_back(Action::Files(keeper::Action::Note(reached)));
                }
                supervisor.handle_progress(executor, *progress, &mut self.outbox)
            }
            (Event::ExecutorExited(executor, how), Some(supervisor)) => {
                supervisor.lose(
                    executor,
                    FailureReason::Broken(format!("its executor {how}")),
                    &mut self.outbox,
                );
            }
            (Event::ExecutorUnavailable(executor, why), Some(supervisor)) => {
                supervisor.lose(
                    executor,
                    FailureReason::Unfit(format!("cannot start an executor: {why}")),
                    &mut self.outbox,
                );
            }
            (_, None) => {}
        }
    }

    fn poll_action(&mut self, now: Tick) -> Option<Action> {
        self.io.advance(now);
        if self.outbox.is_empty() && self.io.begin_step() {
            self.step();
        }
        let operation = self.io.next_operation().map(|(id, operation)| Action::Perform(id, operation));
        operation.or_else(|| self.outbox.pop_front())
    }

    fn wake_at(&self) -> Tick {
        self.io.wake_at()
    }
}
