//! What root makes in another user's store is given to that user, whose cluster could not use it otherwise.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use rustix::fs::OFlags;
use rustix::process::geteuid;

use crate::owned::FIRST_ENTRY;

/// Gives a new file the owner of the `directory` in which it has been made.
pub(super) fn pass_on_file(file: &File, directory: &Path) -> io::Result<()> {
    owner_of(directory).map_or(Ok(()), |owner| give(file, owner))
}

/// Gives a new directory the owner of the one above it.
pub(super) fn pass_on_directory(directory: &Path) -> io::Result<()> {
    let Some(owner) = directory.parent().and_then(owner_of) else { return Ok(()) };
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW;
    give(&File::options().read(true).custom_flags(flags.bits() as i32).open(directory)?, owner)
}

/// A network mount may have given root's file to another user already, and then allows no change.
fn give(file: &File, (user, group): (u32, u32)) -> io::Result<()> {
    if file.metadata()?.uid() == 0 { fchown(file, Some(user), Some(group)) } else { Ok(()) }
}

/// Returns the user and the group of a directory, if this process is root's and the directory lies in another user's store.
fn owner_of(directory: &Path) -> Option<(u32, u32)> {
    if !geteuid().is_root() {
        return None;
    }
    let first_entry = |top: &Path| FIRST_ENTRY.iter().find_map(|path| fs::metadata(top.join(path)).ok());
    let owner = match fs::metadata(directory).ok()? {
        // The top of a store that is shared with a group may be root's own.
        own if own.uid() == 0 => (own.mode() & 0o020 != 0).then(|| first_entry(directory))??,
        other => fs::canonicalize(directory).ok()?.ancestors().find_map(first_entry).map(|_| other)?,
    };
    (owner.uid() != 0).then(|| (owner.uid(), owner.gid()))
}
