//! A clock that stands still while the process does, so that a process that was paused accuses nobody of silence.
//!
//! It also adds up the member's absence, which is the time by which its polls were late. That is so while it is paused
//! or waits for a core, and while it computes and polls seldom because its links were idle.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Link;

pub(super) struct Clock {
    /// The clock is read more often than this while the process runs.
    longest_gap: Duration,
    state: Mutex<ClockState>,
    polled_at_nanos: AtomicU64,
}

struct ClockState {
    read_at: Instant,
    reading: ClockReading,
    /// The member is absent from this moment on, unless it polls again before.
    poll_due_at: Instant,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ClockReading {
    pub now: Duration,
    /// This counts a pause in full, since that is how long the peers waited.
    pub absence: Duration,
    /// For how long the clock has stood still, in all.
    pub standstill: Duration,
}

impl ClockReading {
    /// Tells a link of the time that this member has missed, and returns the present time.
    pub fn apply_to(self, link: &mut Link) -> Duration {
        link.set_absence(self.now, self.absence);
        link.set_standstill(self.standstill);
        self.now
    }
}

impl Clock {
    pub fn new(longest_gap: Duration) -> Clock {
        let read_at = Instant::now();
        let state =
            Mutex::new(ClockState { read_at, reading: ClockReading::default(), poll_due_at: read_at });
        Clock { longest_gap, state, polled_at_nanos: AtomicU64::new(0) }
    }

    pub fn now(&self) -> Duration {
        self.read().now
    }

    pub fn read(&self) -> ClockReading {
        self.advance(&mut self.state.lock())
    }

    /// Notes that the member attends to its links now, and should do so again within `period`. Returns the time.
    pub fn attend(&self, period: Duration) -> Duration {
        let mut state = self.state.lock();
        let now = self.advance(&mut state).now;
        state.poll_due_at = state.read_at + period;
        now
    }

    fn advance(&self, state: &mut ClockState) -> ClockReading {
        let before = std::mem::replace(&mut state.read_at, Instant::now());
        state.reading.now += (state.read_at - before).min(self.longest_gap);
        state.reading.standstill += (state.read_at - before).saturating_sub(self.longest_gap);
        state.reading.absence += state.read_at.saturating_duration_since(state.poll_due_at.max(before));
        state.reading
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
