//! Requests about a job that an adopted store holds.
//!
//! Invariant: nothing is done to a held job's output or claim, since the original cluster may still be running the job.

use lockstep_protocol::{JobState, JobStatus, Request};

use crate::ledger::{Entry, JobEvent, JobRecord};

/// Returns the entry that carries out the request, if it changes the job.
pub(super) fn entry_for(request: &Request, record: &JobRecord, unix_seconds: f64) -> Option<Entry> {
    let id = record.id.clone();
    match request {
        Request::Resume(_) => Some(Entry::Resumed { id }),
        Request::Cancel(_) => {
            let mut tally = Box::new(record.tally.clone());
            let status = &mut tally.status;
            (status.state, status.reason, status.ended_unix_seconds) =
                (JobState::Cancelled, None, Some(unix_seconds));
            Some(Entry::Job { id, events: vec![JobEvent::Ended], tally })
        }
        _ => None,
    }
}

/// Shows a held job as paused.
pub(super) fn shown(record: &JobRecord, status: JobStatus) -> JobStatus {
    if !record.is_held {
        return status;
    }
    let reason = format!(
        "it is held because this store is an adopted copy; once the original cluster has stopped, run `lockstep resume {}`, \
         or cancel it",
        record.id
    );
    JobStatus { state: JobState::Paused, reason: Some(reason), ..status }
}
