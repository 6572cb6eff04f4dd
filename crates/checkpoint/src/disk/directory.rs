//! State directories: private folders in the scratch folder, each locked by the one worker that uses it.
//!
//! A directory's name begins with a hash of the store's URL and the worker's `--name`, so a restarted worker finds its
//! own. Workers without names share one hash, and any of them can take over a directory that is not locked. A directory
//! exists only while it holds a file.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use lockstep_protocol::Reached;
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
    prefix: String,
}

/// A state directory that this process has locked. Dropping it removes the directory if that is empty.
pub struct Directory {
    path: PathBuf,
    handle: File,
}

impl Location {
    pub fn ephemeral(scratch: PathBuf) -> Location {
        Location { is_ephemeral: true, ..Location::new(scratch, "", None) }
    }

    pub fn new(scratch: PathBuf, store_url: &str, worker_name: Option<&str>) -> Location {
        let hash = xxh3_64(format!("{store_url}\0{worker_name:?}").as_bytes());
        Location {
            scratch,
            is_shared: worker_name.is_none(),
            is_ephemeral: false,
            prefix: format!("lockstep-state-{hash:016x}-"),
        }
    }

    /// Lists the directories that exist, whoever has locked them.
    pub fn list(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.scratch).into_iter().flatten().flatten();
        let ours = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&self.prefix));
        ours.map(|entry| entry.path()).collect()
    }

    pub fn create(&self) -> io::Result<Directory> {
        loop {
            let path = self.scratch.join(format!("{}{:016x}", self.prefix, fastrand::u64(..)));
            DirBuilder::new().mode(0o700).create(&path)?;
            match Directory::lock(path) {
                // Another worker has found it before it was locked, and will remove it.
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotFound) => {}
                locked => return locked,
            }
        }
    }
}

impl Directory {
    /// Fails with `WouldBlock` if a live worker has the directory. It refuses one that another user could have written to.
    pub fn lock(path: PathBuf) -> io::Result<Directory> {
        let flags = rustix::fs::OFlags::DIRECTORY | rustix::fs::OFlags::NOFOLLOW;
        let handle = File::options().read(true).custom_flags(flags.bits() as i32).open(&path)?;
        let metadata = handle.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o002 != 0 {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "another user could write to it"));
        }
        handle.try_lock()?;
        fs::symlink_metadata(&path)?;
        Ok(Directory { path, handle })
    }

    pub fn files(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(&self.path).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION)).collect()
    }

    /// Creates a file whose name begins with `stem`. No path is used twice, so a late deletion cannot hit a newer file.
    pub fn create_file(&self, stem: &str) -> io::Result<(PathBuf, File)> {
        let path = self.path.join(format!("{stem}.{:016x}.{EXTENSION}", fastrand::u64(..)));
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        Ok((path, file))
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

    /// Makes a file of this directory survive a loss of power.
    pub fn sync(&self, file: &Path) -> io::Result<()> {
        File::open(file)?.sync_all()?;
        self.handle.sync_all()
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        fs::remove_file(self.path.join(NOTE)).ok();
        fs::remove_dir(&self.path).ok();
    }
}
