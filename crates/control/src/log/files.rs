//! The two files of each position of the log, either of which can replace the other.
//!
//! ```text
//! log/POSITION         the original, whose create decides between writers
//! log-copy/POSITION    the copy, which is created from the original that has won
//! ```
//!
//! Invariant: a coordinator applies an entry only once its copy exists, and where the two differ, a sound copy is right. So if an
//! original is lost and a zombie fills its place, the zombie meets the copy and gives way. A lost copy can only be made from the
//! same original again.

use std::cell::RefCell;
use std::rc::Rc;

use lockstep_protocol::{LogEnd, LogHealth, StorageFault};
use lockstep_store::outputs::if_readable;
use lockstep_store::{Bytes, Error};

use super::layout::{copy_path, list_from, path};
use crate::io::Io;
use crate::sealed::{self, has_checksum};

/// The releases that wrote earlier formats made no copies.
const FIRST_FORMAT_WITH_COPIES: u32 = 6;

/// The files of one store's log. Clones share what they have found.
#[derive(Clone)]
pub(crate) struct LogFiles {
    pub(super) store_url: String,
    /// This is `None` for a reader that writes nothing.
    health: Option<Rc<RefCell<LogHealth>>>,
}

/// What to do about a copy that is absent.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AbsentCopy {
    /// The entry's writer may still be about to create it.
    IsLate,
    IsLost,
}

impl LogFiles {
    pub(super) fn repairing(store_url: &str) -> LogFiles {
        LogFiles { store_url: store_url.to_owned(), health: Some(Rc::default()) }
    }

    pub(super) fn read_only(store_url: &str) -> LogFiles {
        LogFiles { store_url: store_url.to_owned(), health: None }
    }

    pub(super) fn may_write(&self) -> bool {
        self.health.is_some()
    }

    pub fn health(&self) -> LogHealth {
        self.health.as_ref().map(|health| health.borrow().clone()).unwrap_or_default()
    }

    pub(super) fn note(&self, change: impl FnOnce(&mut LogHealth)) {
        if let Some(health) = &self.health {
            change(&mut health.borrow_mut());
        }
    }

    pub(super) fn note_repair(&self, path: &str) {
        tracing::warn!("{}/{path} was missing or damaged, and has been written again", self.store_url);
        self.note(|health| health.repaired_files += 1);
    }

    /// Starts a get of the original and of the copy at once.
    pub(super) fn find_both(
        &self,
        io: &Io,
        position: u64,
    ) -> impl Future<Output = Result<[Option<Bytes>; 2], Error>> + use<> {
        let [original, copy] = [path, copy_path].map(|path| find(io, &self.store_url, &path(position)));
        let is_bad = |error: &Error| error.fault() == StorageFault::BadSector;
        async move {
            // A file that the disk fails to read counts as damaged only if the disk gives the other.
            match (original.await, copy.await) {
                (Err(error), Ok(Some(copy))) if is_bad(&error) => Ok([Some(Bytes::new()), Some(copy)]),
                (Ok(Some(original)), Err(error)) if is_bad(&error) => {
                    Ok([Some(original), Some(Bytes::new())])
                }
                (original, copy) => Ok([original?, copy?]),
            }
        }
    }

    /// Returns what `judge` makes of the sound file at a position, and repairs the other. It gives `None` if both are absent, and
    /// the judge's error if neither is sound.
    pub(super) async fn settle<T>(
        &self,
        io: &Io,
        position: u64,
        absent_copy: AbsentCopy,
        judge: impl Fn(&Bytes) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let (store, mut earlier) = (io.store(&self.store_url), None);
        loop {
            let found = self.find_both(io, position).await?;
            let (right, value) = match choose(&found, &judge) {
                None => return Ok(None),
                Some(chosen) => chosen?,
            };
            let [has_original, has_copy] = found.each_ref().map(|file| file.as_ref() == Some(&right));
            if has_original && has_copy || !self.may_write() {
                return Ok(Some(value));
            }
            // One reading can be wrong by itself, and a create can lose to the entry's writer.
            let is_second_look = earlier.replace(found.clone()).is_some_and(|it| it == found);
            if found[1].is_none() {
                match store.create(&copy_path(position), right.clone()).await {
                    // An NFS client repeats an earlier "not found" until it lists the folder.
                    Err(Error::AlreadyExists(_)) if !is_second_look => {
                        if_readable(list_from(io, &self.store_url, copy_path, position).await)?;
                        continue;
                    }
                    // The name is taken by something that is no file, such as a broken link.
                    Err(Error::AlreadyExists(_)) => {
                        _ = store.put(&copy_path(position), right.clone()).await?
                    }
                    outcome => _ = outcome?,
                }
                let had_one =
                    matches!(sealed::open(position, &right), Ok((_, FIRST_FORMAT_WITH_COPIES.., _)));
                if had_one && absent_copy == AbsentCopy::IsLost {
                    self.note_repair(&copy_path(position));
                }
            } else if !is_second_look {
                continue;
            } else if has_original {
                store.put(&copy_path(position), right).await?;
                self.note_repair(&copy_path(position));
            } else {
                match store.put(&path(position), right).await {
                    Ok(_) => self.note_repair(&path(position)),
                    Err(error) => tracing::warn!("cannot repair the log from its copy: {error}"),
                }
            }
            return Ok(Some(value));
        }
    }

    /// Like [`LogFiles::settle`], for a position that is known to have been written. It starts a get at once, and looks no further
    /// if the original is sound.
    pub(super) fn read_written<T>(
        &self,
        io: &Io,
        position: u64,
        judge: impl Fn(&Bytes) -> Result<T, Error>,
    ) -> impl Future<Output = Result<Option<T>, Error>> {
        let original = find(io, &self.store_url, &path(position));
        async move {
            if let Ok(Some(original)) = original.await
                && let Ok(value) = judge(&original)
            {
                return Ok(Some(value));
            }
            if let found @ Some(_) = self.settle(io, position, AbsentCopy::IsLate, &judge).await? {
                return Ok(found);
            }
            // An NFS client repeats an earlier "not found" from its cache until it looks at the folder again. A broken link spoils
            // a folder's listing. A bucket that cannot be listed may be out of reach behind a proxy.
            for listing in [path, copy_path].map(|path| list_from(io, &self.store_url, path, position)) {
                let listing = listing.await;
                if_readable(if self.store_url.starts_with('/') { listing } else { Ok(listing?) })?;
            }
            self.settle(io, position, AbsentCopy::IsLate, &judge).await
        }
    }
}

/// Returns the file that is right, with what `judge` makes of it, or else the first fault.
pub(super) fn choose<T>(
    [original, copy]: &[Option<Bytes>; 2],
    judge: impl Fn(&Bytes) -> Result<T, Error>,
) -> Option<Result<(Bytes, T), Error>> {
    let judge = |file: &Bytes| judge(file).map(|value| (file.clone(), value));
    match copy.as_ref().map(judge) {
        Some(Ok(sound)) => Some(Ok(sound)),
        fault => original.as_ref().map(judge).or(fault),
    }
}

/// Whether the store's log has this entry, and so all before it.
pub(crate) async fn holds(io: &Io, store_url: &str, end: LogEnd) -> Result<bool, Error> {
    for path in [path, copy_path] {
        let found = find(io, store_url, &path(end.length.saturating_sub(1))).await?;
        if found.is_some_and(|bytes| has_checksum(&bytes, end.checksum)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns when an entry was written, by the store's clock. A file that has been repaired is younger than its entry.
pub(crate) async fn date_of(io: &Io, store_url: &str, position: u64) -> Result<u64, Error> {
    let [original, copy] = [path, copy_path].map(|path| io.store(store_url).head(&path(position)));
    match (original.await, copy.await) {
        (Ok(original), Ok(copy)) => Ok(original.modified_unix_seconds.min(copy.modified_unix_seconds)),
        (Ok(only), Err(Error::NotFound(_))) | (Err(Error::NotFound(_)), Ok(only)) => {
            Ok(only.modified_unix_seconds)
        }
        (Err(Error::NotFound(_)), Err(error)) | (Err(error), _) | (_, Err(error)) => Err(error),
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
