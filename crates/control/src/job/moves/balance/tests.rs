use super::*;

fn even(members: usize, each: usize) -> Vec<usize> {
    (0..members * each).map(|partition| partition / each).collect()
}

/// Consecutive members share a machine, and those that own nothing are newcomers.
fn candidates(owners: &[usize], slownesses: &[f64], on_each_machine: usize) -> Vec<MoveCandidate> {
    let candidate = |(index, &slowness)| MoveCandidate {
        machine: index / on_each_machine,
        held: owners.iter().filter(|&&owner| owner == index).count() as u32,
        capacity: u32::MAX,
        slowness,
    };
    slownesses.iter().enumerate().map(candidate).collect()
}

fn rebalance(owners: &[usize], slownesses: &[f64], on_each_machine: usize) -> Vec<usize> {
    let candidates = candidates(owners, slownesses, on_each_machine);
    assign(owners, &candidates, &quotas(&candidates, 0.0).unwrap())
}

fn moved(before: &[usize], after: &[usize]) -> usize {
    before.iter().zip(after).filter(|(before, after)| before != after).count()
}

fn runs(owners: impl IntoIterator<Item = usize>) -> usize {
    Vec::from_iter(owners).chunk_by(|a, b| a == b).count()
}

#[test]
fn a_member_at_half_speed_gives_up_half_and_gets_the_same_partitions_back() {
    for slow in 0..16 {
        let first = even(16, 16);
        let mut slownesses = [1.0; 16];
        slownesses[slow] = 2.0;
        let relieved = rebalance(&first, &slownesses, 16);
        assert_eq!(moved(&first, &relieved), 8);
        assert_eq!(relieved.iter().filter(|&&owner| owner == slow).count(), 8);
        assert_eq!(rebalance(&relieved, &slownesses, 16), relieved);
        assert_eq!(rebalance(&relieved, &[1.0; 16], 16), first, "member {slow}");
    }
}

#[test]
fn as_many_newcomers_as_members_get_one_run_each() {
    let (first, joined) = (even(8, 32), rebalance(&even(8, 32), &[1.0; 16], 16));
    assert_eq!((moved(&first, &joined), runs(joined)), (128, 16));
}

#[test]
fn new_machines_get_one_range_each_and_old_ones_keep_one() {
    let joined = rebalance(&even(16, 32), &[1.0; 32], 8);
    assert_eq!((runs(joined.iter().map(|owner| owner / 8)), runs(joined)), (4, 32));
}

#[test]
fn a_member_that_returns_gets_the_range_that_was_spread_over_the_others() {
    let mut owners = even(4, 12);
    (36..48).for_each(|partition| owners[partition] = partition % 3);
    assert_eq!(rebalance(&owners, &[1.0; 4], 1), even(4, 12));
}

#[test]
fn partitions_stay_on_their_machine_if_its_other_members_can_take_them() {
    let (first, mut slownesses) = (even(64, 4), [1.0; 64]);
    slownesses[23] = 2.0;
    let relieved = rebalance(&first, &slownesses, 8);
    assert_eq!(moved(&first, &relieved), 2);
    assert!(first.iter().zip(relieved).all(|(before, after)| before / 8 == after / 8));
}

#[test]
fn a_tolerance_saves_moves_for_the_last_few_percent() {
    let (first, mut slownesses) = (even(100, 100), [1.0; 100]);
    slownesses[..50].fill(1.05);
    let candidates = candidates(&first, &slownesses, 1);
    assert_ne!(quotas(&candidates, 0.0).unwrap(), [100; 100]);
    assert_eq!(quotas(&candidates, 0.03).unwrap(), [100; 100]);
}

#[test]
fn quotas_fit_memory_leave_nobody_empty_and_cannot_be_improved_by_one_more_move() {
    let mut random = 1u64;
    let mut below = |bound: u64| {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((random >> 33) % bound) as usize
    };
    for _ in 0..2000 {
        let (members, newcomers) = (1 + below(9), below(4));
        let owners =
            Vec::from_iter((0..members).chain((0..newcomers + below(60)).map(|_| below(members as u64))));
        let slownesses = Vec::from_iter((0..members + newcomers).map(|_| 0.5 + below(40) as f64 / 8.0));
        let mut candidates = candidates(&owners, &slownesses, 1 + below(4));
        candidates.iter_mut().for_each(|it| it.capacity = it.held.max(1) + below(12) as u32);
        let quotas = quotas(&candidates, 0.0).unwrap();
        let next = assign(&owners, &candidates, &quotas);
        let shares = || candidates.iter().zip(&quotas);
        for (index, (candidate, &quota)) in shares().enumerate() {
            assert!((1..=candidate.capacity).contains(&quota));
            assert_eq!(next.iter().filter(|&&owner| owner == index).count(), quota as usize);
            let during_move = owners.iter().zip(&next).filter(|&(&from, &to)| from == index || to == index);
            assert!(during_move.count() <= candidate.capacity as usize, "{owners:?} become {next:?}");
        }
        let busiest = shares().filter(|(_, quota)| **quota > 1).map(|(it, &quota)| it.load(quota));
        let highest = busiest.fold(0.0, f64::max);
        let at_the_top = shares().filter(|&(it, &quota)| it.load(quota) >= highest).count();
        let could_take = shares().filter(|&(it, &quota)| quota < it.capacity && it.load(quota + 1) < highest);
        assert!(could_take.count() < at_the_top.max(1), "{candidates:?} get {quotas:?}");
    }
}

#[test]
fn there_are_no_quotas_without_the_memory_for_all_partitions() {
    let mut candidates = candidates(&even(2, 4), &[1.0; 2], 1);
    (candidates[0].capacity, candidates[1].capacity) = (0, 7);
    assert_eq!(quotas(&candidates, 0.0), None);
}
