//! Decides what becomes of each job, and writes that in the present format.
//!
//! The checkpoints of earlier releases have no format of their own, and only the build that wrote them can read them. So a job
//! that has not published its output runs again.

use std::time::UNIX_EPOCH;

use lockstep_control::fingerprint;
use lockstep_control::ledger::{Entry, Fingerprint, JobEvent, Legacy, Tally};
use lockstep_protocol::{CodeKind, JobState, JobStatus, PinnedInput, SubmittedInput};
use lockstep_store::Result;
use lockstep_store::outputs::SUCCESS;

use crate::old_input::{self, Objection};
use crate::old_log::{OldJob, OldLog, Part, Stage};
use crate::old_output::{Marked, find_marked};

pub(crate) const WHY_IT_RUNS_AGAIN: &str =
    "the store has been migrated, and this version cannot read an earlier release's checkpoints";

/// Whether the store is the one whose cluster has claimed its jobs' outputs.
#[derive(Clone, Copy, PartialEq)]
pub enum Provenance {
    Original,
    /// The original may still be in use, so its claims are not for this store's cluster to release.
    Copy,
}

pub(crate) enum Fate {
    /// It holds the files that the job has published, if the log has them or this machine sees them.
    Done(Option<Fingerprint>),
    Stopped(JobState, Option<String>),
    StaysQueued,
    RunsAgain,
    /// It holds the doubt that a user must settle.
    Held(String),
}

impl Fate {
    pub fn of(job: &OldJob, doubt: Option<String>) -> Result<Fate> {
        let failed = |why: &str| Fate::Stopped(JobState::Failed, Some(why.to_owned()));
        let marked = match &job.stage {
            Stage::Stopping(state, reason) => return Ok(Fate::Stopped(*state, reason.clone())),
            Stage::Retracting(Some(reason)) => return Ok(failed(reason)),
            Stage::Published if job.published.is_some() => return Ok(Fate::Done(job.published)),
            Stage::Published => match find_marked(job) {
                Ok(Some(whole @ Marked::Whole(_))) => Some(whole),
                _ => return Ok(Fate::Done(None)),
            },
            Stage::Committed => find_marked(job)?,
            Stage::Active | Stage::Retracting(None) => None,
        };
        Ok(match marked {
            Some(Marked::Whole(files)) => Fate::Done(Some(files)),
            Some(Marked::Other) => failed("its output has _SUCCESS, but not the files that it committed"),
            None if job.spec.checkup.is_some() => Fate::Stopped(JobState::Cancelled, None),
            None if job.spec.program.code.is_some_and(|code| code.kind == CodeKind::Executable) => failed(
                "its program was built with an earlier release of Lockstep; build it again, and submit it with --retry",
            ),
            None => match (old_input::check(job), doubt) {
                (Err(Objection::Certain(why)), _) => failed(&format!("{why}; submit it again with --retry")),
                (Err(Objection::Doubt(why)), _) | (_, Some(why)) => Fate::Held(why),
                _ if job.has_started() => Fate::RunsAgain,
                _ => Fate::StaysQueued,
            },
        })
    }

    pub fn is_open(&self) -> bool {
        matches!(self, Fate::StaysQueued | Fate::RunsAgain | Fate::Held(_))
    }

    /// Returns the rest of a sentence that begins with the job.
    pub fn describe(&self) -> String {
        match self {
            Fate::Done(_) => "is done".to_owned(),
            Fate::Stopped(state, None) => format!("is {}", state.name()),
            Fate::Stopped(state, Some(reason)) => format!("is {}: {reason}", state.name()),
            Fate::Held(doubt) => {
                format!("is held until `lockstep resume` or `lockstep cancel`, because {doubt}")
            }
            Fate::StaysQueued => "stays queued".to_owned(),
            Fate::RunsAgain => format!("runs again from its input, because {WHY_IT_RUNS_AGAIN}"),
        }
    }
}

/// Returns the entries that stand for the job, in the object that follows the `old` log.
pub(crate) fn entries(old: &OldLog, job: &OldJob, fate: &Fate, provenance: Provenance) -> Vec<Entry> {
    let input = match old_input::identify(job) {
        // A repeated submission would otherwise succeed over an answer that may be stale.
        Ok(_) if !fate.is_open() && old_input::may_have_been_exchanged(job) => None,
        Ok(files) => files,
        // Whoever resumes the job vouches for the files that are there by then.
        Err(_) if fate.is_open() => None,
        // No changed input matches the old record.
        Err(_) => job.input,
    };
    let submitted = Entry::Submitted {
        // A job that runs again must read the same files as before. Without a listing, the coordinator makes one and compares it.
        input: input.map_or_else(SubmittedInput::default, |files| {
            SubmittedInput::Pinned(Box::new(PinnedInput { files, ..PinnedInput::default() }))
        }),
        id: job.id.clone(),
        key: job.key,
        submission: job.submission,
        folder: job.id.folder(),
        spec: Box::new(job.spec.clone()),
        unix_seconds: job.status.submitted_unix_seconds,
        cluster_workers: Some(old.most_workers),
        is_retry: false,
        ignore_fstab: false,
    };
    let parts = || job.commit.iter().flatten().map(Part::name);
    let (outcome, mut status) = match fate {
        Fate::Done(files) => {
            let files = files.unwrap_or_else(|| fingerprint::of_names(parts().chain([SUCCESS])));
            (
                Some(JobEvent::Published(files)),
                JobStatus { state: JobState::Done, reason: None, ..job.status.clone() },
            )
        }
        Fate::Stopped(state, reason) => {
            let status = JobStatus { state: *state, reason: reason.clone(), ..job.status.clone() };
            (Some(JobEvent::Stopping { state: *state, reason: reason.clone() }), status)
        }
        Fate::StaysQueued | Fate::RunsAgain | Fate::Held(_) => {
            let JobStatus { submitted_unix_seconds, supersteps_redone, superstep, .. } = job.status;
            let supersteps_redone = supersteps_redone + superstep;
            let attempt = if job.has_started() { job.status.attempt } else { Default::default() };
            (None, JobStatus { submitted_unix_seconds, supersteps_redone, attempt, ..JobStatus::default() })
        }
    };
    // The leader ends a job that may still have its claim, once it has tidied up.
    let has_ended = !job.is_open() || (outcome.is_some() && provenance == Provenance::Copy);
    if has_ended {
        status.ended_unix_seconds.get_or_insert(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
    } else if outcome.is_some() {
        (status.state, status.reason) = (job.status.state, job.status.reason.clone());
    }
    let events = outcome.into_iter().chain(has_ended.then_some(JobEvent::Ended)).collect();
    let input_by_receipt = input.filter(|_| !fate.is_open());
    let tally = Box::new(Tally { status, input_by_receipt, ..Tally::default() });
    let marker = matches!(job.stage, Stage::Retracting(_)).then_some(SUCCESS);
    let is_unfinished = !has_ended && !matches!(fate, Fate::Done(_));
    let legacy = Box::new(Legacy {
        doubt: if let Fate::Held(doubt) = fate { Some(doubt.clone()) } else { None },
        workers: job.workers().unwrap_or(old.most_workers),
        unfinished_files: parts().chain(marker).filter(|_| is_unfinished).map(Into::into).collect(),
        knows_only_names: matches!(fate, Fate::Done(None)),
    });
    let migrated = Entry::Migrated {
        id: job.id.clone(),
        submitted_at_position: job.submitted_at_position,
        ended_at_position: has_ended.then(|| job.ended_at_position.unwrap_or(old.end.length)),
        legacy,
    };
    vec![submitted, Entry::Job { id: job.id.clone(), events, tally }, migrated]
}
