//! Converts the store of an earlier release. No other code knows what those releases wrote there.
//!
//! | Release | Format | Encoding |
//! |---|---|---|
//! | `cfb7f4f` | 0 | Postcard, without a format number |
//! | `2fdcd74` | 1 | CBOR |
//! | `8565f6d` | 2 | CBOR |
//!
//! The old log stays as it is. One object is appended to it, which holds every job in the present format, and coordinators
//! pass over all that comes before. That create is the commit point, and it fences any coordinator of the old release.
//!
//! Invariant: nothing is changed before the commit point, and every step after it can be repeated. So a migration that is
//! interrupted anywhere is finished by running it again.
//!
//! | Module | Subject |
//! |---|---|
//! | `format_0`, `decode` | The old encodings |
//! | `old_log` | What an old log adds up to |
//! | `old_input` | Whether an old job's input is unchanged, and still means the same |
//! | `old_output` | What an old job has left in and beside its output |
//! | `convert` | Each job's fate, and its entries in the present format |
//! | `old_files` | Histories, programs and checkpoints in the store |

mod convert;
mod decode;
mod format_0;
mod old_files;
mod old_input;
mod old_log;
mod old_output;

use std::path::PathBuf;

use lockstep_control::ledger::Entry;
use lockstep_control::log;
use lockstep_protocol::LogEnd;
use lockstep_store::{Error, Result, Store, real_url};

use self::convert::Fate;
use self::old_log::{OldJob, OldLog};
use self::old_output::OldOutput;

/// Whether the store is the one whose cluster has claimed its jobs' outputs.
#[derive(Clone, Copy, PartialEq)]
pub enum Provenance {
    Original,
    /// The original may still be in use, so nothing outside the store is changed.
    Copy,
}

/// Converts whatever the store holds in an earlier format, and returns a sentence for each job that was open.
/// The store's cluster must have been stopped. `mounts` are this machine's mount points.
pub fn migrate(store: &Store, provenance: Provenance, mounts: &[PathBuf]) -> Result<Vec<String>> {
    let old = OldLog::read(store)?;
    let owns_output = |job: &OldJob| job.is_open() && provenance == Provenance::Original;
    old.jobs
        .iter()
        .filter(|job| !old.is_converted && owns_output(job))
        .try_for_each(|job| check_claimed_for(store, job))?;
    let fate_of = |job| Fate::of(job, |commit| Ok(visit_output(job, |it| it.find_marked(commit))?.flatten()));
    let fates = old.jobs.iter().map(fate_of).collect::<Result<Vec<_>>>()?;
    let jobs = || old.jobs.iter().zip(&fates);
    if old.end.length > 0 && !old.is_converted {
        let entries =
            jobs().flat_map(|(job, fate)| convert::entries(job, fate, old.most_workers, old.end.length));
        commit(store, old.end, old.leader.clone().map(Entry::Leader).into_iter().chain(entries).collect())?;
    }
    for (job, fate) in jobs() {
        if owns_output(job) {
            visit_output(job, |output| output.release(store, fate.is_open(), mounts))?;
        }
        old_files::convert(store, job, matches!(fate, Fate::RunsAgain))?;
    }
    let open = jobs().filter(|(job, _)| job.is_open());
    Ok(open.map(|(job, fate)| format!("job {} {}", job.id, fate.describe())).collect())
}

/// Whether the last to write the store's log was an earlier release, or its migration.
pub fn is_due(store: &Store) -> Result<bool> {
    let last_old = match OldLog::read(store)?.end.length {
        0 => return Ok(false),
        length => length - 1,
    };
    match store.head(&log::path(last_old + 2)) {
        Err(Error::NotFound(_)) => Ok(true),
        found => found.map(|_| false),
    }
}

fn commit(store: &Store, end: LogEnd, entries: Vec<Entry>) -> Result<()> {
    match store.create(&log::path(end.length), log::encode_after(end, entries)) {
        Err(Error::AlreadyExists(_)) => Err(Error::refused(format!(
            "the log of {} is still growing; stop its coordinators, and migrate it again",
            store.url()
        ))),
        outcome => outcome,
    }
}

/// An old store has no record of its URL, so only its jobs' claims can show that it is a copy. A job has its claim from its start until
/// its end is decided, so one that is missing shows that the log is out of date, or that the output's disk is away.
fn check_claimed_for(store: &Store, job: &OldJob) -> Result<()> {
    match visit_output(job, |output| output.claimant())? {
        Some(None) if job.must_have_its_claim() => Err(Error::refused(format!(
            "job {} has started, but has no claim on its output {}; mount that disk and migrate again. If {} is a copy, or \
             that folder is gone for good, run `lockstep store adopt` on the store",
            job.id,
            job.spec.output,
            store.url()
        ))),
        Some(Some(url)) if url != real_url(store.url())? => Err(Error::refused(format!(
            "job {} belongs to the store {url}; migrate the store by that URL, or if {} is a copy, run \
             `lockstep store adopt` on it",
            job.id,
            store.url()
        ))),
        _ => Ok(()),
    }
}

/// An output that is closed to this user for good must not keep the other jobs from being migrated.
fn visit_output<T>(job: &OldJob, visit: impl FnOnce(&OldOutput) -> Result<T>) -> Result<Option<T>> {
    match OldOutput::open(job).and_then(|output| visit(&output)) {
        Err(Error::Refused(why)) => {
            tracing::warn!("the output of job {} is left as it is: {why}", job.id);
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
