//! The workers that are connected to this coordinator, and what each was last told.
//!
//! Invariant: at most one connection for each name. The first to hold a name keeps it until its
//! connection closes or falls silent, so two live workers with one name never take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{
    Assignment, Attempt, Directive, Duty, FromCoordinator, Incarnation, JobKey, Orders, Report, Term,
    WorkerInfo,
};
use rustc_hash::FxHashMap;

use super::register::Register;
use super::{Action, Outbox};
use crate::io::Io;
use crate::ledger::Ledger;
use crate::time::{beat_interval, heartbeat_interval, search_spread, step_gap};
use crate::{ConnectionId, Tick};

/// Arrivals no further apart than this are one wave.
pub(crate) const WAVE_GAP: Duration = Duration::from_secs(5);

/// A wave that lasts this long without making the cluster larger is a worker that keeps restarting.
const LONGEST_WAVE: Duration = Duration::from_secs(60);

/// How things stand with one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Present,
    /// Silent for half the failure timeout. It is not lost, but nothing new is built on it.
    Quiet,
    /// It has been given notice. It may see its attempt to a checkpoint, and is in no other.
    Leaving,
    /// Not here, but that is more likely our doing than its own: we have just taken over, or woken.
    Expected,
    Lost,
}

pub(crate) struct Membership {
    io: Io,
    failure_timeout: Duration,
    /// The term in which this coordinator leads.
    term: Option<Term>,
    links: BTreeMap<ConnectionId, Link>,
    by_name: BTreeMap<String, ConnectionId>,
    by_incarnation: FxHashMap<Incarnation, ConnectionId>,
    /// By name, with the deadline. Another worker of that name ends the wait.
    expected: BTreeMap<String, (Incarnation, Tick)>,
    /// Until then, going by the last of them to arrive, those that are expected may still be coming in.
    returns_end: Tick,
    last_arrival: Tick,
    wave_began: Tick,
    most_workers: u32,
    register: Register,
}

struct Link {
    worker: WorkerInfo,
    /// Whether the worker has said that it follows us in this term, which proves both directions.
    has_joined: bool,
    heard_at: Tick,
    following: Option<Term>,
    hears_us: bool,
    is_leaving: bool,
    working_on: Option<JobKey>,
    told: Option<Told>,
}

#[derive(Clone, Copy)]
struct Told {
    at: Tick,
    duty: Option<Duty>,
    in_doubt: bool,
}

impl Told {
    /// A worker gives its permit up by itself, so the lack of one is no news.
    fn covers(self, duty: Option<Duty>, in_doubt: bool) -> bool {
        let gist = |duty: Duty| (duty.job, Orders { permit: None, ..duty.orders });
        let is_same = match duty.and_then(|duty| duty.orders.permit) {
            Some(_) => self.duty == duty,
            None => self.duty.map(gist) == duty.map(gist),
        };
        is_same && self.in_doubt == in_doubt
    }
}

impl Membership {
    pub fn new(io: &Io, failure_timeout: Duration) -> Membership {
        Membership {
            io: io.clone(),
            failure_timeout,
            term: None,
            links: BTreeMap::new(),
            by_name: BTreeMap::new(),
            by_incarnation: FxHashMap::default(),
            expected: BTreeMap::new(),
            returns_end: io.now(),
            last_arrival: io.now(),
            wave_began: io.now(),
            most_workers: 0,
            register: Register::default(),
        }
    }

    /// The members of running attempts have a failure timeout, or more in a large cluster, to find the new leader.
    pub fn lead(&mut self, ledger: &Ledger) {
        self.stand_by();
        self.term = Some(ledger.term());
        (self.last_arrival, self.wave_began) = (self.io.now(), self.io.now());
        self.most_workers = self.most_workers.max(ledger.most_workers);
        for seat in ledger.open_records().flat_map(|job| job.seats()) {
            self.expect(&seat.worker);
        }
    }

    pub fn stand_by(&mut self) {
        self.term = None;
        self.expected.clear();
        for link in self.links.values_mut() {
            (link.has_joined, link.heard_at, link.told) = (false, self.io.now(), None);
        }
    }

    pub fn greet(&mut self, connection: ConnectionId, worker: WorkerInfo, outbox: &mut Outbox) {
        if self.links.contains_key(&connection) {
            return;
        }
        if let Some(&older) = self.by_name.get(&worker.name) {
            if self.links[&older].worker.incarnation != worker.incarnation {
                outbox.extend([
                    Action::Send(connection, FromCoordinator::NameTaken),
                    Action::Close(connection),
                ]);
                return;
            }
            if self.remove(older).is_some_and(|link| link.has_joined) {
                self.expect(&worker);
            }
            outbox.push_back(Action::Close(older));
        }
        self.by_name.insert(worker.name.clone(), connection);
        self.by_incarnation.insert(worker.incarnation, connection);
        let heard_at = self.io.now();
        let link = Link {
            worker,
            has_joined: false,
            heard_at,
            following: None,
            hears_us: false,
            is_leaving: false,
            working_on: None,
            told: None,
        };
        self.links.insert(connection, link);
        self.io.step_shortly();
    }

    /// Gives the sender, if it follows this coordinator.
    pub fn hear(&mut self, connection: ConnectionId, report: &Report) -> Option<Incarnation> {
        let link = self.links.get_mut(&connection)?;
        (link.following, link.hears_us) = (report.following, report.hears_you);
        // To a leader, a worker that cannot hear it is as good as silent.
        if self.term.is_some() && report.following != self.term {
            return None;
        }
        link.heard_at = self.io.now();
        self.term?;
        if !std::mem::replace(&mut link.has_joined, true) {
            self.register.note(
                self.io.now(),
                &link.worker.name,
                format_args!("joined, at {}", link.worker.address),
            );
            if self.expected.remove(&link.worker.name).is_some() {
                self.returns_end = self.io.now() + 2 * beat_interval(self.failure_timeout);
            }
            if self.io.now() - self.last_arrival > WAVE_GAP {
                self.wave_began = self.io.now();
            }
            self.last_arrival = self.io.now();
            self.io.step_shortly();
        }
        if report.is_leaving && !std::mem::replace(&mut link.is_leaving, true) {
            self.io.step_shortly();
        }
        let working_on = report.work.as_ref().map(|work| work.job);
        if std::mem::replace(&mut link.working_on, working_on) != working_on {
            self.io.step_shortly();
        }
        Some(link.worker.incarnation)
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        let Some(link) = self.remove(connection).filter(|link| link.has_joined) else { return };
        self.register.note(self.io.now(), &link.worker.name, format_args!("left: its connection closed"));
        // Workers give up on a connection that is silent for long, and dial again.
        if self.io.clock().just_woke_from(self.failure_timeout) {
            self.expect(&link.worker);
        }
    }

    /// Drops the silent, stops expecting the late, and counts the rest.
    pub fn step(&mut self, outbox: &mut Outbox) {
        let is_silent = |link: &Link| self.io.has_reached(link.heard_at + self.failure_timeout);
        let silent: Vec<_> =
            self.links.iter().filter(|(_, link)| is_silent(link)).map(|(id, _)| *id).collect();
        for connection in silent {
            if let Some(link) = self.remove(connection).filter(|link| link.has_joined) {
                self.register.note_silence(self.io.now(), &link.worker.name, self.failure_timeout);
            }
            outbox.push_back(Action::Close(connection));
        }
        // Of many workers, some always have a slow answer from the store.
        let extended = |deadline: Tick| self.returns_end.clamp(deadline, deadline + self.failure_timeout);
        self.expected.retain(|_, (_, deadline)| !self.io.has_reached(extended(*deadline)));
        self.io.leave_gap(step_gap(self.links.len() as u32));
        let workers = self.links.values().filter(|link| link.has_joined).count() as u32;
        self.register.step(self.io.now(), workers);
        if workers > self.most_workers {
            (self.most_workers, self.wave_began) = (workers, self.io.now());
        }
    }

    pub fn standing(&self, worker: &WorkerInfo) -> Standing {
        match self.link(worker.incarnation).filter(|link| link.has_joined) {
            Some(link) if link.is_leaving => Standing::Leaving,
            Some(link) if self.io.now() - link.heard_at > self.failure_timeout / 2 => Standing::Quiet,
            Some(_) => Standing::Present,
            None if self
                .expected
                .get(&worker.name)
                .is_some_and(|(which, _)| *which == worker.incarnation) =>
            {
                Standing::Expected
            }
            None => Standing::Lost,
        }
    }

    /// The workers that follow this leader, in the order of their names.
    pub fn joined(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.by_name
            .values()
            .map(|id| &self.links[id])
            .filter(|link| link.has_joined)
            .map(|link| &link.worker)
    }

    pub fn most_workers(&self) -> u32 {
        self.most_workers
    }

    pub fn expects_anyone(&self) -> bool {
        !self.expected.is_empty()
    }

    pub fn anyone_is_leaving(&self) -> bool {
        self.links.values().any(|link| link.is_leaving)
    }

    /// Whether no worker has arrived for `gap`, other than one that keeps restarting.
    pub fn arrivals_have_stopped(&self, gap: Duration) -> bool {
        self.io.has_reached((self.last_arrival + gap).min(self.wave_began + LONGEST_WAVE))
    }

    /// Whether a worker within reach still has an executor for this job.
    pub fn anyone_works_on(&self, job: JobKey) -> bool {
        self.links.values().any(|link| link.has_joined && link.working_on == Some(job))
    }

    /// See [`lockstep_protocol::Beacon::workers`]. A worker that hears no coordinator knocks at every standby,
    /// and would follow none. If it counted, they would take the lead from each other for ever.
    pub fn beacon_count(&self) -> u32 {
        self.links.values().filter(|link| link.hears_us && link.following == self.term).count() as u32
    }

    pub fn reassure_knockers(&mut self, outbox: &mut Outbox) {
        let (now, failure_timeout) = (self.io.now(), self.failure_timeout);
        let interval = heartbeat_interval(failure_timeout, self.links.len() as u32);
        for (connection, link) in &mut self.links {
            if link.told.is_none_or(|told| now - told.at >= interval) {
                link.told = Some(Told { at: now, duty: None, in_doubt: false });
                outbox.push_back(Action::Send(*connection, FromCoordinator::Standby { failure_timeout }));
            }
        }
    }

    /// Tells each of `only`, or every worker, its duty, if that has changed or a heartbeat is due.
    pub fn direct(
        &mut self,
        only: Option<&[Incarnation]>,
        in_doubt: bool,
        duty_of: impl Fn(Incarnation) -> Option<Duty>,
        assignment_of: impl Fn(Incarnation) -> Option<Assignment>,
        outbox: &mut Outbox,
    ) {
        let term = self.term.expect("only a leader directs");
        let (now, failure_timeout, workers) = (self.io.now(), self.failure_timeout, self.links.len() as u32);
        let interval = heartbeat_interval(failure_timeout, workers);
        let attempt_of = |duty: Option<Duty>| -> Option<(JobKey, Attempt)> {
            duty.map(|duty| (duty.job, duty.orders.attempt))
        };
        let mut tell = |connection: ConnectionId, link: &mut Link| {
            let duty = duty_of(link.worker.incarnation);
            if link.told.is_some_and(|told| told.covers(duty, in_doubt) && now - told.at < interval) {
                return;
            }
            let before = link.told.replace(Told { at: now, duty, in_doubt }).and_then(|told| told.duty);
            let is_new_attempt = attempt_of(before) != attempt_of(duty);
            let assignment = is_new_attempt.then(|| assignment_of(link.worker.incarnation)).flatten();
            let directive = Directive { term, failure_timeout, workers, in_doubt, assignment, duty };
            outbox.push_back(Action::Send(connection, FromCoordinator::Directive(directive)));
        };
        let Some(only) = only else {
            return self.links.iter_mut().for_each(|(connection, link)| tell(*connection, link));
        };
        for connection in only.iter().filter_map(|worker| self.by_incarnation.get(worker)) {
            tell(*connection, self.links.get_mut(connection).expect("the maps agree"));
        }
    }

    fn link(&self, worker: Incarnation) -> Option<&Link> {
        self.by_incarnation.get(&worker).and_then(|connection| self.links.get(connection))
    }

    fn expect(&mut self, worker: &WorkerInfo) {
        let patience = self.failure_timeout + search_spread(self.failure_timeout, self.most_workers);
        self.expected.insert(worker.name.clone(), (worker.incarnation, self.io.now() + patience));
    }

    fn remove(&mut self, connection: ConnectionId) -> Option<Link> {
        let link = self.links.remove(&connection)?;
        self.by_name.remove(&link.worker.name);
        self.by_incarnation.remove(&link.worker.incarnation);
        self.io.step_soon();
        Some(link)
    }
}
