//! From the last superstep, a failure or a cancellation to the job's end.
//!
//! ```text
//!                      the next attempt ◀─ Retracted ◀─ empty the output ◀─ Retracting
//!                                                                             ▲ a part is lost
//! stage the marker, check the parts and the input ─▶ Committed ─▶ publish ────┴▶ Published ─┐
//!                                                    Stopping ─▶ executors stop ────────────┴▶ delete staging, release ─▶ Ended
//! ```
//!
//! Invariant: a job that was ever committed ends only after its staging is gone, or else leaves its claim, which nobody
//! breaks without deleting that staging. Each procedure may be
//! repeated from its start, which is how a new leader finishes what it finds begun.

use std::ops::ControlFlow;
use std::time::Duration;

use lockstep_protocol::{JobKey, JobState};
use lockstep_store::Error;

use super::status::Meter;
use super::{Context, LiveAttempt, ends_in_failure, failure, input};
use crate::coordinator::Config;
use crate::io::{Io, Task};
use crate::ledger::{Commit, Fingerprint, JobEvent, JobRecord, Retraction, Stage};
use crate::output::claim::Tenure;
use crate::output::commit::{Escape, Flaw, Setback};
use crate::output::receipt::{self, Receipt};
use crate::output::retraction::{self, Cause};
use crate::output::{Output, claim, commit};
use crate::{Tick, fingerprint};

/// How long a job that has nothing to publish waits for its output's store. Its claim then stays behind,
/// for the next job to find stale.
const RELEASE_PATIENCE: Duration = Duration::from_secs(75);

/// How long a committed job tries to clean up while its storage refuses that.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(20);

/// How long a committed job keeps its workers from other jobs while its output holds it up.
const YIELD_PATIENCE: Duration = Duration::from_secs(60);

/// Storage that has lost parts of so many outputs of one job will not keep the next.
const MOST_COMMITS: u32 = 5;

/// How long the search for a job's receipt bears refusals, which may be the very reason why the job fails.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(10);

/// What must hold before the commit is logged. The folder is checked while members write their parts.
pub(super) struct Precommit {
    output: Output,
    keeper: Task<Error>,
    /// It gives a commit that the log has lost, if that has begun to fill the folder.
    folder: Task<Result<Option<Commit>, Error>>,
    staging: Option<Task<Result<Result<Commit, Flaw>, Error>>>,
    input: Option<Task<Result<(), Error>>>,
}

impl Precommit {
    pub fn start(io: &Io, config: &Config, record: &JobRecord, output: &Output) -> Precommit {
        Precommit {
            output: output.clone(),
            keeper: Task::start(io, |io| claim::keep_staging(io, Tenure::of(config, record, output))),
            staging: None,
            folder: Task::start(io, |io| commit::check_still_free(io, Tenure::of(config, record, output))),
            input: record.spec.checkup.as_ref().map(|_| Task::start(io, |_| async { Ok(()) })),
        }
    }

    /// Whether the job must fail for what has become of its output.
    pub fn is_refused_its_output(&mut self) -> bool {
        self.keeper.poll().is_some()
            || matches!(self.folder.poll(), Some(Err(_)))
            || matches!(self.staging.as_mut().and_then(Task::poll), Some(Err(_)))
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
            let check = |io| input::Original::of(config, record).check_unchanged(io);
            self.input.get_or_insert_with(|| Task::start(io, check));
        }
        let (is_folder_checked, is_input_checked) =
            match (self.folder.poll(), self.input.as_mut().and_then(Task::poll)) {
                (Some(Err(error)), _) | (_, Some(Err(error))) => {
                    return ControlFlow::Break(Some(failure(error.to_string())));
                }
                (folder, input) => (folder.is_some(), input.is_some()),
            };
        // Durable parts need no worker, so no loss matters any more.
        let Some(parts) = parts else { return ControlFlow::Continue(()) };
        meter.show(JobState::Writing, None);
        meter.make_up_for_takeover(record, attempt);
        meter.obstruct(self.folder.obstacle().or(self.input.as_ref().and_then(Task::obstacle)));
        if !is_folder_checked {
            return ControlFlow::Break(None);
        }
        if let Some(Ok(Some(lost))) = self.folder.poll() {
            return ControlFlow::Break(is_input_checked.then(|| JobEvent::Committed(lost.clone())));
        }
        let staging = self.staging.get_or_insert_with(|| {
            let receipt = Receipt::new(record, &parts, meter.counters());
            Task::start(io, |io| commit::prepare(io, self.output.clone(), receipt, parts))
        });
        let event = match staging.poll().cloned() {
            None => {
                meter.obstruct(staging.obstacle());
                None
            }
            Some(Err(error)) => Some(failure(error.to_string())),
            Some(Ok(Ok(commit))) => is_input_checked.then_some(JobEvent::Committed(commit)),
            Some(Ok(Err(Flaw::NoMarker))) => {
                *self = Precommit::start(io, config, record, &self.output);
                None
            }
            Some(Ok(Err(Flaw::Part(path, why)))) => {
                attempt.reject_part(&path, why);
                None
            }
        };
        ControlFlow::Break(event)
    }
}

/// Looks whether a job has been done although its log does not say so.
pub(super) struct Recognition {
    search: Task<Option<(Receipt, Fingerprint)>>,
    /// The search holds only for the log's commit and stage at its start, since this leader may then take files away.
    premise: (Option<Commit>, bool),
    failing_since: Option<Tick>,
}

/// How that may have come about.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Suspicion {
    /// The job is inherited, and the log may have lost the entries of its end.
    LostEntries,
    /// The job is about to fail for what it finds in its output, which a cluster on a copy of the store may have finished.
    /// That counts only if it has read the very files that this job has.
    Copy,
}

impl Recognition {
    pub fn start(io: &Io, record: &JobRecord, output: &Output, suspicion: Suspicion) -> Recognition {
        let input = (suspicion == Suspicion::Copy).then(|| record.started().input);
        let premise = (record.commit.clone(), matches!(record.stage, Stage::Retracting(_)));
        let (commit, is_retracting) = premise.clone();
        let landmark = output.landmark(record);
        let (output, key, retracted) = (output.clone(), record.key, record.retracted_files.clone());
        let search = Task::start(io, |io| async move {
            let (mut retries, mut refused_since) = (io.retries(), None);
            loop {
                let find = receipt::find(&io, &output, key, commit.clone(), is_retracting, &retracted);
                let error = match receipt::unless_out_of_sight(&io, &output, landmark.as_ref(), find).await {
                    Ok(found) => return found.filter(|(it, _)| input.is_none() || it.input == input),
                    Err(error) => error,
                };
                let is_outage = matches!(error, Error::Unavailable(_));
                refused_since = refused_since.or(Some(io.now())).filter(|_| !is_outage);
                let is_final = |since| suspicion == Suspicion::Copy || io.now() > since + RECEIPT_PATIENCE;
                if refused_since.is_some_and(is_final) {
                    return None;
                }
                retries.after(&error).await;
            }
        });
        let failing_since = (suspicion == Suspicion::Copy).then(|| io.now());
        Recognition { search, premise, failing_since }
    }

    pub fn is_outdated(&self, record: &JobRecord) -> bool {
        let (commit, is_retracting) = &self.premise;
        !record.may_compute()
            || record.commit.as_ref().map(|it| &it.marker) != commit.as_ref().map(|it| &it.marker)
            || matches!(record.stage, Stage::Retracting(_)) != *is_retracting
    }

    /// Such a job finds its folder taken, or its input gone. So its failure waits for a search that begins after it,
    /// since an earlier one may have been refused, or have looked into a bare mount point.
    pub fn overrule(
        &mut self,
        io: &Io,
        record: &JobRecord,
        output: &Output,
        events: &mut Vec<JobEvent>,
        meter: &mut Meter,
    ) {
        let fails = ends_in_failure(events);
        if fails && self.failing_since.is_none() && !matches!(self.search.poll(), Some(Some(_))) {
            *self = Recognition::start(io, record, output, Suspicion::LostEntries);
        }
        // A checkup has a time limit to keep.
        let patience = if record.spec.checkup.is_some() { RECEIPT_PATIENCE } else { commit::PATIENCE };
        let since = fails.then(|| *self.failing_since.get_or_insert(io.now()));
        match self.search.poll() {
            Some(Some((receipt, files))) => {
                meter.show_receipt(receipt);
                *events = vec![JobEvent::Published(*files)];
            }
            None if since.is_some_and(|since| !io.has_reached(since + patience)) => {
                // A standby that took over because of this wait would begin it anew.
                if let Some(JobEvent::Stopping { reason: Some(reason), .. }) = events.last() {
                    let explain = |obstacle| format!("{obstacle}; unless it is done, it will fail: {reason}");
                    meter.show_obstacle(self.search.obstacle().map(explain));
                }
                events.clear();
            }
            _ => {}
        }
    }
}

#[derive(Default)]
pub(super) struct Ending {
    /// It gives the next event of a committed job in this stage.
    publication: Option<(Stage, Task<Result<JobEvent, Error>>)>,
    /// The markers that this leader has set out to publish.
    markers: Vec<String>,
    committed_since: Option<Tick>,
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
        if record.may_compute() {
            if is_cancelled && self.is_stuck() {
                return Some(JobEvent::Stopping { state: JobState::Cancelled, reason: None });
            }
            let marker = &record.commit.as_ref().expect("the job is committed").marker;
            if self.markers.last() != Some(marker) {
                self.markers.push(marker.clone());
                self.publication = None;
            }
            let may_replace_marker = self.markers.len() < MOST_COMMITS as usize;
            self.publication.take_if(|(stage, _)| *stage != record.stage);
            let (_, publication) = self.publication.get_or_insert_with(|| {
                let tenure = Tenure::of(context.config, record, output);
                (
                    record.stage.clone(),
                    start_publishing(io, tenure, record, self.escape.clone(), may_replace_marker),
                )
            });
            let result = publication.poll().cloned();
            meter.show(JobState::Writing, None);
            meter.obstruct(publication.obstacle());
            let since = *self.committed_since.get_or_insert(io.now());
            let Some(result) = result else {
                let is_in_the_way = context.has_several_jobs && !record.seats().is_empty();
                return (is_in_the_way && io.has_reached(since + YIELD_PATIENCE))
                    .then_some(JobEvent::Yielded);
            };
            return Some(result.unwrap_or_else(|error| failure(error.to_string())));
        }
        self.publication = None;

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

fn start_publishing(
    io: &Io,
    tenure: Tenure,
    record: &JobRecord,
    escape: Escape,
    may_replace_marker: bool,
) -> Task<Result<JobEvent, Error>> {
    let (commit, stage) = (record.commit.clone().expect("the job is committed"), record.stage.clone());
    let is_last_commit = record.retractions + 1 >= MOST_COMMITS;
    let receipt = Receipt::new(record, &commit.parts, &record.tally.status);
    Task::start(io, |io| async move {
        if let Stage::Retracting(retraction @ Retraction { is_final: true, .. }) = &stage {
            if let Err(error) = retraction::carry_out_final(&io, &tenure, &commit, retraction).await {
                tracing::warn!("the job's marker may stay in its output: {error}");
            }
            return Ok(failure(retraction.reason.clone()));
        }
        let is_retracting = matches!(stage, Stage::Retracting(_));
        let advance = async {
            let cause = match stage {
                Stage::Retracting(retraction) => {
                    if retraction::carry_out(&io, &tenure, &commit, &retraction).await? {
                        return Ok(JobEvent::Retracted);
                    }
                    Cause::Unfinished(retraction)
                }
                _ => match commit::publish(&io, &tenure, &commit, escape).await {
                    Ok(files) => return Ok(JobEvent::Published(fingerprint::of(&files))),
                    Err(Setback::Failure(error)) => return Err(error),
                    Err(Setback::NoMarker(_)) if may_replace_marker => {
                        return commit::replace_marker(&io, &tenure, commit.clone(), &receipt)
                            .await
                            .map(JobEvent::Committed);
                    }
                    Err(Setback::Loss(loss)) if !is_last_commit => Cause::Loss(loss),
                    Err(Setback::Loss(loss) | Setback::NoMarker(loss)) => {
                        return Err(commit::incomplete(&tenure.output, &loss));
                    }
                },
            };
            retraction::plan(&io, &tenure, &commit, cause).await.map(JobEvent::Retracting)
        };
        let error = match advance.await {
            Ok(event) => return Ok(event),
            Err(error) => error,
        };
        retraction::settle_marker(&io, &tenure, &commit, &receipt, is_retracting, &error).await.ok_or(error)
    })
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
