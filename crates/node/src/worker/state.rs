//! Where in its scratch folder a worker keeps checkpoints through a restart.

use std::fs;
use std::path::PathBuf;

use lockstep_checkpoint::Location;
use lockstep_protocol::JobId;
use lockstep_store::{Store, real_url};

use crate::identity::StoreIdentity;

/// A worker finds its files by every URL of its store, so that they outlast a move or another spelling.
pub(super) fn locate(scratch: PathBuf, store: &Store, name: Option<&str>) -> Location {
    let own_url = real_url(store.url()).unwrap_or_else(|_| store.url().to_owned());
    let aliases =
        StoreIdentity::read(store).ok().flatten().map(|identity| identity.own_urls()).unwrap_or_default();
    let location = Location::new(scratch, &own_url, name).with_alias(store.url());
    aliases.iter().fold(location, |location, url| location.with_alias(url))
}

/// The workers of all runs of one job share their directories, and no other worker takes those over.
pub(super) fn locate_for_run(scratch: PathBuf, store: &Store, job: &JobId) -> Location {
    let mut location = locate(scratch, store, Some(&format!("\0{job}")));
    location.is_shared = true;
    location
}

/// Removes the checkpoints that the runs of a job have kept. The job and their workers must have ended.
pub fn remove_state_of_run(scratch: PathBuf, store_url: &str, job: &JobId) {
    let Ok(store) = Store::open(store_url) else { return };
    for directory in locate_for_run(scratch, &store, job).list().unwrap_or_default() {
        if let Err(error) = fs::remove_dir_all(&directory) {
            tracing::warn!("cannot remove {}: {error}", directory.display());
        }
    }
}
