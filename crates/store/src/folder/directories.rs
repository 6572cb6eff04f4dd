//! Making the directories above a new file, and making them last.
//!
//! A name survives a power cut only once its directory is synced, and so on upwards. That a directory
//! exists does not show that it was synced, since its maker may be paused or dead. So every write syncs
//! all the way to the store's root, and beyond the root for as far as it made directories itself.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::io_error;
use crate::{Error, Result};

/// How often to remake a directory that others remove, as empty, before a file gets into it.
const REMAKES: usize = 4;

/// The directories that lead to one file.
pub(super) struct Directories {
    parent: PathBuf,
    /// The highest one that must be synced.
    top: PathBuf,
    /// Those that this write made, outermost first.
    made: Vec<PathBuf>,
    is_parent_private: bool,
}

impl Directories {
    pub fn above(file: &Path, root: &Path) -> Directories {
        let parent = file.parent().unwrap_or(file).into();
        Directories { parent, top: root.into(), made: Vec::new(), is_parent_private: false }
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

    fn make(&mut self) -> io::Result<()> {
        let missing: Vec<&Path> = self.parent.ancestors().take_while(|path| !path.exists()).collect();
        for directory in missing.into_iter().rev() {
            let outer = directory.parent().and_then(|outer| File::open(outer).ok());
            let outer_is_alive =
                || outer.and_then(|outer| outer.metadata().ok()).is_some_and(|it| it.nlink() > 0);
            let mode = if self.is_parent_private && directory == self.parent { 0o700 } else { 0o777 };
            match DirBuilder::new().mode(mode).create(directory) {
                Ok(()) => self.made.push(directory.into()),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                // Not a race with a delete, but a file system such as /proc that takes no new names.
                Err(error) if error.kind() == ErrorKind::NotFound && outer_is_alive() => {
                    return Err(io::Error::new(ErrorKind::Unsupported, "no folder can be made there"));
                }
                Err(error) => return Err(error),
            }
            if self.top.starts_with(directory) {
                self.top = directory.parent().unwrap_or(directory).into();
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
        for directory in self.parent.ancestors().take_while(|path| path.starts_with(&self.top)) {
            sync(directory).map_err(|error| io_error("sync", directory, error))?;
        }
        outcome
    }
}

pub(super) fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
