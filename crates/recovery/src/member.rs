//! What lasts from one attempt to the next, and the fence between attempts.
//!
//! Invariant: once a newer attempt has begun, an older one gets no more work and no permit, and nothing that
//! it says reaches the coordinator, except for files of the graph, which are valid in every attempt.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{Attempt, AttemptPlan, JobSetup, Orders, Permit, Phase, Progress, Rank, Share, Why};

use crate::attempt::Course;
use crate::kept::Kept;
use crate::retry::{Need, Retry};
use crate::task::{Data, Event, Next, Task, Upload};

/// One executor's state machine. The [crate's documentation](crate) says how it is driven.
pub struct Member<D: Data> {
    job: Arc<JobSetup>,
    /// The newest orders. They may be for an attempt that has not begun here yet.
    orders: Orders,
    course: Option<Course<D>>,
    kept: Kept<D>,
    /// How many threads are using storage, or waiting to try again.
    storage_calls: usize,
}

/// Handles that the state machine has let go of. Freeing them may take long, so the driver does it without holding a lock.
pub struct Released<D: Data> {
    _partitions: Vec<D::Partition>,
    _copies: Vec<D::Copy>,
}

/// The channel to the worker.
impl<D: Data> Member<D> {
    pub fn new(job: Arc<JobSetup>) -> Self {
        let kept = Kept::new();
        Member { job, orders: Orders::default(), course: None, kept, storage_calls: 0 }
    }

    /// Returns whether the attempt is newer than all before it. If so, it is now the current one.
    pub fn handle_begin(&mut self, plan: Arc<AttemptPlan>, rank: Rank) -> bool {
        if plan.attempt <= self.kept.progress.attempt {
            return false;
        }
        let progress = self.kept.announce();
        let Progress { graph, own: Share { input_bytes_read, footprint, .. }, .. } = std::mem::take(progress);
        let own = Share { input_bytes_read, footprint, ..Share::default() };
        *progress = Progress { attempt: plan.attempt, graph, own, ..Progress::default() };
        self.course = Some(Course::new(self.job.clone(), plan, rank));
        true
    }

    pub fn handle_orders(&mut self, orders: Orders) {
        if orders.attempt >= self.orders.attempt {
            self.orders = orders;
            orders.lost_graph_file.into_iter().for_each(|file| self.kept.lose_graph_file(file));
        }
    }

    /// Returns the newest orders, whichever attempt they are for.
    pub fn orders(&self) -> Orders {
        self.orders
    }

    /// Whether `attempt` is the current one, and has not been halted. If not, the driver interrupts its waits.
    pub fn is_live(&self, attempt: Attempt) -> bool {
        self.is_current(attempt) && !self.orders_for(attempt).halt
    }

    fn is_current(&self, attempt: Attempt) -> bool {
        attempt == self.kept.progress.attempt
    }

    fn orders_for(&self, attempt: Attempt) -> Orders {
        if self.orders.attempt == attempt { self.orders } else { Orders::default() }
    }

    pub fn progress(&self) -> &Progress {
        &self.kept.progress
    }

    /// Returns how many partitions this member owns in the current attempt.
    pub fn owned_partitions(&self) -> usize {
        self.course.as_ref().map_or(0, |course| course.own.len())
    }

    /// Returns the progress for the driver to add its measurements to, unless `attempt` has been replaced.
    pub fn progress_of(&mut self, attempt: Attempt) -> Option<&mut Progress> {
        self.is_current(attempt).then_some(&mut self.kept.progress)
    }

    /// Adds to the bytes of input that this executor has read in all its attempts.
    pub fn count_input(&mut self, bytes: u64) {
        self.kept.progress.own.input_bytes_read += bytes;
    }

    /// Asks for the next report to go out at once.
    pub fn request_urgent_report(&mut self) {
        self.kept.announce();
    }

    pub fn is_report_urgent(&self) -> bool {
        self.kept.is_urgent
    }

    pub fn take_report(&mut self) -> Progress {
        self.kept.is_urgent = false;
        let (mut report, orders) = (self.kept.progress.clone(), self.orders_for(self.kept.progress.attempt));
        report.holds_copies = !self.kept.replicas.copies.is_empty();
        report
            .graph
            .retain(|file| !self.course.as_ref().is_some_and(|course| course.is_logged(file, &orders)));
        report
    }
}

/// The computing thread and the uploader.
impl<D: Data> Member<D> {
    /// The computing thread calls this whenever it has ended a task.
    pub fn poll_task(&mut self, now: Duration, attempt: Attempt) -> Next<Task<D>> {
        let (orders, is_live) = (self.orders_for(attempt), self.is_live(attempt));
        let course = self.course.as_mut().filter(|_| is_live);
        course.map_or(Next::Over, |course| course.poll_task(now, &orders, &mut self.kept))
    }

    /// Whether this member would take a checkpoint after the superstep that it is running.
    pub fn vote(&self, now: Duration, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(|course| course.vote(now, &self.orders_for(attempt), &self.kept))
    }

    /// A [log](crate::replay) need not reach back further than this superstep.
    pub fn safe_superstep(&self, attempt: Attempt) -> u64 {
        self.orders_for(attempt).safe.map_or(0, |id| id.superstep)
    }

    /// The uploader calls this whenever it has ended an upload.
    pub fn poll_upload(&mut self, now: Duration, attempt: Attempt) -> Next<Upload<D>> {
        let is_live = self.is_live(attempt);
        self.course
            .as_mut()
            .filter(|_| is_live)
            .map_or(Next::Over, |course| course.poll_upload(now, &mut self.kept))
    }

    /// Whether the file of the graph that is being written should end before its next partition, because a checkpoint or the
    /// output needs the store.
    pub fn ends_graph_file(&self, now: Duration, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(|course| course.ends_graph_file(now, &self.orders_for(attempt)))
    }

    pub fn handle(&mut self, now: Duration, attempt: Attempt, mut event: Event<D>) {
        let (orders, is_current) = (self.orders_for(attempt), self.is_current(attempt));
        self.kept.take_in(attempt, &mut event);
        if let Some(course) = self.course.as_mut().filter(|_| is_current) {
            course.handle(now, event, &orders, &mut self.kept);
        }
    }

    /// Lets go of the copies that take scratch space. It does so only while the computation runs or restores, and returns
    /// whether that is now.
    pub fn shed_scratch(&mut self, attempt: Attempt, takes_any: impl Fn(&D::Copy) -> bool) -> bool {
        let may_shed = self.course_of(attempt).is_some_and(Course::may_shed);
        self.kept.replicas.release(|_, copy| may_shed && takes_any(copy));
        may_shed
    }

    /// Whether the driver may drop its spools now.
    pub fn is_past_spools(&mut self, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(Course::is_past_spools)
    }

    pub fn take_released(&mut self) -> Released<D> {
        Released {
            _partitions: std::mem::take(&mut self.kept.partitions.released),
            _copies: std::mem::take(&mut self.kept.replicas.released),
        }
    }

    fn course_of(&self, attempt: Attempt) -> Option<&Course<D>> {
        self.course.as_ref().filter(|_| self.is_current(attempt))
    }
}

/// Work with storage, on any thread.
impl<D: Data> Member<D> {
    /// Asks for a permit to move saved state, and returns it once it is granted. One thread at a time may ask.
    pub fn poll_permit(&mut self, attempt: Attempt) -> Next<Permit> {
        if !self.is_live(attempt) {
            return Next::Over;
        }
        match (self.kept.progress.wants_permit, self.orders_for(attempt).permit) {
            (true, Some(permit)) => return Next::Run(permit),
            (false, None) => self.kept.announce().wants_permit = true,
            // A permit that still shows is the last one, which may have gone to another member already.
            (false, Some(_)) | (true, None) => {}
        }
        Next::Wait(None)
    }

    /// Gives the permit back, or withdraws the request for it.
    /// The coordinator measures the store by the `bytes` that were moved, which are none if the transfer failed.
    pub fn release_permit(&mut self, attempt: Attempt, bytes: u64) {
        if self.is_current(attempt) {
            let progress = self.kept.announce();
            (progress.wants_permit, progress.last_transfer_bytes) = (false, bytes);
        }
    }

    pub fn begin_retry(&mut self, now: Duration, need: Need) -> Retry {
        self.storage_calls += 1;
        Retry::new(now, need, self.course.as_ref().map_or(1, |course| course.plan.members))
    }

    /// A try has failed because storage is unavailable. Returns the pause before the next, to which the driver adds jitter.
    pub fn handle_outage(
        &mut self,
        now: Duration,
        attempt: Attempt,
        retry: &mut Retry,
        why: &Why,
    ) -> Duration {
        let pause = retry.fail(now);
        self.show_outage(attempt, retry, Some(why.clone()));
        pause
    }

    pub fn end_retry(&mut self, attempt: Attempt, retry: Retry) {
        self.storage_calls -= 1;
        self.show_outage(attempt, &retry, None);
    }

    fn show_outage(&mut self, attempt: Attempt, retry: &Retry, why: Option<Why>) {
        if retry.is_shown() && self.is_current(attempt) {
            match retry.need {
                Need::Essential => self.kept.announce().waiting_for = why,
                Need::Background => self.kept.announce().cannot_save = why,
            }
        }
    }

    /// The driver calls [`Self::handle_store_tick`] at this interval.
    pub fn store_tick_interval(&self) -> Duration {
        self.job.failure_timeout / 2
    }

    /// Keeps [`Progress::store_silence`] up to date, and returns whether the driver should probe the store with a
    /// small read. `tick` counts the calls, from any number.
    pub fn handle_store_tick(&mut self, tick: u64) -> bool {
        // While the job computes, this member's worker has segments to upload.
        let has_uploads = self.job.spec.saves_anything() && self.kept.progress.phase == Phase::Running;
        let (interval, has_work) = (self.store_tick_interval(), has_uploads || self.storage_calls > 0);
        // The silence is counted in advance and not by a clock, so that a pause of this process adds nothing.
        let silence = &mut self.kept.progress.store_silence;
        *silence = if has_work { *silence + interval } else { Duration::ZERO };
        // A probe goes out once in a failure timeout: a whole cluster may be waiting for permits, or for a
        // store that more requests would only make slower.
        has_work && tick.is_multiple_of(2)
    }

    pub fn handle_store_answer(&mut self) {
        self.kept.progress.store_silence = Duration::ZERO;
    }
}
