//! Reports a step of a checkup that takes far too long.
//!
//! The mesh notices only a link that is silent, and would wait for ever on one that trickles. The step is
//! left to go on, so that this member's links stay alive and its neighbours do not accuse it.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use lockstep_protocol::Trouble;

use crate::member::Assignment;

/// What any step may take beyond its allowance.
const SLACK_TIMEOUTS: u32 = 3;

pub struct Watchdog(Sender<(&'static str, Duration)>);

impl Watchdog {
    pub fn over<T>(
        assignment: &Assignment,
        failure_timeout: Duration,
        work: impl FnOnce(&Watchdog) -> T,
    ) -> T {
        let (sender, steps) = mpsc::channel::<(&str, Duration)>();
        let watch = move || {
            let mut next = steps.recv().ok();
            while let Some((step, allowance)) = next {
                let patience = allowance + SLACK_TIMEOUTS * failure_timeout;
                let news = steps.recv_timeout(patience);
                if news == Err(RecvTimeoutError::Timeout) {
                    let overdue = Trouble::Fatal(format!("{step} took more than {patience:.0?}"));
                    assignment.announce(|progress| progress.trouble = Some(overdue));
                }
                next = news.ok();
            }
        };
        thread::scope(|scope| {
            scope.spawn(watch);
            work(&Watchdog(sender))
        })
    }

    /// Ends the step before.
    pub fn expect(&self, step: &'static str, allowance: Duration) {
        let _has_reported_already = self.0.send((step, allowance));
    }
}
