//! Jobs that want the same workers.

use lockstep_protocol::JobState::{Paused, Running};
use lockstep_protocol::{Footprint, JobSpec, Trouble};

use crate::world::*;

fn all_of(output: &str, workers: u32) -> JobSpec {
    JobSpec { min_workers: Some(workers), ..spec(output, workers) }
}

fn states<const N: usize>(world: &mut World, names: [&str; N]) -> [lockstep_protocol::JobState; N] {
    names.map(|name| world.status_of(name).state)
}

#[test]
fn a_paused_job_gets_the_worker_that_it_has_evicted_back_from_a_younger_paused_job() {
    let mut world = World::running(3, all_of("out", 2));
    world.submit("younger", all_of("younger", 2));
    world.complain(1, Trouble::Unfit("its scratch disk is full".into()));
    world.run(3 * TIMEOUT);
    assert_eq!(world.member_names(), ["w0", "w2"]);
    world.add_worker();
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running; 2]);

    [2, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(5 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running, Paused]);
    world.finish();
    world.add_worker();
    world.run(TIMEOUT);
    assert_eq!(world.status_of("younger").state, Running);
}

#[test]
fn a_job_that_is_paused_for_memory_gets_the_workers_that_fitted_back_from_a_younger_paused_job() {
    let footprint = |mebibytes: u64| Footprint { fixed_bytes: 0, partition_bytes: mebibytes << 20 };
    let mut world = World::running(3, all_of("out", 2));
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = Some(footprint(6)));
    world.checkpoint(5);
    world.begins_by_loading = true;
    world.kill_worker(1);
    world.run(MOMENT);
    world.submit("younger", all_of("younger", 2));
    world.add_worker_with(|config| config.name = "w1".into());
    world.add_worker();
    world.run(SECOND);
    world.kill_worker(4);
    world.complain(0, Trouble::OutOfMemory(footprint(7)));
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Paused; 2]);

    world.begins_by_loading = false;
    world.run(5 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running, Paused]);
}
