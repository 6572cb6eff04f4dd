//! What the parts of a finished output hold. Unlike their versions, that is the same for a copy.

use lockstep_store::outputs::published_name;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::entry::{Commit, Fingerprint};

#[derive(Clone, Copy, Debug)]
pub struct Content {
    pub sizes: Fingerprint,
    /// See [`lockstep_protocol::Part::checksum`].
    pub checksums: Option<Fingerprint>,
}

impl Content {
    pub(super) fn of_commit(commit: &Commit) -> Content {
        let checksums = commit.parts.iter().map(|part| Some((&*part.path, part.checksum()?)));
        Content {
            sizes: Content::digest(commit.parts.iter().map(|part| (&*part.path, part.bytes))),
            checksums: Option::<Vec<_>>::from_iter(checksums).map(Content::digest),
        }
    }

    /// Returns the fingerprint of one number for each file, such as its size. A staged file counts by its published name.
    pub fn digest<'a>(files: impl IntoIterator<Item = (&'a str, u64)>) -> Fingerprint {
        files.into_iter().fold(Fingerprint::default(), |others, (path, fact)| {
            let digest = others.digest.wrapping_add(xxh3_64_with_seed(published_name(path).as_bytes(), fact));
            Fingerprint { files: others.files + 1, digest }
        })
    }
}
