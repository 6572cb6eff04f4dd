//! The directories of an output on a disk: whether they can serve, and that no stranger has a hand in them.
//!
//! Their names can be foreseen. In a folder such as `/tmp`, where all may add names but none may remove another's,
//! a stranger could make one first and then swap the files in it. Anywhere else, whoever can make the name could
//! as well replace the finished output.

use std::fs::{self, DirBuilder, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{Access, AtFlags, CWD, StatxAttributes, StatxFlags, accessat, statx};

use super::directories;
use super::errors::io_error;
use super::upload::UNFINISHED_PREFIX;
use crate::claims::claims_folder;
use crate::{Error, Result};

const STICKY: u32 = 0o1000;
const GROUP_READS: u32 = 0o040;
const GROUP_WRITES: u32 = 0o020;
const OTHERS_WRITE: u32 = 0o002;

/// Finds what a listing of objects cannot show. A folder that does not exist yet is fine.
pub(crate) fn check(folder: &Path) -> Result<()> {
    let refuse = |why: &str| Err(Error::refused(format!("the output {} {why}", folder.display())));
    let (Some(parent), Some(name)) = (folder.parent(), folder.file_name()) else { return Ok(()) };
    check_own(&parent.join(claims_folder(&name.to_string_lossy())))?;
    let Some(metadata) = look(folder)? else { return Ok(()) };
    if metadata.is_symlink() {
        refuse("is a link on the coordinator's machine, so it cannot be claimed; name the link's target")
    } else if !metadata.is_dir() {
        refuse("is a file; name a folder that is empty or does not exist")
    } else if let refusal @ Err(_) = check_not_mounted_on(folder) {
        refusal
    } else if fs::read_dir(folder).into_iter().flatten().flatten().any(|entry| entry.path().is_dir()) {
        refuse("is not empty; empty it, or choose another folder")
    } else {
        check_own(folder)?;
        match accessat(CWD, folder, Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS) {
            Ok(()) | Err(rustix::io::Errno::NOENT) => Ok(()),
            Err(error) => Err(io_error("write to", folder, error.into())),
        }
    }
}

/// Makes the folder `staging` in the folder of claims, which must exist. Others get no rights in it. The group gets
/// those that the umask allows, so that it can share a cluster, unless `output` exists and keeps it out.
pub(crate) fn make_staging(staging: &Path, output: &Path) -> Result<()> {
    let (claims, failed) = (staging.parent().unwrap_or(staging), |error| io_error("make", staging, error));
    check_own(claims)?;
    let outer = fs::metadata(claims).map_err(failed)?;
    if outer.mode() & OTHERS_WRITE != 0 {
        let _some_mounts_have_no_modes =
            fs::set_permissions(claims, Permissions::from_mode(outer.mode() & !OTHERS_WRITE));
    }
    let group_may_read =
        look(output)?.is_none_or(|it| it.mode() & GROUP_READS != 0 && it.gid() == outer.gid());
    match DirBuilder::new().mode(if group_may_read { 0o770 } else { 0o700 }).create(staging) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(failed(error)),
        _ => directories::sync(claims).map_err(failed)?,
    }
    let is_shared = |it: &Metadata| it.gid() == outer.gid() && outer.mode() & GROUP_WRITES != 0;
    let is_foreign =
        look(staging)?.is_some_and(|it| !it.is_dir() || (it.uid() != outer.uid() && !is_shared(&it)));
    if is_foreign && lies_in_public(claims)? { Err(planted(staging)) } else { Ok(()) }
}

pub(crate) fn check_not_mounted_on(folder: &Path) -> Result<()> {
    if !is_mount_point(folder) {
        return Ok(());
    }
    Err(Error::refused(format!(
        "the output {} is a mount point, but parts are staged beside the output; name a folder in it",
        folder.display()
    )))
}

fn is_mount_point(directory: &Path) -> bool {
    let Ok(opened) = directories::open_in(CWD, directory) else { return false };
    let parent = directory.parent().and_then(|it| fs::metadata(it).ok());
    // A bind mount has its parent's device.
    parent.zip(opened.metadata().ok()).is_some_and(|(parent, found)| parent.dev() != found.dev())
        || statx(&opened, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
            .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn check_own(directory: &Path) -> Result<()> {
    if look(directory)?.is_some_and(|it| it.is_symlink()) {
        return Err(Error::refused(format!("{} is a link; remove it", directory.display())));
    }
    let parent = directory.parent().unwrap_or(directory);
    if is_planted(directory, parent)? { Err(planted(directory)) } else { Ok(()) }
}

/// Whether `directory` lies where anybody could have made it, and is a stranger's.
///
/// In case of doubt a new file in `writable` decides. A mount may give this user's files another owner, and whoever may
/// change that file as a member of its group is no stranger.
pub(super) fn is_planted(directory: &Path, writable: &Path) -> Result<bool> {
    let Some(found) = look(directory)? else { return Ok(false) };
    if [0, rustix::process::geteuid().as_raw()].contains(&found.uid()) || !lies_in_public(directory)? {
        return Ok(false);
    }
    let mut builder = tempfile::Builder::new();
    let own =
        builder.prefix(UNFINISHED_PREFIX).permissions(Permissions::from_mode(0o660)).tempfile_in(writable);
    let own =
        own.and_then(|it| it.as_file().metadata()).map_err(|error| io_error("write to", writable, error))?;
    let is_shared = own.gid() == found.gid() && own.mode() & found.mode() & GROUP_WRITES != 0;
    Ok(own.uid() != found.uid() && !is_shared)
}

fn lies_in_public(path: &Path) -> Result<bool> {
    let parent = path.parent().unwrap_or(path);
    let mode = fs::metadata(parent).map_err(|error| io_error("use", parent, error))?.mode();
    Ok(mode & (STICKY | OTHERS_WRITE) == STICKY | OTHERS_WRITE)
}

fn planted(directory: &Path) -> Error {
    Error::refused(format!(
        "{} belongs to another user, who could change the answer there; choose an output inside a folder of \
         your own",
        directory.display()
    ))
}

/// It does not follow a link.
fn look(path: &Path) -> Result<Option<Metadata>> {
    match fs::symlink_metadata(path) {
        Ok(metadata) => Ok(Some(metadata)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io_error("use", path, error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_output_that_is_a_file_a_link_a_mount_point_or_holds_a_folder_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let refusal = |path: &Path| check(path).unwrap_err().to_string();
        assert_eq!(check(root.path()), Ok(()));
        assert_eq!(check(&root.path().join("new/deeper")), Ok(()));
        fs::write(root.path().join("file"), "").unwrap();
        fs::create_dir(root.path().join("folder")).unwrap();
        assert!(refusal(&root.path().join("file")).contains("is a file"));
        std::os::unix::fs::symlink("folder", root.path().join("link")).unwrap();
        assert!(refusal(&root.path().join("link")).contains("is a link"));
        assert!(refusal(root.path()).contains("is not empty"));
        assert!(refusal(Path::new("/proc")).contains("is a mount point"));
    }
}
