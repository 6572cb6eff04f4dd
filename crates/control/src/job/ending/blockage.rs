//! A job that has its answer but cannot write it gives up its workers, so that one full disk stops no other job.
//!
//! It first waits for as long as the work took that no safe checkpoint holds, which is no time once the last one is complete.
//! Its next attempt resumes from that. Only a try can show whether the output is mended, so the job tries again from time to
//! time. It pauses a running job for that ever more rarely, so that job gets on however long it takes to load.

use std::time::Duration;

use crate::Tick;
use crate::io::Io;
use crate::job::context::Context;
use crate::job::durability::Wait;
use crate::scheduler::Preemption;

/// How long a job keeps its workers from other jobs while its output holds it up.
pub(super) const YIELD_TIMEOUT: Duration = Duration::from_secs(60);

/// For this long afterwards, the job lets all others go first.
const BACKOFF: Duration = YIELD_TIMEOUT.saturating_mul(4);

#[derive(Default)]
pub(in crate::job) struct Blockage {
    /// What stood in the way of the output in the last step.
    obstacle: Option<String>,
    wait: Wait,
    /// When the present attempt was given up, and when the first one was.
    given_up_at: Option<Tick>,
    first_given_up_at: Option<Tick>,
    reason: Option<String>,
}

impl Blockage {
    pub fn begin_attempt(&mut self) {
        *self = Blockage { first_given_up_at: self.first_given_up_at, ..Blockage::default() };
    }

    /// Ends a step, in which a job that is past its last superstep may have met an `obstacle`.
    pub fn observe(&mut self, obstacle: Option<&String>, context: &Context) {
        self.wait.advance(self.obstacle.is_some(), context);
        self.obstacle = obstacle.cloned();
    }

    /// Returns why the attempt must end, in every step from the one that gives it up. `stake` gives the time that it would take
    /// to redo the unsafe work.
    pub fn give_up(&mut self, stake: impl FnOnce() -> Duration, context: &Context) -> Option<String> {
        if let Some(obstacle) =
            self.obstacle.as_ref().filter(|_| !self.is_given_up() && is_in_the_way(context))
            && !self.wait.is_worth(YIELD_TIMEOUT + stake(), context)
        {
            self.reason = Some(format!("the job cannot finish its output: {obstacle}"));
            self.given_up_at = Some(context.io.now());
            self.first_given_up_at = self.first_given_up_at.or(self.given_up_at);
        }
        self.reason.clone()
    }

    pub fn is_given_up(&self) -> bool {
        self.given_up_at.is_some()
    }

    /// Whether the job must leave the workers to others for now.
    pub fn must_back_off(&self, context: &Context) -> bool {
        self.given_up_at.is_some_and(|at| is_in_the_way(context) && !context.io.has_reached(at + BACKOFF))
    }

    /// Whether the job may pause a running one for its next try. The time between such tries doubles.
    pub fn may_preempt(&self, io: &Io) -> bool {
        let times = self.first_given_up_at.zip(self.given_up_at);
        times.is_none_or(|(first, last)| io.has_reached(last + BACKOFF.max(last - first)))
    }
}

pub(super) fn is_in_the_way(context: &Context) -> bool {
    context.queue_position.release != Preemption::No
}
