//! Finds members that cannot reach the store, when the fault is their own.
//!
//! A store that is slow for everybody leaves some member without an answer several times in a row, the sooner the more
//! members there are. It shows in the others too, whose silences begin and end. While it does, nobody is accused.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Incarnation, Phase};

use super::case::{Case, MEMBERS_FOR_EACH_SUSPECT, memory};
use super::table::{Cause, Finding};
use crate::Tick;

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
    /// Finds since when the store has been silent to a member while it answered us, and enough others to go on without it.
    /// Short of that the member may as well compute on.
    pub fn examine(&mut self, case @ &Case { record, attempt, context, .. }: &Case) -> Vec<Finding> {
        let now = context.io.now();
        let busy = attempt.reports().filter(|(_, work)| work.progress.phase != Phase::Finished);
        let mut silences = Vec::from_iter(busy.map(|(rank, work)| (rank, work.progress.store_silence)));
        silences.retain(|&(_, lasted)| lasted > context.config.failure_timeout);
        let spares = context.free.iter().filter(|worker| worker.build == record.started().build).count();
        if attempt.members().len() - silences.len() + spares < record.started().min_workers as usize {
            self.was_scarce_at = now;
        }
        // When an outage ends, some learn of it before others.
        let served_since = self.was_scarce_at.max(now.before(context.store_contact));
        let silent = BTreeSet::from_iter(silences.iter().map(|&(rank, _)| attempt.worker(rank).incarnation));
        let answered =
            self.silent.difference(&silent).filter(|_| Cause::StoreSilence.is_overdue(served_since, case));
        self.answered_at.extend(answered.map(|&worker| (worker, now)));
        self.answered_at
            .retain(|&worker, at| now - *at <= memory(context) && attempt.rank_of(worker).is_some());
        self.silent = silent;
        silences.retain(|&(rank, _)| {
            let own = usize::from(self.answered_at.contains_key(&attempt.worker(rank).incarnation));
            (self.answered_at.len() - own) * MEMBERS_FOR_EACH_SUSPECT < attempt.members().len()
        });
        let finding = |(rank, lasted)| Finding {
            since: served_since.max(now.before(lasted)),
            ..Cause::StoreSilence.of(rank, "is unfit: it cannot reach the store")
        };
        silences.into_iter().map(finding).collect()
    }
}
