//! A job that cannot save, and an urgent one that needs its workers.

use lockstep_checkpoint::keeper::Event;
use lockstep_protocol::JobSpec;
use lockstep_protocol::JobState::{Paused, Running};

use crate::safeguards::at_work;
use crate::world::*;

/// The job goes through these supersteps at ten seconds each, and worker 1 has no room for its segments.
fn compute_unsaved(world: &mut World, supersteps: std::ops::RangeInclusive<u64>) {
    for superstep in supersteps {
        world.run(10 * SECOND - MOMENT);
        let name = world.write_segment(0, superstep);
        world.tell(1, Event::Refused("its disk is full".into()));
        world.tell(1, Event::Missed(name));
        world.advance_to(superstep);
    }
}

/// Returns a job that has 100 seconds of unsaved work when an urgent one asks for its workers.
fn preempted_while_it_cannot_save() -> World {
    let mut world = at_work(World::with_workers(2), 2);
    world.ignores_stops = true;
    compute_unsaved(&mut world, 11..=20);
    world.submit("urgent", JobSpec { priority: 1, ..spec("urgent", 2) });
    world
}

#[test]
fn an_urgent_job_waits_for_one_that_cannot_save_as_long_as_the_unsaved_work_took() {
    let mut world = preempted_while_it_cannot_save();
    compute_unsaved(&mut world, 21..=30);
    world.assert_job(Running, 1, "");
    world.run(30 * SECOND);
    assert_eq!(world.status_of("urgent").state, Running, "the urgent job never starts");
    world.assert_job(Paused, 1, "makes room for job urgent");
    world.finish();
    world.assert_resumes_from(10);
}

#[test]
fn a_preempted_job_whose_disk_has_room_again_loses_nothing_however_far_its_next_barrier_is() {
    let mut world = preempted_while_it_cannot_save();
    world.run(300 * SECOND);
    world.advance_to(21);
    world.ignores_stops = false;
    world.run(2 * SECOND);
    assert_eq!(world.status_of("urgent").state, Running);
    world.finish();
    world.assert_resumes_from(21);
}
