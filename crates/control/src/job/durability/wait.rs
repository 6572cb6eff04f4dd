//! The rule by which a job gives up work without evidence of its loss: it first waits for as long as that work took.
//!
//! Only time in which the job could have gone on counts, and only while the store answers, since workers find their leader
//! through the store. The waits of a recovery are logged as they grow, so that the next leader carries them on.

use std::time::Duration;

use crate::Tick;
use crate::job::context::Context;
use crate::ledger::Waited;

#[derive(Default)]
pub(in crate::job) struct Wait {
    waited: Duration,
    counted_to: Option<Tick>,
    /// The part that earlier leaders have waited.
    inherited: Duration,
}

impl Wait {
    /// Returns whether a job still holds on to work that would take so long to redo.
    pub fn is_worth(&self, stake: Duration, Context { io, .. }: &Context) -> bool {
        !io.has_reached(io.now() + stake.saturating_sub(self.waited))
    }

    /// Begins a step. The time since the last one counts if the job `has_waited` in it.
    pub fn advance(&mut self, has_waited: bool, context: &Context) {
        let now = context.io.now();
        let before = self.counted_to.replace(now).unwrap_or(now);
        if has_waited && !context.is_in_doubt && context.log_obstacle.is_none() {
            self.waited += now - before;
        }
    }

    fn inherit(logged_ms: u64) -> Wait {
        let waited = Duration::from_millis(logged_ms);
        Wait { waited, inherited: waited, counted_to: None }
    }

    /// The log may lag a little, but must not have a wait that has ended.
    fn is_logged_as(&self, logged_ms: u64, context: &Context) -> bool {
        let logged = Duration::from_millis(logged_ms);
        (logged..=logged + most_unlogged(logged.saturating_sub(self.inherited), context))
            .contains(&self.waited)
    }
}

/// The waits of one change of attempt, and of those that follow because the checkpoint could not be read.
#[derive(Default)]
pub(super) struct RecoveryWaits {
    pub holders: Wait,
    pub build: Wait,
    pub stored_file: Wait,
}

impl RecoveryWaits {
    pub fn inherit(logged: Waited) -> RecoveryWaits {
        let [holders, build, stored_file] =
            [logged.holders_ms, logged.build_ms, logged.stored_file_ms].map(Wait::inherit);
        RecoveryWaits { holders, build, stored_file }
    }

    /// Returns what is to take the place of the `logged`, if anything.
    pub fn news(&self, logged: Waited, context: &Context) -> Option<Waited> {
        let waits = [
            (&self.holders, logged.holders_ms),
            (&self.build, logged.build_ms),
            (&self.stored_file, logged.stored_file_ms),
        ];
        let [holders_ms, build_ms, stored_file_ms] = waits.map(|(it, _)| it.waited.as_millis() as u64);
        let is_due = waits.iter().any(|&(it, logged_ms)| !it.is_logged_as(logged_ms, context));
        is_due.then_some(Waited { holders_ms, build_ms, stored_file_ms, ..logged })
    }
}

/// Returns how much time may follow the `logged` before the log hears of it. Hours thus take a few dozen entries.
pub(super) fn most_unlogged(logged: Duration, context: &Context) -> Duration {
    (logged / 4).max(context.config.failure_timeout)
}
