//! The leader's state as a request may read it, and the statuses that are made from it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lockstep_protocol::{
    Attempt, ClusterStatus, JobStatus, OlderJobs, Usage, WorkerBuild, WorkerInfo, WorkerStatus,
};

use super::held;
use crate::config::Config;
use crate::coordinator::retention::Retention;
use crate::describe;
use crate::job::Job;
use crate::job::history::HistoryRecorder;
use crate::ledger::{Fingerprint, JobRecord};
use crate::log::Log;
use crate::membership::Membership;

/// The cluster's status is copied for every reader, so it only counts the ended jobs beyond these.
const MOST_ENDED_JOBS_LISTED: usize = 300;

/// What the leader knows beyond the ledger.
pub(crate) struct View<'a> {
    pub config: &'a Config,
    pub membership: &'a Membership,
    pub jobs: &'a [Job],
    pub retention: &'a Retention,
    /// The histories of jobs that have just ended.
    pub history_recorders: &'a [HistoryRecorder],
    pub in_doubt: bool,
    pub peak_store_transfers: u32,
}

impl View<'_> {
    pub(super) fn job(&self, record: &JobRecord) -> JobStatus {
        let open = self.jobs.iter().find(|job| job.key() == record.key);
        let status = open.map_or_else(|| record.tally.status.clone(), |job| job.status(self.membership));
        let status = held::shown(record, status);
        // A job that has ended before a migration has these in its status alone.
        let build = record.start.as_ref().map(|start| start.build).or(status.build);
        let reading = record.start.as_ref().map_or(&status.reading, |start| &start.reading).clone();
        describe(
            &record.spec,
            JobStatus {
                key: record.submission,
                output_digest: record
                    .published
                    .filter(|_| !record.legacy.as_ref().is_some_and(|it| it.knows_only_names))
                    .map(Fingerprint::to_text),
                attempt: status.attempt.max(Attempt(1)),
                build,
                reading,
                ..status
            },
        )
    }

    pub(super) fn cluster(&self, log: &Log) -> ClusterStatus {
        let ledger = log.ledger();
        let job_of: BTreeMap<_, _> = ledger
            .open_records()
            .flat_map(|job| job.members().iter().map(|member| (member.worker.incarnation, &job.id)))
            .collect();
        let worker_status = |worker: &WorkerInfo| WorkerStatus {
            name: worker.name.clone(),
            address: worker.address.clone(),
            machine: worker.machine.clone(),
            threads: worker.threads,
            memory_bytes: worker.memory_bytes,
            build: worker.build,
            job: job_of.get(&worker.incarnation).map(|id| (*id).clone()),
        };
        let (expired, mut records): (Vec<&JobRecord>, Vec<_>) =
            ledger.jobs.values().partition(|job| self.retention.has_expired(job));
        records.sort_by_key(|record| record.ended_at_position.map(Reverse));
        let listed = records.len().min(ledger.open_jobs.len() + MOST_ENDED_JOBS_LISTED);
        let last_failure_unix_seconds = ledger.last_forgotten_failure_unix_seconds;
        let mut older_jobs = OlderJobs { last_failure_unix_seconds, ..OlderJobs::default() };
        let retried = ledger.jobs.values().flat_map(|job| &job.earlier_runs);
        for record in records.drain(listed..).chain(expired).chain(retried) {
            older_jobs.add(&record.tally.status, self.retention.has_expired(record));
        }
        records.sort_by_key(|record| record.number);
        let refused =
            self.membership.refused().map(|(name, build)| WorkerBuild { name: name.to_owned(), build });
        let brief = |record| {
            let mut status = self.job(record);
            status.drop_details();
            status
        };
        ClusterStatus {
            build: self.config.build,
            refused_workers: refused.collect(),
            workers: self.membership.joined().map(worker_status).collect(),
            jobs: records.into_iter().map(brief).collect(),
            older_jobs,
            workers_before_migration: ledger.silent_workers,
            peak_store_transfers: self.peak_store_transfers,
            log: log.health(),
            // Only the driver can know.
            coordinator: Usage::default(),
        }
    }
}
