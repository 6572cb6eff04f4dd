//! Lets a coordinator skip the entries of the jobs that have expired. See journal/ledger-snapshot.md.
//!
//! The snapshot, `log-snapshot/base`, has a position of the log, and the ledger's past there. That past has a roster of the jobs
//! which it leaves out, and each of those has an [index](super::index).
//!
//! The log stays the only authority. Each of these files names an entry by its checksum, and so all entries before it. A file
//! that does not fit this log, as after a restore, is passed over.
//!
//! Invariant: a job that is neither in the ledger nor on its roster was never submitted, whatever files the store has lost.

use std::sync::Arc;

use lockstep_protocol::{LogEnd, StorageFault};
use lockstep_store::cluster::SNAPSHOT;
use lockstep_store::{Bytes, Error};
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::files::{LogFiles, holds};
use super::index::{self, Index, Run};
use super::layout::MOST_READS_AT_ONCE;
use crate::io::Io;
use crate::ledger::{JobRecord, Ledger, Past, Roster};
use crate::sealed::{seal, unseal_strictly};

/// Fewer jobs than this are not worth a new snapshot.
pub(super) const LEAST_JOBS: usize = 64;

/// This seed is no position of a log.
const SEED: u64 = u64::MAX - 1;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(super) past: Past,
    /// The checksum of the entry before the base.
    pub(super) previous: u64,
    /// All that it leaves out has ended by this entry.
    pub(super) through: LogEnd,
}

impl Snapshot {
    /// Every job that ended before `base` must have expired.
    pub(super) fn at(ledger: &Ledger, chain: &Chain, base: u64) -> Snapshot {
        Snapshot {
            past: ledger.past_before(base),
            previous: chain.end_at(base).checksum,
            through: chain.end(),
        }
    }

    pub(super) fn roster(&self) -> &Roster {
        &self.past.forgotten
    }

    /// Writes this snapshot, unless the store has one that a coordinator can start from as it is.
    pub(super) async fn repair(&self, io: &Io, files: &LogFiles) -> Result<(), Error> {
        let found = read(io, &files.store_url).await?;
        if found.as_ref().is_none_or(|it| !it.past.has_roster()) {
            io.store(&files.store_url).put(SNAPSHOT, self.encode()).await?;
            found.is_none().then(|| files.note_repair(SNAPSHOT));
        }
        Ok(())
    }

    fn encode(&self) -> Bytes {
        seal(SEED, self).1.into()
    }
}

/// A snapshot, and the encoded indexes of the jobs that it is the first to leave out, by path.
pub(crate) struct Draft {
    snapshot: Snapshot,
    indexes: Vec<(String, Bytes)>,
}

impl Draft {
    /// Every job that ended before `base` must have expired.
    pub(super) fn new(ledger: &Ledger, chain: &Chain, base: u64) -> Option<Draft> {
        let jobs = Vec::from_iter(ledger.runs().filter(|job| job.has_ended_before(base)));
        if jobs.len() < LEAST_JOBS {
            return None;
        }
        let index = |job: &JobRecord| {
            let mut positions = job.positions.clone();
            positions.sort_unstable();
            let last = chain.end_at(positions[positions.len() - 1] + 1);
            let run = Run { id: job.id.clone(), first: job.first_position(), submission: job.submission };
            (run.index_path(), Index { positions, last }.encode())
        };
        Some(Draft {
            snapshot: Snapshot::at(ledger, chain, base),
            indexes: jobs.into_iter().map(index).collect(),
        })
    }

    pub async fn write(self, io: Io, store_url: String) -> Result<Snapshot, Error> {
        let store = io.store(&store_url);
        let put = |(path, index): &(String, Bytes)| store.put(path, index.clone());
        for outcome in io.ask_each(&self.indexes, MOST_READS_AT_ONCE as usize, put).await {
            outcome?;
        }
        io.persist(|| store.put(SNAPSHOT, self.snapshot.encode())).await?;
        Ok(self.snapshot)
    }
}

/// Returns the store's snapshot, if it has one that can be read and that fits its log. Only an outage is an error.
///
/// The snapshot of an earlier release has no roster. Its indexes give one, if they are as many as the jobs that it leaves out.
pub(super) async fn find(io: &Io, store_url: &str) -> Result<Option<Snapshot>, Error> {
    let Some(mut snapshot) = read(io, store_url).await? else { return Ok(None) };
    if !snapshot.past.has_roster() {
        let listed = only_outages(index::list(io, store_url, snapshot.past.base).await)?;
        snapshot.past.forgotten = Arc::new(listed);
    }
    Ok(snapshot.past.has_roster().then_some(snapshot))
}

async fn read(io: &Io, store_url: &str) -> Result<Option<Snapshot>, Error> {
    let bytes = only_outages(io.store(store_url).get(SNAPSHOT).await)?;
    let Ok((_, snapshot)) = unseal_strictly::<Snapshot>(SEED, &bytes) else { return Ok(None) };
    Ok(only_outages(holds(io, store_url, snapshot.through).await)?.then_some(snapshot))
}

/// Takes whatever lastingly cannot be read for empty.
fn only_outages<T: Default>(outcome: Result<T, Error>) -> Result<T, Error> {
    match outcome {
        Err(Error::Unavailable(why)) if why.fault != StorageFault::BadSector => Err(Error::Unavailable(why)),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}
