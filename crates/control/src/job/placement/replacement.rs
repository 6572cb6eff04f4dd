//! When the members of an attempt that is over are replaced.
//!
//! A job takes the first worker set that it can get, unless waiting a little would give it a larger one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, Incarnation, WorkerInfo};

use super::placer::{PlacementOutcome, Placer};
use super::worker_set::{Shortage, WorkerSet};
use crate::Tick;
use crate::io::Io;
use crate::job::attempt::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::status::Meter;
use crate::ledger::Assignment;
use crate::membership::Liveness;

/// When workers trickle back, a job that could go on short-handed waits until none has come for this long.
const TRICKLE_GAP: Duration = Duration::from_secs(2);

/// How long a job that is too large for the workers in sight waits for others that the cluster has had.
const ABSENTEE_TIMEOUT: Duration = Duration::from_secs(60);

/// A paused job tries the workers that have run out of memory again after so many failure timeouts.
const MISFIT_TIMEOUTS: u32 = 60;

#[derive(Default)]
pub(crate) struct Replacement {
    paused_since: Option<Tick>,
    /// The members and the exchange of each attempt that has run out of memory since the members last computed.
    misfits: Vec<(BTreeSet<Incarnation>, Exchange)>,
    /// The names of those members.
    fitted: BTreeSet<String>,
    /// The worker sets that have found no room to load since then, each with the attempt in which it has started new executors.
    fresh_starts: BTreeMap<BTreeSet<Incarnation>, Option<Attempt>>,
}

impl Replacement {
    pub fn end_attempt(&mut self, attempt: &LiveAttempt) {
        self.note_fit(attempt);
        self.paused_since = None;
    }

    pub fn have_lasted(&self, io: &Io, duration: Duration) -> bool {
        self.paused_since.is_some_and(|since| io.has_reached(since + duration))
    }

    pub fn fill(&mut self, placer: &Placer, meter: &Meter, pace: &Pace) -> PlacementOutcome {
        let Placer { record, attempt, exclusions, context, .. } = *placer;
        self.note_fit(attempt);
        let (worker_set, ready): (_, fn(Assignment) -> PlacementOutcome) =
            match best_worker_set(placer, |_| true) {
                Ok(worker_set) => (worker_set, PlacementOutcome::Ready),
                Err(shortage) => match self.fall_back(placer, meter) {
                    Some(worker_set) => (worker_set, PlacementOutcome::FallBack),
                    None => {
                        self.paused_since.get_or_insert(context.io.now());
                        if let Some(assignment) = self.start_afresh(placer, meter, pace) {
                            return PlacementOutcome::Afresh(assignment);
                        }
                        let may_wait = !self.have_lasted(context.io, ABSENTEE_TIMEOUT);
                        return shortage.explain(placer, is_too_large(placer, meter), may_wait);
                    }
                },
            };

        let (have, want) = (worker_set.len(), record.started().workers as usize);
        let is_trickling = (self.paused_since.is_some() || attempt.is_being_taken_over())
            && !context.membership.arrivals_have_stopped(TRICKLE_GAP);
        if have < want && is_trickling {
            return PlacementOutcome::Pause(format!(
                "{have} of {want} workers are back; waiting a moment for the rest"
            ));
        }
        // A pause needs no diagnosis, which would have waited for the members to find a new leader.
        let is_expected = |worker| context.membership.liveness(worker) == Liveness::Expected;
        if record.paused_for().is_some() && record.members().iter().any(|member| is_expected(&member.worker))
        {
            return PlacementOutcome::Pause(
                "some members have yet to find this coordinator; waiting a moment for the rest".into(),
            );
        }

        let mut assignment = placer.assignment(&worker_set);
        // A worker set that shrinks assigns partitions anew anyway.
        for pair in exclusions.swaps.iter().filter(|_| have >= attempt.members().len()) {
            let position =
                |worker| assignment.members.iter().position(|member| member.worker.incarnation == worker);
            if let [Some(a), Some(b)] = pair.map(position) {
                assignment.members.swap(a, b);
            }
        }
        ready(assignment)
    }

    /// Whether [`Self::fill`] would find a worker set.
    pub fn can_be_filled(&self, placer: &Placer, meter: &Meter) -> bool {
        best_worker_set(placer, |_| true).is_ok() || self.fall_back(placer, meter).is_some()
    }

    fn note_fit(&mut self, attempt: &LiveAttempt) {
        let workers = || attempt.workers();
        if attempt.ran_out_of_memory() {
            let misfit = (workers().map(|it| it.incarnation).collect(), attempt.routes().exchange());
            self.misfits.retain(|earlier| *earlier != misfit);
            self.misfits.push(misfit);
            if attempt.found_no_room_to_load() {
                let owners = attempt.workers().map(|it| it.incarnation);
                self.fresh_starts.entry(owners.collect()).or_default();
            }
        } else if attempt.furthest().is_some() {
            (self.misfits, self.fitted) = (Vec::new(), workers().map(|it| it.name.clone()).collect());
            self.fresh_starts.clear();
        }
    }

    /// What an attempt needs depends on its members' machines, and on where its partitions come from. So a worker set that fits
    /// the footprint with which the members last computed is tried, and again after a long pause. Those very workers are tried first.
    fn fall_back<'a>(&self, placer: &Placer<'a>, meter: &Meter) -> Option<WorkerSet<'a>> {
        if self.misfits.is_empty() {
            return None;
        }
        let (footprint, exchange) =
            meter.tally().fitted.filter(|_| placer.attempt.outgrew_memory_in().is_none())?;
        let placer = Placer { footprint: Some(footprint), ..*placer };
        let context = placer.context;
        let have_expired = self.have_lasted(context.io, MISFIT_TIMEOUTS * context.config.failure_timeout);
        let is_untried = |worker_set: &WorkerSet| {
            have_expired
                || !self
                    .misfits
                    .contains(&(worker_set.iter().map(|(worker, _)| worker.incarnation).collect(), exchange))
        };
        let as_before = best_worker_set(&placer, |worker| self.fitted.contains(&worker.name));
        as_before
            .ok()
            .filter(is_untried)
            .or_else(|| best_worker_set(&placer, |_| true).ok().filter(is_untried))
    }

    /// Returns an assignment in which all members start new executors, if a whole worker set has found no room to build an unsaved graph again.
    ///
    /// An executor that has computed has less memory free than it had in the first load, and a checkpoint obliges it to
    /// number the vertices as that load did. So the job gives up the checkpoint on the workers, but first waits for
    /// larger workers for as long as losing it costs. Each worker set is tried once.
    fn start_afresh(&mut self, placer: &Placer, meter: &Meter, pace: &Pace) -> Option<Assignment> {
        let record = placer.record;
        let (workers, next) = (record.started().workers as usize, record.next_attempt());
        if self.fresh_starts.is_empty() || !record.checkpoints.is_empty() {
            return None;
        }
        let placer = Placer { footprint: Some(meter.tally().fitted?.0), ..*placer };
        let worker_set =
            best_worker_set(&placer, |_| true).ok().filter(|worker_set| worker_set.len() >= workers)?;
        let members = worker_set.iter().map(|(worker, _)| worker.incarnation).collect();
        if !self.have_lasted(placer.context.io, stake(&placer, meter, pace, None))
            || *self.fresh_starts.get_mut(&members)?.get_or_insert(next) != next
        {
            return None;
        }
        let mut assignment = placer.assignment(&worker_set);
        assignment
            .members
            .iter_mut()
            .for_each(|member| (member.since, member.input_bytes_before) = (next, 0));
        Some(assignment)
    }
}

/// Evicted workers are taken only if their exclusion has expired and there is no worker set without them, or if they lacked room in
/// a smaller worker set than they would now be in. If that lack is not certain, there must again be no worker set without them.
/// Then it may also have passed, so one whose exclusion has expired helps to make up such a larger worker set.
fn best_worker_set<'a>(
    placer: &Placer<'a>,
    is_wanted: impl Fn(&WorkerInfo) -> bool,
) -> Result<WorkerSet<'a>, Shortage> {
    let has_served = |worker: &WorkerInfo| placer.exclusions.is_served(worker, placer.context.io);
    let without_excluded =
        placer.worker_set(|worker| is_wanted(worker) && placer.exclusions.on(worker).is_none());
    let crowded_among = |worker: &WorkerInfo| {
        placer
            .exclusions
            .crowding_of(worker)
            .filter(|it| it.is_certain || without_excluded.is_err())
            .map(|it| it.members)
    };
    let sizes = BTreeSet::from_iter(placer.context.membership.joined().filter_map(crowded_among));
    let larger_than = |size: usize| {
        let may_do = |worker: &WorkerInfo| {
            !placer.exclusions.is_excluded(worker)
                || crowded_among(worker).is_some_and(|it| it <= size)
                || (placer.exclusions.crowding_of(worker).is_some_and(|it| !it.is_certain)
                    && has_served(worker))
        };
        let worker_set = placer.worker_set(|worker| is_wanted(worker) && may_do(worker)).ok()?;
        (worker_set.len() > size.max(without_excluded.as_ref().map_or(0, Vec::len))).then_some(worker_set)
    };
    match sizes.into_iter().rev().find_map(larger_than) {
        Some(worker_set) => Ok(worker_set),
        None => {
            without_excluded.or_else(|_| placer.worker_set(|worker| is_wanted(worker) && has_served(worker)))
        }
    }
}

/// Whether the job has run out of memory, and has never shown that it fits. One that has waits for more memory, unless
/// its own supersteps have outgrown a cluster that exists only for it, or one call has outgrown every worker that it has had.
fn is_too_large(placer: &Placer, meter: &Meter) -> bool {
    let Placer { record, attempt, context, .. } = *placer;
    let has_been_further = meter.counters().supersteps_redone > 0 || !record.checkpoints.is_empty();
    match attempt.outgrew_memory_in() {
        Some(0) if !has_been_further => true,
        Some(_) => {
            context.config.ephemeral.is_some() || attempt.outgrew_any_worker_of(record.most_memory_bytes)
        }
        None => attempt.ran_out_of_memory() && !meter.tally().loaded && record.checkpoints.is_empty(),
    }
}

/// Returns the time that going back to the checkpoint of this superstep would cost, or to the start if there is none.
pub(in crate::job) fn stake(
    Placer { record, attempt, .. }: &Placer,
    meter: &Meter,
    pace: &Pace,
    stored: Option<u64>,
) -> Duration {
    let status = meter.counters();
    let supersteps = status.superstep.saturating_sub(stored.unwrap_or(0));
    let loading = Duration::from_secs_f64(if stored.is_none() { status.seconds.loading() } else { 0.0 });
    // A new leader has timed no superstep, but the members or the log may tell how long one takes.
    let logged = &record.tally.status;
    let logged_supersteps = logged.superstep + logged.supersteps_redone;
    let superstep_time = (pace.usual().or_else(|| attempt.mean_superstep()))
        .or_else(|| Duration::try_from_secs_f64(logged.seconds.compute / logged_supersteps as f64).ok());
    loading
        + superstep_time
            .unwrap_or_default()
            .mul_f64(supersteps as f64)
            .max(meter.time_since(stored.unwrap_or(0)))
}
