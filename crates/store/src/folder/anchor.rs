//! Telling that a folder is still the one that this process has been using.
//!
//! A mount that vanishes leaves an empty, writable directory, in which writes would succeed and objects would seem
//! not to exist. So a folder is known by its *marks*: small files that never change. It is still there if any of
//! them has the content that it had when this process first read it.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{io_error, is_absence};
use crate::{Error, Result};

pub(crate) struct Anchor {
    marks: Vec<String>,
    /// The hash of each mark, once it has been read.
    known: Mutex<Vec<Option<u64>>>,
}

impl Anchor {
    pub fn new(marks: &[&str]) -> Anchor {
        let known = Mutex::new(vec![None; marks.len()]);
        Anchor { marks: marks.iter().map(|&mark| mark.to_owned()).collect(), known }
    }

    pub fn has_marks(&self) -> bool {
        !self.marks.is_empty()
    }

    /// Without marks, it is enough that the directory exists.
    pub fn check(&self, root: &Path) -> Result<()> {
        let is_there = if self.marks.is_empty() { is_directory(root)? } else { self.recognises(root) };
        is_there.then_some(()).ok_or_else(|| {
            Error::Unavailable(format!(
                "{} is gone, or has been emptied or replaced; check that it is mounted on this machine{}",
                root.display(),
                if self.marks.is_empty() { ", or make it again if it was deleted" } else { "" }
            ))
        })
    }

    fn recognises(&self, root: &Path) -> bool {
        let hash = |mark: &String| fs::read(root.join(mark)).ok().map(|content| xxh3_64(&content));
        let found = Vec::from_iter(self.marks.iter().map(hash));
        let mut known = self.known.lock();
        let is_first_look = known.iter().all(Option::is_none);
        let is_same = found
            .iter()
            .zip(&*known)
            .any(|(found, known)| found.is_some() && (is_first_look || found == known));
        if is_same {
            known.iter_mut().zip(found).for_each(|(known, found)| *known = known.or(found));
        }
        is_same
    }
}

/// One that we may not look at is not gone, and waiting would not bring it back.
fn is_directory(path: &Path) -> Result<bool> {
    match fs::metadata(path) {
        Err(error) if is_absence(&error) => Ok(false),
        Err(error) if error.kind() == ErrorKind::PermissionDenied && lies_in_a_leaf(path) => Ok(false),
        found => found.map(|it| it.is_dir()).map_err(|error| io_error("use", path, error)),
    }
}

/// Whether the nearest directory above that can be looked at has no other in it. A bare mount point is often closed to
/// users, so that nothing is written there, but its count of links shows that much. On Btrfs its size does.
fn lies_in_a_leaf(path: &Path) -> bool {
    let nearest = path.ancestors().find_map(|it| fs::metadata(it).ok());
    nearest.is_some_and(|it| it.nlink() == 2 || (it.nlink(), it.len()) == (1, 0))
}
