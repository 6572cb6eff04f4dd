//! How a coordinator's objects lie in the store: an 8-byte XXH3 checksum, then postcard.
//!
//! The checksum's seed says what the object is for, so one that is whole but misplaced is refused too.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gives the checksum, and the whole object.
pub(crate) fn seal(seed: u64, value: &impl Serialize) -> (u64, Vec<u8>) {
    let body = postcard::to_stdvec(value).expect("what is stored is plain data");
    let checksum = xxh3_64_with_seed(&body, seed);
    (checksum, [&checksum.to_le_bytes(), &body[..]].concat())
}

/// `None` if the object is damaged.
pub(crate) fn unseal<T: DeserializeOwned>(seed: u64, object: &[u8]) -> Option<T> {
    let (checksum, body) = object.split_first_chunk()?;
    let is_intact = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(body, seed);
    is_intact.then(|| postcard::from_bytes(body).ok())?
}
