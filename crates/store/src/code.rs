//! Users' compiled programs, each in its job's folder under the hash of its bytes, so it goes with the job.
//!
//! What [`fetch`] gives is what was uploaded. The hash guards against damage, not against an attacker:
//! whoever can write to the store can submit any program anyway.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Result, Store};

/// The name of these bytes.
pub fn hash(code: &[u8]) -> u128 {
    xxh3_128(code)
}

/// Where the code is in the store. The prefix tells it from a user's file that is named by a hash too.
pub fn path(job_folder: &str, hash: u128) -> String {
    format!("{job_folder}/code/lockstep-{hash:032x}")
}

/// Writes even if the object is there, so that submitting again fixes a damaged one.
pub fn upload(store: &Store, job_folder: &str, code: &Bytes) -> Result<()> {
    store.put(&path(job_folder, hash(code)), code.clone())
}

/// Returns the bytes that have this hash, or [`Error::Corrupt`].
pub fn fetch(store: &Store, job_folder: &str, expected_hash: u128) -> Result<Bytes> {
    let path = path(job_folder, expected_hash);
    let code = store.get(&path)?;
    if hash(&code) != expected_hash {
        return Err(Error::Corrupt(format!("{} is damaged", store.url_of(&path))));
    }
    Ok(code)
}
