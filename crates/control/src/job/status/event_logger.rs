//! A job's life in the leader's log lines, of which there are a few for each attempt however long or wide it is.
//!
//! Each has an `event` to filter by. The job, the attempt and the superstep come from the [`span`] around it.

use std::time::Duration;

use lockstep_protocol::{Attempt, CheckpointId, JobState, JobStatus};
use tracing::Span;

use crate::Tick;
use crate::ledger::JobRecord;

/// Checkpoints that follow a line about one sooner than this show only at the debug level.
const CHECKPOINT_LINE_GAP: Duration = Duration::from_secs(10);

/// The attempt's own line counts them all.
const MOST_LOSSES_NAMED: usize = 10;

/// It is of the highest level, so that no filter strips a warning of it.
pub(crate) fn span(status: &JobStatus) -> Span {
    let attempt = status.attempt.max(Attempt(1)).0;
    tracing::error_span!("job", job = %status.job, attempt, superstep = status.superstep)
}

pub(crate) struct EventLogger {
    state: JobState,
    checkpoint: Option<CheckpointId>,
    next_checkpoint_line: Tick,
}

impl EventLogger {
    pub fn new(record: &JobRecord, is_inherited: bool) -> EventLogger {
        let _span = span(&record.tally.status).entered();
        match is_inherited {
            true => tracing::info!(event = "inherited", "the job is taken over from an earlier leader"),
            false => tracing::info!(event = "submitted", "{} is submitted", record.spec.program.name),
        }
        let checkpoint = record.newest_checkpoint();
        EventLogger { state: JobState::Queued, checkpoint, next_checkpoint_line: Tick::default() }
    }

    /// Logs the start of an attempt. Call this only for an attempt that this leader has logged.
    pub fn log_attempt(&mut self, record: &JobRecord) {
        let Some(logged) = &record.attempt else { return };
        self.next_checkpoint_line = Tick::default();
        let (attempt, workers) = (record.shown_attempt(logged.plan.attempt).0, logged.members.len());
        let restored = record.tally.status.shown_superstep(logged.plan.first_superstep());
        if let (Some(superstep), Some(reason)) = (record.moved_at(), &logged.reason) {
            return tracing::info!(
                event = "move",
                attempt,
                superstep,
                "partitions move, and the job goes on with {workers} workers, because {reason}"
            );
        }
        if let Some(reason) = &logged.reason {
            let (attempt, superstep) = (attempt - 1, logged.superstep_before);
            for worker in logged.lost.iter().take(MOST_LOSSES_NAMED) {
                tracing::info!(
                    event = "worker_lost",
                    attempt,
                    superstep,
                    worker,
                    "the job goes on without {worker}"
                );
            }
            tracing::info!(
                event = "rollback",
                attempt,
                superstep,
                "back to superstep {restored}, because {reason}"
            );
        }
        tracing::info!(
            event = "attempt",
            attempt,
            superstep = restored,
            "attempt {attempt} begins on {workers} workers"
        );
    }

    pub fn log_checkpoint(&mut self, now: Tick, record: &JobRecord) {
        let Some(id) = record.newest_checkpoint().filter(|&id| Some(id) > self.checkpoint) else { return };
        self.checkpoint = Some(id);
        let (attempt, superstep) = (record.shown_attempt(id.attempt).0, id.superstep);
        if now < self.next_checkpoint_line {
            return tracing::debug!(event = "checkpoint", attempt, superstep, "a checkpoint is complete");
        }
        self.next_checkpoint_line = now + CHECKPOINT_LINE_GAP;
        tracing::info!(event = "checkpoint", attempt, superstep, "a checkpoint is complete");
    }

    pub fn log_state(&mut self, state: JobState, reason: Option<&String>) {
        if std::mem::replace(&mut self.state, state) == state {
            return;
        }
        let event = state.name();
        let reason = reason.map_or(String::new(), |reason| format!(": {reason}"));
        match state {
            JobState::Paused => tracing::warn!(event, "the job is paused{reason}"),
            _ => tracing::info!(event, "the job is {event}{reason}"),
        }
    }
}
