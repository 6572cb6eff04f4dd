//! Finds the leader by the beacons in the store, and the secret to call it with, without ever waiting long for the store.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Beacon, Tls};
use lockstep_store::{Error, Store};

use crate::connection::Keyring;

pub(super) struct Finder {
    store: Store,
    keyring: Keyring,
    /// The beacon of the highest term that was there at the last look.
    leader: Option<Beacon>,
    lookup: Option<Receiver<Result<Option<Beacon>, Error>>>,
}

impl Finder {
    pub fn new(store: Store) -> Finder {
        Finder { keyring: Keyring::new(store.clone(), Tls::default()), store, leader: None, lookup: None }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    pub fn leader(&self) -> Option<&Beacon> {
        self.leader.as_ref()
    }

    /// A look that outlasts `patience` goes on, and the next call picks it up.
    pub fn look(&mut self, patience: Duration) -> Result<(), Error> {
        let lookup = self.lookup.take().unwrap_or_else(|| {
            let (store, keyring) = (self.store.clone(), self.keyring.clone());
            let (sender, receiver) = mpsc::channel();
            thread::spawn(move || sender.send(leader_and_secret(&store, &keyring)));
            receiver
        });
        match lookup.recv_timeout(patience) {
            Ok(found) => found.map(|leader| self.leader = leader),
            Err(error) => {
                self.lookup = (error == RecvTimeoutError::Timeout).then_some(lookup);
                Err(Error::Unavailable(format!("{} does not answer", self.store.url())))
            }
        }
    }
}

/// A coordinator makes the secret before its beacon, so only a store that has a leader is asked for it.
fn leader_and_secret(store: &Store, keyring: &Keyring) -> Result<Option<Beacon>, Error> {
    let Some(leader) = newest_leader(store)? else { return Ok(None) };
    match keyring.load() {
        Ok(_) | Err(Error::NotFound(_)) => Ok(Some(leader)),
        Err(Error::Corrupt(reason)) => Err(Error::Refused(reason)),
        Err(error) => Err(error),
    }
}

fn newest_leader(store: &Store) -> Result<Option<Beacon>, Error> {
    let mut beacons = Vec::new();
    for object in store.list(Beacon::FOLDER)? {
        match store.get(&object.path) {
            Err(Error::NotFound(_)) => {}
            content => beacons.extend(Beacon::decode(&content?)),
        }
    }
    Ok(beacons.into_iter().filter(|beacon| beacon.term.is_some()).max_by_key(|beacon| beacon.term))
}
