//! State directories: private folders in the scratch folder, each locked by the one worker that uses it.
//!
//! A directory's name begins with a hash of the store's URL and the worker's `--name`, so a restarted worker finds its
//! own, by any URL that the store has had. Workers without names share one hash, and any of them can take over a directory that is not locked. A directory
//! exists only while it holds a file.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use lockstep_protocol::Reached;
use lockstep_store::Store;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::pages::{seal, unseal};

const EXTENSION: &str = "kept";

/// This file says how far the worker's executor has come. It is overwritten in place, and never synced.
const NOTE: &str = "reached";
const NOTE_BYTES: usize = 32;

/// Says where one worker's state directories are.
#[derive(Clone)]
pub struct Location {
    pub scratch: PathBuf,
    /// Whether other live workers may have directories with the same prefix.
    pub is_shared: bool,
    /// If this is set there are no directories, and files have no names, so that none outlives the process.
    pub is_ephemeral: bool,
    worker_name: Option<String>,
    /// New directories get the first.
    prefixes: Vec<String>,
}

/// A state directory that this process has locked. Dropping it removes the directory if that is empty.
pub struct Directory {
    path: PathBuf,
    handle: File,
    /// Whether a file has been created since the last sync of the directory began.
    has_new_names: AtomicBool,
    /// These files are empty, and wait to be used again. A scan deletes them, as it does any file that is cut short.
    spares: Mutex<Vec<PathBuf>>,
}

impl Location {
    pub fn ephemeral(scratch: PathBuf) -> Location {
        Location { is_ephemeral: true, ..Location::new(scratch, "", None) }
    }

    pub fn new(scratch: PathBuf, store_url: &str, worker_name: Option<&str>) -> Location {
        let (is_shared, worker_name) = (worker_name.is_none(), worker_name.map(str::to_owned));
        Location { scratch, is_shared, is_ephemeral: false, worker_name, prefixes: Vec::new() }
            .with_alias(store_url)
    }

    /// Also finds the directories that were made while the store went by this URL.
    pub fn with_alias(mut self, store_url: &str) -> Location {
        let hash = xxh3_64(format!("{store_url}\0{:?}", self.worker_name).as_bytes());
        self.prefixes.push(format!("{}{hash:016x}-", lockstep_store::cluster::STATE_PREFIX));
        self
    }

    /// Gives an outage if a scratch folder belongs on a disk that `/etc/fstab` lists, and that is not mounted.
    pub fn check_mounted(scratch: &Path) -> lockstep_store::Result<()> {
        match Store::at(&lockstep_store::Place::on_its_disk(scratch.to_string_lossy()))
            .and_then(|it| it.check_in_place())
        {
            Err(error) if error.lacks_disk() => Err(error),
            _ => Ok(()),
        }
    }

    /// Lists the directories that exist, whoever has locked them.
    pub fn list(&self) -> io::Result<Vec<PathBuf>> {
        let is_ours = |name: &str| self.prefixes.iter().any(|prefix| name.starts_with(prefix));
        list(&self.scratch, |path| path.file_name().is_some_and(|name| is_ours(&name.to_string_lossy())))
    }

    /// Also makes the scratch folder, which a cleaner of temporary files may have removed.
    pub fn create(&self) -> io::Result<Directory> {
        Location::check_mounted(&self.scratch).map_err(io::Error::other)?;
        fs::create_dir_all(&self.scratch)?;
        loop {
            let path = self.scratch.join(format!("{}{:016x}", self.prefixes[0], fastrand::u64(..)));
            DirBuilder::new().mode(0o700).create(&path)?;
            match Directory::lock(path) {
                // Another worker has found it before it was locked, and will remove it.
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotFound) => {}
                locked => return locked?.ok_or_else(|| io::Error::other("another user could write to it")),
            }
        }
    }
}

fn list(folder: &Path, is_wanted: impl Fn(&PathBuf) -> bool) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    paths.filter(|path: &io::Result<_>| path.as_ref().map_or(true, &is_wanted)).collect()
}

/// Opens a file that will be changed in place.
pub fn open_again(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)
}

impl Directory {
    /// Fails with `WouldBlock` if a live worker has the directory. Returns `None` for what another user could have written to.
    pub fn lock(path: PathBuf) -> io::Result<Option<Directory>> {
        let is_own = |it: fs::Metadata| {
            it.is_dir() && it.uid() == rustix::process::geteuid().as_raw() && it.mode() & 0o002 == 0
        };
        if !is_own(fs::symlink_metadata(&path)?) {
            return Ok(None);
        }
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW;
        let handle = File::options().read(true).custom_flags(flags.bits() as i32).open(&path)?;
        if !is_own(handle.metadata()?) {
            return Ok(None);
        }
        handle.try_lock()?;
        fs::symlink_metadata(&path)?;
        Ok(Some(Directory { path, handle, has_new_names: AtomicBool::new(false), spares: Mutex::default() }))
    }

    pub fn files(&self) -> io::Result<Vec<PathBuf>> {
        list(&self.path, |path| path.extension().is_some_and(|it| it == EXTENSION))
    }

    /// Creates a file whose name begins with `stem`. No path is used twice, so a late deletion cannot hit a newer file.
    pub fn create_file(&self, stem: &str) -> io::Result<(PathBuf, File)> {
        let spare = self.spares.lock().pop();
        if let Some(reused) = spare.and_then(|spare| self.reuse(&spare, stem).ok()) {
            return Ok(reused);
        }
        let path = self.new_path(stem);
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        self.has_new_names.store(true, SeqCst);
        Ok((path, file))
    }

    /// Does the same with a file that exists, which keeps its bytes.
    pub fn reuse(&self, old_path: &Path, stem: &str) -> io::Result<(PathBuf, File)> {
        let (path, file) = (self.new_path(stem), open_again(old_path)?);
        fs::rename(old_path, &path)?;
        self.has_new_names.store(true, SeqCst);
        Ok((path, file))
    }

    fn new_path(&self, stem: &str) -> PathBuf {
        self.path.join(format!("{stem}.{:016x}.{EXTENSION}", fastrand::u64(..)))
    }

    /// Empties a file in place of deleting it. An ext4 without a journal passes over every inode that was deleted in the last
    /// minutes whenever it creates a file, so that the cost of many short-lived files grows with the square of their number.
    pub fn recycle(&self, path: &Path) -> io::Result<()> {
        open_again(path)?.set_len(0)?;
        self.spares.lock().push(path.to_owned());
        Ok(())
    }

    pub fn write_note(&self, reached: Reached) -> io::Result<()> {
        let mut bytes = postcard::to_stdvec(&reached).expect("a note is plain data");
        bytes.resize(NOTE_BYTES, 0);
        seal(&mut bytes, 0);
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(self.path.join(NOTE))?;
        file.write_all_at(&bytes, 0)
    }

    pub fn read_note(&self) -> Option<Reached> {
        postcard::from_bytes(unseal(&fs::read(self.path.join(NOTE)).ok()?, 0).ok()?).ok()
    }

    /// Makes a file of this directory survive a loss of power. Only one thread may call this.
    pub fn sync(&self, file: &Path) -> io::Result<()> {
        File::open(file)?.sync_all()?;
        match self.has_new_names.swap(false, SeqCst) {
            true => self.handle.sync_all().inspect_err(|_| self.has_new_names.store(true, SeqCst)),
            false => Ok(()),
        }
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        self.spares.get_mut().iter().for_each(|spare| drop(fs::remove_file(spare)));
        fs::remove_file(self.path.join(NOTE)).ok();
        fs::remove_dir(&self.path).ok();
    }
}
