//! Exponential backoff for work with storage, which is tried until it succeeds or the attempt ends.

use std::time::Duration;

/// An outage shorter than this is not worth showing as a pause.
const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Pauses between tries grow to a second, or to this much for each member, so that a cluster of any size
/// asks a store in trouble about as often.
const LONGEST_PAUSE_A_MEMBER: Duration = Duration::from_millis(4);
/// After so many tries have written for a while and then failed, the store may well have room for only a part of the file.
const MOST_FALSE_STARTS: u32 = 8;

/// Whether the job can go on while something is retried.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Essential,
    Background,
}

/// One piece of work with storage, from [`crate::Member::begin_retry`] to [`crate::Member::end_retry`].
pub struct Retry {
    pub(crate) need: Need,
    began: Duration,
    pause: Duration,
    longest_pause: Duration,
    is_shown: bool,
    /// When the current try began to write, and how many bytes it has written.
    headway: Option<(Duration, u64)>,
    /// The most that a try has written before it failed.
    furthest_bytes: u64,
    false_starts: u32,
}

impl Retry {
    pub(crate) fn new(now: Duration, need: Need, members: u32) -> Retry {
        let longest_pause = Duration::from_secs(1).max(LONGEST_PAUSE_A_MEMBER * members);
        Retry {
            need,
            began: now,
            pause: FIRST_PAUSE,
            longest_pause,
            is_shown: false,
            headway: None,
            furthest_bytes: 0,
            false_starts: 0,
        }
    }

    /// Whether the outage has lasted long enough to be reported.
    pub fn is_shown(&self) -> bool {
        self.is_shown
    }

    /// Returns whether the current try shows that the outage is over. It must have written for a while, and after many
    /// false starts it must also be further than any of them came.
    pub(crate) fn advance(&mut self, now: Duration, bytes: u64) -> bool {
        let since = self.headway.map_or(now, |(since, _)| since);
        self.headway = Some((since, bytes));
        now - since > PATIENCE && (self.false_starts < MOST_FALSE_STARTS || bytes > self.furthest_bytes)
    }

    pub(crate) fn hide(&mut self) {
        self.is_shown = false;
    }

    /// Returns the pause before the next try.
    pub(crate) fn fail(&mut self, now: Duration) -> Duration {
        if let Some((since, bytes)) = self.headway.take() {
            self.furthest_bytes = self.furthest_bytes.max(bytes);
            self.false_starts += u32::from(!self.is_shown && now - since > PATIENCE);
        }
        self.is_shown = now - self.began > PATIENCE;
        let longer = (self.pause * 2).min(self.longest_pause);
        std::mem::replace(&mut self.pause, longer)
    }
}
