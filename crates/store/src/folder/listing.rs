//! Listing the regular files under a directory, through symbolic links.
//!
//! A listing decides which edges a graph has, so what might be an input but cannot be described, such
//! as a broken link, is an error unless the caller says that it does not want that path. A named pipe is listed as an empty file, for the
//! caller to refuse. What is deleted during the walk is left out, but not what is only out of sight
//! for a moment, as during a remount.

use std::fs::{self, DirEntry, File, Metadata};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{AtFlags, OFlags, statat};
use rustix::io::Errno;

use super::errors::{io_error, is_absence};
use super::upload::UNFINISHED_PREFIX;
use crate::url::join;
use crate::{Error, Object, Result};

/// A directory that is still not settled after so many walks counts as an outage.
const MOST_WALKS: usize = 16;

pub(super) fn list(root: &str, folder: &str, is_wanted: &IsWanted<'_>) -> Result<Vec<Object>> {
    list_since(root, folder, "", is_wanted)
}

/// It neither keeps nor looks at the names that sort before `least_name`.
pub(super) fn list_since(
    root: &str,
    folder: &str,
    least_name: &str,
    is_wanted: &IsWanted<'_>,
) -> Result<Vec<Object>> {
    list_with(root, folder, least_name, is_wanted, &mut metadata_of)
}

fn list_with(
    root: &str,
    folder: &str,
    least_name: &str,
    is_wanted: &IsWanted<'_>,
    look: &mut Look<'_>,
) -> Result<Vec<Object>> {
    let mut walk = Walk { root, least_name, is_wanted, look, ancestors: Vec::new(), objects: Vec::new() };
    if let Some(metadata) = walk.look_at(folder)?.filter(Metadata::is_dir) {
        walk.descend(folder, identity(&metadata))?;
    }
    Ok(walk.objects)
}

pub(super) fn sample_names(directory: &Path, most: usize) -> Result<Vec<String>> {
    let entries = entries_in(directory, "", most)?.unwrap_or_default();
    let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
    Ok(names.filter(|name| !name.starts_with(UNFINISHED_PREFIX)).collect())
}

type IsWanted<'a> = dyn Fn(&str) -> bool + 'a;
type Look<'a> = dyn FnMut(&Path) -> Result<Option<Metadata>> + 'a;

/// The device and inode of a directory.
type Identity = (u64, u64);

fn identity(metadata: &Metadata) -> Identity {
    (metadata.dev(), metadata.ino())
}

struct Walk<'a, 'b> {
    root: &'a str,
    least_name: &'a str,
    is_wanted: &'a IsWanted<'a>,
    look: &'a mut Look<'b>,
    /// The directories that are being walked, to notice a link back to one.
    ancestors: Vec<Identity>,
    objects: Vec<Object>,
}

impl Walk<'_, '_> {
    fn look_at(&mut self, path: &str) -> Result<Option<Metadata>> {
        (self.look)(Path::new(&join(self.root, path)))
    }

    fn identify(&mut self, folder: &str) -> Result<Option<Identity>> {
        Ok(self.look_at(folder)?.filter(Metadata::is_dir).as_ref().map(identity))
    }

    /// Walks a directory until whatever it misses there has been deleted. Returns false if the directory has vanished itself.
    fn descend(&mut self, folder: &str, mut known_as: Identity) -> Result<bool> {
        let kept = self.objects.len();
        for _ in 0..MOST_WALKS {
            if self.ancestors.contains(&known_as) {
                return Ok(true);
            }
            self.ancestors.push(known_as);
            let missed = self.visit(folder)?;
            self.ancestors.pop();
            if let Some(missed) = missed
                && self.are_deleted(&missed, folder, known_as)?
            {
                return Ok(true);
            }
            self.objects.truncate(kept);
            let Some(found) = self.identify(folder)? else { return Ok(false) };
            known_as = found;
        }
        Err(Error::unavailable(format!(
            "names in {} keep vanishing and coming back",
            join(self.root, folder)
        )))
    }

    /// Returns the paths that vanished before they were described, or `None` if the directory did before it was read.
    fn visit(&mut self, folder: &str) -> Result<Option<Vec<String>>> {
        let entries = match entries_in(Path::new(&join(self.root, folder)), self.least_name, usize::MAX) {
            Err(Error::Refused(_)) if !folder.is_empty() && !(self.is_wanted)(folder) => Some(Vec::new()),
            entries => entries?,
        };
        // The entries keep their directory open, which a deep walk must not.
        let Some(names) = entries.map(|it| Vec::from_iter(it.iter().map(DirEntry::file_name))) else {
            return Ok(None);
        };
        let mut missed = Vec::new();
        for name in names.iter().filter(|name| !name.to_string_lossy().starts_with(UNFINISHED_PREFIX)) {
            let path = join(folder, &name.to_string_lossy());
            let found = match name.to_str() {
                Some(_) => self.look_at(&path),
                None => Err(Error::refused(format!(
                    "the name of {:?} is not UTF-8; rename it",
                    Path::new(&join(self.root, folder)).join(name)
                ))),
            };
            if matches!(found, Err(Error::Refused(_))) && !(self.is_wanted)(&path) {
                continue;
            }
            match found? {
                Some(metadata) if metadata.is_dir() => {
                    let is_there = self.descend(&path, identity(&metadata))?;
                    missed.extend((!is_there).then_some(path));
                }
                Some(metadata) if metadata.is_file() || metadata.file_type().is_fifo() => {
                    self.objects.push(describe(path, &metadata));
                }
                Some(_) => {}
                None => missed.push(path),
            }
        }
        Ok(Some(missed))
    }

    /// Whether these paths are absent although their directory is in sight. It looks through the open directory, since a
    /// mount may go and come back between any two looks by name.
    fn are_deleted(&self, paths: &[String], folder: &str, known_as: Identity) -> Result<bool> {
        if paths.is_empty() {
            return Ok(true);
        }
        let directory = join(self.root, folder);
        let look = || {
            let opened =
                File::options().read(true).custom_flags(OFlags::DIRECTORY.bits() as i32).open(&directory)?;
            for name in paths.iter().filter_map(|path| path.rsplit('/').next()) {
                match statat(&opened, name, AtFlags::SYMLINK_NOFOLLOW) {
                    Err(Errno::NOENT) => {}
                    found => return Ok(found.map(|_| false)?),
                }
            }
            Ok(identity(&opened.metadata()?) == known_as)
        };
        match look() {
            Err(error) if is_absence(&error) => Ok(false),
            outcome => outcome.map_err(|error| io_error("list", Path::new(&directory), error)),
        }
    }
}

/// Returns `None` if there is no such directory.
fn entries_in(directory: &Path, least_name: &str, most: usize) -> Result<Option<Vec<DirEntry>>> {
    let is_early = |entry: &DirEntry| !least_name.is_empty() && *entry.file_name() < *least_name;
    let is_kept = |entry: &io::Result<DirEntry>| !entry.as_ref().is_ok_and(is_early);
    match fs::read_dir(directory).and_then(|entries| entries.filter(is_kept).take(most).collect()) {
        Ok(entries) => Ok(Some(entries)),
        Err(error) if is_absence(&error) => Ok(None),
        Err(error) => Err(io_error("list", directory, error)),
    }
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
        Err(error) if is_absence(&error) || (is_a_loop(&error) && path.is_symlink()) => Err(Error::refused(
            format!("cannot follow the link {}: {error}; fix it or remove it", path.display()),
        )),
        Err(error) => Err(io_error("list", path, error)),
    }
}

pub(super) fn describe(path: String, metadata: &Metadata) -> Object {
    let modified_unix_seconds = metadata.mtime().max(0) as u64;
    Object { path, bytes: metadata.len(), version: version(metadata), modified_unix_seconds }
}

/// Leaves out the inode and the change time, which differ between machines that hold the same input.
pub(super) fn version(metadata: &Metadata) -> String {
    format!("{}@{}.{:09}", metadata.len(), metadata.mtime(), metadata.mtime_nsec())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILES: [&str; 5] = ["a/1", "a/2", "b/c/3", "b/4", "5"];

    /// Lists those files, and calls `meddle` with their folder and a count after each look at a path.
    fn count_files(mut meddle: impl FnMut(&Path, usize)) -> usize {
        let site = tempfile::tempdir().unwrap();
        let (root, mut looks) = (site.path().join("edges"), 0..);
        for file in FILES.map(|name| root.join(name)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
        let look = &mut |path: &Path| {
            let found = metadata_of(path);
            meddle(&root, looks.next().unwrap());
            found
        };
        list_with(root.to_str().unwrap(), "", "", &|_| true, look).unwrap().len()
    }

    #[test]
    fn a_folder_that_is_out_of_sight_for_a_moment_is_listed_whole_or_not_at_all() {
        for (start, length) in (0..10).flat_map(|start| (1..16).map(move |length| (start, length))) {
            let count = count_files(|root, look| match root.with_file_name("away") {
                away if look == start => fs::rename(root, away).unwrap(),
                away if look == start + length => fs::rename(away, root).unwrap(),
                _ => {}
            });
            assert!(
                [0, FILES.len()].contains(&count),
                "{count} files, if away for {length} looks from {start}"
            );
        }
    }

    #[test]
    fn a_folder_that_is_out_of_sight_again_and_again_is_listed_whole_or_not_at_all() {
        for outages in (0..1u64 << 6).flat_map(|pattern| (0..10).map(move |start| pattern << start)) {
            let count = count_files(|root, look| {
                let (away, is_away) = (root.with_file_name("away"), look < 64 && outages >> look & 1 == 1);
                match (is_away, away.exists()) {
                    (true, false) => fs::rename(root, away).unwrap(),
                    (false, true) => fs::rename(away, root).unwrap(),
                    _ => {}
                }
            });
            assert!([0, FILES.len()].contains(&count), "{count} files, if away for the looks {outages:b}");
        }
    }

    #[test]
    fn what_is_deleted_during_the_walk_costs_no_other_file() {
        for moment in 0..10 {
            let count = count_files(|root, look| {
                if look == moment {
                    fs::remove_dir_all(root.join("b")).unwrap();
                }
            });
            assert!(count == 3 || (moment > 1 && count > 3), "{count} files, if deleted at {moment}");
        }
    }
}
