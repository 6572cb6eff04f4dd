//! From the last superstep, a failure or a cancellation to the job's end.
//!
//! ```text
//!                 the next attempt ◀─ Retracted ◀─ empty the output ◀─ Retracting
//!                                                                        ▲ a part is lost before the marker's first try
//! check the parts and the input ─▶ Committed ─▶ publish ─▶ Verified ─────┴▶ _SUCCESS ─▶ Published ─┐
//!                                  Stopping ─▶ executors stop ─────────────────────────────────────┴▶ settle ─▶ Ended
//! ```
//!
//! Invariant: a job ends only after a listing has shown its output as the log demands and its staging is gone, or else after the
//! log has recorded it as unsettled. It then leaves its claim, which nobody breaks without deleting that staging. Each procedure
//! may be repeated from its start, which is how a new leader finishes what it finds begun.

mod blockage;
mod input_check;
mod precommit;
mod receipt_check;

use std::time::Duration;

use lockstep_protocol::{JobState, abridged};
use lockstep_store::Error;

pub(super) use self::blockage::Blockage;
use self::blockage::{YIELD_TIMEOUT, is_in_the_way};
pub(super) use self::precommit::Precommit;
pub(super) use self::receipt_check::ReceiptCheck;
use super::status::Meter;
use crate::Tick;
use crate::io::{Io, Task};
use crate::job::context::Context;
use crate::ledger::{Commit, JobEvent, JobRecord, Remains, Retraction, Stage, Waited};
use crate::output::marker::{Creation, Marker};
use crate::output::patience::{self, Patience};
use crate::output::publication::{Escape, Publication, Setback};
use crate::output::receipt::Receipt;
use crate::output::retraction::{self, RetractionCause};
use crate::output::settlement::Settlement;
use crate::output::tenure::{MOST_COMMITS, Tenure};
use crate::output::{commit, late_files};

/// How long a job that has nothing to publish waits for its output's store. It then ends unsettled.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(75);

/// How long a committed job tries to clean up while its storage refuses that.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(20);

/// Coordinators take turns at a job that is refused, so the log learns in such steps how long that has lasted.
const LOGGED_REFUSAL_STEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Ending {
    /// It gives the next events of a committed job in this stage.
    publication: Option<(Stage, Task<Vec<JobEvent>>)>,
    /// The markers that this leader has set out to publish.
    markers: Vec<String>,
    committed_since: Option<Tick>,
    escape: Escape,
    patience: Patience,
    gives_up: bool,
    /// It gives the next event of a job that is stopping or published, as this stage says.
    settlement: Option<(Stage, Task<JobEvent>)>,
    stopping_since: Option<Tick>,
    late_file_removal: Option<Task<()>>,
}

impl Ending {
    /// Whether the job can be cancelled although it is committed.
    pub fn is_stuck(&self) -> bool {
        self.escape.is_open()
    }

    /// Whether its storage has refused it for so long that a cancellation makes it give up, and fail.
    pub fn is_overdue(&self) -> bool {
        self.publication.is_some() && !self.gives_up && self.patience.is_overdue()
    }

    /// Returns what is to take the place of the `logged`, if anything.
    fn news_of_refusals(&self, logged: Waited) -> Option<JobEvent> {
        let refused_for = self.patience.refused_for()?.min(patience::TIMEOUT + LOGGED_REFUSAL_STEP);
        let is_due = refused_for.abs_diff(Duration::from_millis(logged.refusal_ms)) >= LOGGED_REFUSAL_STEP;
        is_due.then_some(JobEvent::Waited(Waited { refusal_ms: refused_for.as_millis() as u64, ..logged }))
    }

    /// This is called in every step, since late files come between a retraction and whatever follows it.
    pub fn remove_late_files(&mut self, record: &JobRecord, &Context { io, config, .. }: &Context) {
        if record.stage != Stage::Active || record.retractions == 0 {
            self.late_file_removal = None;
        } else if let Some(removal) = &mut self.late_file_removal {
            removal.poll();
        } else {
            let tenure = Some(Tenure::of(config, record)).filter(Tenure::expects_late_files);
            self.late_file_removal = tenure.map(|it| Task::start(io, |io| late_files::keep_removing(io, it)));
        }
    }

    pub fn step(
        &mut self,
        record: &JobRecord,
        is_cancelled: bool,
        context: &Context,
        meter: &mut Meter,
    ) -> Vec<JobEvent> {
        meter.show_ending(record);
        match record.may_compute() {
            true => self.step_publication(record, is_cancelled, context, meter),
            false => Vec::from_iter(self.step_settlement(record, context, meter)),
        }
    }

    fn step_publication(
        &mut self,
        record: &JobRecord,
        is_cancelled: bool,
        context @ &Context { io, .. }: &Context,
        meter: &mut Meter,
    ) -> Vec<JobEvent> {
        if is_cancelled && self.is_stuck() && record.stage == Stage::Committed {
            return vec![JobEvent::Stopping { state: JobState::Cancelled, reason: None }];
        }
        self.gives_up = context.gives_up(record);
        if self.gives_up || (is_cancelled && self.is_overdue()) {
            self.patience.end();
        }
        if let Some(reason) = &record.spoilt_by {
            return vec![JobEvent::failure(reason.clone())];
        }
        let waited = record.attempt.as_ref().map(|it| it.waited).unwrap_or_default();
        let is_first_try = self.markers.is_empty();
        let marker = &record.commit.as_ref().expect("the job is committed").marker;
        if self.markers.last() != Some(marker) {
            self.markers.push(marker.clone());
            self.publication = None;
        }
        let may_replace_marker = self.markers.len() < MOST_COMMITS as usize;
        // A leader logs `Verified` only before its first try of a marker, or together with a new one.
        let creation = match self.publication.take_if(|(stage, _)| *stage != record.stage) {
            Some(_) => Creation::Untried,
            None => Creation::InDoubt,
        };
        let (_, publication) = self.publication.get_or_insert_with(|| {
            self.patience = match is_first_try && !self.gives_up {
                true => Patience::after(Duration::from_millis(waited.refusal_ms)),
                false => Patience::new(!self.gives_up),
            };
            let tenure = Tenure::of(context.config, record).with_patience(&self.patience);
            let escape = self.escape.clone();
            (record.stage.clone(), start_publishing(io, tenure, record, escape, creation, may_replace_marker))
        });
        let events = publication.poll().cloned();
        meter.show(JobState::Writing, None);
        meter.obstruct(publication.obstacle());
        let since = *self.committed_since.get_or_insert(io.now());
        events.unwrap_or_else(|| {
            let yields = is_in_the_way(context)
                && !record.members().is_empty()
                && io.has_reached(since + YIELD_TIMEOUT);
            Vec::from_iter(yields.then_some(JobEvent::Yielded).or_else(|| self.news_of_refusals(waited)))
        })
    }

    fn step_settlement(
        &mut self,
        record: &JobRecord,
        context @ &Context { io, .. }: &Context,
        meter: &mut Meter,
    ) -> Option<JobEvent> {
        self.publication = None;

        if record.is_unsettled {
            self.settlement = None;
            return Some(JobEvent::Ended);
        }
        let is_committed = record.commit.is_some();
        let since = *self.stopping_since.get_or_insert(io.now());
        // An executor that is still writing could leave files in a bucket after the deletion.
        let may_be_writing = !is_committed && context.membership.anyone_works_on(record.key);
        if self.settlement.is_none()
            && may_be_writing
            && !io.has_reached(since + context.config.failure_timeout)
        {
            return None;
        }
        self.settlement.take_if(|(stage, _)| *stage != record.stage);
        let start = || (record.stage.clone(), Task::start(io, |io| settle(io, record.remains(), since)));
        let (_, settlement) = self.settlement.get_or_insert_with(start);
        let event = settlement.poll().cloned();
        meter.obstruct(settlement.obstacle());
        event.or_else(|| {
            (!is_committed && io.has_reached(since + RELEASE_TIMEOUT)).then_some(JobEvent::Unsettled)
        })
    }
}

fn start_publishing(
    io: &Io,
    tenure: Tenure,
    record: &JobRecord,
    escape: Escape,
    creation: Creation,
    may_replace_marker: bool,
) -> Task<Vec<JobEvent>> {
    let (commit, stage) = (record.commit.clone().expect("the job is committed"), record.stage.clone());
    let receipt = Receipt::new(record, &commit.parts, &record.tally.status);
    Task::start(io, |io| async move {
        let overcome = async |setback| match setback {
            Setback::Failure(error) => Err(error),
            Setback::NoMarker(_) if may_replace_marker => {
                commit::replace_marker(&io, &tenure, commit.clone(), &receipt).await.map(JobEvent::Committed)
            }
            Setback::Loss(loss) if !tenure.is_last_commit() => {
                retraction::plan(&io, &tenure, &commit, RetractionCause::Loss(loss))
                    .await
                    .map(JobEvent::Retracting)
            }
            Setback::Loss(loss) | Setback::NoMarker(loss) => Err(tenure.output.incomplete(&loss)),
        };
        let failure = |error: Error| JobEvent::failure(error.to_string());
        let event = match stage {
            Stage::Retracting(retraction) => retract(&io, &tenure, &commit, retraction).await,
            Stage::Verified(parts) => {
                let mut marker = Marker::new(&io, &tenure, &commit, parts, creation);
                let setback = match marker.create().await {
                    Ok(event) => return vec![event],
                    Err(setback) => setback,
                };
                if let Some(published) = marker.fence().await {
                    return vec![published];
                }
                let setback = match setback {
                    Setback::Loss(loss) if marker.may_have_stood() => tenure.output.incomplete(&loss).into(),
                    setback => setback,
                };
                match overcome(setback).await {
                    // The parts stay verified, so that the new marker does not lead back to publishing them.
                    Ok(new_marker @ JobEvent::Committed(_)) => {
                        return vec![new_marker, JobEvent::Verified(parts)];
                    }
                    // What has stood in the way may be the marker itself, which a bucket has finished late.
                    Err(error) => match marker.find_whole().await {
                        None if marker.may_have_stood() => Ok(JobEvent::Spoilt(abridged(error.to_string()))),
                        published => published.ok_or(error),
                    },
                    retracting => retracting,
                }
            }
            _ => {
                let publish = async {
                    late_files::fence(&io, &tenure).await?;
                    Publication::new(&io, &tenure, &commit, escape).complete().await
                };
                match publish.await {
                    Ok(parts) => Ok(JobEvent::Verified(parts)),
                    Err(Setback::Failure(error)) => {
                        commit::find_twins(&io, &tenure, &commit).await.map(JobEvent::Committed).ok_or(error)
                    }
                    Err(setback) => overcome(setback).await,
                }
            }
        };
        vec![event.unwrap_or_else(failure)]
    })
}

async fn retract(
    io: &Io,
    tenure: &Tenure,
    commit: &Commit,
    retraction: Retraction,
) -> Result<JobEvent, Error> {
    if retraction::carry_out(io, tenure, commit, &retraction).await? {
        return Ok(JobEvent::Retracted);
    }
    retraction::plan(io, tenure, commit, RetractionCause::Unfinished(retraction))
        .await
        .map(JobEvent::Retracting)
}

/// Returns the next event of a job whose end has been decided `since` that time.
async fn settle(io: Io, remains: Remains, since: Tick) -> JobEvent {
    let is_committed = remains.commit.is_some();
    let is_cancelled_late = is_committed && remains.state == JobState::Cancelled;
    let settlement = Settlement::new(&io, remains);
    // An output that refuses us may be the very reason why an uncommitted job fails.
    let is_final = |error: &Error| match error {
        Error::Unavailable(_) => error.is_misplaced(),
        _ => !is_committed || io.now() > since + REFUSAL_TIMEOUT,
    };
    let failure = |error| JobEvent::failure(settlement.output().incomplete(&error).to_string());
    let outcome = match io.retry_unless(is_final, || settlement.withdraw()).await {
        // A deposed leader may have the rights that this one lacks, so the job is cancelled only if its output is empty for good.
        Err(error) if is_cancelled_late && !error.is_misplaced() => return failure(error),
        Ok(left) if is_cancelled_late && !left.is_empty() => {
            return failure(Error::refused(format!(
                "{} was published before the cancellation",
                left[0].path
            )));
        }
        Err(error) => Err(error),
        Ok(_) => io.retry_unless(is_final, || settlement.release()).await,
    };
    if let Err(error) = &outcome {
        tracing::warn!("the job's files in and beside its output will be removed later: {error}");
    }
    if outcome.is_ok() && !settlement.expects_more() { JobEvent::Ended } else { JobEvent::Unsettled }
}
