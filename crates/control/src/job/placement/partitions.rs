//! Which member owns which partition.
//!
//! Partitions cost about the same, so members are level when their counts times their slownesses are. Moving one costs a transfer,
//! so members keep what they own wherever that is possible, and a lost member's partitions go to their holders.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lockstep_protocol::{Footprint, PartitionId, Rank, WorkerInfo};

use crate::job::attempt::LiveAttempt;
use crate::ledger::Start;

/// A member of the attempt that is being planned.
#[derive(Clone, Debug)]
pub(super) struct Candidate {
    /// The partitions that the member holds, in order. A replacement holds what the worker that it replaces held; a newcomer holds nothing.
    pub held: Vec<PartitionId>,
    /// The partitions of lost members of which it has copies.
    pub copies: Vec<PartitionId>,
    /// The most partitions that fit its memory and scratch space; at least 1.
    pub capacity: u32,
    /// So many members of lower ranks are on its machine.
    pub seat: u32,
    /// The time that it takes for a partition, where a usual member takes 1.
    pub slowness: f64,
}

/// A job's footprint is that on one thread, since workers differ in their threads. This gives what the others take.
pub(crate) fn more_threads_bytes(worker: &WorkerInfo) -> u64 {
    (Footprint::threads_used(worker.memory_bytes, worker.threads) - 1) * Footprint::THREAD_BYTES
}

/// Returns the memory that a worker has for the job's footprint.
pub(super) fn usable_bytes(worker: &WorkerInfo) -> u64 {
    worker.memory_bytes - more_threads_bytes(worker)
}

/// The largest footprint takes each figure from whichever member and stage needed the most. This lowers it until every
/// member of an attempt that has computed has room for what it held.
pub(crate) fn cut_to_fit(mut footprint: Footprint, attempt: &LiveAttempt) -> Footprint {
    for (member, held) in attempt.members().iter().zip(attempt.partition_counts()) {
        let (memory_bytes, held) = (usable_bytes(&member.worker), u64::from(held.max(1)));
        footprint.fixed_bytes = footprint.fixed_bytes.min(memory_bytes.saturating_sub(held));
        footprint.partition_bytes =
            footprint.partition_bytes.min((memory_bytes - footprint.fixed_bytes) / held);
        let room_bytes =
            (memory_bytes - footprint.memory_bytes(held)).saturating_add(member.worker.scratch_bytes);
        footprint.page_bytes = footprint.page_bytes.min(room_bytes / held);
    }
    footprint
}

pub(super) fn capacity(footprint: Option<Footprint>, worker: &WorkerInfo) -> u32 {
    capacity_within(footprint, usable_bytes(worker), worker.scratch_bytes)
}

pub(super) fn capacity_within(footprint: Option<Footprint>, memory_bytes: u64, scratch_bytes: u64) -> u32 {
    footprint.and_then(|it| it.capacity(memory_bytes, scratch_bytes).try_into().ok()).unwrap_or(u32::MAX)
}

/// A worker that has room for no partition is no member.
pub(super) fn are_enough(start: &Start, capacities: impl Iterator<Item = u32> + Clone) -> bool {
    capacities.clone().map(u64::from).sum::<u64>() >= start.partitions.into()
        && capacities.filter(|capacity| *capacity > 0).count() >= start.min_workers as usize
}

/// Gives each partition's owner. The candidates must have room, and be no more than the partitions.
///
/// Those that nobody keeps are assigned to the least loaded: to one that has a copy if possible, and otherwise in contiguous
/// runs. Among equals the machines take turns, so that all their links share the reading of what was lost.
/// Candidates give partitions up only for want of memory, or to newcomers.
pub(super) fn assign(partitions: u32, candidates: &[Candidate]) -> Vec<Rank> {
    let quotas = quotas(partitions, candidates);
    let mut owners = vec![None; partitions as usize];
    let mut openings = Vec::new();
    for ((candidate, quota), rank) in candidates.iter().zip(quotas).zip((0..).map(Rank)) {
        let kept = candidate.held.len().min(quota as usize);
        let adopted = candidate.copies.len().min(quota as usize - kept);
        let taken = candidate.held[..kept].iter().chain(&candidate.copies[..adopted]);
        taken.for_each(|partition| owners[partition.index()] = Some(rank));
        openings.extend(std::iter::repeat_n(rank, quota as usize - kept - adopted));
    }
    let mut openings = openings.into_iter();
    owners.into_iter().map(|owner| owner.or_else(|| openings.next()).expect("quotas add up")).collect()
}

/// When newcomers bring a job back to full strength, reorders its members so that [`assign`] gives the
/// runs that it began with, and with them the same order of sums. Each member gets the run that it
/// holds most of. Does nothing if there are no newcomers, or if any member lacks the memory or the usual speed.
pub(super) fn restore_first_layout<T>(partitions: u32, members: &mut Vec<(T, Candidate)>) {
    // The first ranks have one partition more, if a prepared graph's do not divide evenly.
    let (run, longer_runs) = (partitions / members.len() as u32, partitions % members.len() as u32);
    let first_rank =
        |&PartitionId(id): &PartitionId| (id / (run + 1)).max(id.saturating_sub(longer_runs) / run) as usize;
    let longest_run = run + longer_runs.min(1);
    let candidates = || members.iter().map(|(_, candidate)| candidate);
    if candidates().all(|candidate| !candidate.held.is_empty())
        || candidates().any(|candidate| candidate.capacity < longest_run || candidate.slowness != 1.0)
    {
        return;
    }
    let mut ranks: Vec<Option<(T, Candidate)>> = members.iter().map(|_| None).collect();
    let mut homeless = Vec::new();
    for (member, mut candidate) in members.drain(..) {
        let held = std::mem::take(&mut candidate.held);
        candidate.copies.clear();
        let overlaps = held
            .chunk_by(|a, b| first_rank(a) == first_rank(b))
            .map(|part| (part.len(), first_rank(&part[0])));
        match overlaps.filter(|(_, rank)| ranks[*rank].is_none()).max() {
            Some((_, rank)) => ranks[rank] = Some((member, candidate)),
            None => homeless.push((member, candidate)),
        }
    }
    let mut homeless = homeless.into_iter();
    members.extend(ranks.into_iter().filter_map(|member| member.or_else(|| homeless.next())));
}

fn quotas(partitions: u32, candidates: &[Candidate]) -> Vec<u32> {
    let has_newcomers = candidates.iter().any(|candidate| candidate.held.is_empty());
    let floor = |candidate: &Candidate| {
        if has_newcomers { 0 } else { candidate.capacity.min(candidate.held.len() as u32) }
    };
    let mut quotas: Vec<u32> = candidates.iter().map(floor).collect();
    let with_room = (0..candidates.len()).filter(|&index| quotas[index] < candidates[index].capacity);
    let queue_position = |index: usize, quota: u32| {
        let lacks_a_copy = quota as usize >= candidates[index].held.len() + candidates[index].copies.len();
        // With newcomers the first ranks come first, as `restore_first_layout` expects.
        let seat = if has_newcomers { 0 } else { candidates[index].seat };
        // Positive floats are ordered as their bits are.
        let load = (f64::from(quota + 1) * candidates[index].slowness).to_bits();
        Reverse((quota > 0, load, lacks_a_copy, seat, index))
    };
    let mut least_loaded: BinaryHeap<_> =
        with_room.map(|index| queue_position(index, quotas[index])).collect();
    for _ in quotas.iter().sum::<u32>()..partitions {
        let Reverse((.., index)) = least_loaded.pop().expect("the candidates have room");
        quotas[index] += 1;
        if quotas[index] < candidates[index].capacity {
            least_loaded.push(queue_position(index, quotas[index]));
        }
    }
    quotas
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_partitions_go_to_their_holders_as_far_as_balance_and_memory_allow() {
        let ids = |ids: &[u32]| ids.iter().copied().map(PartitionId).collect();
        let member = |held, copies, capacity| Candidate {
            held: ids(held),
            copies: ids(copies),
            capacity,
            seat: 0,
            slowness: 1.0,
        };
        let mut members =
            [member(&[0], &[], 9), member(&[1], &[5], 9), member(&[2], &[4], 9), member(&[3], &[], 9)];
        assert_eq!(assign(6, &members)[4..], [Rank(2), Rank(1)]);
        members[1].capacity = 1;
        assert_eq!(assign(6, &members)[4..], [Rank(2), Rank(0)]);
        members[1..3].clone_from_slice(&[member(&[1], &[], 9), member(&[2], &[4, 5], 9)]);
        assert_eq!(assign(6, &members)[4..], [Rank(2), Rank(0)]);
    }

    #[test]
    fn a_lost_machines_partitions_are_spread_over_all_others() {
        // Five machines of four members are left, and each member holds two partitions.
        let member = |rank: u32| Candidate {
            held: vec![PartitionId(2 * rank), PartitionId(2 * rank + 1)],
            copies: Vec::new(),
            capacity: 9,
            seat: rank % 4,
            slowness: 1.0,
        };
        let owners = assign(48, &Vec::from_iter((0..20).map(member)));
        assert_eq!(owners[40..], [0, 1, 4, 5, 8, 9, 12, 16].map(Rank));
    }

    #[test]
    fn members_return_to_their_first_runs_even_if_the_partitions_do_not_divide() {
        let newcomer =
            Candidate { held: Vec::new(), copies: Vec::new(), capacity: u32::MAX, seat: 0, slowness: 1.0 };
        for partitions in 4..40 {
            let first = assign(partitions, &vec![newcomer.clone(); 4]);
            let survivor = |rank| {
                let held = (0..partitions).map(PartitionId).filter(|id| first[id.index()] == Rank(rank));
                (rank, Candidate { held: held.collect(), ..newcomer.clone() })
            };
            let mut members = vec![survivor(0), survivor(3), survivor(2), (1, newcomer.clone())];
            restore_first_layout(partitions, &mut members);
            let (ranks, candidates): (Vec<u32>, Vec<Candidate>) = members.into_iter().unzip();
            assert_eq!((ranks, assign(partitions, &candidates)), (vec![0, 1, 2, 3], first));
        }
    }
}
