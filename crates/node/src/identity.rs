//! The file that says which store this is, and by which URLs it may be used.
//!
//! A copy of a store has the original's secret, beacons and open jobs. So a process that is given a copy would join the live
//! cluster, or write its jobs' outputs. Every process therefore refuses a store whose identity does not list the URL that it was given.
//! The identity is a file of its own because workers and clients never read the log.

use lockstep_control::log;
use lockstep_control::sealed::{self, FORMAT, OLDEST_READ_FORMAT};
use lockstep_protocol::{StorageFault, StoreId};
use lockstep_store::cluster::{self, is_same_folder};
use lockstep_store::{Error, Result, Store, real_url};
use serde::{Deserialize, Serialize};

use crate::{host, user_state};

pub(crate) const PATH: &str = "identity";

/// It is stored as JSON, and no release may rename its fields.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoreIdentity {
    /// The format in which the store was founded, or to which it was migrated. A migration writes it as its last step.
    pub format: u32,
    pub id: StoreId,
    /// The real URL at which the store was founded, and then its aliases.
    pub urls: Vec<String>,
    /// The URLs that the store seems to have left. One may only be another machine's path to it.
    #[serde(default)]
    pub former_urls: Vec<String>,
    /// The URLs of the store from which this one was copied.
    #[serde(default)]
    pub copied_from: Vec<String>,
    /// How often URLs have been retired. It tells which of two identities is a backup's, if each has left the other's URL.
    #[serde(default)]
    pub moves: u64,
}

impl StoreIdentity {
    /// Draws a new id, for the URL by which the store has been opened.
    pub fn new(store: &Store) -> Result<StoreIdentity> {
        Ok(StoreIdentity {
            format: FORMAT,
            id: StoreId(host::random()),
            urls: vec![real_url(store.url())?],
            former_urls: Vec::new(),
            copied_from: Vec::new(),
            moves: 0,
        })
    }

    /// Draws the identity of a copy of this store.
    pub fn of_copy(&self, copy: &Store) -> Result<StoreIdentity> {
        Ok(StoreIdentity { copied_from: self.own_urls(), ..StoreIdentity::new(copy)? })
    }

    /// A backup knows of no move after it was taken. If this user has a note of one, this returns the moved store's identity.
    pub fn up_to_date(&self) -> StoreIdentity {
        let has_never_moved = self.moves == 0 && self.former_urls.is_empty();
        let has_moved_on = |it: &StoreIdentity| {
            it.id == self.id
                && (has_never_moved || it.moves > self.moves)
                && it.former_urls.iter().any(|url| self.urls.contains(url))
        };
        let unknown = user_state::moved_to(self.id).into_iter().filter(|it| !self.urls.contains(it));
        let mut found = unknown.filter_map(|url| StoreIdentity::read(&Store::open(&url).ok()?).ok()?);
        found.find(has_moved_on).unwrap_or_else(|| self.clone())
    }

    /// Returns `None` if the store has no identity. The file counts as damaged only on a second reading.
    pub fn read(store: &Store) -> Result<Option<StoreIdentity>> {
        for _ in 0..2 {
            match store.get(PATH) {
                Err(Error::NotFound(_)) => return Ok(None),
                bytes => match serde_json::from_slice(&bytes?) {
                    Ok(identity) => return Ok(Some(identity)),
                    Err(_) => continue,
                },
            }
        }
        let url = store.url();
        Err(Error::Corrupt(format!(
            "{url}/{PATH} is damaged; stop the cluster, delete that file, and run `lockstep store adopt --store {url}`"
        )))
    }

    pub fn write(&self, store: &Store) -> Result<()> {
        store.put(PATH, self.encode().into())
    }

    /// A former URL counts unless this machine sees the store elsewhere.
    pub fn lists(&self, store: &Store) -> Result<bool> {
        let url = real_url(store.url())?;
        let holds_another = |listed: &String| {
            !is_same_folder(listed, &url)
                && Store::open(listed).and_then(|place| self.is_at(&place)) == Ok(true)
        };
        Ok(self.urls.contains(&url)
            || self.former_urls.contains(&url) && !self.urls.iter().any(holds_another))
    }

    /// Returns the URLs that this very store has or has had.
    pub fn own_urls(&self) -> Vec<String> {
        [&self.urls[..], &self.former_urls].concat()
    }

    /// Lists the URL by which the store has been opened.
    pub fn add(&mut self, store: &Store) -> Result<()> {
        let url = real_url(store.url())?;
        self.former_urls.retain(|former| *former != url);
        if !self.urls.contains(&url) {
            self.urls.push(url);
        }
        Ok(())
    }

    /// Whether this store, or a copy that has not been adopted, is found there.
    pub fn is_at(&self, place: &Store) -> Result<bool> {
        Ok(StoreIdentity::read(place)?.is_some_and(|found| found.id == self.id))
    }

    /// Returns the listed URLs at which this machine sees that the store is not. A place that it may not read is not among them.
    pub fn vacated_urls(&self) -> Vec<String> {
        let is_vacated = |url: &&String| match Store::open(url).and_then(|place| self.is_at(&place)) {
            Err(Error::Refused(why)) => why.fault == StorageFault::NoBucket,
            is_there => is_there == Ok(false),
        };
        self.urls.iter().filter(is_vacated).cloned().collect()
    }

    /// Returns the URL that the original had when this copy was taken, unless the copy has taken its place.
    pub fn original_url(&self) -> Option<String> {
        self.copied_from.first().filter(|url| !self.own_urls().contains(url)).cloned()
    }

    pub fn retire(&mut self, urls: Vec<String>) {
        self.moves += 1;
        self.urls.retain(|url| !urls.contains(url));
        self.former_urls.extend(urls);
    }

    /// Says why this identity keeps the store from being used by its present URL, if so.
    pub fn misplacement(&self, store: &Store) -> Result<Option<String>> {
        let (url, home) = (store.url(), self.urls.join(" and "));
        Ok((!self.lists(store)?).then(|| {
            format!(
                "the store at {url} belongs at {home}, so it may be a copy of a store that is in use. If it is a copy, run \
                 `lockstep store adopt --store {url}`. If it is the same store, moved or mounted elsewhere, run \
                 `lockstep store alias --store {url}`"
            )
        }))
    }

    /// Says so if a later release has written the store.
    pub fn why_too_new(&self, store: &Store) -> Option<String> {
        (self.format > FORMAT).then(|| {
            format!(
                "the store {} is in format {}, and this version of Lockstep reads none after {FORMAT}; use the newer version \
                 that wrote it",
                store.url(),
                self.format
            )
        })
    }

    fn encode(&self) -> Vec<u8> {
        [serde_json::to_vec(self).expect("an identity is plain data"), b"\n".into()].concat()
    }
}

/// Says why no process may use the store by this URL, if so. A store without a log has no cluster to harm yet.
pub(crate) fn find_fault(store: &Store) -> Result<Option<String>> {
    let identity = match StoreIdentity::read(store) {
        Ok(None) if !has_log(store)? => return Ok(None),
        // A coordinator may have founded the store between the two looks.
        Ok(None) => StoreIdentity::read(store),
        found => found,
    };
    match identity {
        Err(Error::Corrupt(why)) => Ok(Some(why)),
        Ok(None) if was_founded_with_one(store)? => Ok(Some(why_lost(store))),
        identity => match identity?.filter(|identity| identity.format >= OLDEST_READ_FORMAT) {
            None => Ok(Some(log::needs_migration(store.url()))),
            Some(identity) => {
                Ok(identity.why_too_new(store).or(identity.up_to_date().misplacement(store)?))
            }
        },
    }
}

fn was_founded_with_one(store: &Store) -> Result<bool> {
    match store.get(&log::path(0)) {
        // Only its copy is left, and the releases without an identity made none.
        Err(Error::NotFound(_)) => Ok(true),
        first => Ok(matches!(sealed::open(0, &first?), Ok((_, OLDEST_READ_FORMAT.., _)))),
    }
}

pub(crate) fn why_lost(store: &Store) -> String {
    let url = store.url();
    format!(
        "the store {url} has lost its identity, so it may be a copy; restore {url}/{PATH} from a backup, or run \
         `lockstep store adopt --store {url}`"
    )
}

/// Refuses a store in which [`find_fault`] finds one.
pub(crate) fn check(store: &Store) -> Result<()> {
    find_fault(store)?.map_or(Ok(()), |why| Err(Error::refused(why)))
}

/// Gives a new store its identity, and returns that of any store that passes [`check`].
pub(crate) fn establish(store: &Store) -> Result<StoreIdentity> {
    loop {
        check(store)?;
        if let Some(identity) = StoreIdentity::read(store)? {
            return check(store).map(|()| identity);
        }
        match store.create(PATH, StoreIdentity::new(store)?.encode().into()) {
            Ok(()) | Err(Error::AlreadyExists(_)) => {}
            Err(error) => return Err(error),
        }
    }
}

/// Returns an error of this `kind` for a folder in which no coordinator has founded a store. It may be the mount point of a missing disk.
pub(crate) fn check_founded(store: &Store, kind: fn(String) -> Error) -> Result<()> {
    if !store.is_local() || has_log(store)? || StoreIdentity::read(store)?.is_some() {
        return Ok(());
    }
    Err(kind(format!(
        "there is no store at {}; if its disk is missing, mount it. For a new cluster, give its first coordinator \
         --create-store, once",
        store.url()
    )))
}

/// Opens a store that a cluster has used, and returns its identity if it has one.
pub(crate) fn open_used(store_url: &str) -> Result<(Store, Option<StoreIdentity>)> {
    let store = cluster::open(store_url)?;
    if !has_log(&store)? {
        return Err(Error::refused(format!(
            "no coordinator has used the store {}; check the URL",
            store.url()
        )));
    }
    let (store, identity) = (cluster::in_use(&store), StoreIdentity::read(&store)?);
    match identity.as_ref().and_then(|identity| identity.why_too_new(&store)) {
        Some(why) => Err(Error::refused(why)),
        None => Ok((store, identity)),
    }
}

pub(crate) fn has_log(store: &Store) -> Result<bool> {
    for path in [log::path, log::copy_path] {
        match store.head(&path(0)) {
            Err(Error::NotFound(_)) => {}
            found => return found.map(|_| true),
        }
    }
    Ok(false)
}
