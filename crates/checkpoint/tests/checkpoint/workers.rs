//! A worker's file service on a port of its own, and segments to give it.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use lockstep_checkpoint::keeper::{Action, Event, TransferId};
use lockstep_checkpoint::{FileClient, Location, Service};
use lockstep_protocol::{SegmentName, Sources, Tls, TransferFailure};
use lockstep_security::{Caller, Handshake, Identity, Secret};
use lockstep_store::Store;
use lockstep_store::bundle::BundleReader;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);

static SECRET: LazyLock<Secret> = LazyLock::new(Secret::random);

pub fn client(tls: Tls) -> FileClient {
    let identity = Identity::of(&SECRET, tls);
    FileClient { identity, name: "caller".into(), timeout: TIMEOUT, is_cancelled: Arc::new(|| false) }
}

pub struct Worker {
    pub address: String,
    pub service: Service,
    pub store: Store,
    /// The events of the scan at start-up.
    pub found: Vec<Event>,
    events: Receiver<Event>,
    folder: TempDir,
}

impl Worker {
    pub fn start() -> Worker {
        Worker::start_with(|_| {}, |scratch| Location::new(scratch, "store", Some("w")))
    }

    /// `prepare` may put files in the scratch folder before the scan.
    pub fn start_with(prepare: impl FnOnce(&Path), locate: impl FnOnce(PathBuf) -> Location) -> Worker {
        let mut worker = Worker::start_scanning(prepare, locate);
        worker.found = worker.await_scan();
        worker
    }

    pub fn start_scanning(prepare: impl FnOnce(&Path), locate: impl FnOnce(PathBuf) -> Location) -> Worker {
        let (folder, (sender, events)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let store = Store::open(folder.path().join("store").to_str().unwrap()).unwrap();
        let scratch = folder.path().join("scratch");
        fs::create_dir(&scratch).unwrap();
        prepare(&scratch);
        let tell = move |event| match event {
            Event::Measured(_) => {}
            event => drop(sender.send(event)),
        };
        let service = Service::start(locate(scratch), store.clone(), "worker".into(), tell).unwrap();
        let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), service.clone());
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let (server, handshake) =
                    (server.clone(), Handshake::as_server(&client(Tls::Auto).identity, socket));
                thread::spawn(move || {
                    let caller = handshake.unwrap().complete(TIMEOUT).map(|it| it.take_caller(TIMEOUT));
                    if let Ok(Ok(Caller::Files(_, stream))) = caller {
                        server.serve(stream);
                    }
                });
            }
        });
        Worker { address, service, store, found: Vec::new(), events, folder }
    }

    pub fn await_scan(&self) -> Vec<Event> {
        std::iter::from_fn(|| Some(self.next_event()).filter(|event| *event != Event::Scanned)).collect()
    }

    /// Returns whether the worker tells of nothing for so long.
    pub fn is_silent_for(&self, time: Duration) -> bool {
        self.events.recv_timeout(time).is_err()
    }

    pub fn scratch(&self) -> PathBuf {
        self.folder.path().join("scratch")
    }

    pub fn paths(&self) -> Vec<PathBuf> {
        entries(&self.scratch()).iter().flat_map(|directory| entries(directory)).collect()
    }

    pub fn as_source(&self) -> Sources {
        Sources { holders: vec![self.address.clone()], ..Sources::default() }
    }

    pub fn next_event(&self) -> Event {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn try_put(&self, name: SegmentName, pieces: &[Vec<u8>]) -> lockstep_store::Result<u64> {
        let mut bundle = client(Tls::Auto).create_segment(&self.address, name)?;
        (0..).zip(pieces).try_for_each(|(key, piece)| bundle.append(key, piece))?;
        bundle.finish()
    }

    /// Returns the segment's size, once it is synced. The worker must have told of it before it answered.
    pub fn put(&self, name: SegmentName, pieces: &[Vec<u8>]) -> u64 {
        let bytes = self.try_put(name, pieces).unwrap();
        let first = self.events.try_recv().expect("the segment has been told of");
        let last = if first == Event::Syncing(name.into(), bytes) { self.next_event() } else { first };
        assert_eq!(last, Event::Kept(name.into(), bytes));
        bytes
    }

    pub fn put_in_memory(&self, name: SegmentName, pieces: &[Vec<u8>]) {
        let bytes = self.try_put(name, pieces).unwrap();
        assert_eq!(self.next_event(), Event::KeptVolatile(name.into(), bytes));
    }

    pub fn perform(&self, action: Action) {
        self.service.perform(action, &client(Tls::Always).identity);
    }

    /// Skips all events before the end of a transfer.
    pub fn await_end(&self) -> Result<u64, TransferFailure> {
        loop {
            if let Event::Ended(TransferId(0), outcome) = self.next_event() {
                return outcome;
            }
        }
    }
}

pub fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// Returns three pieces of noise with so many bytes together.
pub fn pieces(bytes: usize) -> Vec<Vec<u8>> {
    let mut all = vec![0; bytes];
    fastrand::Rng::with_seed(bytes as u64).fill(&mut all);
    [0..bytes / 7, bytes / 7..bytes / 2, bytes / 2..bytes].map(|range| all[range].to_vec()).into()
}

/// Reads the pieces last to first, so that reads begin in the middle of stripes.
pub fn read_pieces(bundle: BundleReader) -> lockstep_store::Result<Vec<Vec<u8>>> {
    let mut pieces = vec![Vec::new(); 3];
    (0..3).rev().try_for_each(|key| bundle.read_piece(key as u64, &mut pieces[key]))?;
    Ok(pieces)
}

pub fn read(name: SegmentName, sources: &Sources) -> lockstep_store::Result<Vec<Vec<u8>>> {
    read_pieces(client(Tls::Auto).open_segment(name, sources)?)
}

pub fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

pub fn wait_until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < TIMEOUT, "the condition never held");
        thread::sleep(Duration::from_millis(5));
    }
}
