//! Waiting for a state, and running cases that mostly wait.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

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

/// Runs cases at the same time, since they mostly wait. A failure names its case.
///
/// At most one runs for each core. Each has a cluster, and too many of those keep each other's processes from running
/// for a failure timeout, which is a fault that no case means to inject.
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
