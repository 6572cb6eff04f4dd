//! Finds members that cannot reach the store, when the fault is their own.
//!
//! A store that is slow for everybody leaves some member without an answer several times in a row, the sooner the more
//! members there are. It shows in the others too, whose silences begin and end. While it does, nobody is accused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Incarnation, Phase, Progress, Rank};

use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::JobRecord;

const SILENCE_TIMEOUTS: u32 = 3;

/// The store is erratic if one member in so many has had a silence that ended within so many failure timeouts.
const MEMBERS_FOR_EACH_WITNESS: usize = 8;
const ERRATIC_TIMEOUTS: u32 = 12;

#[derive(Default)]
pub(super) struct StoreSilence {
    /// When the store last answered too few workers for the job.
    was_scarce_at: Tick,
    /// The members that have missed an answer, and have had none since.
    silent: BTreeSet<Incarnation>,
    /// When the store answered each such member after all, unless that was the end of an outage.
    answered_at: BTreeMap<Incarnation, Tick>,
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
        let silent = BTreeSet::from_iter(silent_for(timeout).map(|rank| attempt.worker(rank).incarnation));
        // When an outage ends, some learn of it before others.
        let limit = timeout * SILENCE_TIMEOUTS;
        let has_served_others = context.store_contact.min(now - self.was_scarce_at) > limit;
        let answered = self.silent.difference(&silent).filter(|_| has_served_others);
        self.answered_at.extend(answered.map(|&worker| (worker, now)));
        self.answered_at.retain(|&worker, at| {
            now - *at <= timeout * ERRATIC_TIMEOUTS && attempt.rank_of(worker).is_some()
        });
        self.silent = silent;
        let is_alone = |rank: &Rank| {
            let own = usize::from(self.answered_at.contains_key(&attempt.worker(*rank).incarnation));
            (self.answered_at.len() - own) * MEMBERS_FOR_EACH_WITNESS < attempt.members().len()
        };
        silent_for(limit).filter(|_| has_served_others).filter(is_alone).collect()
    }
}
