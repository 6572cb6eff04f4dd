//! This process's copy of the cluster's identity, which follows the secret in the store.
//!
//! The store is read once, and again whenever a peer turns out to have another secret. So processes outlast
//! a secret that is replaced, or a store that is made anew, and ask nothing of the store otherwise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lockstep_protocol::Tls;
use lockstep_security::{Identity, Secret};
use lockstep_store::{Error, Result, Store, cluster};
use parking_lot::Mutex;

use crate::event_loop::spawn;
use crate::identity;

/// So that strangers cannot make this process flood the store.
const PAUSE_AFTER_REREADING: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Keyring {
    store: Store,
    tls: Tls,
    trusts_any_store: bool,
    identity: Arc<Mutex<Option<Identity>>>,
    is_rereading: Arc<AtomicBool>,
}

impl Keyring {
    /// Reads nothing yet.
    pub fn new(store: Store, tls: Tls) -> Keyring {
        Keyring {
            store,
            tls,
            trusts_any_store: false,
            identity: Arc::default(),
            is_rereading: Arc::default(),
        }
    }

    /// A client runs nothing from the store, so root may use one to look after any user's cluster.
    pub fn for_client(store: Store) -> Keyring {
        Keyring {
            trusts_any_store: rustix::process::geteuid().is_root(),
            ..Keyring::new(store, Tls::default())
        }
    }

    /// The check comes second, or a stranger could make the store in between.
    fn read_secret(&self) -> Result<Secret> {
        let secret = match Secret::read(&self.store) {
            // A backup has none.
            Err(absence @ Error::NotFound(_)) => return identity::check(&self.store).and(Err(absence)),
            secret => secret?,
        };
        if !self.trusts_any_store {
            cluster::check_trusted(&self.store)?;
        }
        identity::check(&self.store).map(|()| secret)
    }

    /// Never waits.
    pub fn known(&self) -> Option<Identity> {
        self.identity.lock().clone()
    }

    /// Waits for the store the first time.
    pub fn load(&self) -> Result<Identity> {
        self.known().map_or_else(|| Ok(self.adopt(&self.read_secret()?)), Ok)
    }

    /// Ends the connections of the secret before, which may have leaked.
    pub fn adopt(&self, secret: &Secret) -> Identity {
        let (identity, mut known) = (Identity::of(secret, self.tls), self.identity.lock());
        if let Some(before) = known.take_if(|it| it.credentials() != identity.credentials()) {
            before.revoke();
            tracing::info!("the store has a new secret, which this process now uses");
        }
        known.get_or_insert(identity).clone()
    }

    /// Takes note of why a handshake failed. Never waits.
    pub fn heed(&self, failure: &lockstep_security::Error) {
        let may_be_stale = matches!(failure, lockstep_security::Error::OtherSecret);
        if !may_be_stale || self.is_rereading.swap(true, Ordering::Relaxed) {
            return;
        }
        let keyring = self.clone();
        let reread = move || {
            if let Ok(secret) = keyring.read_secret() {
                keyring.adopt(&secret);
            }
            std::thread::sleep(PAUSE_AFTER_REREADING);
            keyring.is_rereading.store(false, Ordering::Relaxed);
        };
        if spawn("secret", reread).is_err() {
            self.is_rereading.store(false, Ordering::Relaxed);
        }
    }
}
