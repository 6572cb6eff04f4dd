//! Which folders may be trusted on a machine that has other users.
//!
//! As for ssh, a folder is ours if no stranger owns it or can write to it. Root is no stranger, and neither is
//! somebody who shares the folder with one of our groups.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::process::{getegid, geteuid, getgroups};

use super::errors::{io_error, is_absence};
use crate::{Error, Result};

/// The mode of a new private directory. A umask of 007 is how users ask to share with their group.
pub(super) fn private_mode() -> u32 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    if umask.is_some_and(|umask| umask.trim() == "0007") { 0o770 } else { 0o700 }
}

/// Takes other users' rights to an empty directory that they could write to, such as the root of a new tmpfs. It does
/// nothing to one that is not ours to change, or that is there for everybody.
pub(super) fn close_if_unused(directory: &Path) {
    let Ok(metadata) = fs::metadata(directory) else { return };
    let is_same = |other: &&str| {
        fs::metadata(other).is_ok_and(|it| (it.dev(), it.ino()) == (metadata.dev(), metadata.ino()))
    };
    if metadata.mode() & 0o002 != 0
        && metadata.uid() == geteuid().as_raw()
        && !["/tmp", "/var/tmp", "/dev/shm"].iter().any(is_same)
        && fs::read_dir(directory).is_ok_and(|mut names| names.next().is_none())
    {
        let _checked_next = fs::set_permissions(directory, PermissionsExt::from_mode(private_mode()));
    }
}

/// A file must not be readable by strangers either. What does not exist passes.
pub(super) fn check(path: &Path) -> Result<()> {
    let metadata = match fs::metadata(path) {
        Err(error) if is_absence(&error) => return Ok(()),
        found => found.map_err(|error| io_error("read", path, error))?,
    };
    let shown = path.display();
    let directory = if metadata.is_dir() { path } else { path.parent().unwrap_or(path) };
    if !is_trusted_owner(metadata.uid(), metadata.gid(), metadata.mode(), directory) {
        return Err(Error::refused(format!(
            "{shown} belongs to another user ({}), who has not shared it with a group of yours, so it cannot be \
             trusted; choose another place, or have its owner give it to your group",
            metadata.uid()
        )));
    }
    let (forbidden, action) = if metadata.is_dir() { (0o002, "write to") } else { (0o006, "read or change") };
    if metadata.mode() & forbidden != 0 && can_be_reached_by_all(path) {
        return Err(Error::refused(format!(
            "every user of the machine can {action} {shown}, so it cannot be trusted; choose another place, \
             such as a new folder, or run `chmod o-rwx {shown}` if you know that nobody has"
        )));
    }
    Ok(())
}

fn is_trusted_owner(user: u32, group: u32, mode: u32, directory: &Path) -> bool {
    let is_shared = || {
        let mut own_groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
        mode & 0o040 != 0 && own_groups.any(|own| own.as_raw() == group)
    };
    // A network mount may give our files to another user, as NFS does with root's.
    let is_us_on_this_mount = || {
        let own = tempfile::tempfile_in(directory).and_then(|file| file.metadata());
        own.is_ok_and(|own| own.uid() == user)
    };
    [0, geteuid().as_raw()].contains(&user) || is_shared() || is_us_on_this_mount()
}

pub(super) fn can_be_reached_by_all(path: &Path) -> bool {
    let path = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    let is_closed = |outer: &Path| fs::metadata(outer).is_ok_and(|it| it.mode() & 0o001 == 0);
    !path.ancestors().skip(1).any(is_closed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_users_folder_is_trusted_only_if_it_is_shared_with_a_group_of_ours() {
        const STRANGER: u32 = 3_999_999_999;
        let (folder, user, group) = (tempfile::tempdir().unwrap(), geteuid().as_raw(), getegid().as_raw());
        let trusts = |user, group, mode| is_trusted_owner(user, group, mode, folder.path());
        assert!(trusts(user, STRANGER, 0o700) && trusts(0, 0, 0o755) && trusts(STRANGER, group, 0o770));
        assert!(!trusts(STRANGER, STRANGER, 0o777) && !trusts(STRANGER, group, 0o707));
    }
}
