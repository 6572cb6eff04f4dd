//! The README's known issues in which a job loses work or waits too long. Each test is expected to fail at its last assertion.

use lockstep_control::GRACE;
use lockstep_protocol::Build;
use lockstep_protocol::JobState::Running;

use crate::world::*;

/// Three members and a spare are five supersteps past a checkpoint.
fn past_a_checkpoint() -> World {
    let mut world = World::running(4, spec("out", 3));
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

#[test]
#[should_panic(expected = "the job rolls back")]
fn a_notice_costs_no_earlier_superstep_if_the_present_one_outlasts_it() {
    let mut world = past_a_checkpoint();
    world.ignores_stops = true;
    world.give_notice(1);
    world.run(GRACE);
    world.ignores_stops = false;
    assert_eq!(superstep_after_settling(world), 9, "the job rolls back");
}

#[test]
#[should_panic(expected = "3 s without a coordinator cost a rollback")]
fn a_worker_hands_over_if_a_coordinator_appears_early_in_its_notice() {
    for seconds in [1, 3] {
        let mut world = past_a_checkpoint();
        world.kill_coordinator(0);
        world.give_notice(1);
        world.run(seconds * SECOND);
        world.add_coordinator();
        assert_eq!(superstep_after_settling(world), 9, "{seconds} s without a coordinator cost a rollback");
    }
}

#[test]
#[should_panic(expected = "the job starts over")]
fn a_job_resumes_from_its_checkpoint_when_all_processes_are_upgraded() {
    let mut world = past_a_checkpoint();
    world.kill_coordinator(0);
    (0..4).for_each(|worker| world.kill_worker(worker));
    let build = Build { source: 1, dependencies: 1 };
    world.add_coordinator_with(|config| config.build = build);
    (0..4).for_each(|_| _ = world.add_worker_with(|config| config.build = build));
    assert_eq!(superstep_after_settling(world), 4, "the job starts over");
}
