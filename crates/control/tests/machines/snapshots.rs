//! Expired jobs leave the ledger, and every request about them is answered as before.

use std::cell::Cell;
use std::time::Duration;

use ciborium::Value;
use lockstep_control::io::StoreCall;
use lockstep_control::log;
use lockstep_control::sealed::{seal, unseal};
use lockstep_protocol::{
    JobRef, JobState, JobStatus, Reply, Request, SubmissionKey, SubmittedInput, Submitter,
};

use crate::log_faults::{length, log_of};
use crate::world::*;

pub const BASE: &str = "/store/log-snapshot/base";

pub fn submit_failure(world: &mut World, name: &str, submitter: Submitter) -> Reply {
    let input = SubmittedInput::Bad("no such input".into());
    let reply = world.ask(Request::Submit(id(name), spec(name, 1).into(), submitter, input));
    world.run(MOMENT);
    reply
}

pub fn fail_jobs(world: &mut World, prefix: &str) {
    for number in 0..70 {
        assert_eq!(submit_failure(world, &format!("{prefix}-{number}"), SUBMISSION), Reply::Submitted);
    }
}

/// Each new leader sweeps at once. The first sweep deletes what has expired, and the second can forget it.
pub fn restart_twice_after(world: &mut World, time: Duration) {
    world.storage.age_by(time);
    for _ in 0..2 {
        world.kill_coordinator(world.coordinators.len() - 1);
        world.add_coordinator();
        world.run(3 * SECOND);
    }
}

pub fn known(world: &World) -> Vec<String> {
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
    (60..length(&world)).for_each(|position| _ = world.storage.lose_entry(position));
    world.add_coordinator();
    world.run(3 * SECOND);
    assert!(known(&world).contains(&"job".to_owned()));
    assert_eq!(world.ask(Request::Status(JobRef::from(&id("old-69")))), Reply::NoSuchJob);
}

#[test]
fn no_id_counts_as_new_once_the_snapshot_has_been_deleted_under_a_leader() {
    let (mut world, _) = after_a_month();
    world.storage.delete_under("/store/log-snapshot");
    assert_refused(world.submit("job", spec("again", 2)), "exists");
    assert_eq!(world.submit("new", spec("new", 2)), Reply::Submitted);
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

fn files_under(world: &World, folder: &str) -> Vec<String> {
    world.storage.objects.keys().filter(|url| url.starts_with(folder)).cloned().collect()
}

#[test]
fn a_lost_or_damaged_index_frees_no_id_and_is_made_again() {
    for is_lost in [true, false] {
        let (mut world, statuses) = after_a_month();
        let indexes = files_under(&world, "/store/log-snapshot/jobs/");
        for url in &indexes {
            world.storage.objects.remove(url);
            world.storage.objects.extend((!is_lost).then(|| (url.clone(), "damaged".into())));
        }
        assert_eq!([world.status(), world.status_of("old-7")], statuses);
        assert_refused(world.submit("job", spec("again", 2)), "exists");
        world.run(90 * SECOND);
        assert_eq!((world.log_health().repaired_files, indexes.len()), (71, 71));
        assert_eq!(files_under(&world, "/store/log-snapshot/jobs/"), indexes);
        restart_twice_after(&mut world, SECOND);
        assert_eq!([world.status(), world.status_of("old-7")], statuses);
        assert_eq!(world.log_health().repaired_files, 0);
    }
}

#[test]
fn the_scrub_repairs_the_entries_before_the_base_and_the_snapshot_itself() {
    let (mut world, _) = after_a_month();
    let before = log_of(&world);
    for (position, path) in [(0, log::path as fn(u64) -> String), (3, log::path), (4, log::copy_path)] {
        world.storage.objects.remove(&format!("/store/{}", path(position)));
        world.storage.objects.insert(format!("/store/{}", path(position + 100)), "damaged".into());
    }
    world.storage.objects.remove(BASE);
    world.run(90 * SECOND);
    let health = world.log_health();
    assert_eq!((health.repaired_files, health.lost_entries, health.scrubbed_entries), (7, 0, length(&world)));
    let but_the_base = |files: Vec<(String, _)>| Vec::from_iter(files.into_iter().filter(|it| it.0 != BASE));
    assert!(but_the_base(log_of(&world)) == but_the_base(before) && world.storage.objects.contains_key(BASE));
}

#[test]
fn an_old_entry_that_has_lost_both_files_is_named_and_its_job_keeps_its_id() {
    for position in [1, 2] {
        let (mut world, [_, other]) = after_a_month();
        let (entry, name) = (world.storage.lose_entry(position).unwrap(), log::path(position));
        assert_refused(world.ask(Request::Status(id("job").into())), &format!("{name} is missing"));
        assert_refused(world.submit("job", spec("again", 2)), &name);
        assert_eq!(world.status_of("old-7"), other);
        world.run(90 * SECOND);
        let health = world.log_health();
        assert!(health.lost_entries == 1 && health.first_loss.unwrap().contains(&name));

        world.storage.objects.insert(format!("/store/{name}"), entry);
        world.run(90 * SECOND);
        assert_eq!((world.log_health().lost_entries, world.status().state), (0, JobState::Done));
    }
}

#[test]
fn a_snapshot_without_a_roster_is_used_only_if_it_has_all_of_its_indexes() {
    for lacks_an_index in [false, true] {
        let (mut world, statuses) = after_a_month();
        let seed = u64::MAX - 1;
        let mut snapshot: Value = unseal(seed, &world.storage.objects[BASE]).unwrap().1;
        let past = snapshot.as_map_mut().unwrap()[0].1.as_map_mut().unwrap();
        assert_eq!(past.pop().unwrap().0.as_text(), Some("forgotten"));
        world.storage.objects.insert(BASE.into(), seal(seed, &snapshot).1.into());
        if lacks_an_index {
            world.storage.delete_under("/store/log-snapshot/jobs/job");
        }
        world.kill_coordinator(world.coordinators.len() - 1);
        world.hanging_prefix = Some("history");
        world.add_coordinator();
        world.run(SECOND);
        assert_eq!(known(&world).len(), if lacks_an_index { 71 } else { 0 });
        assert_eq!([world.status(), world.status_of("old-7")], statuses);
    }
}

#[test]
fn many_readers_of_an_expired_job_cost_no_more_reads_than_one() {
    thread_local!(static READS: Cell<u32> = const { Cell::new(0) });
    let (mut world, [done, _]) = after_a_month();
    world.storage.meddler = Some(|url, call| {
        READS
            .set(READS.get() + u32::from(*call == StoreCall::Get && url.contains("/log-snapshot/jobs/job/")));
        None
    });
    for _ in 0..3 {
        let leader = world.coordinators.len() - 1;
        for reader in Vec::from_iter((0..50).map(|_| world.send(leader, Request::Status(id("job").into())))) {
            assert!(matches!(world.reply(reader), Some(Reply::Job { status, .. }) if *status == done));
        }
    }
    assert_eq!(READS.get(), 1);
}
