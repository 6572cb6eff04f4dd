//! Exponential backoff for work with storage, which is tried until it succeeds or the attempt ends.

use std::time::Duration;

/// An outage shorter than this is not worth showing as a pause.
const TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// Pauses between tries grow to a second, or to this much for each member, so that a cluster of any size
/// asks a failing store about as often.
const LONGEST_PAUSE_A_MEMBER: Duration = Duration::from_millis(4);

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
}

impl Retry {
    pub(crate) fn new(now: Duration, need: Need, members: u32) -> Retry {
        let longest_pause = Duration::from_secs(1).max(LONGEST_PAUSE_A_MEMBER * members);
        Retry { need, began: now, pause: FIRST_PAUSE, longest_pause, is_shown: false }
    }

    /// Whether the outage has lasted long enough to be reported.
    pub fn is_shown(&self) -> bool {
        self.is_shown
    }

    /// Returns the pause before the next try.
    pub(crate) fn fail(&mut self, now: Duration) -> Duration {
        self.is_shown = now - self.began > TIMEOUT;
        let longer = (self.pause * 2).min(self.longest_pause);
        std::mem::replace(&mut self.pause, longer)
    }
}
