//! A job's history, as its leader keeps it: what members report, and what the log and the status went through.
//!
//! Nothing here decides anything, and nothing waits for it. It is saved at the submission, every few seconds and as the job begins
//! to end, alongside whatever else the leader does. A new leader goes on from what its predecessors saved.

mod archive;
pub(super) mod barrier;
mod events;
mod members;

use std::time::Duration;

use lockstep_protocol::{
    Attempt, Audience, CheckpointId, EventKind, HistoryEvent, JobHistory, JobKey, JobState, JobStatus, Span,
    Term,
};
use lockstep_store::Error;

use self::archive::HistoryStore;
use super::status::Meter;
use crate::Tick;
use crate::io::{Io, Task};
use crate::job::attempt::LiveAttempt;
use crate::ledger::{JobRecord, Stage};
use crate::membership::Membership;

const SAVE_INTERVAL: Duration = Duration::from_secs(2);

/// An ended job's history is forgotten if the store will not take it for this long.
const SAVE_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct HistoryRecorder {
    io: Io,
    history_store: HistoryStore,
    term: Term,
    /// A checkup leaves nothing in the store.
    is_kept: bool,
    /// Its supersteps and workers lag behind a live attempt's.
    history: JobHistory,
    /// Nothing is saved until this is read, as it would hide what earlier leaders saved.
    inheritance: Option<Task<Option<JobHistory>>>,
    has_takeover_to_note: bool,
    /// The newest that the events have.
    noted_state: Option<JobState>,
    /// The attempt, and the number by which users know it.
    noted_attempt: (Attempt, Attempt),
    noted_checkpoint: Option<CheckpointId>,
    /// At most one is in flight, so none overtakes a later one. Gives the checksum of what it saved.
    saving: Option<Task<Option<u64>>>,
    saved_checksum: Option<u64>,
    next_save: Tick,
    /// When the job let go of its workers.
    ending_since: Option<Tick>,
    /// Whether something has happened since the last save began, or that save failed.
    has_news: bool,
}

impl HistoryRecorder {
    pub fn new(
        io: &Io,
        store_url: &str,
        term: Term,
        record: &JobRecord,
        is_inherited: bool,
    ) -> HistoryRecorder {
        let history_store = HistoryStore::of(store_url, record);
        let inherit = |io: Io| {
            let history_store = history_store.clone();
            async move { io.persist(|| history_store.read(&io)).await.ok().flatten() }
        };
        let is_pagerank = record.spec.program.code.is_none() && record.spec.program.name == "pagerank";
        let mut history_recorder = HistoryRecorder {
            io: io.clone(),
            inheritance: is_inherited.then(|| Task::start(io, inherit)),
            history_store,
            term,
            is_kept: record.spec.checkup.is_none(),
            history: JobHistory {
                reason_audience: record.tally.status.reason_audience,
                aggregator_audience: if is_pagerank { Audience::Anyone } else { Audience::TokenHolders },
                ..JobHistory::default()
            },
            has_takeover_to_note: is_inherited,
            noted_state: None,
            noted_attempt: (Attempt(1), Attempt(1)),
            noted_checkpoint: None,
            saving: None,
            saved_checksum: None,
            // The first copy also bears witness to the job, should the log lose its entry.
            next_save: io.now() + SAVE_INTERVAL * u32::from(is_inherited),
            ending_since: None,
            has_news: false,
        };
        history_recorder.note_log(record, None);
        history_recorder
    }

    pub fn job(&self) -> JobKey {
        self.history_store.job()
    }

    pub fn history(&self, attempt: Option<&LiveAttempt>, membership: &Membership) -> JobHistory {
        let mut history = self.history.clone();
        if let Some(attempt) = attempt {
            members::take_in(&mut history, attempt, membership);
            history.barrier = barrier::status(attempt, self.io.now());
        }
        history
    }

    /// Returns how many supersteps an attempt is on record as having behind it. `shown` is the number by which users know it.
    pub(super) fn reached_by(&self, shown: Attempt) -> Option<u64> {
        self.history.supersteps.iter().rfind(|span| span.attempt == shown).map(Span::end)
    }

    /// Keeps what an attempt's members have reported so far.
    pub(super) fn take_in(&mut self, attempt: &LiveAttempt, membership: &Membership) {
        members::take_in(&mut self.history, attempt, membership);
    }

    pub(super) fn step(
        &mut self,
        record: &JobRecord,
        attempt: Option<&LiveAttempt>,
        meter: &Meter,
        membership: &Membership,
    ) {
        self.note_status(record, attempt, meter);
        if record.stage == Stage::Active {
            self.ending_since = None;
        } else if self.ending_since.is_none() {
            (self.ending_since, self.next_save, self.has_news) = (Some(self.io.now()), self.io.now(), true);
        }
        if self.is_time_to_save() {
            attempt.inspect(|attempt| self.take_in(attempt, membership));
            self.save();
        }
    }

    /// For a job that has ended. Says whether its history is still to be served from here, not from the store.
    pub fn linger(&mut self) -> bool {
        if self.is_time_to_save() {
            self.save();
        }
        let has_given_up = self.ending_since.is_none_or(|since| self.io.now() - since > SAVE_TIMEOUT);
        self.is_kept && (self.has_news || self.saving.is_some()) && !has_given_up
    }

    fn note_status(&mut self, record: &JobRecord, attempt: Option<&LiveAttempt>, meter: &Meter) {
        let (state, reason) = meter.state();
        self.history.reason_audience = self.history.reason_audience.max(meter.counters().reason_audience);
        // A new leader learns the job's age from its members.
        if attempt.is_some_and(LiveAttempt::is_being_taken_over) && state != JobState::Paused {
            return;
        }
        let now = events::moment_of(meter.counters());
        if std::mem::take(&mut self.has_takeover_to_note) {
            self.note(HistoryEvent { kind: EventKind::Takeover, ..now.clone() }, false);
        }
        self.note_log(record, meter.superstep_at_rollback());
        if self.noted_state.replace(state) != Some(state) {
            let is_preemption =
                state == JobState::Paused && meter.tally().preempted == Some(record.last_attempt);
            self.note(HistoryEvent { state: Some(state), reason: reason.cloned(), ..now }, is_preemption);
        }
    }

    /// The log has the time of these, so a new leader can add the last ones if its predecessor did not save them.
    fn note_log(&mut self, record: &JobRecord, rolled_back_from: Option<u64>) {
        let Some(logged) = &record.attempt else { return };
        let newest = record.newest_checkpoint().filter(|&id| Some(id) > self.noted_checkpoint);
        self.noted_checkpoint = self.noted_checkpoint.max(newest);
        let checkpoint = newest.map(|CheckpointId { attempt, superstep }| HistoryEvent {
            kind: EventKind::Checkpoint,
            at_seconds: record.tally.status.seconds.total,
            attempt: record.shown_attempt(attempt),
            superstep: record.tally.status.shown_superstep(superstep),
            ..HistoryEvent::default()
        });
        let attempt = (logged.plan.attempt, record.shown_attempt(logged.plan.attempt));
        let moved_at = record.moved_at();
        let change = (std::mem::replace(&mut self.noted_attempt, attempt) < attempt).then(|| HistoryEvent {
            kind: if moved_at.is_some() { EventKind::Move } else { EventKind::Rollback },
            at_seconds: logged.began_after.as_secs_f64(),
            attempt: attempt.1,
            superstep: moved_at.or(rolled_back_from).unwrap_or(logged.superstep_before),
            state: None,
            reason: logged.reason.clone(),
            to_superstep: moved_at
                .is_none()
                .then(|| record.tally.status.shown_superstep(logged.plan.first_superstep())),
            lost: logged.lost.clone(),
        });
        // A rollback or a move begins its attempt, so it comes before that attempt's checkpoints, and after any others.
        let is_later = newest.is_some_and(|id| id.attempt == logged.plan.attempt);
        let news = if is_later { [change, checkpoint] } else { [checkpoint, change] };
        let follows_preemption = record.tally.preempted.is_some_and(|it| it.0 + 1 == logged.plan.attempt.0);
        news.into_iter().flatten().for_each(|event| self.note(event, follows_preemption));
    }

    fn note(&mut self, event: HistoryEvent, is_preemption: bool) {
        events::add(&mut self.history, event, is_preemption);
        self.has_news = true;
    }

    fn is_time_to_save(&mut self) -> bool {
        if let Some(earlier) = Task::take_result(&mut self.inheritance).flatten() {
            self.go_on_from(earlier);
        }
        if let Some(checksum) = Task::take_result(&mut self.saving) {
            self.saved_checksum = checksum;
            self.has_news |= checksum.is_none();
        }
        // A coordinator may end together with its job, so the last news does not wait, unless the store is failing.
        let is_urgent = self.ending_since.is_some() && self.has_news && self.saved_checksum.is_some();
        let is_free = self.inheritance.is_none() && self.saving.is_none();
        self.is_kept && is_free && (is_urgent || self.io.now() >= self.next_save)
    }

    fn go_on_from(&mut self, earlier: JobHistory) {
        let own = std::mem::replace(&mut self.history, earlier);
        self.history.reason_audience = self.history.reason_audience.max(own.reason_audience);
        members::take_over(&mut self.history, &own);
        for event in own.events {
            // No event before this leader's first error is one.
            let is_harmless =
                own.first_error.as_ref().is_none_or(|first| event.at_seconds < first.at_seconds);
            self.note(event, is_harmless);
        }
    }

    fn save(&mut self) {
        (self.next_save, self.has_news) = (self.io.now() + SAVE_INTERVAL, false);
        let (checksum, bytes) = self.history_store.encode(&self.history);
        if self.saved_checksum != Some(checksum) {
            let put = self.history_store.write(&self.io, self.term, bytes);
            self.saving = Some(Task::start(&self.io, |_| async move { put.await.ok().map(|_| checksum) }));
        }
    }
}

/// Reads what was saved of a job that has ended. One that is missing or damaged is empty.
pub(crate) fn recall(io: &Io, store_url: &str, record: &JobRecord) -> Task<Result<JobHistory, Error>> {
    let history_store = HistoryStore::of(store_url, record);
    Task::start(io, |io| async move { Ok(history_store.read(&io).await?.unwrap_or_default()) })
}

/// Adds a job's end. That is in the log, so no history has to be saved after it.
pub(crate) fn conclude(mut history: JobHistory, last: &JobStatus) -> JobHistory {
    let end =
        HistoryEvent { state: Some(last.state), reason: last.reason.clone(), ..events::moment_of(last) };
    events::add(&mut history, end, false);
    history.reason_audience = history.reason_audience.max(last.reason_audience);
    history
}
