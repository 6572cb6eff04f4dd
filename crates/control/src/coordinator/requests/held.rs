//! Requests about a job that an adopted store holds.
//!
//! Invariant: nothing is done to a held job's output or claim, since the original cluster may still be running the job.

use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus, Refusal, Reply, Request};

use super::decision::{SubmissionDecision, Validation};
use crate::config::Config;
use crate::io::{Io, Task};
use crate::ledger::{Entry, JobEvent, JobRecord};
use crate::output::{Output, original};

/// The copy's machine may not reach the output or the original at all. After this time the operator's word counts.
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);

/// Decides on the request, if it changes the job.
pub(super) fn rule(
    io: &Io,
    config: &Config,
    request: &Request,
    record: &JobRecord,
    look: &mut Option<Validation>,
) -> Option<SubmissionDecision> {
    let resumes = match request {
        Request::Resume(_) => true,
        Request::Cancel(_) => false,
        _ => return None,
    };
    let start = || {
        let (config, output, key) = (config.clone(), Output::of(record), record.key);
        Task::start(io, |io| async move {
            let outcome = match resumes {
                true => io.within(LOOK_TIMEOUT, original::check_stopped(&io, &config, &output, key)).await,
                false => io.within(LOOK_TIMEOUT, original::check_unfinished(&io, &output, key)).await,
            };
            outcome.unwrap_or(Ok(()))
        })
    };
    let id = record.id.clone();
    Some(match (look.get_or_insert_with(start).poll(), resumes) {
        (None, _) => SubmissionDecision::Wait,
        (Some(Err(error)), true) => {
            SubmissionDecision::TellIfStillLeading(Reply::Refused(Refusal::Other, error.to_string()))
        }
        // A job that the original has finished is then done by its receipt, and its cancellation is refused.
        (Some(Ok(())), true) | (Some(Err(_)), false) => SubmissionDecision::Log(Entry::Resumed { id }),
        (Some(Ok(())), false) => {
            let mut tally = Box::new(record.tally.clone());
            let status = &mut tally.status;
            (status.state, status.reason, status.ended_unix_seconds) =
                (JobState::Cancelled, None, Some(config.unix_seconds(io)));
            SubmissionDecision::Log(Entry::Job { id, events: vec![JobEvent::Ended], tally })
        }
    })
}

/// Shows a held job as paused.
pub(super) fn shown(record: &JobRecord, status: JobStatus) -> JobStatus {
    if !record.is_held {
        return status;
    }
    let cause = match record
        .legacy
        .as_ref()
        .and_then(|legacy| legacy.doubt.as_ref())
        .filter(|_| !record.is_resumed)
    {
        Some(doubt) => format!("{doubt}; if it should run all the same"),
        None => "this store is an adopted copy; once the original cluster has stopped".to_owned(),
    };
    let reason = format!("it is held because {cause}, run `lockstep resume {}`, or cancel it", record.id);
    JobStatus { state: JobState::Paused, reason: Some(reason), ..status }
}
