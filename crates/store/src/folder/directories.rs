//! Making the directories above a new file, and making them last.
//!
//! A name survives a power cut only once its directory is synced, and so on upwards. That a directory
//! exists does not show that it was synced, since its maker may be paused or dead. So every write syncs
//! all the way to the store's root. The directories above the root are synced by a store's first write, and
//! again after any write that had to make the root.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::fs::{CWD, Mode, OFlags, fstat, mkdirat, openat};

use super::errors::io_error;
use super::root::Root;
use super::{owner, trust};
use crate::{Error, Result};

/// How often to remake a directory that others remove, as empty, before a file gets into it.
const REMAKES: usize = 4;

/// The directories that lead to one file.
pub(super) struct Directories {
    parent: PathBuf,
    root: Arc<Root>,
    /// Those that this write made, outermost first.
    made: Vec<PathBuf>,
    is_parent_private: bool,
}

impl Directories {
    /// The directories from the root down to `parent`.
    pub fn down_to(parent: &Path, root: &Arc<Root>) -> Directories {
        Directories { parent: parent.into(), root: root.clone(), made: Vec::new(), is_parent_private: false }
    }

    /// One that exists already keeps its permissions.
    pub fn with_private_parent(self) -> Directories {
        Directories { is_parent_private: true, ..self }
    }

    pub fn parent(&self) -> &Path {
        &self.parent
    }

    /// Runs `add_file`, making the directories if it fails for want of them.
    pub fn make_for<T>(&mut self, add_file: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut outcome = add_file();
        for _ in 0..REMAKES {
            if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                outcome = self.make().and_then(|()| add_file());
            }
        }
        outcome
    }

    /// Like [`Directories::make_for`], for a file that needs nothing but its directory.
    pub fn make_for_new<T>(&mut self, add_file: impl Fn() -> io::Result<T>) -> io::Result<T> {
        self.make_for(add_file).map_err(|error| {
            let was_there = self.made.is_empty() && self.parent.is_dir();
            if error.kind() == ErrorKind::NotFound && was_there { takes_no_names() } else { error }
        })
    }

    fn make(&mut self) -> io::Result<()> {
        let missing: Vec<&Path> = self.parent.ancestors().take_while(|path| !path.exists()).collect();
        for directory in missing.into_iter().rev() {
            let (Some(outer), Some(name)) = (directory.parent(), directory.file_name()) else { continue };
            let outer = open_in(CWD, outer)?;
            if self.root.path.starts_with(directory) {
                if !self.root.may_be_made {
                    return Err(ErrorKind::NotFound.into());
                }
                self.root.is_synced.store(false, Ordering::SeqCst);
            }
            let is_private = self.is_parent_private && directory == self.parent;
            let mode = if is_private { trust::private_mode() } else { self.root.restrict(0o777) };
            match make_in(&outer, name, mode) {
                Ok(()) => {
                    self.made.push(directory.into());
                    owner::pass_on_directory(directory)?
                }
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Takes back the directories that this write made, except those that others have since used.
    pub fn remove_made(&mut self) {
        for directory in self.made.drain(..).rev() {
            let _ = fs::remove_dir(directory);
        }
    }

    /// Makes the outcome of naming `file` durable. A name that was there already is synced too,
    /// because a caller that is retrying will take it for its own success.
    pub fn settle(&self, file: &Path, named: io::Result<()>) -> Result<()> {
        let outcome = match named {
            Ok(()) => Ok(()),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Err(Error::already_exists(&file.to_string_lossy()))
            }
            Err(error) => return Err(io_error("write", file, error)),
        };
        self.sync_with(sync)?;
        outcome
    }

    fn sync_with(&self, mut sync: impl FnMut(&Path) -> io::Result<()>) -> Result<()> {
        let root = &self.root.path;
        for directory in self.parent.ancestors().take_while(|path| path.starts_with(root)) {
            sync(directory).map_err(|error| io_error("sync", directory, error))?;
        }
        if self.root.is_synced.load(Ordering::SeqCst) {
            return Ok(());
        }
        let device = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev()).ok();
        for directory in root.ancestors().skip(1).take_while(|outer| device(outer) == device(root)) {
            // A directory that we may not read, or that takes no sync, is not one that we have made.
            match sync(directory).map_err(|error| io_error("sync", directory, error)) {
                Ok(()) | Err(Error::Refused(_)) => {}
                failure => return failure,
            }
        }
        self.root.is_synced.store(true, Ordering::SeqCst);
        Ok(())
    }
}

/// Opens a directory only to name things in it, which takes no right to read it.
pub(super) fn open_in(outer: impl AsFd, path: &Path) -> io::Result<File> {
    Ok(openat(outer, path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn make_in(outer: &File, name: &OsStr, mode: u32) -> io::Result<()> {
    match mkdirat(outer, name, Mode::from_raw_mode(mode)).map_err(io::Error::from) {
        Err(error) if error.kind() == ErrorKind::NotFound && fstat(outer).is_ok_and(|it| it.st_nlink > 0) => {
            Err(takes_no_names())
        }
        outcome => outcome,
    }
}

/// A file system such as `/proc` says that a new name is not found, although its directory has not been deleted.
fn takes_no_names() -> io::Error {
    io::Error::new(ErrorKind::Unsupported, "no file and no folder can be made there")
}

pub(super) fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_syncs_the_directories_that_a_failed_write_has_made() {
        let outer = tempfile::tempdir().unwrap();
        let path = outer.path().join("new/deeper");
        let start = |root| Directories::down_to(&path.join("claims"), root);
        let synced_by = |write: Directories| {
            let mut synced = Vec::new();
            write.sync_with(|directory| sync(directory).map(|()| synced.push(directory.to_owned()))).unwrap();
            synced
        };
        let (first, successor) = (Root::new(path.clone()), Root::new(path.clone()));
        for root in [&first, &first, &successor] {
            fs::remove_dir_all(outer.path().join("new")).ok();
            start(&first).make().unwrap();
            let synced = synced_by(start(root));
            assert!(synced.contains(&outer.path().join("new")) && synced.contains(&outer.path().into()));
            assert_eq!(synced_by(start(root)), [path.join("claims"), path.clone()]);
        }
    }
}
