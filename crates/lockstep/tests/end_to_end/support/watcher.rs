//! Watches an output folder as its reader would, on a disk or in a bucket.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use lockstep_store::{Object, Store};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::poller::Poller;
use super::{Site, eventually};

pub const SUCCESS: &str = "_SUCCESS";

/// The files of a folder at one moment, by name.
pub type Listing = BTreeMap<String, File>;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct File {
    pub bytes: u64,
    pub hash: u64,
    /// Shows a file that was written again with the same content.
    pub version: String,
}

pub struct OutputWatcher {
    folder: Store,
    poller: Poller<Listing>,
}

impl OutputWatcher {
    /// The folder need not exist yet.
    pub fn start(site: &Site, output: &str) -> OutputWatcher {
        OutputWatcher::of(site.store(output))
    }

    pub fn of(folder: Store) -> OutputWatcher {
        let interval = Duration::from_millis(if folder.is_local() { 5 } else { 100 });
        let watched = folder.clone();
        let poller = Poller::start(interval, move |last: Option<Listing>| {
            look(&watched, last.as_ref()).ok().filter(|listing| Some(listing) != last.as_ref())
        });
        OutputWatcher { folder, poller }
    }

    /// Reads every file afresh.
    #[track_caller]
    pub fn now(&self) -> Listing {
        eventually(|| look(&self.folder, None))
    }

    /// Each different listing so far, and last one taken now.
    #[track_caller]
    pub fn listings(&self) -> Vec<Listing> {
        [self.poller.since(0), vec![self.now()]].concat()
    }

    /// Asserts [`check_listings`] so far, and gives the folder as it is now.
    #[track_caller]
    pub fn assert_sound(&self) -> Listing {
        let mut listings = self.listings();
        check_listings(&listings).unwrap_or_else(|broken| panic!("{}: {broken}", self.folder.url()));
        listings.pop().unwrap()
    }

    /// As [`Self::assert_sound`], but so many commits may have been taken back before `_SUCCESS`.
    /// All the parts of such a commit must go before any other comes.
    #[track_caller]
    pub fn assert_sound_but_for(&self, retractions: usize) {
        let seen = self.listings();
        let mut listings = seen.clone();
        let is_bucket = !self.folder.is_local();
        // A part that is being removed counts as gone. A folder may list it without a version, and a bucket has a short notice in its place.
        let is_going =
            |it: &File| if is_bucket { (1..100).contains(&it.bytes) } else { it.version.is_empty() };
        for listing in listings.iter_mut().filter(|it| retractions > 0 && !it.contains_key(SUCCESS)) {
            listing.retain(|name, file| !(name.starts_with("part-") && is_going(file)));
        }
        let is_within = |a: &Listing, b: &Listing| a.iter().all(|(name, file)| b.get(name) == Some(file));
        let overlap = |a: &Listing, b: &Listing| a.iter().any(|(name, file)| b.get(name) == Some(file));
        // In a bucket equal bytes have equal versions. If a poll misses the empty folder, only growth after a loss shows the next commit.
        let mut has_lost = false;
        let is_one_commit = |a: &Listing, b: &Listing| {
            let goes_on = overlap(a, b) && !(is_bucket && has_lost && a != b && is_within(a, b));
            has_lost = goes_on && (has_lost || !is_within(a, b));
            goes_on
        };
        let commits = Vec::from_iter(listings.chunk_by(is_one_commit).filter(|it| !it[0].is_empty()));
        let (last, retracted) = commits.split_last().expect("the output has files");
        assert!(retracted.len() <= retractions && last.last() == listings.last(), "{listings:?}");
        check_listings(&seen[seen.len() - last.len()..]).unwrap();
        for commit in retracted {
            let rising = commit.chunk_by(is_within).next().expect("a commit has a listing");
            // A poll can miss the last parts to come, so the first listing that has lost some may also have gained some.
            let falling = &commit[rising.len()..];
            let mut peak = rising[rising.len() - 1].clone();
            peak.extend(falling.first().cloned().unwrap_or_default());
            assert!(
                !peak.contains_key(SUCCESS) && falling.is_sorted_by(|a, b| is_within(b, a)),
                "{commit:?}"
            );
            check_listings(&[rising, &[peak]].concat()).unwrap();
        }
    }
}

/// A folder holds parts and an empty `_SUCCESS` alone, no file changes or goes, and none follows `_SUCCESS`.
pub fn check_listings(listings: &[Listing]) -> Result<(), String> {
    let is_part = |name: &str| {
        name.starts_with("part-") && [".parquet", ".tsv", ".csv"].iter().any(|end| name.ends_with(end))
    };
    check_listings_of(is_part, listings)
}

/// As [`check_listings`], for parts of other names.
pub fn check_listings_of(is_part: fn(&str) -> bool, listings: &[Listing]) -> Result<(), String> {
    let belongs = |name: &str, file: &File| is_part(name) || (name == SUCCESS && file.bytes == 0);
    if let Some((name, _)) = listings.iter().flatten().find(|(name, file)| !belongs(name, file)) {
        return Err(format!("{name} is neither a part nor an empty {SUCCESS}"));
    }
    for [before, after] in listings.array_windows() {
        if let Some((name, _)) = before.iter().find(|(name, file)| after.get(*name) != Some(file)) {
            return Err(format!("{name} changed or went away"));
        }
        if before.contains_key(SUCCESS) && before != after {
            return Err(format!("a file came after {SUCCESS}"));
        }
    }
    Ok(())
}

fn look(folder: &Store, last: Option<&Listing>) -> Result<Listing, String> {
    let mut objects = list(folder)?;
    // A listing takes time, so it can show a late file and miss an earlier one. A second cannot miss it.
    if objects.iter().any(|object| object.path == SUCCESS) && !last.is_some_and(|it| it.contains_key(SUCCESS))
    {
        objects = list(folder)?;
    }
    let describe = |Object { path, bytes, version, .. }| {
        let hash = match last.and_then(|last| last.get(&path)) {
            Some(file) if file.version == version => file.hash,
            _ if bytes == 0 => 0,
            _ => xxh3_64(&folder.get(&path).map_err(|error| error.to_string())?),
        };
        Ok((path, File { bytes, hash, version }))
    };
    objects.into_iter().map(describe).collect()
}

/// Includes what a store's own listing leaves out: unfinished files, and directories.
fn list(folder: &Store) -> Result<Vec<Object>, String> {
    if !folder.is_local() {
        return folder.list("").map_err(|error| error.to_string());
    }
    let describe = |entry: fs::DirEntry| {
        let path = entry.file_name().to_string_lossy().into_owned();
        folder.head(&path).unwrap_or(Object {
            path,
            bytes: 0,
            version: String::new(),
            modified_unix_seconds: 0,
        })
    };
    Ok(fs::read_dir(folder.url()).into_iter().flatten().flatten().map(describe).collect())
}
