//! Who answers for which split of the input. Every member works the same deal out for itself.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lockstep_protocol::Rank;

/// The splits that `own` answers for, ascending: those it has `spooled` (unless a lower rank has too),
/// and an even share of those that nobody has.
pub fn splits_for(own: Rank, costs: &[u64], spooled: &[&[usize]]) -> Vec<usize> {
    let mut readers = vec![None; costs.len()];
    for (member, splits) in spooled.iter().enumerate().rev() {
        splits.iter().for_each(|&split| readers[split] = Some(member));
    }
    let unread: Vec<usize> = (0..costs.len()).filter(|&split| readers[split].is_none()).collect();
    let unread_costs: Vec<u64> = unread.iter().map(|&split| costs[split].max(1)).collect();
    for (split, member) in unread.into_iter().zip(deal(&unread_costs, spooled.len())) {
        readers[split] = Some(member);
    }
    (0..costs.len()).filter(|&split| readers[split] == Some(own.index())).collect()
}

/// In runs if that is about as even as any deal, since a sorted input then needs hardly any shuffle.
fn deal(costs: &[u64], members: usize) -> Vec<usize> {
    let heaviest_load = |deal: &[usize]| {
        let mut loads = vec![0; members];
        deal.iter().zip(costs).for_each(|(&member, cost)| loads[member] += cost);
        loads.into_iter().max().unwrap_or(0)
    };
    let (in_runs, largest_first) = (in_runs(costs, members), largest_first(costs, members));
    if heaviest_load(&in_runs) <= heaviest_load(&largest_first) / 10 * 11 { in_runs } else { largest_first }
}

fn in_runs(costs: &[u64], members: usize) -> Vec<usize> {
    let (total, mut before) = (u128::from(costs.iter().sum::<u64>()), 0);
    let member_at_middle = |&cost: &u64| {
        before += cost;
        (u128::from(before - cost.div_ceil(2)) * members as u128 / total) as usize
    };
    costs.iter().map(member_at_middle).collect()
}

fn largest_first(costs: &[u64], members: usize) -> Vec<usize> {
    let mut order: Vec<usize> = (0..costs.len()).collect();
    order.sort_by_key(|&split| Reverse(costs[split]));
    let mut loads: BinaryHeap<_> = (0..members).map(|member| Reverse((0, member))).collect();
    let mut deal = vec![0; costs.len()];
    for split in order {
        let Reverse((load, member)) = &mut *loads.peek_mut().expect("there is a member");
        (*load, deal[split]) = (*load + costs[split], *member);
    }
    deal
}

#[cfg(test)]
mod tests {
    use super::*;

    fn everyones(costs: &[u64], spooled: &[&[usize]]) -> Vec<Vec<usize>> {
        (0..spooled.len() as u32).map(|rank| splits_for(Rank(rank), costs, spooled)).collect()
    }

    #[test]
    fn even_splits_are_dealt_in_runs() {
        assert_eq!(everyones(&[50; 6], &[&[], &[], &[]]), [[0, 1], [2, 3], [4, 5]]);
    }

    #[test]
    fn a_large_file_that_cannot_be_split_gets_a_reader_to_itself() {
        assert_eq!(everyones(&[500, 900, 500], &[&[], &[]]), [vec![1], vec![0, 2]]);
    }

    #[test]
    fn only_what_nobody_has_spooled_is_read_again() {
        assert_eq!(everyones(&[50; 6], &[&[0, 1], &[1, 4, 5]]), [[0, 1, 2], [3, 4, 5]]);
    }
}
