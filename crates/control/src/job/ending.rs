//! From the last superstep, a failure or a cancellation to the job's end.
//!
//! ```text
//! stage the marker, check the input ─▶ Committed ─▶ publish ─▶ Published ─┐
//!                                      Stopping ─▶ executors stop ────────┴▶ delete staging, release ─▶ Ended
//! ```
//!
//! Invariant: a job that was ever committed ends only after its staging is gone. Each procedure may be
//! repeated from its start, which is how a new leader finishes what it finds begun.

use std::ops::ControlFlow;
use std::time::Duration;

use lockstep_protocol::{JobKey, JobState};
use lockstep_store::Error;

use super::status::Meter;
use super::{Context, LiveAttempt, failure, input};
use crate::io::{Io, Task};
use crate::ledger::{Commit, Fingerprint, JobEvent, JobRecord, Stage};
use crate::output::{Output, claim, commit};
use crate::{Tick, fingerprint};

/// How long a job that has nothing to publish waits for its output's store. Its claim then stays behind,
/// for the next job to find stale.
const RELEASE_PATIENCE: Duration = Duration::from_secs(75);

/// What must hold before the commit is logged. The marker is staged while members write their parts.
pub(super) struct Precommit {
    marker: Task<Result<String, Error>>,
    input: Option<Task<Result<(), Error>>>,
}

impl Precommit {
    pub fn start(io: &Io, record: &JobRecord, output: &Output) -> Precommit {
        Precommit {
            marker: Task::start(io, |io| commit::stage_marker(io, output.clone(), record.key)),
            input: record.spec.checkup.as_ref().map(|_| Task::start(io, |_| async { Ok(()) })),
        }
    }

    /// Breaks once the attempt no longer matters, with what to log if that is known yet.
    pub fn step(
        &mut self,
        io: &Io,
        store_url: &str,
        record: &JobRecord,
        attempt: &LiveAttempt,
        meter: &mut Meter,
    ) -> ControlFlow<Option<JobEvent>> {
        let parts = attempt.finished_parts();
        // Writing can take long, and the input may change meanwhile.
        if parts.is_some() {
            let check =
                |io| input::check_unchanged(io, store_url.to_owned(), record.started().listing.clone());
            self.input.get_or_insert_with(|| Task::start(io, check));
        }
        let marker = match (self.marker.poll(), self.input.as_mut().and_then(Task::poll)) {
            (Some(Err(error)), _) | (_, Some(Err(error))) => {
                return ControlFlow::Break(Some(failure(error.to_string())));
            }
            (Some(Ok(marker)), Some(Ok(()))) => Some(marker.clone()),
            _ => None,
        };
        // Durable parts need no worker, so no loss matters any more.
        let Some(parts) = parts else { return ControlFlow::Continue(()) };
        meter.show(JobState::Writing, None);
        meter.obstruct(self.marker.obstacle().or(self.input.as_ref().and_then(Task::obstacle)));
        ControlFlow::Break(marker.map(|marker| JobEvent::Committed(Commit { parts, marker })))
    }
}

#[derive(Default)]
pub(super) struct Ending {
    publication: Option<Task<Result<Fingerprint, Error>>>,
    release: Option<Task<()>>,
    stopping_since: Option<Tick>,
}

impl Ending {
    pub fn step(
        &mut self,
        io: &Io,
        output: &Output,
        record: &JobRecord,
        context: &Context,
        meter: &mut Meter,
    ) -> Option<JobEvent> {
        meter.show_ending(record);
        if let Some(commit) = record.commit.as_ref().filter(|_| record.stage == Stage::Committed) {
            let start = || Task::start(io, |io| publish(io, output.clone(), record.key, commit.clone()));
            let publication = self.publication.get_or_insert_with(start);
            let result = publication.poll().cloned();
            meter.show(JobState::Writing, None);
            meter.obstruct(publication.obstacle());
            let event = result?.map_or_else(|error| failure(error.to_string()), JobEvent::Published);
            meter.stop();
            return Some(event);
        }
        meter.stop();

        let was_committed = record.commit.is_some();
        let since = *self.stopping_since.get_or_insert(io.now());
        // An executor that is still writing would bring the staging folder back.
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

async fn publish(io: Io, output: Output, key: JobKey, commit: Commit) -> Result<Fingerprint, Error> {
    let parts = commit.parts.len() as u64;
    commit::publish(io.clone(), output.clone(), key, commit).await?;
    Ok(fingerprint::of_published(&io, &output, parts).await)
}

/// An output that refuses us may be the very reason why an uncommitted job fails.
async fn release(io: Io, output: Output, key: JobKey, must_succeed: bool) {
    let mut retries = io.retries();
    while let Err(error) = claim::release(&io, &output, key).await
        && must_succeed
    {
        retries.after(&error).await;
    }
}
