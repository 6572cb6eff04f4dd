//! Chooses the checkpoint from which the next attempt resumes, or waits for a newer one.
//!
//! The [`Catalogue`] lists the files that the workers now in touch have reported. The job waits in three cases:
//!
//! 1. The leader is new, and has yet to hear from workers that may have a newer checkpoint.
//! 2. A newer checkpoint was readable, and the absent workers that have its files may return.
//! 3. A newer checkpoint is whole only with workers that are cut off from the members, and these may yet pass their files on.
//!
//! An attempt is *inherited* if an earlier leader began it. Checkpoints compare by age, and `None` is the job's start.

use std::time::Duration;

use lockstep_protocol::{CheckpointName, WorkerInfo};

use super::catalogue::{Catalogue, Role};
use super::{Durability, Resumption};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::placement::Exclusions;
use crate::ledger::{Assignment, JobRecord};

impl Durability {
    /// Chooses the newest checkpoint that the job has not abandoned and that the members of `assignment` can read.
    /// `stored` is the store's newest once the entry is logged, and `unreadable` is one to pass over.
    /// `time_since` gives the time that it takes to redo the work since a superstep.
    pub fn choose(
        &mut self,
        (record, attempt): (&JobRecord, &LiveAttempt),
        (assignment, exclusions): (&Assignment, &Exclusions),
        [stored, unreadable]: [Option<CheckpointName>; 2],
        time_since: impl Fn(u64) -> Duration,
        context: &Context,
    ) -> Resumption {
        let is_member =
            |worker: &WorkerInfo| assignment.members.iter().any(|member| member.worker == *worker);
        let role_of =
            |it: &_| if exclusions.is_cut_off(it) && !is_member(it) { Role::Excluded } else { Role::Source };
        let catalogue = Catalogue::new(record, context.membership, role_of);
        let on_workers = self.newest_readable(&catalogue, unreadable);
        let choice = on_workers.max(stored);
        let redo_time = self.redo_time(choice, &catalogue, attempt, time_since, context);
        if let Some(reason) = self.reason_to_wait(choice, unreadable, redo_time, &catalogue, attempt, context)
        {
            self.is_waiting = true;
            return Resumption::Wait(reason);
        }
        // The choice must not be released while the entry that names it is on its way to the log.
        self.proposed.extend(context.is_log_ready.then_some(choice));
        Resumption::From(choice)
    }

    fn newest_readable(
        &self,
        catalogue: &Catalogue,
        unreadable: Option<CheckpointName>,
    ) -> Option<CheckpointName> {
        let mut candidates = self.unreleased(catalogue).into_iter().filter(|&name| Some(name) != unreadable);
        candidates.rfind(|&name| catalogue.is_readable(name))
    }

    /// Estimates how long it would take to redo the work since `choice`. A wait for a newer checkpoint may take as long.
    fn redo_time(
        &self,
        choice: Option<CheckpointName>,
        catalogue: &Catalogue,
        attempt: &LiveAttempt,
        time_since: impl Fn(u64) -> Duration,
        context: &Context,
    ) -> Duration {
        let is_inherited = is_inherited_with_checkpoints(catalogue.record, attempt);
        let mut time = time_since(choice.map_or(0, |name| name.superstep));
        // A new leader may not know how far the job had come, or how long a superstep takes. It then takes the share of the
        // job's age that lies between the two checkpoints.
        if let Some(newest) =
            catalogue.checkpoints().pop_last().filter(|_| is_inherited && attempt.furthest().is_none())
        {
            let kept_share = choice.map_or(0, |name| name.superstep) as f64 / newest.superstep as f64;
            let age = self
                .job_age
                .saturating_sub(self.inherited_at.map_or(Duration::ZERO, |at| context.io.now() - at));
            time = time.max(age.mul_f64((1.0 - kept_share).max(0.0)));
        }
        time
    }

    /// Returns why the job should wait for a newer checkpoint than `choice`, if it should.
    fn reason_to_wait(
        &mut self,
        choice: Option<CheckpointName>,
        unreadable: Option<CheckpointName>,
        redo_time: Duration,
        catalogue: &Catalogue,
        attempt: &LiveAttempt,
        context: &Context,
    ) -> Option<String> {
        let is_passed_over = |name| unreadable == Some(name);
        let has_newer_on_cut_off = choice < self.levels.local.filter(|&name| !is_passed_over(name));
        // The job has counted on its last protected checkpoint, or else its last local one, or the one that it resumed from.
        let expected = self.last_protected().or(self.last_local).max(attempt.plan().resumed_name());
        let expected = expected.filter(|&it| !is_passed_over(it));
        // A new leader that has found no checkpoint cannot tell what the absent workers have.
        let is_inherited = is_inherited_with_checkpoints(catalogue.record, attempt);
        let may_have_more = is_inherited && self.last_local.is_none();
        let newest = catalogue.checkpoints().pop_last();
        let members = || attempt.members().iter().map(|member| &member.worker);
        // A dead member is not expected back for a checkpoint that is only local, unless others have been restarted with it.
        let are_returning = choice < newest.filter(|&it| !is_passed_over(it))
            && catalogue.reports().any(|(worker, files)| {
                let has_segment =
                    newest.and_then(|it| files.of(it)).is_some_and(|it| !it.segments.is_empty());
                has_segment
                    && attempt.rank_of(worker.incarnation).is_none()
                    && members().any(|member| member.name == worker.name)
            });
        let is_older_than_expected = choice < expected || may_have_more;
        let holders =
            self.last_protected.iter().filter(|_| is_older_than_expected).flat_map(|(_, holders)| holders);
        let awaited = match is_older_than_expected || are_returning {
            true => self.holder_wait.await_any(members().chain(holders), (redo_time, are_returning), context),
            false => None,
        };
        // Without a member's word, the workers in sight may all have old disks.
        let is_unsure = may_have_more || choice < newest || attempt.reports().next().is_none();
        let wait = if is_inherited && is_unsure && context.membership.awaits_others_than(members()) {
            "a new coordinator is waiting to hear which checkpoints the workers have".to_owned()
        } else if let Some(name) = awaited {
            format!(
                "waiting a moment for worker {name}, which may have the only copy of part of the newest checkpoint"
            )
        } else if has_newer_on_cut_off && self.holder_wait.await_cut_off(redo_time, context) {
            "waiting a moment for the workers that are cut off to pass the newest checkpoint on".to_owned()
        } else {
            return None;
        };
        Some(wait)
    }
}

/// Whether another leader began the attempt, so that there may be checkpoints which this one has not seen.
fn is_inherited_with_checkpoints(record: &JobRecord, attempt: &LiveAttempt) -> bool {
    attempt.is_inherited() && record.spec.checkpoint_every != Some(0)
}
