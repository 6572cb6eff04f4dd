//! The object at one position of the log, and what to tell the user when it is missing or unreadable.
//!
//! The objects form a hash chain: each holds the checksum of the one before it. An object from another store's
//! log is therefore refused, even at its own position.
//!
//! A log may begin with objects of earlier formats. They count as empty, since the object that a migration has appended to them
//! holds all that they add up to.

use lockstep_protocol::{Beacon, LogEnd};
use lockstep_store::{Bytes, Error};
use serde::{Deserialize, Serialize};

use super::layout::path;
use crate::ledger::Entry;
use crate::sealed::{
    self, FORMAT, OLDEST_READ_FORMAT, Unreadable, checksum_of, seal, unseal, unseal_strictly,
};

const REMEDY: &str =
    "its copy cannot replace it, so restore it from a backup, or start the cluster on a new store";

/// It is sealed with its position.
#[derive(Serialize, Deserialize)]
struct Body {
    /// Lets a writer recognise its own object after a lost reply.
    nonce: u64,
    /// The checksum of the object before this one, or 0 for the first.
    previous: u64,
    entries: Vec<Entry>,
}

/// An object that has been verified or written.
pub(super) struct Link {
    pub checksum: u64,
    pub entries: Vec<Entry>,
    pub is_of_earlier_format: bool,
}

/// Returns the object that follows this end of a log, for a command that appends while no coordinator runs.
pub fn encode_after(end: LogEnd, entries: Vec<Entry>) -> Bytes {
    Cursor::after("", end).encode(0, entries).1
}

/// An object that [`decode`] reads at this position, for tests of the encoding. It is part of no chain.
pub fn encode(position: u64, entries: Vec<Entry>) -> Bytes {
    encode_after(LogEnd { length: position, checksum: 0 }, entries)
}

/// The entries in the object at one position, or `None` if it cannot be read.
pub fn decode(position: u64, bytes: &[u8]) -> Option<Vec<Entry>> {
    unseal_strictly::<Body>(position, bytes).ok().map(|(_, body)| body.entries)
}

/// A position in one store's log, with the checksum of the object before it.
#[derive(Clone)]
pub(super) struct Cursor {
    pub store_url: String,
    pub position: u64,
    previous: u64,
}

impl Cursor {
    pub fn after(store_url: &str, last: LogEnd) -> Cursor {
        Cursor { store_url: store_url.to_owned(), position: last.length, previous: last.checksum }
    }

    /// The entry before this position.
    pub fn last(&self) -> LogEnd {
        LogEnd { length: self.position, checksum: self.previous }
    }

    pub fn advance(&mut self, link: &Link) {
        (self.position, self.previous) = (self.position + 1, link.checksum);
    }

    pub fn encode(&self, nonce: u64, entries: Vec<Entry>) -> (Link, Bytes) {
        let body = Body { nonce, previous: self.previous, entries };
        let (checksum, bytes) = seal(self.position, &body);
        (Link { checksum, entries: body.entries, is_of_earlier_format: false }, bytes.into())
    }

    pub fn verify(&self, bytes: &[u8]) -> Result<Link, Error> {
        match open(&self.store_url, self.position, bytes)? {
            (_, Some(previous)) if previous != self.previous => {
                let what = format!(
                    "does not follow the entry before it, so one of the two is from another store, or has taken the \
                     place of an entry that was lost; {REMEDY}"
                );
                Err(fault(&self.store_url, self.position, &what))
            }
            (link, _) => Ok(link),
        }
    }
}

/// Returns the object, and the checksum that it gives the one before it, unless it is of an earlier format.
pub(super) fn open(store_url: &str, position: u64, bytes: &[u8]) -> Result<(Link, Option<u64>), Error> {
    Ok(match unseal_strictly::<Body>(position, bytes) {
        Ok((checksum, body)) => {
            (Link { checksum, entries: body.entries, is_of_earlier_format: false }, Some(body.previous))
        }
        Err(why) => {
            excuse(store_url, position, why)?;
            (Link { checksum: checksum_of(bytes), entries: Vec::new(), is_of_earlier_format: true }, None)
        }
    })
}

/// Checks that an object is intact, and has the `checksum` if that is known. It returns the second value of [`open`], in less time.
pub(super) fn skim(
    store_url: &str,
    position: u64,
    checksum: Option<u64>,
    bytes: &[u8],
) -> Result<Option<u64>, Error> {
    #[derive(Deserialize)]
    struct Head {
        previous: u64,
    }
    checksum.map(|checksum| check_is(store_url, position, checksum, bytes)).transpose()?;
    match unseal::<Head>(position, bytes) {
        Ok((_, head)) => Ok(Some(head.previous)),
        Err(why) => excuse(store_url, position, why).map(|()| None),
    }
}

/// Checks that an object is intact, and is the one with this checksum.
pub(super) fn check_is(store_url: &str, position: u64, checksum: u64, bytes: &[u8]) -> Result<(), Error> {
    match sealed::open(position, bytes) {
        Err(Unreadable::Damaged) => excuse(store_url, position, Unreadable::Damaged),
        _ if checksum_of(bytes) == checksum => Ok(()),
        _ => Err(replaced(store_url, position)),
    }
}

/// Passes an object of an earlier format, and says what is wrong with any other that cannot be read.
fn excuse(store_url: &str, position: u64, why: Unreadable) -> Result<(), Error> {
    let what = match why {
        Unreadable::Unversioned | Unreadable::OtherFormat(..OLDEST_READ_FORMAT) => return Ok(()),
        Unreadable::Damaged => format!("is damaged, truncated or misplaced; {REMEDY}"),
        Unreadable::OtherFormat(format) => format!(
            "is in format {format}, and this version of Lockstep reads none after {FORMAT}; use the newer \
             version that wrote it, or give this one a new store"
        ),
        Unreadable::Unknown(what) => format!(
            "holds something that this version of Lockstep does not know ({what}); use the newer version \
             that wrote it, or give this one a new store"
        ),
    };
    Err(fault(store_url, position, &what))
}

/// Why a position that is empty is known to have been written.
pub(super) enum ProofOfEntry {
    LaterEntry(u64),
    /// The only evidence is this later entry, and a beacon gives the log a length that does not reach the position.
    LaterEntryPastBeacon(u64),
    ReadBefore,
    /// It lies before the end that the log has been read to.
    BeforeEnd,
    /// A leader's beacon gives the log this length.
    Beacon(u64),
}

impl ProofOfEntry {
    /// `announced` is the length that the beacons give the log, or 0.
    pub fn later_entry(later: u64, position: u64, announced: u64) -> ProofOfEntry {
        match (1..=position).contains(&announced) {
            true => ProofOfEntry::LaterEntryPastBeacon(later),
            false => ProofOfEntry::LaterEntry(later),
        }
    }
}

pub(super) fn missing(store_url: &str, position: u64, evidence: ProofOfEntry) -> Error {
    let what = match evidence {
        ProofOfEntry::LaterEntry(later) => format!("is missing, although {} exists; {REMEDY}", path(later)),
        ProofOfEntry::LaterEntryPastBeacon(later) => format!(
            "is missing, although {} exists; {REMEDY}. If this store is itself a backup that was copied while the cluster \
             ran, delete the entries after {} and their copies, which were written during the copying",
            path(later),
            path(position)
        ),
        ProofOfEntry::ReadBefore => format!("is missing, although this coordinator has seen it; {REMEDY}"),
        ProofOfEntry::BeforeEnd => format!("is missing; {REMEDY}"),
        ProofOfEntry::Beacon(length) => format!(
            "is missing, although a leader recorded in {}/ that the log had {length} entries; {REMEDY}",
            Beacon::FOLDER
        ),
    };
    fault(store_url, position, &what)
}

pub(super) fn replaced(store_url: &str, position: u64) -> Error {
    fault(store_url, position, &format!("has been replaced by another entry; {REMEDY}"))
}

/// Returns the reason for refusing a store that an earlier release was the last to write.
pub fn needs_migration(store_url: &str) -> String {
    format!(
        "the store {store_url} is from an earlier release of Lockstep, or its migration is unfinished; stop its cluster, \
         and run `lockstep store migrate --store {store_url}`"
    )
}

/// Returns the error for a log whose object at this position is as `what` says.
pub fn fault(store_url: &str, position: u64, what: &str) -> Error {
    Error::Corrupt(format!("the cluster's log cannot be used: {store_url}/{} {what}", path(position)))
}
