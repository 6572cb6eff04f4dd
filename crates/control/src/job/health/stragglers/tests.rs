use super::*;

/// Each second has five supersteps, and each member is busy for so many milliseconds with so much work.
fn first_suspicion<const N: usize>(seconds: impl Fn(u64) -> [(u64, u64); N]) -> Option<(u64, Suspicion)> {
    let mut stragglers = Stragglers::default();
    let mut efforts = vec![Effort { superstep: 0, busy: Duration::ZERO, work: 0 }; N];
    (0..30).find_map(|second| {
        let now = Tick::default() + Duration::from_secs(second);
        let found = stragglers.observe(now, || Some(efforts.clone())).cloned();
        for (effort, (milliseconds, work)) in efforts.iter_mut().zip(seconds(second)) {
            effort.superstep += 5;
            effort.busy += Duration::from_millis(milliseconds);
            effort.work += work;
        }
        Some((second, found?))
    })
}

fn first_straggler(seconds: impl Fn(u64) -> [(u64, u64); 4]) -> Option<(u64, Rank)> {
    let (second, suspicion) = first_suspicion(seconds)?;
    assert_eq!(suspicion.ranks.len(), 1);
    Some((second, suspicion.ranks[0]))
}

/// A thousand machines, whose speeds differ by up to twice, of which some are `slow`.
fn thousand(slow: impl Fn(u64) -> Option<u64>) -> [(u64, u64); 1000] {
    std::array::from_fn(|rank| (slow(rank as u64).unwrap_or(150 + rank as u64 * 37 % 150), 10))
}

#[test]
fn the_slowest_of_many_stays_if_the_next_is_nearly_as_slow() {
    assert!(first_suspicion(|_| thousand(|rank| (rank < 40).then(|| 700 - 10 * rank))).is_none());
}

#[test]
fn several_that_are_far_slower_than_the_rest_are_found_together_but_not_passing_noise() {
    let slow = |second| {
        thousand(|rank| {
            [7, 500, 900, 10 + second].contains(&rank).then_some(if rank % 100 == 0 || rank == 7 {
                950
            } else {
                600
            })
        })
    };
    assert_eq!(first_suspicion(slow).unwrap().1.ranks, [7, 500, 900].map(Rank));
}

#[test]
fn an_eviction_must_have_been_paid_for_and_have_time_to_pay_back() {
    let (_, suspicion) = first_suspicion(|_| thousand(|rank| (rank == 7).then_some(1000))).unwrap();
    let cheap = Rollback { members: 1000, last_took: None, supersteps_to_redo: 1, supersteps_left: None };
    assert!(suspicion.loss.is_worth(&cheap, 1));
    assert!(!suspicion.loss.is_worth(&Rollback { supersteps_to_redo: 10, ..cheap }, 1));
    assert!(!suspicion.loss.is_worth(&Rollback { last_took: Some(Duration::from_secs(3)), ..cheap }, 1));
    assert!(!suspicion.loss.is_worth(&Rollback { supersteps_left: Some(10), ..cheap }, 1));
}

#[test]
fn a_member_that_stays_slow_is_found() {
    assert_eq!(first_straggler(|_| [(190, 10), (200, 10), (950, 10), (180, 10)]), Some((3, Rank(2))));
}

#[test]
fn a_member_with_more_work_is_no_straggler() {
    assert_eq!(first_straggler(|_| [(190, 10), (200, 10), (950, 40), (180, 10)]), None);
}

#[test]
fn a_slow_member_that_holds_nobody_up_is_left_alone() {
    assert_eq!(first_straggler(|_| [(19, 10), (20, 10), (95, 10), (18, 10)]), None);
    assert_eq!(first_straggler(|_| [(900, 100), (900, 100), (950, 10), (900, 100)]), None);
}

#[test]
fn members_that_take_turns_at_being_slow_are_left_alone() {
    let slow_in_turn =
        |second: u64| [0, 1, 2, 3].map(|rank| (if rank == second / 2 % 4 { 950 } else { 190 }, 10));
    assert_eq!(first_straggler(slow_in_turn), None);
}
