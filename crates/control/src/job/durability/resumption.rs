//! Chooses the checkpoint from which the next attempt resumes, or waits for a newer one.
//!
//! The [`Catalogue`] lists the files that the workers now in touch have reported. A choice abandons all later checkpoints, so it is made
//! only once the reports show that the members can complete no other. The job then still waits in three cases:
//!
//! 1. The leader is new, and has yet to hear from workers that may have a newer checkpoint.
//! 2. A newer checkpoint was readable, and the absent workers that have its files may return.
//! 3. A newer checkpoint is whole only with workers that are cut off from the members, and these may yet pass their files on.
//!
//! A checkpoint that members have failed to read is likewise tried again, since a timeout says nothing of its files.
//! So is a protected one that needs workers which are cut off, until some members have reached each other. While none do, the job
//! could not run from an older checkpoint either.
//!
//! An attempt is *inherited* if an earlier leader began it. Checkpoints compare by age, and `None` is the job's start.

use std::time::Duration;

use lockstep_protocol::{CheckpointName, FailureReason, Work, WorkerInfo};

use super::catalogue::{Catalogue, Role};
use super::wait::{Wait, most_unlogged};
use super::{Durability, Resumption, is_out_of_reach};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::placement::Exclusions;
use crate::ledger::{Assignment, Holder, JobEvent, JobRecord, Reliance, Timeline, Waited};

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
        let role_of = |it: &_| {
            if is_out_of_reach(it, record, exclusions, context) && !is_member(it) {
                Role::Excluded
            } else {
                Role::Source
            }
        };
        let mut catalogue = Catalogue::new(record, context.membership, role_of);
        let protected = self.safeguards.newest().and_then(|id| record.name_of(id));
        if has_failed_to_link(attempt) && self.newest_readable(&catalogue, unreadable).max(stored) < protected
        {
            catalogue = Catalogue::new(record, context.membership, |_| Role::Source);
        }
        let best_without = |unreadable| {
            let on_workers = self.newest_readable(&catalogue, unreadable);
            let choice = on_workers.max(stored);
            (choice, self.redo_time(choice, &catalogue, attempt, &time_since, context))
        };
        let is_damaged = attempt.complaints_of_damage().next().is_some();
        let unreadable = unreadable
            .filter(|_| is_damaged || !self.waits.holders.is_worth(best_without(unreadable).1, context));
        let (choice, redo_time) = best_without(unreadable);
        if let Some(reason) = self.reason_to_wait(choice, unreadable, redo_time, &catalogue, attempt, context)
        {
            self.is_waiting = true;
            return Resumption::Wait(reason);
        }
        // The choice must not be released while the entry that names it is on its way to the log.
        self.proposed.extend(context.is_log_ready.then_some(choice));
        Resumption::From(choice)
    }

    /// Returns whether a job that `is_outdated` has waited for workers of its own build for as long as the `stake`.
    pub fn gives_up_its_build(
        &mut self,
        record: &JobRecord,
        is_outdated: bool,
        stake: Duration,
        context: &Context,
    ) -> bool {
        if context.membership.joined_for(record).any(|it| it.build == record.started().build) {
            self.waits.build = Wait::default();
        }
        self.awaits_build = is_outdated;
        is_outdated
            && !self.waits.build.is_worth(stake, context)
            && !context.membership.awaits_first_reports()
    }

    /// Returns what the next leader should know of the job's waits.
    pub fn news_of_waits(&self, record: &JobRecord, context: &Context) -> Option<JobEvent> {
        self.waits.news(record.attempt.as_ref()?.waited, context).map(JobEvent::Waited)
    }

    /// Returns what the next leader should know of the workers' checkpoints, if the log has fallen too far behind.
    pub fn news(&self, record: &JobRecord, timeline: &Timeline, context: &Context) -> Option<JobEvent> {
        let (local, safeguards) = (self.last_local?.id(), &self.safeguards.protected);
        let logged = logged_work(record, timeline);
        let has_grown = timeline.time_to(local.superstep) > logged + most_unlogged(logged, context);
        let has_shrunk = safeguards.iter().rev().skip(1).any(|it| !record.reliance.safeguards.contains(it));
        let is_due = (has_grown || has_shrunk) && !context.is_in_doubt;
        is_due.then(|| JobEvent::Safeguarded(Reliance { local: Some(local), safeguards: safeguards.clone() }))
    }

    fn newest_readable(
        &self,
        catalogue: &Catalogue,
        unreadable: Option<CheckpointName>,
    ) -> Option<CheckpointName> {
        let mut candidates = self.unreleased(catalogue).into_iter().filter(|&name| Some(name) != unreadable);
        candidates.rfind(|&name| catalogue.is_readable(name))
    }

    /// Estimates how long it would take to get from `choice` to the newest checkpoint. A wait for that may take as long.
    fn redo_time(
        &self,
        choice: Option<CheckpointName>,
        catalogue: &Catalogue,
        attempt: &LiveAttempt,
        time_since: impl Fn(u64) -> Duration,
        context: &Context,
    ) -> Duration {
        let record = catalogue.record;
        let since = |name: Option<CheckpointName>| time_since(name.map_or(0, |name| name.superstep));
        let newest =
            catalogue.checkpoints().pop_last().max(self.last_local).max(attempt.plan().resumed_name());
        let Some(most) = self.unlogged_work(record, attempt, context) else {
            return since(choice).saturating_sub(newest.map_or(Duration::ZERO, |it| since(Some(it))));
        };
        // The disks that make a recent checkpoint whole show how far beyond it the job came.
        let shown = choice.zip(newest).filter(|_| choice == self.last_local);
        let supersteps = shown.map(|(from, to)| to.superstep.saturating_sub(from.superstep));
        since(choice)
            + supersteps.and_then(|it| record.tally.timeline.time_for(it)).map_or(most, |it| it.min(most))
    }

    /// Returns how much more the job may have computed than this leader knows, or `None` if it has heard all members.
    fn unlogged_work(
        &self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        context: &Context,
    ) -> Option<Duration> {
        let is_unheard = is_inherited_with_checkpoints(record, attempt) && attempt.is_being_taken_over();
        let (inherited_at, logged_age) = self.inherited.filter(|_| is_unheard)?;
        if attempt.furthest().is_some() {
            return Some(Duration::ZERO);
        }
        // Without a member's word, the job may have computed from its last entry until the next would have been due.
        let unlogged = self.job_age.saturating_sub(logged_age + (context.io.now() - inherited_at));
        let most = most_unlogged(logged_work(record, &record.tally.timeline), context);
        // The entry of a wait sets no such bound, since its leader may have known no more than this one.
        let has_waited = record.attempt.as_ref().is_some_and(|it| it.waited != Waited::default());
        Some(if has_waited { most } else { most.min(unlogged) })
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
        // The last local one of an earlier leader may have been protected since.
        let record = catalogue.record;
        let is_inherited = is_inherited_with_checkpoints(record, attempt);
        let logged = record.reliance.local.filter(|_| attempt.is_being_taken_over());
        let [protected, logged] = [self.safeguards.newest(), logged].map(|id| record.name_of(id?));
        let expected = protected.or(self.last_local).max(logged).max(attempt.plan().resumed_name());
        let expected = expected.filter(|&it| !is_passed_over(it));
        // A new leader that has found no checkpoint cannot tell what the absent workers have.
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
        let safeguards = self.safeguards.protected.iter().filter(|_| is_older_than_expected);
        let awaited = match is_older_than_expected || are_returning {
            true => {
                let members = Vec::from_iter(members().map(Holder::from));
                let holders = members.iter().chain(safeguards.flat_map(|it| &it.holders));
                self.holder_wait.await_any(&self.waits.holders, holders, (redo_time, are_returning), context)
            }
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
        } else if has_newer_on_cut_off && self.waits.holders.is_worth(redo_time, context) {
            "waiting a moment for the workers that are cut off to pass the newest checkpoint on".to_owned()
        } else {
            return None;
        };
        Some(wait)
    }
}

/// Returns whether the members may have a whole checkpoint that the leader has not heard of, or may yet take one. Only the report
/// of a member that has failed or halted lists all of its segments.
pub(in crate::job) fn may_gain_checkpoint(
    record: &JobRecord,
    attempt: &LiveAttempt,
    context: &Context,
) -> bool {
    // A member computes on after the store has refused the upload of its graph.
    let may_compute =
        |work: &Work| !work.halted && matches!(work.progress.failure, None | Some(FailureReason::Refused(_)));
    let may_write =
        |rank| !attempt.is_lost(rank, context.membership) && attempt.work(rank).is_some_and(may_compute);
    let catalogue = Catalogue::new(record, context.membership, |_| Role::Source);
    let may_be_completed = |name: CheckpointName| {
        let census = catalogue.census(name).filter(|_| name.attempt == attempt.plan().attempt);
        let missing =
            Vec::from_iter(census.iter().flat_map(|it| it.ranks().filter(|&rank| !it.is_readable(rank))));
        !missing.is_empty() && missing.into_iter().all(may_write)
    };
    let may_take_another = !attempt.has_stopped() && attempt.ranks().all(may_write);
    record.spec.checkpoint_every != Some(0)
        && (may_take_another || catalogue.checkpoints().into_iter().any(may_be_completed))
}

/// Whether the attempt has ended on broken links before its members came to read their checkpoint.
fn has_failed_to_link(attempt: &LiveAttempt) -> bool {
    attempt.furthest().is_none()
        && attempt.failed_readers().next().is_none()
        && attempt.failures().any(|(_, it)| matches!(it, FailureReason::Unreachable(_)))
}

/// Whether another leader began the attempt, so that there may be checkpoints which this one has not seen.
fn is_inherited_with_checkpoints(record: &JobRecord, attempt: &LiveAttempt) -> bool {
    attempt.is_inherited() && record.spec.checkpoint_every != Some(0)
}

/// Returns how long the job had computed until the newest of the workers' checkpoints that the log names.
fn logged_work(record: &JobRecord, timeline: &Timeline) -> Duration {
    let logged = record.reliance.local.and_then(|id| record.name_of(id));
    timeline.time_to(logged.map_or(0, |name| name.superstep))
}
