//! A hint that a local file may have been rewritten although it has kept its size and modification time.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::{Listing, Split};

/// A file's inode and change time, which no program can set. They differ between machines, and also change with the
/// file's owner or links, so a new stamp is only a reason to compare contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(u64, i64, i64);

impl Stamp {
    pub(crate) fn of(url: &str) -> Option<Stamp> {
        let file = url.starts_with('/').then(|| fs::metadata(url))?.ok()?;
        Some(Stamp(file.ino(), file.ctime(), file.ctime_nsec()))
    }
}

impl Listing {
    /// Gives `None` if the split's file is gone, or needs no stamp because it has an ETag or is a prepared graph's.
    pub fn stamp(&self, split: &Split) -> Option<Stamp> {
        let url = match self.sets().find(|(content, _)| *content == split.content) {
            Some((_, set)) => set.url_of(&set.files[split.file]),
            None => self.bv_graph()?.sets[0].url.clone(),
        };
        Stamp::of(&url)
    }
}
