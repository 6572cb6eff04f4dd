//! Reports a step of a checkup that takes far too long.
//!
//! The mesh notices only a link that is silent, and would wait for ever on one that trickles. The step is
//! left to go on, so that this member's links stay alive and its neighbours do not accuse it.
//!
//! At the checkup's time limit the watchdog abandons the mesh. The coordinator has normally ended the job by then,
//! but if it hangs, the members must not go on loading the network.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_engine::Result;
use lockstep_protocol::FailureReason;

use crate::member::Assignment;
use crate::threads::unstarted;

/// What any step may take beyond its allowance.
const SLACK_TIMEOUTS: u32 = 3;

/// A step, and how long it may take before the slack is added.
type Expectation = Option<(&'static str, Duration)>;

pub struct Watchdog(Sender<Expectation>);

impl Watchdog {
    pub fn over<T>(
        assignment: &Assignment,
        failure_timeout: Duration,
        time_limit: Duration,
        work: impl FnOnce(&Watchdog) -> Result<T>,
    ) -> Result<T> {
        let (sender, expectations) = mpsc::channel::<Expectation>();
        let watch = move || {
            let (began, mut expected): (_, Expectation) = (Instant::now(), None);
            while let Some(left) = time_limit.checked_sub(began.elapsed()) {
                let due = expected
                    .map(|(step, allowance)| (step, allowance + SLACK_TIMEOUTS * failure_timeout))
                    .filter(|&(_, timeout)| timeout < left);
                match (expectations.recv_timeout(due.map_or(left, |(_, timeout)| timeout)), due) {
                    (Ok(next), _) => expected = next,
                    (Err(RecvTimeoutError::Disconnected), _) => return,
                    (Err(RecvTimeoutError::Timeout), None) => break,
                    (Err(RecvTimeoutError::Timeout), Some((step, timeout))) => {
                        let overdue = FailureReason::Fatal(format!("{step} took more than {timeout:.0?}"));
                        assignment.announce(|progress| _ = progress.failure.get_or_insert(overdue));
                        expected = None;
                    }
                }
            }
            assignment.mesh.abandon();
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, watch).map_err(unstarted)?;
            work(&Watchdog(sender))
        })
    }

    /// Ends the step before.
    pub fn expect(&self, step: &'static str, allowance: Duration) {
        let _is_past_the_time_limit = self.0.send(Some((step, allowance)));
    }

    /// Ends the step before, and leaves what follows to the time limit alone.
    pub fn expect_nothing(&self) {
        let _is_past_the_time_limit = self.0.send(None);
    }
}
