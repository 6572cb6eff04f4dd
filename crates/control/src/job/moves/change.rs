//! The changes of shares that suit some slownesses, with all members or without those that are of next to no use.

use lockstep_protocol::Rank;

use super::balance;
use crate::job::attempt::LiveAttempt;
use crate::job::health::{Cause, Finding};
use crate::job::pace::median;
use crate::job::placement::Placer;
use crate::ledger::Assignment;

/// Every barrier waits for slow cores and for the links that they serve, however little they hold. So members leave if their
/// cores have the first slowness, or the second and their machine adds no more than the third figure to the speed of the job.
const STRAGGLER_SLOWNESS: f64 = 3.75;
const SMALL_STRAGGLER_SLOWNESS: f64 = 2.0;
const SMALL_SHARE: f64 = 0.02;

/// Unless spares replace them, they must add no more than this together.
const NEGLIGIBLE_SHARE: f64 = 0.1;

/// The members' next shares, and why they change.
#[derive(Clone)]
pub(in crate::job) struct Change {
    pub assignment: Assignment,
    /// These members get no share.
    pub leavers: Vec<Finding>,
    pub reason: String,
}

impl Change {
    /// Suits the shares of the members that stay to these slownesses.
    pub(super) fn by_slowness(self, placer: &Placer, slownesses: &[f64]) -> Option<Change> {
        Some(Change { assignment: balance::by_slowness(placer, self.assignment, slownesses)?, ..self })
    }
}

/// Returns the change that suits all members' shares to these slownesses, if they do not yet.
pub(super) fn with_all(placer: &Placer, slownesses: &[f64]) -> Option<Change> {
    let assignment = balance::by_slowness(placer, placer.present_assignment(), slownesses)?;
    Some(Change { reason: describe(placer.attempt, &assignment)?, assignment, leavers: Vec::new() })
}

/// Returns the change that leaves out the members which are incurable, or whose `cores` are of next to no use, if there are any.
pub(super) fn without_stragglers(
    placer: &Placer,
    slownesses: &[f64],
    cores: &[f64],
    is_incurable: impl Fn(Rank) -> bool,
) -> Option<Change> {
    let (attempt, speed) = (placer.attempt, slownesses.iter().map(|it| it.recip()).sum::<f64>());
    // The members of a machine relay for each other, so those of a slow one go together.
    let mut by_machine = vec![Vec::new(); attempt.machine_count()];
    attempt.machines().iter().zip(cores).for_each(|(&machine, &it)| by_machine[machine as usize].push(it));
    let is_slow = |members: Vec<f64>| {
        let (size, cores) = (members.len() as f64, median(members));
        cores
            >= if size / cores <= SMALL_SHARE * speed { SMALL_STRAGGLER_SLOWNESS } else { STRAGGLER_SLOWNESS }
    };
    let is_slow = Vec::from_iter(by_machine.into_iter().map(is_slow));
    let is_straggler = |rank: Rank| {
        cores[rank.index()] >= STRAGGLER_SLOWNESS || is_slow[attempt.machines()[rank.index()] as usize]
    };
    let leavers = Vec::from_iter(attempt.ranks().filter(|&rank| is_incurable(rank) || is_straggler(rank)));
    if leavers.is_empty() || leavers.len() > attempt.members().len().div_ceil(4) {
        return None;
    }
    // If all members of one of several machines leave, its spares are no better.
    let leaves_whole = |machine: &str| {
        let mut members = attempt.ranks().filter(|&rank| attempt.worker(rank).machine == machine).peekable();
        attempt.machine_count() > 1 && members.peek().is_some() && members.all(|rank| leavers.contains(&rank))
    };
    let without = placer.assignment_without_any(|worker| match attempt.rank_of(worker.incarnation) {
        Some(rank) => leavers.contains(&rank),
        None => leaves_whole(&worker.machine),
    })?;
    let useful =
        leavers.iter().filter(|&&rank| !is_incurable(rank)).map(|rank| slownesses[rank.index()].recip());
    if useful.sum::<f64>() > NEGLIGIBLE_SHARE * speed && without.members.len() < attempt.members().len() {
        return None;
    }
    let finding = |&rank: &Rank| {
        let cause =
            if leaves_whole(&attempt.worker(rank).machine) { Cause::SlowMachine } else { Cause::Slow };
        cause.of(rank, format!("is {:.1} times as slow as the others", slownesses[rank.index()]))
    };
    let leavers = Vec::from_iter(leavers.iter().map(finding));
    Some(Change { assignment: without, reason: leavers[0].sentence(attempt), leavers })
}

/// Returns a sentence about the member whose share changes most, if any does. The ranks are the attempt's.
fn describe(attempt: &LiveAttempt, next: &Assignment) -> Option<String> {
    let (held, quotas) = (attempt.partition_counts(), next.partition_counts());
    let change = |rank: &Rank| quotas[rank.index()].abs_diff(held[rank.index()]);
    let rank = attempt.ranks().max_by_key(change).filter(|rank| change(rank) > 0)?;
    let (name, slowness) = (attempt.name(rank), next.members[rank.index()].slowness());
    Some(match slowness.total_cmp(&1.0) {
        std::cmp::Ordering::Greater => format!("worker {name} is {slowness:.1} times as slow as the others"),
        std::cmp::Ordering::Equal => format!("worker {name} is as fast as most, but has another share"),
        std::cmp::Ordering::Less => {
            format!("worker {name} is {:.1} times as fast as the others", slowness.recip())
        }
    })
}
