//! The folder at the top of a store.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// The directory that is the store.
pub(super) struct Root {
    pub(super) path: PathBuf,
    /// Whether a write makes it if it is missing.
    pub(super) may_be_made: bool,
    /// Whether the directories above it are known to be durable.
    pub(super) is_synced: AtomicBool,
    /// Set for a cluster's store and its clients' folders, which are not trusted if all users can write to them.
    pub(super) is_closed_to_others: bool,
}

impl Root {
    pub(super) fn new(path: PathBuf) -> Arc<Root> {
        let is_closed_to_others = super::symlinks::is_of_a_client(&path);
        Arc::new(Root { path, may_be_made: true, is_synced: false.into(), is_closed_to_others })
    }

    /// Returns the mode for a new file or directory, before the umask.
    pub(super) fn restrict(&self, mode: u32) -> u32 {
        if self.is_closed_to_others { mode & !0o002 } else { mode }
    }
}
