//! From the last superstep, a failure or a cancellation to the job's end.
//!
//! ```text
//! stage the marker, check the parts and the input ─▶ Committed ─▶ publish ─▶ Published ─┐
//!                                                    Stopping ─▶ executors stop ────────┴▶ delete staging, release ─▶ Ended
//! ```
//!
//! Invariant: a job that was ever committed ends only after its staging is gone, or else leaves its claim, which nobody
//! breaks without deleting that staging. Each procedure may be
//! repeated from its start, which is how a new leader finishes what it finds begun.

use std::ops::ControlFlow;
use std::time::Duration;

use lockstep_protocol::{JobKey, JobState};
use lockstep_store::{Error, Object};

use super::status::Meter;
use super::{Context, LiveAttempt, failure, input};
use crate::coordinator::Config;
use crate::io::{Io, Task};
use crate::ledger::{Commit, JobEvent, JobRecord, Stage};
use crate::output::claim::Claim;
use crate::output::commit::{Escape, Flaw};
use crate::output::{Output, claim, commit};
use crate::{Tick, fingerprint};

/// How long a job that has nothing to publish waits for its output's store. Its claim then stays behind,
/// for the next job to find stale.
const RELEASE_PATIENCE: Duration = Duration::from_secs(75);

/// How long a committed job tries to clean up while its storage refuses that.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(20);

/// What must hold before the commit is logged. The marker is staged while members write their parts.
pub(super) struct Precommit {
    output: Output,
    keeper: Task<Error>,
    marker: Task<Result<String, Error>>,
    staging: Option<Task<Result<Option<Flaw>, Error>>>,
    input: Option<Task<Result<(), Error>>>,
}

impl Precommit {
    pub fn start(io: &Io, config: &Config, record: &JobRecord, output: &Output) -> Precommit {
        let (claim, parent) = (Claim::new(config, &record.id), record.started().output_parent.clone());
        Precommit {
            output: output.clone(),
            keeper: Task::start(io, |io| claim::keep_staging(io, output.clone(), record.key, claim, parent)),
            staging: None,
            marker: Task::start(io, |io| commit::stage_marker(io, output.clone(), record.key)),
            input: record.spec.checkup.as_ref().map(|_| Task::start(io, |_| async { Ok(()) })),
        }
    }

    /// Breaks once the attempt no longer matters, with what to log if that is known yet.
    pub fn step(
        &mut self,
        io: &Io,
        config: &Config,
        record: &JobRecord,
        attempt: &mut LiveAttempt,
        meter: &mut Meter,
    ) -> ControlFlow<Option<JobEvent>> {
        if let Some(refusal) = self.keeper.poll() {
            return ControlFlow::Break(Some(failure(refusal.to_string())));
        }
        let parts = attempt.finished_parts();
        // Writing can take long, and the input may change meanwhile.
        if parts.is_some() {
            let check =
                |io| input::check_unchanged(io, config.store_url.clone(), record.started().listing.clone());
            self.input.get_or_insert_with(|| Task::start(io, check));
        }
        let (marker, is_input_checked) = match (self.marker.poll(), self.input.as_mut().and_then(Task::poll))
        {
            (Some(Err(error)), _) | (_, Some(Err(error))) => {
                return ControlFlow::Break(Some(failure(error.to_string())));
            }
            (marker, input) => (marker.cloned().and_then(Result::ok), input.is_some()),
        };
        // Durable parts need no worker, so no loss matters any more.
        let Some(parts) = parts else { return ControlFlow::Continue(()) };
        meter.show(JobState::Writing, None);
        meter.obstruct(self.marker.obstacle().or(self.input.as_ref().and_then(Task::obstacle)));
        let Some(marker) = marker else { return ControlFlow::Break(None) };
        let commit = Commit { parts, marker };
        let check = |io| commit::find_flaw(io, self.output.clone(), record.key, commit.clone());
        let staging = self.staging.get_or_insert_with(|| Task::start(io, check));
        let event = match staging.poll().cloned() {
            None => {
                meter.obstruct(staging.obstacle());
                None
            }
            Some(Err(error)) => Some(failure(error.to_string())),
            Some(Ok(None)) => is_input_checked.then_some(JobEvent::Committed(commit)),
            Some(Ok(Some(Flaw::NoMarker))) => {
                *self = Precommit::start(io, config, record, &self.output);
                None
            }
            Some(Ok(Some(Flaw::Part(path, why)))) => {
                attempt.reject_part(&path, why);
                None
            }
        };
        ControlFlow::Break(event)
    }
}

#[derive(Default)]
pub(super) struct Ending {
    publication: Option<Task<Result<Vec<Object>, Error>>>,
    escape: Escape,
    withdrawal: Option<Task<Result<(), Error>>>,
    release: Option<Task<()>>,
    stopping_since: Option<Tick>,
}

impl Ending {
    /// Whether the job can be cancelled although it is committed.
    pub fn is_stuck(&self) -> bool {
        self.escape.is_open()
    }

    pub fn step(
        &mut self,
        io: &Io,
        output: &Output,
        record: &JobRecord,
        is_cancelled: bool,
        context: &Context,
        meter: &mut Meter,
    ) -> Option<JobEvent> {
        meter.show_ending(record);
        if let Some(commit) = record.commit.as_ref().filter(|_| record.stage == Stage::Committed) {
            if is_cancelled && self.is_stuck() {
                return Some(JobEvent::Stopping { state: JobState::Cancelled, reason: None });
            }
            let (output, escape) = (output.clone(), self.escape.clone());
            let start =
                || Task::start(io, |io| commit::publish(io, output, record.key, commit.clone(), escape));
            let publication = self.publication.get_or_insert_with(start);
            let result =
                publication.poll().map(|it| it.as_deref().map(fingerprint::of).map_err(Error::to_string));
            meter.show(JobState::Writing, None);
            meter.obstruct(publication.obstacle());
            let event = result?.map_or_else(failure, JobEvent::Published);
            meter.stop();
            return Some(event);
        }
        meter.stop();

        let was_committed = record.commit.is_some();
        if was_committed && matches!(record.stage, Stage::Stopping { state: JobState::Cancelled, .. }) {
            let start = || Task::start(io, |io| commit::withdraw(io, output.clone(), record.key));
            let withdrawal = self.withdrawal.get_or_insert_with(start);
            let outcome = withdrawal.poll().cloned();
            meter.obstruct(withdrawal.obstacle());
            if let Err(error) = outcome? {
                return Some(failure(error.to_string()));
            }
        }
        let since = *self.stopping_since.get_or_insert(io.now());
        // An executor that is still writing could leave files in a bucket after the deletion.
        let may_be_writing = !was_committed && context.membership.anyone_works_on(record.key);
        if self.release.is_none() && may_be_writing && !io.has_reached(since + context.config.failure_timeout)
        {
            return None;
        }
        let start = || Task::start(io, |io| release(io, output.clone(), record.key, was_committed));
        let release = self.release.get_or_insert_with(start);
        let is_over =
            release.poll().is_some() || (!was_committed && io.has_reached(since + RELEASE_PATIENCE));
        meter.obstruct(release.obstacle());
        is_over.then_some(JobEvent::Ended)
    }
}

/// An output that refuses us may be the very reason why an uncommitted job fails.
async fn release(io: Io, output: Output, key: JobKey, was_committed: bool) {
    let (mut retries, mut deadline) = (io.retries(), None);
    while let Err(error) = claim::release(&io, &output, key).await {
        if !was_committed || io.now() > *deadline.get_or_insert(io.now() + REFUSAL_PATIENCE) {
            return tracing::warn!("leaving the claim on the output behind: {error}");
        }
        retries.after(&error).await;
    }
}
