//! What goes out to each worker: its duty as soon as that changes, and otherwise a sign of life now and then.

use lockstep_protocol::{Assignment, Attempt, Directive, Duty, FromCoordinator, Incarnation, JobKey, Orders};

use super::{Contact, Membership};
use crate::coordinator::{Action, Outbox};
use crate::periods::{heartbeat_interval, stall_time};
use crate::{ConnectionId, Tick};

#[derive(Clone, Copy)]
pub(super) struct Told {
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
    /// For a standby.
    pub fn reassure_knockers(&mut self, outbox: &mut Outbox) {
        let now = self.io.now();
        let interval = heartbeat_interval(self.failure_timeout, self.contacts.len() as u32);
        for (connection, contact) in &mut self.contacts {
            if contact.told.is_none_or(|told| now - told.at >= interval) {
                contact.told = Some(Told { at: now, duty: None, in_doubt: false });
                outbox.push_back(Action::Send(*connection, FromCoordinator::Standby));
            }
        }
    }

    /// Tells each of `only`, or every worker, its duty, if that has changed or a heartbeat is due.
    pub fn direct(
        &mut self,
        only: Option<&[Incarnation]>,
        in_doubt: bool,
        duty_of: impl Fn(Incarnation) -> Option<Duty>,
        lender_of: impl Fn(Incarnation) -> Option<JobKey>,
        assignment_of: impl Fn(Incarnation) -> Option<Assignment>,
        outbox: &mut Outbox,
    ) {
        let (term, build) = (self.term.expect("only a leader directs"), self.build);
        let (now, failure_timeout, workers) =
            (self.io.now(), self.failure_timeout, self.contacts.len() as u32);
        let interval = heartbeat_interval(failure_timeout, workers);
        let attempt_of = |duty: Option<Duty>| -> Option<(JobKey, Attempt)> {
            duty.map(|duty| (duty.job, duty.orders.attempt))
        };
        let mut tell = |connection: ConnectionId, contact: &mut Contact| {
            let duty = duty_of(contact.worker.incarnation);
            if contact.told.is_some_and(|told| told.covers(duty, in_doubt) && now - told.at < interval) {
                return;
            }
            // The first directive on a connection says nothing about a silence on the one before it.
            let misses_reports = contact.told.is_some()
                && contact.following == Some(term)
                && now - contact.heard_at >= stall_time(failure_timeout, workers);
            let predecessors = if contact.told.is_none() { self.predecessors.clone() } else { Vec::new() };
            let before = contact.told.replace(Told { at: now, duty, in_doubt }).and_then(|told| told.duty);
            let is_new_attempt = attempt_of(before) != attempt_of(duty);
            let assignment = is_new_attempt.then(|| assignment_of(contact.worker.incarnation)).flatten();
            let directive = Directive {
                term,
                log: self.log,
                predecessors,
                build,
                failure_timeout,
                workers,
                in_doubt,
                misses_reports,
                standbys: self.standbys.as_slice().into(),
                assignment,
                duty,
                lender: lender_of(contact.worker.incarnation)
                    .filter(|&job| duty.is_some_and(|it| it.job != job)),
                files: Default::default(),
            };
            outbox.push_back(Action::Send(connection, FromCoordinator::Directive(directive)));
        };
        let Some(only) = only else {
            return self.contacts.iter_mut().for_each(|(connection, contact)| tell(*connection, contact));
        };
        for connection in only.iter().filter_map(|worker| self.by_incarnation.get(worker)) {
            tell(*connection, self.contacts.get_mut(connection).expect("the maps agree"));
        }
    }
}
