//! A limit on bytes a second, shared by the threads and files of one transfer.
//!
//! Idle time earns no credit, so a transfer that pauses does not come back with a burst.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A limit on bytes a second, and a count of the bytes that have passed it. Its clones share both.
#[derive(Clone)]
pub struct Pace {
    bytes_per_second: Option<u64>,
    /// When all that has been admitted will have been paid for.
    paid_until: Arc<Mutex<Instant>>,
    bytes: Arc<AtomicU64>,
}

impl Pace {
    /// `None` is no limit.
    pub fn new(bytes_per_second: Option<u64>) -> Pace {
        Pace { bytes_per_second, paid_until: Arc::new(Mutex::new(Instant::now())), bytes: Arc::default() }
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        self.bytes_per_second
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    /// Runs a transfer of `bytes`, and returns no sooner than the limit allows.
    pub fn transfer<T>(&self, bytes: u64, transfer: impl FnOnce() -> T) -> T {
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        let Some(bytes_per_second) = self.bytes_per_second else { return transfer() };
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64);
        let turn = {
            let mut paid_until = self.paid_until.lock();
            let turn = (*paid_until).max(Instant::now());
            *paid_until = turn + cost;
            turn
        };
        sleep_until(turn);
        let outcome = transfer();
        sleep_until(turn + cost);
        outcome
    }
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}
