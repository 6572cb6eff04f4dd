//! What a coordinator does for as long as it leads: step each job, log what they decide, direct workers.
//!
//! Invariant: one append is in flight at most, and decisions reached meanwhile are dropped and reached
//! again afterwards. So no two decisions can conflict, and each is acted on only once it is in the ledger.

use std::collections::BTreeSet;

use lockstep_protocol::{
    CoordinatorId, FileOrders, Incarnation, JobId, JobKey, KeptFiles, Request, Work, WorkerInfo,
};
use rustc_hash::FxHashSet;

use super::requests::{Requests, View};
use super::retention::Retention;
use super::uploads::Uploads;
use crate::action::Outbox;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::job::history::HistoryRecorder;
use crate::job::status::event_logger;
use crate::job::{Context, Job, Worth};
use crate::ledger::{Entry, JobRecord, Ledger, Stage};
use crate::log::Log;
use crate::membership::{Liveness, Membership};
use crate::permits::{Permits, Requester};
use crate::scheduler::{Grant, PoolWorker, QueuePosition, schedule};
use crate::{ConnectionId, Tick};

pub(super) struct Leader {
    io: Io,
    /// The ledger's open jobs, in its order.
    jobs: Vec<Job>,
    /// The jobs that are held, whose files the workers keep. No job becomes held under a leader.
    held_jobs: Vec<(JobId, JobKey)>,
    /// A spare may be uploading on an earlier leader's permit. It has until then to say so.
    awaits_spares_until: Tick,
    /// Of ended jobs, until their histories are in the store.
    history_recorders: Vec<HistoryRecorder>,
    permits: Permits,
    uploads: Uploads,
    requests: Requests,
    /// When the store last seemed not to answer, or this leader began.
    doubted_at: Tick,
    /// Whether this leader may have been deposed, as of the last step.
    in_doubt: bool,
    is_log_held_up: bool,
    retention: Retention,
    deep_scrub: Option<Task<()>>,
}

impl Leader {
    pub fn new(io: &Io, config: &Config, id: CoordinatorId, ledger: &Ledger) -> Leader {
        let has_begun = ledger.open_records().any(|record| record.start.is_some());
        Leader {
            io: io.clone(),
            jobs: ledger.open_records().map(|record| Job::new(io, config, ledger, record, true)).collect(),
            held_jobs: ledger
                .jobs
                .values()
                .filter(|it| it.is_held)
                .map(|it| (it.id.clone(), it.key))
                .collect(),
            awaits_spares_until: io.now() + config.failure_timeout * 3 / 4 * u32::from(has_begun),
            history_recorders: Vec::new(),
            permits: Permits::new(config.max_store_transfers, config.store_bytes_per_second),
            uploads: Uploads::default(),
            requests: Requests::new(io),
            doubted_at: io.now(),
            in_doubt: false,
            is_log_held_up: false,
            retention: Retention::new(io, id),
            deep_scrub: None,
        }
    }

    /// Whether any job is open, or has yet to have its history saved.
    pub fn is_busy(&self) -> bool {
        !self.jobs.is_empty() || !self.history_recorders.is_empty()
    }

    pub fn lacks_workers(&self) -> bool {
        self.jobs.iter().any(Job::lacks_workers)
    }

    /// See [`lockstep_protocol::Beacon::stuck_on`].
    pub fn stuck_on(&self) -> Option<JobKey> {
        let job = self.jobs.iter().find(|job| job.is_held_up_here()).map(Job::key);
        job.or(self.is_log_held_up.then(JobKey::default))
    }

    /// See [`lockstep_protocol::Beacon::runs_others`]. A log that is held up holds every job up in the end.
    pub fn runs_others(&self) -> bool {
        let runs = |job: &Job| job.live_attempt().is_some() && !job.lacks_workers() && !job.is_held_up_here();
        !self.is_log_held_up && self.jobs.iter().any(runs)
    }

    pub fn resign(self, outbox: &mut Outbox) {
        self.requests.close(outbox);
    }

    pub fn handle_work(&mut self, worker: Incarnation, work: Work) {
        if self.jobs.iter().any(|job| job.key() == work.job && job.is_checkup()) {
            self.jobs.iter_mut().for_each(|job| job.note_alive(worker));
        }
        if let Some(job) = self.jobs.iter_mut().find(|job| job.key() == work.job) {
            let last_transfer_bytes = work.progress.last_transfer_bytes;
            job.handle_work(worker, work);
            if let Some(attempt) = job.live_attempt()
                && let Some(rank) = attempt.rank_of(worker)
            {
                self.permits.hear(
                    self.io.now(),
                    Requester::Executor(worker),
                    attempt.permit_request(rank),
                    last_transfer_bytes,
                );
            }
        }
    }

    pub fn handle_request(&mut self, connection: ConnectionId, request: Request, needs_proof: bool) {
        self.requests.receive(connection, request, needs_proof);
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.requests.forget(connection);
    }

    pub fn step(&mut self, config: &Config, log: &mut Log, membership: &mut Membership, outbox: &mut Outbox) {
        membership.follow_log(log.last());
        self.follow_ledger(config, log.ledger());
        self.retention.step(config, log);
        Task::take_result(&mut self.deep_scrub);
        self.deep_scrub.get_or_insert_with(|| log.scrub_deeply());
        // This comes before the jobs' step, so that no status shows a job as running without such a member.
        for (worker, due_at) in self.jobs.iter_mut().flat_map(Job::take_silent_members) {
            membership.give_up(&worker, due_at);
        }
        let in_doubt = log.unconfirmed_for() > config.failure_timeout / 2;
        (self.in_doubt, self.is_log_held_up) = (in_doubt, log.obstacle().is_some());
        if in_doubt {
            self.doubted_at = self.io.now();
            membership.expect_anew();
        }
        let mut entries = self.step_jobs(config, log, membership);
        let uploads = self.uploads.permit_requests(
            self.io.now(),
            &self.jobs,
            membership,
            &mut self.permits,
            config.failure_timeout,
        );
        self.permits.update(self.jobs.iter().flat_map(|job| job.permit_requests(membership)).chain(uploads));
        self.grant_permits(membership);
        self.direct_workers(None, membership, outbox);
        let peak_store_transfers = self.permits.peak_holders();
        let view = View {
            config,
            membership,
            jobs: &self.jobs,
            retention: &self.retention,
            history_recorders: &self.history_recorders,
            in_doubt,
            peak_store_transfers,
        };
        entries.extend(self.requests.step(&view, log, outbox));
        if log.is_ready() && !entries.is_empty() {
            log.append(entries);
        }
    }

    /// Passes freed permits on between steps, since a checkpoint waits for this once for each member.
    pub fn pass_permits_on(&mut self, membership: &mut Membership, outbox: &mut Outbox) {
        let granted = self.grant_permits(membership);
        self.direct_workers(Some(&granted), membership, outbox);
    }

    fn follow_ledger(&mut self, config: &Config, ledger: &Ledger) {
        for job in self.jobs.extract_if(.., |job| ledger.jobs[job.id()].stage == Stage::Ended) {
            let record = &ledger.jobs[job.id()];
            let _span = event_logger::span(&record.tally.status).entered();
            self.retention.clean_up_after(config, record);
            self.history_recorders.push(job.end(&record.tally.status));
        }
        let held = self.jobs.extract_if(.., |job| ledger.jobs[job.id()].is_held);
        self.held_jobs.extend(held.map(|job| (job.id().clone(), job.key())));
        for (job, record) in self.jobs.iter_mut().zip(ledger.open_records()) {
            if job.is_requeued(record) {
                *job = Job::new(&self.io, config, ledger, record, true);
            }
        }
        self.held_jobs.retain(|(id, _)| ledger.jobs[id].is_held);
        let submitted = ledger.open_records().skip(self.jobs.len());
        self.jobs
            .extend(submitted.map(|record| Job::new(&self.io, config, ledger, record, record.is_shared())));
        self.history_recorders.retain_mut(HistoryRecorder::linger);
    }

    /// Steps the jobs in the order in which the scheduler serves them, each with what it is granted.
    fn step_jobs(&mut self, config: &Config, log: &Log, membership: &Membership) -> Vec<Entry> {
        let ledger = log.ledger();
        let checkups = ledger.open_records().filter(|job| job.spec.checkup.is_some());
        let mut context = Context {
            io: &self.io,
            config,
            membership,
            free: Vec::new(),
            queue_position: QueuePosition::default(),
            taken: checkups.flat_map(JobRecord::members).map(|it| it.worker.incarnation).collect(),
            unlogged_size: membership.unlogged_size(ledger),
            log_obstacle: log.obstacle(),
            is_in_doubt: self.in_doubt,
            is_log_ready: log.is_ready(),
            store_contact: self.io.now() - self.doubted_at,
        };
        let cancelled: BTreeSet<&JobId> = self.requests.cancellations(ledger).collect();
        let mut entries = Vec::new();
        let open_jobs = self.jobs.iter().map(|job| job.for_scheduler(&ledger.jobs[job.id()], &context));
        let grants = schedule(&Vec::from_iter(open_jobs), &self.pool(membership));
        for Grant { job, mut offer, queue_position } in grants {
            let job = &mut self.jobs[job];
            if cancelled.contains(job.id()) {
                job.cancel();
            }
            offer.retain(|worker| !context.taken.contains(&worker.incarnation));
            (context.free, context.queue_position) = (offer, queue_position);
            entries.extend(job.step(&ledger.jobs[job.id()], &mut context));
        }
        entries
    }

    fn pool<'a>(&self, membership: &'a Membership) -> Vec<PoolWorker<'a>> {
        let halted: FxHashSet<Incarnation> = self.jobs.iter().flat_map(Job::idle_members).collect();
        let describe = |info: &'a WorkerInfo| {
            let liveness = Some(membership.liveness(info)).filter(|&it| it != Liveness::Leaving)?;
            Some(PoolWorker {
                info,
                only_job: membership.only_job(info),
                is_responsive: liveness == Liveness::Present,
                is_halted: halted.contains(&info.incarnation),
            })
        };
        membership.joined().filter_map(describe).collect()
    }

    /// Merges what the jobs want done with a worker's `files`. The files of jobs that are neither open nor held are released.
    fn file_orders(&self, worker: Incarnation, files: &KeptFiles) -> FileOrders {
        let mut merged =
            FileOrders { upload: self.uploads.order_for(worker, &self.permits), ..FileOrders::default() };
        for orders in self.jobs.iter().filter_map(|job| job.file_orders(worker)) {
            merged.release.extend(&orders.release);
            merged.shed.extend(&orders.shed);
            merged.verify = merged.verify.or_else(|| orders.verify.clone());
            merged.protect.extend_from_slice(&orders.protect);
        }
        let job_of = |key| self.jobs.iter().find(|job| job.key() == key);
        let is_held = |key| self.held_jobs.iter().any(|&(_, held)| held == key);
        let is_closed = |key| job_of(key).map_or(!self.in_doubt && !is_held(key), Job::is_past_checkpoints);
        // A job gives its last checkpoint up only for its own executor, and a held job gives up none.
        let offer_of = |job: &Job| {
            job.offer_of_room(worker, files).filter(|&(worth, _)| worth < Worth::Last || job.holds(worker))
        };
        let cheapest = self.jobs.iter().filter_map(offer_of).min();
        merged.shed.extend(cheapest.filter(|&(worth, _)| worth != Worth::InUse).map(|(_, name)| name));
        merged.denies_room = cheapest.is_none() && !files.in_the_way.is_empty();
        // A job's orders may answer an earlier report, and it has none for a worker that has just connected.
        let lets_go = |job: &Job| {
            job.is_past_checkpoints()
                || job.file_orders(worker).is_some_and(|it| it.dismissal == files.leave_request)
        };
        let mut owners = files.checkpoints.iter().filter_map(|kept| job_of(kept.name.job));
        merged.dismissal = files
            .leave_request
            .filter(|_| (!files.is_scanning || self.jobs.is_empty()) && owners.all(lets_go));
        merged
            .release
            .extend(files.checkpoints.iter().map(|kept| kept.name).filter(|name| is_closed(name.job)));
        merged
    }

    fn grant_permits(&mut self, membership: &Membership) -> Vec<Incarnation> {
        let mut granted = Vec::new();
        // A member or a spare that has yet to report to this leader may hold a permit that we have not heard of.
        let attempts = self.jobs.iter().filter_map(Job::live_attempt);
        let awaits_spares =
            self.io.now() < self.awaits_spares_until && membership.awaits_others_than([].into_iter());
        if !awaits_spares && !membership.awaits_first_reports() {
            let members: usize = attempts.map(|attempt| attempt.members().len()).sum();
            granted = self.permits.grant(self.io.now(), members.max(self.permits.uploaders()));
        }
        self.uploads.note_orders(self.io.now(), &self.permits);
        let holders = Vec::from_iter(self.permits.holders());
        self.jobs.iter_mut().for_each(|job| job.note_permits(&holders));
        granted
    }

    fn direct_workers(&self, only: Option<&[Incarnation]>, membership: &mut Membership, outbox: &mut Outbox) {
        let (checkups, others): (Vec<&Job>, Vec<&Job>) = self.jobs.iter().partition(|job| job.is_checkup());
        let attempts = || checkups.iter().chain(&others).filter_map(|job| job.live_attempt());
        membership.direct(
            only,
            self.in_doubt,
            |worker, files| {
                let job_directive = attempts().find_map(|it| {
                    it.job_directive(worker, |permit_request| self.permits.held_for(permit_request))
                });
                let question = self.jobs.iter().find_map(|job| job.input_question(worker));
                (job_directive, self.file_orders(worker, files), question.cloned())
            },
            |worker| {
                let is_borrowed = checkups.iter().any(|job| job.holds(worker));
                others.iter().find(|job| is_borrowed && job.holds(worker)).map(|job| job.key())
            },
            |worker| attempts().find_map(|attempt| attempt.assignment(worker)),
            outbox,
        );
    }
}
