//! What a cluster asks of the folder that is its store.

use std::path::Path;

use crate::{Result, Store};

/// The first entry of the log, and the secret. Either may be lost or replaced while the other stays.
const MARKS: [&str; 2] = ["log/000000000000", "secret"];

/// Whoever can change one of these can run code on the workers.
const TRUSTED: [&str; 5] = ["", "secret", "log", "coordinators", "jobs"];

/// Gives the store for use once a coordinator has set it up. See [`Store::anchored`] and [`Store::heeding_fstab`].
pub fn in_use(store: &Store) -> Store {
    store.anchored(&MARKS).heeding_fstab()
}

/// Refuses a store that a stranger could have prepared. See [`Store::check_trusted`].
pub fn check_trusted(store: &Store) -> Result<()> {
    TRUSTED.iter().try_for_each(|path| store.check_trusted(path))
}

/// Whether a cluster has begun its log in this directory.
pub(crate) fn is_a_store(directory: &Path) -> bool {
    directory.join(MARKS[0]).is_file()
}
