//! What lasts from one attempt to the next, and the fence between attempts.
//!
//! Invariant: once a newer attempt has begun, an older one gets no more work and no permit, and nothing that
//! it says reaches the coordinator, except for files of the graph, which are valid in every attempt.

use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, AttemptPlan, CheckpointId, JobSetup, Orders, Permit, Phase, Progress, Rank, Salvage, SavedFile,
    Share,
};

use crate::agreement::Item;
use crate::attempt::Course;
use crate::kept::Kept;
use crate::retry::{Need, Retry};
use crate::salvage::{SalvageUpload, Salvager};
use crate::task::{Data, Event, Next, Task, Upload};

/// One executor's state machine. The [crate's documentation](crate) says how it is driven.
pub struct Member<D: Data> {
    job: Arc<JobSetup>,
    /// The newest orders. They may be for an attempt that has not begun here yet.
    orders: Orders,
    course: Option<Course<D>>,
    kept: Kept<D>,
    salvager: Salvager,
    /// How many threads are using storage, or waiting to try again.
    storage_calls: usize,
}

/// Handles that the state machine has let go of. Freeing them may take long, so the driver does it without holding a lock.
pub struct Released<D: Data> {
    _partitions: Vec<D::Partition>,
    _snapshots: Vec<D::Snapshot>,
    _copies: Vec<D::Copy>,
}

/// The channel to the worker.
impl<D: Data> Member<D> {
    pub fn new(job: Arc<JobSetup>) -> Self {
        let kept = Kept::new(job.spec.checkpoint_every);
        Member {
            job,
            orders: Orders::default(),
            course: None,
            kept,
            salvager: Salvager::default(),
            storage_calls: 0,
        }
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
        self.salvager = Salvager::default();
        true
    }

    pub fn handle_orders(&mut self, orders: Orders) {
        if orders.attempt >= self.orders.attempt {
            self.kept.is_urgent |= orders.salvage != self.orders.salvage;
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
    pub fn hurry_report(&mut self) {
        self.kept.announce();
    }

    pub fn is_report_urgent(&self) -> bool {
        self.kept.is_urgent
    }

    pub fn take_report(&mut self) -> Progress {
        self.kept.is_urgent = false;
        let (mut report, orders) = (self.kept.progress.clone(), self.orders_for(self.kept.progress.attempt));
        report
            .graph
            .retain(|file| !self.course.as_ref().is_some_and(|course| course.is_logged(file, &orders)));
        if (orders.salvage.is_some() || !self.salvager.files.is_empty()) && !self.kept.is_adopting {
            report.holdings = Some(Box::new(self.salvager.holdings(&self.kept)));
        }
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

    /// Whether this member would take a snapshot after the superstep that it is running.
    pub fn vote(&self, now: Duration, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(|course| course.vote(now, &self.orders_for(attempt), &self.kept))
    }

    /// The uploader calls this whenever it has ended an upload.
    pub fn poll_upload(&mut self, now: Duration, attempt: Attempt) -> Next<Upload<D>> {
        let (orders, is_live) = (self.orders_for(attempt), self.is_live(attempt));
        self.course
            .as_mut()
            .filter(|_| is_live)
            .map_or(Next::Over, |course| course.poll_upload(now, &orders, &mut self.kept))
    }

    /// Whether a newer snapshot waits behind the one that is being uploaded, which should then be dropped.
    /// That is a job's last snapshot, one that a leaving member could not hand over to its peers, or one taken in an outage.
    pub fn is_overtaken(&self, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(Course::is_overtaken)
    }

    /// Whether the file of the graph that is being written should end before its next partition, because a checkpoint is waiting.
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

    /// Lets go of the checkpoints and copies that take scratch space, except for what is still to be uploaded. It does so
    /// only while the computation runs or restores, and returns whether that is now.
    pub fn shed_scratch(
        &mut self,
        attempt: Attempt,
        snapshot_takes_any: impl Fn(&D::Snapshot) -> bool,
        copy_takes_any: impl Fn(&D::Copy) -> bool,
    ) -> bool {
        let Some(course) = self.course_of(attempt).filter(|course| course.may_shed()) else { return false };
        let needed = course.still_to_upload(&self.kept);
        self.kept.shed_scratch(needed, snapshot_takes_any, copy_takes_any);
        true
    }

    /// Whether the driver may drop its spools now.
    pub fn is_past_spools(&mut self, attempt: Attempt) -> bool {
        self.course_of(attempt).is_some_and(Course::is_past_spools)
    }

    /// Lets go of the states that this member holds for others, whose memory it needs to load or plan. Their owners have
    /// them by then.
    pub fn shed_copies(&mut self, attempt: Attempt) {
        if self.course_of(attempt).is_some_and(Course::loads_or_plans) {
            self.kept.shed_copies();
        }
    }

    /// Whether the members are uploading a checkpoint, and nothing is known to be in their way.
    pub fn is_uploading(&self, attempt: Attempt) -> bool {
        self.kept.progress.phase > Phase::Loading
            && self.kept.progress.cannot_save.is_none()
            && self.kept.snapshots.is_saving(&self.orders_for(attempt))
    }

    pub fn take_released(&mut self) -> Released<D> {
        Released {
            _partitions: std::mem::take(&mut self.kept.partitions.released),
            _snapshots: std::mem::take(&mut self.kept.snapshots.released),
            _copies: std::mem::take(&mut self.kept.replicas.released),
        }
    }

    fn course_of(&self, attempt: Attempt) -> Option<&Course<D>> {
        self.course.as_ref().filter(|_| self.is_current(attempt))
    }
}

/// The thread that salvages a checkpoint, after the attempt has been halted.
impl<D: Data> Member<D> {
    pub fn poll_salvage(&mut self, attempt: Attempt) -> Next<SalvageUpload<D>> {
        let Some(course) = self.course_of(attempt) else { return Next::Over };
        let Some(Salvage::Save(id)) = self.orders_for(attempt).salvage else { return Next::Wait(None) };
        let states = self.salvager.unsaved(id, &self.kept);
        match states.is_empty() || self.kept.is_adopting {
            true => Next::Wait(None),
            false => Next::Run(SalvageUpload { path: course.salvage_path(id), id, states }),
        }
    }

    /// As [`Self::poll_permit`]. It first waits until the halted threads have given theirs back.
    pub fn poll_salvage_permit(&mut self, attempt: Attempt) -> Next<Permit> {
        if !self.is_current(attempt) {
            return Next::Over;
        }
        self.salvager.has_the_request |= !self.kept.progress.wants_permit;
        if self.salvager.has_the_request { self.request_permit(attempt) } else { Next::Wait(None) }
    }

    pub fn release_salvage_permit(&mut self, attempt: Attempt, bytes: u64) {
        self.salvager.has_the_request &= !self.is_current(attempt);
        self.release_permit(attempt, bytes);
    }

    /// Drops copies that have turned out to be damaged, and any snapshot that is [spoilt](Data::is_spoilt).
    pub fn handle_damage(&mut self, damaged: &[Item]) {
        self.kept.release_spoilt_snapshots();
        self.kept.replicas.release_damaged(damaged);
    }

    pub fn handle_salvaged(&mut self, attempt: Attempt, id: CheckpointId, file: SavedFile) {
        if self.is_current(attempt) {
            self.salvager.files.insert(id, file);
            self.kept.announce();
        }
    }
}

/// Work with storage, on any thread.
impl<D: Data> Member<D> {
    /// Asks for a permit to move saved state, and returns it once it is granted. One thread at a time may ask.
    pub fn poll_permit(&mut self, attempt: Attempt) -> Next<Permit> {
        if self.is_live(attempt) { self.request_permit(attempt) } else { Next::Over }
    }

    fn request_permit(&mut self, attempt: Attempt) -> Next<Permit> {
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
        if self.is_current(attempt) && !self.salvager.has_the_request {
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
        why: &str,
    ) -> Duration {
        let pause = retry.fail(now);
        self.show_outage(attempt, retry, Some(why.to_owned()));
        pause
    }

    /// The current try has written `bytes` so far. A long one thus stops showing an outage that is over.
    pub fn handle_headway(&mut self, now: Duration, attempt: Attempt, retry: &mut Retry, bytes: u64) {
        if retry.advance(now, bytes) {
            self.show_outage(attempt, retry, None);
            retry.hide();
        }
    }

    pub fn end_retry(&mut self, attempt: Attempt, retry: Retry) {
        self.storage_calls -= 1;
        self.show_outage(attempt, &retry, None);
    }

    fn show_outage(&mut self, attempt: Attempt, retry: &Retry, why: Option<String>) {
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
        let has_uploads = self.kept.snapshots.saves_anything() && self.kept.progress.phase == Phase::Running;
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
