//! Signs that a local file has been rewritten although it has kept its size and modification time.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;

use lockstep_store::{Object, calls};
use xxhash_rust::xxh3::xxh3_64;

/// So much can be read while a client waits.
const MOST_HASHED_BYTES: u64 = 16 << 20;
const MOST_HASHED_FILES: usize = 256;

/// A file's inode and change time, which no program can set. They differ between machines, and also change with the
/// file's owner or links, so a new stamp is only a reason to compare contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(u64, i64, i64);

impl Stamp {
    pub(crate) fn of(url: &str) -> Option<Stamp> {
        let _call = calls::begin_if_folder(&url.into())?;
        let file = fs::metadata(url).ok()?;
        Some(Stamp(file.ino(), file.ctime(), file.ctime_nsec()))
    }
}

/// Adds to the version of each local file what no rewriting can keep: a hash of its content if the local files are few
/// and small, and otherwise its change time. Their paths are whole URLs.
pub fn with_strict_versions(mut files: Vec<Object>) -> Vec<Object> {
    let local = Vec::from_iter(files.iter_mut().filter(|file| file.path.starts_with('/')));
    let bytes = local.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
    let is_small = local.len() <= MOST_HASHED_FILES && bytes <= MOST_HASHED_BYTES;
    for file in local {
        if is_small && let Some(hash) = hash_of(&file.path, file.bytes) {
            file.version += &format!(" {hash:016x}");
        } else if let Ok(now) = fs::metadata(&file.path) {
            file.version += &format!(" {}.{:09}", now.ctime(), now.ctime_nsec());
        }
    }
    files
}

fn hash_of(path: &str, bytes: u64) -> Option<u64> {
    // A pipe that has taken the file's place would never open.
    fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    let mut content = Vec::new();
    File::open(path).ok()?.take(bytes).read_to_end(&mut content).ok()?;
    Some(xxh3_64(&content))
}
