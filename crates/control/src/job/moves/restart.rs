//! When an attempt that is still loading with too few workers should be given up for one with those that have joined.
//!
//! Nobody knows when lost machines will be replaced, so a job never waits for them if the survivors can hold its graph. If they
//! come while the survivors still load, waiting would have been quicker, and a restart then loses nothing against having waited.

use std::time::Duration;

use lockstep_protocol::{Phases, WorkerInfo};

use crate::job::attempt::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::placement::Placer;
use crate::ledger::JobRecord;
use crate::membership::WAVE_GAP;

/// After a shorter load a move is cheap too, and users see no rollback.
const LEAST_LOADING: Duration = Duration::from_secs(45);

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
        {
            return None;
        }
        let joiners = Some(placer.newcomers(replacement, is_untried)).filter(|it| !it.is_empty())?;
        let are_gathered = joiners.len() == replacement || context.membership.arrivals_have_stopped(WAVE_GAP);

        // Loading is expected to last as long again. The input that has been read stays in the spools.
        let seconds_left = loading.as_secs_f64() + self.worker_seconds_left / members as f64;
        let gained_seconds = seconds_left * joiners.len() as f64 / (members + joiners.len()) as f64
            + avoided_move_seconds(record);
        let phases = Phases::default().with_attempt(attempt.progresses().map(|it| &it.own.timing));
        let lost_seconds = (loading.as_secs_f64() - phases.read).max(0.0);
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
