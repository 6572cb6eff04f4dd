//! What the detectors and the verdicts go by in one step.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Footprint, WorkerInfo};

use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::pace::Pace;
use crate::job::placement::{Exclusions, Placer};
use crate::ledger::JobRecord;

/// A sign of trouble counts for this many failure timeouts after it has ended.
const MEMORY_TIMEOUTS: u32 = 12;

/// When more than one member in so many has trouble with storage, the storage is the likelier cause.
pub(super) const MEMBERS_FOR_EACH_SUSPECT: usize = 8;

#[derive(Clone, Copy)]
pub(in crate::job) struct Case<'a> {
    pub record: &'a JobRecord,
    pub attempt: &'a LiveAttempt,
    pub context: &'a Context<'a>,
    pub footprint: Option<Footprint>,
    pub pace: &'a Pace,
}

impl<'a> Case<'a> {
    pub fn placer(self, exclusions: &'a Exclusions) -> Placer<'a> {
        let Case { record, attempt, context, footprint, .. } = self;
        Placer { record, attempt, exclusions, footprint, context }
    }
}

/// Returns for how long a sign of trouble counts after it has ended.
pub(super) fn memory(context: &Context) -> Duration {
    context.config.failure_timeout * MEMORY_TIMEOUTS
}

/// The failure domains that count as independent opinions.
#[derive(Clone, Copy)]
pub(super) struct Sites {
    pub are_machines: bool,
}

impl Sites {
    /// They are machines if the cluster has several, and otherwise workers.
    pub fn of_cluster(Case { record, attempt, context, .. }: &Case) -> Sites {
        let workers = context.membership.joined_for(record).chain(attempt.workers());
        Sites { are_machines: Sites { are_machines: true }.of_all(workers).len() > 1 }
    }

    pub fn of(self, worker: &WorkerInfo) -> &str {
        if self.are_machines { &worker.machine } else { &worker.name }
    }

    pub fn of_all<'a>(self, workers: impl Iterator<Item = &'a WorkerInfo>) -> BTreeSet<&'a str> {
        workers.map(|worker| self.of(worker)).collect()
    }
}
