//! Looks for signs that the log has lost its last entries, when no beacon says how long it was.
//!
//! A shorter log is a valid log, so only something outside it can show the loss. As a rule that is a leader's beacon. Without one,
//! the files that a job has saved show that the log once had that job.

use lockstep_control::ledger::{Entry, JobEvent, Ledger};
use lockstep_control::log;
use lockstep_protocol::{Beacon, JobId, JobRef};
use lockstep_store::{Error, Owned, Result, Store};

use crate::identity::has_log;
use crate::operations::Operations;

/// Refuses a store without a leader's beacon, if a job has left files there and the log lacks it.
pub(crate) fn check_log_is_whole(store: &Store) -> Result<()> {
    if has_leaders_beacon(store)? || !has_log(store)? {
        return Ok(());
    }
    // Users may keep anything in these folders, such as a broken link.
    let list = |folder| store.list_from(&format!("{folder}/"), &|path| author(path).is_some());
    // A job is logged before it saves anything, so a ledger that is read after this listing has every job in it.
    let files = [list(JobId::FOLDER)?, list(JobId::HISTORY_FOLDER)?].concat();
    let traces = Vec::from_iter(files.iter().filter_map(|file| Some((author(&file.path)?, &file.path))));
    if traces.is_empty() {
        return Ok(());
    }
    let perform = |batch| Operations::perform_all(store, batch);
    if let Some(fault) = log::find_fault(store.url(), perform) {
        return Err(Error::Corrupt(fault));
    }
    let ledger = log::find_ledger(store.url(), perform)?;
    let mut unknown = None;
    for trace @ (job, _) in traces.iter().filter(|(job, _)| ledger.find(job).is_none()) {
        if !log::has_forgotten(store.url(), &ledger, job, perform)? {
            unknown.get_or_insert(trace);
        }
    }
    match unknown {
        Some((job, path)) if ledger.length > 0 && !is_accepted(store, &ledger)? => {
            let url = store.url();
            let what = format!(
                "is missing, since the log lacks job {job}, which has written {path}; restore it from a backup, or run \
                 `lockstep store adopt --store {url}` to go on without the lost entries"
            );
            Err(log::fault(url, ledger.length, &what))
        }
        _ => Ok(()),
    }
}

fn has_leaders_beacon(store: &Store) -> Result<bool> {
    for object in store.list(Beacon::FOLDER)? {
        let beacon = match store.get(&object.path) {
            Err(Error::NotFound(_)) => None,
            bytes => Beacon::decode(&bytes?),
        };
        if beacon.is_some_and(|beacon| beacon.log_length > 0) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the logged job for which the cluster has written this file. What a submitter writes shows nothing, as its job may have been refused.
/// A retry's folders have its key, which tells it from the job that had the id before.
fn author(path: &str) -> Option<JobRef> {
    let (kind, rest) = path.split_once('/')?;
    let (folder, file) = rest.split_once('/')?;
    let owned = match kind {
        JobId::HISTORY_FOLDER => Owned::History,
        _ => Owned::Job { key: u64::from_str_radix(file.rsplit_once('.')?.1, 16).ok()? },
    };
    owned.has_file(file).then(|| JobRef::parse(folder))
}

/// Whether an operator has taken the log as it is, by a command that also deletes the beacons.
fn is_accepted(store: &Store, ledger: &Ledger) -> Result<bool> {
    let last = ledger.length - 1;
    let entries = log::decode(last, &store.get(&log::path(last))?).unwrap_or_default();
    let is_a_hold =
        matches!(&entries[..], [Entry::Job { events, .. }, ..] if matches!(events[..], [JobEvent::Held(_)]));
    Ok(is_a_hold
        || matches!(
            entries[..],
            [Entry::Adopted { .. } | Entry::Relocated { .. } | Entry::Restored { .. }, ..]
        )
        || lockstep_migrate::is_due(store)?)
}
