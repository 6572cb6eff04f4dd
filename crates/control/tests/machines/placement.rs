//! Which workers a job takes when several share a machine.

use lockstep_protocol::JobState::Running;
use lockstep_protocol::{Exchange, FailureReason};

use crate::world::*;

/// A job of so many `workers` on a cluster that has a worker for each letter of `machines`.
fn running_on(machines: &str, workers: u32) -> World {
    let mut world = World::with_workers(0);
    for machine in machines.chars() {
        world.add_worker_with(|config| config.machine = machine.into());
    }
    world.submit("job", spec("out", workers));
    world.run(SECOND);
    world.assert_job(Running, 1, "");
    world
}

fn names_by_rank(world: &mut World) -> Vec<String> {
    world.status().workers.into_iter().map(|member| member.name).collect()
}

fn machines_by_rank(world: &mut World) -> String {
    world.status().workers.iter().map(|member| &*member.machine).collect()
}

#[test]
fn a_machine_gets_consecutive_ranks_and_a_row() {
    let mut world = running_on("abcabab", 7);
    assert_eq!(machines_by_rank(&mut world), "aaabbbc");
    let status = world.status();
    assert_eq!((world.plan().rows, status.exchange, status.exchange_rows), (3, Some(Exchange::Relayed), 3));
}

#[test]
fn machines_are_ranked_by_their_workers_names_whatever_their_memory() {
    let mut world = World::with_workers(0);
    for (machine, more_bytes) in [("a", 0), ("b", 8192), ("c", 4096)] {
        world.add_worker_with(|config| {
            config.machine = machine.into();
            config.memory_bytes += more_bytes;
        });
    }
    world.submit("job", spec("out", 3));
    world.run(SECOND);
    assert_eq!(machines_by_rank(&mut world), "abc");
}

#[test]
fn a_job_takes_as_many_workers_from_each_machine() {
    assert_eq!(machines_by_rank(&mut running_on("aabbbcc", 3)), "abc");
    assert_eq!(machines_by_rank(&mut running_on("aaabbbccc", 6)), "aabbcc");
}

#[test]
fn a_lost_worker_is_replaced_from_its_own_machine() {
    let mut world = running_on("ababab", 4);
    world.kill_worker(1);
    world.run(MOMENT);
    assert_eq!(names_by_rank(&mut world), ["w0", "w2", "w5", "w3"]);
}

#[test]
fn an_unfit_worker_is_replaced_from_another_machine() {
    let mut world = running_on("ababab", 4);
    world.complain(0, FailureReason::Unfit("the scratch disk is full".into()));
    world.run(MOMENT);
    assert_eq!(names_by_rank(&mut world), ["w5", "w2", "w1", "w3"]);
}

#[test]
fn the_ranks_of_a_lost_machine_stay_together() {
    let mut world = running_on("aabb", 4);
    for machine in ["c", "d", "c", "d"] {
        world.add_worker_with(|config| config.machine = machine.into());
    }
    world.run(MOMENT);
    [0, 1].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(MOMENT);
    assert_eq!(machines_by_rank(&mut world), "ccbb");
}

#[test]
fn a_job_is_spread_over_machines_whose_memory_differs_a_little_but_not_over_much_smaller_ones() {
    let mut world = World::with_workers(0);
    for (machine, mebibytes) in [("a", 100), ("b", 101), ("c", 99), ("d", 50)].repeat(3) {
        world.add_worker_with(|config| {
            (config.machine, config.memory_bytes) = (machine.into(), mebibytes << 20)
        });
    }
    world.submit("job", spec("out", 3));
    world.run(SECOND);
    assert_eq!(machines_by_rank(&mut world), "abc");
}

/// After a loss of power, each connection is reset only when the coordinator next writes to it.
#[test]
fn a_machine_whose_workers_are_found_dead_one_by_one_costs_one_attempt() {
    for (members, left) in [(128, 120), (96, 96), (16, 16)] {
        let mut world = World::on_machines(16, 128, spec("out", members));
        let victims = (3..128).step_by(16);
        victims.clone().for_each(|worker| world.workers[worker].is_frozen = true);
        for worker in victims {
            world.kill_worker(worker);
            world.run(MOMENT / 2);
        }
        world.run(2 * TIMEOUT);
        world.assert_job(Running, 2, "");
        assert_eq!(world.plan().members, left);
    }
}
