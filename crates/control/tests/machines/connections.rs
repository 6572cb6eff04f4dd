//! Replacing a worker's connection to the coordinator.

use lockstep_protocol::JobState::Running;

use crate::world::*;

#[test]
fn a_slow_coordinator_is_dialled_twice_by_each_worker_and_not_by_all_together() {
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
    assert_eq!(world.connections, before + 2 * WORKERS);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_disconnected_worker_keeps_its_permit_and_delays_no_other_until_it_is_lost() {
    let mut world = World::running(3, spec("out", 3));
    world.executor(0).progress.wants_permit = true;
    world.run(SECOND);
    world.workers[0].is_frozen = true;
    world.disconnect_worker(0);
    (1..3).for_each(|worker| world.executor(worker).progress.wants_permit = true);
    world.run(SECOND);
    assert_eq!([0, 1, 2].map(|worker| world.executor(worker).orders.permit.is_some()), [true, true, false]);
    world.assert_job(Running, 1, "");

    // Its port still accepts probes, as a proxy's might, but it is lost well before the failure timeout.
    world.run(2 * SECOND);
    assert_eq!(world.member_names(), ["w2", "w1"]);
}

#[test]
fn a_close_that_the_worker_does_not_hear_of_costs_no_attempt_even_where_heartbeats_are_rarest() {
    let mut world = World::default();
    world.add_coordinator_with(|config| config.failure_timeout = SECOND);
    (0..200).for_each(|_| world.add_worker());
    world.run(SECOND);
    world.submit("job", spec("out", 8));
    for member in Vec::from_iter(world.executors.keys().copied()) {
        world.half_close(member);
        world.run(SECOND + SECOND / 20);
        world.assert_job(Running, 1, "");
    }
}

#[test]
fn a_connection_that_stalls_costs_no_attempt_whenever_it_does() {
    let mut world = World::running(4, spec("out", 4));
    for twentieths in 0..20 {
        (0..4).for_each(|worker| world.stall_connections(worker));
        world.run(2 * TIMEOUT + SECOND * twentieths / 20);
        world.assert_job(Running, 1, "");
    }
}

#[test]
fn a_replacement_connection_that_stalls_before_its_first_answer_costs_no_attempt() {
    let mut world = World::running(4, spec("out", 4));
    world.cut_pairs.push((0, 1));
    world.run(2 * SECOND);
    world.stall_connections(1);
    world.cut_pairs.clear();
    world.run(2 * TIMEOUT);
    assert_eq!(world.status().attempt.0, 1, "a sound worker is lost");
}

/// A full link delays the answer to the first replacement, and loses the greeting of the second.
#[test]
fn a_replacement_connection_that_is_answered_late_costs_no_attempt() {
    let mut world = World::running(4, spec("out", 4));
    let before = world.connections;
    world.delay_directives(1, |world| {
        let await_dials = |world: &mut World, dials| {
            while world.connections < before + dials {
                world.run(SECOND / 20);
            }
        };
        await_dials(world, 1);
        world.run(SECOND / 10);
        world.cut_pairs.push((0, 1));
        await_dials(world, 2);
        world.run(SECOND / 2);
        world.cut_pairs.clear();
    });
    world.run(2 * TIMEOUT);
    assert_eq!(world.status().attempt.0, 1, "a sound worker is lost");
}
