//! Checks that the log in the store is whole.
//!
//! A reader stops at the first empty position, so it would take a hole for the end of the log. A position is
//! known to have been written if a later one exists, if this coordinator has seen it, or if a leader's beacon
//! gives the log a greater length.
//!
//! Invariant: a position is called missing only after a get that began after that evidence was in hand. An
//! append that races with a check, or a listing that is out of date, can therefore cause no false alarm.
//! Nor can a mount that remembers an earlier miss: see [`LogFiles::read_written`].

use std::collections::BTreeMap;

use lockstep_protocol::{Beacon, LogEnd};
use lockstep_store::{Bytes, Error};

use super::chain::Chain;
use super::files::{LogFiles, find};
use super::layout::{MOST_READS_AT_ONCE, list_from, path, position_of};
use super::link::{self, Cursor, ProofOfEntry};
use crate::io::{Io, side_by_side};

/// The store's version of the object at each position, as of one scrub.
pub(super) type Versions = BTreeMap<u64, String>;

/// Repairs any missing original, from the base on, and any of the `chain` that has been damaged or replaced. It lists the
/// originals, and reads only those whose versions are not those of the scrub `before`.
pub(super) async fn scrub(
    io: &Io,
    files: &LogFiles,
    chain: &Chain,
    before: &Versions,
) -> Result<Versions, Error> {
    let store_url = &files.store_url;
    let listing = list_from(io, store_url, path, chain.base());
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
    let judge = |position, file: &Bytes| {
        if position >= seen {
            return link::skim(store_url, position, None, file).map(drop);
        }
        let is_same = Cursor::after(store_url, chain.end_at(position)).verify(file)?.checksum
            == chain.end_at(position + 1).checksum;
        is_same.then_some(()).ok_or_else(|| link::replaced(store_url, position))
    };
    loop {
        let batch = Vec::from_iter(suspects.by_ref().take(MOST_READS_AT_ONCE as usize));
        if batch.is_empty() {
            break;
        }
        let reads =
            batch.iter().map(|&position| files.read_written(io, position, move |file| judge(position, file)));
        for (&position, found) in batch.iter().zip(side_by_side(reads).await) {
            if found?.is_none() {
                let evidence = match versions.range(position + 1..).next() {
                    Some((later, _)) if position < seen => ProofOfEntry::LaterEntry(*later),
                    Some((later, _)) => ProofOfEntry::later_entry(*later, position, announced),
                    None if position < announced => ProofOfEntry::Beacon(announced),
                    None => ProofOfEntry::ReadBefore,
                };
                return Err(link::missing(store_url, position, evidence));
            }
        }
    }
    listing.map(|_| versions)
}

/// Fails if the position is a hole. A takeover waits for this, so it lists the log, which may be long, only to
/// confirm a hole. It gives the beacons that it has read.
pub(super) async fn check_not_a_hole(io: &Io, files: &LogFiles, position: u64) -> Result<Vec<Beacon>, Error> {
    let next = files.find_both(io, position + 1);
    let beacons = read_beacons(io, &files.store_url).await?;
    let evidence = match (announced_length(&beacons), next.await?) {
        (length, [None, None]) if length <= position => return Ok(beacons),
        (length, [None, None]) => ProofOfEntry::Beacon(length),
        (length, _) => ProofOfEntry::later_entry(position + 1, position, length),
    };
    let url = &files.store_url;
    let found = files.read_written(io, position, |file| link::skim(url, position, None, file)).await?;
    found.map(|_| beacons).ok_or_else(|| link::missing(url, position, evidence))
}

/// Fails if the store has been emptied, or put back to an earlier copy, since this entry was read or written.
/// It starts its get at once.
pub(super) fn check_last(io: &Io, files: &LogFiles, last: LogEnd) -> impl Future<Output = Result<(), Error>> {
    let url = &files.store_url;
    let get = last.length.checked_sub(1).map(|position| {
        (
            position,
            files.read_written(io, position, move |file| link::check_is(url, position, last.checksum, file)),
        )
    });
    async move {
        let Some((position, get)) = get else { return Ok(()) };
        get.await?.ok_or_else(|| link::missing(url, position, ProofOfEntry::ReadBefore))
    }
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
