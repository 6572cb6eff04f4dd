//! Users' compiled programs, each in its job's folder under the hash of its bytes, so it goes with the job.
//!
//! What [`fetch`] gives is what was uploaded. The hash guards against damage, not against an attacker:
//! whoever can write to the store can submit any program anyway.

use bytes::Bytes;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::{Error, Object, Result, Store};

const PIECE_BYTES: u64 = 4 << 20;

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

/// Hands the `code` to `take` piece by piece. Unless it has this hash, the end is [`Error::Corrupt`].
pub fn fetch(store: &Store, code: &Object, expected_hash: u128, mut take: impl FnMut(&[u8])) -> Result<()> {
    let (mut hasher, mut piece) = (Xxh3Default::new(), Vec::new());
    for start in (0..code.bytes).step_by(PIECE_BYTES as usize) {
        piece.clear();
        store.read_range(code, start..code.bytes.min(start + PIECE_BYTES), &mut piece)?;
        hasher.update(&piece);
        take(&piece);
    }
    if hasher.digest128() != expected_hash {
        return Err(Error::Corrupt(format!("{} is damaged", store.url_of(&code.path))));
    }
    Ok(())
}
