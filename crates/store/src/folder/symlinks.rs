//! A symbolic link lends its maker no rights.
//!
//! Whoever can write to a folder on the way to an input can put a link there. So a file is not read through any link whose
//! owner is known to have no right to that file. Links of root and of this process's own user are always followed, and so are
//! those that lead to a cluster's store, since whoever can change them decides which cluster is meant.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::errors::read_error;
use super::rights::User;
use crate::{Error, Result};

/// The kernel follows no more.
const MOST_LINKS: usize = 40;

static TRUSTED_FOLDERS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// A link of another user.
struct Link {
    /// The real path of the folder that holds it.
    folder: PathBuf,
    name: OsString,
    owner: User,
}

/// Lets this process follow anybody's links on the way to this folder. Links in it are still checked.
pub(crate) fn trust_the_way_to(folder: &str) {
    TRUSTED_FOLDERS.lock().insert(folder.into());
}

/// Whether a path leads through `clients/` in a cluster's store that this process has opened.
pub(super) fn is_of_a_client(path: &Path) -> bool {
    let mut stores = path.ancestors().filter(|it| it.ends_with("clients")).filter_map(Path::parent);
    stores.any(|it| TRUSTED_FOLDERS.lock().contains(it))
}

/// Opens a file for reading. Its path must be absolute.
pub(super) fn open(path: &Path, flags: OFlags) -> Result<File> {
    let failed = |error| read_error(path, error);
    let file = open_with(path, flags).map_err(failed)?;
    if real_path(&file) == path {
        return Ok(file);
    }
    let (end, links) = walk(path).map_err(failed)?;
    links.iter().try_for_each(|link| link.check(&end))?;
    // The path may have changed between the two looks, and only the second has been checked.
    let inode = |file: &File| file.metadata().map(|it| (it.dev(), it.ino())).map_err(failed);
    if inode(&file)? == inode(&end)? { Ok(file) } else { open_with(&own_link(&end), flags).map_err(failed) }
}

/// Refuses a listing of `root` that wants a file which [`open`] would refuse, since later messages would show its name.
pub(super) fn check_listed<'a>(
    root: &Path,
    paths: impl Iterator<Item = &'a str>,
    is_wanted: &dyn Fn(&str) -> bool,
) -> Result<()> {
    let mut links_to = BTreeMap::new();
    for path in paths {
        let folder = Path::new(path).parent().unwrap_or(Path::new(""));
        let find = || walk(&root.join(folder)).map_or_else(|_| Vec::new(), |(_, links)| links);
        // Matching a glob is slow, and other users' links are rare.
        for link in links_to.entry(folder).or_insert_with(find).iter().filter(|_| is_wanted(path)) {
            open_with(&root.join(path), OFlags::PATH).map_or(Ok(()), |file| link.check(&file))?;
        }
    }
    Ok(())
}

/// Follows a path name by name, and returns a handle on its end with other users' links on the way. Each step starts from the
/// descriptor of the one before, and a link's owner and target come from one descriptor, so nothing can be swapped in between.
fn walk(path: &Path) -> io::Result<(File, Vec<Link>)> {
    let names_in = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let start = path.ancestors().find(|it| TRUSTED_FOLDERS.lock().contains(*it)).unwrap_or(Path::new("/"));
    let rest = path.strip_prefix(start).unwrap_or(path);
    let (mut ahead, mut links, mut followed) = (names_in(rest), Vec::new(), 0);
    let mut reached = open_with(start, OFlags::PATH)?;
    while let Some(name) = ahead.pop() {
        let step = |flags| openat(&reached, &name, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        // An automounter acts only for a call that asks for a directory.
        let next =
            File::from(step(OFlags::NOFOLLOW | OFlags::DIRECTORY).or_else(|_| step(OFlags::NOFOLLOW))?);
        let metadata = next.metadata()?;
        if !metadata.is_symlink() {
            reached = next;
        } else if fstatfs(&next).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC) {
            // The kernel's own links may lead to files without a name.
            reached = step(OFlags::empty())?.into();
        } else if followed == MOST_LINKS {
            return Err(Errno::LOOP.into());
        } else {
            followed += 1;
            ahead.extend(names_in(OsString::from_vec(readlinkat(&next, "", Vec::new())?.into()).as_ref()));
            if ![0, geteuid().as_raw()].contains(&metadata.uid()) {
                links.push(Link { folder: real_path(&reached), name, owner: User::new(metadata.uid()) });
            }
        }
    }
    Ok((reached, links))
}

pub(super) fn open_with(path: &Path, flags: OFlags) -> io::Result<File> {
    File::options().read(true).custom_flags(flags.bits() as i32).open(path)
}

fn own_link(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub(super) fn real_path(file: &File) -> PathBuf {
    fs::read_link(own_link(file)).unwrap_or_default()
}

impl Link {
    fn check(&self, target: &File) -> Result<()> {
        let (path, place) = (self.folder.join(&self.name), real_path(target));
        let metadata = target.metadata().map_err(|error| read_error(&path, error))?;
        if !self.owner.is_kept_from(&self.folder, &place, &metadata) {
            return Ok(());
        }
        Err(Error::refused(format!(
            "the link {} belongs to another user ({}), who may not read {}; if you mean that file, give its real path, or \
             make the link again yourself",
            path.display(),
            self.owner.id,
            place.display()
        )))
    }
}
