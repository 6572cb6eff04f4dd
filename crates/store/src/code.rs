//! Users' compiled programs, each under the hash of its bytes.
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

fn path(hash: u128) -> String {
    format!("code/{hash:032x}")
}

/// Writes even if the object is there, so that submitting again mends a damaged one.
pub fn upload(store: &Store, code: &Bytes) -> Result<()> {
    store.put(&path(hash(code)), code.clone())
}

/// Gives the bytes that have this hash, or [`Error::Corrupt`].
pub fn fetch(store: &Store, expected_hash: u128) -> Result<Bytes> {
    let path = path(expected_hash);
    let code = store.get(&path)?;
    if hash(&code) != expected_hash {
        return Err(Error::Corrupt(format!("{} is damaged", store.url_of(&path))));
    }
    Ok(code)
}
