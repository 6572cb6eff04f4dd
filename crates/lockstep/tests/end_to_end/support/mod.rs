//! What the tests share: a [`Site`] to work in, a [`Cluster`] of separately started [`Process`]es,
//! [`graphs`], an [`OutputWatcher`] and a [`StatusRecorder`].
//! Command lines are written as one string, and split at spaces.

mod cluster;
pub mod graphs;
mod poller;
mod process;
mod recorder;
mod site;
pub mod watcher;

use std::thread;
use std::time::{Duration, Instant};

pub use cluster::Cluster;
pub use process::{Outcome, Process, signal};
pub use recorder::StatusRecorder;
pub use rustix::process::Signal;
pub use site::Site;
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
