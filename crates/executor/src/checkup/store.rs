//! Tries the store from one member, and times it from all together.
//!
//! Nothing is tried twice. A member whose request fails or hangs says so, asks no more of the store, and
//! goes on meeting the others at their barriers. All that is written lies in the job's folder.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use lockstep_engine::Result;
use lockstep_protocol::{Bandwidth, JobSetup, StoreTimes, Times};
use lockstep_store::bundle::{BundleReader, BundleWriter};
use lockstep_store::{Pace, Store, start_thread};

use super::findings::{noise, note};
use super::watchdog::Watchdog;
use crate::member::Assignment;

/// So few time small requests that they do not queue behind each other.
const LATENCY_MEMBERS: usize = 4;
const LATENCY_REQUESTS: usize = 5;

/// No piece is begun after this, so a large cluster or a slow store moves fewer bytes and takes no longer.
const WINDOW: Duration = Duration::from_secs(2);
const PIECE_BYTES: u64 = 4 << 20;
const MOST_MEMBER_BYTES: u64 = 16 << 20;
const MOST_TOTAL_BYTES: u64 = 2 << 30;
/// For what was begun within the window, or held up by other jobs' permits.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

pub struct StoreTrial<'a> {
    assignment: &'a Assignment,
    timeout: Duration,
    path: String,
    /// `None` once it has failed.
    store: Option<Store>,
}

impl<'a> StoreTrial<'a> {
    /// For a few small requests: as long as a job would bear with a member that the store does not answer.
    pub fn timeout(job: &JobSetup) -> Duration {
        3 * job.failure_timeout
    }

    pub fn reach(assignment: &'a Assignment, job: &JobSetup, store_url: &str) -> StoreTrial<'a> {
        let path = format!("{}/trials/{}", job.folder, assignment.mesh.rank());
        let store = Store::open(store_url)
            .map(|store| lockstep_store::cluster::in_use(&store))
            .inspect_err(|error| note(assignment, |findings| findings.store = Some(Err(error.to_string()))));
        let mut trial = StoreTrial { assignment, timeout: Self::timeout(job), path, store: store.ok() };
        let listing = job.listing.clone();
        trial.ask(trial.timeout, move |store, path| {
            // The coordinator wrote this, so a folder of the same name that is not shared lacks it.
            store.head(&listing)?;
            store.time_small_requests(path, 1)
        });
        trial
    }

    /// All members call this together.
    pub fn time(&mut self, watchdog: &Watchdog) -> Result<Option<StoreTimes>> {
        let mesh = &self.assignment.mesh;
        watchdog.expect("timing small requests to the store", self.timeout);
        let requests = if mesh.rank().index() < LATENCY_MEMBERS { LATENCY_REQUESTS } else { 0 };
        let own = self.ask(self.timeout, move |store, path| store.time_small_requests(path, requests));
        let samples = mesh.all_reduce(own.unwrap_or_default(), |a, b| [a, b].concat())?;
        let (writes, reads) = samples.into_iter().unzip();

        let most_bytes = MOST_MEMBER_BYTES.min(MOST_TOTAL_BYTES / mesh.members() as u64);
        let write = move |store: &Store, path: &str, pace, until| write(store, path, pace, until, most_bytes);
        let (writing, written_bytes) = self.time_transfers(watchdog, true, write)?;
        let (reading, _) = self.time_transfers(watchdog, written_bytes > 0, read)?;
        let times =
            StoreTimes { small_writes: Times::of(writes), small_reads: Times::of(reads), writing, reading };
        Ok((writing.bytes > 0).then_some(times))
    }

    /// From the barrier before to the end of the last transfer. Also returns this member's bytes.
    fn time_transfers(
        &mut self,
        watchdog: &Watchdog,
        takes_part: bool,
        transfer: impl FnOnce(&Store, &str, Pace, Instant) -> lockstep_store::Result<u64> + Send + 'static,
    ) -> Result<(Bandwidth, u64)> {
        watchdog.expect("waiting for turns at the store", WINDOW + TRANSFER_TIMEOUT);
        let (assignment, began) = (self.assignment, Instant::now());
        let (mut bytes, mut took) = (0, Duration::ZERO);
        if takes_part && self.store.is_some() {
            assignment.with_permit(|pace| {
                if began.elapsed() < WINDOW {
                    let run = move |store: &Store, path: &str| transfer(store, path, pace, began + WINDOW);
                    (bytes, took) = (self.ask(TRANSFER_TIMEOUT, run).unwrap_or(0), began.elapsed());
                }
                Ok(())
            })?;
        }
        let (total, took) = assignment.mesh.all_reduce((bytes, took), |a, b| (a.0 + b.0, a.1.max(b.1)))?;
        Ok((Bandwidth { bytes: total, bytes_per_second: (total as f64 / took.as_secs_f64()) as u64 }, bytes))
    }

    /// On a thread that is left behind if need be, since a mount that hangs never gives it back.
    fn ask<T: Send + 'static>(
        &mut self,
        timeout: Duration,
        requests: impl FnOnce(&Store, &str) -> lockstep_store::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (store, path, (sender, answer)) = (self.store.clone()?, self.path.clone(), mpsc::channel());
        let ask = move || sender.send(requests(&store, &path).map_err(|error| error.to_string()));
        let answer = start_thread("trial", ask).map_err(|error| error.to_string()).and_then(|()| {
            answer.recv_timeout(timeout).unwrap_or_else(|_| Err(format!("no answer in {timeout:.0?}")))
        });
        let verdict = answer.as_ref().map(drop).map_err(String::clone);
        note(self.assignment, |findings| findings.store = Some(verdict));
        answer.inspect_err(|_| self.store = None).ok()
    }
}

fn write(
    store: &Store,
    path: &str,
    pace: Pace,
    until: Instant,
    most_bytes: u64,
) -> lockstep_store::Result<u64> {
    // No piece takes more than a second of a limited rate.
    let piece =
        noise(pace.bytes_per_second().unwrap_or(PIECE_BYTES).min(PIECE_BYTES).min(most_bytes) as usize);
    let (mut bundle, mut bytes) = (BundleWriter::create(store, path, pace)?, 0);
    while bytes == 0 || (bytes + piece.len() as u64 <= most_bytes && Instant::now() < until) {
        bundle.append(0, &piece)?;
        bytes += piece.len() as u64;
    }
    bundle.finish().map(|_| bytes)
}

fn read(store: &Store, path: &str, pace: Pace, until: Instant) -> lockstep_store::Result<u64> {
    let (bundle, mut bytes) = (BundleReader::open(store, path, pace)?, 0);
    for piece in bundle.pieces(0) {
        bytes += piece?.len() as u64;
        if Instant::now() >= until {
            break;
        }
    }
    Ok(bytes)
}
