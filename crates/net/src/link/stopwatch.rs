//! Measures for how long one direction of a link has had bytes in transit, without the time that its peer was absent.
//!
//! A peer that is paused, or waits for a core, is as silent as one behind a stalled connection. Only its next segment
//! tells the two apart. So the time counts at once, which lets a connection that stalls for seconds be noticed
//! meanwhile, and is taken back if the peer then says that it was absent.

use std::time::Duration;

#[derive(Default)]
pub(super) struct Stopwatch {
    counted: Duration,
    /// The part of that which was counted since the peer's last segment.
    provisional: Duration,
    last_reading: Duration,
}

impl Stopwatch {
    pub fn count(&mut self, time: Duration) {
        self.counted += time;
        self.provisional += time;
    }

    /// Takes in a segment, which says that the peer was absent for this long since the one before.
    pub fn excuse(&mut self, absence: Duration) {
        self.counted -= std::mem::take(&mut self.provisional).min(absence);
    }

    /// Readings never decrease. Time that was read and then taken back is left out of later readings instead, so all
    /// of a peer's absences together add no more than the longest of them.
    pub fn read(&mut self) -> Duration {
        self.last_reading = self.last_reading.max(self.counted);
        self.last_reading
    }
}
