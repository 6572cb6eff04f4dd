//! Lets a coordinator skip the entries of the jobs that have expired. See journal/ledger-snapshot.md.
//!
//! ```text
//! log-snapshot/base                     the snapshot: a position of the log, and the ledger's past there
//! log-snapshot/jobs/ID/POSITION-KEY     the index of a job that was submitted before that: where its entries are
//! ```
//!
//! The log stays the only authority. Each of these files names an entry by its checksum, and so all entries before it. A file
//! that does not fit this log, as after a restore, is passed over.
//!
//! Invariant: a snapshot is written only after the indexes of all jobs that it leaves out, and no index is ever deleted. So any
//! snapshot is true, however late it is written, and a job that has no index and is not in the ledger was never submitted.

use lockstep_protocol::{JobId, JobRef, LogEnd};
use lockstep_store::cluster::{SNAPSHOT, SNAPSHOT_FOLDER};
use lockstep_store::{Bytes, Error};
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::integrity::holds;
use super::layout::{MOST_READS_AT_ONCE, path};
use super::link::{decode, fault};
use crate::io::Io;
use crate::ledger::{JobRecord, Ledger, Past};
use crate::sealed::{has_checksum, seal, unseal_strictly};

/// Fewer jobs than this are not worth a new snapshot.
pub(super) const LEAST_JOBS: usize = 64;

const AT_ONCE: usize = MOST_READS_AT_ONCE as usize;

/// These seeds are no positions of a log.
const SNAPSHOT_SEED: u64 = u64::MAX - 1;
const INDEX_SEED: u64 = u64::MAX - 2;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(super) past: Past,
    /// The checksum of the entry before the base.
    pub(super) previous: u64,
    /// All that it leaves out has ended by this entry.
    pub(super) through: LogEnd,
}

#[derive(Serialize, Deserialize)]
struct Index {
    positions: Vec<u64>,
    last: LogEnd,
}

/// A snapshot and the encoded indexes, by path, that must be in the store before it.
pub(crate) struct Draft {
    snapshot: Snapshot,
    indexes: Vec<(String, Vec<u8>)>,
    has_predecessor: bool,
}

impl Draft {
    /// Every job that was submitted before `base` must have expired.
    pub(super) fn new(ledger: &Ledger, chain: &Chain, base: u64) -> Option<Draft> {
        let jobs = Vec::from_iter(ledger.runs().filter(|job| job.first_position() < base));
        if jobs.len() < LEAST_JOBS {
            return None;
        }
        let index = |job: &JobRecord| {
            let mut positions = job.positions.clone();
            positions.sort_unstable();
            let last = chain.end_at(positions[positions.len() - 1] + 1);
            let path =
                format!("{}/{:012}-{:016x}", folder_of(&job.id), job.first_position(), job.submission.0);
            (path, seal(INDEX_SEED, &Index { positions, last }).1)
        };
        let (past, previous) = (ledger.past_before(base), chain.end_at(base).checksum);
        let snapshot = Snapshot { past, previous, through: chain.end() };
        Some(Draft {
            snapshot,
            indexes: jobs.into_iter().map(index).collect(),
            has_predecessor: ledger.base > 0,
        })
    }

    pub async fn write(self, io: Io, store_url: String) -> Result<Snapshot, Error> {
        let store = io.store(&store_url);
        for outcome in
            io.ask_each(&self.indexes, AT_ONCE, |(path, index)| store.put(path, index.clone())).await
        {
            outcome?;
        }
        if self.has_predecessor {
            io.persist(|| check_present(&io, &store_url)).await?;
        }
        io.persist(|| store.put(SNAPSHOT, seal(SNAPSHOT_SEED, &self.snapshot).1)).await?;
        Ok(self.snapshot)
    }
}

fn folder_of(id: &JobId) -> String {
    format!("{SNAPSHOT_FOLDER}/jobs/{id}")
}

/// Returns the store's snapshot, if it has one that can be read and that fits its log. Only an outage is an error.
pub(super) async fn find(io: &Io, store_url: &str) -> Result<Option<Snapshot>, Error> {
    let read = async {
        let Ok((_, snapshot)) =
            unseal_strictly::<Snapshot>(SNAPSHOT_SEED, &io.store(store_url).get(SNAPSHOT).await?)
        else {
            return Ok(None);
        };
        Ok(holds(io, store_url, snapshot.through).await?.then_some(snapshot))
    };
    match read.await {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        outcome => Ok(outcome.unwrap_or(None)),
    }
}

/// Whoever has deleted the snapshot may have deleted the indexes too.
async fn check_present(io: &Io, store_url: &str) -> Result<(), Error> {
    match io.store(store_url).head(SNAPSHOT).await {
        Err(Error::NotFound(_)) => Err(Error::refused(format!(
            "{store_url}/{SNAPSHOT} is gone; start the coordinators again, so that they read the whole log"
        ))),
        outcome => outcome.map(drop),
    }
}

/// Returns the job, if it was submitted before the `base` of a ledger. Without a key, that is the last such job under its id.
pub(crate) async fn recall(
    io: &Io,
    store_url: &str,
    base: u64,
    job: &JobRef,
) -> Result<Option<JobRecord>, Error> {
    if base == 0 || job.id.check().is_err() {
        return Ok(None);
    }
    let (store, folder) = (io.store(store_url), folder_of(&job.id));
    for file in store.list(&folder).await?.iter().rev() {
        let Some((first, key)) = file.path[folder.len() + 1..].split_once('-') else { continue };
        let is_wanted = job.key.is_none_or(|wanted| key == format!("{:016x}", wanted.0));
        let Some(first) = first.parse().ok().filter(|&first| first < base && is_wanted) else { continue };
        let Ok((_, Index { positions, last })) = unseal_strictly(INDEX_SEED, &store.get(&file.path).await?)
        else {
            return Err(Error::Corrupt(format!(
                "{store_url}/{} is damaged; delete {SNAPSHOT_FOLDER}/, and start the coordinators again",
                file.path
            )));
        };
        let mut objects = Vec::new();
        for batch in positions.chunks(AT_ONCE) {
            for (position, get) in Vec::from_iter(batch.iter().map(|&it| (it, store.get(&path(it))))) {
                objects.push((position, get.await));
            }
        }
        // An index of entries that a restore has lost is for no job. Each position before the base has an entry, though.
        match objects.last() {
            Some((_, Ok(bytes))) if has_checksum(bytes, last.checksum) => {}
            Some((position, Err(Error::NotFound(_)))) if *position >= base => continue,
            Some((position, Ok(bytes))) if decode(*position, bytes).is_some() => continue,
            _ => {}
        }
        let entries_at = |(position, read): (u64, Result<Bytes, Error>)| {
            let entries = decode(position, &read?);
            Ok((
                position,
                entries.ok_or_else(|| fault(store_url, position, "is damaged; restore it from a backup"))?,
            ))
        };
        // On a disk that ignores case, the folder may also have the indexes of another id.
        if let found @ Some(_) =
            Ledger::recall(&job.id, first, objects.into_iter().map(entries_at).collect::<Result<_, Error>>()?)
        {
            return Ok(found);
        }
    }
    check_present(io, store_url).await.map(|()| None)
}
