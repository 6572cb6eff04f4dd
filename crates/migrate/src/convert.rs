//! Decides what becomes of each job, and writes that in the present format.
//!
//! The checkpoints of earlier releases have no format of their own, and only the build that wrote them can read them. So a job
//! that has not published its output runs again. It gets a new key, which fences the zombies of its old cluster.

use std::time::UNIX_EPOCH;

use lockstep_control::ledger::{Entry, Fingerprint, JobEvent, Tally};
use lockstep_protocol::{CodeKind, JobKey, JobState, JobStatus, PinnedInput, SubmittedInput};
use lockstep_store::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::old_input;
use crate::old_log::{OldJob, Part, Stage};
use crate::old_output::Marked;

pub(crate) const WHY_IT_RUNS_AGAIN: &str =
    "the store has been migrated, and this version cannot read an earlier release's checkpoints";

pub(crate) enum Fate {
    /// It holds the files that the job has published.
    Done(Fingerprint),
    Stopped(JobState, Option<String>),
    StaysQueued,
    RunsAgain,
}

impl Fate {
    /// `find_marked` compares the job's output with the parts of a commit.
    pub fn of(job: &OldJob, find_marked: impl Fn(&[Part]) -> Result<Option<Marked>>) -> Result<Fate> {
        let commit = job.commit.as_deref().unwrap_or_default();
        let failed = |why: &str| Fate::Stopped(JobState::Failed, Some(why.to_owned()));
        let marked = match &job.stage {
            Stage::Stopping(state, reason) => return Ok(Fate::Stopped(*state, reason.clone())),
            Stage::Retracting(Some(reason)) => return Ok(failed(reason)),
            Stage::Published => {
                let found =
                    job.published.map_or_else(|| find_marked(commit), |it| Ok(Some(Marked::Whole(it))));
                return Ok(Fate::Done(match found? {
                    Some(Marked::Whole(files)) => files,
                    // No files match this, so `wait` reports that the output is gone or has changed.
                    _ => Fingerprint { files: commit.len() as u64 + 1, digest: 0 },
                }));
            }
            Stage::Committed => find_marked(commit)?,
            Stage::Active | Stage::Retracting(None) => None,
        };
        Ok(match marked {
            Some(Marked::Whole(files)) => Fate::Done(files),
            Some(Marked::Other) => failed("its output has _SUCCESS, but not the files that it committed"),
            None if job.spec.checkup.is_some() => Fate::Stopped(JobState::Cancelled, None),
            None if job.spec.program.code.is_some_and(|code| code.kind == CodeKind::Executable) => failed(
                "its program was built with an earlier release of Lockstep; build it again, and submit it with --retry",
            ),
            None if let Err(why) = old_input::identify(job).and_then(|_| old_input::check_meaning(job)) => {
                failed(&format!("{why}; submit it again with --retry"))
            }
            None if job.has_started() => Fate::RunsAgain,
            None => Fate::StaysQueued,
        })
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Fate::StaysQueued | Fate::RunsAgain)
    }

    /// Returns the rest of a sentence that begins with the job.
    pub fn describe(&self) -> String {
        match self {
            Fate::Done(_) => "is done".to_owned(),
            Fate::Stopped(state, None) => format!("is {}", state.name()),
            Fate::Stopped(state, Some(reason)) => format!("is {}: {reason}", state.name()),
            Fate::StaysQueued => "stays queued".to_owned(),
            Fate::RunsAgain => format!("runs again from its input, because {WHY_IT_RUNS_AGAIN}"),
        }
    }
}

/// Returns the job's key after the migration. It is the same in every run of it.
pub(crate) fn new_key(job: &OldJob) -> JobKey {
    if job.is_open() { JobKey(xxh3_64(&job.key.0.to_le_bytes())) } else { job.key }
}

/// Returns the entries that stand for the job, in the object at this position.
pub(crate) fn entries(job: &OldJob, fate: &Fate, most_workers: u32, position: u64) -> Vec<Entry> {
    // What cannot be identified keeps its old record, if any, which no changed input matches.
    let input = old_input::identify(job).unwrap_or(job.input);
    let submitted = Entry::Submitted {
        // A job that runs again must read the same files as before. Without a listing, the coordinator makes one and compares it.
        input: input.map_or_else(SubmittedInput::default, |files| {
            SubmittedInput::Pinned(Box::new(PinnedInput { files, ..PinnedInput::default() }))
        }),
        id: job.id.clone(),
        key: new_key(job),
        submission: job.submission,
        folder: job.id.folder(),
        spec: Box::new(job.spec.clone()),
        unix_seconds: job.status.submitted_unix_seconds,
        cluster_workers: Some(most_workers),
        ignore_fstab: false,
    };
    let ended = |state, reason| {
        let now = || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let ended_unix_seconds = Some(job.status.ended_unix_seconds.unwrap_or_else(now));
        JobStatus { state, reason, ended_unix_seconds, ..job.status.clone() }
    };
    let (events, status) = match fate {
        Fate::Done(files) => {
            (vec![JobEvent::Published(*files), JobEvent::Ended], ended(JobState::Done, None))
        }
        Fate::Stopped(state, reason) => (vec![JobEvent::Ended], ended(*state, reason.clone())),
        Fate::StaysQueued | Fate::RunsAgain => {
            let JobStatus { submitted_unix_seconds, supersteps_redone, superstep, .. } = job.status;
            let supersteps_redone = supersteps_redone + superstep;
            (Vec::new(), JobStatus { submitted_unix_seconds, supersteps_redone, ..JobStatus::default() })
        }
    };
    let has_ended = status.state.has_ended();
    let input_by_receipt = input.filter(|_| has_ended);
    let tally = Box::new(Tally { status, input_by_receipt, ..Tally::default() });
    let migrated = Entry::Migrated {
        id: job.id.clone(),
        submitted_at_position: job.submitted_at_position,
        ended_at_position: has_ended.then(|| job.ended_at_position.unwrap_or(position)),
    };
    vec![submitted, Entry::Job { id: job.id.clone(), events, tally }, migrated]
}
