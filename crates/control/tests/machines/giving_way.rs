//! Uploads give way to protection and to the supersteps, but never stop.

use lockstep_protocol::JobSpec;
use lockstep_protocol::JobState::Paused;

use crate::world::*;

/// Each of four members has 10 MB of state. That is 10 s of the slowest protection, and 50 s between uploads.
fn large_job(machines: usize, age_seconds: u32) -> World {
    let mut world = World::on_machines(machines, 4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.files.more_bytes = 10_000_000;
    world.open_store();
    world.run(age_seconds * SECOND);
    world
}

/// Returns the supersteps of the checkpoints on the peers and in the store after so many seconds.
fn saved_after(world: &mut World, seconds: u32) -> [Option<u64>; 2] {
    world.run(seconds * SECOND);
    let status = world.status();
    [status.peer_checkpoint_superstep, status.checkpoint_superstep]
}

#[test]
fn an_upload_begins_once_the_peers_have_its_checkpoint() {
    let mut world = large_job(4, 1);
    world.files.isolated.insert(3);
    world.checkpoint_on_peers(4);
    assert_eq!(saved_after(&mut world, 2), [None, None]);
    world.files.isolated.clear();
    assert_eq!(saved_after(&mut world, 3), [Some(4), Some(4)]);
}

#[test]
fn an_upload_does_not_wait_long_for_a_protection_that_is_stuck() {
    let mut world = large_job(4, 1);
    world.files.isolated.extend(0..4);
    world.checkpoint_on_peers(4);
    assert_eq!(saved_after(&mut world, 11)[1], Some(4));
}

#[test]
fn a_large_state_is_uploaded_seldom_but_before_the_job_is_twice_as_old() {
    for (age_seconds, rest_seconds) in [(200, 50), (20, 20)] {
        let mut world = large_job(4, age_seconds);
        world.checkpoint_on_peers(4);
        world.checkpoint_on_peers(8);
        assert_eq!(saved_after(&mut world, rest_seconds - 2), [Some(8), Some(4)]);
        assert_eq!(saved_after(&mut world, 4), [Some(8), Some(8)]);
    }
}

#[test]
fn a_job_that_loses_all_disks_between_two_uploads_resumes_from_the_store() {
    let mut world = large_job(4, 200);
    world.checkpoint_on_peers(4);
    world.checkpoint_on_peers(8);
    world.wipe_disks();
    world.kill_executor(0);
    world.assert_resumes_from(4);
}

#[test]
fn uploads_do_not_give_way_on_one_machine_or_in_a_pause() {
    let mut world = large_job(1, 200);
    world.checkpoint_on_peers(4);
    world.checkpoint_on_peers(8);
    assert_eq!(saved_after(&mut world, 2)[1], Some(8));

    let mut world = large_job(4, 200);
    world.checkpoint_on_peers(4);
    world.checkpoint_on_peers(8);
    world.kill_worker(3);
    assert_eq!(saved_after(&mut world, 5)[1], Some(8));
    assert_eq!(world.status().state, Paused);
}
