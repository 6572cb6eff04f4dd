//! Whether a member's failure is the fault of its worker, or of the job and its files.
//!
//! One rule covers every [`Cause`] that may be the job's. The worker is blamed, and its partitions go elsewhere: it is excluded for a
//! time, or it changes ranks with another member if the job cannot spare it. The job is blamed only if the failure has
//! followed it to other *sites*, or if the cluster has never had a second site. Otherwise it pauses until it gets one.
//! A failure that the job cannot have caused never fails it, however far it spreads, unless the job [gives up](Context::gives_up).
//!
//! A site is a machine, or a worker if no other machine could help the job. Busy and absent workers count.
//! Spares may share a fault, so their failures alone do not blame a job that still has one of its first members to try.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Attempt, PartitionId, Rank, WorkerInfo};

use super::case::{Case, Sites};
use super::table::{Cause, Finding, Patience, Scope};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::placement::{Exclusions, Placer};
use crate::ledger::{JobRecord, Tally};

/// Two sites may have the same fault, so a failure has followed the job only at a third, unless they are all that it has.
const LEAST_SITES: usize = 3;

/// A job that cannot do without a faulty site tries it this often before it may give up.
const MOST_RETRIES: usize = 8;

/// A program's own crash is to fail its job within so many attempts.
const MOST_CRASHES: usize = 3;

/// A job that gives up, and has a checkpoint in the store, waits at least this long for a general refusal to pass.
pub(super) const LEAST_REFUSAL_SECONDS: f64 = 90.0;

/// The workers that have had failures of one cause since the job last advanced.
pub(super) struct Blame {
    cause: Cause,
    /// The suspects are keyed by name.
    suspects: BTreeMap<String, Suspect>,
    attempts: BTreeSet<Attempt>,
    /// The job's seconds of recovery at which a failure that might have passed is taken to last.
    gives_up_at: Option<f64>,
    /// The partitions that have been on the machine of every crash. The program may crash on one of them anywhere.
    suspect_partitions: Option<BTreeSet<PartitionId>>,
}

struct Suspect {
    worker: WorkerInfo,
    since: Attempt,
    is_convicted: bool,
    has_swapped: bool,
}

/// How far the failure has spread.
#[derive(PartialEq)]
enum Extent {
    /// Other sites may be free of it.
    Local,
    /// It has followed the job.
    General,
    /// The cluster has never had another site.
    OnlySite,
}

impl Blame {
    pub fn new(cause: Cause) -> Blame {
        let (suspects, attempts) = Default::default();
        Blame { cause, suspects, attempts, gives_up_at: None, suspect_partitions: None }
    }

    /// Whether the failure has recurred in so many attempts before this one that the workers are no longer to blame.
    pub fn has_recurred_before(&self, attempt: Attempt) -> bool {
        self.attempts.range(..attempt).count() >= self.cause.rule().least_attempts
    }

    /// Whether the failure has been confirmed by enough sites or, if there `is_one_site`, by enough attempts.
    pub fn is_confirmed(&self, sites: Sites, is_one_site: bool) -> bool {
        sites.of_all(self.suspects()).len() >= self.cause.rule().most_sites
            || (is_one_site && self.attempts.len() >= self.cause.rule().least_attempts)
    }

    /// This is called once for each attempt that is over, with the members that have had this failure in it. Returns those that
    /// are to be evicted, or the reason for which the job must fail.
    pub fn judge(
        &mut self,
        failed: Vec<Finding>,
        case @ &Case { record, attempt, context, .. }: &Case,
        exclusions: &mut Exclusions,
        (has_loaded, tally): (bool, &Tally),
        first_members: &BTreeSet<String>,
    ) -> Result<Vec<Finding>, String> {
        let (cause, placer) = (self.cause, &case.placer(exclusions));
        // Messages that fill the disks of a short-handed worker set may fit once it is whole again.
        if cause == Cause::Overflow && !placer.could_be_whole() {
            return Ok(failed);
        }
        let convicts = self.convict(failed.iter().cloned(), attempt);
        let is_excluded = |worker: &WorkerInfo| {
            let mut convicts = convicts.iter().map(|it| attempt.worker(it.rank));
            convicts.any(|it| {
                it == worker || (cause.rule().scope == Scope::Machine && it.machine == worker.machine)
            })
        };
        let can_spare = placer.can_do_without(is_excluded);
        let sites = Sites { are_machines: self.has_second_machine(placer) };
        let extent = match self.is_only_on_spares(sites, attempt, first_members) {
            true => Extent::Local,
            false => self.extent(sites, placer, can_spare),
        };

        let gives_up = context.gives_up(record);
        let may_be_own = match cause {
            // A job that is refused before it has loaded names files that the cluster may not read.
            Cause::Refusal => !has_loaded,
            Cause::Overflow => gives_up || !attempt.was_crowded_out(),
            Cause::Breakdown => {
                gives_up
                    || extent != Extent::OnlySite
                    || record.spec.program.code.is_some()
                    || record.checkpoints.is_empty()
            }
            _ => true,
        };
        if !may_be_own && cause == Cause::Overflow {
            self.attempts.clear();
        }
        let must_fail = match (&extent, may_be_own) {
            (Extent::Local, _) => {
                may_be_own && cause == Cause::Refusal && self.attempts.len() >= MOST_RETRIES && !can_spare
            }
            (_, true) => self.attempts.len() >= cause.rule().least_attempts,
            (_, false) => gives_up && self.has_waited(record, tally),
        };
        if must_fail || (cause == Cause::Crash && self.is_own_crash(sites, placer, tally, is_excluded)) {
            return Err(explain(&failed[0], self.attempts.len(), attempt));
        }
        let swaps = if can_spare { Vec::new() } else { self.swap(&convicts, sites, placer) };
        exclusions.swap(attempt, &swaps);
        // If the failure may be the job's own and is everywhere, an exclusion would only delay the remaining attempts.
        let stay = !swaps.is_empty() || (extent != Extent::Local && may_be_own);
        Ok(if stay { Vec::new() } else { convicts })
    }

    /// Counts the members' failures, once for each attempt. Returns those whose failure cannot be put down to chance.
    pub fn convict(
        &mut self,
        failed: impl IntoIterator<Item = Finding>,
        attempt: &LiveAttempt,
    ) -> Vec<Finding> {
        let mut convicts = BTreeMap::from_iter(failed.into_iter().map(|it| (it.rank, it)));
        let now = attempt.plan().attempt;
        convicts.retain(|&rank, _| {
            self.attempts.insert(now);
            let worker = attempt.worker(rank).clone();
            let (since, has_swapped) =
                self.suspects.get(&worker.name).map_or((now, false), |it| (it.since, it.has_swapped));
            let is_convicted = self.cause.rule().patience != Patience::Once || since < now;
            self.suspects.insert(worker.name.clone(), Suspect { worker, since, is_convicted, has_swapped });
            is_convicted
        });
        convicts.into_values().collect()
    }

    fn suspects(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.suspects.values().map(|it| &it.worker)
    }

    fn convicts(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.suspects.values().filter(|it| it.is_convicted).map(|it| &it.worker)
    }

    /// Whether the job has run on two machines, or a second one could take the convicts' place once it is free or back.
    fn has_second_machine(&self, placer: &Placer) -> bool {
        let Placer { record, attempt, context, .. } = *placer;
        let members = attempt.workers();
        let machines = Sites { are_machines: true }.of_all(members.chain(self.suspects()));
        let others =
            context.membership.joined_for(record).filter(|it| attempt.rank_of(it.incarnation).is_none());
        let context = &Context { free: others.collect(), ..context.clone() };
        let would_do = context.free.iter().any(|it| !machines.contains(&*it.machine))
            && Placer { context, ..*placer }
                .can_do_without(|it| self.convicts().any(|convict| convict.name == it.name));
        machines.len() > 1
            || would_do
            || (has_absentees(placer) && context.membership.has_had_several_machines())
    }

    /// Whether none of the job's first members has had the failure, and one of them is still a member at a site without it.
    fn is_only_on_spares(
        &self,
        sites: Sites,
        attempt: &LiveAttempt,
        first_members: &BTreeSet<String>,
    ) -> bool {
        let convicted = sites.of_all(self.convicts());
        !self.suspects.keys().any(|name| first_members.contains(name))
            && attempt
                .workers()
                .any(|it| first_members.contains(&it.name) && !convicted.contains(sites.of(it)))
    }

    /// Whether room was lacking, and this worker has no more than a convict. On a shared disk, it is whoever writes last that fails.
    fn has_same_room(&self, worker: &WorkerInfo, context: &Context) -> bool {
        self.cause == Cause::Overflow
            && self.convicts().any(|convict| {
                context.membership.share_disk(worker, convict)
                    && worker.memory_bytes <= convict.memory_bytes
                    && worker.scratch_bytes <= convict.scratch_bytes
            })
    }

    fn extent(&self, sites: Sites, placer: &Placer, can_spare: bool) -> Extent {
        let Placer { record, attempt, context, .. } = *placer;
        let convicted = sites.of_all(self.convicts());
        if convicted.len() == 1 {
            let mut workers =
                context.membership.joined_for(record).filter(|it| it.build == record.started().build);
            let has_other = workers
                .any(|it| !convicted.contains(sites.of(it)) && !self.has_same_room(it, context))
                || has_absentees(placer);
            return if has_other { Extent::Local } else { Extent::OnlySite };
        }
        let spares = placer.newcomers(usize::MAX, &|_| can_spare);
        let at_hand = sites.of_all(attempt.workers().chain(&spares));
        let untried = at_hand.difference(&convicted).count();
        let is_at_most = convicted.len() >= LEAST_SITES && convicted.len() > untried;
        match !convicted.is_empty() && (untried == 0 || is_at_most || self.is_confirmed(sites, false)) {
            true => Extent::General,
            false => Extent::Local,
        }
    }

    /// A job gives a failure as long to pass as it has worked, if it has any of that work to keep.
    fn has_waited(&mut self, record: &JobRecord, tally: &Tally) -> bool {
        let seconds = tally.status.seconds;
        let timeout = match (record.newest_checkpoint(), tally.has_local_checkpoints) {
            (Some(_), _) => seconds.work().max(LEAST_REFUSAL_SECONDS),
            (None, true) => seconds.work(),
            (None, false) => 0.0,
        };
        seconds.recovery >= *self.gives_up_at.get_or_insert(seconds.recovery + timeout)
    }

    /// This is the short cut for a bug in the user's code. It applies if the crash recurs and no other machine can be asked, or if a few attempts
    /// have cleared no partition, or the job has nothing to keep.
    fn is_own_crash(
        &mut self,
        sites: Sites,
        placer: &Placer,
        tally: &Tally,
        has_crashed: impl Fn(&WorkerInfo) -> bool,
    ) -> bool {
        let Placer { record, attempt, .. } = *placer;
        let is_suspect = |id: &PartitionId| {
            has_crashed(attempt.worker(attempt.plan().owners[id.index()]))
                && self.suspect_partitions.as_ref().is_none_or(|earlier| earlier.contains(id))
        };
        let suspects =
            BTreeSet::from_iter((0..record.started().partitions).map(PartitionId).filter(is_suspect));
        let has_cleared_none = !suspects.is_empty() && self.suspect_partitions.as_ref() == Some(&suspects);
        self.suspect_partitions = Some(suspects);
        let has_nothing = record.checkpoints.is_empty() && !tally.has_local_checkpoints;
        (!sites.are_machines && self.attempts.len() >= self.cause.rule().least_attempts)
            || (self.attempts.len() >= MOST_CRASHES && (has_cleared_none || has_nothing))
    }

    /// A worker that has changed ranks and had the same failure again is at fault itself, so each does that once.
    fn swap(
        &mut self,
        convicts: &[Finding],
        sites: Sites,
        Placer { attempt, .. }: &Placer,
    ) -> Vec<[Rank; 2]> {
        let convicted = sites.of_all(self.convicts());
        let partners =
            Vec::from_iter(attempt.ranks().filter(|&it| !convicted.contains(sites.of(attempt.worker(it)))));
        let is_first_time = |&rank: &Rank| {
            let suspect = self.suspects.get_mut(attempt.name(rank));
            suspect.is_some_and(|it| !std::mem::replace(&mut it.has_swapped, true))
        };
        partners
            .into_iter()
            .zip(convicts.iter().map(|it| it.rank).filter(is_first_time))
            .map(Into::into)
            .collect()
    }
}

/// Whether workers that the cluster has had, or that the job has asked for, may yet come.
fn has_absentees(Placer { record, context, .. }: &Placer) -> bool {
    let expected = context.membership.most_workers().max(record.started().workers);
    context.config.ephemeral.is_none() && context.membership.joined().count() < expected as usize
}

fn explain(first: &Finding, attempts: usize, attempt: &LiveAttempt) -> String {
    let reason = first.sentence(attempt);
    match first.cause {
        Cause::Overflow => format!(
            "the job outgrew the scratch disks in {attempts} attempts: {reason}; give it more workers, --memory or \
             --scratch, or have it send fewer messages or combine them"
        ),
        Cause::Breakdown => format!(
            "{attempts} attempts broke down without progress: {reason}; look in that worker's log, and if its \
             machine ran out of memory, lower its --memory"
        ),
        _ => reason,
    }
}
