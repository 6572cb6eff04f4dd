//! Adds one object to the log.
//!
//! An entry counts only if the store still has the one before it, and has none after it that follows another.

use lockstep_store::{Bytes, Error};

use super::files::{LogFiles, find};
use super::integrity::check_last;
use super::layout::{copy_path, path};
use super::link::{self, Cursor, Link, ProofOfEntry};
use super::reader::{outlast, settle};
use crate::io::Io;
use crate::ledger::Entry;

/// Returns the object that holds the position in the end, ours or another's.
pub(super) async fn append(
    io: &Io,
    files: &LogFiles,
    at: &Cursor,
    entries: Vec<Entry>,
) -> Result<Link, Error> {
    let (own, bytes) = at.encode(io.nonce(), entries);
    // These checks run beside the create, so that they cost no time.
    let first_check = check_last(io, files, at.last());
    let first_look = find(io, &at.store_url, &path(at.position + 1));
    let has_original = create(io, files, at, &path(at.position), &bytes).await?;
    if first_check.await.is_err() {
        outlast(io, || check_last(io, files, at.last())).await?;
    }
    let link = if has_original && create(io, files, at, &copy_path(at.position), &bytes).await? {
        own
    } else {
        let is_gone = || link::missing(&at.store_url, at.position, ProofOfEntry::ReadBefore);
        outlast(io, || async { settle(io, files, at).await?.ok_or_else(is_gone) }).await?
    };
    let mut after = at.clone();
    after.advance(&link);
    if !first_look.await.is_ok_and(|next| next.is_none_or(|bytes| after.verify(&bytes).is_ok())) {
        outlast(io, || settle(io, files, &after)).await?;
    }
    Ok(link)
}

/// Returns whether the file holds these bytes, and not others.
async fn create(io: &Io, files: &LogFiles, at: &Cursor, path: &str, bytes: &Bytes) -> Result<bool, Error> {
    let (store, mut retries, mut has_landed) = (io.store(&at.store_url), io.retries(), false);
    loop {
        let Err(error) = store.create(path, bytes.clone()).await else { return Ok(true) };
        // No error says who holds the position: a put whose reply was lost collides with itself.
        match store.get(path).await {
            Ok(found) if found != bytes => return Ok(false),
            // In a folder an entry shows before it is synced. Only a collision vouches that it has been.
            Ok(_) if matches!(error, Error::AlreadyExists(_)) => return Ok(true),
            Ok(_) if !std::mem::replace(&mut has_landed, true) => {}
            _ => retries.after(&error).await,
        }
        // An outage may end with a restore.
        outlast(io, || check_last(io, files, at.last())).await?;
    }
}
