//! How many uploads a leader completes at once.
//!
//! More than the store can take only queue there, and the log and the beacons then wait behind them. Workers take that for a
//! leader in trouble, and all search the same store for another. So the window follows the delay, as TCP Vegas's does. It grows
//! while a completion takes little longer than the quickest has, and shrinks otherwise.

use std::time::Duration;

use super::retry::MOST_COPIES_AT_ONCE;

const LEAST: usize = 16;
const FIRST: usize = 64;

/// A completion is six requests, so a queue that delays it by less than this holds no other request up for long.
const HARMLESS_DELAY: Duration = Duration::from_millis(600);

pub(super) struct Window {
    size: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: FIRST, quickest: Duration::MAX }
    }
}

impl Window {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn handle_completion(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let has_queued = took > self.quickest + HARMLESS_DELAY.max(self.quickest);
        self.size = if has_queued { self.size - 1 } else { self.size + 1 }.clamp(LEAST, MOST_COPIES_AT_ONCE);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Completes 800 uploads on a store that begins so many a second, each of which then takes `latency` seconds. Returns the
    /// seconds in all, and those of the slowest.
    fn publish(per_second: f64, latency: f64) -> (f64, f64) {
        let (mut window, mut in_flight, mut waiting) = (Window::default(), VecDeque::new(), 800);
        let (mut now, mut free_at, mut slowest) = (0.0, 0.0_f64, 0.0_f64);
        loop {
            while waiting > 0 && in_flight.len() < window.size() {
                (free_at, waiting) = (free_at.max(now) + 1.0 / per_second, waiting - 1);
                in_flight.push_back((now, free_at + latency));
            }
            let Some((sent, answered)) = in_flight.pop_front() else { return (now, slowest) };
            (now, slowest) = (answered, slowest.max(answered - sent));
            window.handle_completion(Duration::from_secs_f64(answered - sent));
        }
    }

    #[test]
    fn a_slow_store_is_kept_busy_with_a_short_queue_and_a_distant_one_gets_the_whole_window() {
        // With 256 at once, the slowest would take 8.5 s.
        let (seconds, slowest) = publish(30.0, 0.5);
        assert!(seconds < 800.0 / 30.0 + 1.0 && slowest < 3.5, "{seconds} {slowest}");
        let (seconds, _) = publish(10_000.0, 1.0);
        assert!(seconds < 5.5, "{seconds}");
    }
}
