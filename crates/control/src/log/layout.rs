//! Where the log's entries are in the store, and how many are read at once.

pub(super) const MOST_READS_AT_ONCE: u64 = 64;

pub(crate) const FOLDER: &str = "log";

pub fn path(position: u64) -> String {
    format!("{FOLDER}/{position:012}")
}
