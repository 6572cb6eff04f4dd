//! A new leader carries a job's waits on, and does not begin them again.

use lockstep_protocol::Build;
use lockstep_protocol::JobState::Running;

use crate::safeguards::at_work;
use crate::world::*;

/// Each of so many leaders serves for 20 s.
fn change_leaders(world: &mut World, leaders: u32, build: Option<Build>) {
    for _ in 0..leaders {
        world.kill_coordinator(world.coordinators.len() - 1);
        world.add_coordinator_with(|it| it.build = build.unwrap_or(it.build));
        world.run(20 * SECOND);
    }
}

#[test]
fn leaders_that_keep_changing_neither_lengthen_nor_cut_the_wait_for_holders() {
    for (leaders, resumed) in [(5, Some(10)), (10, None)] {
        let mut world = at_work(World::with_workers(4), 4);
        (0..3).for_each(|worker| world.kill_worker(worker));
        change_leaders(&mut world, leaders, None);
        (0..3).for_each(|worker| _ = world.restart_worker(worker));
        world.run(2 * TIMEOUT);
        assert_eq!(world.status().state, Running);
        assert_eq!(world.resumed_superstep().filter(|&it| it > 0), resumed);
    }
}

#[test]
fn leaders_that_keep_changing_neither_lengthen_nor_cut_the_wait_for_a_build() {
    for (leaders, resumed) in [(4, Some(10)), (10, None)] {
        let mut world = at_work(World::with_workers(1), 1);
        let upgrade = Build { source: 1, dependencies: 1 };
        world.kill_worker(0);
        world.run(SECOND);
        world.add_worker_with(|it| it.build = upgrade);
        change_leaders(&mut world, leaders, Some(upgrade));
        world.restart_worker(0);
        world.run(2 * TIMEOUT);
        assert_eq!((world.status().state, world.resumed_superstep()), (Running, resumed));
    }
}

#[test]
fn a_wait_that_has_ended_does_not_shorten_the_next_one_under_a_new_leader() {
    let mut world = at_work(World::with_workers(4), 4);
    let mut holders = [0, 1, 2];
    for _ in 0..3 {
        holders.into_iter().for_each(|worker| world.kill_worker(worker));
        change_leaders(&mut world, 4, None);
        holders = holders.map(|worker| world.restart_worker(worker));
        world.assert_resumes_from(10);
    }
}
