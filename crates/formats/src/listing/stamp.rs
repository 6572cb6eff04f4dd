//! Signs that a local file has been rewritten although it has kept its size and modification time.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;

use lockstep_store::{Object, calls};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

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

/// A hash of the first bytes of a local file, as they were when it was listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    path: String,
    bytes: u64,
    hash: u64,
}

impl Sample {
    /// Covers the local files whole if they are few and small, and otherwise the start of some. Their paths are whole URLs.
    pub(super) fn of_some(mut files: Vec<Object>) -> Vec<Sample> {
        files.retain(|file| file.path.starts_with('/'));
        let is_small = are_few_and_small(files.iter().map(|file| file.bytes));
        let most_bytes = MOST_HASHED_BYTES / if is_small { 1 } else { MOST_HASHED_FILES as u64 };
        let sample = |file: &Object| {
            let bytes = file.bytes.min(most_bytes);
            Some(Sample { path: file.path.clone(), bytes, hash: hash_of(&file.path, bytes)? })
        };
        files.iter().step_by(files.len().div_ceil(MOST_HASHED_FILES).max(1)).filter_map(sample).collect()
    }

    /// Returns what the samples hold, wherever their files lie.
    pub(super) fn contents(samples: &[Sample]) -> BTreeSet<(u64, u64)> {
        samples.iter().map(|sample| (sample.bytes, sample.hash)).collect()
    }

    /// A file that cannot be read matters only to whoever must read it.
    pub(super) fn check(&self) -> Result<()> {
        match hash_of(&self.path, self.bytes) {
            Some(hash) if hash != self.hash => {
                Err(Error::from_store(&self.path, lockstep_store::Error::Changed(self.path.clone())))
            }
            _ => Ok(()),
        }
    }
}

/// Adds to the version of each local file what no rewriting can keep: a hash of its content if the local files are few
/// and small, and otherwise its change time. Their paths are whole URLs.
pub fn with_strict_versions(mut files: Vec<Object>) -> Vec<Object> {
    let local = Vec::from_iter(files.iter_mut().filter(|file| file.path.starts_with('/')));
    let is_small = are_few_and_small(local.iter().map(|file| file.bytes));
    for file in local {
        if is_small && let Some(hash) = hash_of(&file.path, file.bytes) {
            file.version += &format!(" {hash:016x}");
        } else if let Ok(now) = fs::metadata(&file.path) {
            file.version += &format!(" {}.{:09}", now.ctime(), now.ctime_nsec());
        }
    }
    files
}

fn are_few_and_small(sizes: impl ExactSizeIterator<Item = u64>) -> bool {
    sizes.len() <= MOST_HASHED_FILES && sizes.fold(0, u64::saturating_add) <= MOST_HASHED_BYTES
}

fn hash_of(path: &str, bytes: u64) -> Option<u64> {
    // A pipe that has taken the file's place would never open.
    fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    let mut content = Vec::new();
    File::open(path).ok()?.take(bytes).read_to_end(&mut content).ok()?;
    Some(xxh3_64(&content))
}
