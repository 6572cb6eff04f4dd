//! The workers that are connected to this coordinator, and which of them are lost.
//!
//! Invariant: at most one connection for each name. The first to hold a name keeps it until its
//! connection closes or falls silent, so two live workers with one name never take turns.
//!
//! A connection is not a worker. A worker that greets this coordinator again keeps its standing, and nothing
//! more is read from its older connection. When a connection closes, the worker is lost at once only if its
//! own port refuses a probe; otherwise it is expected back for a short while.
//!
//! A job may give a silent member up before the failure timeout. That worker keeps its connection, and is lost only
//! until it speaks again.

mod arrivals;
mod builds;
mod directives;
mod disks;
mod machines;
mod register;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{
    Attempt, Build, CoordinatorId, FileOrders, FromCoordinator, Incarnation, InputQuestion, JobDirective,
    JobId, JobKey, KeptFiles, LogEnd, Opinion, Report, StoreId, Term, Work, WorkerInfo,
};
use rustc_hash::FxHashMap;

use self::arrivals::Arrivals;
pub(crate) use self::arrivals::WAVE_GAP;
use self::disks::Disks;
use self::machines::Machines;
use self::register::Register;
use crate::action::{Action, Outbox};
use crate::io::{Io, Operation, Task};
use crate::ledger::{JobRecord, Ledger};
use crate::periods::{
    beat_interval, heartbeat_interval, longest_report_gap, reconnect_grace, search_spread, step_gap,
};
use crate::time::WAKE_INTERVAL;
use crate::{ConnectionId, Tick};

/// A worker that has failed to follow this coordinator may have been cut off just then, so it counts again after this long.
const ALOOF_TIMEOUTS: u32 = 64;

/// The pause before a second probe of a worker's port. Each further pause is twice as long.
const FIRST_PROBE_PAUSE: Duration = Duration::from_millis(20);

/// How things stand with one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    Present,
    /// It has been silent for half the failure timeout, or its machine may have failed. It is not lost, but nothing new is built on it.
    Quiet,
    /// It has been given notice. It may see its attempt to a checkpoint, and is in no other.
    Leaving,
    /// It is not connected, but may well be alive: we have just taken over or woken, or its connection has closed.
    Expected,
    Lost,
}

pub(crate) struct Membership {
    io: Io,
    failure_timeout: Duration,
    /// The build of this coordinator.
    build: Build,
    store: StoreId,
    /// The term in which this coordinator leads.
    term: Option<Term>,
    /// These three are a leader's, for its directives.
    log: LogEnd,
    predecessors: Vec<(CoordinatorId, u64)>,
    standbys: Vec<(CoordinatorId, String)>,
    /// The workers that heard this coordinator when it last took the lead, and have followed no leader since.
    aloof: BTreeSet<Incarnation>,
    took_lead_at: Tick,
    contacts: BTreeMap<ConnectionId, WorkerContact>,
    by_name: BTreeMap<String, ConnectionId>,
    by_incarnation: FxHashMap<Incarnation, ConnectionId>,
    /// Any worker of an absentee's name ends the wait for it. Several may share a name, since a paused job still lists
    /// its dead members after their successors have joined other jobs.
    expected: BTreeMap<Incarnation, Absentee>,
    /// The workers whose ports have lately been found closed, and when.
    dead: BTreeMap<Incarnation, Tick>,
    /// Until then, going by the last of them to arrive, those that are expected may still be coming in.
    returns_end: Tick,
    arrivals: Arrivals,
    most_workers: u32,
    /// The workers that speak another protocol, by name, with their build and the time of their last call.
    refused: BTreeMap<String, (Build, Tick)>,
    machines: Machines,
    disks: Disks,
    register: Register,
}

/// A worker that is [`Liveness::Expected`].
struct Absentee {
    name: String,
    deadline: Tick,
    /// If its connection has closed, this ends when its port is found closed too.
    probe: Option<Task<()>>,
}

/// One worker, on one connection.
struct WorkerContact {
    worker: WorkerInfo,
    /// Whether the worker has said that it follows us in this term, which proves both directions.
    has_joined: bool,
    heard_at: Tick,
    /// When that report was sent, by the worker's clock.
    sent_at: Duration,
    /// When its job gave it up, unless both it and its executor have been heard from since.
    given_up_at: Option<Tick>,
    /// Its last report, without the work and the files.
    report: Report,
    working_on: Option<JobKey>,
    /// The worker's files, as of its last report to this leader.
    files: KeptFiles,
    told: Option<Told>,
}

/// The last directive that was sent on a connection.
struct Told {
    at: Tick,
    job_directive: Option<JobDirective>,
    in_doubt: bool,
    files: FileOrders,
    /// The attempt whose assignment has been sent on this connection.
    assigned: Option<(JobKey, Attempt)>,
}

impl WorkerContact {
    fn is_present(&self) -> bool {
        self.has_joined && self.given_up_at.is_none()
    }
}

impl Membership {
    pub fn new(io: &Io, failure_timeout: Duration, build: Build, store: StoreId) -> Membership {
        Membership {
            io: io.clone(),
            failure_timeout,
            build,
            store,
            term: None,
            log: LogEnd::default(),
            predecessors: Vec::new(),
            standbys: Vec::new(),
            aloof: BTreeSet::new(),
            took_lead_at: io.now(),
            contacts: BTreeMap::new(),
            by_name: BTreeMap::new(),
            by_incarnation: FxHashMap::default(),
            expected: BTreeMap::new(),
            dead: BTreeMap::new(),
            returns_end: io.now(),
            arrivals: Arrivals::new(io.now()),
            most_workers: 0,
            refused: BTreeMap::new(),
            machines: Machines::default(),
            disks: Disks::default(),
            register: Register::default(),
        }
    }

    /// The members of running attempts have a failure timeout, or more in a large cluster, to find the new leader.
    pub fn lead(&mut self, ledger: &Ledger, most_workers: u32) {
        self.stand_by();
        (self.term, self.predecessors) = (Some(ledger.term()), ledger.predecessors.clone());
        self.arrivals = Arrivals::new(self.io.now());
        let hearers = self.contacts.values().filter(|contact| contact.report.hears_you);
        (self.aloof, self.took_lead_at) = (hearers.map(|it| it.worker.incarnation).collect(), self.io.now());
        self.most_workers = self.most_workers.max(most_workers);
        for member in ledger.open_records().flat_map(|job| job.members()) {
            self.expect(&member.worker, self.search_deadline(), None);
        }
    }

    /// For a leader, before it acts on new entries.
    pub fn follow_log(&mut self, last: LogEnd) {
        self.log = last;
    }

    pub fn name_standbys(&mut self, standbys: Vec<(CoordinatorId, String)>) {
        self.standbys = standbys;
    }

    pub fn has_named_standbys(&self) -> bool {
        !self.standbys.is_empty()
    }

    pub fn stand_by(&mut self) {
        self.term = None;
        self.expected.clear();
        for contact in self.contacts.values_mut() {
            (contact.has_joined, contact.heard_at, contact.told) = (false, self.io.now(), None);
            contact.given_up_at = None;
        }
    }

    pub fn greet(&mut self, connection: ConnectionId, worker: WorkerInfo, outbox: &mut Outbox) {
        if self.contacts.contains_key(&connection) {
            return;
        }
        let mut replaced = None;
        if let Some(&older) = self.by_name.get(&worker.name) {
            if self.contacts[&older].worker.incarnation != worker.incarnation {
                outbox.extend([
                    Action::Send(connection, FromCoordinator::NameTaken),
                    Action::Close(connection),
                ]);
                return;
            }
            replaced = self.contacts.remove(&older).filter(|contact| contact.has_joined);
            outbox.push_back(Action::Close(older));
        }
        self.by_name.insert(worker.name.clone(), connection);
        self.by_incarnation.insert(worker.incarnation, connection);
        let heard_at = self.io.now();
        let contact = match replaced {
            Some(contact) => {
                self.register.note(heard_at, &worker.name, format_args!("has replaced its connection"));
                WorkerContact { told: None, ..contact }
            }
            None => WorkerContact {
                worker,
                has_joined: false,
                heard_at,
                sent_at: Duration::ZERO,
                given_up_at: None,
                report: Report::default(),
                working_on: None,
                // Its files are unknown until it reports them.
                files: KeptFiles { is_scanning: true, ..KeptFiles::default() },
                told: None,
            },
        };
        self.contacts.insert(connection, contact);
        self.io.step_shortly();
    }

    /// Returns the sender and its work, if it has any and follows this coordinator.
    pub fn hear(&mut self, connection: ConnectionId, mut report: Report) -> Option<(Incarnation, Work)> {
        let contact = self.contacts.get_mut(&connection)?;
        let (work, files) = (report.work.take(), report.files.take());
        let before = std::mem::replace(&mut contact.report, report);
        let report = &contact.report;
        if report.following.is_some() {
            self.aloof.remove(&contact.worker.incarnation);
        }
        // To a leader, a worker that cannot hear it is as good as silent.
        if self.term.is_some() && report.following != self.term {
            return None;
        }
        (contact.heard_at, contact.sent_at) = (self.io.now(), report.sent_at);
        self.term?;
        if self.machines.hear(&contact.worker.machine, self.io.now()) {
            self.io.step_shortly();
        }
        if !std::mem::replace(&mut contact.has_joined, true) {
            let (now, own, WorkerInfo { name, address, build, .. }) =
                (self.io.now(), self.build, &contact.worker);
            if *build == own {
                self.register.note(now, name, format_args!("joined, at {address}"));
            } else {
                let warning = format_args!(
                    "joined, at {address}, but gets no new jobs: it has build {build}, and this coordinator {own}"
                );
                self.register.warn(now, name, warning);
            }
            if self.expected.extract_if(.., |_, absentee| absentee.name == *name).count() > 0 {
                self.returns_end = self.io.now() + 2 * beat_interval(self.failure_timeout);
            }
            self.arrivals.note(now);
            self.io.step_shortly();
        }
        let executor_silence = work.as_ref().map_or(Duration::ZERO, |work| work.executor_silence);
        if contact.given_up_at.take_if(|at| self.io.now() - *at > executor_silence).is_some() {
            self.register.note(self.io.now(), &contact.worker.name, format_args!("is back"));
            self.io.step_shortly();
        }
        let (files, working_on) = (files.filter(|it| **it != contact.files), work.as_ref().map(|it| it.job));
        if report.is_leaving != before.is_leaving || files.is_some() || working_on != contact.working_on {
            self.io.step_shortly();
        }
        files.into_iter().for_each(|files| contact.files = *files);
        contact.working_on = working_on;
        Some((contact.worker.incarnation, *work?))
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        let Some(contact) = self.remove(connection).filter(|contact| contact.has_joined) else { return };
        // Workers give up on a connection that is silent for long, and then take longer to dial again.
        let deadline = match self.io.clock().just_woke_from(self.failure_timeout) {
            true => self.search_deadline(),
            false => self.io.now() + reconnect_grace(self.failure_timeout, self.most_workers),
        };
        let probe = Task::start(&self.io, |io| await_closed_port(io, contact.worker.address.clone()));
        self.expect(&contact.worker, deadline, Some(probe));
    }

    /// Whether the worker is taken for lost although its connection is still open.
    pub fn is_given_up(&self, worker: Incarnation) -> bool {
        self.contact(worker).is_some_and(|contact| contact.given_up_at.is_some())
    }

    /// Returns the scratch space that a worker can count on just now, in a job of so many `members`.
    pub fn scratch_room_bytes(&self, worker: &WorkerInfo, members: u32) -> u64 {
        let disk = self.contact(worker.incarnation).and_then(|it| it.report.disk);
        disk.map_or(u64::MAX, |disk| self.disks.room_bytes(worker, disk, members)).min(worker.scratch_bytes)
    }

    /// Whether both have said that their scratch space is on the same disk.
    pub fn share_disk(&self, one: &WorkerInfo, other: &WorkerInfo) -> bool {
        let disk_of = |it: &WorkerInfo| Some(disks::key(it, self.contact(it.incarnation)?.report.disk?));
        disk_of(one).is_some_and(|disk| disk_of(other) == Some(disk))
    }

    pub fn input_view(&self, worker: Incarnation, question: &InputQuestion) -> Option<Opinion> {
        self.contact(worker)?.report.input_view.filter(|(id, _)| *id == question.id).map(|(_, view)| view)
    }

    pub fn has_just_died(&self, worker: Incarnation) -> bool {
        self.dead.contains_key(&worker)
    }

    /// Takes a worker for lost until it speaks again. It or its executor has been silent since `due_at`.
    pub fn give_up(&mut self, worker: &WorkerInfo, due_at: Tick) {
        self.expected.remove(&worker.incarnation);
        self.suspect_machine_of(worker.incarnation, due_at);
        let connection = self.by_incarnation.get(&worker.incarnation);
        if let Some(contact) = connection.and_then(|connection| self.contacts.get_mut(connection)) {
            contact.given_up_at = Some(self.io.now());
            let warning = format_args!("is silent, and its peers do not hear it either");
            self.register.warn(self.io.now(), &contact.worker.name, warning);
        }
    }

    /// Drops the silent, stops expecting the late, and counts the rest.
    pub fn step(&mut self, outbox: &mut Outbox) {
        let is_silent =
            |contact: &WorkerContact| self.io.has_reached(contact.heard_at + self.failure_timeout);
        let silent: Vec<_> =
            self.contacts.iter().filter(|(_, contact)| is_silent(contact)).map(|(id, _)| *id).collect();
        for connection in silent {
            if let Some(contact) = self.remove(connection).filter(|contact| contact.has_joined) {
                let warning = format_args!("was silent for {:?}", self.failure_timeout);
                self.register.warn(self.io.now(), &contact.worker.name, warning);
            }
            outbox.push_back(Action::Close(connection));
        }
        self.forget_old_refusals();
        self.disks.count(
            self.contacts.values().filter_map(|contact| Some((&contact.worker, contact.report.disk?))),
        );
        self.machines.forget_old(self.io.now(), self.failure_timeout);
        if self.io.now() - self.took_lead_at > self.failure_timeout * ALOOF_TIMEOUTS {
            self.aloof.clear();
        }
        // Of many workers, some always have a slow answer from the store.
        let extended = |deadline: Tick| self.returns_end.clamp(deadline, deadline + self.failure_timeout);
        self.dead.retain(|_, found_at| self.io.now() - *found_at < self.failure_timeout);
        self.expected.retain(|&worker, absentee| {
            let has_disconnected = absentee.probe.is_some();
            let why = if absentee.probe.as_mut().and_then(Task::poll).is_some() {
                self.dead.insert(worker, self.io.now());
                "its connection and its port closed"
            } else if self.io.has_reached(extended(absentee.deadline)) {
                "its connection closed, and it did not connect again"
            } else {
                return true;
            };
            if has_disconnected {
                self.register.note(self.io.now(), &absentee.name, format_args!("left: {why}"));
            }
            false
        });
        self.io.leave_gap(step_gap(self.contacts.len() as u32));
        let workers = self.contacts.values().filter(|contact| contact.has_joined).count() as u32;
        self.register.step(self.io.now(), workers);
        if workers > self.most_workers {
            self.most_workers = workers;
            self.arrivals.note_growth(self.io.now());
        }
    }

    pub fn liveness(&self, worker: &WorkerInfo) -> Liveness {
        match self.contact(worker.incarnation).filter(|contact| contact.is_present()) {
            Some(contact) if contact.report.is_leaving => Liveness::Leaving,
            Some(contact) if self.io.now() - contact.heard_at > self.failure_timeout / 2 => Liveness::Quiet,
            Some(_) if self.machines.suspected_since(&worker.machine).is_some() => Liveness::Quiet,
            Some(_) => Liveness::Present,
            None if self.expected.contains_key(&worker.incarnation) => Liveness::Expected,
            None => Liveness::Lost,
        }
    }

    /// Whether the machine may have failed, and has workers whose next heartbeat would show that it has not.
    pub fn awaits_word_from(&self, machine: &str) -> bool {
        let interval = heartbeat_interval(self.failure_timeout, self.most_workers) + WAKE_INTERVAL;
        self.machines.suspected_since(machine).is_some_and(|since| !self.io.has_reached(since + interval))
            && self.joined().any(|worker| worker.machine == machine)
    }

    /// The workers that follow this leader, in the order of their names.
    pub fn joined(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.by_name
            .values()
            .map(|id| &self.contacts[id])
            .filter(|contact| contact.is_present())
            .map(|contact| &contact.worker)
    }

    /// Returns the workers that can serve their files, each with its zone and those files. A worker can do so even if its
    /// job has given it up for a silent executor.
    pub fn keepers(&self) -> impl Iterator<Item = (&WorkerInfo, Option<&str>, &KeptFiles)> {
        let is_heard =
            |it: &&WorkerContact| it.has_joined && it.given_up_at.is_none_or(|at| it.heard_at > at);
        let present = self.by_name.values().map(|id| &self.contacts[id]).filter(is_heard);
        present.map(|contact| (&contact.worker, contact.report.zone.as_deref(), &contact.files))
    }

    /// Returns the last report on files from each worker that is still connected, however silent it is, and when that came.
    pub fn last_reports(&self) -> impl Iterator<Item = (Incarnation, &KeptFiles, Tick)> {
        let joined = self.contacts.values().filter(|contact| contact.has_joined);
        joined.map(|contact| (contact.worker.incarnation, &contact.files, contact.heard_at))
    }

    /// Returns those of [`Self::joined`] that the job [may use](JobRecord::may_use).
    pub fn joined_for(&self, job: &JobRecord) -> impl Iterator<Item = &WorkerInfo> {
        self.joined().filter(move |worker| job.may_use(self.only_job(worker)))
    }

    /// Returns the job that the worker was started for, if there is one.
    pub fn only_job(&self, worker: &WorkerInfo) -> Option<&JobId> {
        self.contact(worker.incarnation)?.report.only_job.as_ref()
    }

    /// See [`lockstep_protocol::Report::kept_graph`].
    pub fn kept_graph(&self, worker: &WorkerInfo) -> Option<u64> {
        self.contact(worker.incarnation)?.report.kept_graph
    }

    /// Whether this coordinator has heard workers on more than one machine.
    pub fn has_had_several_machines(&self) -> bool {
        self.machines.are_several
    }

    pub fn most_workers(&self) -> u32 {
        self.most_workers
    }

    /// Returns the most workers that the cluster has had at once, if the log does not have that.
    pub fn unlogged_size(&self, ledger: &Ledger) -> Option<u32> {
        Some(self.most_workers).filter(|&most| most > ledger.most_workers)
    }

    /// Workers find a leader through the store, so the wait for them begins again while it seems to be down.
    pub fn expect_anew(&mut self) {
        let later = self.search_deadline();
        self.expected.values_mut().for_each(|absentee| absentee.deadline = later);
    }

    pub fn expects_anyone(&self) -> bool {
        !self.expected.is_empty()
    }

    /// Whether a worker is expected that has not reported in this term. One that has merely disconnected has.
    pub fn awaits_first_reports(&self) -> bool {
        self.expected.values().any(|absentee| absentee.probe.is_none())
    }

    /// Whether this leader is new, and some of the cluster's workers may have yet to find it, other than these.
    pub fn awaits_others_than<'a>(&self, workers: impl Iterator<Item = &'a WorkerInfo>) -> bool {
        let names = workers.map(|it| &it.name).chain(self.joined().map(|it| &it.name));
        let search_time = self.failure_timeout + search_spread(self.failure_timeout, self.most_workers);
        self.io.now() < self.took_lead_at + search_time
            && BTreeSet::from_iter(names).len() < self.most_workers as usize
    }

    pub fn anyone_is_leaving(&self) -> bool {
        self.contacts.values().any(|contact| contact.report.is_leaving)
    }

    /// Returns the worker's `--notice`.
    pub fn notice_of(&self, worker: &WorkerInfo) -> Duration {
        self.contact(worker.incarnation).map_or(Duration::ZERO, |contact| contact.report.notice)
    }

    /// Whether no worker has arrived for `gap`, other than one that keeps restarting.
    pub fn arrivals_have_stopped(&self, gap: Duration) -> bool {
        self.io.has_reached(self.arrivals.wave_ends(gap))
    }

    pub fn has_left_job(&self, worker: Incarnation, job: JobKey) -> bool {
        self.contact(worker).is_some_and(|contact| contact.has_joined && contact.working_on != Some(job))
    }

    /// Whether a worker within reach still has an executor for this job, or uploads one of its segments.
    pub fn anyone_works_on(&self, job: JobKey) -> bool {
        let uploads =
            |it: &WorkerContact| it.files.upload.is_some_and(|(segment, _)| segment.checkpoint.job == job);
        self.contacts.values().any(|it| it.is_present() && (it.working_on == Some(job) || uploads(it)))
    }

    /// See [`lockstep_protocol::Beacon::workers`]. A worker that hears no coordinator knocks at every standby,
    /// and would follow none. If it counted, they would take the lead from each other for ever.
    pub fn beacon_count(&self) -> u32 {
        self.contacts
            .values()
            .filter(|contact| contact.report.hears_you && contact.report.following == self.term)
            .count() as u32
    }

    /// Returns how many workers would follow this standby. One that has lately failed to do so does not count, or the lead
    /// would keep moving for its sake.
    pub fn reach(&self) -> u32 {
        let would_follow =
            |it: &&WorkerContact| it.report.hears_you && !self.aloof.contains(&it.worker.incarnation);
        self.contacts.values().filter(would_follow).count() as u32
    }

    fn contact(&self, worker: Incarnation) -> Option<&WorkerContact> {
        self.by_incarnation.get(&worker).and_then(|connection| self.contacts.get(connection))
    }

    fn expect(&mut self, worker: &WorkerInfo, deadline: Tick, probe: Option<Task<()>>) {
        self.expected.insert(worker.incarnation, Absentee { name: worker.name.clone(), deadline, probe });
    }

    fn search_deadline(&self) -> Tick {
        self.io.now() + self.failure_timeout + search_spread(self.failure_timeout, self.most_workers)
    }

    /// The worker has failed by this time, or else by when its last report was due.
    fn suspect_machine_of(&mut self, worker: Incarnation, failed_by: Tick) {
        if let Some(contact) = self.contact(worker).filter(|it| it.is_present() && !it.report.is_leaving) {
            let (machine, heard_at) = (contact.worker.machine.clone(), contact.heard_at);
            self.machines.suspect(&machine, failed_by.min(heard_at + longest_report_gap(self.most_workers)));
            // A worker that has reported since its executor fell silent has cleared its machine already.
            self.machines.hear(&machine, heard_at);
        }
    }

    fn remove(&mut self, connection: ConnectionId) -> Option<WorkerContact> {
        self.suspect_machine_of(self.contacts.get(&connection)?.worker.incarnation, self.io.now());
        let contact = self.contacts.remove(&connection)?;
        self.by_name.remove(&contact.worker.name);
        self.by_incarnation.remove(&contact.worker.incarnation);
        self.io.step_soon();
        Some(contact)
    }
}

/// A dying process closes its sockets one after another, so a port that answers is probed again.
pub(crate) async fn await_closed_port(io: Io, address: String) {
    let mut pause = FIRST_PROBE_PAUSE;
    while !io.is_gone(Operation::ProbeAddress(address.clone())).await {
        io.sleep(pause).await;
        pause *= 2;
    }
}
