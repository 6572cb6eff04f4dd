//! What an operator does to a store: `lockstep store migrate`, `adopt`, `alias` and `backup`.
//!
//! Each of the first three writes the store's identity as its last step, and processes refuse the store until then. So each can be interrupted
//! anywhere, and run again.

mod backup;

use std::path::Path;
use std::thread;
use std::time::Duration;

use lockstep_control::ledger::{Entry, Ledger};
use lockstep_control::log;
use lockstep_control::sealed::{FORMAT, OLDEST_READ_FORMAT};
use lockstep_migrate::Provenance;
use lockstep_protocol::{Beacon, JobId};
use lockstep_store::{Error, Object, Owned, Result, Store, cluster, real_url};

pub use self::backup::back_up;
pub(crate) use self::backup::log_restore;
use crate::identity::{self, StoreIdentity};
use crate::operations::Operations;
use crate::{known_stores, secrets};

/// A coordinator writes its beacon twice in this time, whatever its failure timeout.
const BEACON_WATCH: Duration = Duration::from_millis(2500);

/// Refuses a store that needs one of these commands. One that does not answer passes, since a process may be started during an outage.
/// It is checked again when its secret is read.
pub fn check_usable(store: &Store) -> Result<()> {
    identity::find_fault(store).ok().flatten().map_or(Ok(()), |why| Err(Error::refused(why)))
}

/// Whether a coordinator has used the store.
pub fn is_founded(store: &Store) -> Result<bool> {
    identity::has_log(store)
}

/// Converts the store of an earlier release, and returns a sentence for each job that was open. It returns `None` if the store
/// is up to date.
pub fn migrate(store_url: &str) -> Result<Option<Vec<String>>> {
    let (store, identity) = identity::open_used(store_url)?;
    if let Some(why) = identity.as_ref().map(|it| it.misplacement(&store)).transpose()?.flatten() {
        return Err(Error::refused(why));
    }
    if identity.as_ref().is_some_and(|identity| identity.format >= OLDEST_READ_FORMAT) {
        return Ok(None);
    }
    check_stopped(&store)?;
    if !lockstep_migrate::is_due(&store)? {
        return Err(Error::refused(identity::why_lost(&store)));
    }
    let notes = lockstep_migrate::migrate(&store, Provenance::Original)?;
    // A client would take the old leader's beacon for that of a cluster of another version.
    delete_beacons(&store)?;
    let identity = identity.map_or_else(|| StoreIdentity::new(&store), Ok)?;
    StoreIdentity { format: FORMAT, ..identity }.write(&store)?;
    known_stores::remember(&store)?;
    Ok(Some(notes))
}

/// Makes a copy a store of its own, with a new id and secret. Returns the jobs that it now holds until they are resumed.
pub fn adopt(store_url: &str) -> Result<Vec<JobId>> {
    let (store, identity) = identity::open_used(store_url)?;
    if !identity.as_ref().map_or(Ok(false), |identity| identity.up_to_date().lists(&store))? {
        check_shares_no_folder(&store)?;
    }
    check_stopped(&store)?;
    let is_current = identity.as_ref().is_some_and(|it| it.format >= OLDEST_READ_FORMAT);
    let perform = |batch| Operations::perform_all(&store, batch);
    // The migration reads only the originals of the entries.
    if is_current {
        log::repair(store.url(), perform).ok();
    }
    if lockstep_migrate::is_due(&store)? {
        lockstep_migrate::migrate(&store, Provenance::Copy)?;
    }
    if let Some(fault) = log::find_fault(store.url(), perform) {
        return Err(Error::Corrupt(format!(
            "{fault}. To adopt a log whose last entries are lost for good, delete {}/{} first",
            store.url(),
            Beacon::FOLDER
        )));
    }
    // Until here, the original's beacons are the evidence of the log's length.
    delete_beacons(&store)?;
    let mut ledger = log::find_ledger(store.url(), perform)?;
    let identity = identity.map_or_else(|| StoreIdentity::new(&store), |it| it.of_copy(&store))?;
    let adopted = Entry::Adopted { store: identity.id, url: identity.urls[0].clone() };
    append(&store, &mut ledger, [adopted].into_iter().chain(backup::entry_of_mark(&store)?).collect())?;
    store.delete(cluster::BACKUP_MARK)?;
    secrets::replace(&store)?;
    identity.write(&store)?;
    known_stores::remember(&store)?;
    Ok(ledger.jobs.into_values().filter(|job| job.is_held).map(|job| job.id).collect())
}

/// Lets the store be used by this URL too, and returns all of its URLs. A store that no coordinator is using may have been moved,
/// so the URLs that do not lead to it from here are retired.
pub fn alias(store_url: &str) -> Result<Vec<String>> {
    let (store, identity) = identity::open_used(store_url)?;
    let mut identity = identity
        .filter(|identity| identity.format >= OLDEST_READ_FORMAT)
        .ok_or_else(|| Error::refused(log::needs_migration(store.url())))?;
    let (before, latest) = (identity.clone(), identity.up_to_date());
    if !latest.lists(&store)? {
        check_not_a_copy(&store, &latest)?;
    }
    identity.add(&store)?;
    let vacated = identity.vacated_urls();
    if !vacated.is_empty() && is_stopped(&store)? {
        identity.retire(vacated);
    }
    if identity != before {
        identity.write(&store)?;
    }
    known_stores::remember(&store)?;
    Ok(identity.urls)
}

/// Adds an object to the log of a store that no coordinator is using.
pub(crate) fn append(store: &Store, ledger: &mut Ledger, entries: Vec<Entry>) -> Result<()> {
    log::append_to(store.url(), ledger, entries, |batch| Operations::perform_all(store, batch))
}

/// This spares the operator a mistake. Safety rests on the log, in which a coordinator that is missed here gets fenced.
fn check_stopped(store: &Store) -> Result<()> {
    if is_stopped(store)? {
        return Ok(());
    }
    Err(Error::refused(format!("a coordinator is using the store {}; stop its cluster first", store.url())))
}

pub(crate) fn is_stopped(store: &Store) -> Result<bool> {
    let before = beacons(store)?;
    thread::sleep(if before.is_empty() { Duration::ZERO } else { BEACON_WATCH });
    Ok(beacons(store)?.iter().all(|beacon| before.contains(beacon)))
}

/// A copy of a link leads where the original does. The original may be out of sight, so no folder may lie outside the copy.
fn check_shares_no_folder(store: &Store) -> Result<()> {
    let root = real_url(store.url())?;
    for folder in cluster::FOLDERS {
        let target = real_url(&format!("{}/{folder}", root.trim_end_matches('/')))?;
        if !Path::new(&target).starts_with(&root) {
            return Err(Error::refused(format!(
                "{root}/{folder} is a link to {target}, which the original store may be using; replace the link with a \
                 copy of that folder, and adopt the store again"
            )));
        }
    }
    Ok(())
}

/// Refuses the store if this machine also sees it at a listed URL, and what is written here does not show there.
fn check_not_a_copy(store: &Store, identity: &StoreIdentity) -> Result<()> {
    let Some(original) = identity
        .urls
        .iter()
        .filter_map(|url| Store::open(url).ok())
        .find(|it| identity.is_at(it) == Ok(true))
    else {
        return Ok(());
    };
    // Coordinators skip a beacon that they cannot decode, and sweep it up if it is left behind.
    let probe = format!("{}/{:016x}", Beacon::FOLDER, crate::host::random());
    store.put(&probe, "probe".into())?;
    let is_shared = beacons(&original).map(|found| found.iter().any(|it| it.path == probe));
    store.delete(&probe)?;
    match is_shared? {
        true => Ok(()),
        false => Err(Error::refused(format!(
            "{} is a copy of {}, since what is written to one does not show in the other; run `lockstep store adopt` on it",
            store.url(),
            original.url()
        ))),
    }
}

fn beacons(store: &Store) -> Result<Vec<Object>> {
    let mut objects = store.list(Beacon::FOLDER)?;
    objects.retain(|object| Owned::Beacons.has_file(&object.path[Beacon::FOLDER.len() + 1..]));
    Ok(objects)
}

pub(crate) fn delete_beacons(store: &Store) -> Result<()> {
    store.delete_own(Beacon::FOLDER, Owned::Beacons)
}
