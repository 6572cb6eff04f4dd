//! When the members of an attempt that is over are replaced.
//!
//! A job takes the first team that it can get, unless waiting a little would give it a larger one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, Incarnation, WorkerInfo};

use super::prospects::{Prospects, Staffing};
use super::team::{Shortage, Team};
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::status::Meter;
use crate::ledger::Roster;
use crate::membership::Liveness;

/// When workers trickle back, a job that could go on short-handed waits until none has come for this long.
const TRICKLE_GAP: Duration = Duration::from_secs(2);

/// How long a job that is too large for the workers in sight waits for others that the cluster has had.
const ABSENTEE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Vacancies {
    paused_since: Option<Tick>,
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
        self.paused_since = None;
    }

    pub fn have_lasted(&self, io: &Io, duration: Duration) -> bool {
        self.paused_since.is_some_and(|since| io.has_reached(since + duration))
    }

    pub fn fill(&mut self, prospects: &Prospects, meter: &Meter, pace: &Pace) -> Staffing {
        let Prospects { record, attempt, exclusions, context, .. } = *prospects;
        self.note_fit(attempt);
        let (team, ready): (_, fn(Roster) -> Staffing) = match best_team(prospects, |_| true) {
            Ok(team) => (team, Staffing::Ready),
            Err(shortage) => match self.fall_back(prospects, meter) {
                Some(team) => (team, Staffing::FallBack),
                None => {
                    self.paused_since.get_or_insert(context.io.now());
                    if let Some(roster) = self.start_afresh(prospects, meter, pace) {
                        return Staffing::Afresh(roster);
                    }
                    let is_patient = !self.have_lasted(context.io, ABSENTEE_PATIENCE);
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
        let is_expected = |worker| context.membership.liveness(worker) == Liveness::Expected;
        if record.paused_for().is_some() && record.seats().iter().any(|seat| is_expected(&seat.worker)) {
            return Staffing::Pause(
                "some members have yet to find this coordinator; waiting a moment for the rest".into(),
            );
        }

        let mut roster = prospects.roster(&team);
        // A team that shrinks deals partitions anew anyway.
        for pair in exclusions.swaps.iter().filter(|_| have >= attempt.seats().len()) {
            let position = |worker| roster.seats.iter().position(|seat| seat.worker.incarnation == worker);
            if let [Some(a), Some(b)] = pair.map(position) {
                roster.seats.swap(a, b);
            }
        }
        ready(roster)
    }

    /// Whether [`Self::fill`] would find a team.
    pub fn can_be_filled(&self, prospects: &Prospects, meter: &Meter) -> bool {
        best_team(prospects, |_| true).is_ok() || self.fall_back(prospects, meter).is_some()
    }

    fn note_fit(&mut self, attempt: &LiveAttempt) {
        let workers = || attempt.seats().iter().map(|seat| &seat.worker);
        if attempt.ran_out_of_memory() {
            let misfit = (workers().map(|it| it.incarnation).collect(), attempt.routes().exchange());
            self.misfits.retain(|earlier| *earlier != misfit);
            self.misfits.push(misfit);
            if attempt.found_no_room_to_load() {
                let owners = attempt.seats().iter().map(|seat| seat.worker.incarnation);
                self.fresh_starts.entry(owners.collect()).or_default();
            }
        } else if attempt.furthest().is_some() {
            (self.misfits, self.fitted) = (Vec::new(), workers().map(|it| it.name.clone()).collect());
            self.fresh_starts.clear();
        }
    }

    /// What an attempt needs depends on its members' machines, and on where its partitions come from. So a team that fits
    /// the footprint with which the members last computed is tried once, and those very workers are tried first.
    fn fall_back<'a>(&self, prospects: &Prospects<'a>, meter: &Meter) -> Option<Team<'a>> {
        if self.misfits.is_empty() {
            return None;
        }
        let (footprint, exchange) =
            meter.tally().fitted.filter(|_| prospects.attempt.outgrew_memory_in().is_none())?;
        let prospects = Prospects { footprint: Some(footprint), ..*prospects };
        let is_untried = |team: &Team| {
            !self.misfits.contains(&(team.iter().map(|(worker, _)| worker.incarnation).collect(), exchange))
        };
        let as_before = best_team(&prospects, |worker| self.fitted.contains(&worker.name));
        as_before.ok().filter(is_untried).or_else(|| best_team(&prospects, |_| true).ok().filter(is_untried))
    }

    /// Gives a roster in which all members start new executors, if a whole team has found no room to build an unsaved graph again.
    ///
    /// An executor that has computed has less memory free than it had in the first load, and a checkpoint obliges it to
    /// number the vertices as that load did. So the job gives up the checkpoint on the workers, but first waits for
    /// larger workers for as long as losing it costs. Each team is tried once.
    fn start_afresh(&mut self, prospects: &Prospects, meter: &Meter, pace: &Pace) -> Option<Roster> {
        let record = prospects.record;
        let (workers, next) = (record.started().workers as usize, record.next_attempt());
        if self.fresh_starts.is_empty() || !record.checkpoints.is_empty() {
            return None;
        }
        let prospects = Prospects { footprint: Some(meter.tally().fitted?.0), ..*prospects };
        let team = best_team(&prospects, |_| true).ok().filter(|team| team.len() >= workers)?;
        let members = team.iter().map(|(worker, _)| worker.incarnation).collect();
        if !self.have_lasted(prospects.context.io, stake(&prospects, meter, pace, None))
            || *self.fresh_starts.get_mut(&members)?.get_or_insert(next) != next
        {
            return None;
        }
        let mut roster = prospects.roster(&team);
        roster.seats.iter_mut().for_each(|seat| (seat.since, seat.input_bytes_before) = (next, 0));
        Some(roster)
    }
}

/// Evicted workers are taken only if they have served their time and there is no team without them, or if they lacked room in
/// a smaller team than they would now be in. If that lack is not certain, there must again be no team without them.
fn best_team<'a>(
    prospects: &Prospects<'a>,
    is_wanted: impl Fn(&WorkerInfo) -> bool,
) -> Result<Team<'a>, Shortage> {
    let has_served = |worker: &WorkerInfo| prospects.exclusions.is_served(worker, prospects.context.io);
    let without_excluded =
        prospects.team(|worker| is_wanted(worker) && prospects.exclusions.on(worker).is_none());
    let crowded_among = |worker: &WorkerInfo| {
        prospects
            .exclusions
            .crowding_of(worker)
            .filter(|it| it.is_certain || without_excluded.is_err())
            .map(|it| it.members)
    };
    let sizes = BTreeSet::from_iter(prospects.context.membership.joined().filter_map(crowded_among));
    let larger_than = |size: usize| {
        let may_do = |worker: &WorkerInfo| {
            !prospects.exclusions.is_excluded(worker) || crowded_among(worker).is_some_and(|it| it <= size)
        };
        let team = prospects.team(|worker| is_wanted(worker) && may_do(worker)).ok()?;
        (team.len() > size.max(without_excluded.as_ref().map_or(0, Vec::len))).then_some(team)
    };
    match sizes.into_iter().rev().find_map(larger_than) {
        Some(team) => Ok(team),
        None => {
            without_excluded.or_else(|_| prospects.team(|worker| is_wanted(worker) && has_served(worker)))
        }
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
        None => attempt.ran_out_of_memory() && !meter.tally().loaded && record.checkpoints.is_empty(),
    }
}

/// Returns the time that going back to the checkpoint of this superstep would cost, or to the start if there is none.
pub(in crate::job) fn stake(
    Prospects { record, attempt, .. }: &Prospects,
    meter: &Meter,
    pace: &Pace,
    stored: Option<u64>,
) -> Duration {
    let status = meter.counters();
    let supersteps = status.superstep.saturating_sub(stored.unwrap_or(0));
    let loading = Duration::from_secs_f64(if stored.is_none() { status.seconds.load } else { 0.0 });
    // A new leader has timed no superstep, but the members or the log may tell how long one takes.
    let logged = &record.tally.status;
    let logged_supersteps = logged.superstep + logged.supersteps_redone;
    let superstep_time = (pace.usual().or_else(|| attempt.mean_superstep()))
        .or_else(|| Duration::try_from_secs_f64(logged.seconds.compute / logged_supersteps as f64).ok());
    loading + superstep_time.unwrap_or_default().mul_f64(supersteps as f64)
}
