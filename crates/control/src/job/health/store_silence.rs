//! Finds members that cannot reach the store, when the fault is their own.

use std::time::Duration;

use lockstep_protocol::{Phase, Progress, Rank};

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::JobRecord;

const SILENCE_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct StoreSilence {
    /// When the store last answered too few workers for the job.
    was_scarce_at: Tick,
}

impl StoreSilence {
    /// The members to which the store has long been silent, while it answered us and enough others to go
    /// on without them. Short of that they may as well compute on.
    pub fn cut_off(
        &mut self,
        now: Tick,
        record: &JobRecord,
        attempt: &LiveAttempt,
        context: &Context,
    ) -> Vec<Rank> {
        let timeout = context.config.failure_timeout;
        let silent_for = |least: Duration| {
            let is_silent = move |it: &Progress| it.phase != Phase::Finished && it.store_silence > least;
            attempt.reports().filter(move |(_, work)| is_silent(&work.progress)).map(|(rank, _)| rank)
        };
        let spares = context.free.iter().filter(|worker| worker.build == record.started().build).count();
        let others = attempt.members().len() - silent_for(timeout).count() + spares;
        if others < record.started().min_workers as usize {
            self.was_scarce_at = now;
        }
        // When an outage ends, some learn of it before others.
        let limit = timeout * SILENCE_TIMEOUTS;
        let has_served_others = context.store_contact.min(now - self.was_scarce_at) > limit;
        silent_for(limit).filter(|_| has_served_others).collect()
    }
}
