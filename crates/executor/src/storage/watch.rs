//! Notices a call to a folder or to scratch that does not return.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_store::calls::Calls;

/// A longer gap between two looks means that this process was stopped or starved, and does not count in full.
const LONGEST_GAP: Duration = Duration::from_millis(300);

pub struct Watch {
    calls: &'static Calls,
    timeout: Duration,
    /// The number of the oldest call at the last look, and for how long it had been the oldest.
    oldest: Option<(u64, Duration)>,
    looked_at: Instant,
}

impl Watch {
    pub fn new(calls: &'static Calls, timeout: Duration) -> Watch {
        Watch { calls, timeout, oldest: None, looked_at: Instant::now() }
    }

    /// Returns the place of a call that has outlasted the timeout. This is called several times a second.
    pub fn look(&mut self, now: Instant) -> Option<Arc<str>> {
        let gap = (now - std::mem::replace(&mut self.looked_at, now)).min(LONGEST_GAP);
        let (before, (number, place)) = (self.oldest.take(), self.calls.oldest()?);
        let lasted =
            before.filter(|&(it, _)| it == number).map_or(Duration::ZERO, |(_, lasted)| lasted + gap);
        self.oldest = Some((number, lasted));
        (lasted >= self.timeout).then_some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_named_once_it_has_lasted_but_not_for_a_pause_or_for_the_calls_before_it() {
        static CALLS: Calls = Calls::new();
        let (mut watch, mut now) = (Watch::new(&CALLS, Duration::from_secs(1)), Instant::now());
        let mut look_after = |millis| {
            now += Duration::from_millis(millis);
            watch.look(now)
        };
        for _ in 0..20 {
            let _call = CALLS.begin(&"/quick".into());
            assert_eq!([look_after(100), look_after(60_000)], [None, None]);
        }
        let call = CALLS.begin(&"/dead".into());
        assert_eq!((0..20).position(|_| look_after(100).as_deref() == Some("/dead")), Some(10));
        drop(call);
        assert_eq!(look_after(100), None);
    }
}
