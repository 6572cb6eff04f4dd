//! Who the members of the next attempt are, or what the job lacks.
//!
//! A `team` is made of survivors and spares, less those under `bars`, and `placement` deals the partitions to
//! it. If there can be none, `shortage` says why, and whether waiting may help. `vacancies` says when the team is to be
//! taken, and `reserves` are former members that still have their part of a checkpoint. `donors` hand theirs on.

mod bars;
mod donors;
mod placement;
mod reserves;
mod shortage;
mod team;
mod vacancies;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lockstep_protocol::{Attempt, Footprint, Incarnation, Rank, WorkerInfo};

pub(super) use self::bars::{Bars, Crowding};
pub(super) use self::placement::{cut_to_fit, more_threads_bytes};
pub(super) use self::reserves::Reserves;
use self::shortage::Shortage;
use self::team::Team;
pub(super) use self::vacancies::{Vacancies, stake};
use super::{Context, LiveAttempt};
use crate::coordinator::membership::Standing;
use crate::ledger::{JobRecord, Roster, Seat, Start};

pub(super) enum Staffing {
    Ready(Roster),
    /// As `Ready`, but the attempt is to have the footprint and the exchange with which the members last computed.
    FallBack(Roster),
    /// As `FallBack`, but the attempt is to start from superstep 0.
    Afresh(Roster),
    /// The job could go on, but does better to wait for this.
    Wait(String),
    /// With what the job needs.
    Pause(String),
    Impossible(String),
}

pub(super) fn first_roster(start: &Start, free: &[&WorkerInfo]) -> Roster {
    let Ok(team) = team::assemble((start, false), None, &[], free.to_vec(), |_| true) else {
        unreachable!("admission has counted the workers, and nothing is known of the job's memory")
    };
    let seat =
        |worker: &WorkerInfo| Seat { worker: worker.clone(), since: Attempt(1), input_bytes_before: 0 };
    team::roster(start, &team, seat)
}

/// Whether the members are too few to compute, and no donor keeps them from it. Such an attempt only gives reserves their seats.
pub(super) fn begins_paused(roster: &Roster, record: &JobRecord) -> bool {
    donors::of(roster).is_empty() && roster.seats.len() < record.started().min_workers as usize
}

/// All that bears on who could be in the attempt after this one.
pub(super) struct Prospects<'a> {
    pub record: &'a JobRecord,
    pub attempt: &'a LiveAttempt,
    pub bars: &'a Bars,
    pub footprint: Option<Footprint>,
    pub context: &'a Context<'a>,
}

impl<'a> Prospects<'a> {
    /// Whether a next attempt could begin now without the members at `ranks`.
    pub fn can_spare(&self, ranks: &[Rank]) -> bool {
        self.team_without(ranks).is_some()
    }

    /// Whether those members could also leave by a move, for which some other member must take their partitions.
    pub fn can_move_without(&self, ranks: &[Rank]) -> bool {
        ranks.len() < self.attempt.seats().len() && self.can_spare(ranks)
    }

    /// Gives the roster of a move without those members.
    pub fn roster_without(&self, ranks: &[Rank]) -> Option<Roster> {
        let roster = self.roster(&self.team_without(ranks)?);
        Some(Roster { reserves: Reserves::default().beside(&roster.seats, self), ..roster })
    }

    /// Gives up to `wanted` of the free workers that could be added to the members.
    pub fn newcomers(&self, wanted: usize, is_eligible: &dyn Fn(&WorkerInfo) -> bool) -> Vec<WorkerInfo> {
        let build = self.record.started().build;
        let fits =
            |worker: &&WorkerInfo| worker.build == build && self.room_of(worker) > 0 && is_eligible(worker);
        let mut spares = Vec::from_iter(self.context.free.iter().copied().filter(fits));
        spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
        team::take_newcomers(&mut spares.into(), wanted).into_iter().cloned().collect()
    }

    /// Gives the most partitions that a move may leave a worker with. A move is optional, so it leaves some slack.
    pub fn room_of(&self, worker: &WorkerInfo) -> u32 {
        let memory_bytes = placement::usable_bytes(worker) - worker.memory_bytes / 10;
        placement::capacity_within(self.footprint, memory_bytes, worker.scratch_bytes / 10 * 9)
    }

    /// Gives a worker's seat in the next attempt.
    pub fn next_seat(&self, worker: &WorkerInfo) -> Seat {
        next_seat(self.attempt, self.record.next_attempt(), worker)
    }

    fn roster(&self, team: &Team) -> Roster {
        team::roster(self.record.started(), team, |worker| self.next_seat(worker))
    }

    fn team_without(&self, ranks: &[Rank]) -> Option<Team<'a>> {
        let is_unwanted = |worker: &WorkerInfo| {
            self.attempt.rank_of(worker.incarnation).is_some_and(|it| ranks.contains(&it))
        };
        self.team(|worker| !is_unwanted(worker) && self.bars.on(worker).is_none()).ok()
    }

    /// Whether a next attempt could begin now without these workers, be they members or spares.
    pub fn can_do_without(&self, is_unwanted: impl Fn(&WorkerInfo) -> bool) -> bool {
        self.team(|worker| !is_unwanted(worker) && self.bars.on(worker).is_none()).is_ok()
    }

    /// Whether the store has the checkpoint from which the members would resume, so that letting them go costs no superstep.
    pub fn has_all_in_store(&self) -> bool {
        let logged = self.record.attempt.as_ref().map(|logged| logged.first_superstep());
        // The log expects only what was certain. Until they have resumed, the members may find all that they had reached,
        // which can be one superstep more than they had reported.
        let tally = &self.record.tally;
        // The tally that is logged with an attempt does not show that attempt's rollback yet.
        let before =
            self.record.attempt.as_ref().filter(|it| it.moved.is_none()).map(|it| it.superstep_before);
        let reached = tally.rolled_back_from.max(before).filter(|_| tally.has_peer_checkpoints);
        let at_best = logged.max(reached.map(|it| it + 1));
        let newest = self.attempt.peer_checkpoint().max(self.attempt.resumed_superstep().or(at_best));
        newest.max(self.attempt.lone_snapshot()).unwrap_or(0)
            <= self.record.newest_checkpoint().map_or(0, |id| id.superstep)
    }

    /// Whether the members have saved the newest checkpoint that they have among themselves, before they could resume from it.
    pub fn has_salvaged(&self) -> bool {
        self.attempt.furthest().is_none()
            && self.attempt.has_begun_salvage()
            && self.record.newest_checkpoint().is_some_and(|id| id.attempt == self.attempt.plan().attempt)
    }

    /// Whether workers that have notice may have the only copies of part of a checkpoint that the store lacks.
    pub fn needs_leavers(&self, reserves: &Reserves) -> bool {
        let Prospects { record, attempt, context, .. } = *self;
        let leavers = Vec::from_iter(attempt.leavers(context.membership));
        // A member that is out of touch may be dead. A new leader even expects those that left long ago.
        let is_gone = |rank| {
            context.membership.standing(attempt.worker(rank)) != Standing::Present
                || attempt.has_broken_down(rank)
        };
        // An owner may take what it has got from the donors with it.
        let are_donors_done =
            attempt.has_gathered() && attempt.ranks().all(|rank| attempt.is_donor(rank) || !is_gone(rank));
        let has_any = reserves.has_leavers()
            || leavers.iter().any(|&rank| !(attempt.is_donor(rank) && are_donors_done));
        // Until the members have resumed, they may have a first checkpoint that none of them has reported.
        let stored = record.newest_checkpoint().map_or(0, |id| id.superstep);
        let may_find_first = attempt.resumed_superstep().is_none()
            && record.attempt.as_ref().is_some_and(|logged| logged.superstep_before > stored);
        // So may members that were halted as they computed, since only those that are lost may have seen it complete.
        let may_have_taken_first = attempt.is_halted()
            && attempt.furthest().is_some()
            && attempt.peer_checkpoint().is_none()
            && stored == 0;
        let may_have_first = may_find_first || may_have_taken_first;
        let is_at_risk = || {
            attempt.risks_checkpoint_without(record, is_gone) && (may_have_first || !self.has_all_in_store())
        };
        has_any && !record.seats().is_empty() && (attempt.may_need_leavers() || is_at_risk())
    }

    /// Whether any worker could take their states over, although the job may not be able to go on.
    pub fn has_heirs(&self) -> bool {
        self.heirs(&BTreeSet::new()).is_some()
    }

    /// Gives the roster of an attempt in which those workers get the states from donors.
    pub fn hand_over(&self, reserves: &Reserves, has_given_leavers_up: bool) -> Option<Roster> {
        let mut roster = self.roster(&self.heirs(&BTreeSet::new())?);
        reserves.recall(&mut roster, self);
        donors::seat(&mut roster, self, reserves, has_given_leavers_up);
        Some(Roster { reserves: reserves.beside(&roster.seats, self), ..roster })
    }

    /// Gives the roster of an attempt of workers that have notice, for when no other could take their states over. It seats
    /// those that are in reserve, since only members can salvage.
    fn of_leavers(&self, reserves: &Reserves) -> Option<Roster> {
        let start = Start { min_workers: 1, ..self.record.started().clone() };
        let old_ranks = team::old_ranks(self.record, self.attempt, self.context, true);
        let leavers = reserves.available_leavers(self);
        let spares = Vec::from_iter(leavers.iter().map(|seat| &seat.worker));
        let team =
            |footprint| team::assemble((&start, false), footprint, &old_ranks, spares.clone(), |_| true).ok();
        let seat = |worker: &WorkerInfo| {
            leavers.iter().find(|it| it.worker == *worker).cloned().unwrap_or_else(|| self.next_seat(worker))
        };
        let mut roster = team::roster(&start, &team(self.footprint).or_else(|| team(None))?, seat);
        donors::seat(&mut roster, self, reserves, false);
        let is_of_use = roster.seats.iter().any(|seat| leavers.contains(seat));
        is_of_use.then(|| Roster { reserves: reserves.beside(&roster.seats, self), ..roster })
    }

    /// Gives the roster of an attempt in which other workers get the states of these, which cannot save them.
    pub fn hand_over_from(&self, unable: &BTreeSet<Incarnation>, reserves: &Reserves) -> Option<Roster> {
        let mut roster = self.roster(&self.heirs(unable)?);
        reserves.recall(&mut roster, self);
        donors::seat(&mut roster, self, reserves, false);
        let is_of_use = donors::of(&roster).iter().any(|seat| unable.contains(&seat.worker.incarnation));
        is_of_use.then(|| Roster { reserves: reserves.beside(&roster.seats, self), ..roster })
    }

    /// Gives a team that is only to keep the states, so that it need not have the size or the memory to compute.
    /// It takes spares from other jobs only if no member stays, and evicted ones only if there are no others.
    fn heirs(&self, unable: &BTreeSet<Incarnation>) -> Option<Team<'a>> {
        let start = Start { min_workers: 1, ..self.record.started().clone() };
        let old_ranks = team::old_ranks(self.record, self.attempt, self.context, false);
        let is_eligible =
            |worker: &WorkerInfo| self.bars.on(worker).is_none() && !unable.contains(&worker.incarnation);
        let has_served = |worker: &WorkerInfo| {
            self.attempt.rank_of(worker.incarnation).is_none()
                && self.bars.is_served(worker, self.attempt.now())
                && !self.bars.is_cut_off(worker)
                && !unable.contains(&worker.incarnation)
        };
        let team_with = |spares: &[_], is_wanted: &dyn Fn(&WorkerInfo) -> bool| {
            let team = |footprint| {
                team::assemble((&start, false), footprint, &old_ranks, spares.to_vec(), is_wanted).ok()
            };
            team(self.footprint).or_else(|| team(None))
        };
        team_with(&[], &is_eligible)
            .or_else(|| team_with(&self.context.free, &is_eligible))
            .or_else(|| team_with(&self.context.free, &has_served))
    }

    /// Gives the context as it would be if other jobs gave their workers up. An older job that is stranded never does.
    fn context_without_other_jobs(&self) -> Context<'a> {
        let membership = self.context.membership;
        let is_own = |worker: &WorkerInfo| {
            !self.record.seats().is_empty() && self.attempt.rank_of(worker.incarnation).is_some()
        };
        let is_out_of_reach = |worker: &WorkerInfo| {
            self.context.stranded.get(&worker.incarnation).is_some_and(|job| job.number < self.record.number)
                || membership.standing(worker) == Standing::Leaving
        };
        let others = membership.joined_for(self.record).filter(|it| !is_own(it) && !is_out_of_reach(it));
        Context { free: others.collect(), ..self.context.clone() }
    }

    /// A job that has not said how many workers it wants may have all of the cluster's.
    fn may_grow(&self) -> bool {
        self.record.spec.workers.is_none()
    }

    fn team(&self, is_eligible: impl Fn(&WorkerInfo) -> bool) -> Result<Team<'a>, Shortage> {
        self.team_from(self.context.free.clone(), false, is_eligible)
    }

    /// Gives a team with the members that have notice, if the attempt has ended before they could hand over and they may have
    /// the only copies of part of the checkpoint. They leave once it has been copied again.
    fn team_with_needed_leavers(&self, are_given_up: bool) -> Option<Team<'a>> {
        let Prospects { record, attempt, bars, context, .. } = *self;
        let leavers = Vec::from_iter(attempt.leavers(context.membership));
        let is_lost = |rank| attempt.is_lost(rank, context.membership) || attempt.has_broken_down(rank);
        let are_needed = !leavers.is_empty()
            && !attempt.is_halted()
            && (!are_given_up || attempt.ranks().any(is_lost))
            && attempt.risks_checkpoint_without(record, |rank| is_lost(rank) || leavers.contains(&rank));
        are_needed.then(|| self.team_from(context.free.clone(), true, |it| bars.on(it).is_none()).ok())?
    }

    fn team_from(
        &self,
        mut spares: Vec<&'a WorkerInfo>,
        keeps_leavers: bool,
        is_eligible: impl Fn(&WorkerInfo) -> bool,
    ) -> Result<Team<'a>, Shortage> {
        // Donors are seated, but have no place in the team unless they get one as spares do.
        let donors =
            self.record.seats().iter().skip(self.attempt.owner_seats().len()).map(|seat| &seat.worker);
        spares.extend(donors.filter(|it| self.context.membership.standing(it) == Standing::Present));
        let old_ranks = team::old_ranks(self.record, self.attempt, self.context, keeps_leavers);
        team::assemble(
            (self.record.started(), self.may_grow()),
            self.footprint,
            &old_ranks,
            spares,
            is_eligible,
        )
    }
}

fn next_seat(attempt: &LiveAttempt, next: Attempt, worker: &WorkerInfo) -> Seat {
    let Some(rank) = attempt.rank_of(worker.incarnation) else {
        return Seat { worker: worker.clone(), since: next, input_bytes_before: 0 };
    };
    let seat = attempt.seats()[rank.index()].clone();
    let read = attempt.progress(rank).map_or(0, |progress| progress.own.input_bytes_read);
    Seat { input_bytes_before: read.max(seat.input_bytes_before), ..seat }
}
