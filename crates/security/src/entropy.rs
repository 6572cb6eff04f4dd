//! Randomness for secrets and handshakes, straight from the kernel.
//!
//! The crypto library's own generator times the CPU's jitter before its first byte, which takes 30 ms in
//! every process: each command, worker and executor in turn. Nothing here wakes it.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rustls::crypto::{ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup};
use rustls::{NamedGroup, PeerMisbehaved};

#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(bytes).map_err(|_| GetRandomFailed)
    }
}

/// The library's X25519, with a fresh key from [`KernelRandom`] for each exchange.
#[derive(Debug)]
pub(crate) struct KernelX25519;

struct KeyExchange(PrivateKey, PublicKey);

impl SupportedKxGroup for KernelX25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        let mut bytes = [0; 32];
        KernelRandom.fill(&mut bytes)?;
        let private = PrivateKey::from_private_key(&X25519, &bytes).expect("any 32 bytes are a key");
        let public = private.compute_public_key().expect("every key has one");
        Ok(Box::new(KeyExchange(private, public)))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, rustls::Error> {
        let peer = UnparsedPublicKey::new(&X25519, peer);
        agree(&self.0, peer, PeerMisbehaved::InvalidKeyShare.into(), |shared| Ok(shared.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.1.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_is_fresh_agrees_with_that_of_rustls_and_refuses_a_weak_share() {
        let start = || KernelX25519.start().unwrap();
        assert_ne!(start().pub_key(), start().pub_key());
        assert!(start().complete(&[0; 32]).is_err());
        let ours = start();
        let theirs = rustls::crypto::aws_lc_rs::kx_group::X25519.start_and_complete(ours.pub_key()).unwrap();
        assert_eq!(ours.complete(&theirs.pub_key).unwrap().secret_bytes(), theirs.secret.secret_bytes());
    }
}
