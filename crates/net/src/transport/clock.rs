//! A clock that stands still while the process does, so that a process that was paused accuses nobody of silence.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(super) struct Clock {
    /// The clock is read more often than this while the process runs.
    longest_gap: Duration,
    last_reading: Mutex<(Instant, Duration)>,
    polled_at_nanos: AtomicU64,
}

impl Clock {
    pub fn new(longest_gap: Duration) -> Clock {
        let last_reading = Mutex::new((Instant::now(), Duration::ZERO));
        Clock { longest_gap, last_reading, polled_at_nanos: AtomicU64::new(0) }
    }

    pub fn now(&self) -> Duration {
        let (read_at, time) = &mut *self.last_reading.lock();
        let before = std::mem::replace(read_at, Instant::now());
        *time += (*read_at - before).min(self.longest_gap);
        *time
    }

    /// Returns the last time by which all that had arrived has been read. Silence is measured up to this time rather
    /// than the present, because a member that has not looked at its sockets cannot know that a peer was silent.
    pub fn polled_at(&self) -> Duration {
        Duration::from_nanos(self.polled_at_nanos.load(Ordering::Acquire))
    }

    pub fn set_polled_at(&self, time: Duration) {
        self.polled_at_nanos.store(time.as_nanos() as u64, Ordering::Release);
    }
}
