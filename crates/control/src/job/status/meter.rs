//! What users see of a job: its state, its counters, and where its time went.
//!
//! Each moment of the job's age goes to exactly one of load, compute, recovery and write. When an attempt fails, the
//! time since its last barrier is moved to recovery, because that is how long the failure may have gone unnoticed.

use std::time::Duration;

use lockstep_protocol::{
    Checkpoint, CheckupStatus, FailureReason, Footprint, JobState, JobStatus, MemberStatus, Phase, Phases,
    Rank, Summary, seconds,
};

use super::event_logger;
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::placement::{cut_to_fit, more_threads_bytes};
use crate::ledger::{JobEvent, JobRecord, SlownessBudget, Stage, Tally};
use crate::membership::Membership;
use crate::output::receipt::Receipt;

pub(crate) struct Meter {
    io: Io,
    tally: Tally,
    /// The largest footprint with which a member has been admitted. Unlike the tally's, it leaves refusals out.
    admitted: Option<Footprint>,
    /// The furthest superstep in which a member has been refused memory.
    refused_in: u64,
    /// The real time up to which the job's age is counted.
    counted_to: Tick,
    /// What holds the job up for now. It shows as a pause, whatever the job is doing.
    obstacle: Option<String>,
    /// Whether any obstacle is in the coordinator's way, rather than in a member's.
    is_held_up_here: bool,
    /// Where a halted attempt stood. If all turn out to have finished, it moves on only with the job's end,
    /// since the store can hold the job up again after the commit.
    halted_superstep: Option<u64>,
    /// Where the job stood when the present attempt began, by what this leader saw then and what the members of a move say.
    superstep_at_move: u64,
    /// Where the job stood when the last rollback took effect, if this leader saw that. Reports
    /// keep coming while an entry is on its way, so this may be further than the log says.
    superstep_at_rollback: Option<u64>,
    /// Whether this leader has heard a member compute or halt, in any attempt.
    has_heard_members: bool,
    /// The last superstep is behind, so time counts as writing even while the state is `running`.
    has_halted: bool,
    /// All parts are durable.
    is_publishing: bool,
    /// The seconds that have been counted as computing, and as writing, since the last barrier.
    since_barrier: [f64; 2],
    /// The superstep that the timeline was last told of, and the seconds of computing until then.
    last_mark: (u64, f64),
    listener: super::remarks::Listener,
}

impl Meter {
    pub fn new(io: &Io, record: &JobRecord) -> Meter {
        Meter {
            io: io.clone(),
            tally: record.tally.clone(),
            admitted: record.tally.fitted.map(|(footprint, _)| footprint),
            refused_in: record.tally.status.superstep,
            counted_to: io.clock().real,
            obstacle: None,
            is_held_up_here: false,
            halted_superstep: record.tally.halted_superstep,
            superstep_at_move: 0,
            superstep_at_rollback: None,
            has_heard_members: false,
            has_halted: false,
            is_publishing: false,
            since_barrier: [0.0; 2],
            last_mark: (record.tally.status.superstep, record.tally.status.seconds.compute),
            listener: Default::default(),
        }
    }

    pub fn age(&self) -> Duration {
        Duration::from_secs_f64(self.tally.status.seconds.total)
    }

    /// Returns how long the job has taken from this superstep to its present one.
    pub fn time_since(&self, superstep: u64) -> Duration {
        let Tally { timeline, status, .. } = &self.tally;
        timeline.time_to(status.superstep).saturating_sub(timeline.time_to(superstep))
    }

    pub fn footprint(&self) -> Option<Footprint> {
        self.tally.footprint
    }

    /// Forgets what the attempts since the members last computed have needed, and goes back to their exchange.
    pub fn fall_back(&mut self, attempt: &LiveAttempt) {
        if let Some((footprint, exchange)) = self.tally.fitted {
            (self.tally.footprint, self.admitted) = (Some(footprint), Some(footprint));
            self.tally.exchange =
                (exchange != attempt.routes().exchange()).then_some(exchange).or(self.tally.exchange);
        }
    }

    pub fn superstep_at_rollback(&self) -> Option<u64> {
        self.superstep_at_rollback
    }

    /// The log's is only as new as the job's last entry.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    pub fn slowness_budget(&mut self) -> &mut SlownessBudget {
        &mut self.tally.slowness
    }

    pub fn note_preemption(&mut self, attempt: &LiveAttempt) {
        self.tally.preempted = Some(attempt.plan().attempt);
    }

    pub fn span(&self) -> tracing::Span {
        event_logger::span(&self.tally.status)
    }

    pub fn checkup(&mut self) -> &mut CheckupStatus {
        self.tally.status.checkup.get_or_insert_default()
    }

    /// Begins a step: the time since the last goes to the state that it left the job in.
    pub fn advance(&mut self) {
        let now = self.io.clock().real;
        let before = std::mem::replace(&mut self.counted_to, now);
        self.spend(now - before);
        (self.obstacle, self.is_held_up_here) = (None, false);
    }

    /// An attempt is inherited if another leader began it, and may then be far past its start.
    pub fn begin_attempt(&mut self, record: &JobRecord, is_inherited: bool) {
        (self.halted_superstep, self.since_barrier) = (None, [0.0; 2]);
        self.superstep_at_move = if is_inherited { 0 } else { self.tally.status.superstep };
        self.tally.status.moves = record.tally.status.moves;
        record.members().iter().for_each(|it| _ = self.tally.slowness.left_out.remove(&it.worker.name));
        self.follow_attempt(record);
    }

    /// Rolls the counters back if the record has a rollback that they do not have yet, and says whether it has.
    pub fn follow_attempt(&mut self, record: &JobRecord) -> bool {
        let logged = record.attempt.as_ref().expect("the job has an attempt");
        let resumed = self.proven_by(logged.plan.first_superstep());
        let (status, shown) = (&mut self.tally.status, record.shown_attempt(logged.plan.attempt));
        status.peer_checkpoint_superstep = None;
        let is_rollback = status.attempt < shown;
        if is_rollback {
            status.attempt = shown;
            let reached = std::mem::replace(&mut status.superstep, resumed).max(resumed);
            status.supersteps_redone += reached - status.superstep;
            self.superstep_at_rollback = Some(reached);
        }
        is_rollback
    }

    /// Whether a checkpoint may be the final one, which is named for a superstep that never runs. Only the members know,
    /// and they tell as they halt, so the doubt is that of a leader whose members were all gone before it heard them.
    fn may_be_final(&self, checkpoint_superstep: u64) -> bool {
        let status = &self.tally.status;
        !self.has_heard_members
            && status.last_superstep.is_none()
            && checkpoint_superstep > status.superstep.max(status.checkpoint_superstep.unwrap_or(0))
    }

    /// Returns the furthest superstep that the job is sure to have reached, if it has this checkpoint.
    fn proven_by(&self, checkpoint_superstep: u64) -> u64 {
        self.tally.status.shown_superstep(checkpoint_superstep)
            - u64::from(self.may_be_final(checkpoint_superstep))
    }

    /// Whether the last rollback has cost more supersteps than another leader would work out from the log.
    pub fn has_unlogged_rollback(&self, record: &JobRecord) -> bool {
        let logged = &record.tally.status;
        let first_superstep = record.attempt.as_ref().map_or(0, |it| it.plan.first_superstep());
        logged.attempt < self.tally.status.attempt
            && logged.supersteps_redone + logged.superstep.saturating_sub(first_superstep)
                < self.tally.status.supersteps_redone
    }

    /// Detects a move that has turned into a rollback which is not logged yet, and returns the superstep that it resumed from.
    /// That happens when the new attempt resumes before the furthest superstep that the members had reached. They may have
    /// computed beyond the barrier at which they stopped, if the move was logged late.
    pub fn failed_move(&self, record: &JobRecord, attempt: &LiveAttempt) -> Option<u64> {
        let reached = record.moved_at()?.max(self.superstep_at_move);
        Some(attempt.plan().first_superstep()).filter(|&resumed| resumed < reached)
    }

    /// Takes in how far an attempt came under earlier leaders, before it is rolled back. The log does not have that.
    pub fn catch_up(&mut self, reached: u64) {
        self.tally.status.superstep = self.tally.status.superstep.max(reached);
    }

    pub fn observe(&mut self, record: &JobRecord, attempt: &LiveAttempt) {
        let reached = attempt.reports().map(|(_, work)| work.superstep_before).max();
        if let Some(reached) =
            reached.filter(|&it| record.moved_at().is_some() && it > self.superstep_at_move)
        {
            self.superstep_at_move = reached;
            self.tally.status.superstep = self.tally.status.superstep.max(reached);
        }
        // The superstep falls only together with a rise of the attempt, and that must be in the log.
        let awaits_log = self.failed_move(record, attempt).is_some();
        self.has_heard_members |= attempt.furthest().is_some();
        let status = &mut self.tally.status;
        let is_halted = attempt.has_come_to_rest();
        if is_halted {
            self.halted_superstep.get_or_insert(status.superstep);
        }
        // What a member reports after the pause began will be rolled back, unless all have finished.
        let is_void = is_halted && attempt.common_phase() < Phase::Finished;
        if let Some(progress) = attempt.furthest().filter(|_| !is_void && !awaits_log) {
            let totals = progress.totals;
            if (progress.superstep, progress.phase >= Phase::Halted) != (status.superstep, self.has_halted) {
                self.since_barrier = [0.0; 2];
            }
            // A checkpoint, or a member that is lost by now, may have shown the job to be further than this report.
            let least = if progress.phase < Phase::Halted { status.superstep } else { 0 };
            (status.superstep, status.last_superstep) =
                (progress.superstep.max(least), progress.last_superstep);
            (status.vertices, status.edges) = (totals.vertices, totals.edges);
            (status.messages_sent, status.messages_received) =
                (totals.messages_sent, totals.messages_received);
            (status.network_bytes, status.spilled_bytes) = (totals.network_bytes, totals.spilled_bytes);
            status.network_bytes_between_machines = totals.network_bytes_between_machines;
        }
        if let Some(progress) = attempt.furthest().filter(|_| !awaits_log) {
            // The members may have been further than any leader has heard, and those supersteps do not count as redone.
            let counted = std::mem::replace(&mut self.tally.redone_when_running, status.supersteps_redone);
            status.supersteps_replayed +=
                progress.replayed_supersteps.min(status.supersteps_redone - counted);
        }
        // The members may have taken a checkpoint beyond the superstep that they last reported. A paused job stands still.
        if let Some(superstep) = attempt.local_superstep().filter(|_| !is_halted) {
            self.tally.status.superstep = self.tally.status.superstep.max(self.proven_by(superstep));
        }
        let status = &mut self.tally.status;
        if status.superstep != self.last_mark.0 {
            let computed = Duration::from_secs_f64((status.seconds.compute - self.last_mark.1).max(0.0));
            self.tally.timeline.reach(status.superstep, computed);
            self.last_mark = (status.superstep, status.seconds.compute);
        }
        (status.exchange, status.exchange_rows) =
            (Some(attempt.routes().exchange()), attempt.routes().rows() as u32);
        self.tally.has_local_checkpoints |= attempt.local_superstep().is_some();
        // A member that was out of reach at the halt may yet complete a later checkpoint, which shows once the job resumes.
        let update = |before: Option<u64>, newest: Option<u64>| {
            let shown = newest.map(|it| self.tally.status.shown_superstep(it));
            let is_early = is_void && shown > self.halted_superstep;
            if is_early || newest.is_some_and(|it| self.may_be_final(it)) { before } else { shown }
        };
        let checkpoints = (
            update(self.tally.status.checkpoint_superstep, record.newest_checkpoint().map(|id| id.superstep)),
            update(None, attempt.protected_superstep()),
        );
        let status = &mut self.tally.status;
        (status.checkpoint_superstep, status.peer_checkpoint_superstep) = checkpoints;
        status.saving.graph_bytes = record.graph.iter().map(|file| file.bytes).sum();
        let mut input_bytes = record.attempt.as_ref().map_or(0, |logged| logged.input_bytes_before);
        let mut loaded = 0.0;
        for (rank, work) in attempt.reports() {
            let progress = &work.progress;
            input_bytes += progress
                .own
                .input_bytes_read
                .saturating_sub(attempt.members()[rank.index()].input_bytes_before);
            loaded += progress.loaded_fraction;
            let footprint = match progress.failure {
                Some(FailureReason::OutOfMemory(footprint)) => Some(footprint),
                _ => progress.own.footprint,
            };
            let footprint = footprint.map(|it| Footprint {
                fixed_bytes: it.fixed_bytes.saturating_sub(more_threads_bytes(attempt.worker(rank))),
                ..it
            });
            self.tally.footprint = self.tally.footprint.into_iter().chain(footprint).reduce(Footprint::max);
            if !matches!(progress.failure, Some(FailureReason::OutOfMemory(_))) {
                self.admitted = self.admitted.into_iter().chain(footprint).reduce(Footprint::max);
            }
        }
        // A refusal's figures are estimates with a margin, so they count only until the job has got past the refusal.
        if attempt.ran_out_of_memory() {
            self.refused_in = self.refused_in.max(status.superstep);
        } else if attempt.all_compute() && status.superstep > self.refused_in {
            self.tally.footprint = self.admitted.or(self.tally.footprint);
        }
        if attempt.furthest().is_some() && !attempt.ran_out_of_memory() {
            self.tally.fitted =
                self.tally.footprint.map(|it| (cut_to_fit(it, attempt), attempt.routes().exchange()));
        }
        self.listener.hear(attempt, &mut status.remarks);
        status.bottleneck = super::bottleneck::of(attempt.progresses().map(|it| &it.own));
        self.has_halted = attempt.furthest_phase() >= Phase::Halted;
        self.is_publishing = attempt.common_phase() == Phase::Finished;
        if self.is_publishing {
            summarise(attempt, status);
        }
        let before = record.attempt.as_ref().map(|logged| logged.phases_before).unwrap_or_default();
        let timings = attempt.progresses().map(|it| &it.own.timing);
        status.phases = Phases { publish: status.phases.publish, ..before.with_attempt(timings) };
        status.input_bytes_read = status.input_bytes_read.max(input_bytes);
        self.tally.loaded |= attempt.common_phase() >= Phase::Running;
        status.loaded_fraction =
            if self.tally.loaded { 1.0 } else { loaded / attempt.members().len() as f64 };
    }

    /// A checkpoint is proposed in every step until it is logged, and counts once.
    pub fn count_checkpoint(&mut self, checkpoint: &Checkpoint, upload_time: Duration) {
        if self.tally.counted_checkpoint.replace(checkpoint.id) == Some(checkpoint.id) {
            return;
        }
        self.tally.status.saving.newest_at_seconds = self.tally.status.seconds.total;
        let (saving, seconds) = (&mut self.tally.status.saving, upload_time.as_secs_f64());
        let bytes: u64 = checkpoint.files.iter().map(|file| file.bytes).sum();
        saving.checkpoints += 1;
        saving.checkpoint_bytes += bytes;
        saving.checkpoint_seconds += seconds;
        if seconds > 0.0 {
            saving.peak_bytes_per_second = saving.peak_bytes_per_second.max((bytes as f64 / seconds) as u64);
        }
    }

    pub fn count_writers(&mut self, writers: u32) {
        let saving = &mut self.tally.status.saving;
        saving.peak_writers = saving.peak_writers.max(writers);
    }

    pub fn show(&mut self, state: JobState, reason: Option<String>) {
        (self.tally.status.state, self.tally.status.reason) = (state, reason);
    }

    /// Shows the progress of an attempt that is sound.
    pub fn show_progress(&mut self, record: &JobRecord, attempt: &LiveAttempt) {
        let logged = record.attempt.as_ref().expect("a live attempt is in the log");
        if attempt.is_being_taken_over() {
            return self
                .show_waiting(attempt, "a new coordinator is waiting to hear from the workers".to_owned());
        }
        match (attempt.common_phase(), attempt.furthest_phase()) {
            (Phase::Loading, _) if record.moved_at().is_some() && self.tally.loaded => {
                self.show_move(logged.reason.as_ref())
            }
            (Phase::Loading, _) => {
                let unheard = || "waiting to hear from all workers".to_owned();
                self.show_waiting(attempt, logged.reason.clone().unwrap_or_else(unheard));
            }
            (_, Phase::Running | Phase::Halted) => self.show_move(attempt.stop_reason()),
            _ => self.show(JobState::Writing, None),
        }
        self.make_up_for_takeover(record, attempt);
        // Nobody computes until all have loaded, so an older report from before then is out of date.
        let least_phase = attempt.furthest_phase().min(Phase::Running);
        let mut current = attempt.reports().filter(|(_, work)| work.progress.phase >= least_phase);
        self.show_obstacle(current.find_map(|(rank, work)| {
            // In the other phases, a call that has no answer is an upload behind the computation.
            let needs_answer = matches!(work.progress.phase, Phase::Loading | Phase::Writing);
            let unanswered = work.progress.unanswered.as_deref().filter(|_| needs_answer);
            Some(format!(
                "worker {} is waiting: {}",
                attempt.name(rank),
                work.progress.waiting_for.as_deref().or(unanswered)?
            ))
        }));
    }

    /// Adds what a sound attempt waits for to the reason that [`Meter::show_progress`] has given.
    pub fn show_stall(&mut self, stall: Option<String>) {
        let reason = &mut self.tally.status.reason;
        *reason = reason.take().into_iter().chain(stall).reduce(|why, stall| format!("{why}; {stall}"));
    }

    /// A job that has lost members is not running, even if its step has not looked at them, as when it is being cancelled.
    pub fn show_losses(&mut self, attempt: &LiveAttempt, membership: &Membership) {
        if self.tally.status.state == JobState::Running
            && let Some(rank) = attempt.ranks().find(|&rank| !holds_part(attempt, rank, membership))
        {
            self.show(JobState::Recovering, Some(format!("worker {} was lost", attempt.name(rank))));
        }
    }

    /// Shows why an attempt is not sound.
    pub fn show_recovery(&mut self, record: &JobRecord, attempt: &LiveAttempt, reason: String) {
        self.tally.loaded |= attempt.furthest().is_some();
        let (seconds, [compute, write]) =
            (&mut self.tally.status.seconds, std::mem::take(&mut self.since_barrier));
        // Rounding must not take a time below zero.
        (seconds.compute, seconds.write) =
            ((seconds.compute - compute).max(0.0), (seconds.write - write).max(0.0));
        seconds.recovery += compute + write;
        self.show_waiting(attempt, reason);
        self.make_up_for_takeover(record, attempt);
    }

    /// No clock spans two leaders, but the members know how long the attempt has lasted.
    pub fn make_up_for_takeover(&mut self, record: &JobRecord, attempt: &LiveAttempt) {
        if let Some(logged) = record.attempt.as_ref().filter(|_| attempt.is_inherited()) {
            let attempt_age = attempt.reports().map(|(_, work)| work.attempt_age).max().unwrap_or_default();
            self.raise_age(logged.began_after + attempt_age);
        }
    }

    /// What was missing counts towards the state that the job is in.
    pub fn raise_age(&mut self, age: Duration) {
        self.spend(age.saturating_sub(self.age()));
    }

    /// Shows the state of a job that needs its workers no more.
    pub fn show_ending(&mut self, record: &JobRecord) {
        self.is_publishing = record.commit.is_some() && record.may_compute();
        if let Some(superstep) = self.halted_superstep.filter(|_| record.commit.is_none()) {
            self.tally.status.superstep = superstep;
        }
        let logged = &record.tally.status;
        if self.tally.status.workers.len() != logged.workers.len() {
            self.tally.status.workers.clone_from(&logged.workers);
        }
    }

    /// Resumes the metering of a job whose commit has been taken back.
    pub fn reopen(&mut self) {
        self.tally.status.workers.clear();
    }

    /// For a job that turns out to have been done before.
    pub fn show_receipt(&mut self, receipt: &Receipt) {
        let status = &mut self.tally.status;
        (status.vertices, status.edges, status.superstep) =
            (receipt.vertices, receipt.edges, receipt.superstep);
        status.rows = receipt.rows;
        status.text_columns.clone_from(&receipt.text_columns);
        show_summary(&receipt.summary, status);
        (status.messages_sent, status.messages_received) = (receipt.messages, receipt.messages);
        (status.loaded_fraction, self.tally.loaded, self.halted_superstep) = (1.0, true, None);
        self.tally.input_by_receipt = receipt.input;
        self.show(JobState::Writing, None);
    }

    /// Shows what is in the coordinator's own way. It lasts for this step.
    pub fn obstruct(&mut self, obstacle: Option<String>) {
        self.is_held_up_here |= obstacle.is_some();
        self.show_obstacle(obstacle);
    }

    pub fn is_held_up_here(&self) -> bool {
        self.is_held_up_here
    }

    /// For what is no reason for another coordinator to take over. It lasts for this step.
    pub fn show_obstacle(&mut self, obstacle: Option<String>) {
        self.obstacle = obstacle.or(self.obstacle.take());
    }

    pub fn status(&self, attempt: Option<&LiveAttempt>, membership: &Membership) -> JobStatus {
        let mut status = self.tally.status.clone();
        status.superstep = self.halted_superstep.unwrap_or(status.superstep);
        if let Some(attempt) = attempt {
            status.workers = members(attempt, membership);
        }
        let (state, reason) = self.state();
        JobStatus { state, reason: reason.cloned(), ..status }
    }

    /// As users see it, with the reason.
    pub fn state(&self) -> (JobState, Option<&String>) {
        match (&self.obstacle, self.tally.status.state) {
            (None, state) => (state, self.tally.status.reason.as_ref()),
            (Some(obstacle), JobState::Queued) => (JobState::Queued, Some(obstacle)),
            (Some(obstacle), _) => (JobState::Paused, Some(obstacle)),
        }
    }

    /// Without its members, and whatever holds the job up.
    pub fn counters(&self) -> &JobStatus {
        &self.tally.status
    }

    /// From now on, the job's reasons may quote its files.
    pub fn restrict_reasons(&mut self) {
        self.tally.status.reason_audience = lockstep_protocol::Audience::TokenHolders;
    }

    /// The tally to log with an entry that ends in this event.
    pub fn tally_for(
        &self,
        event: &JobEvent,
        record: &JobRecord,
        attempt: Option<&LiveAttempt>,
        membership: &Membership,
    ) -> Tally {
        let mut tally = self.tally.clone();
        if record.commit.is_some() || matches!(event, JobEvent::Committed(_)) {
            tally.halted_superstep = self.halted_superstep;
        }
        let status = &mut tally.status;
        if let (JobEvent::Stopping { .. }, Some(superstep)) = (event, self.halted_superstep) {
            status.superstep = superstep;
        }
        match (event, &record.stage, attempt) {
            (JobEvent::Committed(_) | JobEvent::Stopping { .. }, _, Some(attempt)) => {
                status.workers = members(attempt, membership);
            }
            (JobEvent::Ended, Stage::Stopping { state, reason }, _) => {
                (status.state, status.reason) = (*state, reason.clone());
            }
            (JobEvent::Ended, ..) => (status.state, status.reason) = (JobState::Done, None),
            _ => {}
        }
        tally
    }

    /// A job is running during a move, as it is when there is no reason for one.
    fn show_move(&mut self, reason: Option<&String>) {
        self.show(JobState::Running, reason.map(|why| format!("partitions are moving, because {why}")));
    }

    fn show_waiting(&mut self, attempt: &LiveAttempt, reason: String) {
        // The end of loading is not logged, so a new leader shows `loading` only on its members' word.
        let may_have_loaded = attempt.is_being_taken_over()
            && (attempt.furthest().is_some() || attempt.reports().next().is_none());
        match self.tally.loaded || may_have_loaded {
            true => self.show(JobState::Recovering, Some(reason)),
            false => self.show(JobState::Loading, None),
        }
    }

    fn spend(&mut self, time: Duration) {
        if self.is_publishing {
            self.tally.status.phases.publish += time.as_secs_f64();
        }
        let (seconds, [compute, write]) = (&mut self.tally.status.seconds, &mut self.since_barrier);
        seconds.total += time.as_secs_f64();
        if self.tally.status.attempt.0 == 0 {
            seconds.queued += time.as_secs_f64();
        }
        let (counter, since_barrier) = match self.tally.status.state {
            _ if !self.tally.loaded => (&mut seconds.load, None),
            JobState::Running if !self.has_halted => (&mut seconds.compute, Some(compute)),
            JobState::Running | JobState::Writing => (&mut seconds.write, Some(write)),
            _ => (&mut seconds.recovery, None),
        };
        since_barrier.into_iter().chain([counter]).for_each(|it| *it += time.as_secs_f64());
    }
}

/// Shows what the members of an attempt have said of its result, now that all have written their parts.
fn summarise(attempt: &LiveAttempt, status: &mut JobStatus) {
    let staged = || attempt.progresses().map(|it| &it.staged);
    status.rows = staged().filter_map(|it| it.written_rows).reduce(|a, b| a + b);
    if let Some(columns) = staged().map(|it| &it.text_columns).find(|it| !it.is_empty()) {
        status.text_columns.clone_from(columns);
    }
    if let Some(summary) = staged().find_map(|it| it.summary.as_deref()) {
        show_summary(summary, status);
    }
}

fn show_summary(summary: &Summary, status: &mut JobStatus) {
    Summary {
        aggregators: status.aggregators,
        string_aggregators: status.string_aggregators,
        converged: status.converged,
        missing_seeds: status.missing_seeds,
        subgraph: status.subgraph,
    } = summary.clone();
}

/// Whether a member is alive, or wrote its part of the output before it was lost.
fn holds_part(attempt: &LiveAttempt, rank: Rank, membership: &Membership) -> bool {
    !attempt.is_lost(rank, membership) || attempt.phase(rank) == Phase::Finished
}

fn members(attempt: &LiveAttempt, membership: &Membership) -> Vec<MemberStatus> {
    let member = |rank| {
        let own = attempt.progress(rank).map(|progress| progress.own).unwrap_or_default();
        MemberStatus {
            name: attempt.name(rank).to_owned(),
            machine: attempt.worker(rank).machine.clone(),
            vertices: own.vertices,
            edges: own.edges,
            network_bytes: own.network_bytes,
            network_bytes_between_machines: own.network_bytes_between_machines,
            peak_memory_bytes: own.peak_memory_bytes,
            links: own.links,
            supersteps: own.timing.supersteps,
            superstep_seconds: seconds(own.timing.superstep_micros),
            computing_seconds: seconds(own.timing.computing_micros),
            disk_seconds: seconds(own.timing.disk_micros),
            scratch_bytes: own.scratch_bytes,
            peak_scratch_bytes: own.peak_scratch_bytes,
        }
    };
    attempt.ranks().filter(|&rank| holds_part(attempt, rank, membership)).map(member).collect()
}
