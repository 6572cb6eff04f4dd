//! A worker's connection to one coordinator, which is replaced when it stalls or closes.
//!
//! Invariant: messages are never reordered by a replacement. A replacement carries only a greeting until the
//! coordinator answers on it. By then the coordinator has stopped reading the older connection, and from then
//! on the worker does not read it either.
//!
//! A worker cannot tell a stalled connection from a slow coordinator, which all workers notice together. So each
//! waits for a random extra time, and has no more than two replacements under way. The second is for a first that has stalled too.
//! The first may only be slow, and the coordinator may have gone over to it, so nothing but an answer on a later connection ends one.

use std::time::Duration;

use lockstep_protocol::{CoordinatorId, FromCoordinator, Span, Term, ToCoordinator, WorkerInfo};

use super::action::{Action, Outbox};
use super::lineage::LineageVerdict;
use crate::io::{Io, Task};
use crate::periods::{heartbeat_interval, stall_time};
use crate::{ConnectionId, Tick};

/// Numbers a worker's connections, and greets the coordinator on each.
pub(super) struct Dialler {
    pub info: WorkerInfo,
    connections_dialled: u64,
}

impl Dialler {
    pub fn new(info: WorkerInfo) -> Dialler {
        Dialler { info, connections_dialled: 0 }
    }

    fn dial(&mut self, coordinator: CoordinatorId, address: &str, outbox: &mut Outbox) -> ConnectionId {
        self.connections_dialled += 1;
        let connection = ConnectionId(self.connections_dialled);
        outbox.push_back(Action::Dial(connection, address.to_owned()));
        outbox.push_back(Action::Send(connection, ToCoordinator::Hello(coordinator, self.info.clone())));
        connection
    }
}

pub(super) struct CoordinatorContact {
    pub coordinator: CoordinatorId,
    address: String,
    /// The connection that carries reports. It is `None` from its close until the replacement is answered.
    pub connection: Option<ConnectionId>,
    /// The first try and the second, until they are answered.
    replacements: [Option<ConnectionId>; 2],
    dialled_at: Tick,
    /// When the coordinator was last heard or, until it has answered, when it was first dialled.
    pub heard_at: Tick,
    /// Whether the coordinator has accepted this worker, as a leader or as a standby.
    pub has_answered: bool,
    misses_reports: bool,
    /// The share of a heartbeat interval by which this worker puts a replacement off.
    delay_share: f64,
    /// When the last report went out, and whom it claimed to follow.
    pub reported: Option<(Tick, Option<Term>)>,
    /// The series of supersteps as of that report. The next has only what has changed, since the whole would fill a narrow link.
    pub told_spans: Vec<Span>,
    /// Asks the store about a coordinator whose directives are not being obeyed.
    pub inquiry: Option<Task<LineageVerdict>>,
}

impl CoordinatorContact {
    pub fn dial(
        io: &Io,
        coordinator: CoordinatorId,
        address: &str,
        dialler: &mut Dialler,
        outbox: &mut Outbox,
    ) -> CoordinatorContact {
        CoordinatorContact {
            coordinator,
            address: address.to_owned(),
            connection: Some(dialler.dial(coordinator, address, outbox)),
            replacements: [None; 2],
            dialled_at: io.now(),
            heard_at: io.now(),
            has_answered: false,
            misses_reports: false,
            delay_share: io.jitter(Duration::from_secs(1)).as_secs_f64(),
            reported: None,
            told_spans: Vec::new(),
            inquiry: None,
        }
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.connections().any(|own| own == connection)
    }

    pub fn hear(
        &mut self,
        now: Tick,
        connection: ConnectionId,
        message: &FromCoordinator,
        outbox: &mut Outbox,
    ) {
        while self.replacements.contains(&Some(connection)) {
            let [first, second] = self.replacements;
            outbox.extend(self.connection.map(Action::Close));
            (self.connection, self.replacements, self.reported) = (first, [second, None], None);
        }
        self.heard_at = now;
        self.has_answered = !matches!(message, FromCoordinator::NameTaken);
        self.misses_reports =
            matches!(message, FromCoordinator::Directive(directive) if directive.misses_reports);
    }

    /// Returns false if the coordinator is now out of reach. One that had answered is dialled once more first.
    pub fn survives_close(&mut self, connection: ConnectionId) -> bool {
        if self.connection.take_if(|own| *own == connection).is_some() {
            return self.has_answered;
        }
        self.replacements = self.replacements.map(|it| it.filter(|own| *own != connection));
        self.connections().next().is_some()
    }

    /// Dials a replacement if the connection has closed, or has stalled in either direction.
    pub fn redial_if_broken(
        &mut self,
        io: &Io,
        failure_timeout: Duration,
        workers: u32,
        dialler: &mut Dialler,
        outbox: &mut Outbox,
    ) {
        let [first, second] = self.replacements;
        if !self.has_answered || second.is_some() {
            return;
        }
        let delay = heartbeat_interval(failure_timeout, workers).mul_f64(self.delay_share);
        let since = if self.misses_reports { self.dialled_at } else { self.dialled_at.max(self.heard_at) };
        let has_stalled = || io.has_reached(since + stall_time(failure_timeout, workers) + delay);
        let is_due = match first {
            None => self.connection.is_none() || has_stalled(),
            // This is as late as still leaves the second time to be answered within the failure timeout.
            Some(_) => io.has_reached(since + failure_timeout * 2 / 5),
        };
        if is_due {
            tracing::debug!("replacing the connection to the coordinator at {}", self.address);
            self.replacements[usize::from(first.is_some())] =
                Some(dialler.dial(self.coordinator, &self.address, outbox));
            self.dialled_at = io.now();
        }
    }

    pub fn hang_up(&self, outbox: &mut Outbox) {
        outbox.extend(self.connections().map(Action::Close));
    }

    fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.connection.into_iter().chain(self.replacements.into_iter().flatten())
    }
}
