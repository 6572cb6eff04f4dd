//! Sorts a file system's errors by remedy.

use std::io;
use std::io::ErrorKind;
use std::path::Path;

use lockstep_protocol::StorageFault;
use rustix::io::Errno;

use crate::Error;

pub(super) fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

pub(super) fn read_error(file: &Path, error: io::Error) -> Error {
    if is_absence(&error) || error.kind() == ErrorKind::IsADirectory {
        return Error::not_found(&file.to_string_lossy());
    }
    io_error("read", file, error)
}

/// Like [`read_error`], for the bytes of a file rather than its metadata.
pub(super) fn content_error(file: &Path, error: io::Error) -> Error {
    let is_bad = Errno::from_io_error(&error) == Some(Errno::IO);
    let error = read_error(file, error);
    if is_bad { Error::Unavailable(StorageFault::BadSector.told_as(error.to_string())) } else { error }
}

/// Whatever is not known to be permanent may pass: a full disk, a mount that has gone away, a folder
/// that was deleted during a write.
pub(super) fn io_error(action: &str, file: &Path, error: io::Error) -> Error {
    let message = format!("cannot {action} {}: {error}", file.display());
    let fault = match error.kind() {
        ErrorKind::StorageFull => StorageFault::NoSpace,
        ErrorKind::QuotaExceeded => StorageFault::Quota,
        ErrorKind::ReadOnlyFilesystem => StorageFault::ReadOnly,
        _ => StorageFault::Other,
    };
    match error.kind() {
        ErrorKind::CrossesDevices => Error::refused(format!(
            "{message}; results are linked into place from beside their folder, so that folder cannot \
             be a mount point or a link to another disk: try a folder inside it"
        )),
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => Error::Refused(
            fault.told_as(format!("{message}; check the rights of the user that runs Lockstep there")),
        ),
        ErrorKind::FileTooLarge => Error::too_large(&message),
        ErrorKind::NotADirectory
        | ErrorKind::IsADirectory
        | ErrorKind::InvalidFilename
        | ErrorKind::InvalidInput
        | ErrorKind::Unsupported => Error::refused(message),
        _ => Error::Unavailable(fault.told_as(message)),
    }
}
