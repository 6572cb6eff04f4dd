//! The README's known issues. Each test asserts the right outcome, and is expected to fail at that assertion.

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
