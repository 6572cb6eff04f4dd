//! What a cluster asks of the folder that is its store.

use std::fs;
use std::os::unix::fs::MetadataExt;

use lockstep_protocol::{Beacon, JobId};

use crate::folder::symlinks;
use crate::owned::FIRST_ENTRY;
use crate::{Result, Store};

/// A worker keeps its checkpoints in a folder of its scratch whose name starts so.
pub const STATE_PREFIX: &str = "lockstep-state-";

/// The entries of the log.
pub const LOG_FOLDER: &str = "log";

/// A second file of each entry.
pub const LOG_COPY_FOLDER: &str = "log-copy";

/// What lets a coordinator skip the start of the log. All of it can be made again from the log.
pub const SNAPSHOT_FOLDER: &str = "log-snapshot";

/// A coordinator starts from this.
pub const SNAPSHOT: &str = "log-snapshot/base";

/// The folders of a store in which its cluster writes and deletes.
pub const FOLDERS: [&str; 7] = [
    Beacon::FOLDER,
    JobId::FOLDER,
    JobId::HISTORY_FOLDER,
    LOG_FOLDER,
    LOG_COPY_FOLDER,
    SNAPSHOT_FOLDER,
    "clients",
];

pub(crate) const SECRET: &str = "secret";

/// `store backup` leaves this file in its copy.
pub const BACKUP_MARK: &str = "backup.lockstep";

/// The first entry of the log, and the secret. Each may be lost or replaced while another stays.
const MARKS: [&str; 3] = [FIRST_ENTRY[0], FIRST_ENTRY[1], SECRET];

/// Whoever can change one of these can run code on the workers, or forge a client's tables and results.
const TRUSTED: [&str; 8] =
    ["", SECRET, LOG_FOLDER, LOG_COPY_FOLDER, SNAPSHOT_FOLDER, "coordinators", "jobs", "clients"];

/// Opens the store that a user has named as a cluster's. Anybody's links may lead there, although its files are private.
pub fn open(url: &str) -> Result<Store> {
    Store::open(url).inspect(|store| symlinks::trust_the_way_to(store.url()))
}

/// Gives the store for use once a coordinator has set it up. See [`Store::anchored`] and [`Store::at`].
pub fn in_use(store: &Store) -> Store {
    store.anchored(&MARKS).heeding_fstab()
}

/// Refuses a store that a stranger could have prepared. See [`Store::check_trusted`].
pub fn check_trusted(store: &Store) -> Result<()> {
    TRUSTED.iter().try_for_each(|path| store.check_trusted(path))
}

/// Whether both paths lead this machine to one store.
pub fn is_same_folder(url: &str, other_url: &str) -> bool {
    let log_of = |url| fs::symlink_metadata(format!("{url}/log")).ok().map(|log| (log.dev(), log.ino()));
    log_of(url).is_some_and(|log| Some(log) == log_of(other_url))
}
