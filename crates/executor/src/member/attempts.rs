//! The computing thread's loop over a job's attempts.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use lockstep_engine::Error;
use lockstep_protocol::FailureReason;

use super::{Assignment, ControlChannel, Event, log_context};

impl ControlChannel {
    /// Calls `run` for each attempt, and reports how it failed, if it did.
    pub fn run_attempts(self: &Arc<Self>, mut run: impl FnMut(&Arc<Assignment>) -> Result<(), Error>) -> ! {
        let next = || Arc::new(Assignment::among(self.next_attempt(), self.clone()));
        // An assignment lasts until the next one begins, since other threads reach it through weak references.
        let mut assignment = next();
        loop {
            self.run_attempt(&assignment, &mut run);
            assignment = next();
        }
    }

    fn run_attempt(
        &self,
        assignment: &Arc<Assignment>,
        run: impl FnOnce(&Arc<Assignment>) -> Result<(), Error>,
    ) {
        log_context::enter_attempt(&assignment.plan);
        let panicked = |panic: Box<_>| Err(Error::unwound(&self.place(), &*panic));
        let outcome = catch_unwind(AssertUnwindSafe(|| run(assignment))).unwrap_or_else(panicked);
        assignment.turn_to(None);
        let failure = match outcome {
            Ok(()) | Err(Error::Interrupted) => return,
            Err(Error::FailureReason(failure)) if !self.heeds_fstab => failure,
            Err(Error::FailureReason(failure)) => crate::storage::failure::unless_disk_is_missing(failure),
            Err(Error::WrongGraph(why)) => FailureReason::Broken(why),
            Err(Error::Unavailable(why)) => FailureReason::Broken(why.into()),
        };
        tracing::debug!(?failure, "gave the attempt up");
        assignment.tell(Event::GaveUp(failure));
    }
}
