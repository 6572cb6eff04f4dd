//! What has gone wrong since the job last advanced.
//!
//! Invariant: no cause is retried for ever unless the job advances in between.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::Attempt;

use super::blame::{Blame, LEAST_REFUSAL_SECONDS};
use super::case::Case;
use super::evidence::Evidence;
use super::table::{self, Cause};
use crate::job::placement::Exclusions;
use crate::ledger::Tally;

/// A job has stalled once its members' own failures have ended so many attempts without progress.
const STALLING_ATTEMPTS: u32 = 3;

/// Most losses are none of a job's doing. But one that has lost members in so many attempts without progress may be what kills them.
const DEADLY_ATTEMPTS: u32 = 12;

/// Bad memory can look like a bug of the program or a malformed line. A job that has worked this long tries once more.
const SECONDS_WORTH_A_SECOND_TRY: f64 = 60.0;

#[derive(Default)]
pub(in crate::job) struct Setbacks {
    /// The furthest superstep, and that of the furthest checkpoint, in any attempt.
    frontier: (Option<u64>, Option<u64>),
    /// The attempt in which the program or the input was first seen to go wrong, and the superstep, until the job has passed that.
    first_fatal: Option<(Attempt, Option<u64>)>,
    first_failed: Option<Attempt>,
    failed_attempts: u32,
    attempts_with_losses: u32,
    has_failed_to_rebuild: bool,
    /// Members compute on until an upload is refused, so refusals count from the last checkpoint in the store instead.
    blames: BTreeMap<Cause, Blame>,
    /// The seconds for which the job had computed when a member was last refused.
    computed_at_refusal: f64,
    /// The names of the members of the first attempt that this leader has seen.
    first_members: BTreeSet<String>,
}

impl Setbacks {
    /// Whether attempt after attempt has ended without progress, for the members' own failures.
    pub fn has_stalled(&self) -> bool {
        self.failed_attempts >= STALLING_ATTEMPTS
    }

    /// Whether attempt after attempt has ended without progress, for the loss of members.
    pub fn keeps_losing_members(&self) -> bool {
        self.attempts_with_losses >= DEADLY_ATTEMPTS
    }

    /// Returns whether the job has just advanced beyond its setbacks, which are then forgotten.
    pub(super) fn observe(&mut self, &Case { record, attempt, .. }: &Case, tally: &Tally) -> bool {
        if self.first_members.is_empty() {
            self.first_members = attempt.workers().map(|worker| worker.name.clone()).collect();
        }
        let reached = attempt.furthest().map(|progress| progress.superstep);
        let saved = record.newest_checkpoint();
        let frontier = (reached.max(self.frontier.0), saved.map(|id| id.superstep).max(self.frontier.1));
        self.first_fatal.take_if(|(_, superstep)| reached > *superstep);
        // A few more supersteps prove nothing, since it may be the saving of them that is refused.
        let has_passed = frontier != self.frontier
            && tally.status.seconds.compute >= self.computed_at_refusal + LEAST_REFUSAL_SECONDS;
        if has_passed || frontier.1 != self.frontier.1 {
            self.blames.remove(&Cause::Refusal);
        }
        // A report or an upload may end after its attempt has failed, but the work came before that failure.
        let follows_failure = |doer: Attempt| Some(doer) > self.first_failed;
        let has_computed = frontier.0 != self.frontier.0 && follows_failure(attempt.plan().attempt);
        let has_saved = frontier.1 != self.frontier.1 && saved.is_some_and(|id| follows_failure(id.attempt));
        self.frontier = frontier;
        if has_computed || has_saved {
            (self.first_failed, self.failed_attempts, self.attempts_with_losses) = Default::default();
            self.has_failed_to_rebuild = false;
            // A program may save a checkpoint on its way back to the superstep in which it crashes.
            self.blames.retain(|&it, _| it == Cause::Refusal || (it == Cause::Crash && !has_computed));
        }
        has_computed || has_saved
    }

    /// This is called when the program or the input is seen to go wrong.
    pub(super) fn deserves_second_try(
        &mut self,
        &Case { record, attempt, .. }: &Case,
        tally: &Tally,
    ) -> bool {
        let now = attempt.plan().attempt;
        tally.status.seconds.work() >= SECONDS_WORTH_A_SECOND_TRY
            && (tally.has_local_checkpoints || !record.checkpoints.is_empty())
            && self.first_fatal.get_or_insert((now, self.frontier.0)).0 == now
    }

    /// Counts an attempt that is over, and has each of its failures blamed on a worker or on the job. The error is the reason
    /// for which the job must fail.
    pub(super) fn count(
        &mut self,
        mut evidence: Evidence,
        case: &Case,
        tally: &Tally,
        exclusions: &mut Exclusions,
    ) -> Result<(), String> {
        if evidence.failures.contains_key(&Cause::Refusal) {
            self.computed_at_refusal = tally.status.seconds.compute;
        }
        self.first_failed.get_or_insert(case.attempt.plan().attempt);
        self.failed_attempts += u32::from(evidence.own_failure.is_some());
        self.attempts_with_losses += u32::from(evidence.has_sudden_losses());
        // A breakdown may take the members' note of a failed rebuild with it, and must not count twice for that.
        self.has_failed_to_rebuild &= !evidence.failures.contains_key(&Cause::Breakdown);
        // The next attempt avoids what a rebuild has failed on, so that is a breakdown only if it recurs.
        if !evidence.failed_rebuilds.is_empty() && std::mem::replace(&mut self.has_failed_to_rebuild, true) {
            evidence.failures.entry(Cause::Breakdown).or_default().append(&mut evidence.failed_rebuilds);
        }
        let has_loaded = case.record.tally.loaded || self.frontier != (None, None);
        for (cause, failed) in evidence.failures {
            let blame = self.blames.entry(cause).or_insert_with(|| Blame::new(cause));
            let convicts = blame.judge(failed, case, exclusions, (has_loaded, tally), &self.first_members)?;
            table::apply(convicts, case, exclusions);
        }
        Ok(())
    }
}
