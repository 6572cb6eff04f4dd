//! When an attempt that is still loading is given up for one with better shares. What has been read stays in the spools.
//!
//! Reading shows how fast each machine's cores and link are, and shares cost least to change before anything is built. A renumbering
//! keeps all cores busy for far longer, and so shows the slow hosts that reading does not.
//!
//! Nobody knows when lost machines will be replaced, so a job never waits for them if the survivors can hold its graph. If they
//! come while the survivors still load, waiting would have been quicker, and a restart then loses nothing against having waited.

use std::time::Duration;

use lockstep_protocol::{Activity, Footprint, Phases, Progress, READ_FRACTION, WorkerInfo};

use super::change::{Change, with_all, without_stragglers};
use super::payoff::{LEAST_GAIN_FOR_UNEVEN_SHARES, reading_seconds};
use super::shares::LEAST_COST;
use crate::job::attempt::LiveAttempt;
use crate::job::health::cost::RESTART_PER_MEMBER;
use crate::job::pace::Pace;
use crate::job::placement::Placer;
use crate::job::slowness::{self, TOLERANCE, round_to};
use crate::ledger::JobRecord;
use crate::membership::WAVE_GAP;

/// After a shorter load a move is cheap too, and users see no rollback.
const LEAST_LOADING: Duration = Duration::from_secs(45);

/// Some steps of a renumbering are a few members' work, so it is judged only after so long.
const LEAST_RENUMBERING: Duration = Duration::from_secs(10);

/// All that follows the reading is expected to take this many times as long. The main job's took two to five times.
const REST_OF_JOB: f64 = 3.0;

/// Even among equal machines, the last one of a superstep takes about this many times as long as the mean.
const LAST_OF_EQUALS: f64 = 1.5;

/// The speed of reading shows a slow link, but so would a slow server that holds a machine's files. It must differ by this factor.
const READING_TOLERANCE: f64 = 2.5;

/// The job's footprint is not known yet, so a member gets more partitions only if it has so much memory for each of their edges.
const AMPLE_BYTES_AN_EDGE: u64 = 32;

/// Returns the shares that the first load has shown to be better, once most members have done their reading. The log gets the
/// figures when that is so or all have read, unless it `has_explained` them.
pub(super) fn reshare(placer: &Placer, has_explained: &mut bool) -> Option<Change> {
    let Placer { record, attempt, .. } = *placer;
    // The survey begins only when the last member has read, but it alone shows that a member had nothing to read.
    let has_read = |progress: &&Progress| {
        progress.loaded_fraction >= READ_FRACTION
            || progress.own.timing.activity_micros[Activity::Survey as usize] > 0
    };
    let readers_done = attempt.progresses().filter(has_read).count();
    if record.spec.repeatable
        || record.tally.loaded
        || attempt.plan().resume_from.is_some()
        || attempt.furthest().is_some()
        || attempt.is_inherited()
        || 2 * readers_done <= attempt.members().len()
    {
        return None;
    }
    // The next attempt keeps the links and what has been read.
    let phases @ Phases { survey, regions, shuffle, build, plan, .. } = attempt.phases();
    // The reading and the renumbering may each change the shares once.
    let is_renumbering = regions >= LEAST_RENUMBERING.as_secs_f64() && shuffle == 0.0;
    if record.tally.status.moves > u32::from(is_renumbering) {
        return None;
    }
    let restart = LEAST_COST.max(RESTART_PER_MEMBER * attempt.members().len() as u32).as_secs_f64();
    let (read, cost) = (reading_seconds(&phases), restart + survey + regions + shuffle + build + plan);
    // The loads are those of the last member, where a usual one has 1. What a member has read and then `shed` crosses its link again.
    let pays = |present: f64, next: f64, shed: f64| {
        let gain = 1.0 - next.max(LAST_OF_EQUALS) / present;
        let judged = if is_renumbering { read + regions } else { read };
        gain >= LEAST_GAIN_FOR_UNEVEN_SHARES && gain * REST_OF_JOB * judged - shed * read > cost
    };
    let by_rank = |figures: &[f64], tolerance| {
        Vec::from_iter(
            attempt.machines().iter().map(|&it| round_to(1.0, figures[it as usize].max(1.0), tolerance)),
        )
    };
    if is_renumbering {
        // Much of this work follows what a member has read, so a smaller share alone would not help.
        let cores = by_rank(&slowness::of_renumbering(attempt), TOLERANCE);
        let worst = cores.iter().copied().fold(1.0, f64::max);
        let change = pays(worst, 1.0, 0.0).then(|| best_shares(placer, &cores, &cores, &pays))?;
        return change.filter(|it| !it.leavers.is_empty());
    }
    let cores = by_rank(&slowness::of_cores(attempt, None), TOLERANCE);
    let reading = by_rank(&slowness::of_reading(attempt), READING_TOLERANCE);
    let slownesses = Vec::from_iter(cores.iter().zip(&reading).map(|(it, &reading)| it.max(reading)));
    let [at_coding, at_reading] = [&cores, &reading].map(|it| it.iter().copied().fold(1.0, f64::max));
    let worst = at_coding.max(at_reading);
    let change = pays(worst, 1.0, 0.0).then(|| best_shares(placer, &slownesses, &cores, &pays)).flatten();
    let is_settled = change.is_some() || (worst > 1.0 && readers_done == attempt.members().len());
    if is_settled && !std::mem::replace(has_explained, true) {
        let verdict = if change.is_some() { "pay" } else { "would not pay" };
        tracing::info!(
            event = "move_weighed",
            "other shares {verdict}: in {read:.1} s of reading, the slowest machines took {at_coding:.1} times as long as most to \
             code an edge and {at_reading:.1} times as long to read one, and a new attempt would cost {cost:.1} s"
        );
    }
    change
}

/// Returns the change that suits the `slownesses`, if it `pays`.
fn best_shares(
    placer: &Placer,
    slownesses: &[f64],
    cores: &[f64],
    pays: &dyn Fn(f64, f64, f64) -> bool,
) -> Option<Change> {
    let (attempt, start) = (placer.attempt, placer.record.started());
    let ample =
        Footprint::in_memory(0, AMPLE_BYTES_AN_EDGE * start.estimated_edges / u64::from(start.partitions));
    let placer = &Placer { footprint: placer.footprint.or(Some(ample)), ..*placer };
    let change = match without_stragglers(placer, slownesses, cores, |_| false) {
        Some(change) => change.by_slowness(placer, slownesses)?,
        None => with_all(placer, slownesses)?,
    };
    let share = |partitions: u32| {
        f64::from(partitions) * attempt.members().len() as f64 / f64::from(start.partitions)
    };
    let present = attempt.partition_counts().into_iter().zip(slownesses).map(|(held, it)| share(held) * it);
    let quotas = change.assignment.partition_counts();
    let next = quotas.iter().zip(&change.assignment.members).map(|(&quota, it)| share(quota) * it.slowness());
    let shed = 1.0 - share(*quotas.iter().min()?).min(1.0);
    pays(present.fold(0.0, f64::max), next.fold(0.0, f64::max), shed).then_some(change)
}

#[derive(Default)]
pub(super) struct Restart {
    /// This is how long one worker would take for the supersteps that were left when the job last computed.
    worker_seconds_left: f64,
}

impl Restart {
    /// This is called while the members compute.
    pub fn observe(&mut self, attempt: &LiveAttempt, pace: &Pace) {
        if let Some((supersteps, each)) = attempt.supersteps_left().zip(pace.usual()) {
            self.worker_seconds_left =
                supersteps as f64 * each.as_secs_f64() * attempt.members().len() as f64;
        }
    }

    /// Returns the joiners, if they would save more time than the attempt would lose. It has been loading for so long.
    pub fn examine(
        &self,
        placer: &Placer,
        loading: Duration,
        is_untried: &dyn Fn(&WorkerInfo) -> bool,
    ) -> Option<Vec<WorkerInfo>> {
        let Placer { record, attempt, context, .. } = *placer;
        let members = attempt.members().len();
        let replacement = (record.started().workers as usize).saturating_sub(members);
        if replacement == 0
            || loading < LEAST_LOADING
            || attempt.furthest().is_some()
            || attempt.is_inherited()
            // A renumbering is never begun again for joiners, who get their share by a move after it.
            || attempt.progresses().any(|it| it.own.timing.activity_micros[Activity::Regions as usize] > 0)
        {
            return None;
        }
        let joiners = Some(placer.newcomers(replacement, is_untried)).filter(|it| !it.is_empty())?;
        let are_gathered = joiners.len() == replacement || context.membership.arrivals_have_stopped(WAVE_GAP);

        // Loading is expected to last as long again.
        let seconds_left = loading.as_secs_f64() + self.worker_seconds_left / members as f64;
        let gained_seconds = seconds_left * joiners.len() as f64 / (members + joiners.len()) as f64
            + avoided_move_seconds(record);
        // The next attempt keeps what has been read.
        let lost_seconds = (loading.as_secs_f64() - attempt.phases().read).max(0.0);
        (are_gathered && !context.queue_position.is_blocked && gained_seconds > lost_seconds)
            .then_some(joiners)
    }
}

/// In a first load nothing is known of the supersteps, so a restart is weighed against the move that would take the joiners in
/// later. That move is taken to cost half as much as the earlier attempts have. This attempt's time is left out, so that the
/// gain does not grow with what a late restart would lose.
fn avoided_move_seconds(record: &JobRecord) -> f64 {
    let Some(logged) = record.attempt.as_ref().filter(|_| !record.tally.loaded) else { return 0.0 };
    let Phases { read, survey, regions, shuffle, build, plan, .. } = logged.phases_before;
    (read + survey + regions + shuffle + build + plan) / 2.0
}
