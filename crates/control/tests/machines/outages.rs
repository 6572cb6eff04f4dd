//! Workers that are silent, evicted or leaving may have the only copies of the newest checkpoint.

use std::time::Duration;

use lockstep_protocol::JobState::{Done, Paused, Queued, Recovering, Running};
use lockstep_protocol::{CheckpointId, Footprint, JobSpec, Phase, Rank, Trouble};

use crate::world::*;

fn set_silent(world: &mut World, workers: impl IntoIterator<Item = usize>, is_silent: bool) {
    workers.into_iter().for_each(|worker| world.workers[worker].is_frozen = is_silent);
}

fn with_copies(workers: usize, members: u32) -> World {
    let mut world = World::running(workers, spec("out", members));
    world.checkpoint_on_peers(50);
    world
}

fn executor_ids(world: &World) -> Vec<(usize, u64)> {
    world.executors.iter().map(|(&worker, executor)| (worker, executor.id.0)).collect()
}

/// Gives those of the newest attempt, each with its executor's id.
fn donors(world: &World) -> Vec<(usize, u64)> {
    let plan = world.plan();
    let is_donor = |it: &Executor| it.progress.attempt == plan.attempt && plan.is_donor(it.rank);
    executor_ids(world).into_iter().filter(|(worker, _)| is_donor(&world.executors[worker])).collect()
}

#[test]
fn spares_do_not_replace_members_that_come_back_from_an_outage_a_little_later() {
    let mut world = with_copies(12, 8);
    let before = executor_ids(&world);
    set_silent(&mut world, 0..12, true);
    world.run(7 * SECOND);
    set_silent(&mut world, 3..12, false);
    world.run(4 * SECOND);
    set_silent(&mut world, 0..3, false);
    world.run(SECOND);
    world.assert_job(Running, 2, "");
    assert_eq!(executor_ids(&world), before);
}

#[test]
fn silent_holders_are_waited_for_only_a_while_and_dead_ones_not_at_all() {
    let mut world = with_copies(6, 4);
    set_silent(&mut world, 0..2, true);
    world.run(3 * TIMEOUT - SECOND);
    world.assert_job(Recovering, 1, "waiting a moment for worker w0");
    world.run(2 * SECOND);
    world.assert_job(Running, 2, "");

    let mut world = with_copies(6, 4);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
}

#[test]
fn silent_holders_are_waited_for_as_long_under_a_new_leader_or_during_a_recovery() {
    for (is_recovering, has_new_leader) in [(false, true), (true, false), (true, true)] {
        let mut world = World::running(7, spec("out", 4));
        world.checkpoint(10);
        for superstep in 11..=50 {
            for timing in world.executors.values_mut().map(|it| &mut it.progress.own.timing) {
                (timing.supersteps, timing.superstep_micros) = (superstep, superstep * 1_000_000);
            }
            world.checkpoint_on_peers(superstep);
            world.run(SECOND - MOMENT);
        }
        (world.begins_by_loading, world.never_resumes) = (true, true);
        if is_recovering {
            world.kill_worker(3);
            world.run(SECOND);
        }
        set_silent(&mut world, 0..2, true);
        if has_new_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.run(7 * TIMEOUT);
        world.assert_job(Recovering, 1 + u32::from(is_recovering), "waiting a moment for worker w0");
        world.run(6 * TIMEOUT);
        assert_eq!(world.status().attempt.0, 2 + u32::from(is_recovering));
    }
}

#[test]
fn a_silence_that_all_members_have_shared_accuses_none_of_the_last_to_come_back() {
    let mut world = with_copies(9, 9);
    let accuse = |world: &mut World, late: &[Rank]| {
        world.executors.values_mut().for_each(|it| it.progress.silent_peers = Some(late.to_vec()));
    };
    accuse(&mut world, &[]);
    world.run(MOMENT);
    set_silent(&mut world, 0..9, true);
    world.run(2 * SECOND);
    accuse(&mut world, &[Rank(0), Rank(1), Rank(2)]);
    set_silent(&mut world, 3..9, false);
    world.run(Duration::from_millis(1500));
    accuse(&mut world, &[]);
    set_silent(&mut world, 0..3, false);
    world.run(SECOND);
    world.assert_job(Running, 1, "");
}

#[test]
fn links_that_all_break_together_are_tried_again_before_evictions_cost_the_checkpoint() {
    let mut world = with_copies(8, 8);
    world.run(TIMEOUT);
    (0..8).for_each(|worker| world.complain(worker, Trouble::Unreachable(Rank(worker as u32 ^ 1))));
    world.run(2 * SECOND);
    world.assert_job(Running, 2, "");
    assert_eq!(world.plan().members, 8);
}

#[test]
fn a_link_that_stays_cut_during_a_recovery_is_tried_only_twice_more() {
    let mut world = with_copies(10, 6);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.kill_worker(5);
    world.run(SECOND);
    let members = world.member_names();
    for attempt in 2..=4 {
        assert_eq!((world.plan().attempt.0, &world.member_names()), (attempt, &members));
        world.run(TIMEOUT);
        world.complain(4, Trouble::Unreachable(Rank(0)));
        world.run(2 * SECOND);
    }
    let left = world.member_names();
    let ends = left.iter().filter(|name| ["w0", "w4"].contains(&name.as_str())).count();
    assert_eq!((world.plan().attempt.0, left.len(), ends), (5, 6, 1), "{left:?}");
}

/// Once the links have been silent for the failure timeout, each member names the first that it cannot reach.
fn break_links(world: &mut World, is_broken: impl Fn(usize, usize) -> bool) {
    world.run(TIMEOUT);
    let attempt = world.plan().attempt;
    let members = world.executors.iter().filter(|(_, it)| it.progress.attempt == attempt);
    let members = Vec::from_iter(members.map(|(&worker, it)| (worker, it.rank)));
    for &(near, _) in &members {
        if let Some(&(_, rank)) = members.iter().find(|&&(far, _)| far != near && is_broken(near, far)) {
            world.complain(near, Trouble::Unreachable(rank));
        }
    }
    world.run(2 * SECOND);
}

#[test]
fn joiners_that_cannot_reach_the_members_go_at_once_however_many_they_are() {
    for members in [1, 2, 3] {
        let mut job = ComputingJob::new(8, JobSpec { min_workers: Some(1), ..spec("out", 8) });
        (members..8).for_each(|worker| job.world.kill_worker(worker));
        job.run(3 * SECOND);
        job.world.checkpoint_on_peers(50);
        let before = executor_ids(&job.world);
        job.world.never_resumes = true;
        (members..8).for_each(|_| job.world.add_worker());
        while job.world.status().moves == 0 {
            job.run(SECOND / 10);
        }
        break_links(&mut job.world, |a, b| (a < members) != (b < members));
        let mut names = job.world.member_names();
        names.sort();
        assert_eq!(names, ["w0", "w1", "w2"][..members]);
        assert_eq!(executor_ids(&job.world)[..members], before);
    }
}

#[test]
fn a_newcomer_is_not_blamed_for_a_member_that_is_cut_off_from_others_too() {
    let mut world = with_copies(7, 6);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.kill_worker(0);
    world.run(SECOND);
    (0..3).for_each(|_| break_links(&mut world, |a, b| a == 3 || b == 3));
    let names = world.member_names();
    assert!(names.contains(&"w6".into()) && !names.contains(&"w3".into()), "{names:?}");
}

/// The job's four workers split into two halves for good, and its third attempt ends in evictions. Each has the states
/// of its own rank, and of so many before it.
fn split_in_halves(copies: u32, prepare: fn(&mut Executor)) -> World {
    let mut world = with_copies(4, 4);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    (0..4).for_each(|rank| {
        world.hold(rank as usize, 50, &Vec::from_iter((0..=copies).map(|it| (rank + 4 - it) % 4)))
    });
    for attempt in 1..=3 {
        world.executors.values_mut().filter(|_| attempt == 3).for_each(prepare);
        break_links(&mut world, |a, b| a / 2 != b / 2);
    }
    world
}

#[test]
fn members_that_are_cut_off_from_each_other_save_the_checkpoint_before_evictions_would_lose_it() {
    let world = split_in_halves(0, |_| {});
    let plan = world.plan();
    assert!(plan.members < 4);
    assert_eq!(plan.restore.map(|it| it.id.superstep), Some(50));
}

#[test]
fn nothing_is_saved_before_evictions_that_leave_the_job_all_of_its_checkpoint() {
    let plan = split_in_halves(2, |_| {}).plan();
    assert!(plan.members < 4 && plan.restore.is_none());
}

#[test]
fn members_that_are_cut_off_and_cannot_save_hold_the_job_up_only_for_a_while() {
    let mut world = split_in_halves(0, |it| it.progress.cannot_save = Some("the store is down".into()));
    world.assert_job(Paused, 3, "saves its checkpoint");
    world.run(24 * TIMEOUT);
    assert!(world.plan().attempt.0 == 4 && world.plan().members < 4);
}

#[test]
fn a_slow_salvage_gives_way_to_a_trial_of_the_links_at_doubling_intervals() {
    let upload_slowly: fn(&mut Executor) = |it| it.progress.wants_permit = true;
    let mut world = split_in_halves(0, upload_slowly);
    let executors = executor_ids(&world);
    for timeouts in [4, 8, 16] {
        let attempt = world.plan().attempt;
        world.run((timeouts - 1) * TIMEOUT);
        assert_eq!((world.status().state, world.plan().attempt), (Paused, attempt));
        world.run(TIMEOUT);
        assert_eq!((world.status().state, world.plan().members), (Recovering, 4));
        assert_eq!(executor_ids(&world), executors);
        while world.status().state != Paused {
            assert!(world.plan().members == 4 && world.plan().attempt.0 <= attempt.0 + 3);
            world.executors.values_mut().for_each(upload_slowly);
            break_links(&mut world, |a, b| a / 2 != b / 2);
        }
    }
    world.executors.values_mut().for_each(|it| it.progress.wants_permit = false);
    world.run(TIMEOUT);
    assert!(world.plan().members < 4);
    assert_eq!(world.plan().restore.map(|it| it.id.superstep), Some(50));
}

#[test]
fn a_younger_job_does_not_yield_to_an_older_one_as_an_outage_ends() {
    let mut world = World::running(8, spec("out", 4));
    world.submit("younger", spec("younger", 4));
    world.checkpoint_on_peers(50);
    let before = executor_ids(&world);
    set_silent(&mut world, 0..8, true);
    world.run(28 * SECOND);
    for worker in [4, 0, 5, 6, 7, 1, 2, 3] {
        set_silent(&mut world, [worker], false);
        world.run(SECOND);
    }
    assert_eq!([world.status().state, world.status_of("younger").state], [Running; 2]);
    assert_eq!(executor_ids(&world), before);
}

#[test]
fn workers_that_return_for_a_paused_job_do_not_go_to_the_queue_behind_it() {
    let mut world = World::running(4, spec("out", 4));
    world.submit("small", spec("small", 1));
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.run(2 * TIMEOUT);
    for _ in 0..4 {
        world.add_worker();
        world.run(SECOND);
    }
    assert_eq!((world.status().workers.len(), world.status_of("small").state), (4, Queued));
}

#[test]
fn a_paused_job_that_the_cluster_cannot_staff_holds_no_other_up() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.submit("small", spec("small", 1));
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.add_worker();
    world.run(2 * TIMEOUT);
    assert_eq!(world.status_of("small").state, Running);
}

#[test]
fn a_member_that_others_miss_too_goes_although_only_one_was_waiting_for_it() {
    let mut world = with_copies(8, 8);
    world.run(TIMEOUT);
    (0..7).for_each(|worker| world.executor(worker).progress.silent_peers = Some(vec![Rank(7)]));
    world.complain(3, Trouble::Unreachable(Rank(7)));
    world.run(2 * SECOND);
    assert_eq!(world.member_names(), ["w0", "w1", "w2", "w3", "w4", "w5", "w6"]);
}

#[test]
fn a_worker_that_was_evicted_for_anothers_fault_comes_back_with_what_it_held() {
    let mut world = with_copies(9, 8);
    let (executor, plan) = (world.executor(3).id, world.plan());
    world.begins_by_loading = true;
    world.last_stop = Some(CheckpointId { attempt: plan.attempt, superstep: 50 });
    world.run(TIMEOUT);
    world.complain(3, Trouble::Unreachable(Rank(7)));
    world.run(2 * SECOND);
    assert!(world.executor(3).orders.halt && world.executor(3).progress.attempt == plan.attempt);
    world.add_worker_with(|config| config.name = "another spare".into());
    for _ in 0..2 {
        world.run(TIMEOUT);
        [0, 1, 2, 4, 5].into_iter().for_each(|worker| world.complain(worker, Trouble::Unreachable(Rank(7))));
        world.run(2 * SECOND);
        if world.executor(3).progress.attempt > plan.attempt {
            break;
        }
        world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(50));
    }
    assert_eq!((world.executor(3).id, world.executor(3).progress.attempt), (executor, world.plan().attempt));
    assert!(world.executors.contains_key(&7));
    world.checkpoint_on_peers(50);
    assert!(!world.executors.contains_key(&7), "it is let go once the copies have been made again");
}

#[test]
fn a_worker_whose_notice_comes_as_a_move_is_logged_leaves_by_a_second_move() {
    let mut world = with_copies(4, 4);
    world.delay_directives(2, |world| {
        world.give_notice(1);
        world.ignores_stops = true;
        world.run(MOMENT);
        world.executor(2).orders = world.executor(0).orders;
        world.ignores_stops = false;
        world.run(MOMENT);
        assert_eq!(world.status().moves, 1);
        world.give_notice(2);
        world.run(MOMENT / 8);
    });
    world.run(2 * SECOND);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.workers.len()), (1, 2, 2));
}

#[test]
fn a_worker_that_has_notice_stays_for_the_recovery_from_the_loss_of_its_holder() {
    for lose in [World::kill_worker, World::kill_executor] {
        let mut world = with_copies(6, 4);
        let executor = world.executor(1).id;
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(MOMENT);
        lose(&mut world, 2);
        world.complain(1, Trouble::Unreachable(Rank(2)));
        world.run(SECOND);
        assert!(world.member_names().contains(&"w1".to_owned()), "it has the only copy of its partitions");
        assert_eq!((world.executor(1).id, world.executor(1).progress.attempt.0), (executor, 2));

        world.ignores_stops = false;
        world.run(20 * SECOND);
        assert_eq!(world.status().state, Running);
        assert!(!world.member_names().contains(&"w1".to_owned()));
    }
}

#[test]
fn an_owner_and_its_holder_that_have_notice_stay_for_an_attempt_that_another_trouble_calls_for() {
    let mut world = with_copies(6, 4);
    world.ignores_stops = true;
    [1, 2].into_iter().for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    world.complain(0, Trouble::Unreachable(Rank(3)));
    world.complain(3, Trouble::Unreachable(Rank(0)));
    world.run(2 * TIMEOUT);
    assert!(world.plan().attempt.0 > 1);
    assert!(["w1", "w2"].iter().all(|name| world.member_names().contains(&name.to_string())));
}

#[test]
fn a_worker_that_has_notice_stays_through_losses_although_nobody_has_reported_the_first_checkpoint() {
    let mut world = World::running(8, spec("out", 5));
    world.advance_to(1);
    let executor = world.executor(1).id;
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.kill_worker(4);
    world.run(SECOND);
    world.give_notice(1);
    for (attempt, lost) in [(3, 3), (4, 0)] {
        world.kill_worker(lost);
        world.run(SECOND);
        assert_eq!(world.plan().attempt.0, attempt);
        assert!(world.member_names().contains(&"w1".to_owned()), "it may have the only copies");
        assert_eq!(world.executor(1).id, executor);
    }
}

#[test]
fn a_silent_member_is_waited_for_while_nobody_knows_which_checkpoint_the_peers_still_have() {
    let mut world = with_copies(8, 4);
    world.begins_by_loading = true;
    world.kill_worker(0);
    world.kill_worker(1);
    world.run(MOMENT);
    world.executors.values_mut().for_each(|executor| executor.progress.resumed_superstep = None);
    world.run(SECOND);
    set_silent(&mut world, [2], true);
    world.run(TIMEOUT + SECOND);
    world.assert_job(Recovering, 2, "waiting a moment for worker w2");
}

#[test]
fn a_worker_that_storage_refuses_as_its_holder_dies_stays_until_the_copies_are_made_again() {
    let mut world = with_copies(6, 4);
    let (executor, refusal) = (world.executor(1).id, Trouble::Refused("read-only file system".into()));
    world.complain(1, refusal.clone());
    world.kill_worker(2);
    world.run(SECOND);
    assert_eq!((world.executor(1).id, world.executor(1).progress.attempt.0), (executor, 2));

    world.complain(1, refusal);
    world.run(SECOND);
    world.assert_job(Running, 3, "");
    assert!(!world.member_names().contains(&"w1".to_owned()));
}

#[test]
fn a_worker_whose_scratch_disk_fills_as_its_holder_dies_stays_for_one_attempt_to_hand_its_copies_on() {
    let mut world = with_copies(6, 4);
    let (executor, full) = (world.executor(1).id, Trouble::Unfit("its scratch disk is full".into()));
    world.begins_by_loading = true;
    world.complain(1, full.clone());
    world.kill_worker(2);
    world.run(SECOND);
    assert_eq!((world.executor(1).id, world.executor(1).progress.attempt.0), (executor, 2));

    world.complain(1, full);
    world.run(SECOND);
    assert_eq!(world.plan().attempt.0, 3);
    assert!(!world.member_names().contains(&"w1".to_owned()));
}

#[test]
fn a_worker_that_was_kept_for_its_copies_once_is_kept_again_when_its_next_holder_dies() {
    let mut world = with_copies(6, 4);
    let executor = world.executor(1).id;
    world.complain(1, Trouble::Refused("read-only file system".into()));
    for (attempt, kill) in (2..).zip([World::kill_worker, World::kill_worker, World::kill_executor]) {
        let holder = world.member_names()[2][1..].parse().unwrap();
        kill(&mut world, holder);
        world.run(SECOND);
        assert_eq!((world.executor(1).id, world.executor(1).progress.attempt.0), (executor, attempt));
    }
}

#[test]
fn an_unfit_worker_hands_its_states_on_each_time_that_it_has_the_only_copies() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 3) });
    for (superstep, third) in [(50, 2), (60, 3)] {
        world.checkpoint_on_peers(superstep);
        let (executor, attempt) = (world.executor(1).id, world.plan().attempt.0);
        world.complain(1, Trouble::Unfit("its scratch disk is full".into()));
        let others = Vec::from_iter(world.executors.keys().copied().filter(|&worker| worker != 1));
        others.into_iter().for_each(|worker| world.kill_executor(worker));
        world.run(SECOND);
        assert_eq!(donors(&world), [(1, executor.0)]);

        world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(superstep));
        world.run(SECOND);
        world.assert_job(Running, attempt + 2, "");
        assert_eq!(world.member_names(), ["w0".to_owned(), format!("w{third}")]);

        // The job takes it back once it cannot do without it.
        world.checkpoint_on_peers(superstep);
        world.kill_worker(third);
        world.run(4 * TIMEOUT);
        world.add_worker();
        world.run(SECOND);
    }
}

#[test]
fn a_donor_does_not_show_as_one_of_the_jobs_workers() {
    let mut world = with_copies(6, 4);
    world.complain(1, Trouble::Refused("read-only file system".into()));
    world.kill_executor(2);
    world.run(SECOND);
    assert_eq!(donors(&world).len(), 1);
    let names = Vec::from_iter(world.status().workers.into_iter().map(|it| it.name));
    assert!(names.len() == 4 && !names.contains(&"w1".to_owned()), "{names:?}");
}

#[test]
fn an_evicted_worker_hands_its_states_on_when_the_executor_of_their_holder_ends_in_the_recovery() {
    let mut world = with_copies(2, 2);
    let (executor, attempt) = (world.executor(0).id, world.plan().attempt);
    (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
    world.complain(0, Trouble::Refused("read-only file system".into()));
    world.run(SECOND);
    world.kill_executor(1);
    world.run(SECOND);
    assert_eq!(donors(&world), [(0, executor.0)]);
}

#[test]
fn an_evicted_worker_hands_its_states_on_when_the_executor_of_their_holder_ends_while_the_eviction_is_logged()
{
    for loses_leader in [false, true] {
        let mut world = with_copies(2, 2);
        let (executor, attempt) = (world.executor(0).id, world.plan().attempt);
        (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
        world.hanging_prefix = Some("log/");
        world.complain(0, Trouble::Refused("read-only file system".into()));
        world.run(SECOND / 2);
        world.kill_executor(1);
        world.run(SECOND / 2);
        if loses_leader {
            world.kill_coordinator(0);
        }
        world.answer_late();
        if loses_leader {
            world.add_coordinator();
        }
        world.run(TIMEOUT);
        // A new leader knows of no eviction, so it takes the worker back as an owner.
        assert_eq!((world.executor(0).id, world.executor(0).progress.attempt.0), (executor, 3));
        assert_eq!(donors(&world).is_empty(), loses_leader);
    }
}

#[test]
fn a_worker_whose_holder_has_had_no_room_since_a_recovery_hands_its_states_on_when_it_is_evicted() {
    let mut world = with_copies(6, 4);
    world.last_stop = Some(CheckpointId { attempt: world.plan().attempt, superstep: 50 });
    world.kill_worker(3);
    world.run(SECOND);
    world.advance_to(55);
    let executor = world.executor(1).id;
    world.complain(1, Trouble::Unfit("its scratch disk is full".into()));
    world.run(SECOND);
    assert_eq!(donors(&world), [(1, executor.0)]);
}

#[test]
fn a_donor_that_an_owner_cannot_reach_is_given_up_if_the_job_cannot_do_without_that_owner() {
    for [reporter, named] in [[0, 1], [1, 0]] {
        let mut world = World::running(4, JobSpec { min_workers: Some(3), ..spec("out", 4) });
        world.checkpoint_on_peers(50);
        world.complain(1, Trouble::Unfit("its scratch disk is full".into()));
        world.kill_executor(2);
        world.run(SECOND);
        assert_eq!(donors(&world).len(), 1);
        for _ in 0..10 {
            if !donors(&world).is_empty() {
                let named = world.executor(named).rank;
                world.complain(reporter, Trouble::Unreachable(named));
            }
            world.run(TIMEOUT);
        }
        assert_eq!((world.status().state, donors(&world)), (Running, Vec::new()));
    }
}

#[test]
fn a_donor_that_is_too_small_to_take_the_place_of_an_owner_which_cannot_reach_it_is_given_up() {
    for [reporter, named] in [[0, 4], [4, 0]] {
        let mut world = World::running(4, JobSpec { min_workers: Some(3), ..spec("out", 4) });
        world.add_worker_with(|config| config.memory_bytes = 20 << 20);
        world.run(SECOND);
        world.kill_worker(1);
        world.run(SECOND);
        let footprint = Some(Footprint::in_memory(30 << 20, 1));
        world.executor(0).progress.own.footprint = footprint;
        world.checkpoint_on_peers(50);
        world.complain(4, Trouble::Unfit("its scratch disk is full".into()));
        world.kill_executor(2);
        world.run(SECOND);
        assert_eq!(donors(&world).len(), 1);
        for _ in 0..10 {
            if !donors(&world).is_empty() {
                let named = world.executor(named).rank;
                world.complain(reporter, Trouble::Unreachable(named));
            }
            world.run(TIMEOUT);
        }
        assert_eq!((world.status().state, donors(&world)), (Running, Vec::new()));
    }
}

#[test]
fn a_worker_that_storage_refuses_as_its_holder_has_notice_is_not_left_out_together_with_it() {
    let mut world = with_copies(6, 4);
    world.ignores_stops = true;
    world.give_notice(2);
    world.run(MOMENT);
    world.complain(1, Trouble::Refused("read-only file system".into()));
    world.run(SECOND);
    assert_eq!(world.executor(1).progress.attempt.0, 2);
}

#[test]
fn a_silent_worker_is_waited_for_if_the_executor_of_its_holder_has_died() {
    let mut world = with_copies(6, 4);
    set_silent(&mut world, [1], true);
    world.run(TIMEOUT / 2);
    world.kill_executor(2);
    world.run(TIMEOUT);
    world.assert_job(Recovering, 1, "waiting a moment for worker w1");
}

#[test]
fn a_worker_that_gets_notice_while_the_job_writes_may_finish_its_parts() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(50);
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Writing);
    world.give_notice(1);
    world.run(10 * SECOND);
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn members_that_have_heard_no_leader_for_a_failure_timeout_are_held_until_they_do() {
    let mut world = World::running(2, spec("out", 2));
    let holds = |world: &mut World| [0, 1].map(|worker| world.executor(worker).orders.hold);
    world.kill_coordinator(0);
    world.run(TIMEOUT - SECOND);
    assert_eq!(holds(&mut world), [false; 2]);
    world.run(SECOND + MOMENT);
    assert_eq!(holds(&mut world), [true; 2]);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    assert_eq!(holds(&mut world), [false; 2]);
    world.assert_job(Running, 1, "");
}

#[test]
fn an_evicted_worker_is_recalled_when_another_is_lost_before_the_copies_are_made_again() {
    let mut world = with_copies(10, 8);
    let (executor, attempt) = (world.executor(3).id, world.plan().attempt);
    (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
    world.complain(3, Trouble::Refused("read-only file system".into()));
    world.run(MOMENT);
    assert!(world.executor(3).orders.halt);
    world.kill_worker(4);
    world.run(MOMENT);
    assert_eq!((world.executor(3).id, world.executor(3).progress.attempt.0), (executor, 3));
}

#[test]
fn a_worker_that_was_given_up_is_recalled_when_its_holder_turns_unfit() {
    let mut world = with_copies(10, 8);
    let (executor, attempt) = (world.executor(3).id, world.plan().attempt);
    (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
    set_silent(&mut world, [3], true);
    world.run(TIMEOUT + SECOND);
    set_silent(&mut world, [3], false);
    world.run(SECOND);
    assert!(world.plan().attempt.0 == 2 && world.executor(3).orders.halt);
    world.complain(4, Trouble::Unfit("its scratch disk does not answer".into()));
    world.run(SECOND);
    assert_eq!((world.plan().attempt.0, world.executor(3).id), (3, executor));
    assert_eq!(world.executor(3).progress.attempt.0, 3, "the reserve is not recalled");
}

#[test]
fn an_evicted_worker_is_recalled_with_its_copies_when_the_only_other_member_is_lost() {
    let mut world = with_copies(2, 2);
    let (executor, attempt) = (world.executor(0).id, world.plan().attempt);
    (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
    world.complain(0, Trouble::Refused("read-only file system".into()));
    world.run(SECOND);
    assert_eq!(world.member_names(), ["w1"]);
    world.kill_worker(1);
    world.run(TIMEOUT);
    assert_eq!((world.executor(0).id, world.executor(0).progress.attempt.0), (executor, 3));
}

#[test]
fn a_new_leader_keeps_and_recalls_a_worker_that_the_old_one_evicted() {
    for is_late in [false, true] {
        let mut world = with_copies(10, 8);
        let (executor, attempt) = (world.executor(3).id, world.plan().attempt);
        (world.begins_by_loading, world.last_stop) = (true, Some(CheckpointId { attempt, superstep: 50 }));
        world.complain(3, Trouble::Refused("read-only file system".into()));
        world.run(MOMENT);
        world.kill_coordinator(0);
        set_silent(&mut world, [3], is_late);
        world.add_coordinator();
        world.run(TIMEOUT);
        assert!(world.executors.get(&3).is_some_and(|it| it.orders.halt), "the reserve was let go");
        world.kill_worker(4);
        world.run(SECOND);
        set_silent(&mut world, [3], false);
        world.run(TIMEOUT);
        assert_eq!((world.executor(3).id, world.executor(3).progress.attempt.0), (executor, 3));
    }
}

#[test]
fn a_job_in_the_queue_does_not_take_an_evicted_worker_before_the_copies_are_made_again() {
    for is_loading_stuck in [false, true] {
        let mut world = with_copies(4, 4);
        let executor = world.executor(3).id;
        world.submit("second", spec("second", 1));
        world.run(20 * TIMEOUT);
        world.begins_by_loading = true;
        world.complain(3, Trouble::Refused("read-only file system".into()));
        world.run(11 * TIMEOUT);
        assert!(!world.member_names().contains(&"w3".to_owned()));
        assert_eq!(world.executor(3).id, executor, "a job from the queue has taken the reserve");
        if is_loading_stuck {
            world.run(2 * TIMEOUT);
        } else {
            (0..3).for_each(|worker| world.executor(worker).progress.phase = Phase::Running);
            world.run(SECOND);
        }
        assert_ne!(world.executor(3).id, executor, "the queue still waits");
    }
}

#[test]
fn a_worker_that_is_evicted_in_the_first_superstep_keeps_what_is_computed_while_that_is_being_logged() {
    let mut world = World::running(4, spec("out", 4));
    let executor = world.executor(3).id;
    (world.hanging_prefix, world.begins_by_loading, world.never_resumes) = (Some("log/"), true, true);
    world.complain(3, Trouble::Refused("the store is read-only".into()));
    world.run(MOMENT);
    world.checkpoint_on_peers(4);
    world.kill_worker(0);
    world.answer_late();
    world.run(SECOND);
    let (plan, evicted) = (world.plan(), world.executor(3));
    assert_eq!((evicted.id, evicted.progress.attempt), (executor, plan.attempt));
}
