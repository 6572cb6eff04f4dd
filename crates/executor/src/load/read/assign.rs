//! Assigns the input's splits to members. Every member works the same assignment out for itself.
//!
//! If the input is sorted, a split's place in it tells about which partition its edges belong to. So a split goes to that
//! partition's owner as far as the balance allows, and such an input then needs hardly any shuffle, even after a loss.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lockstep_graph::even_order;
use lockstep_protocol::Rank;

use super::Claims;

/// Returns the splits that `own` answers for, ascending: those that it has `spooled` (unless a lower rank has too),
/// and a share of those that nobody has, in proportion to its partitions. The `owners` are those of the ranges of ids.
pub fn splits_for(
    own: Rank,
    costs: &[u64],
    spooled: &[&[usize]],
    owners: &[Rank],
    claims: &Claims,
) -> Vec<usize> {
    let mut readers = vec![None; costs.len()];
    for (member, splits) in spooled.iter().enumerate().rev() {
        splits.iter().for_each(|&split| readers[split] = Some(member));
    }
    let costs = Vec::from_iter(costs.iter().map(|&cost| cost.max(1)));
    let likely_owners = likely_owners(&costs, owners);
    let unread: Vec<usize> = (0..costs.len()).filter(|&split| readers[split].is_none()).collect();
    let (unread_costs, preferred): (Vec<_>, _) = unread
        .iter()
        .map(|&split| (costs[split], claims.claimant(split).map_or(likely_owners[split], Rank::index)))
        .unzip();
    let mut weights = vec![0; spooled.len()];
    owners.iter().for_each(|owner| weights[owner.index()] += 1);
    for (split, member) in unread.into_iter().zip(assign(&unread_costs, preferred, &weights)) {
        readers[split] = Some(member);
    }
    (0..costs.len()).filter(|&split| readers[split] == Some(own.index())).collect()
}

/// Takes the `owners` of the partitions, and returns those that the ranges of ids will have if they turn out alike.
pub fn owners_by_range(owners: &[Rank], is_interleaved: bool) -> Vec<Rank> {
    let mut by_range = owners.to_vec();
    even_order(owners.len(), is_interleaved)
        .into_iter()
        .zip(owners)
        .for_each(|(range, &it)| by_range[range] = it);
    by_range
}

/// Returns for each split the owner of the range that is as far through the graph as the split's middle is through the input.
fn likely_owners(costs: &[u64], owners: &[Rank]) -> Vec<usize> {
    let (total, mut before) = (u128::from(costs.iter().sum::<u64>()), 0);
    let owner_at_middle = |&cost: &u64| {
        before += cost;
        owners[(u128::from(before - cost.div_ceil(2)) * owners.len() as u128 / total) as usize].index()
    };
    costs.iter().map(owner_at_middle).collect()
}

/// Returns a member for each split. It departs from the `preferred` ones only until the loads follow the members' `weights` about
/// as well as they can.
fn assign(costs: &[u64], preferred: Vec<usize>, weights: &[u64]) -> Vec<usize> {
    let heaviest_load = |readers: &[usize]| {
        let mut loads = vec![0; weights.len()];
        readers.iter().zip(costs).for_each(|(&member, cost)| loads[member] += cost);
        loads.into_iter().zip(weights).map(|(load, &weight)| relative(load, weight)).max().unwrap_or(0)
    };
    let (levelled, largest_first) = (levelled(costs, &preferred, weights), largest_first(costs, weights));
    let is_even = |readers: &Vec<usize>| heaviest_load(readers) <= heaviest_load(&largest_first) / 10 * 11;
    [preferred, levelled].into_iter().find(is_even).unwrap_or(largest_first)
}

/// Returns a `load` for each unit of `weight`, in fixed point.
fn relative(load: u64, weight: u64) -> u128 {
    (u128::from(load) << 32) / u128::from(weight.max(1))
}

/// Each member keeps its `preferred` splits up to its share of the load. The others fill the remaining room in runs, so that few
/// members open each file.
fn levelled(costs: &[u64], preferred: &[usize], weights: &[u64]) -> Vec<usize> {
    let [all_costs, all_weights] = [costs, weights].map(|it| u128::from(it.iter().sum::<u64>()));
    let share_of = |&weight: &u64| (all_costs * u128::from(weight)).div_ceil(all_weights) as u64;
    let mut rooms = Vec::from_iter(weights.iter().map(share_of));
    let mut fits = |split: usize| {
        let room = &mut rooms[preferred[split]];
        room.checked_sub(costs[split]).map(|rest| *room = rest).is_some()
    };
    let surplus = Vec::from_iter((0..costs.len()).filter(|&split| !fits(split)));
    let (mut readers, mut member, mut filled) = (preferred.to_vec(), 0, 0);
    for split in surplus {
        // A split goes to the member in whose room its middle falls.
        filled += costs[split] / 2;
        while filled >= rooms[member] {
            filled -= rooms[member];
            member += 1;
        }
        filled += costs[split].div_ceil(2);
        readers[split] = member;
    }
    readers
}

fn largest_first(costs: &[u64], weights: &[u64]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..costs.len()).collect();
    order.sort_by_key(|&split| Reverse(costs[split]));
    let members = (0..weights.len()).filter(|&member| weights[member] > 0);
    let mut loads = BinaryHeap::from_iter(members.map(|it| Reverse((0, Reverse(weights[it]), it))));
    let mut assign = vec![0; costs.len()];
    for split in order {
        let Reverse((load, Reverse(weight), member)) = &mut *loads.peek_mut().expect("there is a member");
        (*load, assign[split]) = (*load + relative(costs[split], *weight), *member);
    }
    assign
}

#[cfg(test)]
mod tests {
    use lockstep_graph::{Alone, Chunk};
    use lockstep_protocol::PartitionId;

    use super::*;

    fn with_owners(costs: &[u64], spooled: &[&[usize]], owners: &[Rank]) -> Vec<Vec<usize>> {
        (0..spooled.len() as u32)
            .map(|rank| splits_for(Rank(rank), costs, spooled, owners, &Claims::default()))
            .collect()
    }

    fn everyones(costs: &[u64], spooled: &[&[usize]]) -> Vec<Vec<usize>> {
        with_owners(costs, spooled, &Vec::from_iter((0..spooled.len() as u32).map(Rank)))
    }

    #[test]
    fn each_split_of_an_even_sorted_graph_is_read_by_its_owner_although_the_partitions_are_interleaved() {
        let ids = Vec::from_iter(0..4500);
        let chunk = Chunk { sources: ids.clone(), targets: ids, ..Chunk::default() };
        for partitions in [45, 60] {
            let partitioning = Alone::cut(&chunk, 1, partitions, false).interleaved();
            let owners = Vec::from_iter((0..partitions).map(|it| Rank(it * 3 / partitions)));
            let splits = with_owners(&[5; 900], &[&[], &[], &[]], &owners_by_range(&owners, true));
            for (rank, splits) in splits.iter().enumerate() {
                let owner = |&split: &usize| owners[partitioning.partition_of(split as u64 * 5 + 2).index()];
                assert!(splits.len() == 300 && splits.iter().map(owner).all(|it| it.index() == rank));
            }
        }
    }

    #[test]
    fn survivors_of_a_loss_while_reading_go_on_with_their_own_splits_and_share_the_lost_ones() {
        // The first of four members is lost halfway, and the last has taken its rank.
        let owners = [[0, 0, 1, 1, 2, 2], [1; 6], [2; 6], [0; 6]].concat();
        let owners = Vec::from_iter(owners.into_iter().map(Rank));
        let splits = with_owners(&[50; 24], &[&[18, 19, 20], &[6, 7, 8], &[12, 13, 14]], &owners);
        for (rank, splits) in splits.iter().enumerate() {
            assert_eq!(*splits, Vec::from_iter((0..24).filter(|&split| owners[split].index() == rank)));
        }
    }

    #[test]
    fn a_spare_reads_no_more_of_the_lost_share_than_the_others() {
        let splits = everyones(&[50; 9], &[&[0, 1, 2], &[], &[6, 7, 8]]);
        assert_eq!(splits, [vec![0, 1, 2, 4], vec![3], vec![5, 6, 7, 8]]);
    }

    #[test]
    fn every_split_has_one_reader_whatever_the_costs_and_owners() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (members, most_cost) = (random.u32(1..6), 1 << random.u32(..8));
            let costs = Vec::from_iter((0..random.usize(..20)).map(|_| random.u64(..=most_cost)));
            let owners = Vec::from_iter((0..8).map(|_| Rank(random.u32(..members))));
            let mut splits = with_owners(&costs, &vec![&[][..]; members as usize], &owners).concat();
            splits.sort_unstable();
            assert!(splits.into_iter().eq(0..costs.len()));
        }
    }

    #[test]
    fn a_member_with_fewer_partitions_reads_less_of_what_is_left() {
        let owners = [0, 1, 1, 1, 2, 2, 2, 2].map(Rank);
        let splits = with_owners(&[50; 12], &[&[0, 1], &[4], &[8]], &owners);
        assert_eq!(splits, [vec![0, 1, 11], vec![2, 3, 4, 5], vec![6, 7, 8, 9, 10]]);
    }

    #[test]
    fn adopters_read_the_splits_of_their_guests_although_those_lie_elsewhere_in_the_input() {
        // The first three partitions are lost. Splits are smaller than partitions there, so each is one split further than it seems.
        let (owners, mut claims) = ([0, 1, 2, 0, 0, 1, 1, 2, 2].map(Rank), Claims::default());
        claims.learn([(1, 0), (2, 1), (3, 2)].map(|(split, id)| (split, PartitionId(id))).into());
        claims.hear((0..3).map(|guest| claims.announce(&[PartitionId(guest)])).collect());
        let spooled: [&[usize]; 3] = [&[0, 4], &[5, 6], &[7, 8]];
        let splits = [0, 1, 2].map(|rank| splits_for(Rank(rank), &[50; 9], &spooled, &owners, &claims));
        assert_eq!(splits, [[0, 1, 4], [2, 5, 6], [3, 7, 8]]);
    }

    #[test]
    fn even_splits_are_assigned_in_runs() {
        assert_eq!(everyones(&[50; 6], &[&[], &[], &[]]), [[0, 1], [2, 3], [4, 5]]);
    }

    #[test]
    fn a_large_file_that_cannot_be_split_gets_a_reader_to_itself() {
        assert_eq!(everyones(&[500, 900, 500], &[&[], &[]]), [vec![0, 2], vec![1]]);
    }

    #[test]
    fn only_what_nobody_has_spooled_is_read_again() {
        assert_eq!(everyones(&[50; 6], &[&[0, 1], &[1, 4, 5]]), [[0, 1, 2], [3, 4, 5]]);
    }
}
