//! Keeps out of the log whatever could not be read back, since one such entry would make the store useless.

use lockstep_protocol::{JobState, JobStatus};

use crate::ledger::{Entry, JobEvent, Ledger, Stage, Tally};
use crate::sealed::{Unreadable, seal, unseal_strictly};

/// Says why the entry could not be read back, if so.
pub(crate) fn check_readable(entry: &Entry) -> Result<(), String> {
    match unseal_strictly::<Entry>(0, &seal(0, entry).1) {
        Ok(_) => Ok(()),
        Err(Unreadable::Unknown(what)) => {
            Err(format!("the job cannot be recorded in the cluster's log: {what}"))
        }
        Err(_) => Err("the job cannot be recorded in the cluster's log".to_owned()),
    }
}

/// Returns the entry, or one that can be read in its place. That one fails an active job, lets any other job go on to
/// its end, and has the last tally that was read.
pub(super) fn ensure(ledger: &Ledger, entry: Entry) -> Option<Entry> {
    let Err(reason) = check_readable(&entry) else { return Some(entry) };
    tracing::error!("{reason}");
    let Entry::Job { id, mut events, tally } = entry else { return None };
    let record = &ledger.jobs[&id];
    if record.stage == Stage::Active {
        events = vec![JobEvent::Stopping { state: JobState::Failed, reason: Some(reason) }];
    }
    let JobStatus { state, reason, ended_unix_seconds, .. } = tally.status;
    let status = JobStatus { state, reason, ended_unix_seconds, ..record.tally.status.clone() };
    let entry = Entry::Job { id, events, tally: Box::new(Tally { status, ..record.tally.clone() }) };
    check_readable(&entry).is_ok().then_some(entry)
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::{InputSpec, JobId, JobSpec, MOST_PARTITIONS, ProgramSpec, Rank};

    use super::*;
    use crate::ledger::Assignment;
    use crate::log::{decode, encode};

    #[test]
    fn a_decision_that_could_not_be_read_back_fails_its_job_instead() {
        let (id, mut ledger) = (JobId("job".into()), Ledger::default());
        let spec = JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "/out".into()).into();
        let (key, submission) = Default::default();
        ledger.extend(vec![Entry::Submitted {
            ignore_fstab: false,
            is_retry: false,
            id: id.clone(),
            key,
            submission,
            folder: id.folder(),
            input: Default::default(),
            spec,
            unix_seconds: 0.0,
            cluster_workers: None,
        }]);

        let assignment = Assignment {
            owners: vec![Rank(0); MOST_PARTITIONS as usize + 1].into(),
            ..Assignment::default()
        };
        let events = vec![JobEvent::Attempt { assignment, reason: None, resume_from: None }];
        let entry = ensure(&ledger, Entry::Job { id: id.clone(), events, tally: Box::default() });
        ledger.extend(decode(1, &encode(1, Vec::from_iter(entry))).expect("the entry can be read"));
        let Stage::Stopping { state: JobState::Failed, reason: Some(reason) } = &ledger.jobs[&id].stage
        else {
            panic!("the job has not failed")
        };
        assert!(reason.contains("too many partitions"), "{reason}");
    }
}
