//! Which member owns which partition.
//!
//! Partitions cost about the same, so members are level when their counts are. Moving one costs a read
//! from the store, so members keep what they hold wherever that is possible.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lockstep_protocol::{Footprint, PartitionId, Rank};

use crate::ledger::Start;

/// A member of the attempt that is being planned.
#[derive(Clone, Debug)]
pub(super) struct Holder {
    /// In order. A replacement holds what the worker that it replaces held; a newcomer holds nothing.
    pub held: Vec<PartitionId>,
    /// The most partitions that fit its memory; at least 1.
    pub capacity: u32,
}

pub(crate) fn needed_bytes(footprint: Footprint, partitions: u32) -> u64 {
    footprint.fixed_bytes.saturating_add(footprint.partition_bytes.saturating_mul(partitions.into()))
}

pub(super) fn capacity(footprint: Option<Footprint>, memory_bytes: u64) -> u32 {
    let Some(footprint) = footprint else { return u32::MAX };
    let room_bytes = memory_bytes.saturating_sub(footprint.fixed_bytes);
    u32::try_from(room_bytes / footprint.partition_bytes.max(1)).unwrap_or(u32::MAX)
}

/// A worker that has room for no partition is no member.
pub(super) fn are_enough(start: &Start, capacities: impl Iterator<Item = u32> + Clone) -> bool {
    capacities.clone().map(u64::from).sum::<u64>() >= start.partitions.into()
        && capacities.filter(|capacity| *capacity > 0).count() >= start.min_workers as usize
}

/// Gives each partition's owner. The holders must have room, and be no more than the partitions.
///
/// Those that nobody keeps are dealt in contiguous runs to the least loaded. Holders give partitions up
/// only for want of memory, or to newcomers.
pub(super) fn deal(partitions: u32, holders: &[Holder]) -> Vec<Rank> {
    let quotas = quotas(partitions, holders);
    let mut owners = vec![None; partitions as usize];
    let mut openings = Vec::new();
    for ((holder, quota), rank) in holders.iter().zip(quotas).zip((0..).map(Rank)) {
        let kept = holder.held.len().min(quota as usize);
        holder.held[..kept].iter().for_each(|partition| owners[partition.index()] = Some(rank));
        openings.extend(std::iter::repeat_n(rank, quota as usize - kept));
    }
    let mut openings = openings.into_iter();
    owners.into_iter().map(|owner| owner.or_else(|| openings.next()).expect("quotas add up")).collect()
}

/// When newcomers bring a job back to full strength, reorders its members so that [`deal`] gives the
/// runs that it began with, and with them the same order of sums. Each member gets the run that it
/// holds most of. Does nothing if there are no newcomers, or if any member lacks the memory.
pub(super) fn restore_first_layout<T>(partitions: u32, members: &mut Vec<(T, Holder)>) {
    // The first ranks have one partition more, if a prepared graph's do not divide evenly.
    let (run, longer_runs) = (partitions / members.len() as u32, partitions % members.len() as u32);
    let first_rank =
        |&PartitionId(id): &PartitionId| (id / (run + 1)).max(id.saturating_sub(longer_runs) / run) as usize;
    let longest_run = run + longer_runs.min(1);
    let holders = || members.iter().map(|(_, holder)| holder);
    if holders().all(|holder| !holder.held.is_empty())
        || holders().any(|holder| holder.capacity < longest_run)
    {
        return;
    }
    let mut ranks: Vec<Option<(T, Holder)>> = members.iter().map(|_| None).collect();
    let mut homeless = Vec::new();
    for (member, mut holder) in members.drain(..) {
        let held = std::mem::take(&mut holder.held);
        let overlaps = held
            .chunk_by(|a, b| first_rank(a) == first_rank(b))
            .map(|part| (part.len(), first_rank(&part[0])));
        match overlaps.filter(|(_, rank)| ranks[*rank].is_none()).max() {
            Some((_, rank)) => ranks[rank] = Some((member, holder)),
            None => homeless.push((member, holder)),
        }
    }
    let mut homeless = homeless.into_iter();
    members.extend(ranks.into_iter().filter_map(|member| member.or_else(|| homeless.next())));
}

fn quotas(partitions: u32, holders: &[Holder]) -> Vec<u32> {
    let has_newcomers = holders.iter().any(|holder| holder.held.is_empty());
    let floor =
        |holder: &Holder| if has_newcomers { 0 } else { holder.capacity.min(holder.held.len() as u32) };
    let mut quotas: Vec<u32> = holders.iter().map(floor).collect();
    let with_room = (0..holders.len()).filter(|&index| quotas[index] < holders[index].capacity);
    let mut least_loaded: BinaryHeap<_> = with_room.map(|index| Reverse((quotas[index], index))).collect();
    for _ in quotas.iter().sum::<u32>()..partitions {
        let Reverse((_, index)) = least_loaded.pop().expect("the holders have room");
        quotas[index] += 1;
        if quotas[index] < holders[index].capacity {
            least_loaded.push(Reverse((quotas[index], index)));
        }
    }
    quotas
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_return_to_their_first_runs_even_if_the_partitions_do_not_divide() {
        let newcomer = Holder { held: Vec::new(), capacity: u32::MAX };
        for partitions in 4..40 {
            let first = deal(partitions, &vec![newcomer.clone(); 4]);
            let survivor = |rank| {
                let held = (0..partitions).map(PartitionId).filter(|id| first[id.index()] == Rank(rank));
                (rank, Holder { held: held.collect(), ..newcomer })
            };
            let mut members = vec![survivor(0), survivor(3), survivor(2), (1, newcomer.clone())];
            restore_first_layout(partitions, &mut members);
            let (ranks, holders): (Vec<u32>, Vec<Holder>) = members.into_iter().unzip();
            assert_eq!((ranks, deal(partitions, &holders)), (vec![0, 1, 2, 3], first));
        }
    }
}
