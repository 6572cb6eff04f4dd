//! A clock that stands still while the process does, so that a process that was paused accuses nobody of silence.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(super) struct Clock {
    /// The clock is read more often than this while the process runs.
    longest_gap: Duration,
    last_reading: Mutex<(Instant, Duration)>,
}

impl Clock {
    pub fn new(longest_gap: Duration) -> Clock {
        Clock { longest_gap, last_reading: Mutex::new((Instant::now(), Duration::ZERO)) }
    }

    pub fn now(&self) -> Duration {
        let (read_at, time) = &mut *self.last_reading.lock();
        let before = std::mem::replace(read_at, Instant::now());
        *time += (*read_at - before).min(self.longest_gap);
        *time
    }
}
