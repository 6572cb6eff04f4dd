//! What the tests share: a [`Site`] to work in, [`Process`]es, [`graphs`] and
//! [`own_programs`] to run, a [`Cluster`], an [`OutputWatcher`] and a [`StatusRecorder`] to observe its jobs,
//! and for faults the [`network_rig`] and the [`storage_rig`].
//!
//! Command lines are written as one string, and split at spaces.

mod cluster;
pub mod graphs;
mod limits;
pub mod network_rig;
pub mod own_programs;
mod poller;
mod process;
mod recorder;
pub mod scripts;
mod site;
mod statuses;
mod storage;
pub mod storage_rig;
pub mod watcher;

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub use cluster::Cluster;
pub use limits::Limits;
pub use process::{Outcome, Process, signal};
pub use recorder::StatusRecorder;
pub use rustix::process::Signal;
pub use site::Site;
pub use statuses::{built_nothing, names};
pub use storage::Storage;
pub use watcher::OutputWatcher;

/// Reaching this means a hang, not a slow machine.
const PATIENCE: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(3);

/// A program that runs until it is stopped.
pub const ENDLESS: &str = "checksum --iterations 1000000000";

/// Repeats `probe` until it succeeds. If it never does, the test fails with what it last said.
#[track_caller]
pub fn eventually<T>(mut probe: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match probe() {
            Ok(found) => return found,
            Err(why_not) => assert!(Instant::now() < deadline, "after {PATIENCE:?}: {why_not}"),
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Lists the checkpoint files of all workers that use this scratch folder.
pub fn kept_files(scratch: &Path) -> Vec<PathBuf> {
    let entries = |folder: &Path| {
        Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
    };
    let files = entries(scratch).into_iter().flat_map(|folder| entries(&folder));
    files.filter(|path| path.extension().is_some_and(|it| it == "kept")).collect()
}

/// One of millions of loopback addresses, so that it stays free while its process is down.
pub fn private_address() -> SocketAddr {
    loop {
        let [a, b, c, port, ..] = RandomState::new().hash_one(()).to_le_bytes();
        let address = SocketAddr::from(([127, a % 250 + 1, b, c], 9000 + u16::from(port)));
        // Not by listening: a child that another thread is starting would hold that socket until its exec.
        if TcpStream::connect(address).is_err() {
            return address;
        }
    }
}

/// Runs cases at the same time, since they mostly wait. A failure names its case.
///
/// At most one runs for each core. Each has a cluster, and too many of those keep each other's processes from running
/// for a failure timeout, which is a fault that no case means to deal.
pub fn side_by_side<Case: std::fmt::Debug + Send>(
    cases: impl IntoIterator<Item = Case>,
    run: impl Fn(Case) + Sync,
) {
    let waiting = Mutex::new(Vec::from_iter(cases).into_iter());
    let next = || waiting.lock().next();
    let run_in_turn = || {
        while let Some(case) = next() {
            thread::scope(|scope| {
                thread::Builder::new().name(format!("{case:?}")).spawn_scoped(scope, || run(case)).unwrap();
            });
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(run_in_turn);
        }
    });
}
