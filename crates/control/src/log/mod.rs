//! The numbered, create-only log in the store, which orders all decisions.
//!
//! Invariant: a coordinator tries to create position `n` only after applying all before it, and learns
//! what is there before it goes on. So all agree on the log, and one that has been replaced cannot add to
//! it: its successor's entry is in the way. Nothing is ever deleted, or a zombie could write it again.
//!
//! The store may still lose or damage an object. A coordinator scrubs the log before its first decision, before
//! it takes a job into a short log, and regularly, and makes sure that it is not appending into a hole if it may have fallen behind, or if the entry
//! cannot be taken back. A fault that it finds twice in a row ends the process.
//!
//! Nothing is appended that cannot be read back. An entry counts only if the store still has the one before it, and has none
//! after it that follows another.
//!
//! A coordinator reads and scrubs the log only from the base of its snapshot (`snapshot.rs`) on.

mod chain;
pub mod foreign;
mod integrity;
mod layout;
mod link;
mod readable;
pub(crate) mod snapshot;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{JobRef, LogEnd};
use lockstep_store::{Bytes, Error};

use self::chain::Chain;
use self::integrity::Versions;
pub(crate) use self::integrity::{holds, read_beacon_files, read_beacons};
use self::layout::MOST_READS_AT_ONCE;
pub(crate) use self::layout::list_from;
pub use self::layout::path;
use self::link::{Cursor, Link};
pub use self::link::{decode, encode, encode_after, fault, needs_migration};
pub(crate) use self::readable::check_readable;
use self::snapshot::{Draft, Snapshot};
use crate::io::{Io, Operation, Outcome, Task};
use crate::ledger::{Entry, JobEvent, Ledger};
use crate::periods::{beat_interval, scrub_interval};
use crate::time::Tick;

/// A reader holds no more entries than this before it applies or drops them, since the log grows for the store's whole life.
/// Batches that double up to [`MOST_READS_AT_ONCE`] add up to it exactly.
const LONGEST_STRETCH: usize = 256;

/// A bucket lists this many entries in one request. Listing more for every submission would cost time and memory without bound.
const LONGEST_SCRUB_ON_DEMAND: u64 = 1000;

/// An append that takes longer than this is worth telling users about.
const SLOW_APPEND: Duration = Duration::from_secs(2);

/// The objects at consecutive positions.
type Stretch = Vec<Link>;

/// A scrub also looks for a newer snapshot, which is how a standby comes to forget.
type Scrubbed = (Versions, Option<Snapshot>);

/// One coordinator's copy of the log, which it keeps up to date and tries to add to.
pub(crate) struct Log {
    io: Io,
    store_url: String,
    failure_timeout: Duration,
    ledger: Ledger,
    chain: Chain,
    /// Nothing else is read until this has found where to begin.
    opening: Option<Task<Result<Option<Snapshot>, Error>>>,
    scrub: Option<Task<Result<Scrubbed, Error>>>,
    /// How many scrubs have begun, and how many must have for the callers that wait for one.
    scrubs_begun: u64,
    scrubs_wanted: u64,
    /// What the latest scrub found, and the real time at which it ended.
    scrubbed: Option<(Versions, Tick)>,
    /// Whether this coordinator has been out of touch with the log since its last append, for long enough that
    /// another may have taken over.
    may_be_behind: bool,
    access: Option<Task<Result<Stretch, Error>>>,
    is_appending: bool,
    /// Whether the last read stopped short of the end.
    has_more: bool,
    /// Whether the last object that has been read is of an earlier format.
    is_unmigrated: bool,
    /// The number of accesses begun, and the real time at which the latest began.
    begun: (u64, Tick),
    /// The same for the latest that has finished. The ledger was then no older than that moment.
    finished: Option<(u64, Tick)>,
    wanted: Ticket,
    announced_workers: Rc<Cell<u32>>,
}

/// Stands for "some time after this was drawn".
#[derive(Clone, Copy)]
pub(crate) struct Ticket(u64);

impl Log {
    pub fn new(io: &Io, store_url: &str, failure_timeout: Duration) -> Log {
        let url = store_url.to_owned();
        let open = |io: Io| async move { outlast(&io, || snapshot::find(&io, &url)).await };
        Log {
            io: io.clone(),
            store_url: store_url.to_owned(),
            failure_timeout,
            ledger: Ledger::default(),
            chain: Chain::default(),
            opening: Some(Task::start(io, open)),
            scrub: None,
            scrubs_begun: 0,
            scrubs_wanted: 0,
            scrubbed: None,
            may_be_behind: false,
            access: None,
            is_appending: false,
            has_more: false,
            is_unmigrated: false,
            begun: (0, io.clock().real),
            finished: None,
            wanted: Ticket(1),
            announced_workers: Rc::default(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The most workers that the cluster has had, by the log and by the beacons that every bid for the lead reads.
    pub fn most_workers(&self) -> u32 {
        self.ledger.most_workers.max(self.announced_workers.get())
    }

    /// The last entry that the ledger covers.
    pub fn last(&self) -> LogEnd {
        self.chain.end()
    }

    /// Returns what is to be written so that the jobs before `base` can be forgotten, if they are enough. All must have expired.
    pub fn draft_snapshot(&self, base: u64) -> Option<Draft> {
        Draft::new(&self.ledger, &self.chain, base)
    }

    /// Forgets the jobs that a snapshot in the store leaves out, if it is of entries that this coordinator has read.
    pub fn forget(&mut self, snapshot: &Snapshot) {
        if snapshot.past.base > self.chain.base() && self.chain.has(snapshot.through) {
            self.chain.forget_before(snapshot.past.base);
            self.ledger.forget(&snapshot.past);
        }
    }

    /// Applies what has been read or appended. An error means that the log cannot be used.
    pub fn poll(&mut self) -> Result<(), Error> {
        self.may_be_behind |= self.unconfirmed_for() > self.failure_timeout;
        if let Some(snapshot) = Task::take_result(&mut self.opening) {
            (self.ledger, self.chain) = begin_at(snapshot?);
        }
        if let Some(stretch) = Task::take_result(&mut self.access) {
            let stretch = stretch?;
            self.has_more = stretch.len() == LONGEST_STRETCH;
            for link in stretch {
                self.chain.push(link.checksum);
                self.is_unmigrated = link.is_of_earlier_format;
                self.ledger.extend(link.entries);
            }
            if self.is_unmigrated && !self.has_more {
                return Err(Error::Corrupt(needs_migration(&self.store_url)));
            }
            self.may_be_behind &= !self.is_appending;
            self.is_appending = false;
            if !self.has_more {
                self.finished = Some(self.begun);
            }
        }
        if let Some(found) = Task::take_result(&mut self.scrub) {
            let (versions, snapshot) = found?;
            self.scrubbed = Some((versions, self.io.clock().real));
            snapshot.iter().for_each(|snapshot| self.forget(snapshot));
        }
        Ok(())
    }

    /// Looks for others' entries, and scrubs the log, if it is time to.
    pub fn check(&mut self) {
        if self.opening.is_some() {
            return;
        }
        let now = self.io.clock().real;
        let is_due =
            self.wanted.0 > self.begun.0 || now >= self.begun.1 + beat_interval(self.failure_timeout);
        if self.access.is_none() && (is_due || self.has_more) {
            let (from, has_more) = (self.end(), self.has_more);
            self.begin(|io| async move { outlast(&io, || read(&io, from.clone(), has_more)).await });
        }
        let interval = scrub_interval(self.failure_timeout, self.ledger.length);
        let is_due = self.scrubs_wanted > self.scrubs_begun
            || self.scrubbed.as_ref().is_none_or(|(_, ended)| now >= *ended + interval);
        if self.scrub.is_none() && is_due {
            self.scrubs_begun += 1;
            let (url, chain) = (self.store_url.clone(), self.chain.clone());
            let may_forget = self.ledger.runs().nth(snapshot::LEAST_JOBS - 1).is_some();
            let before = self.scrubbed.as_mut().map(|(versions, _)| std::mem::take(versions));
            let before = before.unwrap_or_default();
            self.scrub = Some(Task::start(&self.io, |io| async move {
                let versions = outlast(&io, || integrity::scrub(&io, &url, &chain, &before)).await?;
                Ok((
                    versions,
                    if may_forget { snapshot::find(&io, &url).await.unwrap_or(None) } else { None },
                ))
            }));
        }
    }

    /// Whether decisions made on the ledger as it stands can be appended.
    pub fn is_ready(&self) -> bool {
        self.finished.is_some() && self.scrubbed.is_some() && !self.is_appending
    }

    /// The entries show in the ledger once they are durable; if another's got there first, they never do.
    pub fn append(&mut self, entries: Vec<Entry>) {
        assert!(self.is_ready(), "decisions are made on a ledger that lacks none of our own");
        let at = self.end();
        let entries =
            Vec::from_iter(entries.into_iter().filter_map(|entry| readable::ensure(&self.ledger, entry)));
        if entries.is_empty() {
            return;
        }
        let may_be_a_hole = self.may_be_behind || entries.iter().any(is_irrevocable);
        self.is_appending = true;
        let announced_workers = Rc::clone(&self.announced_workers);
        self.begin(|io| async move {
            let check_last = || integrity::check_last(&io, &at.store_url, at.last());
            if may_be_a_hole {
                let look = || async {
                    let last = check_last();
                    let beacons = integrity::check_not_a_hole(&io, &at.store_url, at.position).await?;
                    last.await.map(|()| beacons)
                };
                for beacon in outlast(&io, look).await? {
                    announced_workers.set(announced_workers.get().max(beacon.most_workers));
                }
            }
            // These checks run beside the create, so that they cost no time.
            let first_check = check_last();
            let find_next = || integrity::find(&io, &at.store_url, &path(at.position + 1));
            let first_look = find_next();
            let link = append(&io, &at, entries).await?;
            if first_check.await.is_err() {
                outlast(&io, check_last).await?;
            }
            let mut after = at.clone();
            after.advance(&link);
            let verify = |next: Option<Bytes>| next.map(|bytes| after.verify(&bytes)).transpose();
            if first_look.await.and_then(verify).is_err() {
                outlast(&io, || async { verify(find_next().await?) }).await?;
            }
            Ok(vec![link])
        });
    }

    pub fn ticket(&mut self) -> Ticket {
        self.wanted = Ticket(self.begun.0 + 1);
        self.wanted
    }

    /// For a leader: whether it is known to have still led after the ticket was drawn.
    pub fn has_confirmed(&self, ticket: Ticket) -> bool {
        self.finished.is_some_and(|(number, _)| number >= ticket.0)
    }

    /// Whether the whole log has been found sound since the first call with this `ticket`. A long log passes by its regular scrubs.
    pub fn has_scrubbed(&mut self, ticket: &mut Option<Ticket>) -> bool {
        if self.ledger.length > LONGEST_SCRUB_ON_DEMAND {
            return true;
        }
        let Ticket(number) = *ticket.get_or_insert_with(|| {
            self.scrubs_wanted = self.scrubs_begun + 1;
            self.io.step_soon();
            Ticket(self.scrubs_wanted)
        });
        self.scrubs_begun - u64::from(self.scrub.is_some()) >= number
    }

    /// For a leader: how long ago it was last known to lead, its own pauses included.
    pub fn unconfirmed_for(&self) -> Duration {
        self.finished.map_or(Duration::MAX, |(_, began)| self.io.clock().real - began)
    }

    /// Why an append is not getting through.
    pub fn obstacle(&self) -> Option<String> {
        if let Some(cause) = self
            .scrub
            .as_ref()
            .filter(|_| self.scrubs_wanted >= self.scrubs_begun && !self.is_appending)
            .and_then(Task::obstacle)
        {
            return Some(format!("waiting to write the log to the store: {cause}"));
        }
        let access = self.access.as_ref().filter(|_| self.is_appending)?;
        let is_slow = self.io.clock().real - self.begun.1 > SLOW_APPEND;
        let cause = access.obstacle().or_else(|| is_slow.then(|| format!("{} is slow", self.store_url)))?;
        Some(format!("waiting to write the log to the store: {cause}"))
    }

    fn end(&self) -> Cursor {
        Cursor::after(&self.store_url, self.chain.end())
    }

    fn begin<F: Future<Output = Result<Stretch, Error>> + 'static>(&mut self, access: impl FnOnce(Io) -> F) {
        self.begun = (self.begun.0 + 1, self.io.clock().real);
        self.access = Some(Task::start(&self.io, access));
    }
}

/// Whether the entry takes the lead, or is one on which a client or an output then relies. Even a leader that has just read the
/// log may have been replaced since. Only recoveries and checkpoints are spared the time that it takes to look.
fn is_irrevocable(entry: &Entry) -> bool {
    let Entry::Job { events, .. } = entry else { return true };
    events.iter().any(|event| {
        matches!(
            event,
            JobEvent::Committed(_)
                | JobEvent::Verified(_)
                | JobEvent::Retracting(_)
                | JobEvent::Stopping { .. }
        )
    })
}

/// Tries again after any error but a fault in the log. Even a refusal may pass, since credentials are renewed
/// and permissions restored.
async fn outlast<T, F: Future<Output = Result<T, Error>>>(
    io: &Io,
    try_once: impl Fn() -> F,
) -> Result<T, Error> {
    reread(|| io.retry_unless(|error| matches!(error, Error::Corrupt(_)), &try_once)).await
}

/// Believes a fault in the log only when two readings in a row find the same, since one reading can be wrong by itself.
async fn reread<T, F: Future<Output = Result<T, Error>>>(read: impl Fn() -> F) -> Result<T, Error> {
    let mut suspected = None;
    loop {
        match read().await {
            Err(fault @ Error::Corrupt(_)) if suspected.as_ref() != Some(&fault) => suspected = Some(fault),
            outcome => return outcome,
        }
    }
}

/// Returns the reason for which a coordinator of this version would refuse the store's log, if there is one and
/// the store answers. It blocks on `perform`, which gives the outcomes of a batch of operations in their order.
pub fn find_fault(store_url: &str, perform: impl Fn(Vec<Operation>) -> Vec<Outcome>) -> Option<String> {
    let (io, url) = (Io::new(Tick::default(), 0), store_url.to_owned());
    let task = Task::start(&io, |io| async move {
        let (_, chain) = begin_at(snapshot::find(&io, &url).await?);
        read_all(&io, &url, chain.end(), drop).await?;
        let unseen = Versions::new();
        reread(|| integrity::scrub(&io, &url, &chain, &unseen)).await
    });
    match block_on(&io, task, perform) {
        Err(Error::Corrupt(reason)) => Some(reason),
        _ => None,
    }
}

/// Reads the ledger without a coordinator, and blocks as [`find_fault`] does.
pub fn find_ledger(
    store_url: &str,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<Ledger, Error> {
    let (io, url) = (Io::new(Tick::default(), 0), store_url.to_owned());
    block_on(&io, Task::start(&io, |io| async move { read_ledger(&io, &url).await }), perform)
}

/// Whether this job, which the ledger lacks, is in the log before its base. It blocks as [`find_fault`] does.
pub fn has_forgotten(
    store_url: &str,
    ledger: &Ledger,
    job: &JobRef,
    perform: impl Fn(Vec<Operation>) -> Vec<Outcome>,
) -> Result<bool, Error> {
    let (io, url, base, job) = (Io::new(Tick::default(), 0), store_url.to_owned(), ledger.base, job.clone());
    let recall = |io| async move { Ok(snapshot::recall(&io, &url, base, &job).await?.is_some()) };
    block_on(&io, Task::start(&io, recall), perform)
}

fn begin_at(snapshot: Option<Snapshot>) -> (Ledger, Chain) {
    snapshot.map_or_else(Default::default, |Snapshot { past, previous, .. }| {
        let start = LogEnd { length: past.base, checksum: previous };
        (Ledger::after(past), Chain::after(start))
    })
}

fn block_on<T: 'static>(io: &Io, task: Task<T>, perform: impl Fn(Vec<Operation>) -> Vec<Outcome>) -> T {
    let mut task = Some(task);
    loop {
        if let Some(result) = Task::take_result(&mut task) {
            return result;
        }
        let (ids, operations): (Vec<_>, _) = std::iter::from_fn(|| io.next_operation()).unzip();
        ids.into_iter().zip(perform(operations)).for_each(|(id, outcome)| io.answer(id, outcome));
    }
}

/// The ledger of this cluster's store, as far as its first empty position.
pub(crate) async fn read_ledger(io: &Io, store_url: &str) -> Result<Ledger, Error> {
    let (mut ledger, chain) = begin_at(snapshot::find(io, store_url).await?);
    // The listing makes an NFS client forget that it once found an entry absent.
    list_from(io, store_url, ledger.base).await?;
    read_all(io, store_url, chain.end(), |link| ledger.extend(link.entries)).await?;
    Ok(ledger)
}

async fn read_all(io: &Io, store_url: &str, after: LogEnd, mut take: impl FnMut(Link)) -> Result<(), Error> {
    let (mut next, mut has_more) = (Cursor::after(store_url, after), false);
    let mut is_unmigrated = false;
    loop {
        let stretch = reread(|| read(io, next.clone(), has_more)).await?;
        has_more = stretch.len() == LONGEST_STRETCH;
        for link in stretch {
            next.advance(&link);
            is_unmigrated = link.is_of_earlier_format;
            take(link);
        }
        if !has_more {
            return if is_unmigrated { Err(Error::Corrupt(needs_migration(store_url))) } else { Ok(()) };
        }
    }
}

/// Reads up to the first empty position, or [`LONGEST_STRETCH`] entries. Unless it `expects_many`, that takes one get
/// when nothing is new, and growing batches otherwise.
async fn read(io: &Io, mut next: Cursor, expects_many: bool) -> Result<Stretch, Error> {
    let store = io.store(&next.store_url);
    let mut stretch = Stretch::new();
    while stretch.len() < LONGEST_STRETCH {
        let count = if expects_many { MOST_READS_AT_ONCE } else { stretch.len() as u64 };
        let positions = next.position..next.position + count.clamp(1, MOST_READS_AT_ONCE);
        for get in Vec::from_iter(positions.map(|position| store.get(&path(position)))) {
            let link = match get.await {
                Err(Error::NotFound(_)) => return Ok(stretch),
                bytes => next.verify(&bytes?)?,
            };
            next.advance(&link);
            stretch.push(link);
        }
    }
    Ok(stretch)
}

/// Returns the object that holds the position in the end, ours or another's.
async fn append(io: &Io, at: &Cursor, entries: Vec<Entry>) -> Result<Link, Error> {
    let (store, path) = (io.store(&at.store_url), path(at.position));
    let (link, bytes) = at.encode(io.nonce(), entries);
    let (mut retries, mut suspected) = (io.retries(), None);
    loop {
        let Err(error) = store.create(&path, bytes.clone()).await else { return Ok(link) };
        // No error says who holds the position: a put whose reply was lost collides with itself.
        match store.get(&path).await {
            Ok(found) if found != bytes => match at.verify(&found) {
                Err(fault) if suspected.as_ref() != Some(&fault) => suspected = Some(fault),
                verified => return verified,
            },
            // In a folder an entry shows before it is synced. Only a collision vouches that it has been.
            Ok(_) if matches!(error, Error::AlreadyExists(_)) => return Ok(link),
            _ => retries.after(&error).await,
        }
        // An outage may end with a restore.
        outlast(io, || integrity::check_last(io, &at.store_url, at.last())).await?;
    }
}
