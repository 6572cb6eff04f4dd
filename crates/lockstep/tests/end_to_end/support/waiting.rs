//! Waiting for a state.

use std::thread;
use std::time::{Duration, Instant};

/// Reaching this means a hang, not a slow machine.
const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(3);

/// Repeats `probe` until it succeeds. If it never does, the test fails with what it last said.
#[track_caller]
pub fn eventually<T>(mut probe: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match probe() {
            Ok(found) => return found,
            Err(why_not) => assert!(Instant::now() < deadline, "after {TIMEOUT:?}: {why_not}"),
        }
        thread::sleep(POLL_INTERVAL);
    }
}
