//! Outlasts each short outage of a backup, however many there are.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Tries calls again, and tells the user why.
pub struct Patience<'a> {
    longest_outage: Duration,
    warn: &'a (dyn Fn(&str) + Sync),
    warned_at: Mutex<Option<Instant>>,
}

impl<'a> Patience<'a> {
    /// An outage or a full disk may last `longest_outage`.
    pub fn new(longest_outage: Duration, warn: &'a (dyn Fn(&str) + Sync)) -> Patience<'a> {
        Patience { longest_outage, warn, warned_at: Mutex::default() }
    }

    /// Repeats a call until it has met no outage.
    pub fn bear<T>(&self, mut call: impl FnMut() -> Result<T>) -> Result<T> {
        self.bear_long(|_| call())
    }

    /// The call counts its progress in its argument. An outage is a new one if the call has come further than ever before it.
    pub(super) fn bear_long<T>(&self, mut call: impl FnMut(&mut u64) -> Result<T>) -> Result<T> {
        let mut outage: Option<(Instant, u64)> = None;
        loop {
            let mut progress = 0;
            let why = match call(&mut progress) {
                Err(Error::Unavailable(why)) => why,
                outcome => return outcome,
            };
            outage.take_if(|(_, furthest)| progress > *furthest);
            if outage.get_or_insert((Instant::now(), progress)).0.elapsed() >= self.longest_outage {
                return Err(Error::Unavailable(why));
            }
            // Many threads meet the same outage.
            let mut warned_at = self.warned_at.lock();
            if warned_at.is_none_or(|time| time.elapsed() >= RETRY_DELAY) {
                *warned_at = Some(Instant::now());
                (self.warn)(&format!("{why}; trying again"));
            }
            drop(warned_at);
            thread::sleep(RETRY_DELAY.min(self.longest_outage));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_outage_without_progress_ends_a_call() {
        let patience = Patience::new(Duration::from_millis(200), &|_| ());
        for (step, is_borne) in [(1, true), (0, false)] {
            let mut tries = 0;
            let outcome = patience.bear_long(|progress| {
                (tries, *progress) = (tries + 1, tries * step);
                if tries > 3 { Ok(()) } else { Err(Error::unavailable("502")) }
            });
            assert_eq!(outcome.is_ok(), is_borne);
        }
    }
}
