//! Expired jobs leave the ledger, and every request about them is answered as before.

use std::time::Duration;

use lockstep_control::log;
use lockstep_protocol::{
    JobRef, JobState, JobStatus, Reply, Request, SubmissionKey, SubmittedInput, Submitter,
};

use crate::world::*;

const BASE: &str = "/store/log-snapshot/base";

fn submit_failure(world: &mut World, name: &str, submitter: Submitter) -> Reply {
    let input = SubmittedInput::Bad("no such input".into());
    let reply = world.ask(Request::Submit(id(name), spec(name, 1).into(), submitter, input));
    world.run(MOMENT);
    reply
}

fn fail_jobs(world: &mut World, prefix: &str) {
    for number in 0..70 {
        assert_eq!(submit_failure(world, &format!("{prefix}-{number}"), SUBMISSION), Reply::Submitted);
    }
}

/// Each new leader sweeps at once. The first sweep deletes what has expired, and the second can forget it.
fn restart_twice_after(world: &mut World, time: Duration) {
    world.storage.age_by(time);
    for _ in 0..2 {
        world.kill_coordinator(world.coordinators.len() - 1);
        world.add_coordinator();
        world.run(3 * SECOND);
    }
}

fn known(world: &World) -> Vec<String> {
    world.coordinators.last().unwrap().machine.ledger().jobs.keys().map(|it| it.0.clone()).collect()
}

/// The job `job` is done, and has ended after 70 others have failed.
fn after_a_month() -> (World, [JobStatus; 2]) {
    let mut world = World::running(2, spec("ranks", 2));
    fail_jobs(&mut world, "old");
    world.finish();
    let statuses = [world.status(), world.status_of("old-7")];
    restart_twice_after(&mut world, 31 * DAY);
    assert_eq!((known(&world), statuses[0].state), (vec![], JobState::Done));
    (world, statuses)
}

#[test]
fn a_coordinator_starts_without_the_entries_of_expired_jobs_and_still_answers_for_them() {
    let (mut world, statuses) = after_a_month();
    let entries = world.storage.under("/store/log").len();
    world.hanging_prefix = Some("log/0000000001");
    restart_twice_after(&mut world, DAY);
    assert!(world.coordinators.last().unwrap().machine.is_leading());
    world.hanging_prefix = None;
    assert_eq!([world.status(), world.status_of("old-7")], statuses);
    assert_eq!(world.submit("job", spec("ranks", 2)), Reply::Submitted);
    assert_refused(world.submit("job", spec("elsewhere", 2)), "exists");
    assert_eq!(world.ask(Request::Status(JobRef::from(&id("never")))), Reply::NoSuchJob);
    assert_eq!((known(&world).len(), world.storage.under("/store/log").len()), (0, entries + 2));
    let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("nobody leads") };
    assert_eq!(
        Some(status.older_jobs.last_failure_unix_seconds),
        world.status_of("old-69").ended_unix_seconds
    );
}

#[test]
fn a_ledger_from_a_snapshot_has_what_one_from_the_whole_log_has() {
    let (mut world, [_, failed]) = after_a_month();
    let retry = Submitter { key: SubmissionKey(77), may_retry: true, ..SUBMISSION };
    assert_eq!(submit_failure(&mut world, "old-7", retry), Reply::Submitted);
    // This job begins before the next base, and the open one after it.
    assert_eq!(world.submit("straddler", spec("first", 3)), Reply::Submitted);
    fail_jobs(&mut world, "newer");
    assert_eq!(world.submit("open", spec("second", 1)), Reply::Submitted);
    world.run(4 * TIMEOUT);
    let before = world.status_of("old-7");
    restart_twice_after(&mut world, 31 * DAY);
    assert_eq!(known(&world), ["open"]);
    assert!(world.status_of("old-7") == before && before.key != failed.key);
    let first_run = world.ask(Request::Status(JobRef::from(&failed)));
    assert!(matches!(first_run, Reply::Job { status, .. } if *status == failed));

    assert_eq!(submit_failure(&mut world, "newer-3", retry), Reply::Submitted);
    let storage = std::cell::RefCell::new(world.storage);
    let perform = |batch: Vec<_>| batch.into_iter().map(|it| storage.borrow_mut().perform(it)).collect();
    let short = log::find_ledger("/store", perform).unwrap();
    storage.borrow_mut().objects.remove(BASE);
    let mut whole = log::find_ledger("/store", perform).unwrap();
    whole.jobs.retain(|id, job| {
        job.earlier_runs.clear();
        short.jobs.contains_key(id)
    });
    let [from_snapshot, from_start] = [&short, &whole].map(|it| {
        format!("{:?}", (&it.leader, &it.predecessors, &it.jobs, &it.open_jobs, it.most_workers, it.length))
    });
    assert!(short.base > 0 && whole.base == 0 && short.jobs.len() == 2);
    assert_eq!(from_snapshot, from_start);
}

#[test]
fn a_snapshot_that_is_damaged_or_newer_than_a_restored_log_is_passed_over() {
    let (mut world, statuses) = after_a_month();
    world.storage.objects.insert(BASE.into(), "damaged".into());
    restart_twice_after(&mut world, SECOND);
    assert_eq!([world.status(), world.status_of("old-7")], statuses);

    // The log goes back to a time when the job was running, and when only some others had been submitted.
    world.kill_coordinator(world.coordinators.len() - 1);
    world.storage.delete_under("/store/coordinators");
    world
        .storage
        .objects
        .retain(|url, _| !url.starts_with("/store/log/") || *url < format!("/store/{}", log::path(60)));
    world.add_coordinator();
    world.run(3 * SECOND);
    assert!(known(&world).contains(&"job".to_owned()));
    assert_eq!(world.ask(Request::Status(JobRef::from(&id("old-69")))), Reply::NoSuchJob);
}

#[test]
fn no_id_counts_as_new_once_the_snapshot_has_been_deleted_under_a_leader() {
    let (mut world, _) = after_a_month();
    world.storage.delete_under("/store/log-snapshot");
    assert_refused(world.submit("job", spec("again", 2)), "start the coordinators again");
    restart_twice_after(&mut world, SECOND);
    assert_refused(world.submit("job", spec("again", 2)), "exists");
}

#[test]
fn a_standby_forgets_what_its_leader_has() {
    let mut world = World::with_workers(1);
    fail_jobs(&mut world, "old");
    world.storage.age_by(31 * DAY);
    world.kill_coordinator(0);
    let pair = [(); 2].map(|()| world.add_coordinator_with(|it| it.retention = 20 * SECOND));
    world.run(30 * SECOND);
    assert!(pair.iter().all(|&it| world.coordinators[it].machine.ledger().jobs.is_empty()));
}
