//! The numbered, create-only log in the store, which orders all decisions.
//!
//! Invariant: a coordinator tries to create position `n` only after applying all before it, and learns
//! what is there before it goes on. So all agree on the log, and one that has been replaced cannot add to
//! it: its successor's entry is in the way. Nothing is ever deleted, or a zombie could write it again.
//!
//! The store may still lose or damage a file, so each entry has two, and a coordinator repairs one from the other. It scrubs the
//! log since its snapshot's base before its first decision, before it takes a job into a short log, and regularly. It also makes sure
//! that it is not appending into a hole if it may have fallen behind, or if the entry cannot be taken back. An entry there that has
//! lost both files ends the process. Nothing is appended that cannot be read back.
//!
//! | Module | Subject |
//! |---|---|
//! | `layout`, `link`, `files` | Where an entry lies, how it is chained to the one before, and its two files |
//! | `reader`, `writer`, `readable` | Reading the log, and adding to it |
//! | `integrity`, `deep_scrub` | Finding holes since the base, and decay anywhere |
//! | `snapshot`, `index` | Skipping the entries of expired jobs, and finding one of those again |
//! | `offline`, [`foreign`] | The log for commands, and the log of another cluster |

mod chain;
mod deep_scrub;
mod files;
pub mod foreign;
mod index;
mod integrity;
mod layout;
mod link;
mod offline;
mod readable;
mod reader;
pub(crate) mod snapshot;
mod writer;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::{JobId, JobRef, JobStatus, LogEnd, LogHealth};
use lockstep_store::Error;

use self::chain::Chain;
use self::files::LogFiles;
pub(crate) use self::files::{date_of, holds};
use self::integrity::Versions;
pub(crate) use self::integrity::{read_beacon_files, read_beacons};
pub(crate) use self::layout::list_from;
pub use self::layout::{copy_path, path, position_of};
use self::link::Cursor;
pub use self::link::{decode, encode, encode_after, fault, needs_migration};
pub use self::offline::{append_to, find_fault, find_ledger, has_forgotten, repair};
pub(crate) use self::readable::check_readable;
pub(crate) use self::reader::read_ledger;
use self::reader::{LONGEST_STRETCH, Stretch, outlast};
use self::snapshot::{Draft, Snapshot};
use crate::io::{Io, Task};
use crate::ledger::{Entry, JobEvent, JobRecord, Ledger};
use crate::periods::{DEEP_SCRUB_PAUSE, beat_interval, deep_scrub_interval, scrub_interval};
use crate::time::Tick;

/// A bucket lists this many entries in one request. Listing more for every submission would cost time and memory without bound.
const LONGEST_SCRUB_ON_DEMAND: u64 = 1000;

/// An append that takes longer than this is worth telling users about.
const SLOW_APPEND: Duration = Duration::from_secs(2);

/// A scrub also looks for a newer snapshot, which is how a standby comes to forget.
type Scrubbed = (Versions, Option<Snapshot>);

/// One coordinator's copy of the log, which it keeps up to date and tries to add to.
pub(crate) struct Log {
    io: Io,
    store_url: String,
    files: LogFiles,
    failure_timeout: Duration,
    ledger: Ledger,
    chain: Chain,
    /// Nothing else is read until this has found where to begin.
    opening: Option<Task<Result<(Ledger, Chain), Error>>>,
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
        let files = LogFiles::repairing(store_url);
        let own_files = files.clone();
        let open = |io: Io| async move { outlast(&io, || reader::begin(&io, &own_files)).await };
        Log {
            io: io.clone(),
            store_url: store_url.to_owned(),
            files,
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

    /// Returns what is to be written so that the jobs which ended before `base` can be forgotten, if they are enough. All must have expired.
    pub fn draft_snapshot(&self, base: u64) -> Option<Draft> {
        Draft::new(&self.ledger, &self.chain, base)
    }

    /// Returns the procedure that finds a job which the ledger has forgotten.
    pub fn recall(&self, job: &JobRef) -> impl AsyncFnOnce(Io) -> Result<Option<JobRecord>, Error> + use<> {
        let (files, roster, job) = (self.files.clone(), self.ledger.forgotten.clone(), job.clone());
        async move |io| io.persist(|| index::recall(&io, &files, &roster, &job)).await
    }

    /// Returns the procedure that reads the whole status of a job which has ended at this position.
    pub fn last_status(
        &self,
        job: &JobId,
        position: u64,
    ) -> impl AsyncFnOnce(Io) -> Result<JobStatus, Error> + use<> {
        let (files, job) = (self.files.clone(), job.clone());
        async move |io| io.persist(|| index::last_status(&io, &files, &job, position)).await
    }

    pub fn health(&self) -> LogHealth {
        self.files.health()
    }

    /// Starts a deep scrub of the log as it is now. The task ends when the next one is due.
    pub fn scrub_deeply(&self) -> Task<()> {
        let (files, end, base) = (self.files.clone(), self.chain.end(), self.ledger.base);
        let snapshot = (base > 0).then(|| Snapshot::at(&self.ledger, &self.chain, base));
        let interval = deep_scrub_interval(self.failure_timeout, end.length);
        Task::start(&self.io, |io| async move {
            if let Err(error) = deep_scrub::run(&io, &files, end, snapshot, DEEP_SCRUB_PAUSE).await {
                tracing::warn!("cannot scrub the log: {error}");
            }
            io.sleep(interval).await;
        })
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
        if let Some(beginning) = Task::take_result(&mut self.opening) {
            (self.ledger, self.chain) = beginning?;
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
            let (from, has_more, files) = (self.end(), self.has_more, self.files.clone());
            self.begin(|io| async move {
                outlast(&io, || reader::read(&io, &files, from.clone(), has_more)).await
            });
        }
        let interval = scrub_interval(self.failure_timeout, self.ledger.length);
        let is_due = self.scrubs_wanted > self.scrubs_begun
            || self.scrubbed.as_ref().is_none_or(|(_, ended)| now >= *ended + interval);
        if self.scrub.is_none() && is_due {
            self.scrubs_begun += 1;
            let (files, chain) = (self.files.clone(), self.chain.clone());
            let may_forget = self.ledger.runs().nth(snapshot::LEAST_JOBS - 1).is_some();
            let before = self.scrubbed.as_mut().map(|(versions, _)| std::mem::take(versions));
            let before = before.unwrap_or_default();
            self.scrub = Some(Task::start(&self.io, |io| async move {
                let versions = outlast(&io, || integrity::scrub(&io, &files, &chain, &before)).await?;
                Ok((
                    versions,
                    if may_forget {
                        snapshot::find(&io, &files.store_url).await.unwrap_or(None)
                    } else {
                        None
                    },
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
        let files = self.files.clone();
        self.begin(|io| async move {
            if may_be_a_hole {
                let look = || async {
                    let last = integrity::check_last(&io, &files, at.last());
                    let beacons = integrity::check_not_a_hole(&io, &files, at.position).await?;
                    last.await.map(|()| beacons)
                };
                for beacon in outlast(&io, look).await? {
                    announced_workers.set(announced_workers.get().max(beacon.most_workers));
                }
            }
            Ok(vec![writer::append(&io, &files, &at, entries).await?])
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
