//! Finds the leader by the beacons in the store, and the secret to call it with, without ever waiting long for the store.
//!
//! A backup has both too. So a leader is known to be this store's only once its beacon has changed here, or it has said
//! that the beacon here is its latest. A backup may be refreshed, so neither is enough for a change once an old beacon has stayed here.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use lockstep_control::io::{Answer, Operation, StoreCall};
use lockstep_protocol::{Beacon, CoordinatorId, Request};
use lockstep_store::{Error, Object, Store, start_thread};

use crate::connection::Keyring;
use crate::identity;
use crate::operations::Operations;

const MOST_READS_AT_ONCE: usize = 64;

/// A beacon that is still there this long after its leader has replaced it lies in a copy of the store.
const LONGEST_LAG: Duration = Duration::from_secs(3);

/// What is known of whether the leader writes to this store.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unknown,
    /// It has said at this time that the beacon here is not its latest.
    Disowned(Instant),
    Confirmed,
}

pub(super) struct Finder {
    store: Store,
    keyring: Keyring,
    /// The beacon of the highest term that was there at the last look.
    leader: Option<Beacon>,
    standing: Standing,
    /// The leaders whose old beacons have stayed here.
    refuted: BTreeSet<CoordinatorId>,
    /// Whether a coordinator has ever used the store. It is `None` until the store has answered.
    is_used: Option<bool>,
    lookup: Option<Receiver<Result<Sighting, Error>>>,
}

struct Sighting {
    leader: Option<Beacon>,
    has_log: bool,
    /// The store may have been read at any time from then on.
    began: Instant,
}

impl Finder {
    pub fn new(store: Store) -> Finder {
        Finder {
            keyring: Keyring::for_client(store.clone()),
            store,
            leader: None,
            standing: Standing::Unknown,
            refuted: BTreeSet::new(),
            is_used: None,
            lookup: None,
        }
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

    /// Whether the leader is known to write to this store. A mount that caches looks just like a backup that is refreshed,
    /// so an old beacon that has stayed here counts only against a request that changes something.
    pub fn is_confirmed_for(&self, request: &Request) -> bool {
        let is_refuted = self.leader.as_ref().is_some_and(|it| self.refuted.contains(&it.coordinator));
        self.standing == Standing::Confirmed && !(is_refuted && request.is_a_change())
    }

    /// Takes in the leader's word on the beat of its beacon here.
    pub fn heed(&mut self, is_current: bool) {
        self.standing = match self.standing {
            Standing::Unknown | Standing::Disowned(_) if is_current => Standing::Confirmed,
            Standing::Unknown => Standing::Disowned(Instant::now()),
            standing => standing,
        };
    }

    /// Whether the store has answered, and has never shown a sign of a cluster.
    pub fn is_store_unused(&self) -> bool {
        self.is_used == Some(false)
    }

    /// A look that outlasts `timeout` goes on, and the next call picks it up.
    pub fn look(&mut self, timeout: Duration) -> Result<(), Error> {
        let lookup = self.lookup.take().map_or_else(|| self.start_lookup(), Ok)?;
        match lookup.recv_timeout(timeout) {
            Ok(found) => found.map(|Sighting { leader, has_log, began }| {
                self.compare(leader.as_ref(), began);
                (self.leader, self.is_used) = (leader, self.is_used.max(Some(has_log)));
            }),
            Err(error) => {
                self.lookup = (error == RecvTimeoutError::Timeout).then_some(lookup);
                Err(Error::unavailable(format!("{} does not answer", self.store.url())))
            }
        }
    }

    /// Draws what follows from the beacon that a look has found after the last one.
    fn compare(&mut self, found: Option<&Beacon>, began: Instant) {
        match self.leader.as_ref().zip(found) {
            Some((old, new)) if old.coordinator == new.coordinator => {
                if old.beat != new.beat {
                    self.standing = Standing::Confirmed;
                } else if matches!(self.standing, Standing::Disowned(since) if began > since + LONGEST_LAG) {
                    self.refuted.insert(old.coordinator);
                }
            }
            _ => self.standing = Standing::Unknown,
        }
    }

    fn start_lookup(&self) -> Result<Receiver<Result<Sighting, Error>>, Error> {
        let (store, keyring) = (self.store.clone(), self.keyring.clone());
        let (sender, receiver) = mpsc::channel();
        start_thread("lookup", move || drop(sender.send(leader_and_secret(&store, &keyring))))
            .map(|()| receiver)
            .map_err(|error| Error::unavailable(error.to_string()))
    }
}

/// A coordinator makes the secret before its beacon, so only a store that has a leader is asked for it.
fn leader_and_secret(store: &Store, keyring: &Keyring) -> Result<Sighting, Error> {
    let began = Instant::now();
    let Some(leader) = newest_leader(store)? else {
        identity::check(store)?;
        return Ok(Sighting { leader: None, has_log: identity::has_log(store)?, began });
    };
    match keyring.load() {
        Ok(_) | Err(Error::NotFound(_)) => Ok(Sighting { leader: Some(leader), has_log: true, began }),
        Err(Error::Corrupt(reason)) => Err(Error::refused(reason)),
        Err(error) => Err(error),
    }
}

fn newest_leader(store: &Store) -> Result<Option<Beacon>, Error> {
    let mut beacons = Vec::new();
    let get = |object: &Object| Operation::Store {
        place: store.url().into(),
        path: object.path.clone(),
        call: StoreCall::Get,
    };
    for batch in store.list(Beacon::FOLDER)?.chunks(MOST_READS_AT_ONCE) {
        for outcome in Operations::perform_all(store, batch.iter().map(get).collect()) {
            match outcome {
                Ok(Answer::Bytes(content)) => beacons.extend(Beacon::decode(&content)),
                Ok(_) | Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(beacons.into_iter().filter(|beacon| beacon.term.is_some()).max_by_key(|beacon| beacon.term))
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::{JobId, Term};

    use super::*;

    #[test]
    fn an_old_beacon_counts_only_against_changes_and_only_if_its_read_began_late() {
        let beacon = Beacon {
            coordinator: CoordinatorId(1),
            address: String::new(),
            term: Some(Term(1)),
            beat: 1,
            workers: 0,
            log_length: 1,
            lacks_workers: false,
            stuck_on: None,
            runs_others: false,
            most_workers: 0,
            store_url: None,
            has_left: false,
            version: 0,
            url: String::new(),
        };
        let (folder, disowned) = (tempfile::tempdir().unwrap(), Instant::now() - 2 * LONGEST_LAG);
        for (began, may_cancel) in [(disowned, true), (Instant::now(), false)] {
            let mut finder = Finder::new(Store::open(folder.path().to_str().unwrap()).unwrap());
            (finder.leader, finder.standing) = (Some(beacon.clone()), Standing::Disowned(disowned));
            finder.compare(Some(&beacon), began);
            finder.heed(true);
            assert_eq!(finder.is_confirmed_for(&Request::Cancel(JobId("job".into()).into())), may_cancel);
            assert!(finder.is_confirmed_for(&Request::Cluster));
        }
    }
}
