//! How many partitions each member should hold after a move, and which.
//!
//! Partitions cost about the same, so a member's load is its number of partitions times its slowness. The highest
//! load sets the time of a superstep. Only members above the lowest level that can be reached give partitions up,
//! and they give up those that leave the ranges of ids most contiguous, first for machines and then for members.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lockstep_protocol::Rank;

use crate::job::attempt::number_machines;
use crate::job::placement::Placer;
use crate::ledger::{Assignment, MemberRecord};

/// See [`quotas`].
const LOAD_TOLERANCE: f64 = 0.03;

/// A member of the attempt that is being planned.
#[derive(Clone, Copy, Debug)]
pub(super) struct MoveCandidate {
    /// The numbers begin at 0 and have no gaps.
    pub machine: usize,
    /// A newcomer holds none.
    pub held: u32,
    /// The most partitions that fit its memory. One that has room for any gets at least one.
    pub capacity: u32,
    /// The time that it takes for a partition, where a usual member takes 1.
    pub slowness: f64,
}

impl MoveCandidate {
    pub fn load(&self, partitions: u32) -> f64 {
        f64::from(partitions) * self.slowness
    }

    fn most_within(&self, level: f64) -> u32 {
        ((level / self.slowness) as u32).max(1).min(self.capacity)
    }
}

/// Returns the members of an assignment, which may have joiners that hold nothing yet.
pub(super) fn candidates(placer: &Placer, assignment: &Assignment) -> Vec<MoveCandidate> {
    let machines = number_machines(assignment.members.iter().map(|it| &it.worker));
    let candidate = |((member, held), &machine): ((&MemberRecord, u32), &u32)| MoveCandidate {
        machine: machine as usize,
        held,
        capacity: placer.room_of(&member.worker).max(held),
        slowness: member.slowness(),
    };
    assignment.members.iter().zip(assignment.partition_counts()).zip(&*machines).map(candidate).collect()
}

/// Returns the assignment with shares that suit the `slownesses`, which are by the ranks of the present attempt.
pub(super) fn by_slowness(
    placer: &Placer,
    mut assignment: Assignment,
    slownesses: &[f64],
) -> Option<Assignment> {
    for member in &mut assignment.members {
        let rank = placer.attempt.rank_of(member.worker.incarnation);
        member.slowness = rank.map(|rank| slownesses[rank.index()]).filter(|&it| it != 1.0);
    }
    let candidates = candidates(placer, &assignment);
    let quotas = quotas(&candidates, LOAD_TOLERANCE)?;
    // Whatever a member takes, it must plan. So once there are plans, a slow machine's members pass nothing among themselves.
    Some(match placer.attempt.furthest() {
        Some(_) => {
            reassigned(assignment, |owners| meet_quotas(owners.iter().copied().map(Some).collect(), &quotas))
        }
        None => with_quotas(assignment, &candidates, &quotas),
    })
}

pub(super) fn with_quotas(
    assignment: Assignment,
    candidates: &[MoveCandidate],
    quotas: &[u32],
) -> Assignment {
    reassigned(assignment, |owners| assign(owners, candidates, quotas))
}

fn reassigned(assignment: Assignment, next_owners: impl FnOnce(&[usize]) -> Vec<usize>) -> Assignment {
    let owners = next_owners(&Vec::from_iter(assignment.owners.iter().map(|it| it.index())));
    Assignment { owners: owners.into_iter().map(|owner| Rank(owner as u32)).collect(), ..assignment }
}

/// Gives each candidate's number of partitions, or `None` if they lack the room. The highest load exceeds the lowest
/// possible by the share `tolerance` at most, which saves moving many partitions for the last few percent.
pub(super) fn quotas(candidates: &[MoveCandidate], tolerance: f64) -> Option<Vec<u32>> {
    let partitions: u32 = candidates.iter().map(|it| it.held).sum();
    let level = lowest_level(candidates, partitions)? * (1.0 + tolerance);
    let limits = Vec::from_iter(candidates.iter().map(|it| it.most_within(level)));
    let mut quotas =
        Vec::from_iter(candidates.iter().zip(&limits).map(|(it, &limit)| it.held.max(1).min(limit)));
    // The first partitions of newcomers may be more than the others have given up.
    for _ in partitions..quotas.iter().sum() {
        let can_give = (0..quotas.len()).filter(|&index| quotas[index] > 1);
        let load = |&index: &usize| candidates[index].load(quotas[index]).to_bits();
        let busiest = can_give.max_by_key(load)?;
        quotas[busiest] -= 1;
    }

    let distances = distances_to_givers(candidates, &quotas);
    let claim = |index: usize, quota: u32| {
        // The least loaded takes the next partition, and among equals the nearest. Positive floats are ordered as their bits are.
        let load = candidates[index].load(quota + 1).to_bits();
        (quota < limits[index]).then_some(Reverse((load, distances[index], index)))
    };
    let mut claims = BinaryHeap::from_iter((0..quotas.len()).filter_map(|index| claim(index, quotas[index])));
    for _ in quotas.iter().sum()..partitions {
        let Reverse((.., index)) = claims.pop().expect("all partitions fit within the level");
        quotas[index] += 1;
        claims.extend(claim(index, quotas[index]));
    }
    Some(quotas)
}

/// Finds by bisection the lowest load within which all partitions fit.
fn lowest_level(candidates: &[MoveCandidate], partitions: u32) -> Option<f64> {
    let fits = |level| {
        candidates.iter().map(|it| u64::from(it.most_within(level))).sum::<u64>() >= partitions.into()
    };
    let highest = candidates.iter().map(|it| it.load(partitions + 1)).reduce(f64::max)?;
    let (mut low, mut high) = (0.0, Some(highest).filter(|&level| fits(level))?);
    for _ in 0..48 {
        let middle = (low + high) / 2.0;
        *(if fits(middle) { &mut high } else { &mut low }) = middle;
    }
    Some(high)
}

/// The machine of a member that gives partitions up is nearest, since what moves within it adds no traffic. Otherwise neighbouring ranks
/// usually hold neighbouring ranges.
fn distances_to_givers(candidates: &[MoveCandidate], quotas: &[u32]) -> Vec<(bool, usize)> {
    let givers = Vec::from_iter((0..quotas.len()).filter(|&index| quotas[index] < candidates[index].held));
    let mut has_giver = vec![false; candidates.len()];
    givers.iter().for_each(|&index| has_giver[candidates[index].machine] = true);
    let distance = |index: usize| {
        let next = givers.partition_point(|&giver| giver < index);
        let nearest =
            givers[next.saturating_sub(1)..].iter().take(2).map(|giver| giver.abs_diff(index)).min();
        (!has_giver[candidates[index].machine], nearest.unwrap_or(0))
    };
    (0..quotas.len()).map(distance).collect()
}

/// Gives each partition's next owner, from its present one. Owners are positions among the candidates.
///
/// A member keeps the partitions that it gives up until all have arrived. If it lacks the memory for those together
/// with the ones that it takes, machines are disregarded, and then no member both gives and takes.
fn assign(owners: &[usize], candidates: &[MoveCandidate], quotas: &[u32]) -> Vec<usize> {
    let next = assign_by_machine(owners, candidates, quotas);
    let mut during_move = Vec::from_iter(candidates.iter().map(|it| it.held));
    owners.iter().zip(&next).filter(|(from, to)| from != to).for_each(|(_, &to)| during_move[to] += 1);
    match candidates.iter().zip(during_move).all(|(it, partitions)| partitions <= it.capacity) {
        true => next,
        false => meet_quotas(owners.iter().copied().map(Some).collect(), quotas),
    }
}

/// Traffic between machines depends on how contiguous their ranges are, so the partitions are first assigned to
/// machines, and then within each machine to its members.
fn assign_by_machine(owners: &[usize], candidates: &[MoveCandidate], quotas: &[u32]) -> Vec<usize> {
    let machine_count = candidates.iter().map(|it| it.machine + 1).max().unwrap_or(0);
    let mut members = vec![Vec::new(); machine_count];
    candidates.iter().enumerate().for_each(|(index, it)| members[it.machine].push(index));
    let machine_quotas = Vec::from_iter(members.iter().map(|all| all.iter().map(|&it| quotas[it]).sum()));
    let machines = owners.iter().map(|&owner| Some(candidates[owner].machine)).collect();
    let mut partitions = vec![Vec::new(); machine_count];
    for (partition, machine) in meet_quotas(machines, &machine_quotas).into_iter().enumerate() {
        partitions[machine].push(partition);
    }

    let mut next = owners.to_vec();
    for (members, partitions) in members.iter().zip(partitions) {
        let present = partitions.iter().map(|&partition| members.binary_search(&owners[partition]).ok());
        let quotas = Vec::from_iter(members.iter().map(|&member| quotas[member]));
        for (&partition, member) in partitions.iter().zip(meet_quotas(present.collect(), &quotas)) {
            next[partition] = members[member];
        }
    }
    next
}

/// Changes the owners of as few positions as will give each owner its quota.
fn meet_quotas(mut owners: Vec<Option<usize>>, quotas: &[u32]) -> Vec<usize> {
    // This is how many each owner lacks, which is negative for one that has too many.
    let mut lacks = Vec::from_iter(quotas.iter().map(|&quota| i64::from(quota)));
    owners.iter().flatten().for_each(|&owner| lacks[owner] -= 1);
    release_surplus(&mut owners, &mut lacks);

    // Owners first extend their runs, upwards and then downwards.
    let pairs = (1..owners.len()).map(|position| (position - 1, position));
    for (from, to) in pairs.clone().chain(pairs.rev().map(|(lower, upper)| (upper, lower))) {
        if let (Some(owner), None) = (owners[from], owners[to])
            && lacks[owner] > 0
        {
            (owners[to], lacks[owner]) = (Some(owner), lacks[owner] - 1);
        }
    }
    let mut openings =
        lacks.iter().enumerate().flat_map(|(owner, &lack)| std::iter::repeat_n(owner, lack as usize));
    owners.into_iter().map(|owner| owner.or_else(|| openings.next()).expect("the quotas add up")).collect()
}

/// An owner gives up its shortest runs first, which are those that it took over from others. Of a longer run it
/// gives up the end that adjoins a taker, so that partitions return to where they came from.
fn release_surplus(owners: &mut [Option<usize>], lacks: &mut [i64]) {
    let mut runs = Vec::new();
    for run in owners.chunk_by(|a, b| a == b) {
        let start = runs.last().map_or(0, |last: &std::ops::Range<usize>| last.end);
        runs.push(start..start + run.len());
    }
    runs.sort_by_key(|run| run.len());
    for run in runs {
        let Some(owner) = owners[run.start].filter(|&owner| lacks[owner] < 0) else { continue };
        let count = run.len().min(-lacks[owner] as usize);
        // A run of partitions that are already released can be made longer, which is second best.
        let appeal = |position: Option<usize>| match position.and_then(|position| owners.get(position)) {
            Some(&Some(neighbour)) if lacks[neighbour] > 0 => 2,
            Some(None) => 1,
            _ => 0,
        };
        let gives_lower_end = appeal(run.start.checked_sub(1)) > appeal(Some(run.end));
        let start = if gives_lower_end { run.start } else { run.end - count };
        owners[start..start + count].fill(None);
        lacks[owner] += count as i64;
    }
}

#[cfg(test)]
mod tests;
