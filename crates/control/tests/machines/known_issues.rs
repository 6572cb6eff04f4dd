//! The README's known issues. Each test asserts the right outcome, and is expected to fail at that assertion.

use lockstep_protocol::FailureReason;
use lockstep_protocol::JobState::Running;

use crate::world::*;

#[test]
#[should_panic(expected = "the last supersteps are not counted")]
fn supersteps_count_as_redone_if_the_leader_and_all_disks_are_lost_just_after_them() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(2);
    world.advance_to(9);
    assert_eq!(world.status().superstep, 9);
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(6 * TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.status().supersteps_redone, 7, "the last supersteps are not counted");
}

/// Bad memory makes the program crash on one machine, and would on neither of the others.
#[test]
#[should_panic(expected = "one machine fails the job")]
fn a_crash_that_is_its_machines_fault_does_not_fail_a_job_in_its_first_minute() {
    let mut world = World::on_machines(3, 3, spec("out", 3));
    world.checkpoint(7);
    world.complain(1, FailureReason::Fatal("it crashed with a segmentation fault".into()));
    world.run(SECOND);
    assert_eq!(world.status().state, Running, "one machine fails the job");
}
