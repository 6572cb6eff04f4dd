//! Whether a breakdown, a program's crash, a refusal or an overflow of scratch is the fault of the worker that had it, or of the job.
//!
//! One report cannot tell, so the worker's partitions go elsewhere: it is evicted, or it changes ranks with another
//! member if the job cannot spare it. The job fails only if the trouble follows it to other sites. A site is a machine,
//! or a worker if all of them share one machine.
//!
//! If the cluster has no other site, the job waits for one. That wait has an end if the job has little to lose, or if
//! storage has refused every worker that there is.
//!
//! A refusal that all share may still pass, as when a file server fails over. A job that has a checkpoint gives it time.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{PartitionId, Rank, WorkerInfo};

use super::Eviction;
use crate::job::staffing::Prospects;
use crate::ledger::{JobRecord, Seat, Tally};

const MOST_BREAKDOWNS: u32 = 5;

/// A program's own crash is to fail its job soon, but two machines may have the same fault.
const MOST_CRASHES: u32 = 3;

/// Several machines may lose a mount together, and are then found one in each attempt.
const MOST_REFUSALS: u32 = 8;

/// However little it has worked, a job with a checkpoint in the store waits this long for a general refusal to pass.
pub(super) const LEAST_REFUSAL_SECONDS: f64 = 90.0;

/// Whatever else was on the disks may be gone by the next attempt.
const LEAST_OVERFLOWS: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// The first may be chance, so it takes two to convict a worker.
    Breakdown,
    /// Only a machine can cause one that is not the program's own, so the other workers there go too.
    Crash,
    Refusal,
    Overflow,
}

pub(super) enum Ruling {
    /// The job goes on, without these members. There may be none.
    Evict(Vec<Eviction>),
    /// Each of these pairs of members changes ranks.
    Swap(Vec<[Rank; 2]>),
    /// The job must fail, after so many attempts.
    Fail(u32),
}

/// The workers that have had one kind of trouble since the job last advanced.
#[derive(Default)]
pub(super) struct Culprits {
    /// By name.
    records: BTreeMap<String, Record>,
    /// The attempts that have ended this way. A refusal counts only if it is a worker's first.
    attempts: u32,
    /// The same, with every refusal.
    tries: u32,
    /// The job's seconds of recovery at which a general refusal is taken to last.
    gives_up_at: Option<f64>,
    /// Whether any of those had all the workers that the job can expect.
    has_had_all_workers: bool,
    /// The workers that were convicted in a whole team, and without which the job has advanced. It cannot expect their help.
    earlier_convicts: BTreeSet<String>,
    /// The partitions that have been on the machine of every crash. The program may crash on one of them anywhere.
    suspect_partitions: Option<BTreeSet<PartitionId>>,
}

#[derive(Default)]
struct Record {
    machine: String,
    is_convicted: bool,
    has_swapped: bool,
}

impl Culprits {
    /// Begins the count again, because the job has advanced with the workers in these `seats`.
    pub fn begin_again(&mut self, seats: &[Seat]) {
        let Culprits { records, mut earlier_convicts, has_had_all_workers, .. } = std::mem::take(self);
        let convicts = records.into_iter().filter(|(_, it)| it.is_convicted && has_had_all_workers);
        earlier_convicts.extend(convicts.map(|(name, _)| name));
        earlier_convicts.retain(|name| seats.iter().all(|seat| seat.worker.name != *name));
        self.earlier_convicts = earlier_convicts;
    }

    /// This is called once for each attempt that is over, with the members that have had this kind of trouble in it.
    pub fn judge(
        &mut self,
        kind: Kind,
        troubled: &[Eviction],
        prospects: &Prospects,
        (has_loaded, tally): (bool, &Tally),
    ) -> Ruling {
        if troubled.is_empty() {
            return Ruling::Evict(Vec::new());
        }
        let Prospects { record, attempt, context, .. } = *prospects;
        let convicts = self.convict(kind, troubled, prospects);
        let ranks = Vec::from_iter(convicts.iter().map(|&(rank, _)| rank));
        let is_on_their_machines =
            |worker: &WorkerInfo| ranks.iter().any(|&rank| attempt.worker(rank).machine == worker.machine);
        let can_spare = match kind {
            Kind::Crash => prospects.can_do_without(is_on_their_machines),
            _ => prospects.can_spare(&ranks),
        };

        let spares = prospects.newcomers(usize::MAX, &|_| true);
        // A refusal that only one machine has had may be its own. A job that has work to lose then waits for the other
        // machines, even if they serve other jobs.
        let refused = BTreeSet::from_iter(self.records.values().map(|it| &it.machine));
        let awaits_busy = kind == Kind::Refusal && has_loaded && refused.len() == 1;
        let free = BTreeSet::from_iter(context.free.iter().map(|it| it.incarnation));
        let busy = Vec::from_iter(context.membership.joined_for(record).filter(|it| {
            awaits_busy
                && !refused.contains(&it.machine)
                && it.build == record.started().build
                && !free.contains(&it.incarnation)
                && attempt.rank_of(it.incarnation).is_none()
        }));
        let workers =
            || attempt.seats().iter().map(|seat| &seat.worker).chain(&spares).chain(busy.iter().copied());
        let machines = workers().map(|it| &it.machine).chain(self.records.values().map(|it| &it.machine));
        let is_one_machine = BTreeSet::from_iter(machines).len() == 1;
        let site = |name: &String, machine: &String| if is_one_machine { name } else { machine }.clone();
        let sites = |is_wanted: fn(&Record) -> bool| {
            let records = self.records.iter().filter(|(_, it)| is_wanted(it));
            BTreeSet::from_iter(records.map(|(name, it)| site(name, &it.machine)))
        };
        let (struck, convicted) = (sites(|_| true), sites(|it| it.is_convicted));
        let is_untried = |worker: &WorkerInfo| !convicted.contains(&site(&worker.name, &worker.machine));
        let owners = || attempt.ranks();
        let mut partners = Vec::from_iter(owners().filter(|&rank| is_untried(attempt.worker(rank))));
        // The spares on other machines may be too small to help, and then the worker's neighbours are all there is to try.
        let is_convicted = |name: &str| self.records.get(name).is_some_and(|it| it.is_convicted);
        let has_spread =
            self.records.len() >= 3 && self.records.values().filter(|it| it.is_convicted).count() >= 2;
        if partners.is_empty() && !can_spare && convicted.len() == 1 && !has_spread {
            partners.extend(owners().filter(|&rank| !is_convicted(attempt.name(rank))));
        }

        // The job waits for a second site if one may come. A crash in a user's code must still end a job that asked for
        // one worker, and so may one that leaves no checkpoint to keep.
        let is_short_handed = attempt.seats().len() < record.started().workers as usize;
        let has_other_site = || {
            context
                .membership
                .joined_for(record)
                .any(|it| it.build == record.started().build && is_untried(it))
        };
        let is_worth_a_wait = match kind {
            Kind::Breakdown => record.spec.program.code.is_none() && !record.checkpoints.is_empty(),
            Kind::Refusal => has_loaded || has_other_site(),
            Kind::Crash | Kind::Overflow => false,
        };
        let may_get_second_site = context.config.ephemeral.is_none()
            && (is_worth_a_wait || (is_short_handed && kind != Kind::Crash));
        let is_seated = |name: &String| attempt.seats().iter().any(|seat| seat.worker.name == *name);
        let left_out = self.earlier_convicts.iter().filter(|name| !is_seated(name)).count();
        self.has_had_all_workers |= context.config.ephemeral.is_some()
            || attempt.seats().len() + left_out >= record.started().workers as usize;
        // Messages that fill the disks of a short-handed team may fit once it is whole again.
        let awaits_workers = kind == Kind::Overflow && !self.has_had_all_workers;
        let can_try_elsewhere = !partners.is_empty()
            || awaits_workers
            || (can_spare && spares.iter().any(is_untried))
            || busy.iter().copied().any(is_untried)
            || (convicted.len() == 1 && may_get_second_site);
        let untried = workers().filter(|it| is_untried(it)).map(|it| site(&it.name, &it.machine));
        let is_general = convicted.len() > BTreeSet::from_iter(untried).len();
        let is_hopeless = match kind {
            Kind::Crash => {
                let has_followed = convicted.len() >= 2 && (is_general || self.attempts >= MOST_CRASHES);
                let owners = (0..).map(PartitionId).zip(attempt.plan().owners.iter());
                let there = owners.filter(|(_, owner)| is_on_their_machines(attempt.worker(**owner)));
                let is_inconclusive = self.narrow_suspects(there.map(|(partition, _)| partition).collect());
                // Only a job that has something to keep waits for a machine to take the place of a faulty one.
                let has_nothing = record.checkpoints.is_empty() && !tally.has_local_checkpoints;
                let is_futile = self.attempts >= MOST_CRASHES && (is_inconclusive || has_nothing);
                has_followed || is_futile || is_one_machine || !can_try_elsewhere
            }
            Kind::Breakdown => {
                let has_followed = convicted.len() >= 2 && struck.len() >= 3;
                self.attempts >= MOST_BREAKDOWNS && (has_followed || !can_try_elsewhere)
            }
            Kind::Refusal => {
                let has_followed = convicted.len() >= 2 && (is_general || self.attempts >= MOST_REFUSALS);
                let are_all_refused = partners.is_empty() && !is_short_handed && !has_other_site();
                // A job waits at least for as long as it has worked.
                let seconds = tally.status.seconds;
                let has_waited = are_all_refused && seconds.recovery >= seconds.load + seconds.compute;
                let is_futile = self.tries >= MOST_REFUSALS && !can_spare && (has_waited || !has_loaded);
                if has_followed || !can_try_elsewhere {
                    seconds.recovery
                        >= *self.gives_up_at.get_or_insert(seconds.recovery + patience(record, tally))
                } else {
                    is_futile
                }
            }
            Kind::Overflow => {
                let has_followed = convicted.len() >= 2 && self.attempts >= MOST_REFUSALS && !awaits_workers;
                has_followed || (self.attempts >= LEAST_OVERFLOWS && !can_try_elsewhere)
            }
        };
        if is_hopeless {
            return Ruling::Fail(self.attempts);
        }
        if !can_spare {
            let swaps = self.swap(&ranks, &partners, prospects);
            if !swaps.is_empty() {
                return Ruling::Swap(swaps);
            }
        }
        Ruling::Evict(if can_try_elsewhere || kind == Kind::Refusal { convicts } else { Vec::new() })
    }

    /// Returns those of the troubled members whose trouble is no chance.
    fn convict(&mut self, kind: Kind, troubled: &[Eviction], prospects: &Prospects) -> Vec<Eviction> {
        let known = self.records.len();
        let mut convicts = Vec::from_iter(BTreeMap::from_iter(troubled.iter().cloned()));
        convicts.retain(|&(rank, _)| {
            let WorkerInfo { name, machine, .. } = prospects.attempt.worker(rank);
            let is_convicted = kind != Kind::Breakdown || self.records.contains_key(name);
            let record = self.records.entry(name.clone()).or_default();
            (record.machine, record.is_convicted) = (machine.clone(), is_convicted);
            is_convicted
        });
        self.attempts += u32::from(kind != Kind::Refusal || self.records.len() > known);
        self.tries += 1;
        convicts
    }

    /// Returns whether some partitions are still suspects, and this crash has cleared none.
    fn narrow_suspects(&mut self, mut partitions: BTreeSet<PartitionId>) -> bool {
        partitions.retain(|it| self.suspect_partitions.as_ref().is_none_or(|earlier| earlier.contains(it)));
        let are_left = !partitions.is_empty();
        self.suspect_partitions.replace(partitions) == self.suspect_partitions && are_left
    }

    /// A worker that has changed ranks and had the same trouble again is at fault itself, so each does that once.
    fn swap(&mut self, convicts: &[Rank], partners: &[Rank], prospects: &Prospects) -> Vec<[Rank; 2]> {
        let is_first_time = |&rank: &Rank| {
            let record = self.records.get_mut(prospects.attempt.name(rank));
            record.is_some_and(|it| !std::mem::replace(&mut it.has_swapped, true))
        };
        partners.iter().zip(convicts.iter().copied().filter(is_first_time)).map(|(&a, b)| [a, b]).collect()
    }
}

/// Gives the seconds for which a job waits for a general refusal to pass: as long as it has worked, if it has any of that to keep.
fn patience(record: &JobRecord, tally: &Tally) -> f64 {
    let worked = tally.status.seconds.load + tally.status.seconds.compute;
    match (record.newest_checkpoint(), tally.has_local_checkpoints) {
        (Some(_), _) => worked.max(LEAST_REFUSAL_SECONDS),
        (None, true) => worked,
        (None, false) => 0.0,
    }
}
