//! The limits that the manual states. Each test shows both sides of one, or the remedy that the manual gives.

use lockstep_control::GRACE;
use lockstep_protocol::Build;
use lockstep_protocol::JobState::Running;

use crate::history::compute_until;
use crate::world::*;

/// Three members are five supersteps past a checkpoint, and any further workers stand by.
fn past_a_checkpoint(workers: usize) -> World {
    let mut world = World::running(workers, spec("out", 3));
    world.checkpoint(4);
    world.advance_to(9);
    world
}

#[track_caller]
fn superstep_after_settling(mut world: World) -> u64 {
    world.run(30 * TIMEOUT);
    assert_eq!(world.status().state, Running);
    world.status().superstep
}

/// Starvation is played as a freeze, since others see the same of both.
#[test]
fn a_worker_without_processor_time_is_taken_for_lost_only_after_a_failure_timeout() {
    for (starved_for, superstep) in [(TIMEOUT / 2, 9), (2 * TIMEOUT, 4)] {
        let mut world = past_a_checkpoint(3);
        (world.workers[1].is_frozen, world.executor(1).is_frozen) = (true, true);
        world.run(starved_for);
        (world.workers[1].is_frozen, world.executor(1).is_frozen) = (false, false);
        world.run(4 * TIMEOUT);
        let status = world.status();
        assert_eq!((status.state, status.superstep), (Running, superstep), "{starved_for:?}");
    }
}

#[test]
fn a_notice_costs_a_rollback_only_if_the_present_superstep_outlasts_three_quarters_of_it() {
    for (barrier_after, superstep) in [(GRACE / 2, 9), (GRACE, 4)] {
        let mut world = past_a_checkpoint(4);
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(barrier_after);
        world.ignores_stops = false;
        assert_eq!(superstep_after_settling(world), superstep, "{barrier_after:?}");
    }
}

#[test]
fn a_worker_hands_over_only_if_it_finds_a_leader_within_two_seconds_of_its_notice() {
    for (seconds, superstep) in [(1, 9), (3, 4)] {
        let mut world = past_a_checkpoint(4);
        world.kill_coordinator(0);
        world.give_notice(1);
        world.run(seconds * SECOND);
        world.add_coordinator();
        assert_eq!(superstep_after_settling(world), superstep, "{seconds} s without a coordinator");
    }
}

#[test]
fn a_job_starts_again_when_all_processes_are_replaced_only_if_they_have_another_build() {
    for (build, superstep) in [(Build::default(), 4), (Build { source: 1, dependencies: 1 }, 0)] {
        let mut world = past_a_checkpoint(4);
        world.kill_coordinator(0);
        (0..4).for_each(|worker| world.kill_worker(worker));
        world.add_coordinator_with(|config| config.build = build);
        (0..4).for_each(|_| _ = world.add_worker_with(|config| config.build = build));
        assert_eq!(superstep_after_settling(world), superstep);
    }
}

#[test]
fn only_the_supersteps_of_the_last_two_seconds_go_uncounted_if_the_leader_and_all_disks_are_lost() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(2);
    compute_until(&mut world, 7);
    world.run(2 * SECOND);
    compute_until(&mut world, 9);
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(6 * TIMEOUT);
    world.assert_job(Running, 2, "");
    let redone = world.status().supersteps_redone;
    assert!((5..=7).contains(&redone), "{redone}");
}
