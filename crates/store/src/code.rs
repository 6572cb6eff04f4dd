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

/// Writes even if the object is there, so that submitting again mends a damaged one.
pub fn upload(store: &Store, job_folder: &str, code: &Bytes) -> Result<()> {
    store.put(&path(job_folder, hash(code)), code.clone())
}

/// Gives the bytes that have this hash, or [`Error::Corrupt`].
pub fn fetch(store: &Store, job_folder: &str, expected_hash: u128) -> Result<Bytes> {
    let (mut path, earlier_path) =
        (path(job_folder, expected_hash), format!("{job_folder}/code/{expected_hash:032x}"));
    let mut code = store.get(&path);
    // A job may have been queued by an earlier version, which wrote no prefix.
    if let Err(Error::NotFound(_)) = code {
        match store.get(&earlier_path) {
            Err(Error::NotFound(_)) => {}
            found => (path, code) = (earlier_path, found),
        }
    }
    let code = code?;
    if hash(&code) != expected_hash {
        return Err(Error::Corrupt(format!("{} is damaged", store.url_of(&path))));
    }
    Ok(code)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn code_that_an_earlier_version_has_uploaded_is_found() {
        let folder = tempfile::tempdir().unwrap();
        let (store, code) = (Store::open(folder.path().to_str().unwrap()).unwrap(), Bytes::from("code"));
        assert!(matches!(fetch(&store, "jobs/a", hash(&code)), Err(Error::NotFound(_))));
        store.put(&format!("jobs/a/code/{:032x}", hash(&code)), code.clone()).unwrap();
        assert_eq!(fetch(&store, "jobs/a", hash(&code)).unwrap(), code);
    }
}
