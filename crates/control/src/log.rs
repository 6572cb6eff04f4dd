//! The numbered, create-only log in the store, which orders all decisions.
//!
//! Invariant: a coordinator tries to create position `n` only after applying all before it, and learns
//! what is there before it goes on. So all agree on the log, and one that has been replaced cannot add to
//! it: its successor's entry is in the way. Nothing is ever deleted, or a sleeper could write it again.
//!
//! An object is a nonce and entries, sealed with its position.

use std::time::Duration;

use lockstep_store::{Bytes, Error};

use crate::io::{Io, Task};
use crate::ledger::{Entry, Ledger};
use crate::sealed::{seal, unseal};
use crate::time::Tick;

const MOST_READS_AT_ONCE: u64 = 64;

/// An append that takes longer than this is worth telling users about.
const SLOW_APPEND: Duration = Duration::from_secs(2);

pub(crate) const FOLDER: &str = "log";

pub fn path(position: u64) -> String {
    format!("{FOLDER}/{position:012}")
}

fn encode(position: u64, nonce: u64, entries: &[Entry]) -> Bytes {
    seal(position, &(nonce, entries)).1.into()
}

/// The entries in the object at one position, or `None` if it is damaged.
pub fn decode(position: u64, bytes: &[u8]) -> Option<Vec<Entry>> {
    unseal(position, bytes).map(|(_nonce, entries): (u64, _)| entries)
}

/// The entries at consecutive positions.
type Stretch = Vec<Vec<Entry>>;

/// One coordinator's copy of the log, which it keeps up to date and tries to add to.
pub(crate) struct Log {
    io: Io,
    store_url: String,
    check_interval: Duration,
    ledger: Ledger,
    access: Option<Task<Result<Stretch, Error>>>,
    is_appending: bool,
    /// The number of accesses begun, and the real time at which the latest began.
    begun: (u64, Tick),
    /// The same for the latest that has finished. The ledger was then no older than that moment.
    finished: Option<(u64, Tick)>,
    wanted: Ticket,
}

/// Stands for "some time after this was drawn".
#[derive(Clone, Copy)]
pub(crate) struct Ticket(u64);

impl Log {
    pub fn new(io: &Io, store_url: &str, check_interval: Duration) -> Log {
        Log {
            io: io.clone(),
            store_url: store_url.to_owned(),
            check_interval,
            ledger: Ledger::default(),
            access: None,
            is_appending: false,
            begun: (0, io.clock().real),
            finished: None,
            wanted: Ticket(1),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Applies what has been read or appended. An error means that the log cannot be used.
    pub fn poll(&mut self) -> Result<(), Error> {
        if let Some(stretch) = Task::take_result(&mut self.access) {
            stretch?.into_iter().for_each(|entries| self.ledger.extend(entries));
            self.is_appending = false;
            self.finished = Some(self.begun);
        }
        Ok(())
    }

    /// Looks for others' entries, if it is time to.
    pub fn check(&mut self) {
        let is_due =
            self.wanted.0 > self.begun.0 || self.io.clock().real >= self.begun.1 + self.check_interval;
        if self.access.is_none() && is_due {
            let (url, from) = (self.store_url.clone(), self.ledger.length);
            // Even a refusal is outlasted: credentials are renewed, and permissions restored.
            let outlast = |error| match error {
                Error::Corrupt(_) => error,
                _ => Error::Unavailable(error.to_string()),
            };
            self.begin(|io| async move {
                io.persist(|| async { read(&io, &url, from).await.map_err(outlast) }).await
            });
        }
    }

    /// Whether decisions made on the ledger as it stands can be appended.
    pub fn is_ready(&self) -> bool {
        self.finished.is_some() && !self.is_appending
    }

    /// The entries show in the ledger once they are durable; if another's got there first, they never do.
    pub fn append(&mut self, entries: Vec<Entry>) {
        assert!(self.is_ready(), "decisions are made on a ledger that lacks none of our own");
        let (url, position) = (self.store_url.clone(), self.ledger.length);
        self.is_appending = true;
        self.begin(|io| async move { Ok(vec![append(&io, &url, position, entries).await?]) });
    }

    pub fn ticket(&mut self) -> Ticket {
        self.wanted = Ticket(self.begun.0 + 1);
        self.wanted
    }

    /// For a leader: whether it is known to have still led after the ticket was drawn.
    pub fn has_confirmed(&self, ticket: Ticket) -> bool {
        self.finished.is_some_and(|(number, _)| number >= ticket.0)
    }

    /// For a leader: how long ago it was last known to lead, its own pauses included.
    pub fn unconfirmed_for(&self) -> Duration {
        self.finished.map_or(Duration::MAX, |(_, began)| self.io.clock().real - began)
    }

    /// Why an append is not getting through.
    pub fn obstacle(&self) -> Option<String> {
        let access = self.access.as_ref().filter(|_| self.is_appending)?;
        let is_slow = self.io.clock().real - self.begun.1 > SLOW_APPEND;
        let cause = access.obstacle().or_else(|| is_slow.then(|| format!("{} is slow", self.store_url)))?;
        Some(format!("waiting to write the log to the store: {cause}"))
    }

    fn begin<F: Future<Output = Result<Stretch, Error>> + 'static>(&mut self, access: impl FnOnce(Io) -> F) {
        self.begun = (self.begun.0 + 1, self.io.clock().real);
        self.access = Some(Task::start(&self.io, access));
    }
}

/// The ledger of any store, such as another cluster's.
pub(crate) async fn read_ledger(io: &Io, store_url: &str) -> Result<Ledger, Error> {
    let mut ledger = Ledger::default();
    read(io, store_url, 0).await?.into_iter().for_each(|entries| ledger.extend(entries));
    Ok(ledger)
}

/// Reads up to the first free position: one get when nothing is new, and growing batches otherwise.
async fn read(io: &Io, store_url: &str, from: u64) -> Result<Stretch, Error> {
    let store = io.store(store_url);
    let mut stretch = Stretch::new();
    loop {
        let read = stretch.len() as u64;
        let positions = from + read..from + read + read.clamp(1, MOST_READS_AT_ONCE);
        let gets: Vec<_> = positions.map(|position| (position, store.get(&path(position)))).collect();
        for (position, get) in gets {
            match get.await {
                Ok(bytes) => stretch.push(verified(store_url, position, &bytes)?),
                Err(Error::NotFound(_)) => return Ok(stretch),
                Err(error) => return Err(error),
            }
        }
    }
}

/// Gives the entries that hold the position in the end, ours or another's.
async fn append(io: &Io, store_url: &str, position: u64, entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
    let (store, path) = (io.store(store_url), path(position));
    let bytes = encode(position, io.nonce(), &entries);
    let mut retries = io.retries();
    loop {
        let Err(error) = store.create(&path, bytes.clone()).await else { return Ok(entries) };
        // No error says who holds the position: a put whose reply was lost collides with itself.
        match store.get(&path).await {
            Ok(found) if found != bytes => return verified(store_url, position, &found),
            // In a folder an entry shows before it is synced. Only a collision vouches that it has been.
            Ok(_) if matches!(error, Error::AlreadyExists(_)) => return Ok(entries),
            _ => retries.after(&error).await,
        }
    }
}

fn verified(store_url: &str, position: u64, bytes: &[u8]) -> Result<Vec<Entry>, Error> {
    decode(position, bytes).ok_or_else(|| {
        Error::Corrupt(format!(
            "{store_url}/{} is damaged, or from another version of Lockstep; restore it, or use a new store",
            path(position)
        ))
    })
}
