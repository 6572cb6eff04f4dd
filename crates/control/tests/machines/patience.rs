//! Only a job's own fault fails it. For any other it pauses, says why, yields its workers and keeps its checkpoints.

use lockstep_protocol::JobState::{Failed, Paused, Running};
use lockstep_protocol::{FailureReason, InputFault, JobSpec, Request};
use lockstep_store::Error;

use crate::culprits::keep_complaining;
use crate::output::{committed, is_copy_to};
use crate::world::*;

fn faults_of_others() -> [FailureReason; 4] {
    let unreadable = |fault| FailureReason::Unreadable { url: "/edges/0".into(), fault, why: "amiss".into() };
    [
        FailureReason::Refused("amiss".into()),
        FailureReason::CrowdedOut("amiss".into()),
        unreadable(InputFault::Missing),
        unreadable(InputFault::Denied),
    ]
}

#[test]
fn a_job_outlasts_any_fault_of_others_and_leaves_its_workers_to_the_next_job_meanwhile() {
    for failure in faults_of_others() {
        for (machines, workers) in [(1, 1), (1, 2), (3, 3)] {
            let mut world = World::on_machines(machines, workers, spec("out", workers as u32));
            world.checkpoint(7);
            keep_complaining(&mut world, &[0, 1, 2], failure.clone(), 1200);
            world.submit("next", spec("next", workers as u32));
            keep_complaining(&mut world, &[0, 1, 2], failure.clone(), 90);
            let status = world.status();
            assert!(status.state == Paused && status.reason.unwrap().contains("amiss"), "{failure:?}");
            assert_eq!(world.status_of("next").state, Running, "{failure:?}");
            world.ask(Request::Cancel(id("next").into()));
            world.run(9 * TIMEOUT);
            let status = world.status();
            assert_eq!((status.state, status.superstep, status.workers.len()), (Running, 7, workers));
        }
    }
}

#[test]
fn a_job_whose_workers_exist_only_for_it_gives_up() {
    for failure in faults_of_others() {
        let mut world = World::with_workers(0);
        world.add_worker_with(|config| config.only_job = Some(id("job")));
        world.run(SECOND);
        world.submit("job", spec("out", 1));
        world.checkpoint(7);
        keep_complaining(&mut world, &[0], failure, 1000);
        let status = world.status();
        assert!(status.state == Failed && status.reason.unwrap().contains("amiss"));
    }
}

#[test]
fn a_job_that_gets_no_further_interrupts_a_lesser_one_ever_less_often() {
    let mut world = World::running(1, JobSpec { priority: 1, ..spec("out", 1) });
    world.checkpoint(7);
    world.submit("next", spec("next", 1));
    let (mut turn, mut longest_turn) = (0, 0);
    for _ in 0..1500 {
        keep_complaining(&mut world, &[0], FailureReason::Refused("amiss".into()), 1);
        turn = if world.status_of("next").state == Running { turn + 1 } else { 0 };
        longest_turn = longest_turn.max(turn);
    }
    assert!((400..1000).contains(&longest_turn), "{longest_turn}");
}

#[test]
fn a_job_that_waits_for_a_second_machine_to_return_lets_the_next_job_pass() {
    let mut world = World::on_machines(2, 2, spec("out", 1));
    world.checkpoint(7);
    world.kill_worker(1);
    world.submit("next", spec("next", 1));
    keep_complaining(&mut world, &[0], FailureReason::Broken("amiss".into()), 60);
    assert_eq!([world.status().state, world.status_of("next").state], [Paused, Running]);
}

#[test]
fn a_job_on_one_machine_outlasts_a_single_crash() {
    for workers in [1, 2] {
        let mut world = World::on_machines(1, workers, spec("out", workers as u32));
        world.checkpoint(7);
        keep_complaining(&mut world, &[0], FailureReason::Crashed("a bus error".into()), 1);
        world.assert_job(Running, 2, "");
    }
}

#[test]
fn what_looks_like_a_bug_fails_a_short_job_at_once_and_a_long_one_when_it_recurs() {
    for machines in [1, 3] {
        for (worked_seconds, attempts) in [(10, 1), (100, 2)] {
            let mut world = World::on_machines(machines, 3, spec("out", 3));
            world.run(worked_seconds * SECOND);
            world.checkpoint(7);
            for attempt in 1..=attempts {
                world.assert_job(Running, attempt, "");
                world.complain(world.owner_of_last_partition(), FailureReason::Fatal("it panicked".into()));
                world.run(SECOND);
            }
            world.assert_job(Failed, attempts, "it panicked (on worker");
        }
    }
}

#[test]
fn time_in_the_queue_is_no_work_that_would_earn_a_second_try() {
    let mut world = World::with_workers(0);
    world.submit("job", spec("out", 1));
    world.run(100 * SECOND);
    world.add_worker();
    world.run(5 * SECOND);
    world.checkpoint(7);
    world.complain(0, FailureReason::Fatal("it raised".into()));
    world.run(SECOND);
    world.assert_job(Failed, 1, "it raised");
}

#[test]
fn a_second_try_earns_a_third_only_by_passing_the_superstep_that_failed() {
    for (superstep, state, attempt) in [(20, Failed, 2), (21, Running, 3)] {
        let mut world = World::on_machines(3, 3, JobSpec { min_workers: Some(1), ..spec("out", 3) });
        world.run(100 * SECOND);
        for (saved, failed) in [(7, 20), (15, superstep)] {
            world.checkpoint(saved);
            world.advance_to(failed);
            world.complain(world.owner_of_last_partition(), FailureReason::Fatal("it raised".into()));
            world.run(SECOND);
        }
        world.assert_job(state, attempt, "");
    }
}

#[test]
fn a_member_that_now_and_then_overlooks_other_files_on_its_disk_fails_no_job() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint(7);
    for _ in 0..5 {
        keep_complaining(&mut world, &[0], FailureReason::CrowdedOut("amiss".into()), 1);
        world.run(9 * TIMEOUT);
        keep_complaining(&mut world, &[0], FailureReason::Overflow("amiss".into()), 1);
    }
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_committed_job_that_has_been_refused_for_15_minutes_can_be_cancelled_beside_a_standby() {
    for coordinators in [1, 2, 3] {
        let mut world = committed();
        (1..coordinators).for_each(|_| _ = world.add_coordinator());
        world.storage.meddler = Some(|url, call| {
            is_copy_to(url, call, "/out/part-00001").then(|| Err(Error::Refused("denied".into())))
        });
        world.run(14 * 60 * SECOND);
        assert_refused(world.ask(Request::Cancel(id("job").into())), "its output is committed");
        world.run(2 * 60 * SECOND);
        (0..coordinators).for_each(|it| _ = world.send(it, Request::Cancel(id("job").into())));
        world.run(30 * SECOND);
        assert_eq!(world.status().state, Failed, "with {coordinators} coordinators");
    }
}
