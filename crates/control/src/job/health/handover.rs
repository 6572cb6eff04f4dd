//! How long an attempt goes on with members that are leaving.
//!
//! If the job can go on without them, they leave by a move, which loses nothing if it ends within the notice.
//!
//! Otherwise the job is about to pause. It then goes on until a checkpoint in the store holds all that was computed
//! before the notice or, past the last superstep, until their parts are written. What is computed meanwhile is lost if
//! that fails. So it waits for a checkpoint only if it expects to gain, and for no longer than a rollback at the notice
//! would have set it back.
//!
//! If they alone have part of the checkpoint on the peers and other workers could take that, the wait also leaves them
//! time to hand it on as donors, unless the upload is on course to end within the notice. If no worker could, members that
//! are still loading pause, and salvage what they hold. So do the others once their wait is over, in what is left of the notice.
//!
//! A job's only member has nobody to move its partitions to, so it waits for the store too. It has no holders either, and so no
//! checkpoint to hand on. If the store is too slow, it is ordered to stop, for which it takes a snapshot, and is then a donor.

use std::time::Duration;

use lockstep_protocol::{Activity, JobStatus, Phase, Progress, Rank};

use super::Departure;
use crate::Tick;
use crate::io::Io;
use crate::job::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::staffing::{Prospects, Reserves};
use crate::ledger::JobRecord;
use crate::periods::SIGNAL_SPREAD;

/// Leaves enough of [`crate::GRACE`] to log the next attempt.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// Leaves donors about as long as the store has had, even if their leader has notice too.
const LONGEST_WAIT_BEFORE_DONORS: Duration = Duration::from_secs(7);

/// How long the store is given beyond the time at which it should be done, and an attempt to get under way.
const BRIEF_WAIT: Duration = Duration::from_secs(1);

/// Of one attempt. The first notice sets the time for any that follow.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Handover {
    #[default]
    NobodyLeaves,
    Waiting {
        since: Tick,
        /// How many were behind at the notice.
        supersteps: u64,
        is_by_move: bool,
        /// Whether the only member is to take a snapshot that it can hand on.
        wants_snapshot: bool,
    },
    /// The attempt has nothing to hand over so far, or can do that only in a pause. It may get under way before the next is decided on.
    Needless { since: Tick, supersteps: u64 },
    /// The attempt is not to count on those that are leaving any more.
    Over,
}

impl Handover {
    pub fn step(&mut self, io: &Io, prospects: &Prospects, pace: &Pace, status: &JobStatus) {
        let Prospects { record, attempt, context, .. } = *prospects;
        let leavers = Vec::from_iter(attempt.leavers(context.membership));
        // A pause may last, so those that are given notice later in it have their own time.
        if leavers.is_empty() && attempt.is_halted() {
            *self = Handover::NobodyLeaves;
        }
        if *self == Handover::NobodyLeaves
            && let Some(&first) = leavers.first()
        {
            let worker = attempt.name(first);
            tracing::info!(
                event = "handover",
                worker,
                "worker {worker} has been given notice, and hands over"
            );
            let (since, supersteps) = (io.now(), status.superstep);
            *self = Handover::Waiting { since, supersteps, is_by_move: false, wants_snapshot: false };
        }
        let (Handover::Waiting { since, supersteps, .. } | Handover::Needless { since, supersteps }) = *self
        else {
            return;
        };
        if record.keeps_segments() {
            let superstep_time = attempt.mean_superstep().or(pace.usual()).unwrap_or_default();
            let (phase, is_in_time) = (attempt.furthest_phase(), superstep_time <= LONGEST_WAIT);
            // An attempt that a move has begun is about to compute, whereas any other may load for long.
            let has_barrier_ahead =
                phase == Phase::Running || (phase == Phase::Loading && record.moved_at().is_some());
            let is_by_move = has_barrier_ahead && prospects.can_move_without(&leavers);
            let wants_snapshot = has_barrier_ahead && !is_by_move && record.spec.checkpoint_every != Some(0);
            let is_worth_waiting = phase >= Phase::Halted
                || (is_in_time && (is_by_move || (wants_snapshot && !attempt.has_stopped())));
            *self = match is_worth_waiting && !io.has_reached(since + LONGEST_WAIT) {
                true => Handover::Waiting { since, supersteps, is_by_move, wants_snapshot },
                false => Handover::Over,
            };
            return;
        }
        // An attempt that a move has begun is about to compute, whereas any other may load for long. That is still
        // worth waiting for if the leavers may have the only copies of a checkpoint.
        // Until the members have agreed where to resume, that may be one which they never reported.
        let may_resume = record.tally.loaded
            && record.spec.checkpoint_every != Some(0)
            && attempt.resumed_superstep().is_none();
        let is_under_way = attempt.furthest().is_some()
            || may_resume
            || record.moved_at().is_some()
            || attempt.risks_checkpoint_without(record, |rank| leavers.contains(&rank));
        let has_barrier_ahead = is_under_way && attempt.furthest_phase() <= Phase::Running;
        let is_by_move = has_barrier_ahead && prospects.can_move_without(&leavers);
        let timed_superstep = attempt.mean_superstep().or(pace.usual());
        let superstep_time = timed_superstep.unwrap_or_default();
        // Until the members have resumed, the status has only the superstep that the log was certain of.
        let supersteps = supersteps.max(attempt.resumed_superstep().unwrap_or(0));
        // Loading may outlast the notice, and a salvage needs no graph.
        let is_to_salvage = attempt.furthest().is_none()
            && attempt.resumed_superstep().is_some()
            && !(attempt.has_donors() || attempt.is_halted())
            && prospects.needs_leavers(&Reserves::default())
            && !prospects.has_heirs();
        // No checkpoint could be taken while the members were loading.
        let loading = pace.computing_since().map_or(Duration::ZERO, |began| began.max(since) - since);
        let time_for_store = || time_that_store_needs(attempt, status, since, superstep_time);
        let mut wants_snapshot = false;
        let patience = match attempt.furthest() {
            // There is no rollback at all if they finish, so writers get the whole wait even if that leaves donors little.
            Some(progress) if progress.phase >= Phase::Halted => LONGEST_WAIT,
            Some(_) if attempt.lone_snapshot() >= Some(supersteps) && prospects.has_heirs() => Duration::ZERO,
            Some(progress) if !is_by_move => {
                let longest =
                    longest_wait_for_store(prospects, &leavers, since, superstep_time).max(time_for_store());
                let worth =
                    time_at_stake(record, progress, status, supersteps, timed_superstep).min(LONGEST_WAIT);
                let is_in_time = |upload_time| {
                    record.spec.checkpoint_every != Some(0) && superstep_time + upload_time <= worth
                };
                let can_save = is_in_time(usual_upload_time(status).unwrap_or_default());
                let can_donate =
                    attempt.seats().len() == 1 && is_in_time(Duration::ZERO) && prospects.has_heirs();
                let store_ends = since + LONGEST_WAIT_BEFORE_DONORS.max(time_for_store()).min(longest);
                wants_snapshot = can_donate && (!can_save || io.has_reached(store_ends));
                match can_donate {
                    true => (loading + worth).min(LONGEST_WAIT),
                    false => (loading + if can_save { worth } else { Duration::ZERO }).min(longest),
                }
            }
            None if is_to_salvage => BRIEF_WAIT,
            // Donors need no barrier.
            _ if is_under_way && (attempt.has_donors() || superstep_time <= LONGEST_WAIT) => LONGEST_WAIT,
            _ => Duration::ZERO,
        };
        *self = match io.has_reached(since + patience) {
            true if !is_under_way || is_to_salvage => Handover::Needless { since, supersteps },
            true => Handover::Over,
            false => Handover::Waiting { since, supersteps, is_by_move, wants_snapshot },
        };
    }

    pub fn lets_leavers_go(self) -> bool {
        matches!(self, Handover::Needless { .. } | Handover::Over)
    }

    pub fn wants_checkpoint(self) -> bool {
        matches!(self, Handover::Waiting { is_by_move: false, .. })
    }

    pub fn wants_snapshot(self) -> bool {
        matches!(self, Handover::Waiting { wants_snapshot: true, .. })
    }

    /// Workers that were signalled together leave by one move. If they prove to be too many, none should be made.
    pub fn departure(self, io: &Io, prospects: &Prospects) -> Option<Departure> {
        let Handover::Waiting { since, is_by_move: true, .. } = self else { return None };
        let leavers: Vec<Rank> = prospects.attempt.leavers(prospects.context.membership).collect();
        let first = prospects.attempt.name(*leavers.first()?);
        let reason = match leavers.len() - 1 {
            0 => format!("worker {first} is leaving"),
            others => format!("worker {first} and {others} more are leaving"),
        };
        io.has_reached(since + SIGNAL_SPREAD).then_some(Departure { leavers, reason })
    }
}

fn longest_wait_for_store(
    prospects: &Prospects,
    leavers: &[Rank],
    since: Tick,
    superstep_time: Duration,
) -> Duration {
    let Prospects { attempt, context, .. } = *prospects;
    // A notice that a new leader hears of as the members find it may be far older.
    let may_be_old = attempt.is_inherited() && since < attempt.known_since() + context.config.failure_timeout;
    if !prospects.needs_leavers(&Reserves::default()) || !prospects.has_heirs() {
        LONGEST_WAIT
    } else if may_be_old || prospects.can_spare(leavers) {
        LONGEST_WAIT_BEFORE_DONORS.min(superstep_time + BRIEF_WAIT)
    } else {
        LONGEST_WAIT_BEFORE_DONORS
    }
}

/// From a notice that came at `since`. It is zero unless the upload, or else an earlier one, shows that the store will be in time.
/// The workers that could take the states over may be the next to get notice, so such an upload is not broken off for them.
fn time_that_store_needs(
    attempt: &LiveAttempt,
    status: &JobStatus,
    since: Tick,
    superstep_time: Duration,
) -> Duration {
    let by_progress = attempt.expected_upload_end().map(|end| end.max(since) - since);
    let as_before = usual_upload_time(status).map(|it| superstep_time + it);
    by_progress.max(as_before).filter(|it| *it < LONGEST_WAIT).map_or(Duration::ZERO, |it| it + BRIEF_WAIT)
}

fn usual_upload_time(JobStatus { saving, .. }: &JobStatus) -> Option<Duration> {
    Duration::try_from_secs_f64(saving.checkpoint_seconds / f64::from(saving.checkpoints)).ok()
}

/// What a rollback would cost at a notice that came with `supersteps` behind. Until one has been timed, those that are
/// unsaved may be worth any wait.
fn time_at_stake(
    record: &JobRecord,
    progress: &Progress,
    status: &JobStatus,
    supersteps: u64,
    superstep_time: Option<Duration>,
) -> Duration {
    let timing = &progress.own.timing;
    let start_time =
        Duration::from_micros(timing.activity_micros[..Activity::Supersteps as usize].iter().sum());
    let saved = record.newest_checkpoint().map(|id| id.superstep);
    let unsaved = supersteps.saturating_sub(saved.unwrap_or(0));
    let redo_time = superstep_time.unwrap_or(LONGEST_WAIT).mul_f64(unsaved as f64);
    // Until the first checkpoint, the loading is at stake too. That may have been an earlier attempt's.
    let load_time = start_time.max(Duration::from_secs_f64(status.seconds.load));
    if saved.is_some() { redo_time } else { load_time + redo_time }
}
