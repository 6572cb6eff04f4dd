//! Which worker takes which rank.
//!
//! Invariant: every member has the build that the job began with.
//!
//! Invariant: when there is a spare with the memory for each vacant rank, every rank has the same
//! partitions as before. Sums are then taken in the same order, and results keep their bits. A rank
//! that stays vacant goes to the last member, so that all others keep their ranks, and so their neighbours.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use lockstep_protocol::{Footprint, PartitionId, WorkerInfo};

use super::placement::{self, Holder, are_enough, capacity};
use super::shortage::Shortage;
use crate::coordinator::membership::Standing;
use crate::job::{Context, LiveAttempt};
use crate::ledger::{JobRecord, Roster, Seat, Start};

/// A rank of the attempt that is over.
pub(super) struct OldRank<'a> {
    worker: &'a WorkerInfo,
    /// Whether that worker is alive, and the job has not let it go.
    is_kept: bool,
    partitions: Vec<PartitionId>,
    /// Whether these partitions fitted this worker, whatever the job's largest footprint says.
    did_fit: bool,
}

pub(super) fn old_ranks<'a>(
    record: &JobRecord,
    attempt: &'a LiveAttempt,
    context: &Context,
) -> Vec<OldRank<'a>> {
    let all_did_fit = !attempt.ran_out_of_memory();
    let old = |(rank, seat): (_, &'a Seat)| OldRank {
        worker: &seat.worker,
        is_kept: !record.seats().is_empty()
            && matches!(context.membership.standing(&seat.worker), Standing::Present | Standing::Quiet),
        partitions: Vec::new(),
        did_fit: all_did_fit
            || attempt
                .progress(rank)
                .is_some_and(|progress| progress.own.footprint.is_some() && progress.trouble.is_none()),
    };
    let mut old_ranks: Vec<OldRank> = attempt.ranks().zip(attempt.seats()).map(old).collect();
    for (owner, partition) in attempt.plan().owners.iter().zip((0..).map(PartitionId)) {
        old_ranks[owner.index()].partitions.push(partition);
    }
    old_ranks
}

/// In the order of the new ranks.
pub(super) type Team<'a> = Vec<(&'a WorkerInfo, Holder)>;

pub(super) fn assemble<'a>(
    start: &Start,
    footprint: Option<Footprint>,
    old_ranks: &[OldRank<'a>],
    mut spares: Vec<&'a WorkerInfo>,
    is_eligible: impl Fn(&WorkerInfo) -> bool,
) -> Result<Team<'a>, Shortage> {
    let holder = |worker: &WorkerInfo, old: Option<&OldRank>| {
        let held = old.map_or(Vec::new(), |old| old.partitions.clone());
        let is_proven = old.is_some_and(|old| old.did_fit && worker.memory_bytes >= old.worker.memory_bytes);
        let proven = if is_proven { held.len() as u32 } else { 0 };
        Holder { held, capacity: capacity(footprint, worker.memory_bytes).max(proven) }
    };
    spares.retain(|spare| spare.build == start.build && is_eligible(spare));
    let mut namesakes: BTreeMap<&str, &WorkerInfo> =
        spares.iter().map(|spare| (&*spare.name, *spare)).collect();
    let keeper = |old: &OldRank<'a>| {
        (old.is_kept && is_eligible(old.worker)).then_some(old.worker).or(namesakes.remove(&*old.worker.name))
    };
    let keepers: Vec<Option<&WorkerInfo>> = old_ranks.iter().map(keeper).collect();
    spares.retain(|spare| namesakes.contains_key(&*spare.name));
    spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
    let mut spares = VecDeque::from(spares);

    let staff = |(old, keeper): (_, Option<_>)| {
        keeper.or_else(|| spares.pop_front()).map(|worker| (worker, holder(worker, Some(old))))
    };
    let mut team = close_ranks(old_ranks.iter().zip(keepers).map(staff));
    let newcomers = spares.len().min(start.workers as usize - team.len());
    team.extend(spares.drain(..newcomers).map(|worker| (worker, holder(worker, None))));
    if team.len() < start.min_workers as usize {
        return Err(Shortage::Workers { have: team.len() });
    }

    trade_up(start, footprint, &mut team, spares)?;
    let mut team = close_ranks(team.into_iter().map(|member| (member.1.capacity > 0).then_some(member)));
    if team.len() == start.workers as usize {
        placement::restore_first_layout(start.partitions, &mut team);
    }
    Ok(team)
}

/// Swaps the smallest members for larger spares until the graph fits. The spares come largest first.
fn trade_up<'a>(
    start: &Start,
    footprint: Option<Footprint>,
    team: &mut Team<'a>,
    mut spares: VecDeque<&'a WorkerInfo>,
) -> Result<(), Shortage> {
    while !are_enough(start, team.iter().map(|(_, holder)| holder.capacity)) {
        let (worker, smallest) =
            team.iter_mut().min_by_key(|(_, holder)| holder.capacity).expect("not empty");
        match spares.pop_front().map(|spare| (spare, capacity(footprint, spare.memory_bytes))) {
            Some((spare, capacity)) if capacity > smallest.capacity => {
                (*worker, smallest.capacity) = (spare, capacity)
            }
            _ => {
                let room = team.iter().map(|(_, holder)| u64::from(holder.capacity)).sum();
                return Err(Shortage::Memory { footprint: footprint.unwrap_or_default(), room });
            }
        }
    }
    Ok(())
}

/// Fills each vacancy with the last member.
fn close_ranks<T>(ranks: impl Iterator<Item = Option<T>>) -> Vec<T> {
    let mut ranks = Vec::from_iter(ranks);
    for rank in (0..ranks.len()).rev() {
        if ranks[rank].is_none() {
            ranks.swap_remove(rank);
        }
    }
    ranks.into_iter().flatten().collect()
}

pub(super) fn roster(start: &Start, team: &Team, seat: impl Fn(&WorkerInfo) -> Seat) -> Roster {
    let (seats, holders): (_, Vec<_>) =
        team.iter().map(|(worker, holder)| (seat(worker), holder.clone())).unzip();
    Roster { seats, owners: placement::deal(start.partitions, &holders).into() }
}
