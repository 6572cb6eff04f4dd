//! What goes out to each worker: its job directive as soon as that changes, and otherwise a sign of life now and then.

use lockstep_protocol::{
    Assignment, Attempt, Directive, FileOrders, FromCoordinator, Incarnation, InputQuestion, JobDirective,
    JobKey, KeptFiles, Orders,
};

use super::{Membership, Told, WorkerContact};
use crate::ConnectionId;
use crate::action::{Action, Outbox};
use crate::periods::{heartbeat_interval, stall_time};

impl Told {
    /// A worker gives its permit up by itself, so the lack of one is no news.
    fn covers(&self, job_directive: Option<JobDirective>, in_doubt: bool, files: &FileOrders) -> bool {
        let gist = |job_directive: JobDirective| {
            (job_directive.job, Orders { permit: None, ..job_directive.orders })
        };
        let is_same = match job_directive.and_then(|job_directive| job_directive.orders.permit) {
            Some(_) => self.job_directive == job_directive,
            None => self.job_directive.map(gist) == job_directive.map(gist),
        };
        is_same && self.in_doubt == in_doubt && self.files == *files
    }
}

impl Membership {
    /// For a standby.
    pub fn reassure_knockers(&mut self, outbox: &mut Outbox) {
        let now = self.io.now();
        let interval = heartbeat_interval(self.failure_timeout, self.contacts.len() as u32);
        for (connection, contact) in &mut self.contacts {
            if contact.told.as_ref().is_none_or(|told| now - told.at >= interval) {
                let files = FileOrders::default();
                contact.told =
                    Some(Told { at: now, job_directive: None, in_doubt: false, files, assigned: None });
                outbox.push_back(Action::Send(*connection, FromCoordinator::Standby));
            }
        }
    }

    /// Tells each of `only`, or every worker, its job directive, if that has changed or a heartbeat is due.
    /// A question about an input waits for the next of those.
    pub fn direct(
        &mut self,
        only: Option<&[Incarnation]>,
        in_doubt: bool,
        orders_for: impl Fn(Incarnation, &KeptFiles) -> (Option<JobDirective>, FileOrders, Option<InputQuestion>),
        lender_of: impl Fn(Incarnation) -> Option<JobKey>,
        assignment_of: impl Fn(Incarnation) -> Option<Assignment>,
        outbox: &mut Outbox,
    ) {
        let (term, build) = (self.term.expect("only a leader directs"), self.build);
        let (now, failure_timeout, workers) =
            (self.io.now(), self.failure_timeout, self.contacts.len() as u32);
        let interval = heartbeat_interval(failure_timeout, workers);
        let attempt_of = |job_directive: Option<JobDirective>| -> Option<(JobKey, Attempt)> {
            job_directive.map(|job_directive| (job_directive.job, job_directive.orders.attempt))
        };
        let mut tell = |connection: ConnectionId, contact: &mut WorkerContact| {
            let (job_directive, files, input_question) =
                orders_for(contact.worker.incarnation, &contact.files);
            let assigned = contact
                .told
                .as_ref()
                .and_then(|told| told.assigned)
                .filter(|&it| Some(it) == attempt_of(job_directive));
            let is_unassigned = job_directive.is_some() && assigned.is_none();
            let assignment = is_unassigned.then(|| assignment_of(contact.worker.incarnation)).flatten();
            let is_known =
                |told: &Told| told.covers(job_directive, in_doubt, &files) && now - told.at < interval;
            if assignment.is_none() && contact.told.as_ref().is_some_and(is_known) {
                return;
            }
            // The first directive on a connection says nothing about a silence on the one before it.
            let misses_reports = contact.told.is_some()
                && contact.report.following == Some(term)
                && now - contact.heard_at >= stall_time(failure_timeout, workers);
            let predecessors = if contact.told.is_none() { self.predecessors.clone() } else { Vec::new() };
            let assigned = assigned.or(assignment.as_ref().and(attempt_of(job_directive)));
            contact.told = Some(Told { at: now, job_directive, in_doubt, files: files.clone(), assigned });
            let directive = Directive {
                store: self.store,
                term,
                log: self.log,
                predecessors,
                build,
                failure_timeout,
                workers,
                in_doubt,
                misses_reports,
                lease_ends: contact.sent_at + failure_timeout,
                standbys: self.standbys.as_slice().into(),
                assignment,
                job_directive,
                lender: lender_of(contact.worker.incarnation)
                    .filter(|&job| job_directive.is_some_and(|it| it.job != job)),
                input_question: input_question.map(Box::new),
                files,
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
