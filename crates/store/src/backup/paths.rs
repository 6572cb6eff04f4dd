//! What a backup makes of each path in a store.

use lockstep_protocol::{Beacon, JobId};

use crate::cluster::{BACKUP_MARK, LOG_COPY_FOLDER, LOG_FOLDER, SECRET, SNAPSHOT_FOLDER};
use crate::outputs::is_upload_record;
use crate::owned::FIRST_ENTRY;

/// These are copied last, so that an interrupted backup does not pass for a store.
pub(super) const SEALS: [&str; 3] = ["identity", FIRST_ENTRY[1], FIRST_ENTRY[0]];

/// These folders vouch for the log, so none of their files may be newer than the cut.
pub(super) const WITNESSES: [&str; 3] = [Beacon::FOLDER, JobId::HISTORY_FOLDER, SNAPSHOT_FOLDER];

/// A disk has this folder at its top, for root alone.
pub(super) const LOST_AND_FOUND: &str = "lost+found";

/// A restore must not bring back a secret that has been replaced. The record of an upload would let the copy abort the
/// original's upload, and publishes nothing there.
pub(super) fn is_content(path: &str) -> bool {
    !([SECRET, BACKUP_MARK].contains(&path) || SEALS.contains(&path) || is_upload_record(path))
}

pub(super) fn is_checkpoint(path: &str) -> bool {
    is_under(path, JobId::FOLDER) && path.split('/').nth(2) == Some("checkpoints")
}

/// Returns the name of an entry's file. Those names sort as their positions do.
pub(super) fn entry_name(path: &str) -> Option<&str> {
    let (folder, name) = path.split_once('/')?;
    let is_position = name.len() == 12 && name.bytes().all(|it| it.is_ascii_digit());
    (is_position && [LOG_FOLDER, LOG_COPY_FOLDER].contains(&folder)).then_some(name)
}

pub(super) fn is_under(path: &str, top: &str) -> bool {
    path.strip_prefix(top).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
