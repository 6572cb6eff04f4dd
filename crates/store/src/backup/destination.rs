//! Where a copy may go, and whose it is.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::paths::LOST_AND_FOUND;
use crate::outputs::check_outside;
use crate::owned::FIRST_ENTRY;
use crate::{Error, Result, Store, real_url};

/// Where the copy goes.
pub struct Destination<'a> {
    /// It must be new or empty.
    pub store: &'a Store,
    /// Whether that is the place of the cluster's own store.
    pub is_restore: bool,
    /// Whose the store was, if the source is a backup that has noted that.
    pub former_owner: Option<Owner>,
}

/// A user of a machine, with a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub(super) user: u32,
    pub(super) group: u32,
}

impl Owner {
    pub(super) fn unless_root(file: &Metadata) -> Option<Owner> {
        (file.uid() != 0).then(|| Owner { user: file.uid(), group: file.gid() })
    }
}

/// Returns the user whose cluster has founded a store on a disk, unless that is root.
pub fn owner_of(store: &Store) -> Option<Owner> {
    Owner::unless_root(&FIRST_ENTRY.iter().find_map(|path| metadata(store, path))?)
}

pub(super) fn metadata(store: &Store, path: &str) -> Option<Metadata> {
    store.is_local().then(|| fs::metadata(store.url_of(path)).ok()).flatten()
}

/// Refuses a place in which the backup would replace something or copy itself.
pub(super) fn check_free(store: &Store, copy: &Store) -> Result<()> {
    let (url, refuse) = (copy.url(), |why: String| Err(Error::refused(why)));
    if Path::new(&real_url(url)?).starts_with(real_url(store.url())?) {
        return refuse(format!("the backup {url} would lie in the store; choose a place outside it"));
    }
    check_empty(copy)?;
    check_outside("the backup", url)
}

pub(super) fn check_empty(copy: &Store) -> Result<()> {
    let url = copy.url();
    if copy.is_local() && Path::new(url).is_file()
        || copy.sample_names("", 2)?.iter().any(|it| it != LOST_AND_FOUND)
    {
        return Err(Error::refused(format!(
            "{url} is not empty, and a backup replaces nothing; choose a new place"
        )));
    }
    Ok(())
}
