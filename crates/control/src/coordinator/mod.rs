//! A coordinator: a standby until the log says that it leads, and again as soon as it says otherwise.
//!
//! Each step looks at the ledger and at what workers last reported, and works out afresh what to log,
//! send and answer. So a new leader needs no procedure for taking over: it runs the same step.
//!
//! | Module | Subject |
//! |---|---|
//! | `election`, `departure` | Beacons, when a standby bids for the lead, and leaving on notice |
//! | `leader` | The leader's step, over all jobs |
//! | `requests` | Answers to clients |
//! | `retention` | Removing what jobs leave behind |

mod departure;
mod election;
mod leader;
mod requests;
mod retention;
mod uploads;

use std::ops::ControlFlow;

use lockstep_protocol::{Beacon, CoordinatorId, JobKey, Reply, Request, Term, ToCoordinator, WorkerBuild};

use self::departure::Shutdown;
use self::election::{Election, Figures};
use self::leader::Leader;
pub use crate::action::Action;
use crate::action::{Outbox, reply};
pub use crate::config::Config;
use crate::io::{Io, OperationId, Outcome};
use crate::ledger::{Entry, Leadership, Ledger};
use crate::log::Log;
use crate::membership::Membership;
use crate::{ConnectionId, Machine, Tick};

#[derive(Debug)]
pub enum Event {
    Received(ConnectionId, ToCoordinator),
    /// By a reader that, unlike a client, cannot look in the store for a newer leader. One over HTTP is such.
    Asked(ConnectionId, Box<Request>),
    Closed(ConnectionId),
    /// A worker has called and was refused, because it speaks another protocol.
    Refused(WorkerBuild),
    Answered(OperationId, Outcome),
    /// The machine is about to be taken away, as SIGTERM says.
    Notice,
}

pub struct Coordinator {
    config: Config,
    id: CoordinatorId,
    io: Io,
    log: Log,
    membership: Membership,
    /// The term that `election` and `leader` are for; `None` until the log has been read.
    term: Option<Term>,
    election: Option<Election>,
    leader: Option<Leader>,
    /// See [`Figures::turns`].
    turns: (JobKey, u32),
    departure: Option<Shutdown>,
    outbox: Outbox,
}

impl Coordinator {
    /// No two processes may be given the same seed.
    pub fn new(config: Config, seed: u64, now: Tick) -> Coordinator {
        let io = Io::new(now, seed);
        Coordinator {
            id: CoordinatorId(io.nonce()),
            log: Log::new(&io, &config.store_url, config.failure_timeout),
            membership: Membership::new(&io, config.failure_timeout, config.build, config.store_id),
            term: None,
            election: None,
            leader: None,
            turns: Default::default(),
            departure: None,
            outbox: Outbox::new(),
            config,
            io,
        }
    }

    pub fn id(&self) -> CoordinatorId {
        self.id
    }

    /// The log as far as this coordinator has read it.
    pub fn ledger(&self) -> &Ledger {
        self.log.ledger()
    }

    /// Whether it leads, or could take over: it has read and checked the log, and can write to the store.
    pub fn is_ready(&self) -> bool {
        self.is_leading() || self.election.as_ref().is_some_and(|it| it.reaches_store(self.io.now()))
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// The leader's beacon as a standby last read it.
    pub fn leader_beacon(&self) -> Option<Beacon> {
        self.election.as_ref()?.leader_beacon()
    }

    fn receive(&mut self, connection: ConnectionId, message: ToCoordinator) {
        match message {
            ToCoordinator::Hello(id, worker) if id == self.id => {
                self.membership.greet(connection, worker, &mut self.outbox);
            }
            ToCoordinator::Report(report) => {
                if let (Some((worker, work)), Some(leader)) =
                    (self.membership.hear(connection, report), &mut self.leader)
                {
                    leader.handle_work(worker, work);
                }
            }
            ToCoordinator::Request(id, request) if id == self.id => {
                self.take_request(connection, *request, false)
            }
            ToCoordinator::Hello(..) | ToCoordinator::Request(..) => {
                self.outbox.push_back(Action::Close(connection));
            }
        }
    }

    fn take_request(&mut self, connection: ConnectionId, request: Request, needs_proof: bool) {
        match (&mut self.leader, request) {
            (Some(_), Request::Beat(beat)) => {
                let is_current = self.election.as_ref().is_some_and(|it| it.is_current(beat));
                self.outbox.push_back(reply(connection, Reply::Beat { is_current }));
            }
            (Some(leader), request) => leader.handle_request(connection, request, needs_proof),
            (None, _) => self.outbox.push_back(reply(connection, Reply::NotLeader)),
        }
    }

    fn step(&mut self) {
        if self.depart().is_break() {
            return;
        }
        if let Err(error) = self.log.poll() {
            return self.outbox.push_back(Action::Exit(error.to_string()));
        }
        if self.log.is_ready() && self.term != Some(self.ledger().term()) {
            self.enter_term();
        }
        self.membership.step(&mut self.outbox);
        let figures = self.figures();
        let vacancy = self.election.as_mut().and_then(|election| election.poll(figures));
        self.membership.name_standbys(self.election.as_ref().map(Election::rivals).unwrap_or_default());
        match &mut self.leader {
            Some(leader) => leader.step(&self.config, &mut self.log, &mut self.membership, &mut self.outbox),
            None => self.membership.reassure_knockers(&mut self.outbox),
        }
        if let Some(vacancy) = vacancy.filter(|_| self.log.is_ready()) {
            let term = Term(self.ledger().term().0 + 1);
            tracing::debug!("bidding for term {term}: {vacancy}");
            let leadership = Leadership { term, coordinator: self.id, address: self.config.address.clone() };
            self.log.append(vec![Entry::Leader(leadership)]);
        }
        self.log.check();
    }

    /// Breaks once a coordinator that has been given notice has nothing to do but leave.
    fn depart(&mut self) -> ControlFlow<()> {
        let is_busy = self.leader.as_ref().is_some_and(Leader::is_busy);
        if self.departure.as_ref().is_none_or(|it| is_busy && it.lingers(&self.membership)) {
            return ControlFlow::Continue(());
        }
        let beacon = self.figures().beacon;
        self.election = None;
        if let Some(leader) = self.leader.take() {
            leader.resign(&mut self.outbox);
        }
        if self.departure.as_mut().is_some_and(|it| it.say_farewell(&self.config, beacon)) {
            self.outbox.push_back(Action::Leave);
        }
        ControlFlow::Break(())
    }

    fn figures(&self) -> Figures {
        let leader = self.leader.as_ref();
        let beacon = Beacon {
            coordinator: self.id,
            address: self.config.address.clone(),
            term: leader.and(self.term),
            beat: 0,
            workers: self.membership.beacon_count(),
            log_length: leader.map_or(0, |_| self.ledger().length),
            lacks_workers: leader.is_some_and(Leader::lacks_workers),
            stuck_on: leader.and_then(Leader::stuck_on),
            runs_others: leader.is_some_and(Leader::runs_others),
            most_workers: self.membership.most_workers(),
            has_left: false,
            version: self.config.protocol,
            url: self.config.url.clone(),
            store_url: Some(self.config.store_url.clone()),
        };
        Figures { beacon, reach: self.membership.reach(), turns: self.turns }
    }

    fn enter_term(&mut self) {
        let ledger = self.log.ledger();
        let term = ledger.term();
        let is_starting = self.term.replace(term).is_none();
        if let Some(deposed) = self.leader.take() {
            tracing::warn!("another coordinator has taken over");
            if let Some(job) = deposed.stuck_on() {
                self.turns = (job, if self.turns.0 == job { self.turns.1 + 1 } else { 1 });
            }
            deposed.resign(&mut self.outbox);
        }
        let leader = ledger.leader.clone();
        if leader.as_ref().is_some_and(|leader| leader.coordinator == self.id) {
            tracing::info!("leading in term {term}, at {}", self.config.address);
            self.membership.lead(ledger, self.log.most_workers().max(self.config.started_workers));
            self.leader = Some(Leader::new(&self.io, &self.config, self.id, ledger));
        } else {
            self.membership.stand_by();
        }
        self.election = Some(Election::start(&self.io, &self.config, self.figures(), leader, is_starting));
    }
}

impl Machine for Coordinator {
    type Event = Event;
    type Action = Action;

    fn handle(&mut self, now: Tick, event: Event) {
        self.io.advance(now);
        match event {
            Event::Received(connection, message) => self.receive(connection, message),
            Event::Asked(connection, request) => self.take_request(connection, *request, true),
            Event::Closed(connection) => {
                self.membership.closed(connection);
                if let Some(leader) = &mut self.leader {
                    leader.handle_closed(connection);
                }
            }
            Event::Answered(id, outcome) => self.io.answer(id, outcome),
            Event::Refused(worker) => self.membership.note_refusal(worker),
            Event::Notice => {
                self.departure.get_or_insert_with(|| Shutdown::begin(&self.io));
            }
        }
    }

    fn poll_action(&mut self, now: Tick) -> Option<Action> {
        self.io.advance(now);
        // Operations that a step has started together go out together.
        if let Some((id, operation)) = self.io.next_operation() {
            return Some(Action::Perform(id, operation));
        }
        if self.outbox.is_empty() {
            if self.io.begin_step() {
                self.step();
            } else if let Some(leader) = &mut self.leader {
                leader.pass_permits_on(&mut self.membership, &mut self.outbox);
            }
        }
        let operation = self.io.next_operation().map(|(id, operation)| Action::Perform(id, operation));
        operation.or_else(|| self.outbox.pop_front())
    }

    fn wake_at(&self) -> Tick {
        self.io.wake_at()
    }
}
