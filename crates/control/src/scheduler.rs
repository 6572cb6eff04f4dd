//! Which workers each job may take, and which job must give its own up.
//!
//! This is priority scheduling with backfill. Jobs are served by priority, and then in the order of submission. Nobody knows
//! how long a job will run, so backfill relies on preemption instead of reservations: a later job may use the workers that
//! an earlier one cannot use yet, and is paused as soon as that one could run with them. A pause loses no superstep.
//!
//! | A job that waits for workers | The jobs after it |
//! |---|---|
//! | Could not run on the whole cluster | Are not held up |
//! | Could run with the free workers and those that it may take back | Release what it needs, and do not start |
//! | Needs workers that it may not take back | Start only if it may take theirs back later |
//! | Lets others go first for a time | Start only if they can be paused |
//!
//! A job that runs short-handed has the first claim on the workers that it lacks, against jobs with less priority.
//!
//! A job's *members* are the workers that it holds. A *checkup*, which is the job of `lockstep doctor`, is never
//! preempted, and may borrow the members of a paused job.
//!
//! Invariant: workers are only ever taken for a job that comes earlier, so no two jobs preempt each other.

use std::cmp::Reverse;

use lockstep_protocol::{Incarnation, JobId, WorkerInfo};
use rustc_hash::FxHashMap;

use crate::ledger::JobRecord;

/// What a job asks of the scheduler.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Demand {
    /// It runs, or waits for something other than workers.
    Nothing,
    /// It is about to start or to recover, and may want any of the free workers in a moment.
    Imminent,
    Workers {
        /// This is false for a job that would probably waste the workers of a running one.
        may_preempt: bool,
        /// Whether it has been paused for so long that its lost workers would have restarted by now.
        is_overdue: bool,
    },
    /// It lets others go first for a time, and will then want its workers back.
    Later,
    /// It runs on fewer workers than it asked for.
    MoreWorkers {
        missing: usize,
        /// This is false until the job knows that taking them in would pay.
        may_preempt: bool,
    },
}

/// Returns whether a job could begin an attempt if it had these workers or, if it runs short-handed, would take any of them in.
pub(crate) type Fit<'a> = Box<dyn Fn(Vec<&'a WorkerInfo>) -> bool + 'a>;

pub(crate) struct OpenJob<'a, 'f> {
    pub record: &'a JobRecord,
    pub demand: Demand,
    /// Whether it is queued or paused, even if no worker of the cluster would help it.
    pub lacks_workers: bool,
    pub fits: Fit<'f>,
}

/// A worker that has joined, and is not leaving.
pub(crate) struct PoolWorker<'a> {
    pub info: &'a WorkerInfo,
    /// The only job that it serves, if `lockstep run` has started it. That job need not wait its turn for it.
    pub only_job: Option<&'a JobId>,
    /// A worker that has been silent of late counts when testing whether a job fits, but no job may take it.
    pub is_responsive: bool,
    /// Whether its executor has halted and has nothing left to save, so that a checkup may borrow it from a paused job.
    pub is_halted: bool,
}

/// The scheduler's decision for one job.
pub(crate) struct Grant<'a> {
    /// The job's index among those that were scheduled.
    pub job: usize,
    /// The workers that it may take, unless an earlier job takes them in the same step.
    pub offer: Vec<&'a WorkerInfo>,
    pub queue_position: QueuePosition<'a>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct QueuePosition<'a> {
    /// An earlier job that waits for workers.
    pub behind: Option<&'a JobId>,
    /// Whether the free workers are reserved for that job. A job that has members may still replace those that it loses.
    pub is_blocked: bool,
    /// Whether this job must give up the workers that it has.
    pub release: Preemption<'a>,
    /// Whether another job lacks workers, and could start if this one let others go first.
    pub has_taker: bool,
}

/// Whether a job is to give its workers up.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Preemption<'a> {
    #[default]
    No,
    /// Another job lacks workers, so this one must not keep any that it cannot use.
    IfStuck,
    /// This earlier job needs them now.
    For(&'a JobId),
}

/// Returns the grants in the order in which the jobs are served. The `jobs` come in the order of submission.
pub(crate) fn schedule<'a: 'f, 'f>(jobs: &[OpenJob<'a, 'f>], workers: &[PoolWorker<'a>]) -> Vec<Grant<'a>> {
    let mut pool = Pool::new(jobs, workers);
    let mut order = Vec::from_iter(0..jobs.len());
    order.sort_by_key(|&job| Reverse(jobs[job].record.spec.priority));
    let mut releases = Vec::from_iter((0..jobs.len()).map(|job| pool.default_release(job)));
    // Each earlier job that waits for workers, and whether it allows backfill.
    let mut waiting: Vec<(&OpenJob, bool)> = Vec::new();
    // The first earlier job that lets others go first.
    let mut lender: Option<&OpenJob> = None;
    let mut grants = Vec::new();
    for (position, &job) in order.iter().enumerate() {
        let record = jobs[job].record;
        // A job that started now would have passed every waiting one, so it counts as running since the end of the log.
        let blocker = waiting
            .iter()
            .find(|(earlier, allows_backfill)| !allows_backfill || !earlier.may_preempt(record, u64::MAX));
        let blocker = blocker.map(|it| it.0).or(lender.filter(|_| jobs[job].would_keep_workers()));
        let behind = blocker.or(waiting.first().map(|it| it.0)).map(|earlier| &earlier.record.id);
        let has_taker = order.iter().enumerate().any(|(other_position, &other)| {
            let may_pass = other_position < position || !jobs[other].would_keep_workers();
            other != job && jobs[other].wants_workers() && may_pass
        });
        let queue_position =
            QueuePosition { behind, is_blocked: blocker.is_some(), release: releases[job], has_taker };
        grants.push(Grant { job, offer: pool.offer(job, queue_position.is_blocked), queue_position });

        let may_claim = !queue_position.is_blocked && !matches!(queue_position.release, Preemption::For(_));
        match jobs[job].demand {
            Demand::Imminent => waiting.push((&jobs[job], false)),
            // A job that could not run even with all other jobs' workers holds nobody up.
            Demand::Workers { .. } if pool.fits_with(job, &order) => {
                let victims = may_claim.then(|| pool.victims(job, &order[position + 1..])).flatten();
                victims.iter().flatten().for_each(|&victim| releases[victim] = Preemption::For(&record.id));
                // A job that cannot get its workers yet lets later ones use the free ones.
                waiting.push((&jobs[job], victims.is_none()));
            }
            Demand::MoreWorkers { missing, .. } if may_claim => {
                let victims = pool.reserve(job, missing, &order[position + 1..]);
                victims.into_iter().for_each(|victim| releases[victim] = Preemption::For(&record.id));
            }
            Demand::Later if pool.fits_with(job, &order) => lender = lender.or(Some(&jobs[job])),
            Demand::Workers { .. } | Demand::MoreWorkers { .. } | Demand::Later | Demand::Nothing => {}
        }
    }
    grants
}

impl OpenJob<'_, '_> {
    /// A checkup does not count, since it can borrow workers.
    fn wants_workers(&self) -> bool {
        self.lacks_workers && self.record.spec.checkup.is_none()
    }

    /// Whether it can neither be paused nor is sure to end soon, as a checkup is.
    fn would_keep_workers(&self) -> bool {
        !self.record.spec.saves_anything() && self.record.spec.checkup.is_none()
    }

    /// Whether this job may pause a `later` one that has been running since this position of the log. Among equals, that is
    /// only so if the later one has passed this one while it waited.
    fn may_preempt(&self, later: &JobRecord, running_since: u64) -> bool {
        let has_passed = self.record.waiting_since.is_some_and(|since| running_since > since);
        matches!(
            self.demand,
            Demand::Workers { may_preempt: true, .. } | Demand::MoreWorkers { may_preempt: true, .. }
        ) && (self.record.spec.priority > later.spec.priority || has_passed)
            && later.spec.saves_anything()
            && later.spec.checkup.is_none()
    }
}

struct Pool<'p, 'a, 'f> {
    jobs: &'p [OpenJob<'a, 'f>],
    /// Each worker comes with the job that it is a member of. For a borrowed one, that is the checkup.
    workers: Vec<(&'p PoolWorker<'a>, Option<usize>)>,
    /// The workers that are kept for short-handed jobs, each with the priority that another job needs to take it.
    reserved: FxHashMap<Incarnation, i32>,
}

impl<'p, 'a: 'f, 'f> Pool<'p, 'a, 'f> {
    fn new(jobs: &'p [OpenJob<'a, 'f>], workers: &'p [PoolWorker<'a>]) -> Self {
        let mut checkups_last = Vec::from_iter(0..jobs.len());
        checkups_last.sort_by_key(|&job| jobs[job].record.spec.checkup.is_some());
        let members =
            |job: usize| jobs[job].record.members().iter().map(move |it| (it.worker.incarnation, job));
        let holders: FxHashMap<Incarnation, usize> = checkups_last.into_iter().flat_map(members).collect();
        Pool {
            jobs,
            reserved: FxHashMap::default(),
            workers: workers.iter().map(|it| (it, holders.get(&it.info.incarnation).copied())).collect(),
        }
    }

    fn workers_for(&self, job: usize) -> impl Iterator<Item = (&'p PoolWorker<'a>, Option<usize>)> {
        let record = self.jobs[job].record;
        self.workers.iter().copied().filter(move |(worker, _)| {
            let is_reserved = self.reserved.get(&worker.info.incarnation) > Some(&record.spec.priority);
            record.may_use(worker.only_job) && (!is_reserved || record.spec.checkup.is_some())
        })
    }

    /// Keeps up to `missing` workers for a short-handed job: the free ones first, and then those of the last of the `later`
    /// jobs. Returns the jobs that must release theirs.
    fn reserve(&mut self, job: usize, missing: usize, later: &[usize]) -> Vec<usize> {
        let own = &self.jobs[job];
        let is_lesser = |other: &usize| self.jobs[*other].record.spec.priority < own.record.spec.priority;
        if !later.iter().any(is_lesser) {
            return Vec::new();
        }
        let victims = later.iter().copied().rev().filter(is_lesser);
        let victims = victims.filter(|&other| own.may_preempt(self.jobs[other].record, 0));
        let held_by = |source| self.workers_for(job).filter(move |&(_, holder)| holder == source);
        let in_order = std::iter::once(None).chain(victims.map(Some)).flat_map(held_by);
        let useful = in_order.filter(|(worker, _)| worker.is_responsive && (own.fits)(vec![worker.info]));
        let wanted = Vec::from_iter(useful.take(missing));
        self.reserved.extend(wanted.iter().map(|(it, _)| (it.info.incarnation, own.record.spec.priority)));
        wanted.into_iter().filter_map(|(_, holder)| holder).collect()
    }

    fn default_release(&self, job: usize) -> Preemption<'a> {
        let mut others = self.jobs.iter().enumerate().filter(|&(other, _)| other != job);
        match others.any(|(_, other)| other.wants_workers()) {
            true => Preemption::IfStuck,
            false => Preemption::No,
        }
    }

    /// Whether the job could run on its own workers, the free ones, and those of the `others`.
    fn fits_with(&self, job: usize, others: &[usize]) -> bool {
        let is_available = |holder: Option<usize>| holder.is_none_or(|it| it == job || others.contains(&it));
        let available = self.workers_for(job).filter(|&(_, holder)| is_available(holder));
        (self.jobs[job].fits)(available.map(|(worker, _)| worker.info).collect())
    }

    /// Returns those of the `later` jobs that must release their workers, sparing the earliest, or `None` if all that the
    /// job may take would not be enough.
    fn victims(&self, job: usize, later: &[usize]) -> Option<Vec<usize>> {
        let may_take = |&other: &usize| {
            let OpenJob { record, demand, .. } = self.jobs[other];
            // Two paused jobs could otherwise wait for each other's workers for ever.
            let is_overdue = matches!(demand, Demand::Workers { is_overdue: true, .. })
                && self.jobs[job].record.spec.checkup.is_none();
            !record.members().is_empty()
                && (is_overdue || self.jobs[job].may_preempt(record, record.running_since))
        };
        let mut victims = Vec::from_iter(later.iter().copied().filter(may_take));
        if !self.fits_with(job, &victims) {
            return None;
        }
        for spared in victims.clone() {
            let rest = Vec::from_iter(victims.iter().copied().filter(|&victim| victim != spared));
            if self.fits_with(job, &rest) {
                victims = rest;
            }
        }
        Some(victims)
    }

    /// Returns the workers that the job may take now.
    /// A checkup that can borrow workers passes the queue, which may be waiting for the jobs that lend them.
    fn offer(&self, job: usize, is_blocked: bool) -> Vec<&'a WorkerInfo> {
        let record = self.jobs[job].record;
        let can_borrow = |(worker, holder): (&PoolWorker, Option<usize>)| {
            let is_paused = holder.is_some_and(|it| self.jobs[it].record.paused_for().is_some());
            record.spec.checkup.is_some() && record.start.is_none() && worker.is_halted && is_paused
        };
        let responsive = || self.workers_for(job).filter(|(worker, _)| worker.is_responsive);
        let may_pass = !is_blocked || !record.members().is_empty() || responsive().any(can_borrow);
        let is_offered = |&(worker, holder): &(&PoolWorker, Option<usize>)| match holder {
            None => may_pass || worker.only_job == Some(&record.id),
            Some(_) => can_borrow((worker, holder)),
        };
        responsive().filter(is_offered).map(|(worker, _)| worker.info).collect()
    }
}
