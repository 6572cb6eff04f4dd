//! Remembers the mounts on which each store was last served, much as SSH remembers the keys of known hosts.
//!
//! A missing disk uncovers a folder that looks like a new store, or like an old copy of it. A coordinator would accept jobs there,
//! and the disk would hide them on its return. So the rule is that a URL may lead to another store than the last time only
//! if the way there is as it was. A store that is deleted or restored in place passes that test.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use lockstep_store::fstab::Reach as _;
use lockstep_store::{Error, Result, Store, real_url};
use serde::{Deserialize, Serialize};

use crate::identity::{self, StoreIdentity};
use crate::mounts::{self, Reach};
use crate::user_state::{note_of_move, open_state};

/// Where a store's URL has led.
#[derive(PartialEq, Serialize, Deserialize)]
struct Location {
    real_url: String,
    /// The mount points on the way there, other than the root.
    mounts: BTreeSet<PathBuf>,
    /// The inode of the store's identity. It is the same for a container and its host, and for a file server and its clients,
    /// which may share one home folder and yet have different mounts.
    inode: Option<u64>,
}

impl Location {
    fn of(url: &str) -> Result<Location> {
        let inode = fs::metadata(Path::new(url).join(identity::PATH)).ok().map(|file| file.ino());
        let reach = Reach::of_folder(url);
        let is_on_the_way =
            |point: &PathBuf| point.parent().is_some() && reach.tops().any(|path| path.starts_with(point));
        let mounts = mounts::mounted().into_iter().filter(is_on_the_way).collect();
        // A loop of links is an outage, as it is for every other use of the store.
        let real_url = real_url(url).map_err(|error| Error::unavailable(error.to_string()))?;
        Ok(Location { real_url, mounts, inode })
    }

    /// Says what is missing on the way to this earlier location, if the URL `now` leads elsewhere for that reason.
    fn why_out_of_reach(&self, now: &Location) -> Option<String> {
        match self.mounts.difference(&BTreeSet::from_iter(mounts::mounted())).next() {
            _ if self.inode == now.inode => None,
            Some(point) => {
                Some(format!("on a disk at {}, and nothing is mounted there; mount it", point.display()))
            }
            None if self.real_url == now.real_url => None,
            None => {
                Some(format!("at {}, and now leads to {}; restore the link", self.real_url, now.real_url))
            }
        }
    }
}

/// Returns an outage if the store needs a disk that is away: one that `/etc/fstab` lists, or one on which it was last served.
pub fn check_store_mounted(url: &str) -> Result<()> {
    mounts::check_folder("store", url).map_err(Error::unavailable)?;
    let Some(notes) = open_notes(url) else { return Ok(()) };
    let now = Location::of(url)?;
    for name in names(url, &now) {
        if let Some(why) = read(&notes, &name).and_then(|last| last.why_out_of_reach(&now)) {
            return Err(Error::unavailable(format!(
                "the store {url} was last served {why}, or delete {}/{name} to use the folder as it is",
                notes.url()
            )));
        }
    }
    Ok(())
}

/// Notes where a store lies. A user whose home cannot be written to goes without, and is warned.
pub(crate) fn remember(store: &Store) -> Result<()> {
    remember_move(store)?;
    let Some(notes) = open_notes(store.url()) else { return Ok(()) };
    let mut now = Location::of(store.url())?;
    store.check_in_place()?;
    for name in names(store.url(), &now) {
        let last = read(&notes, &name);
        now.mounts.extend(last.iter().filter(|it| it.inode == now.inode).flat_map(|it| it.mounts.clone()));
        let can_vanish = !now.mounts.is_empty() || now.real_url != store.url();
        if last.map_or(can_vanish, |last| last != now)
            && let Err(error) = notes.put(&name, serde_json::to_vec(&now).expect("it is plain data").into())
        {
            tracing::warn!(
                "cannot note the store's disk, so a start without it would begin a new store: {error}"
            );
        }
    }
    Ok(())
}

/// Notes the URLs of a store that has been moved.
fn remember_move(store: &Store) -> Result<()> {
    if let Some(moved) = StoreIdentity::read(store)?.filter(|it| !it.former_urls.is_empty())
        && let Some((notes, name)) = note_of_move(moved.id)
        && let Err(error) =
            notes.put(&name, serde_json::to_vec(&moved.urls).expect("it is plain data").into())
    {
        tracing::info!("cannot note the store's move, so an earlier backup may pass for it: {error}");
    }
    Ok(())
}

/// Returns the user's folder of notes, unless the store is in a bucket.
fn open_notes(store_url: &str) -> Option<Store> {
    open_state("stores").filter(|_| store_url.starts_with('/'))
}

/// A store is noted by its URL as given, since a link on the way may vanish, and by its real URL, which other links lead to.
fn names(url: &str, location: &Location) -> BTreeSet<String> {
    [url, &location.real_url].map(|url| format!("{}.json", url.trim_matches('/'))).into()
}

fn read(notes: &Store, name: &str) -> Option<Location> {
    serde_json::from_slice(&notes.get(name).ok()?).ok()
}
