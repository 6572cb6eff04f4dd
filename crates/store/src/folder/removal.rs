//! Deleting the cluster's own files from a directory that may hold other people's.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use super::directories;
use super::errors::is_absence;
use super::upload::UNFINISHED_PREFIX;
use crate::Owned;
use crate::url::join;

/// `path` leads from the owned folder to `directory`. The cluster makes no links, so a link is neither
/// followed nor removed.
pub(super) fn remove_own(directory: &Path, path: &str, owned: Owned) -> io::Result<()> {
    if !fs::symlink_metadata(directory)?.is_dir() {
        return Ok(());
    }
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        let inner = join(path, &name);
        let removed = entry.file_type().and_then(|kind| {
            if kind.is_dir() && owned.has_folder(&inner) {
                remove_own(&entry.path(), &inner, owned)
            } else if kind.is_file() && (owned.has_file(&inner) || name.starts_with(UNFINISHED_PREFIX)) {
                fs::remove_file(entry.path())
            } else {
                Ok(())
            }
        });
        removed.or_else(|error| if is_absence(&error) { Ok(()) } else { Err(error) })?;
    }
    match fs::remove_dir(directory) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => directories::sync(directory),
        outcome => outcome,
    }
}
