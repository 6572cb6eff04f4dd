//! Gets a paused job's newest checkpoint from its surviving members into the store, before it gives their workers up.
//!
//! The members report what they hold, the leader names the newest checkpoint of which they have every partition, and each
//! saves all that it has of that. Their reports repeat the files, so a new leader loses none of the work.
//!
//! The checkpoint is logged under the paused attempt's number, whichever attempt took it. The sweeper of this leader or
//! of an earlier one may still be deleting the folder of an older attempt's.
//!
//! Invariant: the job gives up a checkpoint that it could save only after no member has got on with that for a long time, and
//! those that are stuck have handed their states to any that are not. Each worker is the cause of one such hand-over at most,
//! which is tried a few times if it is interrupted.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{
    Attempt, Checkpoint, CheckpointId, HeldPart, Holdings, Incarnation, Rank, Salvage, Work,
};

use super::{cover, hold_all};
use crate::Tick;
use crate::io::Io;
use crate::job::{Context, LiveAttempt};
use crate::ledger::JobRecord;

/// An older job waits so many failure timeouts for members that cannot save. It waits for those that can as long as they take.
const STUCK_TIMEOUTS: u32 = 24;

/// A hand-over from a member that cannot save is tried this often, if it ends before the owners have got the states.
const MOST_HAND_OVERS: usize = 3;

#[derive(Default)]
pub(crate) struct Salvager {
    stuck_since: Option<Tick>,
    /// The workers that have been waited for in vain since the job last computed, each with the attempts in which that has called for a hand-over.
    unable: BTreeMap<Incarnation, BTreeSet<Attempt>>,
}

impl Salvager {
    /// For a job that computes again.
    pub fn forget(&mut self) {
        self.unable.clear();
    }

    /// Gives the workers that cannot save, if this attempt calls for a hand-over from any of them and still has a checkpoint to save.
    pub fn newly_unable(&self, record: &JobRecord, attempt: &LiveAttempt) -> Option<BTreeSet<Incarnation>> {
        let is_called_for = self.unable.values().any(|it| it.contains(&attempt.plan().attempt));
        let is_unsaved =
            || newest_held(record, attempt, |_| true).is_some() && salvaged(record, attempt).is_none();
        (is_called_for && is_unsaved()).then(|| self.unable.keys().copied().collect())
    }

    /// For a step in which nobody waits for the job's workers. What the members have been ordered to do, they finish.
    pub fn rest(&mut self) {
        self.stuck_since = None;
    }

    /// Orders what comes next, and returns whether the job is to keep its workers for that.
    pub fn step(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &mut LiveAttempt,
        context: &Context,
    ) -> bool {
        let timeout = context.config.failure_timeout;
        let is_able = |rank| is_able(rank, attempt, context);
        let have_all_answered = have_all_answered(attempt, context);
        let wanted = newest_held(record, attempt, is_able).filter(|_| have_all_answered);
        let gets_on = |(rank, Work { progress, .. }): (Rank, &Work)| {
            is_able(rank)
                && progress.wants_permit
                && progress.cannot_save.is_none()
                && progress.unanswered.is_none()
                && progress.store_silence <= timeout
        };
        let is_uploading = attempt.reports().any(gets_on);
        // While the store takes no writes at all, the older job could not resume either.
        if !context.store_takes_writes || (wanted.is_some() && is_uploading) {
            self.rest();
        }
        // A member that has fallen silent since it answered may yet come back.
        let has_executor = |rank| attempt.work(rank).is_some_and(|work| !work.has_lost_executor);
        let has_unsaved = newest_held(record, attempt, has_executor).or(wanted).is_some();
        // Even an upload that has become needless holds a permit, which must not pass on while it runs.
        let is_pending = !have_all_answered || has_unsaved || is_uploading;
        let is_overdue = is_pending
            && io.has_reached(*self.stuck_since.get_or_insert(io.now()) + STUCK_TIMEOUTS * timeout);
        let is_stuck = |&(rank, part): &(Rank, &HeldPart)| {
            is_overdue && Some(part.id) == wanted && part.file.is_none() && is_able(rank)
        };
        for (rank, _) in parts(attempt).filter(is_stuck) {
            let attempts = self.unable.entry(attempt.worker(rank).incarnation).or_default();
            let was_interrupted = attempt.is_donor(rank) && !attempt.has_gathered();
            if attempts.is_empty() || (was_interrupted && attempts.len() < MOST_HAND_OVERS) {
                attempts.insert(attempt.plan().attempt);
            }
        }
        attempt.order_salvage(wanted.map_or(Salvage::Report, Salvage::Save));
        is_pending && !is_overdue
    }
}

/// Whether the members have a checkpoint to save that they would not have without those that are going, once all have answered.
pub(super) fn depends_on(
    record: &JobRecord,
    attempt: &LiveAttempt,
    context: &Context,
    is_going: impl Fn(Rank) -> bool,
) -> Option<bool> {
    let is_able = |rank| is_able(rank, attempt, context);
    have_all_answered(attempt, context).then(|| {
        newest_held(record, attempt, is_able)
            > newest_held(record, attempt, |rank| is_able(rank) && !is_going(rank))
    })
}

/// Asks the members what they hold. It is true once they have answered, if a salvage would not take the job beyond `superstep`.
pub(crate) fn holds_none_beyond(
    superstep: u64,
    record: &JobRecord,
    attempt: &mut LiveAttempt,
    context: &Context,
) -> bool {
    if !attempt.has_begun_salvage() {
        attempt.order_salvage(Salvage::Report);
    }
    // The last checkpoint is named for the superstep that would follow the last.
    let limit = superstep + u64::from(attempt.furthest().and_then(|it| it.last_superstep) == Some(superstep));
    let newest = newest_held(record, attempt, |rank| is_able(rank, attempt, context));
    have_all_answered(attempt, context) && newest.is_none_or(|id| id.superstep <= limit)
}

fn is_able(rank: Rank, attempt: &LiveAttempt, context: &Context) -> bool {
    !attempt.is_lost(rank, context.membership)
        && attempt.work(rank).is_none_or(|work| !work.has_lost_executor)
}

fn have_all_answered(attempt: &LiveAttempt, context: &Context) -> bool {
    let has_answered = |rank| attempt.progress(rank).is_some_and(|it| it.holdings.is_some());
    attempt.ranks().all(|rank| has_answered(rank) || !is_able(rank, attempt, context))
}

/// Gives the checkpoint to log, once the files that the members have saved hold all of one that is ahead of the store's.
pub(super) fn salvaged(record: &JobRecord, attempt: &LiveAttempt) -> Option<Checkpoint> {
    let files_of = |id| {
        let files =
            parts(attempt).filter(move |(_, part)| part.id == id).filter_map(|(_, it)| it.file.as_ref());
        files.filter(|file| !attempt.has_lost(file))
    };
    let ids = BTreeSet::from_iter(parts(attempt).map(|(_, part)| part.id));
    let is_whole = |&id: &CheckpointId| hold_all(attempt.plan().owners.len(), files_of(id));
    let id = ids.into_iter().filter(|&id| is_ahead(record, id)).rfind(is_whole)?;
    Some(Checkpoint {
        id: CheckpointId { attempt: attempt.plan().attempt, ..id },
        files: files_of(id).cloned().collect(),
    })
}

/// Gives the newest checkpoint that is ahead of the store's, and of which each partition is saved or is with a member that `counts`.
fn newest_held(
    record: &JobRecord,
    attempt: &LiveAttempt,
    counts: impl Fn(Rank) -> bool,
) -> Option<CheckpointId> {
    // The members that took part in the latest agreement have dropped the checkpoints that it abandoned.
    let latest = holdings(attempt).map(|(_, it)| it.agreed_in).max()?;
    let current = holdings(attempt).filter(|(_, it)| it.agreed_in == latest).flat_map(|(_, it)| &it.parts);
    let is_whole = |&id: &CheckpointId| {
        let usable = parts(attempt).filter(|(rank, part)| {
            part.id == id && part.file.as_ref().map_or_else(|| counts(*rank), |file| !attempt.has_lost(file))
        });
        cover(attempt.plan().owners.len(), usable.flat_map(|(_, part)| &part.partitions))
    };
    let fits = |&id: &CheckpointId| holdings(attempt).all(|(_, it)| it.misfit != Some(id));
    let ids = BTreeSet::from_iter(current.map(|part| part.id));
    ids.into_iter().filter(|&id| is_ahead(record, id)).filter(fits).rfind(is_whole)
}

fn is_ahead(record: &JobRecord, id: CheckpointId) -> bool {
    record.newest_checkpoint().is_none_or(|stored| id > stored && id.superstep > stored.superstep)
}

fn holdings(attempt: &LiveAttempt) -> impl Iterator<Item = (Rank, &Holdings)> {
    attempt.reports().filter_map(|(rank, work)| Some((rank, work.progress.holdings.as_deref()?)))
}

fn parts(attempt: &LiveAttempt) -> impl Iterator<Item = (Rank, &HeldPart)> {
    holdings(attempt).flat_map(|(rank, it)| it.parts.iter().map(move |part| (rank, part)))
}
