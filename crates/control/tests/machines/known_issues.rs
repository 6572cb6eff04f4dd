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

#[test]
#[should_panic(expected = "the next job never starts")]
fn a_job_whose_workers_keep_dying_lets_the_next_job_pass() {
    let mut world = World::running(1, spec("out", 1));
    world.submit("next", spec("next", 1));
    for worker in 0..40 {
        world.kill_worker(worker);
        world.add_worker();
        world.run(2 * TIMEOUT);
        if world.status_of("next").state == Running {
            return;
        }
    }
    panic!("the next job never starts");
}

/// The store has lost the file's bytes but not its metadata, which is all that the leader looks at.
#[test]
#[should_panic(expected = "a sound worker is lost")]
fn a_worker_stays_if_nobody_can_read_the_file_that_it_waits_for() {
    let mut world = World::with_workers(8);
    world.begins_by_loading = true;
    world.submit("job", spec("out", 8));
    for _ in 0..5 {
        let reader = world.owner_of_last_partition();
        world.executor(reader).progress.unanswered = Some("/edges does not answer".into());
        world.run(13 * TIMEOUT);
    }
    assert_eq!(world.plan().members, 8, "a sound worker is lost");
}
