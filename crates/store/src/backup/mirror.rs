//! Brings a copy's files up to date with a listing of the store.

use std::collections::BTreeMap;
use std::{fs, io, thread};

use bytes::Bytes;
use lockstep_protocol::{JobId, StorageFault};
use parking_lot::Mutex;

use super::paths::{LOST_AND_FOUND, WITNESSES, entry_name, is_under};
use super::patience::Patience;
use super::rights::Rights;
use crate::cluster::{FOLDERS, LOG_FOLDER};
use crate::outputs::SUCCESS;
use crate::{Error, Object, Result, Store, no_thread};

const COPIES_AT_ONCE: usize = 16;
const PIECE_BYTES: u64 = 8 << 20;

pub(super) struct Mirror<'a> {
    store: &'a Store,
    copy: &'a Store,
    rights: &'a Rights<'a>,
    patience: &'a Patience<'a>,
    /// What the copy holds, by path.
    copied: Mutex<BTreeMap<String, Object>>,
}

impl<'a> Mirror<'a> {
    pub fn new(store: &'a Store, copy: &'a Store, rights: &'a Rights, patience: &'a Patience) -> Mirror<'a> {
        Mirror { store, copy, rights, patience, copied: Mutex::default() }
    }

    pub fn list(&self) -> Result<Vec<Object>> {
        let is_wanted = |path: &str| !is_under(path, LOST_AND_FOUND) && !self.is_stray_link(path);
        let mut files = self.patience.bear(|| self.store.list_from("", &is_wanted))?;
        files.retain(|file| !is_under(&file.path, LOST_AND_FOUND));
        Ok(files)
    }

    pub fn list_jobs(&self) -> Result<Vec<Object>> {
        self.patience.bear(|| self.store.list(JobId::FOLDER))
    }

    /// Whether this is a link that leads nowhere, in the place of a file. In that of the cluster's folders, it means that a disk is away.
    fn is_stray_link(&self, path: &str) -> bool {
        let place = self.store.url_of(path);
        self.store.is_local() && fs::exists(&place).is_ok_and(|exists| !exists) && !FOLDERS.contains(&path)
    }

    /// Whether the store's log has an entry of this name.
    pub fn has_entry(&self, name: Option<&str>) -> Result<bool> {
        let Some(name) = name else { return Ok(false) };
        match self.patience.bear(|| self.store.head(&format!("{LOG_FOLDER}/{name}"))) {
            Err(Error::NotFound(_)) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Whether the copy has this file, or one in this folder.
    pub fn has(&self, path: &str) -> bool {
        let copied = self.copied.lock();
        copied.contains_key(path)
            || copied.range(format!("{path}/")..).next().is_some_and(|it| is_under(it.0, path))
    }

    /// Deletes the copies of the files that the store's sorted listing lacks, if they `may_go`.
    pub fn delete_unlisted(&self, files: &[Object], may_go: impl Fn(&str) -> bool) -> Result<()> {
        let is_gone =
            |path: &String| files.binary_search_by_key(&path, |file| &file.path).is_err() && may_go(path);
        for (path, _) in self.copied.lock().extract_if(.., |path, _| is_gone(path)) {
            self.patience.bear(|| self.copy.delete(&path))?;
            for (end, _) in path.rmatch_indices('/') {
                self.patience.bear(|| self.copy.remove_folder_if_empty(&path[..end]))?;
            }
        }
        Ok(())
    }

    pub fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.patience.bear(|| self.copy.put(path, content.clone()))
    }

    /// Copies those of the `files` that are wanted, and that the copy lacks in this version.
    pub fn copy(&self, files: &[Object], is_wanted: impl Fn(&str) -> bool) -> Result<()> {
        let is_due =
            |file: &&Object| is_wanted(&file.path) && self.copied.lock().get(&file.path) != Some(file);
        let files = Vec::from_iter(files.iter().filter(is_due));
        let (count, queue) = (files.len(), Mutex::new(files));
        let next = || queue.lock().pop();
        let work = || {
            let outcome = std::iter::from_fn(next).try_for_each(|file| self.copy_latest(file.clone()));
            outcome.inspect_err(|_| queue.lock().clear())
        };
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().spawn_scoped(scope, work).map_err(no_thread);
            let threads = io::Result::<Vec<_>>::from_iter((0..count.min(COPIES_AT_ONCE)).map(start));
            let threads = threads.map_err(|error| Error::unavailable(error.to_string()))?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a copy does not panic"))
        })
    }

    /// A file that has been deleted since it was listed is left out. So is one that the disk fails to read, if the cluster can do
    /// without it. One that changes while it is read counts as an outage, and is read anew.
    fn copy_latest(&self, mut file: Object) -> Result<()> {
        let is_dispensable =
            entry_name(&file.path).is_some() || WITNESSES.iter().any(|it| is_under(&file.path, it));
        let mut has_changed = false;
        self.patience.bear_long(|progress| {
            let outcome = match has_changed {
                true => self.store.head(&file.path).map(|latest| file = latest),
                false => Ok(()),
            };
            match outcome.and_then(|()| self.copy_one(&file, progress)) {
                Err(Error::NotFound(_)) => Ok(()),
                Err(error) if is_dispensable && error.fault() == StorageFault::BadSector => Ok(()),
                Err(Error::Changed(why)) => {
                    has_changed = true;
                    Err(Error::unavailable(why))
                }
                outcome => outcome,
            }
        })
    }

    fn copy_one(&self, file: &Object, written_bytes: &mut u64) -> Result<()> {
        let path = &file.path;
        if file.bytes >= PIECE_BYTES {
            let (mut writer, mut piece) = (self.copy.writer(path)?, Vec::new());
            for start in (0..file.bytes).step_by(PIECE_BYTES as usize) {
                piece.clear();
                self.store.read_range(file, start..file.bytes.min(start + PIECE_BYTES), &mut piece)?;
                writer.write(&piece)?;
                *written_bytes += piece.len() as u64;
            }
            writer.finish()?;
        } else {
            // A small file is read whatever its version, since beacons and histories are replaced all the time.
            let content = if file.bytes == 0 {
                self.store.head(path).map(|_| Bytes::new())
            } else {
                self.store.get(path)
            }?;
            let label = if path.ends_with(SUCCESS) { self.store.label(path)? } else { Bytes::new() };
            match str::from_utf8(&label) {
                Ok(label) if content.is_empty() && !label.is_empty() => {
                    self.copy.put_labelled(path, label)?
                }
                _ => self.copy.put(path, content)?,
            }
        }
        self.rights.stamp_file(path, Some(file))?;
        self.copied.lock().insert(path.clone(), file.clone());
        Ok(())
    }
}
