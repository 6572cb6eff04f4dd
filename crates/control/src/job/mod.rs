//! One job, from the queue to its end, as its leader runs it.
//!
//! A step compares the job's record in the ledger with what members report, and gives the entry that
//! should be logged next. It assumes nothing about that entry: if the log is busy the same is worked out
//! again, and the job moves on only when the record has.
//!
//! The *ledger* is the state that results from applying the log. An *assignment* names the members of an attempt and the owner
//! of each partition. A *checkup* is the job that `lockstep doctor` submits. A *permit* lets a worker transfer saved state to
//! or from the store.
//!
//! | Module | Subject |
//! |---|---|
//! | `admission`, `input` | When the job starts, on how many workers, and on which files |
//! | `attempt` | What the members report, and what they are told |
//! | `checkpoints` | Which files in the store are logged, and when they are deleted |
//! | `durability` | Which checkpoints the workers protect, upload and release, and where an attempt resumes |
//! | `pace`, `slowness` | How long its supersteps take, and which machines the others wait for |
//! | `health` | Whether the attempt can go on, and who is to blame |
//! | `moves` | When partitions move between live workers, and where to |
//! | `placement` | The members of the next attempt, and their partitions |
//! | `succession` | What follows an attempt that is over: the next, a wait, a pause or failure |
//! | `ending` | The commit, or the way out after a failure |
//! | `status`, `history` | What users see, now and afterwards. These decide nothing |

mod admission;
mod attempt;
mod checkpoints;
mod context;
mod durability;
mod ending;
mod health;
pub(crate) mod history;
mod input;
mod lister;
mod moves;
mod pace;
mod placement;
mod preemption;
mod slowness;
pub(crate) mod status;
mod succession;

use std::ops::ControlFlow;
use std::time::Duration;

use lockstep_protocol::{
    CheckpointName, FileOrders, Incarnation, InputQuestion, JobHistory, JobId, JobKey, JobState, JobStatus,
    KeptFiles, Phase, STOP_TIMEOUT, Work, WorkerInfo,
};

use self::admission::{ARRIVAL_GAP, Admission, Preparation};
use self::attempt::LiveAttempt;
use self::checkpoints::{GarbageCollector, SavedFileCheck};
pub(crate) use self::context::Context;
use self::durability::Durability;
pub(crate) use self::durability::Worth;
use self::ending::{Blockage, Ending, Precommit, ReceiptCheck};
use self::health::{Case, Health, Monitor};
use self::history::HistoryRecorder;
use self::moves::{Change, Mover, Step};
use self::pace::Pace;
use self::placement::Placer;
use self::status::{CheckpointObstacle, EventLogger, InheritedAge, Meter, StallExplainer};
use self::succession::{Interrupted, Succession};
use crate::Tick;
use crate::config::Config;
use crate::io::Io;
use crate::ledger::{Assignment, Entry, JobEvent, JobRecord, Ledger, Stage};
use crate::membership::{Membership, WAVE_GAP};
use crate::permits::{PermitRequest, Transfer};
use crate::scheduler::{Demand, OpenJob};

pub(crate) struct Job {
    io: Io,
    id: JobId,
    key: JobKey,
    is_checkup: bool,
    meter: Meter,
    inherited_age: Option<InheritedAge>,
    history_recorder: HistoryRecorder,
    event_logger: EventLogger,
    is_cancelled: bool,
    preparation: Option<Preparation>,
    attempt: Option<LiveAttempt>,
    /// The attempt whose parts are committed. Its members keep their last checkpoint until the output is whole.
    committed_attempt: Option<LiveAttempt>,
    keeps_workers: bool,
    /// What the job asked of the scheduler in its last step.
    demand: Demand,
    pace: Pace,
    monitor: Monitor,
    mover: Mover,
    /// The assignment of the move that is being appended to the log, and since when.
    move_on_its_way: Option<(Assignment, Tick)>,
    stall: StallExplainer,
    checkpoint_obstacle: CheckpointObstacle,
    succession: Succession,
    /// This is `None` once the job can have no further attempt.
    durability: Option<Durability>,
    saved_file_check: SavedFileCheck,
    garbage_collector: GarbageCollector,
    precommit: Option<Precommit>,
    blockage: Blockage,
    ending: Ending,
    receipt_check: ReceiptCheck,
}

impl Job {
    /// A job is inherited if it was submitted to another leader. The ledger then ends with this one's takeover.
    pub fn new(io: &Io, config: &Config, ledger: &Ledger, record: &JobRecord, is_inherited: bool) -> Job {
        let mut meter = Meter::new(io, record);
        // This process dated the submission, before the log took it.
        let age = config.unix_seconds(io) - record.tally.status.submitted_unix_seconds;
        meter.raise_age(Duration::try_from_secs_f64(age).ok().filter(|_| !is_inherited).unwrap_or_default());
        Job {
            io: io.clone(),
            id: record.id.clone(),
            key: record.key,
            is_checkup: record.spec.checkup.is_some(),
            meter,
            inherited_age: is_inherited.then(|| InheritedAge::look_up(io, config, record, ledger)),
            history_recorder: HistoryRecorder::new(
                io,
                &config.store_url,
                ledger.term(),
                record,
                is_inherited,
            ),
            event_logger: EventLogger::new(record, is_inherited),
            is_cancelled: false,
            preparation: None,
            attempt: None,
            committed_attempt: None,
            keeps_workers: false,
            demand: Demand::Imminent,
            pace: Pace::default(),
            monitor: Monitor::new(record),
            mover: Mover::default(),
            move_on_its_way: None,
            stall: StallExplainer::default(),
            checkpoint_obstacle: CheckpointObstacle::default(),
            succession: Succession::default(),
            durability: Some(Durability::new(io, record)),
            saved_file_check: SavedFileCheck::default(),
            garbage_collector: GarbageCollector::default(),
            precommit: None,
            blockage: Blockage::default(),
            ending: Ending::default(),
            receipt_check: ReceiptCheck::new(io, record, is_inherited),
        }
    }

    pub fn id(&self) -> &JobId {
        &self.id
    }

    pub fn key(&self) -> JobKey {
        self.key
    }

    pub fn is_checkup(&self) -> bool {
        self.is_checkup
    }

    pub fn is_requeued(&self, record: &JobRecord) -> bool {
        self.attempt.is_some() && record.start.is_none()
    }

    pub fn holds(&self, worker: Incarnation) -> bool {
        self.live_attempt().is_some_and(|it| it.rank_of(worker).is_some())
    }

    /// The members that have halted, and have nothing left to save.
    pub fn idle_members(&self) -> impl Iterator<Item = Incarnation> {
        self.live_attempt().into_iter().flat_map(|attempt| {
            let idle = attempt.reports().filter(|(_, work)| work.halted && !work.progress.wants_permit);
            idle.map(|(rank, _)| attempt.worker(rank).incarnation)
        })
    }

    pub fn note_alive(&mut self, worker: Incarnation) {
        self.attempt.iter_mut().for_each(|attempt| attempt.note_alive(worker));
    }

    /// `None` while the job wants no executors.
    pub fn live_attempt(&self) -> Option<&LiveAttempt> {
        self.attempt.as_ref().or(self.committed_attempt.as_ref()).filter(|_| self.keeps_workers)
    }

    /// A member that the job has released keeps its permit until it reports that its executor has ended.
    pub fn permit_requests(&self, membership: &Membership) -> impl Iterator<Item = PermitRequest> {
        let permit_requests =
            self.attempt.iter().chain(&self.committed_attempt).flat_map(|it| it.permit_requests(membership));
        permit_requests.filter(|(transfer, _)| {
            self.keeps_workers || !membership.has_left_job(transfer.worker(), self.key)
        })
    }

    pub fn status(&self, membership: &Membership) -> JobStatus {
        let attempt = self.attempt.as_ref().filter(|_| self.keeps_workers);
        let mut status = self.meter.status(attempt, membership);
        status.saving.obstacle = attempt.and(self.checkpoint_obstacle.obstacle());
        let durability = self.durability.as_ref().filter(|_| status.peer_checkpoint_superstep.is_some());
        status.saving.survives = durability.map(Durability::tolerance).unwrap_or_default();
        let supersteps_left =
            attempt.filter(|_| status.state == JobState::Running).and_then(LiveAttempt::supersteps_left);
        status.seconds_left = supersteps_left.and_then(|left| self.pace.seconds_left(self.io.now(), left));
        status
    }

    pub fn history(&self, membership: &Membership) -> JobHistory {
        self.history_recorder.history(self.attempt.as_ref(), membership)
    }

    /// For a job that has ended, whose history may not be saved yet.
    pub fn end(mut self, status: &JobStatus) -> HistoryRecorder {
        self.event_logger.log_state(status.state, status.reason.as_ref());
        self.history_recorder
    }

    /// Returns the members that have been found frozen or cut off since the last call, and when their reports were due.
    pub fn take_silent_members(&mut self) -> Vec<(WorkerInfo, Tick)> {
        self.monitor.take_silent_members()
    }

    /// Whether the job is queued, paused other than by an obstacle, or waiting for the holders of its checkpoint.
    pub fn lacks_workers(&self) -> bool {
        matches!(self.meter.counters().state, JobState::Queued | JobState::Paused)
            || self.durability.as_ref().is_some_and(Durability::is_waiting)
    }

    pub fn for_scheduler<'a: 'f, 'f>(
        &'f self,
        record: &'a JobRecord,
        context: &'f Context,
    ) -> OpenJob<'a, 'f> {
        let fits = move |mut free: Vec<&'f WorkerInfo>| {
            let Some(attempt) = &self.attempt else {
                return self.preparation.as_ref().is_some_and(|it| it.fits(&free, context.config));
            };
            free.retain(|worker| {
                record.members().is_empty() || attempt.rank_of(worker.incarnation).is_none()
            });
            let context = &Context { free, ..context.clone() };
            let (exclusions, footprint) = (self.monitor.exclusions(), self.meter.footprint());
            let placer = Placer { record, attempt, exclusions, footprint, context };
            match self.demand {
                Demand::MoreWorkers { .. } => self.mover.would_take_any(&placer),
                _ => self.succession.can_place(&placer, &self.meter),
            }
        };
        // Workers arrive one by one, and each alone may be enough for a later job.
        let gap = if record.start.is_some() { WAVE_GAP } else { ARRIVAL_GAP };
        let are_arriving = record.start.as_ref().is_none_or(|start| start.build == context.config.build)
            && !context.membership.arrivals_have_stopped(gap);
        let demand = if self.lacks_workers() && are_arriving { Demand::Imminent } else { self.demand };
        OpenJob { record, demand, lacks_workers: self.lacks_workers(), fits: Box::new(fits) }
    }

    /// Whether this coordinator's own calls to storage hold the job up.
    pub fn is_held_up_here(&self) -> bool {
        self.meter.is_held_up_here() || self.preparation.as_ref().is_some_and(|it| it.obstacle().is_some())
    }

    /// Whether the job is committed, but its storage refuses even the first part, or has long refused something else.
    pub fn is_stuck(&self) -> bool {
        self.ending.is_stuck() || self.ending.is_overdue()
    }

    /// Has no effect once the commit is on its way to the log, unless the job [is stuck](Job::is_stuck).
    pub fn cancel(&mut self) {
        self.is_cancelled = true;
    }

    pub fn handle_work(&mut self, worker: Incarnation, work: Work) {
        if let Some(attempt) = self.attempt.as_mut().or(self.committed_attempt.as_mut()) {
            attempt.handle_work(worker, work);
        }
    }

    /// An upload in these orders still lacks its permit.
    pub fn file_orders(&self, worker: Incarnation) -> Option<&FileOrders> {
        self.durability.as_ref()?.orders(worker)
    }

    /// Returns the checkpoint that the job would shed first on a worker whose disk is needed.
    pub fn offer_of_room(&self, worker: Incarnation, files: &KeptFiles) -> Option<(Worth, CheckpointName)> {
        // A job that is queued again can resume from none.
        let is_queued = self.attempt.is_none() && self.committed_attempt.is_none();
        let useless = files.in_the_way.iter().find(|name| is_queued && name.job == self.key);
        useless.map(|&name| (Worth::Incomplete, name)).or_else(|| self.durability.as_ref()?.offer(worker))
    }

    pub fn input_question(&self, worker: Incarnation) -> Option<&InputQuestion> {
        self.precommit.as_ref()?.input_question(worker)
    }

    /// Whether the job has no use for any checkpoint.
    pub fn is_past_checkpoints(&self) -> bool {
        self.durability.is_none()
    }

    /// Of the executors that hold permits, those that are past loading write, and the others read.
    pub fn note_permits(&mut self, holders: &[Transfer]) {
        self.attempt.iter_mut().for_each(|it| it.note_store_users(holders.iter().map(|it| it.worker())));
        let Some(attempt) = &self.attempt else { return };
        let writes = |transfer: &Transfer| match *transfer {
            Transfer::Segment(worker) => self.file_orders(worker).is_some_and(|it| it.upload.is_some()),
            Transfer::OfMember { worker, .. } => {
                let progress = attempt.rank_of(worker).and_then(|rank| attempt.progress(rank));
                progress.is_some_and(|progress| progress.phase > Phase::Loading)
            }
        };
        self.meter.count_writers(holders.iter().copied().filter(writes).count() as u32);
    }

    pub fn step(&mut self, record: &JobRecord, context: &mut Context) -> Option<Entry> {
        self.meter.advance();
        self.move_on_its_way
            .take_if(|(_, since)| context.is_log_ready || self.io.has_reached(*since + STOP_TIMEOUT));
        let last_demand = std::mem::replace(&mut self.demand, Demand::Nothing);
        self.meter.span().in_scope(|| self.follow(record, context));
        let _span = self.meter.span().entered();
        self.durability.take_if(|_| !record.may_compute());
        if let Some(durability) = self.durability.as_mut().filter(|_| record.start.is_some()) {
            let attempt = self.attempt.as_mut().or(self.committed_attempt.as_mut());
            durability.step(record, attempt, self.monitor.exclusions(), &self.meter, context);
        }
        let events = self.decide(record, context);
        if self.demand != last_demand {
            self.io.step_shortly();
        }
        // The entry carries the status, so that must be brought up to date first.
        self.update_status(record, &events, context);
        self.make_entry(record, events, context)
    }

    /// Returns the events that should be logged next.
    fn decide(&mut self, record: &JobRecord, context: &mut Context) -> Vec<JobEvent> {
        self.ending.remove_late_files(record, context);
        let mut events = if record.stage != Stage::Active {
            // A cancellation that has been refused must not take effect later.
            let is_cancelled = std::mem::take(&mut self.is_cancelled);
            self.ending.step(record, is_cancelled, context, &mut self.meter)
        } else if self.is_cancelled {
            vec![JobEvent::Stopping { state: JobState::Cancelled, reason: None }]
        } else if self.attempt.is_none() {
            self.step_queued(record, context)
        } else {
            self.step_attempt(record, context)
        };
        self.attempt.iter().for_each(|attempt| self.meter.show_losses(attempt, context.membership));
        self.meter.show_obstacle(self.precommit.as_ref().and_then(Precommit::obstacle));
        let (state, reason) = self.meter.state();
        let is_writing = self.precommit.is_some() && record.paused_for().is_none();
        self.blockage.observe(reason.filter(|_| is_writing && state == JobState::Paused), context);
        let is_refused = self.precommit.as_mut().is_some_and(Precommit::is_refused_its_output);
        self.receipt_check.overrule(record, is_refused, &mut events, &mut self.meter);
        self.catch_up_on_age(context.membership);
        // The last entry settles the job's age for good.
        if self.inherited_age.as_ref().is_some_and(InheritedAge::is_awaited) {
            events.retain(|event| *event != JobEvent::Ended);
        }
        events
    }

    /// Updates what users see, given the `events` that wait to be logged.
    fn update_status(&mut self, record: &JobRecord, events: &[JobEvent], context: &Context) {
        // Members compute on while a checkpoint waits for the log. Everything else holds the job up.
        if !events
            .iter()
            .all(|event| matches!(event, JobEvent::GraphSaved(_) | JobEvent::CheckpointComplete(_)))
        {
            self.meter.obstruct(self.log_obstacle(context));
        }
        // The input is read at admission, by the members, and once more before the commit.
        let fails = events.iter().any(|it| matches!(it, JobEvent::Stopping { reason: Some(_), .. }));
        if self.preparation.as_mut().is_some_and(Preparation::has_trouble_with_input)
            || self.attempt.iter().chain(&self.committed_attempt).any(status::audience::has_quoting_failure)
            || status::audience::may_name_listed_files(record)
            || (fails && self.precommit.is_some())
        {
            self.meter.restrict_reasons();
        }
        let (state, reason) = self.meter.state();
        self.meter.span().in_scope(|| self.event_logger.log_state(state, reason));
        self.history_recorder.step(record, self.attempt.as_ref(), &self.meter, context.membership);
    }

    fn make_entry(
        &mut self,
        record: &JobRecord,
        mut events: Vec<JobEvent>,
        context: &Context,
    ) -> Option<Entry> {
        if events.is_empty() && record.stage == Stage::Active && self.meter.has_unlogged_rollback(record) {
            events.push(JobEvent::Recounted);
        }
        if events.is_empty() && record.stage == Stage::Active && self.meter.state().0 == JobState::Running {
            let timeline = &self.meter.tally().timeline;
            events.extend(self.durability.as_ref().and_then(|it| it.news(record, timeline, context)));
        }
        if events.is_empty() && record.stage == Stage::Active {
            events.extend(self.durability.as_ref().and_then(|it| it.news_of_waits(record, context)));
        }
        // Until the files that it names have been seen, an entry waits as it does for a busy log.
        let files = events.iter().flat_map(checkpoints::files_of);
        let has_seen_files = self.saved_file_check.has_seen(&self.io, &context.config.store_url, files);
        let last = events.last().filter(|_| has_seen_files)?;
        if let (JobEvent::Move { assignment, .. } | JobEvent::Reshared { assignment, .. }, true) =
            (last, context.is_log_ready)
        {
            self.move_on_its_way = Some((assignment.clone(), self.io.now()));
            self.durability.iter_mut().for_each(Durability::propose_move);
        }
        let mut tally =
            Box::new(self.meter.tally_for(last, record, self.attempt.as_ref(), context.membership));
        tally.status.ended_unix_seconds =
            (*last == JobEvent::Ended).then(|| context.config.unix_seconds(&self.io));
        Some(Entry::Job { id: self.id.clone(), events, tally })
    }

    fn log_obstacle(&self, context: &Context) -> Option<String> {
        context.log_obstacle.clone().or_else(|| self.saved_file_check.obstacle(&self.io))
    }

    /// Members that may yet report know better, since they can tell whether the time went to computing.
    fn catch_up_on_age(&mut self, membership: &Membership) {
        let awaits_members = self.attempt.as_ref().is_some_and(LiveAttempt::is_being_taken_over)
            && membership.awaits_first_reports();
        if let Some(age) =
            self.inherited_age.as_mut().and_then(InheritedAge::poll).filter(|_| !awaits_members)
        {
            self.meter.raise_age(age);
            self.inherited_age = None;
        }
    }

    /// Acts on whatever the log has decided since the last step, or before this leader's time.
    fn follow(&mut self, record: &JobRecord, context: &Context) {
        self.keeps_workers = !record.members().is_empty();
        self.event_logger.log_checkpoint(self.io.now(), record);
        if record.stage != Stage::Active {
            let inherit = || LiveAttempt::new(&self.io, context.config, record, true);
            let inherited = (self.live_attempt().is_none() && self.keeps_workers).then(inherit);
            let attempt = self.retire_attempt(context.membership).or(self.committed_attempt.take());
            self.committed_attempt = attempt.or(inherited).filter(|_| self.keeps_workers);
            (self.preparation, self.precommit) = (None, None);
            (self.garbage_collector, self.saved_file_check) = Default::default();
            return;
        }
        let Some(logged) = &record.attempt else { return };
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.plan().attempt == logged.plan.attempt) {
            // A move may have turned into a rollback.
            if self.meter.follow_attempt(record) {
                attempt.count_as_rollback();
                self.event_logger.log_attempt(record);
            }
            return;
        }
        let is_inherited = self.preparation.take().is_none() && self.attempt.is_none();
        if !is_inherited {
            self.event_logger.log_attempt(record);
        }
        if let Some(over) = &self.attempt {
            self.succession.end_attempt(over);
            // This leader may not have seen how far the attempt came. The history and the workers' disks tell, so that
            // redone supersteps are counted.
            let is_unheard = over.is_inherited() && (over.furthest().is_none() || over.is_halted());
            let noted = durability::reached_before_restart(record, over, context);
            if let Some(reached) =
                self.history_recorder.reached_by(over.shown()).max(noted).filter(|_| is_unheard)
            {
                self.meter.catch_up(reached);
            }
        }
        if let Some(durability) = &mut self.durability {
            durability.begin_attempt(record, self.attempt.as_ref());
        }
        self.retire_attempt(context.membership);
        if logged.is_retracted {
            self.ending = Ending::default();
            self.meter.reopen();
        }
        let begin = || LiveAttempt::new(&self.io, context.config, record, is_inherited);
        let attempt = self.committed_attempt.take().unwrap_or_else(begin);
        self.mover.begin_attempt(logged.is_move);
        self.monitor.begin_attempt(&attempt);
        self.attempt = Some(attempt);
        self.meter.begin_attempt(record, is_inherited);
        self.pace.begin_attempt();
        self.stall = StallExplainer::default();
        self.saved_file_check = SavedFileCheck::default();
        self.precommit = None;
        self.blockage.begin_attempt();
    }

    fn retire_attempt(&mut self, membership: &Membership) -> Option<LiveAttempt> {
        self.attempt.take().inspect(|attempt| self.history_recorder.take_in(attempt, membership))
    }

    fn step_queued(&mut self, record: &JobRecord, context: &mut Context) -> Vec<JobEvent> {
        if let Some(reason) = health::enforce_time_limit(&self.io, record, &mut self.meter) {
            return vec![JobEvent::failure(reason)];
        }
        let start = || Preparation::start(&self.io, context.config, record);
        match self.preparation.get_or_insert_with(start).admit(record, context) {
            Admission::Pin(pinned) => {
                self.demand = Demand::Imminent;
                vec![JobEvent::InputPinned(Box::new(pinned))]
            }
            Admission::Start(start, assignment) => {
                context.take_workers(&assignment);
                self.demand = Demand::Imminent;
                self.meter.show(JobState::Queued, Some("about to start".to_owned()));
                let reason = (record.last_attempt.0 > 0).then(|| {
                    format!(
                        "the cluster now has build {}, which cannot read the job's checkpoints",
                        start.build
                    )
                });
                vec![JobEvent::Started(start), JobEvent::Attempt { assignment, reason, resume_from: None }]
            }
            Admission::Wait { reason, demand } => {
                self.demand = demand;
                self.meter.show(JobState::Queued, Some(reason));
                // The next leader will judge the job by the cluster's size. One entry serves for a whole wave of workers.
                let is_due = context.is_log_ready && context.membership.arrivals_have_stopped(ARRIVAL_GAP);
                Vec::from_iter(context.unlogged_size.take_if(|_| is_due).map(JobEvent::ClusterGrew))
            }
            Admission::Hold(doubt) => vec![JobEvent::Held(doubt)],
            Admission::Fail(reason) => vec![JobEvent::failure(reason)],
        }
    }

    fn step_attempt(&mut self, record: &JobRecord, context: &mut Context) -> Vec<JobEvent> {
        let lost_files = self.saved_file_check.poll();
        let log_obstacle = self.log_obstacle(context);
        let attempt = self.attempt.as_mut().expect("the caller has checked");
        let durability = self.durability.as_mut().expect("an active job has that");
        durability.lose_files(&lost_files);
        let uploaded = durability.uploaded(record);
        attempt.lose_files(lost_files);
        self.meter.observe(record, attempt);
        if let Some(progress) = attempt.furthest() {
            self.pace.observe(self.io.now(), progress.superstep);
        }
        let blocker = durability.blockers.obstacle(attempt);
        let obstacle =
            durability.upload_obstacle(self.io.now()).or(log_obstacle.as_ref()).or(blocker.as_ref());
        self.checkpoint_obstacle.observe(&self.id, attempt, obstacle, context);
        self.garbage_collector.step(&self.io, &context.config.store_url, record);
        // A preempted attempt ends once that loses no superstep, or it has long failed to save. Past its last superstep, it finishes instead.
        let preemption = preemption::reason(context.queue_position.release);
        let stake = |on_workers: Option<u64>| {
            let (exclusions, footprint) = (self.monitor.exclusions(), self.meter.footprint());
            let placer = Placer { record, attempt, exclusions, footprint, context };
            let saved = on_workers.max(record.newest_checkpoint().map(|id| id.superstep));
            placement::stake(&placer, &self.meter, &self.pace, saved)
        };
        let cannot_save = durability.blockers.has_tried_enough(
            preemption.is_some() && attempt.all_compute(),
            || stake(attempt.local_superstep()),
            context,
        );
        if let Some(reason) = self.blockage.give_up(|| stake(attempt.protected_superstep()), context) {
            self.monitor.end_for_reassignment(record, reason);
        }
        if let Some(reason) = preemption
            && (attempt.has_stopped()
                || cannot_save
                || (attempt.furthest().is_none() && !attempt.is_being_taken_over()))
            && self.monitor.end_for_reassignment(record, reason)
        {
            self.meter.note_preemption(attempt);
        }
        let case = Case { record, attempt, context, footprint: self.meter.footprint(), pace: &self.pace };
        let health = self.monitor.examine(&case, &mut self.meter);
        attempt.order(record.newest_checkpoint(), checkpoints::is_graph_saved(record, attempt));
        match health {
            Health::Hopeless(reason) => return vec![JobEvent::failure(reason)],
            Health::Unproven(doubt) => return vec![JobEvent::Held(doubt)],
            _ => {}
        }
        if let Some(resumed_superstep) = self.meter.failed_move(record, attempt) {
            let reason = format!("a move could not resume at superstep {}", self.meter.counters().superstep);
            self.meter.show_recovery(record, attempt, reason);
            return vec![JobEvent::MoveFailed { resumed_superstep }];
        }
        // A checkup is to name a fault, not to get round it.
        let may_change = matches!(health, Health::Sound) && record.spec.checkup.is_none();
        // Members do not wait long for a move, so one that cannot be logged would show the job as paused while it computes on.
        let may_move = may_change && log_obstacle.is_none();
        // Members that have stopped for the end of their attempt stay so. Whatever they computed now would be redone.
        let stays_stopped =
            (matches!(health, Health::Over(_)) || self.monitor.lets_leavers_go()) && attempt.has_stopped();
        let moved = if stays_stopped { None } else { self.step_moves(record, may_move, context) };
        // A job that needs a new worker set may count on its newcomers itself, so it takes them only once it has looked for one.
        if !matches!(health, Health::Over(_)) {
            self.take_newcomers(context);
        }
        let attempt = self.attempt.as_mut().expect("the caller has checked");

        let is_retracted = record.attempt.as_ref().is_some_and(|logged| logged.is_retracted);
        if attempt.furthest_phase() >= Phase::Halted && !is_retracted {
            let start = || Precommit::start(context, record);
            let precommit = self.precommit.get_or_insert_with(start);
            if let ControlFlow::Break(event) = precommit.step(context, record, attempt, &mut self.meter)
                && (event.is_some() || !self.blockage.is_given_up())
            {
                return Vec::from_iter(event);
            }
        }

        let is_over = matches!(health, Health::Over(_)) || moved.is_some();
        let is_damaged = self.monitor.is_checkpoint_damaged(attempt);
        let uploaded = uploaded.map(|(checkpoint, upload_time)| {
            self.meter.count_checkpoint(&checkpoint, upload_time);
            checkpoint
        });
        let mut events = checkpoints::news(record, attempt, uploaded, is_over, is_damaged);
        match health {
            Health::Waiting(reason) => {
                self.meter.show_recovery(record, attempt, reason.clone());
                self.meter.show_obstacle(Some(reason));
            }
            Health::Failing(reason) => {
                self.demand = Demand::Imminent;
                self.meter.show_recovery(record, attempt, reason);
            }
            Health::Over(reason) => {
                let job = Interrupted {
                    record,
                    attempt,
                    reason,
                    news: &events,
                    is_log_obstructed: log_obstacle.is_some(),
                    monitor: &self.monitor,
                    blockage: &self.blockage,
                    pace: &self.pace,
                    meter: &mut self.meter,
                    durability: self.durability.as_mut().expect("an active job has that"),
                };
                let next;
                (next, self.demand) = self.succession.step(job, context);
                events.extend(next);
                self.take_newcomers(context);
            }
            _ => {
                self.meter.show_progress(record, attempt);
                events.extend(moved);
                if may_change {
                    let footprint = self.meter.footprint();
                    let durability = self.durability.as_ref().expect("an active job has that");
                    let case = Case { record, attempt, context, footprint, pace: &self.pace };
                    self.monitor.shed_members(&case, durability, &mut self.meter);
                    let congestion = || self.monitor.congestion();
                    self.meter.show_stall(self.stall.explain(self.io.now(), attempt, &self.pace, congestion));
                    self.demand = match self.monitor.wants_snapshot() {
                        true => Demand::Imminent,
                        false => self.mover.demand(record, attempt),
                    };
                }
            }
        }
        events
    }

    /// Keeps the workers of a move that is on its way to the log from other jobs.
    fn take_newcomers(&self, context: &mut Context) {
        if let Some((assignment, _)) = &self.move_on_its_way {
            context.take_workers(assignment);
        }
    }

    /// Returns the move to log, once the members have stopped for it.
    fn step_moves(&mut self, record: &JobRecord, may_move: bool, context: &mut Context) -> Option<JobEvent> {
        // A move that is on its way cannot be taken back. Any change of the order would send the members into a superstep,
        // which the move would then undo.
        if self.move_on_its_way.is_some() {
            return None;
        }
        let attempt = self.attempt.as_mut().expect("the caller has checked");
        let (exclusions, footprint) = (self.monitor.exclusions(), self.meter.footprint());
        let placer = Placer { record, attempt, exclusions, footprint, context };
        let step = match may_move {
            true => {
                let leaver =
                    self.monitor.wants_snapshot().then(|| attempt.leavers(context.membership).next());
                let drain = leaver.flatten().map(|rank| format!("worker {} is leaving", attempt.name(rank)));
                let preemption = preemption::reason(context.queue_position.release);
                let departure = self.monitor.departure(&placer).filter(|_| preemption.is_none());
                self.mover.step(
                    &placer,
                    &self.pace,
                    departure,
                    drain.or(preemption),
                    self.meter.slowness_budget(),
                )
            }
            false => self.mover.withdraw(),
        };
        attempt.order_stop(self.mover.stop_order());
        match step {
            Step::Nothing => None,
            Step::Reshare(Change { assignment, leavers, reason }) => {
                let case = Case { record, attempt, context, footprint, pace: &self.pace };
                self.monitor.leave_out(leavers, &case, &mut self.meter);
                context.take_workers(&assignment);
                Some(JobEvent::Reshared { assignment, reason })
            }
            Step::Restart(reason) => {
                self.monitor.end_for_reassignment(record, reason);
                None
            }
            Step::Stop { left_out, assignment, reason, stopped_at } => {
                let case = Case { record, attempt, context, footprint, pace: &self.pace };
                self.monitor.leave_out(left_out, &case, &mut self.meter);
                context.take_workers(&assignment);
                stopped_at.map(|superstep| JobEvent::Move { assignment, reason, superstep })
            }
        }
    }
}
