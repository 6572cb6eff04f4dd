//! The table of health: what a job does about each thing that can be wrong with a member.
//!
//! Detectors only report [`Finding`]s. [`Cause::rule`] gives each cause its patience, remedy and scope, and every eviction is
//! made by [`apply`].

use std::collections::BTreeSet;

use lockstep_protocol::{InputFault, Rank};

use super::case::{Case, Sites};
use super::verdict::Departure;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::placement::{Crowding, Exclusions};

/// The failures of one attempt are judged in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// Storage has refused the member.
    Refusal,
    /// Its executor has died or failed a check.
    Breakdown,
    /// A user's program has crashed on it.
    Crash,
    /// The job's messages have filled its scratch disk.
    Overflow,
    /// It cannot find an input file.
    MissingInput,
    /// It finds that an input file is not the one that was listed.
    ChangedInput,
    /// It finds that an input file fails its checksum.
    DamagedInput,
    /// It says that its machine cannot do its part, or it misses a stored file that the leader finds.
    Unfit,
    /// It calls a stored file corrupt that the leader finds sound. The leader's cache may hide real damage.
    Misread,
    /// It cannot get the checkpoint from the workers.
    FailedRead,
    /// It is at the faulty end of links that keep breaking.
    CutOff,
    /// Its whole machine is.
    MachineCutOff,
    /// It waits for the input or the output, which the leader reaches.
    Stall,
    /// Its worker cannot keep its segments, so that the job completes no checkpoint.
    CannotSave,
    /// The store is silent to it, and answers the others.
    StoreSilence,
    /// Its machine's link loses packets, or keeps the job from its next barrier.
    BadLink,
    /// It holds the supersteps up, however small its share is.
    Slow,
    /// All members on its machine do.
    SlowMachine,
}

/// How long a member is put up with.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Patience {
    None,
    /// The verdict waits for a moment, in which others may show the same, or a peer may prove dead.
    Moment,
    /// Once may be chance, so it takes a second attempt with the same finding. `blame` counts the attempts.
    Once,
    /// The finding must have held for so many failure timeouts.
    Timeouts(u32),
    /// The member must have cost as much as the remedy will. Only its detector can weigh that, and reports nothing sooner.
    Cost,
}

/// How the job goes on without the member.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Remedy {
    /// The attempt is over anyway. The job pauses if it cannot spare the member.
    Evict,
    /// The attempt is ended, if the job can spare the member.
    RollBack,
    /// Likewise, but only while all compute, and if spares can take the places of at most half of the members.
    Replace,
    /// The member leaves at the next barrier, or by a rollback if none comes in time.
    Move,
}

/// Who is kept out of the job.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope {
    Worker,
    /// No other worker on the member's machine may take its place.
    Machine,
    /// That is the machine if the cluster has several, and otherwise the worker.
    Site,
}

pub(super) struct Rule {
    pub patience: Patience,
    pub remedy: Remedy,
    pub scope: Scope,
    /// The job or its file is blamed in place of the members only after so many attempts have ended this way.
    pub least_attempts: usize,
    /// A failure at so many sites has followed the job, however many are left. Machines often lose a mount or fill up together.
    pub most_sites: usize,
}

/// This cause is never put down to the job.
const NEVER: usize = usize::MAX;

impl Cause {
    #[rustfmt::skip]
    pub(super) fn rule(self) -> Rule {
        use {Patience::*, Remedy::*, Scope::*};
        let (patience, remedy, scope, least_attempts, most_sites) = match self {
            Cause::Refusal       => (Moment,       Evict,    Worker,  1,     8),
            Cause::Breakdown     => (Once,         Evict,    Worker,  5,     3),
            Cause::Crash         => (Moment,       Evict,    Machine, 2,     3),
            Cause::Overflow      => (None,         Evict,    Worker,  3,     8),
            Cause::MissingInput  => (Moment,       Evict,    Site,    NEVER, NEVER),
            Cause::ChangedInput  => (Moment,       Evict,    Site,    1,     2),
            Cause::DamagedInput  => (Moment,       Evict,    Site,    2,     2),
            Cause::Unfit         => (None,         Evict,    Worker,  NEVER, NEVER),
            Cause::Misread       => (None,         Evict,    Worker,  3,     NEVER),
            Cause::FailedRead    => (Once,         Evict,    Worker,  3,     NEVER),
            Cause::CutOff        => (Moment,       Evict,    Worker,  NEVER, NEVER),
            Cause::MachineCutOff => (Moment,       Evict,    Machine, NEVER, NEVER),
            // At the default failure timeout, this outlasts a request that was sent into an outage that has since ended.
            Cause::Stall         => (Timeouts(12), RollBack, Worker,  3,     NEVER),
            // A move would need a checkpoint.
            Cause::CannotSave    => (Cost,         Replace,  Worker,  NEVER, NEVER),
            Cause::StoreSilence  => (Timeouts(3),  Move,     Worker,  NEVER, NEVER),
            Cause::BadLink       => (Cost,         Move,     Machine, NEVER, NEVER),
            // These are reported only when the move that leaves them out is ready for the log, so they cost no rollback.
            Cause::Slow          => (Cost,         Evict,    Worker,  NEVER, NEVER),
            Cause::SlowMachine   => (Cost,         Evict,    Machine, NEVER, NEVER),
        };
        Rule { patience, remedy, scope, least_attempts, most_sites }
    }

    /// Whether the patience with this cause has run out, if it has held `since` then. Only one in failure timeouts takes time.
    pub(super) fn is_overdue(self, since: Tick, Case { context, .. }: &Case) -> bool {
        let Patience::Timeouts(count) = self.rule().patience else { return true };
        context.io.has_reached(since + context.config.failure_timeout * count)
    }

    pub(super) fn of_input(fault: InputFault) -> Cause {
        match fault {
            InputFault::Missing => Cause::MissingInput,
            InputFault::Changed => Cause::ChangedInput,
            InputFault::Damaged => Cause::DamagedInput,
            InputFault::Denied => Cause::Refusal,
        }
    }

    pub fn of(self, rank: Rank, why: impl Into<String>) -> Finding {
        Finding { rank, cause: self, since: Tick::default(), why: why.into() }
    }
}

/// What a detector reports.
#[derive(Clone)]
pub(crate) struct Finding {
    pub rank: Rank,
    pub cause: Cause,
    /// It is set if the patience with the cause is a time.
    pub since: Tick,
    /// These words follow the worker's name in a sentence.
    pub why: String,
}

impl Finding {
    pub fn sentence(&self, attempt: &LiveAttempt) -> String {
        format!("worker {} {}", attempt.name(self.rank), self.why)
    }
}

/// Excludes the members with whom the patience has run out, all or none, and returns how they are to leave. The findings
/// must have one remedy.
pub(super) fn apply(
    mut findings: Vec<Finding>,
    case: &Case,
    exclusions: &mut Exclusions,
) -> Option<(Remedy, Departure)> {
    findings.retain(|it| it.cause.is_overdue(it.since, case));
    let (attempt, last) = (case.attempt, findings.last()?);
    let (remedy, placer, members) =
        (last.cause.rule().remedy, case.placer(exclusions), attempt.members().len());
    let leavers = Vec::from_iter(BTreeSet::from_iter(findings.iter().map(|it| it.rank)));
    let is_possible = match remedy {
        Remedy::Evict | Remedy::Move => true,
        Remedy::RollBack => placer.can_spare(&leavers),
        Remedy::Replace => {
            attempt.all_compute()
                && leavers.len() <= placer.spares(members.div_ceil(2))
                && placer.can_spare(&leavers)
        }
    };
    if !is_possible {
        return None;
    }
    let sites = Sites::of_cluster(case);
    for Finding { rank, cause, why, .. } in &findings {
        let scope = cause.rule().scope;
        let is_of_machine = scope == Scope::Machine || (scope == Scope::Site && sites.are_machines);
        let exclusion = exclusions.impose(attempt, *rank, why, is_of_machine);
        // No checkpoint may count on the files of a worker that cannot reach its peers.
        exclusion.is_for_links = matches!(cause, Cause::CutOff | Cause::MachineCutOff | Cause::FailedRead);
        // These may have lacked room, and may do in a larger worker set.
        let is_certain = *cause == Cause::Overflow && !attempt.was_crowded_out();
        exclusion.crowding =
            matches!(cause, Cause::Overflow | Cause::Unfit | Cause::Misread | Cause::FailedRead)
                .then_some(Crowding { members, is_certain });
    }
    Some((remedy, Departure { leavers, reason: last.sentence(attempt) }))
}
