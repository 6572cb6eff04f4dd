//! Checks that the log in the store is whole.
//!
//! A reader stops at the first empty position, so it would take a hole for the end of the log. A position is
//! known to have been written if a later one exists, if this coordinator has seen it, or if a leader's beacon
//! gives the log a greater length.
//!
//! Invariant: a position is called missing only after a get that began after that evidence was in hand. An
//! append that races with a check, or a listing that is out of date, can therefore cause no false alarm.
//! Nor can a mount that remembers an earlier miss: see [`find_written`].

use std::collections::BTreeMap;

use lockstep_protocol::{Beacon, LogEnd};
use lockstep_store::outputs::if_readable;
use lockstep_store::{Bytes, Error};

use super::chain::Chain;
use super::layout::{FOLDER, MOST_READS_AT_ONCE, list_from, path};
use super::link::{self, Cursor, ProofOfEntry};
use crate::io::Io;
use crate::sealed::has_checksum;

/// The store's version of the object at each position, as of one scrub.
pub(super) type Versions = BTreeMap<u64, String>;

/// Finds any missing object, from the base on, and any of the `chain` that has been damaged or replaced. It lists the
/// log, and reads only the objects whose versions are not those of the scrub `before`.
pub(super) async fn scrub(
    io: &Io,
    store_url: &str,
    chain: &Chain,
    before: &Versions,
) -> Result<Versions, Error> {
    let listing = list_from(io, store_url, chain.base());
    let announced = announced_length(&read_beacons(io, store_url).await?);
    // An entry that is a broken link spoils the listing. Reading each position then finds it missing.
    let listing = listing.await;
    if let Err(outage @ Error::Unavailable(_)) = listing {
        return Err(outage);
    }
    let versions: Versions = listing
        .iter()
        .flatten()
        .filter_map(|it| Some((position_of(&it.path)?, it.version.clone())))
        .collect();
    let (seen, last_listed) = (chain.end().length, versions.keys().next_back().copied());
    let length = last_listed.map_or(0, |last| last + 1).max(seen).max(announced);
    let mut suspects = (chain.base()..length).filter(|position| match versions.get(position) {
        Some(version) => *position < seen && before.get(position) != Some(version),
        None => true,
    });
    loop {
        let batch = suspects.by_ref().take(MOST_READS_AT_ONCE as usize);
        let gets = Vec::from_iter(batch.map(|position| (position, find_written(io, store_url, position))));
        if gets.is_empty() {
            break;
        }
        for (position, get) in gets {
            let Some(bytes) = get.await? else {
                let evidence = match versions.range(position + 1..).next() {
                    Some((later, _)) if position < seen => ProofOfEntry::LaterEntry(*later),
                    Some((later, _)) => ProofOfEntry::later_entry(*later, position, announced),
                    None if position < announced => ProofOfEntry::Beacon(announced),
                    None => ProofOfEntry::ReadBefore,
                };
                return Err(link::missing(store_url, position, evidence));
            };
            if position < seen
                && Cursor::after(store_url, chain.end_at(position)).verify(&bytes)?.checksum
                    != chain.end_at(position + 1).checksum
            {
                return Err(link::replaced(store_url, position));
            }
        }
    }
    listing.map(|_| versions)
}

/// Fails if the position is a hole. A takeover waits for this, so it lists the log, which may be long, only to
/// confirm a hole. It gives the beacons that it has read.
pub(super) async fn check_not_a_hole(io: &Io, store_url: &str, position: u64) -> Result<Vec<Beacon>, Error> {
    let next = find(io, store_url, &path(position + 1));
    let beacons = read_beacons(io, store_url).await?;
    let evidence = match (announced_length(&beacons), next.await?) {
        (length, Some(_)) => ProofOfEntry::later_entry(position + 1, position, length),
        (length, None) if length > position => ProofOfEntry::Beacon(length),
        _ => return Ok(beacons),
    };
    let found = find_written(io, store_url, position).await?;
    found.map(|_| beacons).ok_or_else(|| link::missing(store_url, position, evidence))
}

/// Fails if the store has been emptied, or put back to an earlier copy, since this entry was read or written.
/// It starts its get at once.
pub(super) fn check_last(io: &Io, store_url: &str, last: LogEnd) -> impl Future<Output = Result<(), Error>> {
    let get = last.length.checked_sub(1).map(|position| (position, find_written(io, store_url, position)));
    async move {
        let Some((position, get)) = get else { return Ok(()) };
        match get.await? {
            Some(bytes) if has_checksum(&bytes, last.checksum) => Ok(()),
            Some(_) => Err(link::replaced(store_url, position)),
            None => Err(link::missing(store_url, position, ProofOfEntry::ReadBefore)),
        }
    }
}

/// Whether the store's log has this entry, and so all before it.
pub(crate) async fn holds(io: &Io, store_url: &str, end: LogEnd) -> Result<bool, Error> {
    let found = find(io, store_url, &path(end.length.saturating_sub(1))).await?;
    Ok(found.is_some_and(|bytes| has_checksum(&bytes, end.checksum)))
}

/// The greatest length that a leader's beacon gives the log. Beacons outlive their owners until a later leader
/// deletes them, and that leader's own then gives a greater length.
fn announced_length(beacons: &[Beacon]) -> u64 {
    beacons.iter().map(|beacon| beacon.log_length).max().unwrap_or(0)
}

pub(crate) async fn read_beacons(io: &Io, store_url: &str) -> Result<Vec<Beacon>, Error> {
    Ok(read_beacon_files(io, store_url).await?.iter().filter_map(|bytes| Beacon::decode(bytes)).collect())
}

/// Returns the bytes of each beacon, even of one that another release has written.
pub(crate) async fn read_beacon_files(io: &Io, store_url: &str) -> Result<Vec<Bytes>, Error> {
    let objects = io.store(store_url).list(Beacon::FOLDER).await?;
    let mut beacons = Vec::new();
    for get in Vec::from_iter(objects.iter().map(|object| find(io, store_url, &object.path))) {
        beacons.extend(get.await?);
    }
    Ok(beacons)
}

/// Starts a get at once for a position that is known to have been written, and tries twice. An NFS client repeats
/// an earlier "not found" from its cache until it looks at the folder again, which a listing makes it do.
fn find_written(
    io: &Io,
    store_url: &str,
    position: u64,
) -> impl Future<Output = Result<Option<Bytes>, Error>> {
    let first_try = find(io, store_url, &path(position));
    async move {
        if let Some(bytes) = first_try.await? {
            return Ok(Some(bytes));
        }
        // A broken link spoils a folder's listing. A bucket that cannot be listed may be out of reach behind a proxy.
        let listing = list_from(io, store_url, position).await;
        if_readable(if store_url.starts_with('/') { listing } else { Ok(listing?) })?;
        find(io, store_url, &path(position)).await
    }
}

/// Starts a get at once. An object that does not exist gives `None`.
pub(super) fn find(
    io: &Io,
    store_url: &str,
    path: &str,
) -> impl Future<Output = Result<Option<Bytes>, Error>> + use<> {
    let get = io.store(store_url).get(path);
    async {
        match get.await {
            Err(Error::NotFound(_)) => Ok(None),
            found => found.map(Some),
        }
    }
}

/// `None` for another file in the folder, such as an editor's backup of an entry.
fn position_of(object_path: &str) -> Option<u64> {
    let position = object_path.strip_prefix(FOLDER)?.strip_prefix('/')?.parse().ok()?;
    (position < u64::MAX && path(position) == object_path).then_some(position)
}
