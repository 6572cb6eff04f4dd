//! Where the log's entries are in the store, and how many are read at once.

use lockstep_store::{Error, Object};

use crate::io::Io;

pub(super) const MOST_READS_AT_ONCE: u64 = 64;

pub(crate) const FOLDER: &str = "log";

pub fn path(position: u64) -> String {
    format!("{FOLDER}/{position:012}")
}

/// Starts a listing of the entries from this position on. It may have others too.
pub(crate) fn list_from(
    io: &Io,
    store_url: &str,
    position: u64,
) -> impl Future<Output = Result<Vec<Object>, Error>> + use<> {
    io.store(store_url).list_since(FOLDER, (position > 0).then(|| format!("{position:012}")))
}
