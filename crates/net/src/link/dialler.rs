//! Decides when one end of a link dials, and which of several connections carries the link.
//!
//! Each connection has a number, which its caller chooses. Both ends keep the connection with the highest number, so
//! they agree even if both dial at once, or a call is answered late.

use std::time::Duration;

use lockstep_protocol::Rank;

use super::Timers;

pub struct Dialler {
    dials_first: bool,
    /// The highest number that either end is known to have given a connection.
    last_number: u64,
    present_number: Option<u64>,
    /// While the connection is in doubt, when to dial next and how long to pause after that.
    redial: Option<(Duration, Duration)>,
}

impl Dialler {
    pub fn new(own: Rank, peer: Rank) -> Dialler {
        // Each member dials about half of its neighbours, so that none has all the work.
        let dials_first = (own < peer) == (own.0 ^ peer.0).count_ones().is_multiple_of(2);
        Dialler { dials_first, last_number: 0, present_number: None, redial: None }
    }

    /// Returns whether this is the end that makes the first connection, and is the first to try to replace one.
    pub fn dials_first(&self) -> bool {
        self.dials_first
    }

    /// Returns a number for a connection that this end is about to dial. The two ends never choose the same one.
    pub fn next_number(&mut self) -> u64 {
        let step = 1 + u64::from((self.last_number % 2 == 1) == self.dials_first);
        self.last_number = self.last_number.saturating_add(step);
        self.last_number
    }

    /// Notes the number of a call from the peer, and returns whether that connection would replace the present one.
    pub fn would_accept(&mut self, number: u64) -> bool {
        self.last_number = self.last_number.max(number);
        self.present_number < Some(number)
    }

    /// Notes that the connection with this number now carries the link. [`Self::would_accept`] must allow that.
    pub fn install(&mut self, number: u64) {
        (self.present_number, self.redial) = (Some(number), None);
    }

    /// Calls `dial` if it is time to try to replace the connection. That returns false if it cannot dial now.
    pub fn tick(&mut self, now: Duration, timers: Timers, is_in_doubt: bool, dial: impl FnOnce() -> bool) {
        if !is_in_doubt {
            return self.redial = None;
        }
        let head_start = if self.dials_first { Duration::ZERO } else { timers.stall_timeout() / 2 };
        let (at, pause) = *self.redial.get_or_insert((now + head_start, timers.stall_timeout()));
        if now >= at && dial() {
            self.redial = Some((now + pause, (pause * 2).min(timers.failure_timeout / 5)));
        }
    }
}
