//! Which worker takes which rank.
//!
//! Invariant: every member has the build that the job began with.
//!
//! Invariant: when there is a spare with the memory for each vacant rank, every rank has the same
//! partitions as before. If the same ranks also share machines as before, sums are taken in the same order,
//! and results keep their bits. A rank that stays vacant goes to the last member, so that all others keep their ranks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use lockstep_protocol::{Footprint, PartitionId, Rank, WorkerInfo};

use super::partitions::{self, Candidate, are_enough, usable_bytes};
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::ledger::{Assignment, JobRecord, MemberRecord, Start};
use crate::membership::Liveness;

/// Why there is no worker set.
pub(super) enum Shortage {
    Workers {
        have: usize,
    },
    /// The best worker set in sight has `room` for so many partitions.
    Memory {
        footprint: Footprint,
        room: u64,
    },
}

/// A rank of the attempt that is over.
pub(super) struct OldRank<'a> {
    worker: &'a WorkerInfo,
    /// Whether that worker is alive, and the job has not let it go.
    is_kept: bool,
    partitions: Vec<PartitionId>,
    /// Whether these partitions fitted this worker, whatever the job's largest footprint says.
    did_fit: bool,
    rank: Rank,
    attempt: &'a LiveAttempt,
}

pub(super) fn old_ranks<'a>(
    record: &JobRecord,
    attempt: &'a LiveAttempt,
    context: &Context,
) -> Vec<OldRank<'a>> {
    let all_did_fit = !attempt.ran_out_of_memory();
    let old = |(rank, member): (_, &'a MemberRecord)| OldRank {
        worker: &member.worker,
        is_kept: !record.members().is_empty()
            && matches!(context.membership.liveness(&member.worker), Liveness::Present | Liveness::Quiet),
        partitions: Vec::new(),
        rank,
        attempt,
        did_fit: all_did_fit
            || attempt
                .progress(rank)
                .is_some_and(|progress| progress.own.footprint.is_some() && progress.failure.is_none()),
    };
    let mut old_ranks: Vec<OldRank> = attempt.ranks().zip(attempt.members()).map(old).collect();
    for (owner, partition) in attempt.plan().owners.iter().zip((0..).map(PartitionId)) {
        old_ranks[owner.index()].partitions.push(partition);
    }
    old_ranks
}

/// The workers of an attempt, in the order of the new ranks.
pub(super) type WorkerSet<'a> = Vec<(&'a WorkerInfo, Candidate)>;

/// Returns how many partitions a worker has room for just now.
type Capacity<'a> = &'a dyn Fn(&WorkerInfo) -> u32;

/// A job that `may_grow` gets more workers than it began with, if it needs their memory.
pub(super) fn assemble<'a>(
    (start, may_grow): (&Start, bool),
    (footprint, capacity): (Option<Footprint>, Capacity),
    old_ranks: &[OldRank<'a>],
    mut spares: Vec<&'a WorkerInfo>,
    is_eligible: impl Fn(&WorkerInfo) -> bool,
) -> Result<WorkerSet<'a>, Shortage> {
    let candidate = |worker: &WorkerInfo, old: Option<&OldRank>| {
        let held = old.map_or(Vec::new(), |old| old.partitions.clone());
        let is_proven = old.is_some_and(|old| {
            old.did_fit
                && usable_bytes(worker) >= usable_bytes(old.worker)
                && worker.scratch_bytes >= old.worker.scratch_bytes
        });
        let proven = if is_proven { held.len() as u32 } else { 0 };
        let same = old.filter(|old| old.worker.incarnation == worker.incarnation);
        let slowness = same.map_or(1.0, |old| old.attempt.members()[old.rank.index()].slowness());
        Candidate { held, copies: Vec::new(), capacity: capacity(worker).max(proven), seat: 0, slowness }
    };
    spares.retain(|spare| spare.build == start.build && is_eligible(spare));
    let mut namesakes: BTreeMap<&str, &WorkerInfo> =
        spares.iter().map(|spare| (&*spare.name, *spare)).collect();
    let keeper = |old: &OldRank<'a>| {
        (old.is_kept && is_eligible(old.worker)).then_some(old.worker).or(namesakes.remove(&*old.worker.name))
    };
    let mut keepers: Vec<Option<&WorkerInfo>> = old_ranks.iter().map(keeper).collect();
    spares.retain(|spare| namesakes.contains_key(&*spare.name));
    spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
    let mut spares = VecDeque::from(spares);
    let has_room = |spare: &WorkerInfo, old: &OldRank| {
        candidate(spare, Some(old)).capacity as usize >= old.partitions.len()
    };
    replace(old_ranks, &mut keepers, &mut spares, has_room, &is_eligible);

    let place = |(old, keeper): (_, Option<_>)| keeper.map(|worker| (worker, candidate(worker, Some(old))));
    let mut placed = Vec::from_iter(old_ranks.iter().zip(keepers).map(place));
    note_copies(old_ranks, &mut placed);
    let mut worker_set = close_ranks(placed.into_iter());
    let newcomers = take_newcomers(&mut spares, (start.workers as usize).saturating_sub(worker_set.len()));
    worker_set.extend(newcomers.into_iter().map(|worker| (worker, candidate(worker, None))));
    if worker_set.len() < start.min_workers as usize {
        return Err(Shortage::Workers { have: worker_set.len() });
    }

    while may_grow
        && worker_set.len() < start.partitions as usize
        && !are_enough(start, worker_set.iter().map(|(_, candidate)| candidate.capacity))
        && let Some(spare) = spares.pop_front()
    {
        worker_set.push((spare, candidate(spare, None)));
    }
    trade_up(start, (footprint, capacity), &mut worker_set, spares)?;
    let mut worker_set =
        close_ranks(worker_set.into_iter().map(|member| (member.1.capacity > 0).then_some(member)));
    if worker_set.len() == start.workers as usize {
        partitions::restore_first_layout(start.partitions, &mut worker_set);
    }
    Ok(worker_set)
}

/// Tells each survivor which partitions of the ranks that stay vacant it has copies of. Without copies it had better
/// take a contiguous run, whose state lies in few segments.
fn note_copies(old_ranks: &[OldRank], placed: &mut [Option<(&WorkerInfo, Candidate)>]) {
    for vacant in Vec::from_iter(old_ranks.iter().filter(|old| placed[old.rank.index()].is_none())) {
        for (&partition, holder) in vacant.partitions.iter().zip(vacant.attempt.holders(vacant.rank)) {
            if let Some(Some((worker, candidate))) = placed.get_mut(holder.index())
                && worker.incarnation == old_ranks[holder.index()].worker.incarnation
                && vacant.attempt.progress(holder).is_some_and(|progress| progress.holds_copies)
            {
                candidate.copies.push(partition);
            }
        }
    }
}

/// Gives a spare to each old rank that has no keeper, while there are spares. They come largest first.
///
/// A spare on the lost worker's machine is preferred, since it keeps the rows as they were. For a worker that was
/// evicted the machine may be at fault, so a spare elsewhere is preferred. The ranks that leave one machine
/// stay together where they can.
fn replace<'a>(
    old_ranks: &[OldRank],
    keepers: &mut [Option<&'a WorkerInfo>],
    spares: &mut VecDeque<&'a WorkerInfo>,
    has_room: impl Fn(&WorkerInfo, &OldRank) -> bool,
    is_eligible: impl Fn(&WorkerInfo) -> bool,
) {
    let find = |spares: &VecDeque<&WorkerInfo>, old, is_wanted: &dyn Fn(&str) -> bool| {
        spares.iter().position(|spare| is_wanted(&spare.machine) && has_room(spare, old))
    };
    for (old, keeper) in old_ranks.iter().zip(&mut *keepers) {
        if keeper.is_none() && is_eligible(old.worker) {
            *keeper =
                find(spares, old, &|machine| machine == old.worker.machine).and_then(|at| spares.remove(at));
        }
    }
    let mut moved_to: BTreeMap<&str, &str> = BTreeMap::new();
    for (old, keeper) in old_ranks.iter().zip(keepers).filter(|(_, keeper)| keeper.is_none()) {
        let left = &*old.worker.machine;
        let beside_the_rest = find(spares, old, &|machine| moved_to.get(left) == Some(&machine));
        let position = beside_the_rest.or_else(|| find(spares, old, &|machine| machine != left));
        *keeper = spares.remove(position.unwrap_or(0));
        moved_to.extend(keeper.map(|spare| (left, &*spare.machine)));
    }
}

/// Takes up to `wanted` of the spares, which come largest first, and puts those of a machine next to each other so
/// that the machine owns one range of ids. The machines follow the order of their workers' names and not of their memory,
/// which differs a little even among machines of one type. The nth machine then reads the nth share of the input.
///
/// Among spares of about one size, all machines give about as many. The loss of a machine then takes the least of the job,
/// each link carries the least, and each machine keeps spares.
pub(super) fn take_newcomers<'a>(
    spares: &mut VecDeque<&'a WorkerInfo>,
    wanted: usize,
) -> Vec<&'a WorkerInfo> {
    // For each machine, this has the position of its first spare and the number of its spares.
    let mut machines: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
    let (mut candidates, mut size_class) = (Vec::new(), u64::MAX);
    for (position, spare) in spares.drain(..).enumerate() {
        let (machine, count) = machines.entry(&spare.machine).or_insert((position, 0));
        *count += 1;
        if spare.memory_bytes < size_class / 20 * 19 {
            size_class = spare.memory_bytes;
        }
        candidates.push((spare, *machine, (Reverse(size_class), *count)));
    }
    candidates.sort_by_key(|&(.., queue_position)| queue_position);
    spares.extend(candidates.drain(wanted.min(candidates.len())..).map(|(spare, ..)| spare));
    let mut first_names: BTreeMap<usize, &str> = BTreeMap::new();
    for &(spare, machine, _) in &candidates {
        let first_name = first_names.entry(machine).or_insert(&spare.name);
        *first_name = spare.name.as_str().min(first_name);
    }
    candidates.sort_by_key(|&(_, machine, _)| (first_names[&machine], machine));
    candidates.into_iter().map(|(spare, ..)| spare).collect()
}

/// Swaps the smallest members for larger spares until the graph fits. The spares come largest first.
fn trade_up<'a>(
    start: &Start,
    (footprint, capacity): (Option<Footprint>, Capacity),
    worker_set: &mut WorkerSet<'a>,
    mut spares: VecDeque<&'a WorkerInfo>,
) -> Result<(), Shortage> {
    while !are_enough(start, worker_set.iter().map(|(_, candidate)| candidate.capacity)) {
        let (worker, smallest) =
            worker_set.iter_mut().min_by_key(|(_, candidate)| candidate.capacity).expect("not empty");
        match spares.pop_front().map(|spare| (spare, capacity(spare))) {
            Some((spare, capacity)) if capacity > smallest.capacity => {
                (*worker, smallest.capacity) = (spare, capacity)
            }
            _ => {
                let room = worker_set.iter().map(|(_, candidate)| u64::from(candidate.capacity)).sum();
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

pub(super) fn assignment(
    start: &Start,
    worker_set: &WorkerSet,
    member: impl Fn(&WorkerInfo) -> MemberRecord,
) -> Assignment {
    let mut seats = BTreeMap::<&str, u32>::new();
    let (members, candidates): (_, Vec<_>) = worker_set
        .iter()
        .map(|(worker, candidate)| {
            let taken = seats.entry(&worker.machine).or_default();
            (member(worker), Candidate { seat: std::mem::replace(taken, *taken + 1), ..candidate.clone() })
        })
        .unzip();
    Assignment { members, owners: partitions::assign(start.partitions, &candidates).into() }
}
