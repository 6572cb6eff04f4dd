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
//! Invariant: nothing outside the store is changed at all. Each job keeps its key and so its claim, and the cluster's leader
//! deals with its output as with that of any job that it inherits.
//!
//! | Module | Subject |
//! |---|---|
//! | `format_0`, `decode` | The old encodings |
//! | `old_log` | What an old log adds up to |
//! | `old_input`, `traces` | Whether an old job's input is unchanged, and still means the same |
//! | `old_output` | What an old job's output and claim show |
//! | `convert` | Each job's fate, and its entries in the present format |
//! | `old_files` | Histories, programs and checkpoints in the store |
//! | `old_beacon` | Reaching the processes that still run the first release |

mod convert;
mod decode;
mod format_0;
mod old_beacon;
mod old_files;
mod old_input;
mod old_log;
mod old_output;
mod traces;

use lockstep_control::ledger::Entry;
use lockstep_control::log;
use lockstep_protocol::LogEnd;
use lockstep_store::{Error, Result, Store};

use self::convert::Fate;
pub use self::convert::Provenance;
pub use self::old_beacon::{FIRST_PROTOCOL, first_releases_beacon};
use self::old_log::{OldJob, OldLog};
use self::old_output::Claimant;

/// Converts whatever the store holds in an earlier format, and returns a sentence for each job that was open.
/// The store's cluster must have been stopped.
pub fn migrate(store: &Store, provenance: Provenance) -> Result<Vec<String>> {
    let old = OldLog::read(store)?;
    let fate_of = |job: &OldJob| {
        let is_judged = job.is_open() && provenance == Provenance::Original;
        Fate::of(job, if is_judged { doubt_about_claim(store, job)? } else { None })
    };
    let fates = old.jobs.iter().map(fate_of).collect::<Result<Vec<_>>>()?;
    let jobs = || old.jobs.iter().zip(&fates);
    if old.end.length > 0 && !old.is_converted {
        let of_cluster = old
            .leader
            .clone()
            .map(Entry::Leader)
            .into_iter()
            .chain(old.silent_workers.map(Entry::SilentWorkers));
        let of_jobs = jobs().flat_map(|(job, fate)| convert::entries(&old, job, fate, provenance));
        commit(store, old.end, of_cluster.chain(of_jobs).collect())?;
    }
    for (job, fate) in jobs() {
        old_files::convert(store, job, fate.is_open() && job.has_started())?;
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
fn doubt_about_claim(store: &Store, job: &OldJob) -> Result<Option<String>> {
    let (id, output, url) = (&job.id, &job.spec.output, store.url());
    match old_output::claimant(job, store)? {
        Claimant::ThisStore => Ok(None),
        Claimant::Nobody if job.must_have_its_claim() => Err(Error::refused(format!(
            "job {id} has started, but has no claim on its output {output}; mount that disk and migrate again. If {url} is a \
             copy, or that folder is gone for good, run `lockstep store adopt` on the store"
        ))),
        Claimant::OtherStore(other) => Err(Error::refused(format!(
            "job {id} belongs to the store {other}; migrate the store by that URL, or if {url} is a copy, run \
             `lockstep store adopt` on it"
        ))),
        Claimant::Nobody => Ok(Some(format!(
            "the migration found no claim on its output {output}, so that disk was away or this store may be a copy"
        ))),
        Claimant::Unknown(why) => {
            Ok(Some(format!("the migration could not tell whether its output is this store's: {why}")))
        }
    }
}
