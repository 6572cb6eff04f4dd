//! Whether it pays to evict or relieve members that slow a job down, whatever makes them slow.
//!
//! This is the rule of ski rental: the job puts up with them until they have cost as much as the remedy will.

use std::time::Duration;

use crate::job::attempt::LiveAttempt;
use crate::job::pace::Pace;
use crate::ledger::JobRecord;

/// The least that it takes to begin an attempt, for each member.
pub(crate) const RESTART_PER_MEMBER: Duration = Duration::from_millis(2);

/// A move is given so many supersteps for the members to stop.
pub(crate) const STOP_SUPERSTEPS: u32 = 3;

/// Evicted members leave by a rollback once their move is overdue by as much as that would cost, and at least by this.
const LEAST_TIME_TO_LEAVE: Duration = Duration::from_secs(2);

/// A remedy that does not help doubles the evidence that the next one needs, but no more often than this.
pub(crate) const MOST_DOUBLINGS: u32 = 5;

/// What some slow members cost the job. All times are in seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loss {
    /// The time that a superstep takes, and how much of it is their doing.
    pub pace: f64,
    pub delay: f64,
    /// The time that they have cost since they were first suspected.
    pub total: f64,
}

/// What an eviction would set off.
#[derive(Clone, Copy)]
pub(crate) struct Rollback {
    pub members: u32,
    /// The time from the start of an attempt until its members compute, if that is known.
    pub last_took: Option<Duration>,
    pub supersteps_to_redo: u64,
    /// This is known if the program has a last superstep.
    pub supersteps_left: Option<u64>,
}

impl Rollback {
    pub fn of(record: &JobRecord, attempt: &LiveAttempt, pace: &Pace) -> Rollback {
        let furthest = attempt.furthest();
        let saved =
            record.newest_checkpoint().map(|id| id.superstep).max(attempt.protected_superstep()).unwrap_or(0);
        // Only an attempt that began with a rollback shows what the next would take.
        let is_rollback = attempt.plan().resume_from.is_some() && !attempt.is_inherited();
        Rollback {
            members: attempt.members().len() as u32,
            last_took: pace.computing_since().filter(|_| is_rollback).map(|it| it - attempt.known_since()),
            supersteps_to_redo: furthest.map_or(0, |it| it.superstep.saturating_sub(saved)),
            supersteps_left: attempt.supersteps_left(),
        }
    }

    /// Returns how long evicted members have to leave by a move.
    pub(super) fn time_to_leave(&self, pace: &Pace) -> Duration {
        let superstep = pace.usual().unwrap_or_default();
        let cost = Duration::from_secs_f64(self.seconds(superstep.as_secs_f64()));
        superstep * STOP_SUPERSTEPS + cost.max(LEAST_TIME_TO_LEAVE)
    }

    /// Returns its cost in seconds, if supersteps then take `pace` seconds.
    fn seconds(&self, pace: f64) -> f64 {
        let restart = (RESTART_PER_MEMBER * self.members).max(self.last_took.unwrap_or_default());
        restart.as_secs_f64() + self.supersteps_to_redo as f64 * pace
    }
}

impl Loss {
    /// Whether the loss is worth the rollback.
    pub(super) fn is_worth(&self, rollback: &Rollback, caution: u32) -> bool {
        self.outweighs(rollback.seconds(self.pace - self.delay), rollback.supersteps_left, caution)
    }

    /// Whether the loss is `caution` times the seconds that its remedy would `cost`, and the job has time to win them back.
    pub fn outweighs(&self, cost: f64, supersteps_left: Option<u64>, caution: u32) -> bool {
        self.total >= cost * f64::from(caution)
            && supersteps_left.is_none_or(|left| left as f64 * self.delay > cost)
    }
}

/// If ever more of `all` workers or machines turn out slow, the cause more likely lies in the graph or the network.
pub(crate) fn are_few(evicted: usize, all: usize) -> bool {
    evicted <= all.div_ceil(4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_eviction_must_have_been_paid_for_and_have_time_to_pay_back() {
        let loss = Loss { pace: 0.2, delay: 0.14, total: 2.1 };
        let cheap = Rollback { members: 1000, last_took: None, supersteps_to_redo: 1, supersteps_left: None };
        assert!(loss.is_worth(&cheap, 1));
        assert!(!loss.is_worth(&Rollback { supersteps_to_redo: 10, ..cheap }, 1));
        assert!(!loss.is_worth(&Rollback { last_took: Some(Duration::from_secs(3)), ..cheap }, 1));
        assert!(!loss.is_worth(&Rollback { supersteps_left: Some(10), ..cheap }, 1));
    }
}
