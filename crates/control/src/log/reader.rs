//! Reads the log forwards, from the start or from a snapshot's base.

use lockstep_protocol::LogEnd;
use lockstep_store::Error;

use super::chain::Chain;
use super::files::{AbsentCopy, LogFiles};
use super::index;
use super::layout::{MOST_READS_AT_ONCE, list_from, path};
use super::link::{self, Cursor, Link, ProofOfEntry, needs_migration};
use super::snapshot::{self, Snapshot};
use crate::io::Io;
use crate::ledger::Ledger;

/// A reader holds no more entries than this before it applies or drops them, since the log grows for the store's whole life.
pub(super) const LONGEST_STRETCH: usize = 256;

/// The objects at consecutive positions.
pub(super) type Stretch = Vec<Link>;

/// Returns the ledger and the chain at a snapshot's base, or at the log's start.
pub(super) async fn begin_at(
    io: &Io,
    files: &LogFiles,
    snapshot: Option<Snapshot>,
) -> Result<(Ledger, Chain), Error> {
    let Some(Snapshot { past, previous, .. }) = snapshot else { return Ok(Default::default()) };
    let (positions, start) = (past.carried_positions(), LogEnd { length: past.base, checksum: previous });
    let (carried, _) =
        reread(|| index::recall_jobs(io, files, &positions, |id| past.first_position_of(id))).await?;
    Ok((Ledger::after(past, carried), Chain::after(start)))
}

/// Begins at the store's snapshot, if it has one.
pub(super) async fn begin(io: &Io, files: &LogFiles) -> Result<(Ledger, Chain), Error> {
    begin_at(io, files, snapshot::find(io, &files.store_url).await?).await
}

/// The ledger of this cluster's store, as far as its first empty position.
pub(crate) async fn read_ledger(io: &Io, store_url: &str) -> Result<Ledger, Error> {
    let files = LogFiles::read_only(store_url);
    let (mut ledger, chain) = begin(io, &files).await?;
    // The listing makes an NFS client forget that it once found an entry absent. A broken link spoils it.
    lockstep_store::outputs::if_readable(list_from(io, store_url, path, ledger.base).await)?;
    read_all(io, &files, chain.end(), |link| ledger.extend(link.entries)).await?;
    Ok(ledger)
}

/// Returns the end that it has come to.
pub(super) async fn read_all(
    io: &Io,
    files: &LogFiles,
    after: LogEnd,
    mut take: impl FnMut(Link),
) -> Result<LogEnd, Error> {
    let (mut next, mut has_more) = (Cursor::after(&files.store_url, after), false);
    let mut is_unmigrated = false;
    loop {
        let stretch = reread(|| read(io, files, next.clone(), has_more)).await?;
        has_more = stretch.len() == LONGEST_STRETCH;
        for link in stretch {
            next.advance(&link);
            is_unmigrated = link.is_of_earlier_format;
            take(link);
        }
        if !has_more {
            return if is_unmigrated {
                Err(Error::Corrupt(needs_migration(&files.store_url)))
            } else {
                Ok(next.last())
            };
        }
    }
}

/// Reads up to the first empty position, or [`LONGEST_STRETCH`] entries. That takes one round trip when nothing is new.
///
/// An original that the next one follows is right. So only the first and the last of a run of originals are compared with their copies.
pub(super) async fn read(
    io: &Io,
    files: &LogFiles,
    mut next: Cursor,
    expects_many: bool,
) -> Result<Stretch, Error> {
    let mut stretch = Stretch::new();
    while stretch.len() < LONGEST_STRETCH {
        let Some(link) = settle(io, files, &next).await? else { break };
        next.advance(&link);
        stretch.push(link);
        if let Some(last) = read_originals(io, next.clone(), expects_many, &mut stretch).await {
            let is_gone = || link::missing(&last.store_url, last.position, ProofOfEntry::ReadBefore);
            let link = settle(io, files, &last).await?.ok_or_else(is_gone)?;
            next = last;
            next.advance(&link);
            *stretch.last_mut().expect("an original has been read") = link;
        }
    }
    Ok(stretch)
}

/// Returns the entry at a position, once both of its files hold it.
pub(super) async fn settle(io: &Io, files: &LogFiles, at: &Cursor) -> Result<Option<Link>, Error> {
    files.settle(io, at.position, AbsentCopy::IsLate, |file| at.verify(file)).await
}

/// Adds originals for as long as each follows the one before, and returns where the last of them lies. The batches grow,
/// unless it `expects_many`.
async fn read_originals(
    io: &Io,
    mut next: Cursor,
    expects_many: bool,
    stretch: &mut Stretch,
) -> Option<Cursor> {
    let (store, mut last) = (io.store(&next.store_url), None);
    while stretch.len() < LONGEST_STRETCH {
        let count =
            if expects_many { MOST_READS_AT_ONCE } else { MOST_READS_AT_ONCE.min(stretch.len() as u64) };
        let positions = (next.position..next.position + count).take(LONGEST_STRETCH - stretch.len());
        for get in Vec::from_iter(positions.map(|position| store.get(&path(position)))) {
            let Ok(link) = get.await.and_then(|bytes| next.verify(&bytes)) else { return last };
            last = Some(next.clone());
            next.advance(&link);
            stretch.push(link);
        }
    }
    last
}

/// Tries again after any error but a fault in the log. Even a refusal may pass, since credentials are renewed
/// and permissions restored.
pub(super) async fn outlast<T, F: Future<Output = Result<T, Error>>>(
    io: &Io,
    try_once: impl Fn() -> F,
) -> Result<T, Error> {
    reread(|| io.retry_unless(|error| matches!(error, Error::Corrupt(_)), &try_once)).await
}

/// Believes a fault in the log only when two readings in a row find the same, since one reading can be wrong by itself.
pub(super) async fn reread<T, F: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> F,
) -> Result<T, Error> {
    let mut suspected = None;
    loop {
        match read().await {
            Err(fault @ Error::Corrupt(_)) if suspected.as_ref() != Some(&fault) => suspected = Some(fault),
            outcome => return outcome,
        }
    }
}
