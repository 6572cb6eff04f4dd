//! Where the log's entries are in the store, and how many are read at once.

use lockstep_store::cluster::{LOG_COPY_FOLDER, LOG_FOLDER};
use lockstep_store::{Error, Object};

use crate::io::Io;

pub(super) const MOST_READS_AT_ONCE: u64 = 64;

pub fn path(position: u64) -> String {
    format!("{LOG_FOLDER}/{position:012}")
}

pub fn copy_path(position: u64) -> String {
    format!("{LOG_COPY_FOLDER}/{position:012}")
}

/// Starts a listing of the originals or the copies, as `path` names them, from this position on. It may have others too.
pub(crate) fn list_from(
    io: &Io,
    store_url: &str,
    path: fn(u64) -> String,
    position: u64,
) -> impl Future<Output = Result<Vec<Object>, Error>> + use<> {
    let first = path(position);
    let (folder, name) = first.split_once('/').expect("an entry lies in a folder");
    io.store(store_url).list_since(folder, (position > 0).then(|| name.to_owned()))
}

/// Returns the position of an original or a copy. It gives `None` for another file, such as an editor's backup of an entry.
pub fn position_of(object_path: &str) -> Option<u64> {
    let position = object_path.split_once('/')?.1.parse().ok().filter(|&it| it < u64::MAX)?;
    [path, copy_path].iter().any(|path| path(position) == object_path).then_some(position)
}
