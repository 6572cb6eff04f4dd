//! A hash of what an input's files hold, so that what was found for one input is never taken for another's.

use lockstep_formats::Listing;
use lockstep_protocol::InputSpec;
use lockstep_store::{Object, Store, split_url};
use rayon::prelude::*;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::Error;

const READ_BYTES: u64 = 1 << 20;

/// It reads all local files, since a size and a modification time do not tell them apart. An ETag does.
pub(crate) fn hash(input: &InputSpec) -> Result<u128, Error> {
    let files = Listing::list(input)?.files();
    let hashes = files.into_par_iter().map(hash_of_file).collect::<Result<Vec<_>, _>>()?;
    Ok(xxh3_128(bytemuck::cast_slice(&hashes)))
}

/// The path of `file` is its whole URL.
fn hash_of_file(file: Object) -> Result<u128, Error> {
    let mut hasher = Xxh3::new();
    hasher.update(format!("{}\0", file.path).as_bytes());
    match split_url(&file.path).filter(|_| file.path.starts_with('/')) {
        None => hasher.update(file.version.as_bytes()),
        Some((folder, path)) => {
            let (folder, file, mut bytes) = (Store::open(&folder)?, Object { path, ..file }, Vec::new());
            for start in (0..file.bytes).step_by(READ_BYTES as usize) {
                bytes.clear();
                folder.read_range(&file, start..file.bytes.min(start + READ_BYTES), &mut bytes)?;
                hasher.update(&bytes);
            }
        }
    }
    Ok(hasher.digest128())
}
