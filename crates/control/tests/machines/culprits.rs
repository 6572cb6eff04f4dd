//! One worker's failure costs that worker, and a failure that follows the job fails it.

use lockstep_protocol::JobState::{Failed, Paused, Queued, Running};
use lockstep_protocol::{Code, CodeKind, FailureReason, Footprint, JobSpec, Phase, Progress, Request};

use crate::world::*;

/// Kills each executor that these workers start, for a minute.
fn keep_crashing(world: &mut World, workers: &[usize]) {
    for _ in 0..150 {
        let started = workers.iter().filter(|worker| world.executors.contains_key(worker));
        Vec::from_iter(started).into_iter().for_each(|&worker| world.kill_executor(worker));
        world.run(MOMENT);
    }
}

/// Returns a cluster whose jobs do not get past loading.
fn loading(workers: usize) -> World {
    let mut world = World::with_workers(workers);
    world.begins_by_loading = true;
    world
}

fn refusal() -> FailureReason {
    FailureReason::Refused("read-only file system".into())
}

#[test]
fn workers_whose_executors_keep_dying_are_replaced() {
    let mut world = World::running(5, spec("out", 3));
    keep_crashing(&mut world, &[1, 3]);
    world.assert_job(Running, 5, "");
    assert_eq!(world.member_names(), ["w0", "w4", "w2"]);
}

#[test]
fn a_job_that_cannot_spare_a_worker_whose_executors_keep_dying_pauses_and_keeps_its_checkpoint() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    world.checkpoint(7);
    keep_crashing(&mut world, &[1]);
    let status = world.status();
    assert!(status.state == Paused && status.reason.unwrap().contains("worker w1 broke down"));
    world.add_worker();
    world.run(MOMENT);
    assert_eq!((world.status().state, world.resumed_superstep().unwrap()), (Running, 7));
}

#[test]
fn one_workers_breakdowns_do_not_fail_a_job_whose_only_spare_is_too_small_and_on_another_machine() {
    for follows_partition in [false, true] {
        let mut world = World::on_machines(1, 2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.add_worker_with(|config| config.memory_bytes = 20 << 20);
        let footprint = Some(Footprint::in_memory(0, 5 << 20));
        world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = footprint);
        world.checkpoint_on_peers(7);
        if follows_partition {
            while !world.executors.is_empty() {
                world.kill_executor(world.owner_of_last_partition());
                world.run(MOMENT);
            }
            world.assert_job(Failed, 5, "attempts broke down without progress");
        } else {
            keep_crashing(&mut world, &[1]);
            assert_eq!(world.status().state, Paused, "{:?}", world.status().reason);
            world.add_worker();
            world.run(MOMENT);
            assert_eq!(world.status().state, Running);
        }
    }
}

#[test]
fn beside_a_small_spare_neither_a_neighbours_one_breakdown_nor_one_small_disk_fails_the_job() {
    for is_overflow in [false, true] {
        let mut world = World::on_machines(1, 2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.add_worker_with(|config| config.memory_bytes = 20 << 20);
        let footprint = Some(Footprint::in_memory(0, 5 << 20));
        world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = footprint);
        world.checkpoint_on_peers(7);
        if is_overflow {
            keep_overflowing(&mut world, |_| vec![1]);
        } else {
            world.kill_executor(0);
            world.run(SECOND);
            keep_crashing(&mut world, &[1]);
        }
        assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
        world.add_worker();
        world.run(SECOND);
        assert_eq!(world.status().state, Running);
    }
}

#[test]
fn a_crash_that_follows_a_partition_fails_the_job_in_a_few_attempts_on_any_cluster() {
    for (machines, workers, min_workers) in
        [(1, 1, 1), (1, 4, 2), (1, 4, 4), (2, 2, 2), (2, 6, 3), (8, 8, 4), (8, 8, 8)]
    {
        let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", workers) };
        let mut world = World::on_machines(machines, workers as usize, spec);
        while !world.executors.is_empty() {
            world.kill_executor(world.owner_of_last_partition());
            world.run(MOMENT);
        }
        // It takes more if the partition first goes to another worker of the same machine.
        let attempts = if (machines, workers) == (2, 6) { 8 } else { 5 };
        world.assert_job(Failed, attempts, "attempts broke down without progress");
    }
}

#[test]
fn a_failed_rebuild_is_no_breakdown_unless_it_recurs() {
    for (breakdowns, failed_rebuilds, state) in [(4, 1, Running), (4, 2, Failed), (0, 6, Failed)] {
        let mut world = World::running(4, JobSpec { min_workers: Some(2), ..spec("out", 4) });
        for nth in 0..breakdowns + failed_rebuilds {
            let worker = world.owner_of_last_partition();
            match nth < breakdowns {
                true => world.kill_executor(worker),
                false => {
                    world.complain(worker, FailureReason::RebuildFailed("its scratch disk is full".into()))
                }
            }
            world.run(MOMENT);
        }
        let status = world.status();
        assert_eq!(status.state, state, "{:?}", status.reason);
    }
}

#[test]
fn a_rebuild_that_fails_again_after_a_breakdown_is_not_a_further_one() {
    let mut world = World::running(4, JobSpec { min_workers: Some(2), ..spec("out", 4) });
    for is_killed in [true, false, true, true, false, true] {
        let worker = world.owner_of_last_partition();
        match is_killed {
            true => world.kill_executor(worker),
            false => world.complain(worker, FailureReason::RebuildFailed("its scratch disk is full".into())),
        }
        world.run(MOMENT);
    }
    world.assert_job(Running, 7, "");
    world.kill_executor(world.owner_of_last_partition());
    world.run(MOMENT);
    world.assert_job(Failed, 7, "attempts broke down without progress");
}

fn crash() -> FailureReason {
    FailureReason::Crashed("the program crashed with an illegal instruction at vertex 7".into())
}

#[test]
fn a_program_that_crashes_on_one_machine_only_costs_that_machines_workers() {
    for (machines, workers, members, min_workers, state) in
        [(3, 3, 2, 2, Running), (2, 8, 6, 3, Running), (4, 4, 4, 2, Running), (2, 2, 2, 2, Paused)]
    {
        let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", members) };
        let mut world = World::on_machines(machines, workers, spec);
        world.checkpoint(7);
        let faulty = Vec::from_iter((0..workers).step_by(machines));
        keep_complaining(&mut world, &faulty, crash(), 100);
        assert_eq!((world.status().state, world.resumed_superstep().unwrap()), (state, 7));
    }
}

#[test]
fn a_crash_that_is_its_machines_fault_does_not_fail_a_job_that_has_nothing_to_lose() {
    let mut world = World::on_machines(3, 3, spec("out", 3));
    keep_complaining(&mut world, &[1], crash(), 20);
    world.assert_job(Running, 2, "");
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

#[test]
fn a_crash_that_is_reported_after_the_next_attempt_has_begun_counts_in_that_one() {
    let mut world = World::on_machines(2, 2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.complain(1, crash());
    world.run(MOMENT);
    assert_eq!(world.status().attempt.0, 2);
    world.executor(0).progress.attempt.0 = 1;
    world.complain(0, crash());
    world.run(MOMENT);
    world.assert_job(Failed, 2, "worker w00 broke down: the program crashed");
}

#[test]
fn a_program_that_crashes_wherever_its_vertex_is_fails_its_job_in_three_attempts_at_most() {
    for (machines, workers, members, min_workers, attempts) in [
        (1, 1, 1, 1, 2),
        (1, 4, 3, 2, 2),
        (2, 2, 1, 1, 2),
        (2, 2, 2, 2, 2),
        (2, 6, 6, 3, 2),
        (2, 16, 8, 4, 2),
        (8, 8, 8, 4, 3),
        (8, 8, 8, 8, 3),
        (8, 64, 60, 30, 3),
    ] {
        let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", members) };
        let mut world = World::on_machines(machines, workers, spec);
        for _ in 0..attempts {
            world.checkpoint_on_peers(7);
            world.complain(world.owner_of_last_partition(), crash());
            world.run(MOMENT);
        }
        let status = world.status();
        assert_eq!(status.state, Failed, "{workers} workers on {machines} machines");
        assert!(status.reason.unwrap().contains("an illegal instruction at vertex 7"));
    }
}

#[test]
fn a_crash_is_forgotten_only_once_the_job_has_passed_its_superstep() {
    type Meanwhile = fn(&mut World);
    let cases: [(Meanwhile, _); 3] = [
        (World::open_store, Failed),
        (|world| world.checkpoint(8), Failed),
        (|world| world.advance_to(10), Running),
    ];
    for (meanwhile, state) in cases {
        let mut world = World::on_machines(2, 2, spec("out", 1));
        world.checkpoint_on_peers(7);
        world.advance_to(9);
        world.complain(0, crash());
        world.run(MOMENT);
        world.assert_job(Running, 2, "");
        meanwhile(&mut world);
        world.run(2 * SECOND);
        assert_eq!(world.status().checkpoint_superstep.is_some(), state == Failed);
        world.complain(1, crash());
        world.run(2 * TIMEOUT);
        world.assert_job(state, if state == Failed { 2 } else { 3 }, "");
    }
}

#[test]
fn a_checkpoint_that_reaches_the_store_after_a_breakdown_does_not_excuse_it() {
    let mut world = World::running(3, spec("out", 2));
    world.checkpoint_on_peers(7);
    world.kill_executor(1);
    world.run(MOMENT);
    world.open_store();
    world.run(2 * SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(7));
    world.kill_executor(1);
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

#[test]
fn a_superstep_that_is_reported_after_a_breakdown_does_not_excuse_it() {
    let mut world = World::running(3, spec("out", 2));
    world.checkpoint(7);
    // The members stay in their attempt for as long as the log does not take the next one.
    world.hanging_prefix = Some("log");
    world.kill_executor(1);
    world.run(MOMENT);
    world.advance_to(8);
    world.answer_late();
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    world.kill_executor(1);
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

#[test]
fn a_program_that_always_crashes_fails_its_job_although_no_other_machine_has_room_for_its_partitions() {
    for large in [1, 3] {
        let mut world = World::with_workers(0);
        world.add_worker_with(|config| (config.machine, config.memory_bytes) = ("small".into(), 8 << 20));
        (0..large).for_each(|_| _ = world.add_worker_with(|config| config.machine = "large".into()));
        world.run(SECOND);
        let spec = JobSpec { min_workers: Some(large + 1), ..spec("out", large + 1) };
        world.submit("job", spec);
        world.checkpoint(7);
        let footprint = Footprint::in_memory(0, 2 << 20);
        for _ in 0..100 {
            for (&worker, executor) in &mut world.executors {
                let partitions = executor.partitions();
                executor.progress.failure = match worker {
                    0 if partitions.len() > 4 => Some(FailureReason::OutOfMemory(footprint)),
                    _ => (worker > 0 && partitions.len() > 4).then(crash),
                };
            }
            // Nothing computes until every member has room for its partitions.
            if world.executors.get(&0).is_some_and(|it| it.progress.failure.is_some()) {
                world.executors.range_mut(1..).for_each(|(_, it)| it.progress.failure = None);
            }
            world.run(SECOND);
        }
        let status = world.status();
        assert_eq!(status.state, Failed, "{:?}", status.reason);
        assert!(status.reason.unwrap().contains("an illegal instruction at vertex 7"));
    }
}

#[test]
fn a_job_that_has_nothing_to_keep_does_not_wait_for_a_machine_on_which_its_program_may_not_crash() {
    let mut world = World::on_machines(2, 2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    // The faster machine always gets to the crash first.
    keep_complaining(&mut world, &[0], crash(), 100);
    world.assert_job(Failed, 3, "an illegal instruction at vertex 7");
}

#[test]
fn workers_that_storage_refuses_are_replaced_while_they_are_a_minority() {
    let mut world = World::running(10, spec("out", 7));
    world.checkpoint(7);
    for worker in 0..3 {
        world.complain(worker, refusal());
        world.run(MOMENT);
    }
    world.assert_job(Running, 4, "");
    assert_eq!(world.member_names()[..3], ["w7", "w8", "w9"]);
}

#[test]
fn the_only_worker_of_a_job_is_refused_without_failing_it() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint(7);
    world.complain(0, refusal());
    world.run(MOMENT);
    world.assert_job(Paused, 1, "read-only file system");
}

/// For so many seconds, these workers have this failure in each attempt of the job.
pub fn keep_complaining(world: &mut World, workers: &[usize], failure: FailureReason, seconds: u32) {
    for _ in 0..seconds {
        for (_, executor) in world.executors.iter_mut().filter(|(worker, _)| workers.contains(worker)) {
            if executor.setup.as_ref().is_some_and(|setup| setup.id == id("job")) {
                executor.progress.failure = Some(failure.clone());
            }
        }
        world.run(SECOND);
    }
}

fn on_the_first_of_three_machines() -> World {
    let mut world = World::on_machines(1, 2, spec("out", 2));
    for machine in ["m1", "m2"].repeat(2) {
        world.add_worker_with(|config| config.machine = machine.into());
    }
    world
}

#[test]
fn a_refusal_of_one_machine_fails_no_job_while_the_other_machines_serve_another() {
    let mut world = on_the_first_of_three_machines();
    world.checkpoint(7);
    let members = Vec::from_iter(world.executors.keys().copied());
    assert_eq!(members, [0, 1]);
    world.submit("other", spec("other", 4));
    keep_complaining(&mut world, &members, refusal(), 400);
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
    world.ask(Request::Cancel(id("other").into()));
    keep_complaining(&mut world, &members, refusal(), 60);
    assert_eq!(world.status().state, Running);
}

#[test]
fn breakdowns_on_one_machine_fail_no_job_while_the_other_machines_serve_another() {
    let mut world = on_the_first_of_three_machines();
    let members = Vec::from_iter(world.executors.keys().copied());
    assert_eq!(members, [0, 1]);
    world.submit("other", spec("other", 4));
    keep_crashing(&mut world, &members);
    keep_crashing(&mut world, &members);
    assert_eq!(world.status().state, Paused);
    world.ask(Request::Cancel(id("other").into()));
    keep_crashing(&mut world, &members);
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_refusal_of_two_machines_or_of_the_only_one_fails_a_loading_job_although_other_workers_serve_another() {
    for machines in [1, 6] {
        let mut world = loading(0).run_on_machines(machines, 6, spec("out", 2));
        let members = Vec::from_iter(world.executors.keys().copied());
        world.submit("other", spec("other", 4));
        keep_complaining(&mut world, &members, refusal(), 20);
        assert_eq!(world.status().state, Failed, "on {machines} machines");
    }
}

#[test]
fn a_job_of_one_worker_that_is_refused_waits_for_another_machine_that_reboots() {
    let mut world = World::on_machines(2, 2, spec("out", 1));
    world.checkpoint(7);
    assert_eq!(world.member_names(), ["w0"]);
    world.kill_worker(1);
    keep_complaining(&mut world, &[0], refusal(), 300);
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
    world.add_worker();
    keep_complaining(&mut world, &[0], refusal(), 60);
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_job_that_has_loaded_outlasts_a_refusal_of_all_workers() {
    for (machines, workers, min_workers) in [(1, 2, 1), (1, 4, 4), (2, 6, 3), (30, 30, 15)] {
        for is_stored in [true, false] {
            let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", workers as u32) };
            let mut world = World::on_machines(machines, workers, spec);
            if is_stored {
                world.checkpoint(7)
            } else {
                world.checkpoint_on_peers(7)
            }
            keep_complaining(&mut world, &Vec::from_iter(0..workers), refusal(), 400);
            world.run(9 * TIMEOUT);
            assert_eq!((world.status().state, world.resumed_superstep()), (Running, Some(7)));
            assert_eq!(!stored_segments(&world.plan()).is_empty(), is_stored);
        }
    }
}

#[test]
fn a_later_refusal_of_all_workers_is_waited_out_afresh_although_no_checkpoint_has_been_saved_since() {
    let mut world = World::on_machines(2, 6, JobSpec { min_workers: Some(3), ..spec("out", 6) });
    // Only a job with workers of its own gives up at all.
    world.add_worker_with(|config| (config.only_job, config.machine) = (Some(id("job")), "m0".into()));
    world.checkpoint(7);
    let all = Vec::from_iter(0..7);
    for superstep in [500, 1000] {
        keep_complaining(&mut world, &all, refusal(), 80);
        world.run(9 * TIMEOUT);
        assert_eq!(world.status().state, Running);
        world.run(100 * SECOND);
        world.checkpoint_on_peers(superstep);
    }
    keep_complaining(&mut world, &all, refusal(), 400);
    assert_eq!(world.status().state, Failed);
}

#[test]
fn a_refusal_that_finds_the_workers_one_by_one_is_waited_out_too() {
    let mut world = World::running(30, JobSpec { min_workers: Some(15), ..spec("out", 30) });
    world.checkpoint(7);
    for _ in 0..60 {
        let uploader = world.owner_of_last_partition();
        keep_complaining(&mut world, &[uploader], refusal(), 1);
    }
    world.run(9 * TIMEOUT);
    assert_eq!((world.status().state, world.resumed_superstep().unwrap()), (Running, 7));
}

#[test]
fn a_refusal_of_one_worker_that_a_job_cannot_spare_never_fails_it_once_it_has_loaded_and_at_first_not_soon() {
    for has_loaded in [true, false] {
        let mut world = World::with_workers(3);
        world.begins_by_loading = !has_loaded;
        world.submit("job", JobSpec { min_workers: Some(3), ..spec("out", 3) });
        keep_complaining(&mut world, &[1], refusal(), 100);
        assert!(!world.status().state.has_ended());
        keep_complaining(&mut world, &[1], refusal(), 300);
        assert_eq!(world.status().state == Failed, !has_loaded);
    }
}

#[test]
fn a_job_on_one_worker_that_keeps_crashing_keeps_its_checkpoint_unless_it_runs_a_users_code() {
    for code in [None, Some(Code { kind: CodeKind::Executable, hash: Default::default() })] {
        let mut spec = spec("out", 1);
        spec.program.code = code;
        let mut world = World::running(1, spec);
        world.checkpoint(7);
        keep_crashing(&mut world, &[0]);
        world.add_worker();
        world.run(MOMENT);
        let status = world.status();
        assert_eq!((status.state, status.superstep), (if code.is_some() { Failed } else { Running }, 7));
    }
}

#[test]
fn a_job_that_waits_for_room_on_scratch_lets_the_queue_pass_and_then_has_its_turn_again() {
    let full = || FailureReason::Unfit("no space left on device".into());
    for min_workers in [1, 2] {
        let mut world = World::running(2, JobSpec { min_workers: Some(min_workers), ..spec("out", 2) });
        world.checkpoint(7);
        world.submit("next", spec("next", 2));
        keep_complaining(&mut world, &[0, 1], full(), 60);
        assert_eq!([world.status().state, world.status_of("next").state], [Paused, Running]);

        world.submit("last", spec("last", 2));
        world.send(0, Request::Cancel(id("next").into()));
        world.run(TIMEOUT);
        assert_eq!([world.status().state, world.status_of("last").state], [Running, Queued]);
        assert_eq!(world.resumed_superstep().unwrap(), 7);
    }
}

#[test]
fn a_job_that_has_stalled_lets_the_queue_pass_and_keeps_its_newest_checkpoint() {
    for is_loading in [false, true] {
        let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.checkpoint(7);
        world.submit("next", spec("next", 1));
        world.checkpoint_on_peers(50);
        world.begins_by_loading = is_loading;
        keep_complaining(&mut world, &[1], FailureReason::Unfit("no space left on device".into()), 100);
        assert_ne!(world.status_of("next").state, Queued);
        world.assert_resumes_from(50);
    }
}

#[test]
fn a_refusal_of_all_members_fails_a_loading_job_at_once_and_one_that_follows_a_file_soon() {
    let mut world = loading(4);
    world.submit("job", spec("out", 4));
    (0..4).for_each(|worker| world.complain(worker, refusal()));
    world.run(MOMENT);
    world.assert_job(Failed, 1, "read-only file system");

    for (workers, min_workers, attempts) in [(4, 4, 3), (30, 15, 8)] {
        let mut world = loading(workers);
        world.submit("job", JobSpec { min_workers: Some(min_workers), ..spec("out", workers as u32) });
        for _ in 0..attempts {
            world.complain(world.owner_of_last_partition(), refusal());
            world.run(MOMENT);
        }
        world.assert_job(Failed, attempts, "read-only file system");
    }
}

#[test]
fn members_that_alone_are_kept_from_storage_are_left_out_whatever_keeps_them() {
    type Fault = fn(&mut Progress);
    let faults: [(&[usize], Fault); 5] = [
        (&[1], |it| it.unanswered = Some("/data/quotas does not answer".into())),
        (&[1], |it| it.unanswered = Some("/data does not answer".into())),
        (&[1], |it| it.cannot_save = Some("input/output error".into())),
        (&[1, 3], |it| it.waiting_for = Some("input/output error".into())),
        (&[1], |it| {
            (it.phase, it.waiting_for) =
                (Phase::Writing, Some(lockstep_protocol::StorageFault::Quota.told_as("Disk quota exceeded")))
        }),
    ];
    for (victims, fault) in faults {
        let mut world = World::on_machines(2, 4, spec("out", 4));
        victims.iter().for_each(|&worker| fault(&mut world.executor(worker).progress));
        if world.executor(1).progress.phase == Phase::Writing {
            [0, 2, 3].into_iter().for_each(|worker| world.write_part(worker));
        }
        world.run(13 * TIMEOUT);
        world.assert_job(Running, 2, "");
        assert_eq!(Vec::from_iter((0..4).filter(|it| !world.executors.contains_key(it))), victims);
    }
}

fn hang_mount(world: &mut World, worker: usize) {
    world.executor(worker).progress.unanswered = Some("/data does not answer".into());
}

#[test]
fn any_number_of_hung_mounts_are_left_out_in_turn_if_the_job_advances_in_between() {
    for advances in [true, false] {
        let mut world = World::running(9, spec("out", 4));
        for worker in 0..4 {
            world.checkpoint(if advances { 7 + worker as u64 } else { 7 });
            hang_mount(&mut world, worker);
            world.run(13 * TIMEOUT);
        }
        world.assert_job(Running, if advances { 5 } else { 4 }, "");
    }
}

#[test]
fn several_members_whose_mounts_hang_are_left_out_together_if_spares_can_take_their_places() {
    for (spares, victims, attempt) in [(2, 2, 2), (1, 2, 1), (3, 3, 1)] {
        let mut world = World::running(4 + spares, spec("out", 4));
        (0..victims).for_each(|worker| hang_mount(&mut world, worker));
        world.run(13 * TIMEOUT);
        assert_eq!(world.status().attempt.0, attempt);
    }
}

/// For five minutes, those of the members that are `failed` fill their scratch disks in each attempt.
fn keep_overflowing(world: &mut World, failed: impl Fn(&World) -> Vec<usize>) {
    for _ in 0..300 {
        if world.status().state == Running {
            let workers =
                Vec::from_iter(failed(world).into_iter().filter(|it| world.executors.contains_key(it)));
            workers
                .into_iter()
                .for_each(|it| world.complain(it, FailureReason::Overflow("9 MiB of messages".into())));
        }
        world.run(SECOND);
    }
}

#[test]
fn messages_that_fill_every_scratch_disk_fail_the_job_on_any_cluster() {
    for (machines, workers, min_workers) in [(1, 1, 1), (1, 2, 1), (1, 4, 4), (2, 6, 3), (30, 30, 15)] {
        for are_all_failed in [false, true] {
            let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", workers as u32) };
            let mut world = World::on_machines(machines, workers, spec);
            world.checkpoint(7);
            keep_overflowing(&mut world, |world| match are_all_failed {
                true => (0..workers).collect(),
                false => vec![world.owner_of_last_partition()],
            });
            let status = world.status();
            assert!(status.state == Failed && status.attempt.0 <= 8, "{status:?}");
            assert!(status.reason.unwrap().contains("outgrew the scratch disks"));
        }
    }
}

#[test]
fn a_flood_fails_its_job_although_the_job_advanced_after_the_first_eviction() {
    let mut world = World::on_machines(1, 2, JobSpec { min_workers: Some(1), ..spec("out", 2) });
    world.checkpoint(7);
    world.complain(0, FailureReason::Overflow("9 MiB of messages".into()));
    world.run(SECOND);
    world.advance_to(8);
    keep_overflowing(&mut world, |_| vec![0, 1]);
    let status = world.status();
    assert!(status.state == Failed && status.attempt.0 <= 8, "{status:?}");
}

#[test]
fn one_small_scratch_disk_never_fails_a_job() {
    for min_workers in [2, 3] {
        let mut world = World::running(3, JobSpec { min_workers: Some(min_workers), ..spec("out", 3) });
        world.checkpoint(7);
        keep_overflowing(&mut world, |_| vec![1]);
        world.add_worker();
        world.run(SECOND);
        assert_eq!((world.status().state, world.resumed_superstep().unwrap()), (Running, 7));
    }
}

#[test]
fn one_worker_that_keeps_finding_its_disk_full_fails_the_job_only_if_the_others_share_that_disk() {
    for is_shared in [false, true] {
        let mut world = World::on_machines(1, 2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        for worker in 0..2 {
            let device = if is_shared { 0 } else { worker as u64 };
            let disk = lockstep_protocol::ScratchDisk { device, free_bytes: 1 << 40, own_bytes: 0 };
            world.measure_disk(worker, disk);
        }
        keep_overflowing(&mut world, |_| vec![1]);
        assert_eq!(world.status().state == Failed, is_shared, "{:?}", world.status());
    }
}

#[test]
fn spares_that_share_a_fault_do_not_fail_a_job_whose_own_members_are_free_of_it() {
    for (spares, failure) in [
        (3, FailureReason::Overflow("9 MiB of messages".into())),
        (9, FailureReason::Overflow("9 MiB of messages".into())),
        (3, FailureReason::Broken("it was killed".into())),
        (3, refusal()),
    ] {
        let mut world = World::running(2 + spares, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.checkpoint(7);
        world.kill_worker(1);
        keep_complaining(&mut world, &Vec::from_iter(2..2 + spares), failure, 200);
        world.restart_worker(1);
        world.run(3 * SECOND);
        assert_eq!(world.status().state, Running, "{:?}", world.status().reason);
        assert_eq!(world.resumed_superstep(), Some(7));
    }
}

#[test]
fn a_short_handed_job_whose_messages_fill_the_scratch_disks_waits_for_workers() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 3) });
    world.checkpoint(7);
    world.kill_worker(2);
    world.run(SECOND);
    keep_overflowing(&mut world, |_| vec![0, 1]);
    assert!(!world.status().state.has_ended());
}

/// For so many seconds, the last member of each attempt has this failure unless the attempt has all `workers`.
fn crowd_short_worker_sets(world: &mut World, workers: usize, failure: &FailureReason, seconds: u32) {
    for _ in 0..seconds {
        if world.status().state == Running && world.member_names().len() < workers {
            world.complain(world.owner_of_last_partition(), failure.clone());
        }
        world.run(SECOND);
    }
}

#[test]
fn workers_that_lacked_room_in_a_short_worker_set_are_taken_again_once_it_can_be_whole() {
    let failures = [
        FailureReason::Overflow("9 MiB of messages".into()),
        FailureReason::Unfit("its disk is full".into()),
    ];
    for failure in &failures {
        for (workers, seconds_away) in [(3, 2), (3, 40), (8, 1), (8, 3), (8, 40)] {
            let mut world = World::running(workers, spec("out", workers as u32));
            world.checkpoint(7);
            world.kill_worker(0);
            world.run(SECOND);
            crowd_short_worker_sets(&mut world, workers, failure, seconds_away);
            world.add_worker();
            world.run(3 * SECOND);
            if world.status().state == Running {
                world.advance_to(8);
            }
            crowd_short_worker_sets(&mut world, workers, failure, workers as u32);
            let status = world.status();
            assert!(status.state == Running && world.member_names().len() == workers, "{status:?}");
        }
    }
}

#[test]
fn a_job_that_other_files_have_left_short_handed_is_made_whole_once_those_have_gone() {
    for (workers, seconds) in [(4, 1), (4, 2), (4, 3), (4, 12), (4, 33), (8, 2), (8, 20)] {
        let mut world = World::on_machines(workers, workers, spec("out", workers as u32));
        world.checkpoint(7);
        crowd_short_worker_sets(&mut world, usize::MAX, &FailureReason::CrowdedOut("amiss".into()), seconds);
        crowd_short_worker_sets(&mut world, workers, &FailureReason::Overflow("amiss".into()), 100);
        let status = world.status();
        assert!(status.state == Running && status.workers.len() == workers, "after {seconds} s: {status:?}");
    }
}

#[test]
fn a_job_still_waits_for_its_whole_worker_set_if_it_has_advanced_since_a_short_one_overflowed() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(7);
    world.kill_worker(3);
    world.run(SECOND);
    world.complain(2, FailureReason::Overflow("9 MiB of messages".into()));
    world.run(SECOND);
    world.add_worker();
    world.kill_executor(0);
    world.kill_worker(2);
    world.run(SECOND);
    world.advance_to(8);
    keep_overflowing(&mut world, |_| vec![0, 1, 4]);
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
}

#[test]
fn a_job_waits_for_a_lost_worker_that_once_overflowed_and_has_served_it_since() {
    let mut world = World::running(3, spec("out", 3));
    world.checkpoint(7);
    world.complain(2, FailureReason::Overflow("9 MiB of messages".into()));
    world.run(SECOND);
    world.advance_to(8);
    world.kill_worker(0);
    world.run(3 * TIMEOUT);
    world.add_worker();
    world.kill_executor(1);
    world.run(3 * SECOND);
    world.advance_to(9);
    assert_eq!(world.member_names().len(), 3);
    world.kill_worker(2);
    world.run(SECOND);
    keep_overflowing(&mut world, |_| vec![1, 3]);
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
}

#[test]
fn breakdowns_of_one_worker_that_a_job_cannot_spare_do_not_fail_it_while_it_loads() {
    let mut world = World::with_workers(2);
    world.begins_by_loading = true;
    world.submit("job", JobSpec { min_workers: Some(2), ..spec("out", 2) });
    (0..6).for_each(|_| keep_crashing(&mut world, &[1]));
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
}
