//! Listing the regular files under a directory, through symbolic links.
//!
//! A listing decides which edges a graph has, so what might be an input but cannot be described, such
//! as a broken link, is an error and is never skipped. A named pipe is listed as an empty file, for the
//! caller to refuse. What is deleted during the walk is left out.

use std::fs::{self, DirEntry, Metadata};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::io::Errno;

use super::upload::UNFINISHED_PREFIX;
use super::{describe, io_error, is_absence};
use crate::url::join;
use crate::{Error, Object, Result};

pub(super) fn list(root: &str, folder: &str) -> Result<Vec<Object>> {
    let mut walk = Walk { root, ancestors: Vec::new(), objects: Vec::new() };
    if let Some(metadata) = metadata_of(Path::new(&join(root, folder)))?.filter(Metadata::is_dir) {
        walk.descend(folder, &metadata)?;
    }
    Ok(walk.objects)
}

pub(super) fn sample_names(directory: &Path, most: usize) -> Result<Vec<String>> {
    let entries = entries_in(directory, most)?;
    let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
    Ok(names.filter(|name| !name.starts_with(UNFINISHED_PREFIX)).collect())
}

struct Walk<'a> {
    root: &'a str,
    /// The device and inode of each directory that is being walked, to notice a link back to one.
    ancestors: Vec<(u64, u64)>,
    objects: Vec<Object>,
}

impl Walk<'_> {
    fn descend(&mut self, folder: &str, metadata: &Metadata) -> Result<()> {
        let identity = (metadata.dev(), metadata.ino());
        if self.ancestors.contains(&identity) {
            return Ok(());
        }
        self.ancestors.push(identity);
        for name in names_in(Path::new(&join(self.root, folder)))? {
            let path = join(folder, &name);
            match metadata_of(Path::new(&join(self.root, &path)))? {
                Some(metadata) if metadata.is_dir() => self.descend(&path, &metadata)?,
                Some(metadata) if metadata.is_file() || metadata.file_type().is_fifo() => {
                    self.objects.push(describe(path, &metadata));
                }
                _ => {}
            }
        }
        self.ancestors.pop();
        Ok(())
    }
}

fn entries_in(directory: &Path, most: usize) -> Result<Vec<DirEntry>> {
    match fs::read_dir(directory).and_then(|entries| entries.take(most).collect()) {
        Ok(entries) => Ok(entries),
        Err(error) if is_absence(&error) => Ok(Vec::new()),
        Err(error) => Err(io_error("list", directory, error)),
    }
}

fn names_in(directory: &Path) -> Result<Vec<String>> {
    let entries = entries_in(directory, usize::MAX)?;
    let names = entries.iter().map(|entry| {
        let refuse = |_| Error::Refused(format!("the name of {:?} is not UTF-8; rename it", entry.path()));
        entry.file_name().into_string().map_err(refuse)
    });
    names.filter(|name| !name.as_ref().is_ok_and(|name| name.starts_with(UNFINISHED_PREFIX))).collect()
}

fn is_a_loop(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::LOOP)
}

/// Returns whether a folder's URL leads into a loop of symbolic links. Calls to a store take that for an outage.
pub fn leads_into_a_loop(url: &str) -> bool {
    fs::metadata(url).is_err_and(|error| is_a_loop(&error))
}

fn metadata_of(path: &Path) -> Result<Option<Metadata>> {
    match fs::metadata(path) {
        Ok(metadata) => Ok(Some(metadata)),
        Err(error) if is_absence(&error) && !path.is_symlink() => Ok(None),
        Err(error) if is_absence(&error) || (is_a_loop(&error) && path.is_symlink()) => Err(Error::Refused(
            format!("cannot follow the link {}: {error}; mend it or remove it", path.display()),
        )),
        Err(error) => Err(io_error("list", path, error)),
    }
}
