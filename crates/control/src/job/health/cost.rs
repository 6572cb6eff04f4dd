//! What it costs to go on without some members. By the rule of ski rental, the job puts up with them until they have cost as much.

use std::time::Duration;

use super::case::Case;

/// The least that it takes to begin an attempt, for each member.
pub(crate) const RESTART_PER_MEMBER: Duration = Duration::from_millis(2);

/// A move is given so many supersteps for the members to stop.
pub(crate) const STOP_SUPERSTEPS: u32 = 3;

/// Evicted members leave by a rollback once their move is overdue by as much as that would cost, and at least by this.
const LEAST_TIME_TO_LEAVE: Duration = Duration::from_secs(2);

/// A remedy that does not help doubles the evidence that the next one needs, but no more often than this.
pub(crate) const MOST_DOUBLINGS: u32 = 5;

/// Returns the seconds that the next attempt would take to get where this one began to compute. Up to `delay` seconds of
/// this one's were the fault of members that the next will not have.
pub(super) fn of_restart(&Case { attempt, context, pace, .. }: &Case, delay: f64) -> f64 {
    let loading = match pace.computing_since() {
        Some(since) => (since - attempt.known_since()).as_secs_f64(),
        None => (context.io.now() - attempt.known_since()).as_secs_f64() - delay,
    };
    loading.max((RESTART_PER_MEMBER * attempt.members().len() as u32).as_secs_f64())
}

/// As [`of_restart`], with the supersteps that would be redone.
pub(super) fn of_rollback(case @ &Case { record, attempt, context, pace, .. }: &Case, delay: f64) -> f64 {
    let saved = record.newest_checkpoint().map(|id| id.superstep).max(attempt.protected_superstep());
    let redone = attempt.furthest().map_or(0, |it| it.superstep.saturating_sub(saved.unwrap_or(0)));
    let computed =
        pace.computing_since().map_or(0.0, |since| (context.io.now() - since).as_secs_f64() - delay);
    of_restart(case, delay)
        + computed.clamp(0.0, redone as f64 * pace.usual().unwrap_or_default().as_secs_f64())
}

/// Returns how long evicted members have to leave by a move.
pub(super) fn time_to_leave(case: &Case) -> Duration {
    let rollback = Duration::from_secs_f64(of_rollback(case, 0.0));
    case.pace.usual().unwrap_or_default() * STOP_SUPERSTEPS + rollback.max(LEAST_TIME_TO_LEAVE)
}
