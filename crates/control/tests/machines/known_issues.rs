//! The README's known issues. Each test asserts the right outcome, and is expected to fail at that assertion.

use lockstep_protocol::JobState::Running;

use crate::slowness::break_links;
use crate::world::*;

#[test]
#[should_panic(expected = "a sound worker is lost")]
fn a_replacement_connection_that_stalls_before_its_first_answer_costs_no_attempt() {
    let mut world = World::running(4, spec("out", 4));
    world.cut_pairs.push((0, 1));
    world.run(2 * SECOND);
    world.stall_connections(1);
    world.cut_pairs.clear();
    world.run(2 * TIMEOUT);
    assert_eq!(world.status().attempt.0, 1, "a sound worker is lost");
}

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

/// Workers 0 and 8 are named as one machine, but what they send each other takes 95% of its link.
#[test]
#[should_panic(expected = "a sound machine is left")]
fn a_machine_whose_link_also_carries_the_traffic_between_its_own_workers_stays() {
    let mut job = NetworkJob::new(vec![HOST; 8], 9);
    job.hosts[0].bytes_per_second /= 20.0;
    for _ in 0..60 {
        for worker in [0, 8] {
            job.world.executor(worker).progress.own.network_bytes += (0.475 * HOST.bytes_per_second) as u64;
        }
        assert_eq!(job.run(1), None, "a sound machine is left");
    }
}

/// Worker 0 reaches neither worker 1 nor worker 4, which share a machine, but not all three complain each time.
#[test]
#[should_panic(expected = "a sound worker is lost")]
fn one_worker_that_misses_a_smaller_machine_goes_alone_although_the_complaints_come_apart() {
    let mut world = World::on_machines(3, 7, spec("out", 7));
    for peer in [1, 4] {
        if world.executors.contains_key(&0) {
            break_links(&mut world, [(peer, 0)]);
        }
    }
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [1, 2, 3, 4, 5, 6], "a sound worker is lost");
}

#[test]
#[should_panic(expected = "a sound machine is left")]
fn a_busier_machine_stays_although_its_link_is_full_from_the_first_moment() {
    assert!(crate::sound_workers::keeps_busier_machines(0), "a sound machine is left");
}
