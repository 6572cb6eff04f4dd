//! A worker's place in one job, over an unbroken run of attempts.
//!
//! Invariant: each attempt is begun at most once, by one executor. If that executor is lost the attempt is in
//! failure, and the next attempt gets a fresh one.

use std::time::Duration;

use lockstep_protocol::{
    Assignment, FailureReason, JobDirective, JobId, JobKey, JobSetup, Orders, Phase, Progress, Resources,
    Share, ToExecutor, Work,
};

use super::action::{Action, ExecutorId, Outbox};
use crate::Tick;
use crate::io::Io;
use crate::periods::report_gap;

/// Most members space their routine reports, but this many report all along. Members are in step, so that keeps
/// the job's superstep up to date.
const FREQUENT_REPORTERS: usize = 4;

/// And each reports as it passes one of so many marks of loading, most of which may fit in one gap.
const LOADING_MARKS: f64 = 4.0;

pub(super) struct Supervisor {
    io: Io,
    job: JobId,
    work: Work,
    /// Whether `work` should be reported now.
    has_news: bool,
    last_news_at: Tick,
    /// A peer that falls silent is reported at once, but only once in a routine gap.
    next_accusation_at: Tick,
    routine_gap: Duration,
    /// When the attempt began, in real time.
    attempt_began: Tick,
    /// What the executor was last told.
    orders: Option<Orders>,
    executor: Option<Executor>,
    owned_partitions: u64,
    /// The most memory that the supersteps have been admitted with. A recovery must find it free again.
    pub admitted_bytes: u64,
}

struct Executor {
    id: ExecutorId,
    heard_at: Tick,
    /// The bytes of input that were read by the executors before it.
    input_bytes_before: u64,
}

impl Supervisor {
    pub fn new(io: &Io, setup: &JobSetup) -> Supervisor {
        let work = Work { job: setup.key, ..Work::default() };
        Supervisor {
            io: io.clone(),
            job: setup.id.clone(),
            work,
            has_news: false,
            last_news_at: io.now(),
            next_accusation_at: io.now(),
            routine_gap: Duration::ZERO,
            attempt_began: io.clock().real,
            orders: None,
            executor: None,
            owned_partitions: 0,
            admitted_bytes: 0,
        }
    }

    pub fn job(&self) -> JobKey {
        self.work.job
    }

    pub fn executor(&self) -> Option<ExecutorId> {
        self.executor.as_ref().map(|executor| executor.id)
    }

    pub fn share(&self) -> &Share {
        &self.work.progress.own
    }

    pub fn work(&self) -> Work {
        Work {
            attempt_age: self.io.clock().real - self.attempt_began,
            executor_silence: self.executor.as_ref().map_or(Duration::ZERO, |it| self.io.now() - it.heard_at),
            ..self.work.clone()
        }
    }

    /// Returns the span for log lines. It is of the highest level, so that no filter strips a warning of it.
    pub fn span(&self) -> tracing::Span {
        let Progress { attempt, superstep, .. } = self.work.progress;
        tracing::error_span!("job", job = %self.job, attempt = attempt.0, superstep)
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// False if the job went on without this worker for a while.
    pub fn leads_up_to(&self, next: &Assignment) -> bool {
        self.work.progress.attempt >= next.member_since
    }

    fn precedes(&self, next: &Assignment) -> bool {
        self.work.progress.attempt < next.plan.attempt
    }

    /// Whether this executor will get no further. One that is halted, or has only lost a peer, may go on in the next attempt.
    pub fn has_failed(&self) -> bool {
        match self.work.progress.failure {
            None | Some(FailureReason::Unreachable(_)) => false,
            // It still has its states, and the halt shows that the leader has dealt with the attempt.
            Some(
                FailureReason::Refused(_)
                | FailureReason::Overflow(_)
                | FailureReason::CrowdedOut(_)
                | FailureReason::OutOfMemory(_),
            ) => !self.work.halted || self.executor.is_none(),
            Some(_) => true,
        }
    }

    /// A failure after the notice is more likely the shutdown's doing than the program's, and if not, the next attempt
    /// will meet it again.
    pub fn blame_shutdown(&mut self) {
        if self.has_failed() {
            self.work.progress.failure = Some(FailureReason::Unfit("it is shutting down".into()));
        }
    }

    pub fn leave(self, outbox: &mut Outbox) {
        outbox.extend(self.executor().map(Action::KillExecutor));
    }

    pub fn begin(&mut self, assignment: Assignment, resources: &Resources, outbox: &mut Outbox) {
        if !self.precedes(&assignment) {
            return;
        }
        // An executor that has reported a crash may not have exited yet.
        if matches!(self.work.progress.failure, Some(FailureReason::Crashed(_))) {
            outbox.extend(self.executor.take().map(|executor| Action::KillExecutor(executor.id)));
        }
        let Assignment { setup, plan, rank, .. } = assignment;
        let superstep = plan.resume_from.as_ref().map_or(0, |it| it.checkpoint.superstep);
        let (attempt, members) = (plan.attempt.0, plan.members);
        tracing::info!(job = %self.job, attempt, superstep, "this worker has rank {rank} of {members}");
        let Share { input_bytes_read, peak_memory_bytes, .. } = self.work.progress.own;
        let own = Share { input_bytes_read, peak_memory_bytes, ..Share::default() };
        let progress = Progress { attempt: plan.attempt, own, ..Progress::default() };
        let before = &self.work.progress;
        let superstep_before = if before.attempt.0 + 1 == attempt { before.superstep } else { 0 };
        self.work = Work { job: setup.key, progress, superstep_before, ..Work::default() };
        (self.attempt_began, self.orders) = (self.io.clock().real, None);
        self.owned_partitions = plan.owners.iter().filter(|&&owner| owner == rank).count() as u64;
        self.routine_gap = match rank.index() < FREQUENT_REPORTERS {
            true => Duration::ZERO,
            false => report_gap(plan.members),
        };
        let executor = self.executor.get_or_insert_with(|| {
            let id = ExecutorId(self.io.nonce());
            outbox.extend([
                Action::StartExecutor(id),
                Action::Instruct(id, ToExecutor::Setup(setup, resources.clone())),
            ]);
            Executor { id, heard_at: self.io.now(), input_bytes_before: input_bytes_read }
        });
        outbox.push_back(Action::Instruct(executor.id, ToExecutor::Begin(plan, rank)));
    }

    pub fn obey(&mut self, job_directive: JobDirective, outbox: &mut Outbox) {
        if job_directive.orders.attempt != self.work.progress.attempt {
            return;
        }
        self.work.halted |= job_directive.orders.halt;
        // A permit lasts to the end of its transfer, even if a new leader has yet to hear of it.
        if job_directive.transfer == self.work.transfer && self.work.progress.wants_permit {
            self.work.permit = self.work.permit.or(job_directive.orders.permit);
        }
        self.pass_on(job_directive.orders, outbox);
    }

    /// This lasts until the next orders from a leader.
    pub fn hold(&mut self, outbox: &mut Outbox) {
        if let Some(orders) = self.orders {
            self.pass_on(Orders { hold: true, ..orders }, outbox);
        }
    }

    pub fn handle_progress(&mut self, id: ExecutorId, mut progress: Progress, outbox: &mut Outbox) {
        let Some(executor) = self.executor.as_mut().filter(|executor| executor.id == id) else { return };
        executor.heard_at = self.io.now();
        if progress.attempt != self.work.progress.attempt {
            // A crash ends the executor, and so the present attempt too, which its bare exit would not explain.
            if let Some(crash @ FailureReason::Crashed(_)) = progress.failure {
                self.lose(id, crash, outbox);
            }
            return;
        }
        progress.own.input_bytes_read += executor.input_bytes_before;
        progress.own.peak_memory_bytes =
            progress.own.peak_memory_bytes.max(self.work.progress.own.peak_memory_bytes);
        if let Some(footprint) =
            progress.own.footprint.filter(|_| progress.failure.is_none() && progress.phase >= Phase::Running)
        {
            self.admitted_bytes = self.admitted_bytes.max(footprint.memory_bytes(self.owned_partitions));
        }
        let transfer_has_ended = self.work.progress.wants_permit && !progress.wants_permit;
        let work = Work { progress, ..self.work };
        let marks = |work: &Work| (work.progress.loaded_fraction * LOADING_MARKS) as u32;
        let accuses = self.io.now() >= self.next_accusation_at && work.misses_another_peer(&self.work);
        if accuses {
            self.next_accusation_at = self.io.now() + self.routine_gap;
        }
        let is_urgent = accuses
            || work.calls_for_a_decision(&self.work)
            || work.changes_permit_request(&self.work)
            || marks(&work) != marks(&self.work);
        if is_urgent || self.io.now() - self.last_news_at >= self.routine_gap {
            (self.has_news, self.last_news_at) = (true, self.io.now());
        }
        self.work = work;
        if transfer_has_ended {
            (self.work.transfer, self.work.permit) = (self.work.transfer + 1, None);
            if let Some(orders) = self.orders {
                self.pass_on(orders, outbox);
            }
        }
    }

    pub fn check_executor(&mut self, failure_timeout: Duration, outbox: &mut Outbox) {
        if let Some(executor) = &self.executor
            && self.io.has_reached(executor.heard_at + failure_timeout)
        {
            let failure = FailureReason::Unfit(format!("its executor was silent for {failure_timeout:?}"));
            self.lose(executor.id, failure, outbox);
        }
    }

    pub fn lose(&mut self, id: ExecutorId, failure: FailureReason, outbox: &mut Outbox) {
        if self.executor.take_if(|executor| executor.id == id).is_none() {
            return;
        }
        if let FailureReason::Broken(what) | FailureReason::Unfit(what) = &failure {
            self.span().in_scope(|| tracing::warn!("this worker gives the attempt up: {what}"));
        }
        outbox.push_back(Action::KillExecutor(id));
        let progress = &mut self.work.progress;
        // An executor's own account of its end is better than ours; its complaints about peers are not.
        progress.failure.take_if(|earlier| matches!(earlier, FailureReason::Unreachable(_)));
        progress.failure.get_or_insert(failure);
        (progress.wants_permit, progress.waiting_for, progress.cannot_save) = (false, None, None);
        progress.own.scratch_bytes = 0;
        (self.work.permit, self.has_news) = (None, true);
    }

    fn pass_on(&mut self, orders: Orders, outbox: &mut Outbox) {
        let orders = Orders { permit: self.work.permit, halt: self.work.halted, ..orders };
        if orders.stop.is_some() && orders.stop != self.orders.and_then(|it| it.stop) {
            self.span().in_scope(|| tracing::info!("this worker is to stop for a move"));
        }
        if self.orders.replace(orders) != Some(orders) {
            outbox.extend(self.executor().map(|id| Action::Instruct(id, ToExecutor::Orders(orders))));
        }
    }
}
