//! A job is failed for memory only if it has never loaded, and the whole cluster could not hold it.

use std::collections::BTreeSet;

use lockstep_control::worker::ExecutorId;
use lockstep_protocol::JobState::{Failed, Paused, Queued, Running};
use lockstep_protocol::{Exchange, FailureReason, Footprint, JobSpec, Phase};

use crate::world::*;

/// Workers have 100 MiB, and 16 partitions each.
fn footprint(fixed_mebibytes: u64, partition_mebibytes: u64) -> Footprint {
    Footprint::in_memory(fixed_mebibytes << 20, partition_mebibytes << 20)
}

/// Four members on four machines have no memory to spare. The next attempt has the spare, which is on this machine, and
/// runs out of memory.
fn outgrown_with_spare_on(machine: &str) -> World {
    let mut world = World::running(4, spec("out", 4));
    world.add_worker_with(|config| config.machine = machine.into());
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = Some(footprint(0, 6)));
    // The largest footprint then has more than any member needs.
    world.executor(1).progress.own.footprint = Some(footprint(8, 5));
    world.checkpoint(5);
    world.begins_by_loading = true;
    world.kill_worker(2);
    world.run(MOMENT);
    world.complain(0, FailureReason::OutOfMemory(footprint(0, 7)));
    world
}

#[test]
fn a_job_whose_new_exchange_needs_too_much_memory_goes_back_to_the_one_that_fitted() {
    let mut world = outgrown_with_spare_on("machine-0");
    assert_eq!(world.status().exchange, Some(Exchange::Relayed));
    world.run(MOMENT);
    assert_eq!((world.plan().attempt.0, world.status().exchange), (3, Some(Exchange::Direct)));
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    assert_eq!((world.plan().attempt.0, world.status().exchange), (3, Some(Exchange::Direct)));
}

#[test]
fn a_job_that_has_loaded_pauses_for_memory_and_tries_its_first_workers_again_when_they_are_back() {
    let mut world = outgrown_with_spare_on("machine-4");
    world.run(200 * SECOND);
    world.assert_job(Paused, 2, "the workers left have memory for");
    world.begins_by_loading = false;
    world.add_worker_with(|config| config.name = "w2".into());
    world.run(MOMENT);
    world.assert_job(Running, 3, "");
    assert_eq!(world.resumed_superstep().unwrap(), 5);
    assert!(world.status().workers.iter().any(|member| member.name == "w2"));
}

#[test]
fn workers_that_have_run_out_of_memory_for_a_share_that_once_fitted_are_tried_again_after_a_while() {
    let mut world = outgrown_with_spare_on("machine-4");
    world.run(55 * TIMEOUT);
    world.assert_job(Paused, 2, "the workers left have memory for");
    world.begins_by_loading = false;
    world.run(10 * TIMEOUT);
    world.assert_job(Running, 3, "");
}

#[test]
fn a_job_that_has_been_beyond_superstep_0_is_not_failed_when_it_runs_out_of_memory_there() {
    let mut world = World::running(3, spec("out", 2));
    world.advance_to(5);
    world.kill_worker(1);
    world.run(MOMENT);
    world.complain(0, FailureReason::OutOfMemory(footprint(0, 15)));
    world.run(100 * SECOND);
    world.assert_job(Paused, 2, "the workers left have memory for");
}

#[test]
fn the_threads_of_a_large_worker_do_not_count_against_small_ones() {
    let mut world = World::with_workers(3);
    let large = world.add_worker_with(|config| (config.threads, config.memory_bytes) = (32, 4 << 30));
    world.submit("job", spec("out", 4));
    world.executor(large).progress.own.footprint = Some(footprint(32 * 8, 1));
    world.run(MOMENT);
    world.kill_worker(large);
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
}

#[test]
fn a_job_for_the_whole_cluster_waits_for_workers_that_come_back_seconds_apart() {
    let mut world = World::with_workers(4);
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.submit("job", JobSpec { workers: None, ..spec("out", 0) });
    for _ in 0..4 {
        world.assert_job(Queued, 1, "");
        world.add_worker();
        world.run(2 * SECOND);
    }
    assert_eq!(world.status().workers.len(), 4);
}

#[test]
fn a_job_for_the_whole_cluster_takes_the_latecomers_whose_memory_it_needs() {
    let mut world = World::with_workers(1);
    world.submit("job", JobSpec { workers: None, ..spec("out", 0) });
    (0..3).for_each(|_| world.add_worker());
    world.run(2 * SECOND);
    world.executor(0).progress.phase = Phase::Loading;
    world.complain(0, FailureReason::OutOfMemory(footprint(0, 15)));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.plan().members, 3);
}

/// Three members have a checkpoint only on the peers when one of them is lost.
fn rebuilding_after_a_loss(spares: usize) -> World {
    let mut world = World::running(3 + spares, spec("out", 3));
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = Some(footprint(0, 4)));
    world.checkpoint_on_peers(5);
    world.begins_by_loading = true;
    world.kill_worker(1);
    world.run(MOMENT);
    world
}

/// For two minutes, worker 0 has too little free in each attempt. Returns the executors that it has had.
fn find_no_room_to_rebuild(world: &mut World) -> BTreeSet<ExecutorId> {
    let mut executors = BTreeSet::new();
    for _ in 0..120 {
        executors.insert(world.executor(0).id);
        world.complain(0, FailureReason::OutOfMemory(footprint(0, 9)));
        world.run(SECOND);
    }
    executors
}

#[test]
fn a_whole_worker_set_that_finds_no_room_to_build_the_graph_again_gets_new_executors_once() {
    let mut world = rebuilding_after_a_loss(1);
    assert_eq!(find_no_room_to_rebuild(&mut world).len(), 2);
    assert_eq!((world.status().state, world.member_names().len()), (Paused, 3));
}

#[test]
fn a_short_worker_set_that_finds_no_room_to_build_the_graph_again_keeps_its_checkpoint_on_the_peers() {
    let mut world = rebuilding_after_a_loss(0);
    assert_eq!(find_no_room_to_rebuild(&mut world).len(), 1);
    assert_eq!(world.status().state, Paused);
}

#[test]
fn a_refusal_names_memory_and_scratch_space_that_are_enough_for_any_later_stage() {
    // Workers have 100 MiB of scratch space too.
    for (partition_mebibytes, doubt_mebibytes, page_mebibytes, advice) in [
        (7, 1, 5, "--memory 138MiB and 80MiB of scratch space each"),
        (5, 0, 20, "--memory 100MiB and 310MiB of scratch space each"),
    ] {
        let mut world = World::running(2, spec("out", 2));
        let (page_bytes, doubt_bytes) = (page_mebibytes << 20, doubt_mebibytes << 20);
        let need = Footprint { page_bytes, doubt_bytes, ..footprint(10, partition_mebibytes) };
        world.complain(0, FailureReason::OutOfMemory(need));
        world.run(MOMENT);
        world.assert_job(Failed, 1, advice);
    }
}

#[test]
fn a_job_pauses_while_the_scratch_space_of_the_survivors_cannot_hold_its_pages() {
    let mut world = World::running(2, spec("out", 2));
    let need = Some(Footprint { page_bytes: 9 << 20, ..footprint(0, 1) });
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = need);
    world.advance_to(5);
    world.kill_worker(1);
    world.run(100 * SECOND);
    world.assert_job(Paused, 1, "20 of 32 partitions");
    world.add_worker();
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
}

#[test]
fn a_job_pauses_until_enough_is_free_on_the_disk_that_its_survivors_share() {
    let mut world = World::with_workers(1);
    let survivors = [(); 2].map(|()| world.add_worker_with(|config| config.machine = "shared".into()));
    world.submit("job", spec("out", 3));
    let need = Some(Footprint { page_bytes: 5 << 20, ..footprint(0, 1) });
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = need);
    world.advance_to(5);
    let leave_free = |world: &mut World, mebibytes: u64| {
        let disk = lockstep_protocol::ScratchDisk { device: 1, free_bytes: mebibytes << 20, own_bytes: 0 };
        survivors.into_iter().for_each(|worker| world.measure_disk(worker, disk));
        world.run(5 * SECOND);
    };
    // Each survivor needs 44 MiB for its 24 partitions.
    leave_free(&mut world, 80);
    world.kill_worker(0);
    world.run(100 * SECOND);
    world.assert_job(Paused, 1, "46 of 48 partitions");
    leave_free(&mut world, 100);
    world.assert_job(Running, 2, "");
}

#[test]
fn the_slack_in_a_refusals_advice_leaves_out_no_worker_that_is_large_enough() {
    let mut world = World::with_workers(2);
    let small = world.add_worker_with(|config| config.memory_bytes = 50 << 20);
    world.submit("job", spec("out", 3));
    world.executor(small).progress.phase = Phase::Loading;
    world.complain(small, FailureReason::OutOfMemory(footprint(10, 3).in_doubt_up_to(footprint(54, 4))));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.plan().members, 3);
}

#[test]
fn a_refusal_that_the_job_has_got_past_keeps_no_worker_out_that_is_large_enough() {
    let mut world = World::running(1, spec("out", 1));
    let large = world.add_worker_with(|config| config.memory_bytes = 400 << 20);
    world.add_worker_with(|config| config.memory_bytes = 120 << 20);
    world.complain(0, FailureReason::OutOfMemory(footprint(0, 9)));
    world.run(MOMENT);
    world.executor(large).progress.own.footprint = Some(footprint(0, 7));
    world.checkpoint(5);
    world.kill_worker(large);
    world.run(MOMENT);
    world.assert_job(Running, 3, "");
    assert_eq!(world.member_names(), ["w2"]);
}
