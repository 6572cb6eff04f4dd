//! Converts a job's history and program in the store, and deletes what only its old build could read.

use std::sync::LazyLock;

use lockstep_control::sealed::seal;
use lockstep_protocol::{EventKind, HistoryEvent, JobHistory, MemberHistory, Span};
use lockstep_store::{Error, Owned, Result, Store, code};
use regex::Regex;

use crate::convert::{WHY_IT_RUNS_AGAIN, new_key};
use crate::decode::{self, Decoded, with_defaults};
use crate::format_0;
use crate::old_log::OldJob;

/// The names of listings, saved graphs and checkpoints in a job's folder. Format 2 added the job's key to them.
static SAVED_FILE: LazyLock<Regex> = LazyLock::new(|| {
    let (pair, number) = ("[0-9]+-[0-9]+", "[0-9]{1,10}");
    let saved = format!("(graph/{pair}|checkpoints/{pair}/({number}|{pair}))(\\.{number})?");
    Regex::new(&format!("^(input-[0-9a-f]{{16}}(-copy)?|{saved})$")).expect("the pattern is valid")
});

pub(crate) fn convert(store: &Store, job: &OldJob, runs_again: bool) -> Result<()> {
    convert_histories(store, job, runs_again)?;
    let (folder, key) = (job.id.folder(), format!(".{:016x}", job.key.0));
    // Formats 0 and 1 named a program by its hash alone.
    let old_code = job.spec.program.code.map(|code| format!("{folder}/code/{:032x}", code.hash));
    for file in store.list(&folder)? {
        let name = &file.path[folder.len() + 1..];
        let is_code = old_code.as_ref() == Some(&file.path);
        if is_code && job.is_open() {
            code::upload(store, &folder, &store.get(&file.path)?)?;
        }
        if is_code || SAVED_FILE.is_match(name.strip_suffix(&key).unwrap_or(name)) {
            store.delete(&file.path)?;
            for (end, _) in file.path.rmatch_indices('/').take_while(|(end, _)| *end >= folder.len()) {
                store.remove_folder_if_empty(&file.path[..end])?;
            }
        }
    }
    Ok(())
}

/// A history that is damaged is left as it is. Coordinators pass over it, as they did before.
fn convert_histories(store: &Store, job: &OldJob, runs_again: bool) -> Result<()> {
    let folder = job.id.history_folder();
    let defaults = JobHistory {
        supersteps: vec![Span::default()],
        events: vec![HistoryEvent::default()],
        workers: vec![MemberHistory::default()],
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
        store.put(&file.path, seal(new_key(job).0, &history).1.into())?;
    }
    Ok(())
}
