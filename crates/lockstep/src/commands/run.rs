//! `run`: one job on a local cluster that lasts as long as the job.
//!
//! A client's calls can block for as long as there is no coordinator, so they are made on other threads,
//! and the main one is always free to hear Ctrl-C.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lockstep_node::{Client, Error, PageLink, Submission, Submitted};
use lockstep_protocol::{JobId, JobRef, JobState, JobStatus, OptionValue, Refusal};
use lockstep_store::real_url;

use crate::args::{Choice, PolicyArgs, ResourceArgs, RunArgs, UsageError};
use crate::commands::{job, sizing};
use crate::display::{self, Progress};
use crate::local::expiry::{self, Expiry};
use crate::local::{self, Alarm, ClusterPlan, LocalCluster};

/// How long a job is given to acknowledge its cancellation before the cluster is stopped regardless.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

pub fn run(args: RunArgs<impl Choice>) -> Result<()> {
    let submission = args.job.to_submission()?;
    check_apart(&submission.spec.output, args.report.as_deref(), &args.resources)?;
    let status = run_locally(submission, args.store, args.resources, &args.policy)?;
    job::conclude(&status, args.report.as_deref())
}

/// Refuses to let the command write its own files into the job's output.
pub fn check_apart(output_url: &str, report: Option<&Path>, resources: &ResourceArgs) -> Result<()> {
    report.map(job::check_replaceable).transpose().map_err(|error| UsageError(error.to_string()))?;
    let output = real_url(output_url)?;
    for (option, path) in [("--report", report), ("--scratch", resources.scratch.as_deref())] {
        if let Some(path) = path
            && Path::new(&real_url(&path.to_string_lossy())?).starts_with(&output)
        {
            let path = path.display();
            let reason =
                format!("{option} {path} lies in the output, which holds only the result; put it elsewhere");
            return Err(UsageError(reason).into());
        }
    }
    Ok(())
}

/// Returns the job's last status, once the cluster is gone.
pub fn run_locally(
    mut submission: Submission,
    store_url: Option<String>,
    resources: ResourceArgs,
    policy: &PolicyArgs,
) -> Result<JobStatus> {
    let spec = &mut submission.spec;
    let is_sized_by_machine = spec.workers.is_none();
    // An open job resumes as soon as the workers are there, and on no more than it had, so those must have the whole machine.
    let earlier = || lockstep_node::workers_of_open_job(store_url.as_ref()?, submission.id.as_ref()?);
    // Fewer workers have the whole machine too, unless the user has fixed their size.
    let is_flexible = resources.threads.is_none() && resources.memory_bytes.is_none();
    let for_input = || is_flexible.then(|| sizing::workers_for(&spec.input)).flatten();
    let fitting = || {
        local::workers_that_fit(&resources)
            .min(earlier().or_else(for_input).unwrap_or(u32::MAX))
            .max(spec.min_workers.unwrap_or(1))
    };
    let workers = *spec.workers.insert(spec.workers.unwrap_or_else(fitting));
    // A lasting store may have other jobs, and another leader.
    let only_job = store_url.is_some().then(|| submission.id.clone().unwrap_or_else(Submission::new_id));
    let coordinator_options = policy.to_words();
    let (resumable, scratch) = (store_url.clone().zip(submission.id.clone()), resources.scratch.clone());
    let plan = ClusterPlan {
        store_url,
        workers,
        resources,
        coordinator_options,
        only_job,
        is_resumable: resumable.is_some(),
        quiet: true,
    };
    let status = Runner { is_sized_by_machine, ..Runner::start(plan)? }.run(submission);
    // A command that was refused counts as failed too, although its job may be open. Only the log dates an end.
    if let (Some((store_url, job)), Some(scratch), Some(_)) = (resumable, scratch, status.ended_unix_seconds)
    {
        lockstep_node::remove_state_of_run(scratch, &store_url, &job);
    }
    Ok(status)
}

/// The number of workers is part of what a job is. If the machine chose it, the same command may have chosen another
/// when it submitted the job, and that one holds.
fn submit_with_earlier_workers(client: &mut Client, mut submission: Submission) -> Result<Submitted> {
    let refusal = match job::submit_to_follow(client, submission.clone()) {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Declined(Refusal::IdTaken, _))) => error,
        outcome => return outcome,
    };
    let Some(Ok(earlier)) = submission.id.as_ref().map(|id| client.status(id)) else { return Err(refusal) };
    let (job, spec) = (&earlier.job, &mut submission.spec);
    let (fitting, workers) = match (spec.workers, earlier.options.get("workers")) {
        (Some(fitting), Some(&Some(OptionValue::Count(workers)))) if workers != u64::from(fitting) => {
            (fitting, workers as u32)
        }
        _ => return Err(refusal),
    };
    let least = if earlier.state == JobState::Queued { workers } else { workers.div_ceil(2) };
    // The machine is divided among too many only if the log could not be read beforehand.
    if !earlier.state.has_ended() && !(spec.min_workers.unwrap_or(least)..workers).contains(&fitting) {
        bail!(
            "job {job} has {workers} workers, and this machine fits {fitting}; to resume it, add --workers {workers}"
        );
    }
    spec.workers = Some(workers);
    let submitted = job::submit_to_follow(client, submission)?;
    if !earlier.state.has_ended() {
        display::note(format_args!(
            "Job {job} has {workers} workers, and this machine is divided among {fitting}. If that leaves it short of \
             memory, stop this command with SIGTERM and add --workers {workers}."
        ));
    }
    Ok(submitted)
}

enum Event {
    Alarm(Alarm),
    Status(Box<JobStatus>),
    PageLink(PageLink),
    /// The job was refused, or can no longer be followed.
    ClientFailed(anyhow::Error),
    /// The cancellation was refused, since the output is committed.
    TooLate,
    /// The buckets have been asked again. This has the reason if the credentials have expired.
    Credentials(Option<String>),
}

impl From<Alarm> for Event {
    fn from(alarm: Alarm) -> Event {
        Event::Alarm(alarm)
    }
}

/// A local cluster, and the means to see a job on it to its end.
pub struct Runner {
    pub cluster: LocalCluster,
    has_lasting_store: bool,
    only_job: Option<JobId>,
    /// Whether the user has left the job's number of workers open.
    is_sized_by_machine: bool,
    sender: Sender<Event>,
    events: Receiver<Event>,
}

impl Runner {
    pub fn start(plan: ClusterPlan) -> Result<Runner> {
        let (sender, events) = mpsc::channel();
        let (has_lasting_store, only_job) = (plan.store_url.is_some(), plan.only_job.clone());
        let cluster = LocalCluster::start(plan, sender.clone())?;
        Ok(Runner { cluster, has_lasting_store, only_job, is_sized_by_machine: false, sender, events })
    }

    /// Gives the job's last status. One that has not ended counts as failed only if it goes with its store.
    /// A job that a later run could resume is cancelled only by Ctrl-C.
    pub fn run(&mut self, mut submission: Submission) -> JobStatus {
        let mut latest = lockstep_node::describe(&submission.spec, JobStatus::default());
        let is_resumable = self.has_lasting_store && submission.id.is_some();
        submission.id = submission.id.or(self.only_job.clone());
        let submit = match is_resumable && self.is_sized_by_machine {
            true => submit_with_earlier_workers,
            false => job::submit_to_follow,
        };
        let sender = self.sender.clone();
        let report = move |why| sender.send(Event::Credentials(why)).is_ok();
        if let Err(error) = expiry::watch(&submission.spec, self.cluster.store_url(), report) {
            return self.after_failure(error.into(), latest);
        }
        let sender = self.sender.clone();
        self.in_background(move |client| {
            let job = submit(client, submission)?.job;
            let last = client.wait(&job, |status, link| {
                let mut events =
                    link.map(Event::PageLink).into_iter().chain([Event::Status(status.clone().into())]);
                match events.try_for_each(|event| sender.send(event)) {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(_) => ControlFlow::Break(()),
                }
            })?;
            Ok(last)
        });
        let breakdown = match self.follow(&mut latest, is_resumable) {
            ControlFlow::Continue(()) => return latest,
            ControlFlow::Break(Alarm::Terminated) if is_resumable => {
                return left_open(latest, "it got SIGTERM");
            }
            ControlFlow::Break(Alarm::Broken(reason)) if is_resumable => return left_open(latest, &reason),
            ControlFlow::Break(Alarm::Interrupted | Alarm::Terminated) => None,
            ControlFlow::Break(Alarm::Broken(reason)) => Some(reason),
        };
        if self.cluster.has_coordinator() {
            self.cancel(&mut latest);
        }
        // The job may have ended of itself just before the cancellation reached it.
        if matches!(latest.state, JobState::Done | JobState::Failed) {
            return latest;
        }
        // Only the log can say that a job was not committed.
        if breakdown.is_none() && !latest.state.has_ended() && latest.job != JobId::default() {
            let reason = "it was stopped before it could be cancelled, so its output may hold parts; they are \
                          whole only with _SUCCESS";
            return self.given_up(latest, reason.to_owned());
        }
        match breakdown {
            Some(reason) => self.given_up(latest, reason),
            None => JobStatus { state: JobState::Cancelled, reason: None, ..latest },
        }
    }

    fn after_failure(&self, error: anyhow::Error, latest: JobStatus) -> JobStatus {
        match error.downcast() {
            Ok(job::UnfitJob(status)) => status,
            Err(error) => self.given_up(latest, format!("{error:#}")),
        }
    }

    /// Returns the status of a job that this command has stopped following.
    fn given_up(&self, latest: JobStatus, reason: String) -> JobStatus {
        let is_kept = self.has_lasting_store && latest.job != JobId::default();
        JobStatus {
            state: if is_kept { latest.state } else { JobState::Failed },
            reason: Some(reason),
            ..latest
        }
    }

    fn follow(&mut self, latest: &mut JobStatus, is_resumable: bool) -> ControlFlow<Alarm> {
        let (mut progress, mut expiry) = (Progress::new(), Expiry::default());
        while !latest.state.has_ended() {
            match self.events.recv().expect("this runner holds a sender") {
                Event::Alarm(alarm) => return ControlFlow::Break(alarm),
                Event::ClientFailed(error) => {
                    *latest = self.after_failure(error, latest.clone());
                    break;
                }
                Event::Status(status) => *latest = *status,
                Event::PageLink(link) => {
                    progress.show_link(link);
                    continue;
                }
                Event::Credentials(why) => {
                    if expiry.ends_run(Instant::now(), why.is_some(), latest, is_resumable) {
                        return ControlFlow::Break(Alarm::Broken(why.unwrap_or_default()));
                    }
                    continue;
                }
                Event::TooLate => continue,
            }
            progress.show(latest);
            // Nobody else will ever bring this cluster a worker.
            if matches!(latest.state, JobState::Queued | JobState::Paused) {
                self.cluster.replace_lost_workers();
            }
        }
        ControlFlow::Continue(())
    }

    /// Cancelling frees the output folder and removes what was staged for it, which killing would not.
    fn cancel(&mut self, latest: &mut JobStatus) {
        display::note("cancelling the job; Ctrl-C stops at once");
        let mut deadline = Some(Instant::now() + CANCEL_TIMEOUT);
        let mut has_asked = false;
        while !latest.state.has_ended() {
            // A submission that is still on its way has no id to cancel yet.
            if !has_asked && latest.job != JobId::default() {
                let (job, sender) = (JobRef::from(&*latest), self.sender.clone());
                self.in_background(move |client| {
                    let outcome = client.cancel(&job);
                    if let Err(Error::Declined(Refusal::Committed, _)) = outcome {
                        sender.send(Event::TooLate).ok();
                    }
                    Ok(outcome?)
                });
                has_asked = true;
            }
            let timeout = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
            match self.events.recv_timeout(timeout) {
                Ok(Event::TooLate) => {
                    display::note("the output is committed, so the job is finishing; Ctrl-C stops at once");
                    deadline = None;
                }
                Ok(Event::Status(status)) => *latest = *status,
                Ok(Event::PageLink(_) | Event::Credentials(_)) => {}
                Ok(Event::Alarm(Alarm::Broken(_))) if self.cluster.has_coordinator() => {}
                Ok(Event::ClientFailed(_)) if has_asked => {}
                _ => return,
            }
        }
    }

    fn in_background(&self, call: impl FnOnce(&mut Client) -> Result<JobStatus> + Send + 'static) {
        let (store_url, sender) = (self.cluster.store_url().to_owned(), self.sender.clone());
        let started = lockstep_store::start_thread("client", move || {
            let outcome = Client::connect(&store_url).map_err(Into::into).and_then(|mut it| call(&mut it));
            sender.send(match outcome {
                Ok(status) => Event::Status(status.into()),
                Err(error) => Event::ClientFailed(error),
            })
        });
        if let Err(error) = started {
            self.sender.send(Event::ClientFailed(error.into())).ok();
        }
    }
}

/// The status of a run that has stopped, and whose job is still in the store.
fn left_open(latest: JobStatus, why: &str) -> JobStatus {
    let reason = format!("{why}; the job was not cancelled, so the same command resumes it");
    JobStatus { reason: Some(reason), ..latest }
}
