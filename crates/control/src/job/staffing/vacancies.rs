//! When the members of an attempt that is over are replaced.
//!
//! A job takes the first team that it can get, unless waiting a little would give it a larger one, or would save the
//! checkpoint on the peers. Every such wait is bounded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, Incarnation, WorkerInfo};

use super::shortage::Shortage;
use super::team::Team;
use super::{Prospects, Reserves, Staffing, donors};
use crate::Tick;
use crate::coordinator::membership::{Standing, await_closed_port};
use crate::io::{Io, Task};
use crate::job::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::status::Meter;
use crate::ledger::{JobRecord, Roster, Seat};

/// When workers trickle back, a job that could go on short-handed waits until none has come for this long.
const TRICKLE_GAP: Duration = Duration::from_secs(2);

/// How long a job that is too large for the workers in sight waits for others that the cluster has had.
const ABSENTEE_PATIENCE: Duration = Duration::from_secs(60);

/// Silent members that hold the checkpoint are waited for as long as losing it would cost, within these numbers of
/// failure timeouts.
const LEAST_HOLDER_TIMEOUTS: u32 = 2;
const MOST_HOLDER_TIMEOUTS: u32 = 12;

#[derive(Default)]
pub(crate) struct Vacancies {
    paused_since: Option<Tick>,
    /// Since when there has been a team that lacks holders of the checkpoint.
    lacks_holders_since: Option<Tick>,
    /// Each of these ends when that worker proves to be dead.
    probes: BTreeMap<Incarnation, Task<()>>,
    /// The members and the exchange of each attempt that has run out of memory since the members last computed.
    misfits: Vec<(BTreeSet<Incarnation>, Exchange)>,
    /// The names of those members.
    fitted: BTreeSet<String>,
    /// The teams that have found no room to load since then, each with the attempt in which it has started new executors.
    fresh_starts: BTreeMap<BTreeSet<Incarnation>, Option<Attempt>>,
}

impl Vacancies {
    pub fn end_attempt(&mut self, attempt: &LiveAttempt) {
        self.note_fit(attempt);
        (self.paused_since, self.lacks_holders_since, self.probes) = Default::default();
    }

    pub fn have_lasted(&self, io: &Io, duration: Duration) -> bool {
        self.paused_since.is_some_and(|since| io.has_reached(since + duration))
    }

    pub fn lack_holders(&self) -> bool {
        self.lacks_holders_since.is_some()
    }

    pub fn fill(
        &mut self,
        io: &Io,
        prospects: &Prospects,
        reserves: &Reserves,
        (meter, pace): (&Meter, &Pace),
        has_given_leavers_up: bool,
    ) -> Staffing {
        let Prospects { record, attempt, bars, context, .. } = *prospects;
        self.note_fit(attempt);
        let (team, ready): (_, fn(Roster) -> Staffing) = match best_team(io, prospects, |_| true) {
            Ok(team) => {
                (prospects.team_with_needed_leavers(has_given_leavers_up).unwrap_or(team), Staffing::Ready)
            }
            Err(shortage) => match self.fall_back(io, prospects, meter) {
                Some(team) => (team, Staffing::FallBack),
                None => {
                    self.paused_since.get_or_insert(io.now());
                    self.lacks_holders_since = None;
                    if let Some(roster) = self.last_hand_over(io, prospects, reserves, has_given_leavers_up) {
                        return Staffing::Ready(roster);
                    }
                    if let Some(roster) = self.start_afresh(io, prospects, meter, pace) {
                        return Staffing::Afresh(roster);
                    }
                    let is_patient = !self.have_lasted(io, ABSENTEE_PATIENCE);
                    return shortage.explain(prospects, is_too_large(prospects, meter), is_patient);
                }
            },
        };

        let (have, want) = (team.len(), record.started().workers as usize);
        let is_trickling = (self.paused_since.is_some() || attempt.is_being_taken_over())
            && !context.membership.arrivals_have_stopped(TRICKLE_GAP);
        if have < want && is_trickling {
            return Staffing::Pause(format!(
                "{have} of {want} workers are back; waiting a moment for the rest"
            ));
        }
        // A pause needs no diagnosis, which would have waited for the members to find a new leader.
        let is_expected = |worker| context.membership.standing(worker) == Standing::Expected;
        if record.paused_for().is_some() && record.seats().iter().any(|seat| is_expected(&seat.worker)) {
            return Staffing::Pause(
                "some members have yet to find this coordinator; waiting a moment for the rest".into(),
            );
        }

        let mut roster = prospects.roster(&team);
        // A team that shrinks deals partitions anew anyway.
        for pair in bars.swaps.iter().filter(|_| have >= attempt.owner_seats().len()) {
            let position = |worker| roster.seats.iter().position(|seat| seat.worker.incarnation == worker);
            if let [Some(a), Some(b)] = pair.map(position) {
                roster.seats.swap(a, b);
            }
        }
        reserves.recall(&mut roster, prospects);
        donors::seat(&mut roster, prospects, reserves, has_given_leavers_up);
        roster.reserves = reserves.beside(&roster.seats, prospects);
        match self.awaited_holder(
            io,
            prospects,
            reserves,
            &roster,
            stake(prospects, meter, pace, stored_superstep(record)),
        ) {
            Some(name) => Staffing::Wait(format!(
                "waiting a moment for worker {name}, which may have the only copy of part of the newest checkpoint"
            )),
            None => ready(roster),
        }
    }

    /// Whether [`Self::fill`] would find a team if other jobs gave their workers up.
    pub fn need_only_busy_workers(&self, io: &Io, prospects: &Prospects, meter: &Meter) -> bool {
        let prospects = Prospects { context: &prospects.context_without_other_jobs(), ..*prospects };
        best_team(io, &prospects, |_| true).is_ok() || self.fall_back(io, &prospects, meter).is_some()
    }

    /// Gives the roster of an attempt in which workers that have notice are donors, for a job that must pause all the same.
    /// Its reserves get seats in the same way if another job lacks workers, since that would take them sooner or later.
    /// The members would give up a checkpoint that they lack part of, so there is none while a silent worker may have that part.
    fn last_hand_over(
        &mut self,
        io: &Io,
        prospects: &Prospects,
        reserves: &Reserves,
        has_given_leavers_up: bool,
    ) -> Option<Roster> {
        let needs_leavers = prospects.needs_leavers(reserves);
        let are_reserves_wanted = prospects.context.several_wait && !reserves.is_empty();
        let is_leaving =
            |seat: &Seat| prospects.context.membership.standing(&seat.worker) == Standing::Leaving;
        let is_of_use = |roster: &Roster| {
            (needs_leavers && donors::of(roster).iter().any(is_leaving))
                || (are_reserves_wanted && reserves.are_called_in(roster, prospects.record))
        };
        let hand_over = || prospects.hand_over(reserves, has_given_leavers_up);
        let roster = match (needs_leavers || are_reserves_wanted).then(hand_over)? {
            Some(roster) => Some(roster).filter(is_of_use)?,
            None => needs_leavers.then(|| prospects.of_leavers(reserves))??,
        };
        let lacks_holders =
            may_lack_holders(prospects, &roster) && self.silent_holder(io, prospects, reserves).is_some();
        (!lacks_holders).then_some(roster)
    }

    fn note_fit(&mut self, attempt: &LiveAttempt) {
        let workers = || attempt.seats().iter().map(|seat| &seat.worker);
        if attempt.ran_out_of_memory() {
            let misfit = (workers().map(|it| it.incarnation).collect(), attempt.routes().exchange());
            self.misfits.retain(|earlier| *earlier != misfit);
            self.misfits.push(misfit);
            if attempt.found_no_room_to_load() {
                let owners = attempt.owner_seats().iter().map(|seat| seat.worker.incarnation);
                self.fresh_starts.entry(owners.collect()).or_default();
            }
        } else if attempt.furthest().is_some() {
            (self.misfits, self.fitted) = (Vec::new(), workers().map(|it| it.name.clone()).collect());
            self.fresh_starts.clear();
        }
    }

    /// What an attempt needs depends on its members' machines, and on where its partitions come from. So a team that fits
    /// the footprint with which the members last computed is tried once, and those very workers are tried first.
    fn fall_back<'a>(&self, io: &Io, prospects: &Prospects<'a>, meter: &Meter) -> Option<Team<'a>> {
        if self.misfits.is_empty() {
            return None;
        }
        let (footprint, exchange) =
            meter.fitted().filter(|_| prospects.attempt.outgrew_memory_in().is_none())?;
        let prospects = Prospects { footprint: Some(footprint), ..*prospects };
        let is_untried = |team: &Team| {
            !self.misfits.contains(&(team.iter().map(|(worker, _)| worker.incarnation).collect(), exchange))
        };
        let as_before = best_team(io, &prospects, |worker| self.fitted.contains(&worker.name));
        as_before
            .ok()
            .filter(is_untried)
            .or_else(|| best_team(io, &prospects, |_| true).ok().filter(is_untried))
    }

    /// Gives a roster in which all members start new executors, if a whole team has found no room to build an unsaved graph again.
    ///
    /// An executor that has computed has less memory free than it had in the first load, and a checkpoint obliges it to
    /// number the vertices as that load did. The checkpoint on the peers ends with the executors, so the job first waits for
    /// larger workers for as long as losing it costs. Each team is tried once.
    fn start_afresh(&mut self, io: &Io, prospects: &Prospects, meter: &Meter, pace: &Pace) -> Option<Roster> {
        let record = prospects.record;
        let (workers, next) = (record.started().workers as usize, record.next_attempt());
        if self.fresh_starts.is_empty() || !record.checkpoints.is_empty() {
            return None;
        }
        let prospects = Prospects { footprint: Some(meter.fitted()?.0), ..*prospects };
        let team = best_team(io, &prospects, |_| true).ok().filter(|team| team.len() >= workers)?;
        let members = team.iter().map(|(worker, _)| worker.incarnation).collect();
        if !self.have_lasted(io, stake(&prospects, meter, pace, stored_superstep(record)))
            || *self.fresh_starts.get_mut(&members)?.get_or_insert(next) != next
        {
            return None;
        }
        let mut roster = prospects.roster(&team);
        roster.seats.iter_mut().for_each(|seat| (seat.since, seat.input_bytes_before) = (next, 0));
        Some(roster)
    }

    /// Names a silent worker without which the roster may lose the checkpoint on the peers, while it is worth waiting for.
    fn awaited_holder(
        &mut self,
        io: &Io,
        prospects: &Prospects,
        reserves: &Reserves,
        roster: &Roster,
        stake: Duration,
    ) -> Option<String> {
        if !may_lack_holders(prospects, roster) {
            self.lacks_holders_since = None;
            return None;
        }
        let (silent, context) = (self.silent_holder(io, prospects, reserves), prospects.context);
        let (since, timeout) =
            (*self.lacks_holders_since.get_or_insert(io.now()), context.config.failure_timeout);
        // A standby may reach the holders, and needs a few timeouts to find that out and take over.
        let stake = if context.membership.has_named_standbys() { Duration::MAX } else { stake };
        let patience = stake.clamp(timeout * LEAST_HOLDER_TIMEOUTS, timeout * MOST_HOLDER_TIMEOUTS);
        silent.filter(|_| !io.has_reached(since + patience))
    }

    /// Names a member or a reserve that is out of touch, and is not known to be dead.
    pub fn silent_holder(&mut self, io: &Io, prospects: &Prospects, reserves: &Reserves) -> Option<String> {
        let Prospects { record, attempt, context, .. } = *prospects;
        // A worker that has been succeeded by another of its name is dead.
        let present = BTreeSet::from_iter(context.membership.joined().map(|worker| &worker.name));
        // An owner that has only come to get states from donors has none that the other members lack, while those are all there.
        let is_new = |seat: &Seat| seat.since == attempt.plan().attempt;
        let is_there = |(rank, seat): (_, &Seat)| {
            matches!(context.membership.standing(&seat.worker), Standing::Present | Standing::Leaving)
                && !attempt.has_broken_down(rank)
        };
        let are_states_with_donors = attempt.has_donors()
            && !attempt.has_gathered()
            && attempt.ranks().zip(attempt.seats()).all(|it| is_new(it.1) || is_there(it));
        let members = record.seats().iter().filter(|seat| !(are_states_with_donors && is_new(seat)));
        let holders = members.map(|seat| &seat.worker).chain(reserves.workers());
        let silent = Vec::from_iter(
            holders
                .filter(|worker| {
                    !present.contains(&worker.name) && !context.membership.has_just_died(worker.incarnation)
                })
                .filter(|worker| {
                    let probe = || Task::start(io, |io| await_closed_port(io, worker.address.clone()));
                    self.probes.entry(worker.incarnation).or_insert_with(probe).poll().is_none()
                }),
        );
        silent.first().map(|worker| worker.name.clone())
    }
}

/// Whether the members of the roster may lack part of the checkpoint on the peers.
fn may_lack_holders(Prospects { record, attempt, .. }: &Prospects, roster: &Roster) -> bool {
    let seated = BTreeSet::from_iter(roster.seats.iter().map(|seat| seat.worker.incarnation));
    let is_gone = |rank| !seated.contains(&attempt.worker(rank).incarnation) || attempt.has_broken_down(rank);
    attempt.may_need_leavers() || attempt.risks_checkpoint_without(record, is_gone)
}

/// Evicted workers are taken only if they have served their time and there is no team without them, or if they lacked room in
/// a smaller team than they would now be in. If that lack is not certain, there must again be no team without them.
fn best_team<'a>(
    io: &Io,
    prospects: &Prospects<'a>,
    is_wanted: impl Fn(&WorkerInfo) -> bool,
) -> Result<Team<'a>, Shortage> {
    let has_served =
        |worker: &WorkerInfo| prospects.bars.on(worker).is_none_or(|bar| io.has_reached(bar.until));
    let unbarred = prospects.team(|worker| is_wanted(worker) && prospects.bars.on(worker).is_none());
    let crowded_among = |worker: &WorkerInfo| {
        prospects
            .bars
            .crowding_of(worker)
            .filter(|it| it.is_certain || unbarred.is_err())
            .map(|it| it.members)
    };
    let sizes = BTreeSet::from_iter(prospects.context.membership.joined().filter_map(crowded_among));
    let larger_than = |size: usize| {
        let may_do = |worker: &WorkerInfo| {
            !prospects.bars.is_barred(worker) || crowded_among(worker).is_some_and(|it| it <= size)
        };
        let team = prospects.team(|worker| is_wanted(worker) && may_do(worker)).ok()?;
        (team.len() > size.max(unbarred.as_ref().map_or(0, Vec::len))).then_some(team)
    };
    match sizes.into_iter().rev().find_map(larger_than) {
        Some(team) => Ok(team),
        None => unbarred.or_else(|_| prospects.team(|worker| is_wanted(worker) && has_served(worker))),
    }
}

/// Whether the job has run out of memory, and has never shown that it fits. One that has waits for more memory, unless
/// its own supersteps have outgrown a cluster that exists only for it.
fn is_too_large(prospects: &Prospects, meter: &Meter) -> bool {
    let Prospects { record, attempt, context, .. } = *prospects;
    let has_been_further = meter.counters().supersteps_redone > 0 || !record.checkpoints.is_empty();
    match attempt.outgrew_memory_in() {
        Some(0) if !has_been_further => true,
        Some(_) => context.config.ephemeral.is_some(),
        None => attempt.ran_out_of_memory() && !meter.has_loaded() && record.checkpoints.is_empty(),
    }
}

fn stored_superstep(record: &JobRecord) -> Option<u64> {
    record.newest_checkpoint().map(|id| id.superstep)
}

/// Returns the time that going back to the checkpoint of this superstep would cost, or to the start if there is none.
pub(in crate::job) fn stake(
    Prospects { record, attempt, .. }: &Prospects,
    meter: &Meter,
    pace: &Pace,
    stored: Option<u64>,
) -> Duration {
    let status = meter.counters();
    // Until the members have resumed, the status has only the superstep that the log was certain of.
    let reached = status.superstep.max(meter.tally().rolled_back_from.unwrap_or(0));
    let supersteps = reached.saturating_sub(stored.unwrap_or(0));
    let loading = Duration::from_secs_f64(if stored.is_none() { status.seconds.load } else { 0.0 });
    // A new leader has timed no superstep, but the members or the log may tell how long one takes.
    let logged = &record.tally.status;
    let logged_supersteps =
        logged.superstep.max(record.tally.rolled_back_from.unwrap_or(0)) + logged.supersteps_redone;
    let superstep_time = (pace.usual().or_else(|| attempt.mean_superstep()))
        .or_else(|| Duration::try_from_secs_f64(logged.seconds.compute / logged_supersteps as f64).ok());
    loading + superstep_time.unwrap_or_default().mul_f64(supersteps as f64)
}
