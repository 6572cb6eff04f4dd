//! Converts a job's history and program in the store, and deletes what only its old build could read.

use lockstep_control::sealed::seal;
use lockstep_protocol::{Audience, EventKind, HistoryEvent, JobHistory, MemberHistory, Span};
use lockstep_store::{Error, Owned, Result, Store, code};

use crate::convert::WHY_IT_RUNS_AGAIN;
use crate::decode::{self, Decoded, with_defaults};
use crate::format_0;
use crate::old_log::OldJob;

pub(crate) fn convert(store: &Store, job: &OldJob, runs_again: bool) -> Result<()> {
    convert_histories(store, job, runs_again)?;
    let (folder, code) = (job.id.folder(), job.spec.program.code.map(|code| code.hash));
    // Formats 0 and 1 named a program by its hash alone.
    if let Some(hash) = code.filter(|_| job.is_open()) {
        match store.get(&format!("{folder}/code/{hash:032x}")) {
            Err(Error::NotFound(_)) => {}
            program => code::upload(store, &folder, &program?)?,
        }
    }
    let key = (job.format >= 2).then_some(job.key.0);
    store.delete_own(&folder, Owned::EarlierJob { key, attempts: job.attempts, code })
}

/// A history that is damaged is left as it is. Coordinators pass over it, as they did before.
fn convert_histories(store: &Store, job: &OldJob, runs_again: bool) -> Result<()> {
    let folder = job.id.history_folder();
    let defaults = JobHistory {
        supersteps: vec![Span::default()],
        events: vec![HistoryEvent::default()],
        workers: vec![MemberHistory::default()],
        reason_audience: Audience::unknown(),
        aggregator_audience: Audience::unknown(),
        ..JobHistory::default()
    };
    for file in store.list(&folder)?.iter().filter(|it| Owned::History.has_file(&it.path[folder.len() + 1..]))
    {
        let Some(Decoded::Earlier(_, old)) =
            decode::open::<format_0::History>(job.key.0, &store.get(&file.path)?)
        else {
            continue;
        };
        let mut history = with_defaults(&old, &defaults)
            .map_err(|why| Error::Corrupt(format!("cannot convert {}/{}: {why}", store.url(), file.path)))?;
        if runs_again {
            history.events.push(HistoryEvent {
                kind: EventKind::Rollback,
                at_seconds: job.status.seconds.total,
                attempt: job.status.attempt,
                superstep: job.status.superstep,
                reason: Some(WHY_IT_RUNS_AGAIN.to_owned()),
                to_superstep: Some(0),
                ..HistoryEvent::default()
            });
        }
        store.put(&file.path, seal(job.key.0, &history).1.into())?;
    }
    Ok(())
}
