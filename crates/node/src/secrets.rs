//! Replacing a cluster's secret, and keeping a restore from bringing a replaced one back.
//!
//! Whatever the store remembers is restored with it. So the coordinators' machines note which secrets a store has had.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};

use lockstep_protocol::StoreId;
use lockstep_security::Secret;
use lockstep_store::{Result, Store};
use rustix::fs::{Mode, OFlags};

use crate::user_state;

/// Gives the store a new secret, which a group may read if it could read the old one.
pub(crate) fn replace(store: &Store) -> Result<()> {
    let path = format!("{}/secret", store.url());
    let shared = fs::metadata(&path).ok().filter(|old| old.mode() & 0o040 != 0);
    Secret::replace(store)?;
    let share = |old: fs::Metadata| {
        lchown(&path, None, Some(old.gid()))?;
        let file = rustix::fs::open(&path, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
        std::io::Result::Ok(rustix::fs::fchmod(file, Mode::from_raw_mode(old.mode() & 0o660))?)
    };
    if let Some(Err(error)) = shared.map(share) {
        tracing::warn!("cannot share the new {path} with the group of the old one: {error}");
    }
    Ok(())
}

/// Returns the store's secret. One that has been replaced before is first replaced again.
pub(crate) fn read_unrevoked(store: &Store, id: StoreId) -> Result<Secret> {
    let mut secret = Secret::read_or_create(store)?;
    let Some(notes) = user_state::open_state("secrets") else { return Ok(secret) };
    let name = format!("{:016x}.json", id.0);
    let noted = notes.get(&name).ok().and_then(|note| serde_json::from_slice(&note).ok());
    let mut digests: Vec<[u8; 32]> = noted.unwrap_or_default();
    let digest = |secret: &Secret| secret.derive("note");
    if digests.last() == Some(&digest(&secret)) {
        return Ok(secret);
    }
    if digests.contains(&digest(&secret)) {
        tracing::warn!(
            "a restore has brought back a secret that was replaced, so the cluster gets a new secret and token"
        );
        replace(store)?;
        secret = Secret::read_or_create(store)?;
    }
    digests.push(digest(&secret));
    if let Err(error) = notes.put(&name, serde_json::to_vec(&digests).expect("it is plain data").into()) {
        tracing::info!("cannot note the store's secret, so replace it after any restore: {error}");
    }
    Ok(secret)
}
