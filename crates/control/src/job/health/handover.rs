//! How long an attempt goes on with members that are leaving.
//!
//! It goes on until a checkpoint holds all that was computed before the notice or, past the last superstep,
//! until their parts are written. What is computed meanwhile is lost if that fails. So a job waits only if it
//! expects to gain, and for no longer than a rollback at the notice would have set it back.

use std::time::Duration;

use lockstep_protocol::{Activity, Phase, Progress, Saving};

use crate::Tick;
use crate::coordinator::membership::{Membership, Standing};
use crate::io::Io;
use crate::job::LiveAttempt;
use crate::ledger::{JobRecord, Seat};

/// Leaves enough of [`crate::GRACE`] to log the next attempt.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// Of one attempt. The first notice sets the time for any that follow.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Handover {
    #[default]
    NobodyLeaves,
    Waiting {
        since: Tick,
        /// How many were behind at the notice.
        supersteps: u64,
    },
    /// The attempt is not to count on those that are leaving any more.
    Over,
}

impl Handover {
    pub fn step(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &LiveAttempt,
        saving: &Saving,
        membership: &Membership,
    ) {
        let is_leaving = |seat: &&Seat| membership.standing(&seat.worker) == Standing::Leaving;
        if *self == Handover::NobodyLeaves
            && let Some(first) = attempt.seats().iter().find(is_leaving)
        {
            let worker = &first.worker.name;
            tracing::info!(
                event = "handover",
                worker,
                "worker {worker} has been given notice, and hands over"
            );
            let supersteps = attempt.furthest().map_or(0, |progress| progress.superstep);
            *self = Handover::Waiting { since: io.now(), supersteps };
        }
        if let Handover::Waiting { since, supersteps } = *self {
            let patience = attempt.furthest().map(|progress| patience(record, progress, saving, supersteps));
            if io.has_reached(since + patience.unwrap_or_default()) {
                *self = Handover::Over;
            }
        }
    }

    pub fn wants_checkpoint(self) -> bool {
        matches!(self, Handover::Waiting { .. })
    }
}

/// From a notice that came with `supersteps` behind.
fn patience(record: &JobRecord, progress: &Progress, saving: &Saving, supersteps: u64) -> Duration {
    let timing = &progress.own.timing;
    let superstep_time = Duration::from_micros(timing.superstep_micros / timing.supersteps.max(1));
    let start_time =
        Duration::from_micros(timing.activity_micros[..Activity::Supersteps as usize].iter().sum());
    let saved = record.newest_checkpoint().map(|id| id.superstep);
    let redo_time = superstep_time.mul_f64(supersteps.saturating_sub(saved.unwrap_or(0)) as f64);
    if progress.phase >= Phase::Halted {
        // There is no rollback at all if they finish.
        return LONGEST_WAIT.min(start_time + redo_time);
    }
    // Until the first checkpoint, the loading is at stake too.
    let at_stake = if saved.is_some() { redo_time } else { start_time + redo_time };
    let upload_time = Duration::from_secs_f64(saving.checkpoint_seconds / saving.checkpoints.max(1) as f64);
    let patience = LONGEST_WAIT.min(at_stake);
    let can_save_in_time =
        record.spec.checkpoint_every != Some(0) && superstep_time + upload_time <= patience;
    if can_save_in_time { patience } else { Duration::ZERO }
}
