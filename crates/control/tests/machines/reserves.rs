//! Former members that may have the only copies of part of a checkpoint.

use lockstep_protocol::JobState::Paused;
use lockstep_protocol::{Footprint, JobSpec, Phase, Trouble};

use crate::world::*;

fn all_of(output: &str, workers: u32) -> JobSpec {
    JobSpec { min_workers: Some(workers), ..spec(output, workers) }
}

/// The older job has workers 0 and 1. The younger has evicted worker 3, and loads on workers 2 and 4.
/// Its checkpoint is on workers 2 and 3 alone.
fn younger_job_with_a_reserve() -> World {
    let mut world = World::running(5, all_of("out", 2));
    world.submit("younger", all_of("younger", 2));
    world.checkpoint_on_peers(50);
    [2, 3].into_iter().for_each(|worker| world.hold(worker, 50, &[0, 1]));
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.complain(3, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    assert!(world.executor(3).orders.halt && world.executors.contains_key(&4));
    world
}

/// If the younger job has an attempt with donors, its members agree on the checkpoint.
fn gather(world: &mut World) {
    for executor in world.executors.values_mut() {
        if executor.plan.as_ref().is_some_and(|plan| plan.first_donor().is_some()) {
            executor.progress.resumed_superstep = Some(50);
        }
    }
}

fn run_and_gather(world: &mut World, timeouts: u32) {
    for _ in 0..timeouts {
        world.run(TIMEOUT);
        gather(world);
    }
}

#[test]
fn an_older_paused_job_waits_for_a_reserve_until_the_copies_are_made_again() {
    for is_loading_stuck in [false, true] {
        let mut world = younger_job_with_a_reserve();
        let reserve = world.executor(3).id;
        world.kill_worker(1);
        world.run(11 * TIMEOUT);
        assert_eq!(world.executor(3).id, reserve, "the older job has taken the reserve");
        if is_loading_stuck {
            world.run(2 * TIMEOUT);
        } else {
            [2, 4].into_iter().for_each(|worker| world.executor(worker).progress.phase = Phase::Running);
            world.run(SECOND);
        }
        assert_ne!(world.executor(3).id, reserve, "the older job still waits");
    }
}

/// The younger job needs three workers, has evicted worker 4, and loads on workers 2, 3 and 5.
/// Each of its first members holds its own states and those of the member before it.
fn larger_job_with_a_reserve() -> World {
    let mut world = World::running(6, all_of("out", 2));
    world.submit("younger", all_of("younger", 3));
    world.checkpoint_on_peers(50);
    (0..3).for_each(|rank| world.hold(2 + rank as usize, 50, &[rank, (rank + 2) % 3]));
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.complain(4, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    assert!(world.executor(4).orders.halt && world.executors.contains_key(&5));
    world
}

#[test]
fn a_paused_job_saves_what_only_its_reserve_has_before_an_older_job_takes_that() {
    for (is_silent, timeouts_between_losses) in [(false, 0), (false, 30), (true, 0), (true, 30)] {
        let mut world = larger_job_with_a_reserve();
        world.kill_worker(5);
        if is_silent {
            world.workers[2].is_frozen = true
        } else {
            world.kill_worker(2)
        }
        world.run(timeouts_between_losses * TIMEOUT);
        world.kill_worker(1);
        run_and_gather(&mut world, 15);
        let younger = world.status_of("younger");
        assert_eq!((younger.state, younger.checkpoint_superstep), (Paused, Some(50)));
        assert!(world.executors.values().filter(|it| !it.orders.halt).count() >= 2);
        assert_ne!(world.status().state, Paused);
    }
}

#[test]
fn a_job_in_the_queue_does_not_take_the_reserve_of_a_job_that_has_long_been_paused() {
    let mut world = World::running(4, all_of("out", 3));
    world.checkpoint_on_peers(50);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    let reserve = world.executor(2).id;
    world.complain(2, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    [0, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.submit("second", all_of("second", 1));
    run_and_gather(&mut world, 30);
    assert_eq!((world.status().state, world.executor(2).id), (Paused, reserve));
}

#[test]
fn an_older_job_that_loses_a_worker_much_later_does_not_take_the_reserve_of_a_job_that_has_no_member_left() {
    let mut world = younger_job_with_a_reserve();
    [2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.kill_worker(1);
    run_and_gather(&mut world, 30);
    assert_eq!(world.status_of("younger").checkpoint_superstep, Some(50));
    assert_ne!(world.status().state, Paused);
}

#[test]
fn a_younger_job_that_loses_a_worker_does_not_take_the_reserve_that_a_paused_job_needs() {
    let mut world = World::running(5, all_of("out", 3));
    world.submit("younger", all_of("younger", 1));
    world.checkpoint_on_peers(50);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    let reserve = world.executor(2).id;
    world.complain(2, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    [0, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.kill_worker(3);
    run_and_gather(&mut world, 30);
    assert_eq!((world.status().state, world.executor(2).id), (Paused, reserve));
}

#[test]
fn a_paused_job_that_has_no_member_left_saves_what_its_reserve_has() {
    let mut world = younger_job_with_a_reserve();
    [1, 2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(TIMEOUT);
    assert!(world.executor(3).orders.halt, "one worker is too few to compute");
    world.run(5 * TIMEOUT);
    let younger = world.status_of("younger");
    assert_eq!((younger.state, younger.checkpoint_superstep), (Paused, Some(50)));
    assert_ne!(world.status().state, Paused);
}

#[test]
fn a_worker_that_is_evicted_while_the_job_loads_keeps_what_is_computed_while_that_is_being_logged() {
    for dies_during_the_append in [true, false] {
        let mut world = World::with_workers(4);
        (world.begins_by_loading, world.never_resumes) = (true, true);
        world.submit("job", spec("out", 4));
        let executor = world.executor(3).id;
        world.hanging_prefix = Some("log/");
        world.complain(3, Trouble::Refused("the store is read-only".into()));
        world.run(MOMENT);
        world.checkpoint_on_peers(4);
        if !dies_during_the_append {
            world.answer_late();
            world.run(MOMENT);
        }
        world.kill_worker(0);
        world.answer_late();
        world.run(SECOND);
        let attempt = world.plan().attempt;
        let evicted = world.executors.get(&3).map(|it| (it.id, it.progress.attempt));
        assert_eq!(evicted, Some((executor, attempt)));
    }
}

#[test]
fn a_worker_that_is_evicted_during_the_first_load_is_let_go_before_that_ends() {
    let mut world = World::with_workers(4);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.submit("job", spec("out", 4));
    world.complain(3, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    (0..3).for_each(|worker| world.executor(worker).progress.resumed_superstep = Some(0));
    world.run(SECOND);
    assert_eq!(world.executor(0).progress.phase, Phase::Loading);
    assert!(!world.executors.contains_key(&3));
}

#[test]
#[should_panic(expected = "known bug: the reserve has lost its executor")]
fn a_reserve_that_has_missed_two_attempts_hands_on_although_their_members_are_lost() {
    let mut world = World::running(3, all_of("out", 2));
    world.checkpoint_on_peers(50);
    (0..2).for_each(|worker| world.hold(worker, 50, &[0, 1]));
    (world.begins_by_loading, world.never_resumes) = (true, true);
    let reserve = world.executor(1).id;
    world.complain(1, Trouble::Refused("the store is read-only".into()));
    world.run(SECOND);
    world.complain(0, Trouble::OutOfMemory(Footprint::in_memory(1, 1)));
    world.run(TIMEOUT);
    let (attempt, kept) = (world.executor(0).progress.attempt, world.executor(1));
    assert_eq!((attempt.0, kept.id, kept.progress.attempt.0), (3, reserve, 1));
    [0, 2].into_iter().for_each(|worker| world.kill_worker(worker));
    world.add_worker();
    world.run(30 * TIMEOUT);
    assert!(world.executor(1).progress.attempt > attempt);
    assert!(world.executor(1).id == reserve, "known bug: the reserve has lost its executor");
}
