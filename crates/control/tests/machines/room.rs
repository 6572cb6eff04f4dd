//! When an executor needs its worker's disk, the checkpoints of all jobs give way in one order.

use crate::safeguards::at_work;
use crate::world::*;

fn keep_asking(world: &mut World, worker: usize, seconds: u32) {
    (0..(seconds * SECOND).div_duration_f32(MOMENT) as u32).for_each(|_| world.ask_for_room(worker));
}

#[test]
fn messages_take_the_room_of_the_last_safe_checkpoint_only_after_its_upload() {
    let mut world = at_work(World::with_workers(2), 2);
    keep_asking(&mut world, 0, 60);
    assert!(world.kept_supersteps(0).contains(&10));
    world.open_store();
    keep_asking(&mut world, 0, 3);
    assert_eq!((world.status().checkpoint_superstep, world.kept_supersteps(0)), (Some(10), vec![]));
}

#[test]
fn messages_wait_for_an_upload_no_longer_than_its_work_took() {
    let mut world = at_work(World::with_workers(2), 2);
    keep_asking(&mut world, 0, 110);
    assert_eq!(world.kept_supersteps(0), [0; 0]);
}

#[test]
fn another_jobs_checkpoint_that_the_store_has_gives_way_first() {
    let mut world = World::with_workers(2);
    world.submit("other", spec("other", 1));
    world.checkpoint(70);
    world.submit("job", spec("out", 1));
    world.write_segment(1, 5);
    world.run(SECOND);
    assert_eq!(world.kept_supersteps(1), [5, 70]);
    keep_asking(&mut world, 1, 2);
    assert_eq!((world.kept_supersteps(0), world.kept_supersteps(1)), (vec![5, 70], vec![5]));
}

#[test]
fn another_jobs_last_checkpoint_stays_and_is_not_waited_for_without_end() {
    let mut world = at_work(World::with_workers(2), 1);
    for superstep in 11..65 {
        assert!(superstep > 50 || !world.workers[1].machine.is_denied_room());
        world.executor(0).progress.superstep = superstep;
        keep_asking(&mut world, 1, 2);
    }
    assert!(world.workers[1].machine.is_denied_room() && world.kept_supersteps(1).contains(&10));
}

#[test]
fn a_checkpoint_that_is_being_restored_gives_way_only_once_the_store_has_it() {
    let mut world = at_work(World::with_workers(4), 4);
    world.begins_by_loading = true;
    world.kill_worker(3);
    world.run(SECOND);
    assert_eq!(world.resumed_superstep(), Some(10));
    keep_asking(&mut world, 0, 200);
    assert!(world.kept_supersteps(0).contains(&10));

    let mut world = at_work(World::with_workers(4), 4);
    world.checkpoint(11);
    world.begins_by_loading = true;
    world.kill_worker(3);
    world.run(SECOND);
    assert_eq!((world.resumed_superstep(), world.kept_supersteps(0).contains(&11)), (Some(11), true));
    keep_asking(&mut world, 0, 3);
    assert_eq!((world.kept_supersteps(0), stored_segments(&world.plan()).is_empty()), (vec![], false));
}
