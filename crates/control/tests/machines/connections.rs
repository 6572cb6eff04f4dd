//! Replacing a worker's connection to the coordinator.

use lockstep_protocol::JobState::Running;

use crate::world::*;

#[test]
fn a_slow_coordinator_is_dialled_once_by_each_worker_and_not_by_all_together() {
    const WORKERS: u64 = 40;
    let mut world = World::running(WORKERS as usize, spec("out", WORKERS as u32));
    let before = world.connections;
    world.run(2 * TIMEOUT);
    assert_eq!(world.connections, before, "a sound connection was replaced");

    world.coordinators[0].is_frozen = true;
    for _ in 0..80 {
        let earlier = world.connections;
        world.run(SECOND / 10);
        assert!(world.connections - earlier <= WORKERS / 2);
    }
    world.wake_coordinator(0);
    world.run(2 * TIMEOUT);
    assert_eq!(world.connections, before + WORKERS);
    world.assert_job(Running, 1, "");
}
