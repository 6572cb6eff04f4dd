//! Submitting, queueing and cancelling jobs, and workers' names.

use lockstep_protocol::JobState::{Cancelled, Failed, Paused, Queued, Running};
use lockstep_protocol::{CheckupSpec, JobSpec, Phase, Reply, Request};

use crate::world::*;

#[test]
fn one_id_names_one_job() {
    let mut world = World::running(2, spec("out", 2));
    assert_eq!(world.submit("job", spec("out", 2)), Reply::Submitted);
    assert_refused(world.submit("job", spec("out", 1)), "other options");
    assert_refused(world.submit("../job", spec("other", 1)), "not a job id");
    assert_eq!(world.coordinators[0].machine.ledger().jobs.len(), 1);
}

#[test]
fn jobs_start_in_order_from_a_bounded_queue() {
    let mut world = World::running(3, spec("out", 2));
    world.submit("large", spec("large", 3));
    world.submit("small", spec("small", 2));
    assert_refused(world.submit("extra", spec("extra", 1)), "queue");
    world.run(4 * TIMEOUT);
    assert_eq!(world.status_of("small").reason.unwrap(), "waiting behind job large");
    world.finish();
    assert_eq!([world.status_of("large").state, world.status_of("small").state], [Running, Queued]);
}

#[test]
fn a_job_that_has_long_waited_for_a_cluster_gets_all_of_it() {
    for workers in [None, Some(4)] {
        let mut world = World::with_workers(0);
        world.submit("job", JobSpec { workers, ..spec("out", 0) });
        world.run(100 * SECOND);
        world.assert_job(Queued, 1, "no workers");
        for _ in 0..4 {
            world.add_worker();
            world.run(MOMENT);
        }
        world.run(SECOND);
        assert_eq!(world.status().workers.len(), 4);
    }
}

#[test]
fn a_job_larger_than_the_cluster_has_ever_been_fails_but_a_shrunken_one_runs_it() {
    let mut world = World::with_workers(4);
    world.kill_worker(3);
    world.submit("huge", spec("huge", 5));
    world.submit("job", spec("out", 4));
    world.assert_job(Queued, 1, "");
    world.run(2 * TIMEOUT);
    assert!(world.status_of("huge").reason.unwrap().contains("never had more than 4"));
    world.assert_job(Running, 1, "");
    assert_eq!(world.member_names().len(), 3);
}

#[test]
fn a_new_leader_does_not_fail_a_queued_job_that_the_cluster_has_grown_enough_for() {
    for grows_first in [true, false] {
        let mut world = World::running(1, spec("out", 1));
        let wide = JobSpec { min_workers: None, ..spec("wide", 3) };
        if !grows_first {
            assert_eq!(world.submit("wide", wide.clone()), Reply::Submitted);
        }
        (0..2).for_each(|_| world.add_worker());
        world.run(if grows_first { MOMENT } else { SECOND });
        if grows_first {
            assert_eq!(world.submit("wide", wide), Reply::Submitted);
        }
        world.kill_coordinator(0);
        world.kill_worker(2);
        world.add_coordinator();
        world.run(12 * TIMEOUT);
        let status = world.status_of("wide");
        assert_eq!(status.state, Queued, "{:?}", status.reason);
        world.add_worker();
        world.finish();
        let status = world.status_of("wide");
        assert_eq!((status.state, status.workers.len()), (Running, 3));
    }
}

#[test]
fn new_leaders_know_how_large_the_cluster_grew_while_it_had_no_job() {
    for takeovers in 1..=2 {
        let mut world = World::with_workers(3);
        world.run(TIMEOUT);
        world.kill_worker(2);
        for coordinator in 0..takeovers {
            world.kill_coordinator(coordinator);
            world.add_coordinator();
            world.run(4 * TIMEOUT);
        }
        world.submit("huge", spec("huge", 4));
        world.submit("job", spec("out", 3));
        world.run(4 * TIMEOUT);
        world.assert_job(Running, 1, "");
        assert!(world.status_of("huge").reason.unwrap().contains("never had more than 3"));
    }
}

#[test]
fn a_missing_input_fails_the_job_and_frees_its_output() {
    let mut world = World::with_workers(1);
    let mut bad = spec("out", 1);
    bad.input.edges = "/missing".into();
    world.send_submission("job", bad);
    world.run(SECOND);
    world.assert_job(Failed, 1, "no such input");
    assert!(world.storage.under("/data").is_empty());
}

#[test]
fn a_job_shows_as_cancelled_only_once_its_executors_and_staging_are_gone() {
    let mut world = World::running(2, spec("out", 2));
    world.write_part(0);
    let Reply::Job { status, .. } = world.ask(Request::Cancel(id("job").into())) else { panic!("no status") };
    assert_eq!(status.state, Cancelled);
    assert!(world.executors.is_empty() && world.storage.under("/data").is_empty());
    assert!(world.storage.under("/store/jobs").is_empty());
}

#[test]
fn a_second_worker_with_a_name_waits_for_the_first_to_go() {
    let mut world = World::running(1, spec("out", 1));
    let twin = world.add_worker_with(|config| config.name = "w0".into());
    world.run(4 * TIMEOUT);
    world.assert_job(Running, 1, "");
    world.kill_worker(0);
    world.run(TIMEOUT);
    world.assert_job(Running, 2, "");
    assert!(world.executors.contains_key(&twin));
}

#[test]
fn a_job_is_queued_with_a_reason_from_its_first_entry_on() {
    let mut world = World::with_workers(0);
    world.submit("job", spec("out", 1));
    let logged = &world.coordinators[0].machine.ledger().jobs[&id("job")].tally.status;
    assert!(logged.state == Queued && logged.reason.is_some());
}

#[test]
fn a_wide_job_shows_that_it_is_half_loaded_without_waiting_for_routine_reports() {
    let mut world = World::with_workers(500);
    world.ask(Request::Submit(id("job"), spec("out", 500).into(), SUBMISSION, Default::default()));
    for fraction in [0.0, 0.25, 0.5, 0.75] {
        for executor in world.executors.values_mut() {
            (executor.progress.phase, executor.progress.loaded_fraction) = (Phase::Loading, fraction);
        }
        world.run(MOMENT / 4);
        assert_eq!(world.status().loaded_fraction, fraction);
    }
}

#[test]
fn a_job_keeps_its_place_in_the_queue_for_as_long_as_it_is_shown_there() {
    let mut world = World::running(1, spec("ranks", 1));
    for name in ["second", "third"] {
        assert_eq!(world.submit(name, spec(name, 1)), Reply::Submitted);
    }
    world.storage.down_url = Some("/data");
    world.send(0, Request::Cancel(id("third").into()));
    world.run(SECOND);
    assert_eq!(world.status_of("third").state, Queued);
    let elsewhere = JobSpec { output: "/elsewhere/fourth".into(), ..spec("fourth", 1) };
    assert_refused(world.submit("fourth", elsewhere.clone()), "queue");

    world.storage.down_url = None;
    world.run(2 * SECOND);
    assert_eq!(world.submit("fourth", elsewhere), Reply::Submitted);
}

#[test]
fn a_job_for_which_the_cluster_has_shrunk_too_far_lets_others_pass_until_the_workers_return() {
    let mut world = World::with_workers(4);
    (1..4).for_each(|worker| world.kill_worker(worker));
    world.submit("job", spec("out", 4));
    world.submit("small", spec("small", 1));
    world.run(2 * TIMEOUT);
    assert_eq!(world.status_of("small").state, Running);
    world.assert_job(Queued, 1, "at least 2; the cluster has only 1 now");

    world.submit("later", spec("later", 1));
    (0..3).for_each(|_| world.add_worker());
    world.run(2 * TIMEOUT);
    assert_eq!([world.status_of("small").state, world.status_of("later").state], [Paused, Queued]);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_checkup_can_try_the_workers_of_a_paused_job() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    let executors = [0, 1].map(|worker| world.executor(worker).id);
    world.kill_worker(2);
    world.submit("queued", spec("queued", 2));
    let checkup = CheckupSpec { exchange_bytes: Vec::new(), rounds: None, time_limit: DAY };
    let spec = JobSpec { min_workers: Some(1), checkup: Some(Box::new(checkup)), ..spec("checkup", 2) };
    assert_eq!(world.submit("checkup", spec), Reply::Submitted);
    world.run(12 * TIMEOUT);
    world.assert_job(Paused, 1, "");
    assert_eq!(world.status_of("checkup").state, Running);

    world.kill_coordinator(0);
    world.add_coordinator();
    world.add_worker();
    world.run(3 * TIMEOUT);
    world.assert_job(Paused, 1, "once a checkup has tried its workers");
    world.send(1, Request::Cancel(id("checkup").into()));
    world.run(TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!([0, 1].map(|worker| world.executor(worker).id), executors, "they have kept what they held");
}

#[test]
fn a_jobs_age_includes_the_time_that_the_log_took_to_accept_it() {
    let mut world = World::with_workers(0);
    world.hanging_prefix = Some("log");
    world.send(0, Request::Submit(id("job"), spec("out", 1).into(), SUBMISSION, Default::default()));
    world.run(2 * TIMEOUT);
    world.answer_late();
    world.run(SECOND);
    let seconds = world.status().seconds;
    assert!((seconds.total - 11.0).abs() < 0.2 && seconds.load == seconds.total, "{seconds:?}");
}

#[test]
fn a_job_that_finishes_between_two_leaders_has_its_whole_age_whatever_the_second_ones_clock_says() {
    let mut world = World::running(2, spec("out", 2));
    world.kill_coordinator(0);
    world.finish();
    world.run(2 * SECOND);
    world.add_coordinator_with(|config| config.unix_time_at_zero += DAY);
    world.run(TIMEOUT);
    let status = world.status();
    assert!(status.state.has_ended() && status.seconds.total >= 2.8, "{status:?}");
}

#[test]
fn a_new_leader_gives_the_workers_the_time_to_find_it_before_it_fails_a_job_as_too_large() {
    let add_coordinator =
        |world: &mut World| world.add_coordinator_with(|it| it.failure_timeout = 60 * SECOND);
    let mut world = World::default();
    add_coordinator(&mut world);
    (0..4).for_each(|_| world.add_worker());
    world.run(100 * SECOND);
    world.kill_coordinator(0);
    world.run(MOMENT);
    // The workers have just looked in vain, and do so again in six to twelve seconds.
    add_coordinator(&mut world);
    world.kill_worker(0);
    world.add_worker();
    world.run(MOMENT);
    assert_eq!(world.submit("job", spec("out", 4)), Reply::Submitted);
    world.run(60 * SECOND);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_local_cluster_does_not_refuse_its_job_for_a_worker_that_is_late() {
    let mut world = World::default();
    world.add_coordinator_with(|it| it.started_workers = 3);
    (0..2).for_each(|_| world.add_worker());
    world.run(2 * TIMEOUT);
    assert_eq!(world.submit("job", spec("out", 3)), Reply::Submitted);
    world.run(60 * SECOND);
    world.assert_job(Running, 1, "");
    assert_eq!(world.member_names().len(), 2);
}
