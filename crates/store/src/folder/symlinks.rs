//! A symbolic link lends its maker no rights.
//!
//! Whoever can write to an input's folder can put a link there. So a link is not followed to what its owner is known to
//! have no right to. Links of root and of this process's own user are always followed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, PROC_SUPER_MAGIC, fstatfs, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::errors::read_error;
use super::rights::is_closed_to;
use crate::{Error, Result};

/// The kernel follows no more.
const MOST_LINKS: usize = 40;

struct Link {
    path: PathBuf,
    owner: u32,
}

/// Opens a file for reading.
pub(super) fn open(path: &Path, flags: OFlags) -> Result<File> {
    let failed = |error| read_error(path, error);
    match open_with(path, flags | OFlags::NOFOLLOW) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => {}
        opened => return opened.map_err(failed),
    }
    let (file, links) = follow(path, flags).map_err(failed)?;
    links.iter().try_for_each(|link| link.check(&file))?;
    Ok(file)
}

/// Checks the links to folders through which a listing of `root` has found those of these `paths` that are wanted.
///
/// A link that the walk has met answers for all files behind it. One in the path that the user gave answers only for the
/// folder that it leads to, since users keep private files under a shared disk that somebody else has linked.
pub(super) fn check_folders<'a>(
    root: &Path,
    paths: impl Iterator<Item = &'a str>,
    is_wanted: &dyn Fn(&str) -> bool,
) -> Result<()> {
    let root = PathBuf::from_iter(root.components());
    for (folder, links) in root.ancestors().filter_map(|it| follow(it, OFlags::PATH).ok()) {
        links.iter().try_for_each(|link| link.check(&folder))?;
    }
    let mut links_at = BTreeMap::new();
    for path in paths {
        let file = root.join(path);
        for folder in file.ancestors().skip(1).take_while(|it| *it != root) {
            let find = || follow(folder, OFlags::PATH).map_or_else(|_| Vec::new(), |(_, links)| links);
            // Matching a glob is slow, and other users' links are rare.
            for link in
                links_at.entry(folder.to_owned()).or_insert_with(find).iter().filter(|_| is_wanted(path))
            {
                open_with(&file, OFlags::PATH).map_or(Ok(()), |file| link.check(&file))?;
            }
        }
    }
    Ok(())
}

fn open_with(path: &Path, flags: OFlags) -> io::Result<File> {
    File::options().read(true).custom_flags(flags.bits() as i32).open(path)
}

/// Opens the end of the chain of links that starts at `path`, and returns other users' links in it. The owner and the target
/// of each come from one descriptor, so it cannot be swapped in between.
fn follow(path: &Path, flags: OFlags) -> io::Result<(File, Vec<Link>)> {
    let (mut path, mut links) = (path.to_owned(), Vec::new());
    for _ in 0..=MOST_LINKS {
        let name = open_with(&path, OFlags::PATH | OFlags::NOFOLLOW)?;
        let metadata = name.metadata()?;
        if !metadata.is_symlink() {
            return Ok((open_with(&path, flags | OFlags::NOFOLLOW)?, links));
        }
        // The kernel's own links may lead to files without a name.
        if fstatfs(&name).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC) {
            return Ok((open_with(&path, flags)?, links));
        }
        if ![0, geteuid().as_raw()].contains(&metadata.uid()) {
            links.push(Link { path: path.clone(), owner: metadata.uid() });
        }
        let target = OsString::from_vec(readlinkat(&name, "", Vec::new())?.into_bytes());
        // A final slash would make the kernel follow the next link unseen.
        path = path.with_file_name(target).components().collect();
    }
    Err(Errno::LOOP.into())
}

impl Link {
    fn check(&self, target: &File) -> Result<()> {
        let place = fs::read_link(format!("/proc/self/fd/{}", target.as_raw_fd())).unwrap_or_default();
        let metadata = target.metadata().map_err(|error| read_error(&self.path, error))?;
        let reached = self.path.parent().and_then(|it| it.canonicalize().ok()).unwrap_or_default();
        if !is_closed_to(self.owner, &reached, &place, &metadata) {
            return Ok(());
        }
        Err(Error::refused(format!(
            "the link {} belongs to another user ({}), who may not read {}; remove the link, or make it again yourself",
            self.path.display(),
            self.owner,
            place.display()
        )))
    }
}
