//! The threads and I/O around a [keeper](crate::keeper): it performs the keeper's actions, and serves other processes.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_protocol::TransferFailure;
use lockstep_security::{Identity, Stream};
use lockstep_store::{Store, start_thread};
use parking_lot::Mutex;

use crate::disk::{Files, Location};
use crate::keeper::{Action, DiskRoom, Event, TransferId};
use crate::net::client::FileClient;
use crate::net::lasting::LastingConnections;
use crate::net::pool::Pool;
use crate::net::server::Session;
use crate::transfer::Transfer;

/// A transfer gives up on a target that is silent for the failure timeout, or for this long if that is more.
/// A hung disk at the target is noticed sooner.
const LEAST_PEER_TIMEOUT: Duration = Duration::from_secs(5);

/// Its clones share all files and transfers.
#[derive(Clone)]
pub struct Service {
    files: Arc<Files>,
    store: Store,
    worker_name: String,
    /// Each running transfer has a flag that cancels it.
    transfers: Arc<Mutex<BTreeMap<TransferId, Arc<AtomicBool>>>>,
    pool: Arc<Pool>,
    connections: Arc<LastingConnections>,
    sent_bytes: Arc<AtomicU64>,
    peer_timeout: Duration,
}

impl Service {
    /// Begins to scan the state directories, and returns at once. `tell` is called from other threads and must not block.
    pub fn start(
        location: Location,
        store: Store,
        worker_name: String,
        tell: impl Fn(Event) + Send + Sync + 'static,
    ) -> io::Result<Service> {
        let files = Files::start(location, Box::new(tell))?;
        Ok(Service {
            files,
            store,
            worker_name,
            transfers: Arc::default(),
            pool: Pool::new()?,
            connections: Arc::default(),
            sent_bytes: Arc::default(),
            peer_timeout: LEAST_PEER_TIMEOUT,
        })
    }

    /// Sets the cluster's failure timeout for the transfers that this clone starts.
    pub fn set_failure_timeout(&mut self, timeout: Duration) {
        self.peer_timeout = timeout.max(LEAST_PEER_TIMEOUT);
    }

    /// Starts an action without waiting for any disk or peer.
    pub fn perform(&self, action: Action, identity: &Identity) {
        match action {
            Action::Delete(name) => {
                self.files.delete(name);
                if self.files.is_empty() {
                    self.connections.close_all();
                }
            }
            Action::Note(reached) => self.files.note(reached),
            Action::Protect(id, order) => self.begin(id, identity, move |it| it.protect(&order)),
            Action::Upload(id, order) => self.begin(id, identity, move |it| it.upload(&order)),
            Action::Cancel(id) => {
                self.transfers.lock().get(&id).into_iter().for_each(|it| it.store(true, Relaxed))
            }
        }
    }

    fn begin(
        &self,
        id: TransferId,
        identity: &Identity,
        run: impl FnOnce(Transfer) -> Result<u64, TransferFailure> + Send + 'static,
    ) {
        let flag = self.transfers.lock().entry(id).or_default().clone();
        let client = FileClient {
            identity: identity.clone(),
            name: self.worker_name.clone(),
            timeout: self.peer_timeout,
            is_cancelled: Arc::new(move || flag.load(Relaxed)),
        };
        let Service { files, store, connections, sent_bytes, .. } = self.clone();
        let (transfer, service) = (Transfer { files, client, connections, store, sent_bytes }, self.clone());
        if let Err(error) = start_thread("transfer", move || service.end(id, run(transfer))) {
            self.end(id, Err(TransferFailure::Unavailable(error.to_string())));
        }
    }

    fn end(&self, id: TransferId, outcome: Result<u64, TransferFailure>) {
        self.transfers.lock().remove(&id);
        (self.files.tell)(Event::Ended(id, outcome));
    }

    /// Has an authenticated caller answered until it hangs up, and returns at once.
    pub fn serve(&self, stream: Stream) {
        if let Err(error) = self.pool.admit(stream, Session::new(self.files.clone())) {
            tracing::debug!("cannot serve a caller's files: {error}");
        }
    }

    /// Answers the requests on any stream until it ends or breaks the protocol.
    pub fn answer(&self, mut stream: impl Read + Write) {
        let mut session = Session::new(self.files.clone());
        while session.step(&mut stream).is_ok() {}
    }

    /// Returns the size of the files that are in memory because the disk has failed.
    pub fn memory_bytes(&self) -> u64 {
        self.files.memory_bytes()
    }

    /// Returns the size of the files that are on the disk.
    pub fn disk_bytes(&self) -> u64 {
        self.files.disk_bytes()
    }

    /// Returns what this worker has sent to protect and upload checkpoints.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// Tells of the files on which the disk hangs or whose sync is late, and closes old connections. Call it about once a second.
    pub fn tick(&self, now: Instant) {
        self.files.doubt_hung_files(now);
        self.files.announce_late_syncs(now);
        self.connections.close_old(now);
    }

    /// Sets whether an executor that asks for room is told that none will come.
    pub fn deny_room(&self, is_denied: bool) {
        self.files.is_denied_room.store(is_denied, Relaxed);
    }

    /// Sets how much all files may take. Those that are kept already stay.
    pub fn allow(&self, room: DiskRoom) {
        self.files.allow(room);
    }
}
