//! Which folders may be trusted on a machine that has other users.
//!
//! As for ssh, a folder is ours if no stranger owns it or can write to it. Root is no stranger, and neither is
//! somebody who shares the folder with one of our groups.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{getegid, geteuid, getgroups};

use super::{io_error, is_absence};
use crate::{Error, Result};

/// The mode of a new private directory. A umask of 007 is how users ask to share with their group.
pub(super) fn private_mode() -> u32 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    if umask.is_some_and(|umask| umask.trim() == "0007") { 0o770 } else { 0o700 }
}

/// A file must not be readable by strangers either. What does not exist passes.
pub(super) fn check(path: &Path) -> Result<()> {
    let metadata = match fs::metadata(path) {
        Err(error) if is_absence(&error) => return Ok(()),
        found => found.map_err(|error| io_error("read", path, error))?,
    };
    let shown = path.display();
    if !has_trusted_owner(path, &metadata) {
        return Err(Error::Refused(format!(
            "{shown} belongs to another user ({}), who has not shared it with a group of yours, so it cannot be \
             trusted; choose another place, or have its owner give it to your group",
            metadata.uid()
        )));
    }
    let (forbidden, action) = if metadata.is_dir() { (0o002, "write to") } else { (0o006, "read or change") };
    if metadata.mode() & forbidden != 0 && can_be_reached_by_all(path) {
        return Err(Error::Refused(format!(
            "every user of the machine can {action} {shown}, so it cannot be trusted; choose another place, \
             such as a new folder, or run `chmod o-rwx {shown}` if you know that nobody has"
        )));
    }
    Ok(())
}

fn has_trusted_owner(path: &Path, metadata: &Metadata) -> bool {
    let is_shared = || {
        let mut groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
        metadata.mode() & 0o040 != 0 && groups.any(|group| group.as_raw() == metadata.gid())
    };
    // A network mount may give our files to another user, as NFS does with root's.
    let is_us_on_this_mount = || {
        let directory = if metadata.is_dir() { path } else { path.parent().unwrap_or(path) };
        let own = tempfile::tempfile_in(directory).and_then(|file| file.metadata());
        own.is_ok_and(|own| own.uid() == metadata.uid())
    };
    [0, geteuid().as_raw()].contains(&metadata.uid()) || is_shared() || is_us_on_this_mount()
}

fn can_be_reached_by_all(path: &Path) -> bool {
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    let is_closed = |outer: &Path| fs::metadata(outer).is_ok_and(|it| it.mode() & 0o001 == 0);
    !path.ancestors().skip(1).any(is_closed)
}
