//! Copies a cluster's store, even while the cluster runs.
//!
//! Invariant: a finished backup's log fits its other files. A file is saved before the log names it, and deleted only after
//! the log has given it up. So a round that copies every file, and during which the log does not grow, gives a store that the
//! cluster could have left. Each round copies only what has changed since the one before.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::process::geteuid;

use crate::cluster::{FIRST_ENTRY, FOLDERS, SNAPSHOT_FOLDER};
use crate::outputs::{SUCCESS, check_outside, is_upload_record};
use crate::owned::must_be_listed;
use crate::{Error, Object, Result, Store, no_thread, real_url};

/// These are copied last, so that an interrupted backup does not pass for a store.
const SEALS: [&str; 2] = ["identity", FIRST_ENTRY];

const COPIES_AT_ONCE: usize = 16;
const PIECE_BYTES: u64 = 8 << 20;

/// An outage or a full disk may last this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The user is told whenever the log has outrun this many rounds.
const ROUNDS_PER_WARNING: u32 = 10;

/// What a finished backup holds.
#[derive(Debug)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
}

/// Copies `store` to a new or empty place. `warn` is told of whatever holds the copy up.
pub fn back_up(store: &Store, copy: &Store, warn: &dyn Fn(&str)) -> Result<Totals> {
    prepare(store, copy)?;
    let backup = Backup { store, copy, copied: Mutex::default() };
    let (mut outrun_rounds, mut outage) = (0, None);
    loop {
        match backup.try_round() {
            Ok(Some(totals)) => return Ok(totals),
            Ok(None) | Err(Error::Changed(_)) => {
                (outrun_rounds, outage) = (outrun_rounds + 1, None);
                if outrun_rounds % ROUNDS_PER_WARNING == 0 {
                    warn(
                        "the store changes faster than it is copied; if that goes on, stop the coordinators for a moment",
                    );
                    thread::sleep(RETRY_DELAY);
                }
            }
            Err(Error::Unavailable(why))
                if outage.get_or_insert_with(Instant::now).elapsed() < OUTAGE_TIMEOUT =>
            {
                warn(&format!("{why}; trying again"));
                thread::sleep(RETRY_DELAY);
            }
            Err(error) => {
                return Err(
                    error.map_message(|why| format!("{why}. {} is no whole backup; remove it", copy.url()))
                );
            }
        }
    }
}

/// Refuses a place in which the backup would replace something or copy itself, and makes its folder.
fn prepare(store: &Store, copy: &Store) -> Result<()> {
    let (url, refuse) = (copy.url(), |why: String| Err(Error::refused(why)));
    if Path::new(&real_url(url)?).starts_with(real_url(store.url())?) {
        return refuse(format!("the backup {url} would lie in the store; choose a place outside it"));
    }
    if copy.is_local() && Path::new(url).is_file() || !copy.sample_names("", 1)?.is_empty() {
        return refuse(format!("{url} is not empty, and a backup replaces nothing; choose a new place"));
    }
    check_outside("the backup", url)?;
    copy.make_private("")?;
    if copy.is_local() {
        // The store may be private only by way of a folder above it.
        fs::set_permissions(url, Permissions::from_mode(0o700)).map_err(|it| cannot_stamp(url, it))?;
    }
    Ok(())
}

struct Backup<'a> {
    store: &'a Store,
    copy: &'a Store,
    /// What the copy holds, by path.
    copied: Mutex<BTreeMap<String, Object>>,
}

impl Backup<'_> {
    /// Returns `None` if the log has grown during the round.
    fn try_round(&self) -> Result<Option<Totals>> {
        let log = self.log()?;
        let mut files = self.store.list_from("", &|path| !self.is_stray_link(path))?;
        // The snapshot changes without an entry, so a listing may have only a part of it. The copy's leader makes its own.
        files.retain(|file| file.path.split('/').next() != Some(SNAPSHOT_FOLDER));
        // The record of an upload would let the copy abort the original's upload, and publishes nothing there.
        files.retain(|file| !is_upload_record(&file.path));
        let (seals, others): (Vec<_>, Vec<_>) = files.iter().partition(|it| SEALS.contains(&&*it.path));
        self.copy_all(others)?;
        if self.log()? != log {
            return Ok(None);
        }
        let is_listed = |path: &String| files.binary_search_by_key(&path, |file| &file.path).is_ok();
        let deleted = Vec::from_iter(self.copied.lock().keys().filter(|it| !is_listed(it)).cloned());
        for path in deleted {
            self.copy.delete(&path)?;
            self.copied.lock().remove(&path);
        }
        seals.into_iter().try_for_each(|file| self.copy_one(file))?;
        self.stamp_folders()?;
        let copied = self.copied.lock();
        Ok(Some(Totals { files: copied.len() as u64, bytes: copied.values().map(|it| it.bytes).sum() }))
    }

    fn log(&self) -> Result<Vec<String>> {
        Ok(self.store.list("log")?.into_iter().map(|it| it.path).filter(|it| must_be_listed(it)).collect())
    }

    /// Whether this is a user's link that leads nowhere. One of the cluster's own would mean that a disk is away.
    fn is_stray_link(&self, path: &str) -> bool {
        let place = self.store.url_of(path);
        let is_broken = self.store.is_local() && fs::exists(&place).is_ok_and(|exists| !exists);
        is_broken && !FOLDERS.contains(&path) && !must_be_listed(path)
    }

    fn copy_all(&self, mut files: Vec<&Object>) -> Result<()> {
        files.retain(|&file| self.copied.lock().get(&file.path) != Some(file));
        let (count, queue) = (files.len(), Mutex::new(files));
        let next = || queue.lock().pop();
        let work = || std::iter::from_fn(next).try_for_each(|file| self.copy_one(file));
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().spawn_scoped(scope, work).map_err(no_thread);
            let threads = io::Result::<Vec<_>>::from_iter((0..count.min(COPIES_AT_ONCE)).map(start));
            let threads = threads.map_err(|error| Error::unavailable(error.to_string()))?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a copy does not panic"))
        })
    }

    /// A file that has been deleted since it was listed is left out.
    fn copy_one(&self, file: &Object) -> Result<()> {
        let path = &file.path;
        // A small file is read whatever its version, since beacons and histories are replaced all the time.
        let (mut piece, is_small) = (Vec::new(), file.bytes < PIECE_BYTES);
        let start = match file.bytes {
            0 => self.store.head(path).map(|_| Default::default()),
            _ if is_small => self.store.get(path),
            _ => self.store.read_range(file, 0..PIECE_BYTES, &mut piece).map(|()| Default::default()),
        };
        let content = match start {
            Err(Error::NotFound(_)) => return Ok(()),
            content => content?,
        };
        let label = if path.ends_with(SUCCESS) { self.store.label(path)? } else { Default::default() };
        if let Ok(label) = str::from_utf8(&label)
            && content.is_empty()
            && !label.is_empty()
        {
            self.copy.put_labelled(path, label)?;
        } else if is_small {
            self.copy.put(path, content)?;
        } else {
            let mut writer = self.copy.writer(path)?;
            writer.write(&piece)?;
            for start in (PIECE_BYTES..file.bytes).step_by(PIECE_BYTES as usize) {
                piece.clear();
                match self.store.read_range(file, start..file.bytes.min(start + PIECE_BYTES), &mut piece) {
                    Err(Error::NotFound(_)) => return Ok(()),
                    outcome => outcome.and_then(|()| writer.write(&piece))?,
                }
            }
            writer.finish()?;
        }
        self.stamp(path, Some(file))?;
        self.copied.lock().insert(path.clone(), file.clone());
        Ok(())
    }

    /// The top comes last, so that the store's user cannot reach into a backup that root is still writing.
    fn stamp_folders(&self) -> Result<()> {
        let copied = self.copied.lock();
        let above = copied.keys().flat_map(|path| path.match_indices('/').map(|(end, _)| &path[..end]));
        let folders = std::collections::BTreeSet::from_iter(above.chain([""]));
        folders.into_iter().rev().try_for_each(|folder| self.stamp(folder, None))
    }

    /// Gives a copy on a disk its original's time and rights. Retention and the versions of inputs go by the time.
    fn stamp(&self, path: &str, file: Option<&Object>) -> Result<()> {
        if !self.copy.is_local() {
            return Ok(());
        }
        let url = self.copy.url_of(path);
        let original = self.store.is_local().then(|| fs::metadata(self.store.url_of(path)).ok()).flatten();
        let stamp = || {
            let copy = File::open(&url)?;
            if let Some(file) = file {
                let listed = UNIX_EPOCH + Duration::from_secs(file.modified_unix_seconds);
                copy.set_modified(original.as_ref().map_or(Ok(listed), fs::Metadata::modified)?)?;
            }
            let Some(original) = &original else {
                return file.map_or(Ok(()), |_| copy.set_permissions(Permissions::from_mode(0o600)));
            };
            let owner = geteuid().is_root().then(|| original.uid());
            // A user can give a file only to a group of their own, and no other group must get its rights.
            let has_group = fchown(&copy, owner, Some(original.gid())).is_ok();
            let mask = if path.is_empty() || !has_group { 0o700 } else { 0o2777 };
            copy.set_permissions(Permissions::from_mode(original.mode() & mask))
        };
        stamp().map_err(|error| cannot_stamp(&url, error))
    }
}

fn cannot_stamp(url: &str, error: io::Error) -> Error {
    Error::refused(format!("cannot set the time and rights of {url}: {error}"))
}
