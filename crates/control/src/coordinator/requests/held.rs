//! Requests about a job that an adopted or migrated store holds, or whose input is in doubt.
//!
//! Invariant: nothing is done to a held job's output or claim while another cluster may be running the job.

use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus, Refusal, Reply, Request};
use lockstep_store::Error;

use super::decision::{SubmissionDecision, Validation};
use crate::config::Config;
use crate::io::{Io, Task};
use crate::ledger::{Entry, JobEvent, JobRecord};
use crate::output::{Output, original};

/// The copy's machine may not reach the output or the original at all. After this time the operator's word counts,
/// unless the store knows that it comes from a backup.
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
    let may_be_own = !resumes && !record.is_copied;
    // A job from a backup has most likely finished, so only its output can let it be cancelled.
    let needs_sight = !resumes && record.is_restored;
    let start = || {
        let (config, output, key) = (config.clone(), Output::of(record), record.key);
        Task::start(io, |io| async move {
            let silence = || Err(Error::unavailable("the output does not answer"));
            if needs_sight {
                let look = async {
                    original::check_unfinished(&io, &output, key).await?;
                    original::check_in_sight(&io, &output, key).await
                };
                io.within(LOOK_TIMEOUT, look).await.unwrap_or_else(silence)?;
            }
            if may_be_own {
                return io
                    .within(LOOK_TIMEOUT, original::check_own(&io, &config, &output, key))
                    .await
                    .unwrap_or_else(silence);
            }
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
        (Some(Err(Error::Unavailable(why))), false) if needs_sight => {
            let why = format!("job {id} may have finished since the backup, so it stays held: {why}");
            SubmissionDecision::TellIfStillLeading(Reply::Refused(Refusal::Other, why))
        }
        // The leader then removes what the job has left in its output, and ends it.
        (Some(Ok(())), _) if may_be_own => {
            let events = vec![JobEvent::Stopping { state: JobState::Cancelled, reason: None }];
            SubmissionDecision::Log(Entry::Job { id, events, tally: Box::new(record.tally.clone()) })
        }
        (Some(Ok(())), true) => SubmissionDecision::Log(Entry::Resumed { id }),
        // A job that the original has finished is then done by its receipt, and its cancellation is refused.
        (Some(Err(_)), false) if record.is_copied || record.is_restored => {
            SubmissionDecision::Log(Entry::Resumed { id })
        }
        (Some(_), false) => {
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
    let of_migration = record.legacy.as_ref().and_then(|it| it.doubt.as_ref()).filter(|_| !record.is_resumed);
    let cause = match (&record.doubt, of_migration) {
        (Some(doubt), _) => format!("{doubt}; to compute the answer for the present files"),
        (None, Some(doubt)) => format!("{doubt}; if it should run all the same"),
        (None, None) => "this store is an adopted copy; once the original cluster has stopped".to_owned(),
    };
    let reason = format!("it is held because {cause}, run `lockstep resume {}`, or cancel it", record.id);
    JobStatus { state: JobState::Paused, reason: Some(reason), ..status }
}
