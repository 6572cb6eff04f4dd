//! The one secret of a cluster, from which every key and token is derived.
//!
//! It is written once, create-only, so all who race to make it end up with the same one. No process
//! replaces it, not even when damaged, because running processes may still be using what it was.

use std::fmt;

use aws_lc_rs::hmac;
use lockstep_store::{Error, Result, Store};

const PATH: &str = "secret";
const SECRET_BYTES: usize = 32;
const CHECK_BYTES: usize = 8;

/// Neither printed nor serialised: only what is derived from it ever leaves this type.
#[derive(Clone)]
pub struct Secret([u8; SECRET_BYTES]);

impl Secret {
    /// One that no store holds.
    pub fn random() -> Secret {
        let mut bytes = [0; SECRET_BYTES];
        getrandom::fill(&mut bytes).expect("the system has a source of randomness");
        Secret(bytes)
    }

    /// Writes nothing. Returns [`Error::NotFound`] if no coordinator has used the store yet.
    pub fn read(store: &Store) -> Result<Secret> {
        let content = store.get(PATH)?;
        let secret = content.first_chunk().copied().map(Secret);
        secret.filter(|secret| secret.encode() == content).ok_or_else(|| {
            Error::Corrupt(format!(
                "the cluster's secret, {}/{PATH}, is damaged; stop the coordinators, delete it, and start \
                 them again",
                store.url()
            ))
        })
    }

    /// Makes the secret if the store has none. After [`Error::Unavailable`] it is safe to call again.
    pub fn read_or_create(store: &Store) -> Result<Secret> {
        match Secret::read(store) {
            Err(Error::NotFound(_)) => match store.create_private(PATH, Secret::random().encode().into()) {
                Ok(()) | Err(Error::AlreadyExists(_)) => Secret::read(store),
                Err(error) => Err(error),
            },
            found => found,
        }
    }

    /// Gives a store whose cluster is stopped a new secret.
    pub fn replace(store: &Store) -> Result<()> {
        store.delete(PATH)?;
        Secret::read_or_create(store).map(drop)
    }

    /// HMAC-SHA256 of the label. The result tells nothing of the secret, or of what other labels give.
    pub fn derive(&self, label: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), label.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// With a check, so that damage is not taken for another cluster's secret.
    fn encode(&self) -> Vec<u8> {
        [&self.0[..], &self.derive("check")[..CHECK_BYTES]].concat()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::{fs, thread};

    use super::*;

    fn new_store() -> (tempfile::TempDir, Store) {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        (folder, store)
    }

    #[test]
    fn all_who_race_to_make_the_secret_get_the_same_private_one() {
        let (folder, store) = new_store();
        assert!(matches!(Secret::read(&store), Err(Error::NotFound(_))));
        let keys = thread::scope(|scope| {
            let racers = [(); 8].map(|()| scope.spawn(|| Secret::read_or_create(&store).unwrap()));
            racers.map(|racer| racer.join().unwrap().derive("key"))
        });
        assert_eq!(keys, [Secret::read(&store).unwrap().derive("key"); 8]);
        assert_eq!(fs::metadata(folder.path().join(PATH)).unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn what_is_derived_depends_on_both_the_secret_and_the_label() {
        let secret = Secret::random();
        assert_ne!(secret.derive("one"), secret.derive("other"));
        assert_ne!(secret.derive("one"), Secret::random().derive("one"));
    }

    #[test]
    fn a_damaged_secret_is_neither_used_nor_replaced() {
        let (_folder, store) = new_store();
        let mut flipped = Secret::random().encode();
        flipped[3] ^= 1;
        for content in [Vec::new(), vec![0; SECRET_BYTES + CHECK_BYTES], flipped] {
            store.put(PATH, content.clone().into()).unwrap();
            assert!(matches!(Secret::read_or_create(&store), Err(Error::Corrupt(_))));
            assert_eq!(store.get(PATH).unwrap(), content);
        }
    }
}
