//! Claiming the output folder, and committing to it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_control::io::{Answer, Operation, Outcome, ProcessName, StoreCall};
use lockstep_protocol::JobState::{Cancelled, Done, Failed, Paused, Queued, Running};
use lockstep_protocol::{CheckupSpec, Finding, JobSpec, Part, Phase, Reply, Request, StorageFault};
use lockstep_store::Error;
use lockstep_store::outputs::WITNESS_PREFIX;

use crate::world::*;

pub const WHOLE_OUTPUT: [&str; 3] = ["out/_SUCCESS", "out/part-00000.tsv", "out/part-00001.tsv"];

/// Longer than a committed job bears an error that should be final.
const LONG_TIME: std::time::Duration = std::time::Duration::from_secs(16 * 60);

/// Returns a job of two workers that is committed, and whose copies into the output fail until the meddler is removed.
pub fn committed() -> World {
    committed_to("/data/out")
}

pub fn committed_to(output: &str) -> World {
    let mut world = World::running(2, JobSpec { output: output.into(), ..spec("out", 2) });
    world.storage.meddler = Some(|url, call| {
        is_copy_to(url, call, "/out/").then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.finish();
    world.assert_job(Paused, 1, "the copy is held");
    world
}

pub fn is_copy_to(url: &str, call: &StoreCall, fragment: &str) -> bool {
    matches!(call, StoreCall::Publish { .. }) && url.contains(fragment)
}

/// The URL of the newest object in a staging folder that has this in its name.
pub fn staged(world: &World, name: &str) -> String {
    world.storage.objects.keys().rfind(|url| url.contains("/staging-") && url.contains(name)).unwrap().clone()
}

/// Checks that the output is empty and that the job has begun its second attempt, and has it finish.
#[track_caller]
fn assert_written_again(world: &mut World) {
    assert_eq!(world.storage.under("/data/out"), [""; 0], "{:?}", world.status().reason);
    assert!(!world.storage.published.contains(&"/data/out/_SUCCESS".into()));
    world.finish();
    world.assert_job(Done, 2, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
    assert!(WHOLE_OUTPUT[1..].iter().all(|part| world.storage.objects[&format!("/data/{part}")] == "job"));
}

/// Checks that the job is done, and that its client is told that the output is not as the job wrote it.
#[track_caller]
pub fn assert_done_and_changed_since(world: &mut World) {
    world.assert_job(Done, 1, "");
    let finding = world.ask(Request::CheckOutput(id("job").into()));
    assert!(matches!(finding, Reply::Checked(Finding::Changed(_))), "{finding:?}");
}

/// Adds a cluster of two workers that shares only the output's store.
fn add_other_cluster(world: &mut World) -> usize {
    let coordinator = world.add_coordinator_with(|config| config.store_url = "/other".into());
    for _ in 0..2 {
        world.add_worker_with(|config| config.store_url = "/other".into());
    }
    coordinator
}

#[test]
fn the_commit_waits_for_every_part_and_publishes_the_marker_last_even_if_replies_are_lost() {
    for loses_replies in [false, true] {
        let mut world = World::running(2, spec("out", 2));
        world.storage.loses_replies = loses_replies;
        world.write_part(0);
        world.run(SECOND);
        assert!(world.storage.published.is_empty());
        world.finish();
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
        assert_eq!(world.storage.published.last().unwrap(), "/data/out/_SUCCESS");
        assert_refused(world.ask(Request::Cancel(id("job").into())), "committed");
        assert_refused(world.submit("again", spec("out", 2)), "not empty");
    }
}

#[test]
fn a_part_is_published_once_in_a_bucket_unless_the_listing_has_another_version() {
    static COPIES: AtomicU64 = AtomicU64::new(0);
    for is_rewritten in [false, true] {
        let mut world = just_published("s3://data/out", "part-00001.tsv");
        world.storage.meddler = Some(|url, call| {
            COPIES.fetch_add(is_copy_to(url, call, "/out/part-").into(), Relaxed);
            None
        });
        if is_rewritten {
            world.storage.objects.insert("s3://data/out/part-00001.tsv".into(), "jab".into());
            world.storage.sources.remove("s3://data/out/part-00001.tsv");
        }
        world.wake_coordinator(0);
        world.run(TIMEOUT);
        assert_eq!(COPIES.swap(0, Relaxed), u64::from(is_rewritten));
        assert_eq!(world.status().state, if is_rewritten { Failed } else { Done });
    }
}

#[test]
fn the_record_of_an_upload_is_published_under_its_parts_name_whichever_release_has_committed_it() {
    for name in ["part-00001.tsv.lockstep-upload-00ff", "00ff/lockstep-uploads/part-00001.tsv"] {
        let mut world = World::running(2, JobSpec { output: "s3://data/out".into(), ..spec("out", 2) });
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/")));
        world.write_part(0);
        world.write_part_as(1, name, "job".into());
        world.run(2 * SECOND);
        world.kill_coordinator(0);
        world.storage.meddler = None;
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT);
        // The log knows the parts' checksums by their published names.
        world.storage.sources.clear();
        let finding = world.ask(Request::CheckOutput(id("job").into()));
        assert!(matches!(finding, Reply::Checked(Finding::Copied(_))), "{finding:?}");
    }
}

#[test]
fn a_write_that_failed_is_not_taken_for_durable_because_it_shows() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.loses_replies = true;
    world.finish();
    world.run(SECOND);
    world.assert_job(Done, 1, "");
    let unsynced = |folder| world.storage.unsynced.iter().filter(|url| url.starts_with(folder)).count();
    assert_eq!(unsynced("/store/log"), 0);
    assert_eq!(unsynced("/data/out/"), 0);
}

#[test]
fn a_message_that_went_astray_is_never_committed() {
    let mut world = World::running(2, spec("out", 2));
    while !world.executors.is_empty() {
        world.executor(1).progress.totals.messages_sent = 1;
        world.finish();
    }
    world.assert_job(Failed, 5, "1 messages were sent, but 0 received");
    assert!(world.storage.published.is_empty());
}

#[test]
fn a_changed_input_or_a_stranger_in_the_output_fails_the_job_before_the_commit() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.input_has_changed = true;
    world.finish();
    world.assert_job(Failed, 1, "the input changed");

    let mut world = World::running(2, spec("out", 2));
    world.storage.objects.insert("/data/out/notes".into(), "".into());
    world.finish();
    world.assert_job(Failed, 1, "not empty");
    assert_eq!(world.storage.under("/data"), ["out/notes"]);
}

#[test]
fn a_staged_part_that_vanishes_leaves_no_marker() {
    let mut world = committed();
    world.storage.objects.retain(|url, _| !url.ends_with("part-00001.tsv"));
    world.storage.meddler = None;
    world.run(2 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_leader_that_is_replaced_while_awake_retracts_nothing_where_its_successors_entry_was() {
    let mut world = committed();
    let position = world.storage.under("/store/log").len() as u64;
    let hole = format!("/store/{}", lockstep_control::log::path(position));
    // A coordinator that starts at the leader's address bids at once.
    world.add_coordinator_with(|config| config.address = "0".into());
    world.kill_coordinator(1);
    world.storage.lose_entry(position).expect("the successor's bid");
    world.storage.objects.retain(|url, _| !url.ends_with("part-00001.tsv"));
    world.storage.meddler = None;
    world.run(2 * SECOND);
    assert!(!world.storage.objects.contains_key(&hole));
    assert!(world.exits[&0].contains(&format!("{hole} is missing")), "{:?}", world.exits);
}

#[test]
fn a_staged_part_whose_upload_is_aborted_leaves_no_marker() {
    let mut world = World::running(2, spec("out", 2));
    (0..2).for_each(|worker| world.write_part(worker));
    let staged = world.storage.objects.keys().find(|url| url.ends_with("part-00001.tsv")).unwrap().clone();
    world.storage.aborted_uploads.insert(staged);
    world.run(25 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_leader_frozen_at_any_operation_cannot_touch_the_folder_once_a_later_job_has_it() {
    for operations in 0.. {
        let mut world = World::with_workers(2);
        world.add_coordinator();
        world.freeze_after = Some(operations);
        world.send(0, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
        world.run(MOMENT);
        world.finish();
        if !world.coordinators[0].is_frozen {
            assert!(operations > 20, "the whole job took only {operations} operations");
            return;
        }
        world.run(3 * TIMEOUT);
        assert_eq!(world.submit("job", spec("out", 2)), Reply::Submitted);
        world.finish();
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT, "frozen after {operations}");

        world.storage.delete_under("/data/out");
        world.submit("later", spec("out", 2));
        world.write_part(0);
        let before = world.storage.under("/data");
        world.wake_coordinator(0);
        world.run(2 * TIMEOUT);
        let after = world.storage.under("/data");
        assert!(before.iter().all(|path| after.contains(path)), "frozen after {operations}: {after:?}");
        assert!(world.storage.under("/data/out").is_empty(), "frozen after {operations}: {after:?}");
        world.finish();
        assert_eq!(world.status_of("later").state, Done);
        assert_eq!(world.storage.objects["/data/out/part-00001.tsv"], "later");
    }
}

/// Has a worker write its part as an upload, and gives that upload's id.
fn upload_part(world: &mut World, worker: usize) -> String {
    let before = world.storage.objects.clone();
    world.write_part(worker);
    let is_new_part = |url: &&String| url.contains("/part-") && !before.contains_key(*url);
    let staged = world.storage.objects.keys().find(is_new_part).unwrap().clone();
    let target = format!("/data/out/{}", staged.rsplit_once('/').unwrap().1);
    world.storage.uploads.insert(staged.clone(), target);
    staged
}

/// Adds an upload that a zombie of an earlier job is about to complete.
fn add_orphan(world: &mut World, id: &str, target: &str) {
    let folder = target.split_once('/').unwrap().0;
    world.storage.uploads.insert(id.into(), format!("/data/{target}"));
    world.storage.uploads.insert(format!("witness of {id}"), format!("/data/{folder}/{WITNESS_PREFIX}{id}"));
}

#[test]
fn a_leader_frozen_at_any_operation_aborts_no_upload_of_its_successor_or_of_a_later_job() {
    // A job that asks for three workers never starts, so only the later job's claim can stop its zombie.
    for (workers, wakes_into) in [(2, "job"), (3, "later")] {
        for operations in 0.. {
            let mut world = World::with_workers(2);
            world.add_coordinator();
            add_orphan(&mut world, "orphan", "out/part-00007.tsv");
            world.freeze_after = Some(operations);
            world.send(
                0,
                Request::Submit(id("job"), spec("out", workers).into(), SUBMISSION, Default::default()),
            );
            world.run(MOMENT);
            if !world.coordinators[0].is_frozen {
                assert!(world.storage.uploads.is_empty(), "the job started without aborting the orphan");
                break;
            }
            world.run(3 * TIMEOUT);
            assert_eq!(world.submit("job", spec("out", workers)), Reply::Submitted);
            assert!(world.storage.uploads.is_empty(), "frozen after {operations}");
            if wakes_into == "later" {
                world.ask(Request::Cancel(id("job").into()));
                world.run(2 * TIMEOUT);
                assert_eq!(world.submit("later", spec("out", 2)), Reply::Submitted);
            }
            let needed = upload_part(&mut world, 1);
            world.wake_coordinator_unaware(0);
            world.run(2 * TIMEOUT);
            assert!(world.storage.uploads.contains_key(&needed), "frozen after {operations}");
            world.finish();
            assert_eq!(world.status_of(wakes_into).state, Done, "frozen after {operations}");
        }
    }
}

#[test]
fn a_job_aborts_only_the_uploads_of_parts_in_its_own_folder_and_fails_if_it_may_not_list_them() {
    let mut world = World::with_workers(2);
    for target in ["out/part-00001.csv", "out2/part-00001.tsv"] {
        add_orphan(&mut world, target, target);
    }
    world.submit("job", spec("out", 1));
    let left = Vec::from_iter(world.storage.uploads.keys());
    assert_eq!(left, ["out2/part-00001.tsv", "witness of out2/part-00001.tsv"]);

    world.storage.refuses_to_list_uploads = true;
    world.submit("blind", spec("out2", 1));
    let status = world.status_of("blind");
    assert_eq!(status.state, Failed);
    assert!(status.reason.unwrap().contains("s3:ListBucketMultipartUploads"));
}

#[test]
fn of_two_clusters_that_race_for_a_folder_exactly_one_gets_it() {
    let mut world = World::with_workers(2);
    let other = add_other_cluster(&mut world);
    let submissions = [0, other].map(|coordinator| {
        world.send(
            coordinator,
            Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()),
        )
    });
    world.run(TIMEOUT);
    assert_eq!(submissions.map(|it| world.reply(it)), [const { Some(Reply::Submitted) }; 2]);
    let states = [0, other].map(|coordinator| {
        let connection = world.send(coordinator, Request::Status(id("job").into()));
        let Some(Reply::Job { status, .. }) = world.reply(connection) else { panic!("no status") };
        status.state
    });
    assert!(states == [Running, Failed] || states == [Failed, Running], "{states:?}");
}

#[test]
fn a_claim_is_broken_only_when_its_job_has_ended_or_its_passing_cluster_is_gone() {
    let mut world = World::default();
    let process = ProcessName { host: "here".into(), pid: 7, started: "1".into() };
    world.add_coordinator_with(|config| config.ephemeral = Some(process));
    world.add_worker();
    world.submit("ended", spec("first", 1));
    let left_behind = world.storage.objects.clone().into_iter().filter(|(url, _)| url.starts_with("/data"));
    world.ask(Request::Cancel(id("ended").into()));
    world.storage.objects.extend(left_behind);
    world.submit("live", spec("second", 1));
    world.write_part(0);
    world.kill_coordinator(0);

    add_other_cluster(&mut world);
    assert_eq!(world.submit("a", spec("first", 1)), Reply::Submitted);
    assert_refused(world.submit("b", spec("second", 1)), "remove /data/.second.lockstep");
    world.storage.dead_pids.push(7);
    assert_eq!(world.submit("b", spec("second", 1)), Reply::Submitted);
    assert_eq!([world.status_of("a").state, world.status_of("b").state], [Running, Running]);
    assert_eq!(world.storage.under("/data").len(), 2, "only the two new claims are left");
}

#[test]
fn a_claim_that_an_operator_marks_as_abandoned_is_released_with_its_staging() {
    let mut world = World::running(2, spec("out", 2));
    world.write_part(0);
    world.kill_coordinator(0);
    add_other_cluster(&mut world);
    let claim = world.storage.objects.keys().find(|url| url.contains("/claim-")).unwrap().clone();
    world.storage.objects.insert(claim.clone(), "".into());
    assert_refused(world.submit("later", spec("out", 1)), "an unknown job");
    world.storage.objects.insert(claim.clone(), "abandoned\n".into());
    assert_eq!(world.submit("later", spec("out", 1)), Reply::Submitted);
    assert!(!world.storage.objects.contains_key(&claim));
    assert_eq!(world.storage.under("/data").len(), 1, "only the new claim is left");
}

#[test]
fn a_stale_claim_is_broken_even_if_its_clusters_store_is_down_at_first() {
    let mut world = World::running(2, spec("out", 2));
    let with_claim = world.storage.objects.clone();
    world.finish();
    world.storage.delete_under("/data/out");
    world.storage.objects.extend(with_claim.into_iter().filter(|(path, _)| path.contains("/claim-")));
    let other = add_other_cluster(&mut world);
    world.storage.down_url = Some("/store");
    world.send(other, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
    world.run(60 * SECOND);
    world.storage.down_url = None;
    world.run(2 * SECOND);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_claim_is_taken_to_stand_if_its_clusters_store_never_answers() {
    let mut world = World::running(2, spec("out", 2));
    world.kill_coordinator(0);
    let other = add_other_cluster(&mut world);
    world.hanging_prefix = Some("/store");
    world.send(other, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
    world.run(80 * SECOND);
    world.assert_job(Failed, 1, "If its cluster is gone for good");
}

#[test]
fn a_part_that_lands_just_after_a_cancel_is_deleted_too() {
    let mut world = World::running(1, spec("out", 1));
    let late_part = format!("{}/1/part-00000.tsv", world.executor(0).setup.as_ref().unwrap().staging.url);
    world.ask(Request::Cancel(id("job").into()));
    world.storage.objects.insert(late_part, "late".into());
    world.run(TIMEOUT + MOMENT);
    assert_eq!(world.storage.under("/data"), [""; 0]);
}

/// Runs `first` into `out` and `second` into a link to it, on one worker each, until both
/// have found the folder empty for the last time before their commits.
fn two_jobs_that_hold_one_folder() -> World {
    let mut world = World::with_workers(2);
    world.storage.link = Some(("/data/latest", "/data/out"));
    for (job, output) in [("first", "out"), ("second", "latest")] {
        assert_eq!(world.submit(job, spec(output, 1)), Reply::Submitted);
    }
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Writing);
    world.run(SECOND);
    world
}

#[test]
fn of_two_jobs_that_hold_one_folder_only_the_first_to_publish_is_done() {
    // The second job's part has the same name and size, a later number, or another format.
    for name in ["part-00000.tsv", "part-00007.tsv", "part-00000.csv"] {
        let mut world = two_jobs_that_hold_one_folder();
        let worker_of = |world: &World, job| {
            let is_its = |it: &&usize| world.executors[*it].setup.as_ref().unwrap().id == id(job);
            *world.executors.keys().find(is_its).unwrap()
        };
        let (first, second) = (worker_of(&world, "first"), worker_of(&world, "second"));
        world.write_part(first);
        world.run(SECOND);
        world.write_part_as(second, name, "other".into());
        world.run(SECOND);

        let (winner, loser) = (world.status_of("first"), world.status_of("second"));
        assert_eq!([winner.state, loser.state], [Done, Failed], "{name}");
        assert!(loser.reason.unwrap().contains("was written by another job"), "{name}");
        assert_eq!(world.storage.under("/data"), ["out/_SUCCESS", "out/part-00000.tsv"], "{name}");
        assert_eq!(world.storage.objects["/data/out/part-00000.tsv"], "first");
    }
}

#[test]
fn of_two_clusters_that_race_for_a_folder_and_one_inside_it_at_most_one_gets_its_own() {
    for outputs in [["out", "out/a/b"], ["out/a/b", "out"]] {
        let mut world = World::with_workers(2);
        let other = add_other_cluster(&mut world);
        for (coordinator, output) in [0, other].into_iter().zip(outputs) {
            world.send(
                coordinator,
                Request::Submit(id("job"), spec(output, 2).into(), SUBMISSION, Default::default()),
            );
        }
        world.run(TIMEOUT);
        assert!(world.executors.len() <= 2, "both jobs run");
    }
}

#[test]
fn a_new_leader_finishes_a_commit_although_readers_have_put_files_beside_it() {
    let mut has_seen_marker = false;
    for operations in 0.. {
        let mut world = World::running(2, spec("out", 2));
        world.add_coordinator();
        world.freeze_after = Some(operations);
        world.finish();
        if !world.coordinators[0].is_frozen {
            return assert!(has_seen_marker);
        }
        // A file manager may come at any time, and a reader comes when it has seen the marker.
        for (seen, added) in [("part-00000.tsv", ".DS_Store"), ("_SUCCESS", "notes")] {
            if world.storage.objects.contains_key(&format!("/data/out/{seen}")) {
                world.storage.objects.insert(format!("/data/out/{added}"), "".into());
                has_seen_marker |= seen == "_SUCCESS";
            }
        }
        world.run(3 * TIMEOUT);
        world.finish();
        let status = world.status();
        assert_eq!(status.state, Done, "frozen after {operations}: {:?}", status.reason);
    }
}

#[test]
fn no_part_is_published_beside_a_marker_that_something_else_wrote() {
    let mut world = World::running(2, spec("out", 2));
    world.write_part(0);
    world.run(SECOND);
    world.storage.objects.insert("/data/out/_SUCCESS".into(), "".into());
    world.finish();
    world.assert_job(Failed, 1, "_SUCCESS was written by another job");
    assert_eq!(world.storage.under("/data"), ["out/_SUCCESS"]);
}

#[test]
fn an_output_in_which_another_program_is_uploading_is_refused_and_nothing_is_aborted() {
    for name in ["part-00000-3f2a-c000.snappy.parquet", "day=1/part-00007.tsv", "part-7.csv", "notes"] {
        let mut world = World::with_workers(1);
        for (id, name) in [("theirs", name), ("like ours", "part-00001.tsv")] {
            world.storage.uploads.insert(id.into(), format!("/data/out/{name}"));
        }
        world.submit("job", spec("out", 1));
        world.assert_job(Failed, 1, &format!("{name} is being uploaded"));
        assert_eq!(world.storage.uploads.len(), 2);
    }
}

#[test]
fn an_upload_of_the_folders_own_marker_stops_no_coordinator() {
    for is_early in [true, false] {
        let mut world = World::with_workers(1);
        let begin = |world: &mut World| world.storage.uploads.insert("theirs".into(), "/data/out/".into());
        if is_early {
            begin(&mut world);
        }
        world.submit("job", spec("out", 1));
        begin(&mut world);
        world.finish();
        world.assert_job(Done, 1, "");
        assert_eq!(Vec::from_iter(world.storage.uploads.keys()), ["theirs"]);
    }
}

#[test]
fn another_programs_upload_is_not_aborted_although_it_is_named_exactly_like_a_part() {
    let mut world = World::with_workers(2);
    world.storage.uploads.insert("theirs".into(), "/data/out/part-00001.tsv".into());
    world.submit("job", spec("out", 2));
    assert!(world.storage.uploads.contains_key("theirs"));
    // Nor by a retraction, which aborts the job's own upload of that name although its record is lost.
    world.storage.meddler =
        Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Unavailable("held".into()))));
    let own = upload_part(&mut world, 1);
    world.finish();
    world.storage.objects.remove(&own);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    assert_written_again(&mut world);
    assert_eq!(Vec::from_iter(world.storage.uploads.keys()), ["theirs"]);
}

#[test]
fn a_job_ends_by_aborting_the_witnesses_that_a_dead_leader_has_left() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.uploads.insert("witness".into(), format!("/data/out/{WITNESS_PREFIX}completed"));
    world.finish();
    world.assert_job(Done, 1, "");
    assert!(world.storage.uploads.is_empty());
}

#[test]
fn a_job_whose_input_no_coordinator_may_look_at_any_more_waits_until_one_may() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.denies_input = true;
    world.finish();
    world.run(60 * SECOND + LONG_TIME);
    world.assert_job(Paused, 1, "denied");
    world.storage.denies_input = false;
    world.run(60 * SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_finished_job_outlasts_a_store_that_refuses_its_list_of_input_files_for_a_while() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler =
        Some(|url, _| url.contains("/input-").then(|| Err(Error::Refused("denied".into()))));
    world.finish();
    world.run(60 * SECOND);
    world.assert_job(Paused, 1, "denied");
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_part_that_is_missing_or_short_before_the_commit_is_written_again() {
    for rest in [None, Some(""), Some("jo")] {
        let mut world = World::running(2, spec("out", 2));
        (0..2).for_each(|worker| world.write_part(worker));
        let part = staged(&world, "part-00001");
        world.storage.objects.remove(&part);
        world.storage.objects.extend(rest.map(|rest| (part, rest.into())));
        world.run(3 * SECOND);
        assert_eq!((world.status().attempt.0, world.storage.published.len()), (2, 0), "{rest:?}");
        world.finish();
        world.assert_job(Done, 2, "");
        assert_eq!(world.storage.objects["/data/out/part-00001.tsv"], "job");
    }
}

#[test]
fn a_worker_whose_parts_keep_getting_lost_is_left_out() {
    let mut world = World::running(3, spec("out", 2));
    for _ in 0..2 {
        assert_eq!(world.member_names(), ["w0", "w1"]);
        (0..2).for_each(|worker| world.write_part(worker));
        world.storage.objects.remove(&staged(&world, "part-00001"));
        world.run(3 * SECOND);
    }
    assert_eq!(world.member_names(), ["w0", "w2"]);
    world.finish();
    world.assert_job(Done, 3, "");
}

#[test]
fn a_staged_marker_that_vanishes_before_the_commit_is_staged_again() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler =
        Some(|_, call| matches!(call, StoreCall::PutLabelled(_)).then_some(Ok(Answer::Done)));
    world.finish();
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn parts_that_do_not_hold_every_partition_once_and_a_row_for_every_vertex_are_never_committed() {
    type Spoil = fn(&mut Executor);
    let flaws: [(Spoil, &str); 3] = [
        (|it| it.progress.staged.partitions.truncate(1), "partitions once"),
        (|it| it.progress.staged.partitions[1] = it.progress.staged.partitions[0], "partitions once"),
        (|it| it.progress.staged.rows -= 1, "9 rows for 10 vertices"),
    ];
    for (spoil, complaint) in flaws {
        let mut world = World::running(2, spec("out", 2));
        while !world.executors.is_empty() {
            for worker in 0..2 {
                world.executor(worker).progress.totals.vertices = 10;
                world.write_part(worker);
            }
            spoil(world.executor(0));
            world.run(MOMENT);
        }
        world.assert_job(Failed, 5, complaint);
        assert!(world.storage.published.is_empty());
    }
}

#[test]
fn a_part_that_is_cut_short_after_the_commit_leaves_no_marker() {
    let mut world = committed();
    world.storage.objects.insert(staged(&world, "part-00001"), "j".into());
    world.storage.meddler = None;
    world.run(15 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_part_that_is_altered_after_the_commit_leaves_no_marker() {
    let mut world = committed();
    world.storage.objects.insert(staged(&world, "part-00001"), "jab".into());
    world.storage.meddler = None;
    world.run(2 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_part_that_is_lost_after_the_commit_is_written_again() {
    type Mishap = fn(&mut World);
    let mishaps: [Mishap; 5] = [
        |world| drop(world.storage.objects.remove(&staged(world, "part-00001"))),
        |world| drop(world.storage.objects.insert("/data/out/part-00000.tsv".into(), "jab".into())),
        |world| world.storage.objects.retain(|url, _| !url.contains("/staging-")),
        |world| world.storage.delete_under("/data/.out.lockstep"),
        |world| world.storage.delete_under("/data"),
    ];
    for (mishap, is_taken_over) in mishaps.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = half_published();
        let executors = [0, 1].map(|worker| world.executor(worker).id);
        if is_taken_over {
            world.kill_coordinator(0);
            world.add_coordinator();
            world.run(2 * TIMEOUT);
        }
        mishap(&mut world);
        world.storage.meddler = None;
        world.run(3 * SECOND);
        assert_eq!(
            [0, 1].map(|worker| world.executor(worker).id),
            executors,
            "they hold the last checkpoint"
        );
        assert_written_again(&mut world);
    }
}

#[test]
fn a_marker_that_is_lost_after_the_commit_is_replaced_and_no_part_is_written_again() {
    for is_taken_over in [false, true] {
        let mut world = half_published();
        if is_taken_over {
            world.kill_coordinator(0);
            world.add_coordinator();
            world.run(2 * TIMEOUT);
        }
        world.storage.objects.remove(&staged(&world, "success-"));
        world.storage.meddler = None;
        world.run(3 * SECOND);
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
        assert_eq!(world.storage.published.len(), 3);
    }
}

#[test]
fn a_staging_folder_that_is_deleted_while_a_marker_is_being_replaced_is_made_again() {
    let mut world = half_published();
    world.storage.objects.remove(&staged(&world, "success-"));
    // A put never makes a staging folder, so it fails for as long as that is missing.
    world.storage.meddler = Some(|_, call| {
        matches!(call, StoreCall::PutLabelled(_)).then(|| Err(Error::Unavailable("no folder".into())))
    });
    world.run(3 * SECOND);
    world.assert_job(Paused, 1, "no folder");
    world.storage.delete_under("/data/.out.lockstep");
    world.run(10 * SECOND);
    assert_eq!(world.storage.under("/data/.out.lockstep").len(), 1, "the output is not claimed again");
    world.storage.meddler = None;
    world.run(10 * SECOND);
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
}

#[test]
fn a_job_is_done_although_a_bucket_finishes_copying_its_lost_marker_while_that_is_being_replaced() {
    let mut world = World::running(2, JobSpec { output: "s3://data/out".into(), ..spec("out", 2) });
    world.storage.meddler = Some(|url, call| {
        is_copy_to(url, call, "/out/_SUCCESS").then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.finish();
    world.assert_job(Paused, 1, "the copy is held");
    let lost = world.storage.objects.keys().find(|url| url.contains("/success-")).unwrap().clone();
    world.storage.objects.remove(&lost);
    world.storage.meddler = Some(|_, call| {
        matches!(call, StoreCall::PutLabelled(_)).then(|| Err(Error::Unavailable("the put is held".into())))
    });
    world.run(5 * SECOND);
    world.assert_job(Paused, 1, "the put is held");
    // The server had read the marker before it was lost.
    world.storage.objects.insert(lost.clone(), Default::default());
    let (url, path) = ("s3://data", lost.replace("s3://data/", ""));
    let call = StoreCall::Publish { to: "out/_SUCCESS".into() };
    world.storage.perform(Operation::Store { place: url.into(), path, call }).unwrap();
    world.storage.objects.remove(&lost);
    world.storage.meddler = None;
    world.run(20 * SECOND);
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT);
}

#[test]
fn a_leader_frozen_at_any_operation_of_replacing_a_marker_does_not_mark_a_later_output() {
    for operations in 0.. {
        let mut world = half_published();
        world.add_coordinator();
        world.storage.objects.remove(&staged(&world, "success-"));
        (world.storage.meddler, world.freeze_after) = (None, Some(operations));
        world.run(3 * SECOND);
        if !world.coordinators[0].is_frozen {
            return assert!(operations > 20, "it took only {operations} operations");
        }
        world.run(6 * TIMEOUT);
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT, "frozen after {operations}");
        world.storage.delete_under("/data/out");
        world.submit("later", spec("out", 2));
        world.wake_coordinator_unaware(0);
        world.run(2 * TIMEOUT);
        assert_eq!(world.storage.under("/data/out"), [""; 0], "frozen after {operations}");
        world.finish();
        assert_eq!(world.status_of("later").state, Done, "frozen after {operations}");
    }
}

/// Returns a committed job whose second part is held back until the meddler is removed.
pub fn half_published() -> World {
    let mut world = committed();
    world.storage.meddler = Some(|url, call| {
        is_copy_to(url, call, "/out/part-00001").then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.run(2 * SECOND);
    assert_eq!(world.storage.under("/data/out"), ["part-00000.tsv"]);
    world
}

#[test]
fn a_leader_frozen_at_any_operation_of_a_retraction_harms_neither_the_new_output_nor_a_later_one() {
    for wakes_into in ["attempt", "publication", "job", "later"] {
        for operations in 0.. {
            let mut world = half_published();
            world.add_coordinator();
            world.storage.objects.insert(staged(&world, "part-00001"), "jab".into());
            (world.storage.meddler, world.freeze_after) = (None, Some(operations));
            world.run(2 * SECOND);
            if !world.coordinators[0].is_frozen {
                assert!(operations > 20, "the retraction took only {operations} operations");
                break;
            }
            // The next attempt has one part less.
            world.kill_worker(1);
            world.run(6 * TIMEOUT);
            let wake = |world: &mut World| {
                let before = world.storage.under("/data/out");
                world.wake_coordinator_unaware(0);
                world.run(2 * TIMEOUT);
                assert_eq!(world.storage.under("/data/out"), before, "frozen after {operations}");
            };
            if wakes_into == "attempt" {
                wake(&mut world);
            }
            if wakes_into == "publication" {
                world.storage.meddler = Some(|url, call| {
                    is_copy_to(url, call, "_SUCCESS").then(|| Err(Error::Unavailable("held".into())))
                });
                world.finish();
                wake(&mut world);
                world.storage.meddler = None;
                world.run(2 * SECOND);
            }
            world.finish();
            assert_eq!(world.status().state, Done, "frozen after {operations}: {:?}", world.status().reason);
            assert_eq!(world.storage.under("/data/out"), ["_SUCCESS", "part-00000.tsv"]);
            if wakes_into == "later" {
                world.storage.delete_under("/data/out");
                world.submit("later", spec("out", 1));
                world.finish();
            }
            wake(&mut world);
        }
    }
}

#[test]
fn a_staged_file_that_is_lost_once_it_has_been_published_costs_nothing() {
    for operations in 0.. {
        let mut world = World::running(2, spec("out", 2));
        world.add_coordinator();
        world.freeze_after = Some(operations);
        world.finish();
        if !world.coordinators[0].is_frozen {
            return;
        }
        for name in world.storage.under("/data/out") {
            let name = name.replace("_SUCCESS", "success-");
            world.storage.objects.retain(|url, _| !(url.contains("/staging-") && url.contains(&name)));
        }
        world.run(3 * TIMEOUT);
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_job_that_has_its_answer_outlasts_a_coordinator_that_may_not_write_or_read_beside_the_output() {
    fn refuse(is_refused: bool) -> Option<Outcome> {
        is_refused.then(|| Err(Error::Refused("denied".into())))
    }
    let meddlers: [fn(&str, &StoreCall) -> _; 3] = [
        |_, call| refuse(matches!(call, StoreCall::PutLabelled(_))),
        |url, call| refuse(*call == StoreCall::List && url.contains("/staging-")),
        |url, _| refuse(url.starts_with("/data")),
    ];
    for meddler in meddlers {
        let mut world = World::running(2, spec("out", 2));
        world.storage.meddler = Some(meddler);
        world.finish();
        world.run(60 * SECOND);
        world.assert_job(Paused, 1, "denied");
        world.storage.meddler = None;
        world.run(2 * SECOND);
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_job_whose_leader_has_died_just_after_the_marker_takes_it_back_if_a_part_is_altered_then() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "_SUCCESS")));
    world.finish();
    world.kill_coordinator(0);
    world.storage.meddler = None;
    let (path, call) =
        (staged(&world, "success-")[6..].into(), StoreCall::Publish { to: "out/_SUCCESS".into() });
    world.storage.perform(Operation::Store { place: "/data".into(), path, call }).unwrap();
    world.storage.objects.insert("/data/out/part-00001.tsv".into(), "jab".into());

    world.storage.meddler =
        Some(|_, call| hold_if(matches!(call, StoreCall::Label | StoreCall::ListUploads)));
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Failed, 1, "written by another job or program");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
}

#[test]
fn a_retraction_removes_no_file_of_another_program() {
    for name in ["notes", "part-00001.tsv"] {
        let mut world = half_published();
        world.storage.objects.remove(&staged(&world, "part-00001"));
        world.storage.objects.insert(format!("/data/out/{name}"), "own".into());
        world.storage.meddler = None;
        world.run(3 * SECOND);
        world.assert_job(Failed, 1, "was written by another job or program");
        assert_eq!(world.storage.objects[&format!("/data/out/{name}")], "own");
    }
}

#[test]
fn a_retraction_that_is_held_up_removes_no_file_that_has_come_since_it_began() {
    for names in
        [&["part-00000.tsv"][..], &["part-00001.tsv"], &["part-00000.tsv", "part-00001.tsv", "_SUCCESS"]]
    {
        let mut world = half_published();
        world.storage.objects.remove(&staged(&world, "part-00001"));
        world.storage.meddler = Some(|_, call| {
            matches!(call, StoreCall::Unpublish { .. }).then(|| Err(Error::Unavailable("held".into())))
        });
        world.run(3 * SECOND);
        world.assert_job(Paused, 1, "held");
        // Somebody puts yesterday's result in its place.
        world.storage.delete_under("/data/out");
        world.storage.objects.extend(names.iter().map(|name| (format!("/data/out/{name}"), "own".into())));
        world.storage.meddler = None;
        world.run(3 * SECOND);
        assert_eq!(world.storage.under("/data/out").len(), names.len(), "{names:?}");
        world.assert_job(Failed, 1, "was written by another job or program");
    }
}

#[test]
fn a_retraction_removes_what_a_zombie_has_published_since_it_began() {
    for (source, name) in [("part-00001", "part-00001.tsv"), ("success-", "_SUCCESS")] {
        let mut world = half_published();
        let path = staged(&world, source)[6..].to_owned();
        let second = staged(&world, "part-00001");
        let content = world.storage.objects.remove(&second).unwrap();
        world.storage.meddler = Some(|_, call| {
            (*call == StoreCall::Delete).then(|| Err(Error::Unavailable("the deletion is held".into())))
        });
        world.run(3 * SECOND);
        world.assert_job(Paused, 1, "the deletion is held");
        world.storage.objects.insert(second, content);
        let call = StoreCall::Publish { to: format!("out/{name}") };
        world.storage.perform(Operation::Store { place: "/data".into(), path, call }).unwrap();
        world.storage.meddler = None;
        world.run(3 * SECOND);
        world.storage.published.clear();
        assert_written_again(&mut world);
    }
}

pub type Meddler = fn(&str, &StoreCall) -> Option<Outcome>;

pub fn hold_if(is_held: bool) -> Option<Outcome> {
    is_held.then(|| Err(Error::Unavailable("held".into())))
}

/// Returns a committed job and its committed twin, a job of another cluster that has the same answer and knows the folder as
/// `latest`. Neither publishes anything until the meddler is removed.
fn twins() -> World {
    let mut world = committed();
    world.storage.link = Some(("/data/latest", "/data/out"));
    add_other_cluster(&mut world);
    assert_eq!(world.submit("twin", spec("latest", 2)), Reply::Submitted);
    world.storage.meddler =
        Some(|url, call| hold_if(is_copy_to(url, call, "/out/") || is_copy_to(url, call, "/latest/")));
    for worker in 2..4 {
        let name = format!("part-{:05}.tsv", world.executor(worker).rank.0);
        world.write_part_as(worker, &name, "job".into());
    }
    world.run(2 * SECOND);
    world
}

/// Returns a committed job that has published nothing and has lost its staged files. Its twin has published one part or both,
/// and its next file is held until the meddler is removed.
fn committed_beside_a_twin(parts: usize) -> World {
    fn is_next<const PARTS: usize>(url: &str, call: &StoreCall) -> bool {
        is_copy_to(url, call, ["/latest/part-00001", "/latest/_SUCCESS"][PARTS - 1])
    }
    fn meddlers<const PARTS: usize>() -> [Meddler; 2] {
        [
            |url, call| hold_if(is_copy_to(url, call, "/out/") || is_next::<PARTS>(url, call)),
            |url, call| hold_if(is_next::<PARTS>(url, call)),
        ]
    }
    let (mut world, [hold_both, hold_twin]) = (twins(), [meddlers::<1>(), meddlers::<2>()][parts - 1]);
    world.storage.meddler = Some(hold_both);
    world.run(2 * SECOND);
    assert_eq!(world.storage.under("/data/out"), ["part-00000.tsv", "part-00001.tsv"][..parts]);
    world.storage.objects.retain(|url, _| !url.contains("/.out.lockstep/staging-"));
    world.storage.meddler = Some(hold_twin);
    world
}

#[test]
fn a_job_that_has_lost_its_staging_spares_the_equal_output_of_a_job_that_is_done() {
    for parts in [1, 2] {
        let mut world = committed_beside_a_twin(parts);
        (world.storage.meddler, world.freeze_after) = (None, Some(0));
        world.run(3 * SECOND);
        assert_eq!(world.status_of("twin").state, Done);
        world.wake_coordinator(0);
        world.run(3 * TIMEOUT);
        assert_eq!(world.storage.under("/data/out"), ["_SUCCESS", "part-00000.tsv", "part-00001.tsv"]);
        world.kill_coordinator(1);
        world.assert_job(Failed, 1, "");
    }
}

#[test]
fn a_retraction_spares_the_equal_parts_of_a_job_that_knows_the_folder_by_another_name() {
    for parts in [1, 2] {
        for operations in 0.. {
            let mut world = committed_beside_a_twin(parts);
            world.freeze_after = Some(operations);
            world.run(3 * SECOND);
            let was_frozen = world.coordinators[0].is_frozen;
            world.freeze_after = None;
            world.storage.meddler = None;
            world.run(3 * SECOND);
            assert_eq!(world.status_of("twin").state, Done, "frozen after {operations}");
            if was_frozen {
                world.wake_coordinator(0);
            }
            world.run(3 * TIMEOUT);
            assert_eq!(
                world.storage.under("/data/out"),
                ["_SUCCESS", "part-00000.tsv", "part-00001.tsv"],
                "frozen after {operations}"
            );
            assert_eq!(world.storage.published.len(), 3, "frozen after {operations}");
            world.kill_coordinator(1);
            world.assert_job(Failed, 1, "");
            if !was_frozen {
                break;
            }
        }
    }
}

#[test]
fn a_retraction_spares_an_equal_part_that_another_job_publishes_where_it_has_removed_its_own() {
    let hold_twin: Meddler = |url, call| hold_if(is_copy_to(url, call, "/latest/"));
    let mut world = twins();
    world.storage.objects.retain(|url, _| !(url.contains("/.out.lockstep/") && url.contains("part-00001")));
    world.storage.meddler = Some(|url, call| {
        hold_if(
            is_copy_to(url, call, "/latest/") || *call == StoreCall::DeleteFolder && url.contains("/eraser-"),
        )
    });
    world.run(3 * SECOND);
    assert_eq!((world.storage.published.len(), world.storage.under("/data/out").len()), (1, 0));
    let (path, call) =
        (staged(&world, ".latest.lockstep"), StoreCall::Publish { to: "out/part-00000.tsv".into() });
    let path = format!("{}/1/part-00000.tsv", &path[6..path.rfind('/').unwrap()]);
    world.storage.perform(Operation::Store { place: "/data".into(), path, call }).unwrap();
    world.storage.meddler = Some(hold_twin);
    world.run(3 * SECOND);
    assert_eq!(world.storage.under("/data/out"), ["part-00000.tsv"]);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    assert_eq!(world.status_of("twin").state, Done);
}

#[test]
fn a_retraction_removes_no_file_that_stands_where_a_damaged_upload_belongs() {
    let mut world = half_published();
    world.storage.aborted_uploads.insert(staged(&world, "part-00001"));
    world.storage.objects.insert("/data/out/part-00001.tsv".into(), "own".into());
    world.storage.meddler = None;
    world.run(25 * SECOND);
    world.assert_job(Failed, 1, "was written by another job or program");
    assert_eq!(world.storage.objects["/data/out/part-00001.tsv"], "own");
}

#[test]
fn a_commit_whose_parts_have_no_origins_is_retracted_by_their_checksums() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/part-00001")));
    for worker in 0..2 {
        world.write_part(worker);
        world.executor(worker).progress.staged.parts[0].origin = None;
    }
    world.run(2 * SECOND);
    assert_eq!(world.storage.under("/data/out"), ["part-00000.tsv"]);
    world.storage.objects.retain(|url, _| !url.contains("/staging-"));
    world.storage.meddler = None;
    world.run(3 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_retraction_knows_its_parts_on_a_disk_whose_times_differ_between_the_writers_and_the_leader() {
    let mut world = half_published();
    let version = format!("{:?}", world.storage.objects["/data/out/part-00000.tsv"]);
    assert_eq!(version, r#"b"job""#, "the version that the leader sees");
    world.storage.objects.retain(|url, _| !url.contains("/staging-"));
    world.storage.meddler =
        Some(|_, call| (*call == StoreCall::Origin).then(|| Ok(Answer::Origin(Some(r#"b"job""#.into())))));
    world.run(3 * SECOND);
    assert_written_again(&mut world);
}

#[test]
fn a_marker_of_a_retracted_commit_that_a_bucket_finishes_late_is_removed_and_marks_no_other_parts() {
    for comes_in in ["attempt", "commit", "publication", "takeover"] {
        let mut world = just_published("s3://data/out", "part-00001.tsv");
        let marker = staged(&world, "success-");
        // The server has read the marker for an earlier release, or in entries that the log has lost, and finishes its copy at this call.
        let land = |world: &mut World| {
            world.storage.objects.insert(marker.clone(), Default::default());
            let (url, path) = ("s3://data", marker.replace("s3://data/", ""));
            let call = StoreCall::Publish { to: "out/_SUCCESS".into() };
            let meddler = world.storage.meddler.take();
            world.storage.perform(Operation::Store { place: url.into(), path, call }).unwrap();
            world.storage.objects.remove(&marker);
            world.storage.meddler = meddler;
        };
        world.kill_coordinator(0);
        world.storage.objects.retain(|url, _| !url.ends_with("part-00001.tsv"));
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        assert_eq!((world.status().attempt.0, world.storage.under("s3://data/out").len()), (2, 0));

        let holds: [Meddler; 3] = [
            |url, call| hold_if(is_copy_to(url, call, "/out/")),
            |url, call| hold_if(is_copy_to(url, call, "/out/part-00001")),
            |url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")),
        ];
        match ["commit", "publication", "takeover"].iter().position(|it| *it == comes_in) {
            Some(stage) => {
                world.storage.meddler = Some(holds[stage]);
                world.finish();
                land(&mut world);
            }
            None => {
                land(&mut world);
                world.finish();
            }
        }
        if comes_in == "takeover" {
            // The marker's receipt fits these parts, but nobody has checked them for it.
            world.storage.objects.insert("s3://data/out/part-00001.tsv".into(), "jab".into());
            world.storage.objects.insert(staged(&world, "part-00001"), "jab".into());
            world.kill_coordinator(1);
            world.add_coordinator();
        }
        world.storage.meddler = None;
        world.run(3 * TIMEOUT);
        if comes_in == "takeover" {
            // The new commit's own marker may have been tried.
            world.assert_job(Failed, 2, "written by another job or program");
            assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT[1..]);
            continue;
        }
        // Parts that have joined the marker at once make it true.
        if world.status().state != Done {
            assert_eq!(
                world.storage.under("s3://data/out"),
                [""; 0],
                "{comes_in}: {:?}",
                world.status().reason
            );
            world.finish();
        }
        world.assert_job(Done, if comes_in == "publication" { 2 } else { 3 }, "");
        assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT, "{comes_in}");
        assert_eq!(world.storage.objects["s3://data/out/part-00001.tsv"], "job", "{comes_in}");
    }
}

#[test]
fn a_part_of_a_retracted_commit_that_a_bucket_finishes_late_is_removed_and_fails_no_job() {
    for (has_namesake, is_committed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::running(2, JobSpec { output: "s3://data/out".into(), ..spec("out", 2) });
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/part-00001")));
        world.finish();
        let part = staged(&world, "part-00001");
        let content = world.storage.objects.remove(&part).unwrap();
        world.storage.meddler = None;
        world.run(3 * SECOND);
        if !has_namesake {
            world.kill_worker(1);
            world.run(6 * TIMEOUT);
        }
        if is_committed {
            world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/")));
            world.finish();
            world.storage.meddler = None;
        }
        // The server had read the part before it was lost.
        world.storage.objects.insert(part.clone(), content);
        let (url, path) = ("s3://data", part.replace("s3://data/", ""));
        let call = StoreCall::Publish { to: "out/part-00001.tsv".into() };
        world.storage.perform(Operation::Store { place: url.into(), path, call }).unwrap();
        world.storage.objects.remove(&part);
        if !is_committed {
            world.finish();
        }
        world.run(3 * SECOND);
        assert_eq!(world.storage.under("s3://data/out"), [""; 0], "{:?}", world.status().reason);
        world.finish();
        assert_eq!(world.status().state, Done, "{:?}", world.status().reason);
        assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT[..2 + usize::from(has_namesake)]);
    }
}

#[test]
fn anothers_file_on_a_disk_is_not_removed_for_having_the_size_and_the_time_of_a_retracted_part() {
    let mut world = half_published();
    let first = staged(&world, "part-00000");
    world.storage.objects.remove(&staged(&world, "part-00001"));
    world.storage.meddler = None;
    world.run(3 * SECOND);
    assert_eq!((world.status().attempt.0, world.storage.under("/data/out").len()), (2, 0));
    // This gives the file that part's origin.
    world.storage.sources.insert("/data/out/mine".into(), first);
    world.storage.objects.insert("/data/out/mine".into(), "job".into());
    world.finish();
    world.run(3 * SECOND);
    assert_eq!(world.storage.under("/data/out"), ["mine"]);
    world.assert_job(Failed, 2, "");
}

#[test]
fn a_job_whose_storage_loses_every_marker_fails_in_the_end_and_leaves_only_its_parts() {
    let mut world = half_published();
    for _ in 0..5 {
        world.storage.objects.remove(&staged(&world, "success-"));
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
        world.run(2 * SECOND);
        world.storage.meddler = Some(|_, call| hold_if(matches!(call, StoreCall::PutLabelled(_))));
        world.run(3 * SECOND);
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
        world.run(3 * SECOND);
    }
    world.assert_job(Failed, 1, "the output is incomplete");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
}

#[test]
fn a_checkup_borrows_the_workers_of_a_job_whose_commit_is_retracted_and_the_job_then_writes_again() {
    for (is_submitted_early, is_taken_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
        let executors = [0, 1].map(|worker| world.executor(worker).id);
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/part-00001")));
        world.finish();
        let submit_checkup = |world: &mut World| {
            let checkup = CheckupSpec { exchange_bytes: Vec::new(), rounds: None, time_limit: DAY };
            let spec =
                JobSpec { min_workers: Some(1), checkup: Some(Box::new(checkup)), ..spec("checkup", 2) };
            assert_eq!(world.submit("checkup", spec), Reply::Submitted);
        };
        if is_submitted_early {
            submit_checkup(&mut world);
        }
        world.kill_worker(2);
        world.storage.objects.remove(&staged(&world, "part-00001"));
        world.storage.meddler = None;
        world.run(3 * SECOND);
        if !is_submitted_early {
            submit_checkup(&mut world);
        }
        world.run(12 * TIMEOUT);
        assert_eq!(world.status_of("checkup").state, Running);
        if is_taken_over {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.add_worker();
        world.run(3 * TIMEOUT);
        world.assert_job(Paused, 1, "once a checkup has tried its workers");
        assert_eq!(world.storage.under("/data/out"), [""; 0]);
        world.send(is_taken_over.into(), Request::Cancel(id("checkup").into()));
        world.run(2 * TIMEOUT);
        assert_eq!(
            [0, 1].map(|worker| world.executor(worker).id),
            executors,
            "they hold the last checkpoint"
        );
        world.finish();
        world.assert_job(Done, 2, "");
        assert_eq!(world.storage.under("/data/out").len(), 4);
    }
}

/// Has a job finish, and puts its store back to the commit. Its marker has been removed by then, and its input has changed.
fn restored_to_the_commit(describe: fn(&mut Part)) -> World {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler =
        Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Unavailable("held".into()))));
    (0..2).for_each(|worker| world.write_part(worker));
    describe(&mut world.executor(1).progress.staged.parts[0]);
    world.run(SECOND);
    world.assert_job(Paused, 1, "held");
    let mut backup = world.storage.objects.clone();
    backup.retain(|url, _| url.starts_with("/store/"));
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 1, "");

    world.kill_coordinator(0);
    world.storage.delete_under("/store");
    world.storage.objects.extend(backup);
    world.storage.objects.remove("/data/out/_SUCCESS").expect("the marker");
    world.storage.input_has_changed = true;
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    // The job's first end has removed its token, and without the marker nothing shows that this is the right disk.
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
    world.make_missing_token();
    world.run(4 * TIMEOUT);
    world.finish();
    world.run(4 * TIMEOUT);
    world
}

#[test]
fn a_job_whose_store_goes_back_to_its_commit_keeps_its_sound_parts_although_the_marker_has_been_removed() {
    let mut world = restored_to_the_commit(|_| {});
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
}

#[test]
fn a_job_that_has_lost_only_its_marker_keeps_its_parts_although_one_was_an_upload() {
    let mut world = restored_to_the_commit(|part| part.seal = None);
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);

    // Nothing proves whose such a part is, so it is neither marked nor removed.
    let mut world = restored_to_the_commit(|part| (part.seal, part.origin) = (None, None));
    world.assert_job(Failed, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
}

#[test]
fn a_job_whose_storage_loses_a_part_of_every_output_fails_in_the_end() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| {
        is_copy_to(url, call, "/out/part-00001").then(|| Err(Error::Corrupt("no copy".into())))
    });
    for _ in 0..5 {
        world.finish();
        world.run(25 * SECOND);
    }
    world.assert_job(Failed, 5, "no copy, so the output is incomplete");
}

#[test]
fn a_committed_job_that_its_output_holds_up_gives_its_workers_to_the_next_and_can_still_write_again() {
    let mut world = half_published();
    world.submit("next", spec("next", 2));
    world.run(70 * SECOND);
    assert_eq!(world.status_of("next").state, Running);
    world.storage.objects.remove(&staged(&world, "part-00001"));
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.finish();
    world.run(3 * TIMEOUT);
    world.storage.delete_under("/data/next");
    assert_written_again(&mut world);
}

/// Gives a job whose output holds it up, whose members alone have its last checkpoint, and whose workers another job waits for.
fn in_the_way_with_its_last_checkpoint() -> World {
    let mut world = half_published();
    world.submit("next", spec("next", 2));
    world
}

#[test]
fn a_committed_job_gives_its_workers_up_and_they_keep_its_last_checkpoint() {
    for is_taken_over in [false, true] {
        let mut world = half_published();
        (0..2).for_each(|worker| _ = world.write_segment(worker, 50));
        world.submit("next", spec("next", 2));
        world.run(200 * SECOND);
        if is_taken_over {
            world.kill_coordinator(0);
            world.add_coordinator();
            world.run(70 * SECOND + 4 * TIMEOUT);
        }
        assert_eq!(world.status_of("next").state, Running);

        world.storage.objects.remove(&staged(&world, "part-00001"));
        world.storage.meddler = None;
        world.run(3 * SECOND);
        world.finish();
        world.run(3 * TIMEOUT);
        assert_eq!(world.resumed_superstep(), Some(50));
        world.storage.delete_under("/data/next");
        assert_written_again(&mut world);
    }
}

#[test]
fn a_committed_job_whose_members_cannot_save_still_publishes_or_gives_them_up() {
    for is_mended in [false, true] {
        let mut world = in_the_way_with_its_last_checkpoint();
        (0..2).for_each(|worker| world.executor(worker).progress.cannot_save = Some("it is refused".into()));
        world.run(62 * SECOND);
        if is_mended {
            world.storage.meddler = None;
            world.run(10 * SECOND);
            world.assert_job(Done, 1, "");
        } else {
            world.run(25 * TIMEOUT);
        }
        assert_eq!(world.status_of("next").state, Running);
    }
}

#[test]
fn of_two_jobs_one_is_done_although_the_firsts_claim_is_removed_as_it_publishes() {
    let mut world = committed();
    let first = staged(&world, "part-00000");
    world.storage.objects.retain(|url, _| !url.contains("/claim-"));
    add_other_cluster(&mut world);
    // The second job has found the folder empty, and the first part is published just before it deletes the staging.
    world.hanging_prefix = Some(".out.lockstep/staging-");
    world.submit("later", spec("out", 1));
    let call = StoreCall::Publish { to: "out/part-00000.tsv".into() };
    world.storage.meddler = None;
    world.storage.perform(Operation::Store { place: "/data".into(), path: first[6..].into(), call }).unwrap();
    world.storage.objects.retain(|url, _| !url.contains("/staging-"));
    world.answer_late();
    world.run(2 * TIMEOUT);
    assert_eq!(world.status_of("later").state, Failed);
    world.kill_coordinator(1);
    assert_written_again(&mut world);
}

#[test]
fn a_committed_job_counts_as_cancelled_only_if_nothing_is_published_and_nothing_can_be() {
    for is_published in [true, false] {
        let mut world = committed();
        world.storage.meddler =
            Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Refused("denied".into()))));
        world.run(5 * SECOND);
        if is_published {
            // So would a copy that was on its way, or a deposed leader's.
            world.storage.objects.insert("/data/out/part-00000.tsv".into(), "job".into());
        } else {
            world.storage.meddler = Some(|url, call| {
                let is_write = matches!(call, StoreCall::Publish { .. } | StoreCall::DeleteFolder);
                (is_write && url.starts_with("/data")).then(|| Err(Error::Refused("denied".into())))
            });
        }
        world.send(0, Request::Cancel(id("job").into()));
        world.run(30 * SECOND);
        world.assert_job(Failed, 1, "the output is incomplete unless it has _SUCCESS");
    }
}

#[test]
fn a_job_is_done_only_once_its_marker_has_been_seen() {
    let mut world = World::running(2, spec("out", 2));
    // A bucket looks for each copy that its server has reported.
    world.storage.meddler = Some(|url, call| {
        let error = Error::Unavailable(StorageFault::MissingCopy.told_as("_SUCCESS is missing"));
        is_copy_to(url, call, "_SUCCESS").then_some(Err(error))
    });
    world.finish();
    world.assert_job(Paused, 1, "_SUCCESS is missing");
    world.storage.meddler = None;
    world.run(2 * SECOND);
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
}

#[test]
fn a_committed_job_outlasts_an_upload_that_the_server_denies_knowing_for_minutes() {
    let mut world = World::running(2, spec("out", 2));
    world.write_part(0);
    let upload = upload_part(&mut world, 1);
    world.storage.aborted_uploads.insert(upload);
    world.run(300 * SECOND);
    world.storage.aborted_uploads.clear();
    world.run(2 * SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_committed_job_outlasts_a_mount_that_vanishes() {
    let mut world = committed();
    let all = world.storage.objects.clone();
    world.storage.delete_under("/data");
    (world.storage.meddler, world.storage.is_unmounted) = (None, true);
    world.run(10 * SECOND);
    world.assert_job(Paused, 1, "mount its disk again");
    world.storage.objects.extend(all.into_iter().filter(|(url, _)| url.starts_with("/data")));
    world.storage.is_unmounted = false;
    world.run(2 * SECOND);
    world.assert_job(Done, 1, "");
}

/// Each of these lets so many operations pass, and then has one or two short outages.
fn remounts(starts: std::ops::Range<usize>) -> impl Iterator<Item = Vec<bool>> {
    let shapes = ["x", "xxxx", "xxx.x", "xxxx.x", "xxxx..x"];
    starts.flat_map(move |start| {
        shapes
            .map(|shape| std::iter::repeat_n(false, start).chain(shape.chars().map(|it| it == 'x')).collect())
    })
}

#[test]
fn a_committed_job_is_published_whenever_its_disk_is_remounted() {
    for remounts in remounts(0..10) {
        let mut world = committed();
        (world.storage.meddler, world.storage.remounts) = (None, remounts.clone().into());
        world.run(10 * SECOND);
        let status = world.status();
        assert_eq!((status.state, status.attempt.0), (Done, 1), "{remounts:?}: {:?}", status.reason);
        assert_eq!(world.storage.under("/data/out").len(), WHOLE_OUTPUT.len());
    }
}

#[test]
fn a_commit_that_has_lost_a_part_is_taken_back_whenever_its_disk_is_remounted() {
    for remounts in remounts(0..70).step_by(2) {
        let mut world = committed();
        world.storage.objects.remove(&staged(&world, "part-00001"));
        (world.storage.meddler, world.storage.remounts) = (None, remounts.clone().into());
        world.run(5 * SECOND);
        world.storage.remounts.clear();
        assert_eq!(world.storage.under("/data/out"), [""; 0], "{remounts:?}: {:?}", world.status().reason);
        assert_written_again(&mut world);
    }
}

/// Each of these has one outage, which lasts for a single operation.
fn blinks(count: usize) -> impl Iterator<Item = Vec<bool>> {
    (0..count).map(|start| std::iter::repeat_n(false, start).chain([true]).collect())
}

#[test]
fn a_retraction_removes_no_file_of_another_program_whenever_its_disk_is_remounted() {
    for (is_under_way, remounts) in [false, true].into_iter().flat_map(|it| blinks(70).map(move |r| (it, r)))
    {
        let mut world = half_published();
        world.storage.objects.remove(&staged(&world, "part-00001"));
        if is_under_way {
            world.storage.meddler = Some(|_, call| hold_if(matches!(call, StoreCall::Unpublish { .. })));
            world.run(3 * SECOND);
        }
        // It is long enough to be an eraser's copy.
        world.storage.objects.insert("/data/out/part-00001.tsv".into(), "somebody's own".into());
        (world.storage.meddler, world.storage.remounts) = (None, remounts.clone().into());
        world.run(5 * SECOND);
        let is_kept = world.storage.objects.contains_key("/data/out/part-00001.tsv");
        assert!(is_kept, "under way: {is_under_way}, after {} operations", remounts.len());
        world.assert_job(Failed, 1, "was written by another job or program");
    }
}

#[test]
fn an_altered_part_gets_no_marker_whenever_its_disk_is_remounted() {
    for (is_committed, remounts) in [false, true].into_iter().flat_map(|it| blinks(25).map(move |r| (it, r)))
    {
        let mut world = if is_committed { committed() } else { World::running(2, spec("out", 2)) };
        if !is_committed {
            (0..2).for_each(|worker| world.write_part(worker));
        }
        world.storage.objects.insert(staged(&world, "part-00001"), "jab".into());
        (world.storage.meddler, world.storage.remounts) = (None, remounts.clone().into());
        world.run(8 * SECOND);
        world.storage.remounts.clear();
        let left = world.storage.under("/data/out");
        assert_eq!(left, [""; 0], "{is_committed}, {remounts:?}: {:?}", world.status().reason);
        assert_written_again(&mut world);
    }
}

#[test]
fn a_part_that_is_altered_while_the_markers_copy_waits_gets_no_marker() {
    let mut world = committed();
    world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
    world.run(2 * SECOND);
    // The staged and the published part are two names of one file.
    for url in [staged(&world, "part-00001"), "/data/out/part-00001.tsv".into()] {
        world.storage.objects.insert(url, "jab".into()).unwrap();
    }
    world.run(5 * SECOND);
    world.storage.meddler = None;
    world.run(5 * SECOND);
    world.assert_job(Failed, 1, "written by another job or program");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
    assert_eq!(world.storage.published.len(), 2);
}

#[test]
fn a_part_that_is_replaced_at_any_point_before_the_marker_fails_the_job_and_stays_without_a_marker() {
    let (part, marker) = ("s3://data/out/part-00001.tsv", "s3://data/out/_SUCCESS");
    let mut points = Vec::new();
    for operations in 0.. {
        let mut world = committed_to("s3://data/out");
        (world.storage.meddler, world.freeze_after) = (None, Some(operations));
        world.run(5 * SECOND);
        if world.storage.objects.contains_key(marker) {
            break;
        } else if !world.storage.objects.contains_key(part) {
            continue;
        }
        let is_after_the_listing = is_frozen_in_the_markers_copy(&world);
        world.storage.objects.insert(part.into(), "jab".into()).unwrap();
        world.storage.sources.remove(part);
        world.freeze_after = None;
        world.wake_coordinator(0);
        world.run(12 * SECOND);
        world.assert_job(Failed, 1, "written by another job or program");
        let left = &WHOLE_OUTPUT[if is_after_the_listing { 1 } else { 2 }..];
        assert_eq!(world.storage.under("s3://data"), left, "after {operations}");
        assert_eq!(world.storage.objects[part], "jab");
        points.push(is_after_the_listing);
    }
    assert!(points.len() > 3 && points.ends_with(&[false, true]), "{points:?}");
}

fn is_frozen_in_the_markers_copy(world: &World) -> bool {
    let is_marker = |call: &StoreCall| matches!(call, StoreCall::Publish { to } if to.ends_with("/_SUCCESS"));
    matches!(&world.interrupted, Some((_, Operation::Store { call, .. })) if is_marker(call))
}

/// Returns a job whose leader is frozen just after it has published the file of this name.
pub fn just_published(output: &str, name: &str) -> World {
    let freeze = |operations| {
        let mut world = committed_to(output);
        (world.storage.meddler, world.freeze_after) = (None, Some(operations));
        world.run(5 * SECOND);
        world.freeze_after = None;
        world.storage.objects.contains_key(&format!("{output}/{name}")).then_some(world)
    };
    (0..).find_map(freeze).unwrap()
}

pub fn just_marked(output: &str) -> World {
    just_published(output, "_SUCCESS")
}

/// Returns such a job in whose output another program has replaced a part.
pub fn marked_over_a_replaced_part(output: &str) -> World {
    let mut world = just_marked(output);
    let part = format!("{output}/part-00001.tsv");
    world.storage.sources.remove(&part);
    world.storage.objects.insert(part, "jab".into()).unwrap();
    world
}

#[test]
fn a_marker_over_a_replaced_part_is_removed_under_any_leader_whatever_has_become_of_its_staging_and_label() {
    let meddlers: [Option<Meddler>; 2] = [None, Some(keep_no_labels)];
    for (root, meddler) in ["s3://data", "/data"].into_iter().flat_map(|it| meddlers.map(|m| (it, m))) {
        for deleted in ["nothing", "/staging-", "/.out.lockstep/"] {
            // A bucket that keeps the parts' origins keeps labels too, so there a marker without one is another's.
            let is_anothers = root != "/data" && meddler.is_some();
            // In a bucket, a leader that inherits a marker without a claim takes the job to have ended before.
            let may_have_ended = root != "/data" && !is_anothers && deleted == "/.out.lockstep/";
            for operations in 0.. {
                let mut world = marked_over_a_replaced_part(&format!("{root}/out"));
                world.storage.objects.retain(|url, _| !url.contains(deleted));
                (world.storage.meddler, world.freeze_after) = (meddler, Some(operations));
                world.wake_coordinator(0);
                world.run(3 * SECOND);
                let was_frozen = world.coordinators[0].is_frozen;
                world.freeze_after = None;
                world.add_coordinator();
                world.run(4 * TIMEOUT);
                let has_ended = may_have_ended && was_frozen && world.status().state == Done;
                match has_ended {
                    true => assert_done_and_changed_since(&mut world),
                    false => world.assert_job(Failed, 1, "written by another job or program"),
                }
                world.wake_coordinator(0);
                world.run(2 * TIMEOUT);
                let left = &WHOLE_OUTPUT[usize::from(!has_ended && !is_anothers)..];
                assert_eq!(world.storage.under(root), left, "{root}, {deleted}, after {operations}");
                assert_eq!(world.storage.objects[&format!("{root}/out/part-00001.tsv")], "jab");
                if !was_frozen {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_job_is_done_although_a_reader_has_put_a_checksum_beside_a_part_or_has_copied_a_part_back() {
    for output in ["s3://data/out", "/data/out"] {
        for (is_copied_back, is_taken_over) in [(false, false), (false, true), (true, false), (true, true)] {
            let (mut world, part) = (just_marked(output), format!("{output}/part-00001.tsv"));
            match is_copied_back {
                true => world.storage.sources.remove(&part).map(drop).unwrap(),
                false => _ = world.storage.objects.insert(format!("{part}.md5"), "sum".into()),
            }
            let files = world.storage.under(output);
            match is_taken_over {
                true => _ = world.add_coordinator(),
                false => world.wake_coordinator(0),
            }
            world.run(8 * TIMEOUT);
            assert_eq!(world.storage.under(output), files);
            world.assert_job(Done, 1, "");
        }
    }
}

#[test]
fn a_job_keeps_its_answer_although_a_reader_has_added_a_file_whose_name_only_begins_like_a_parts() {
    for output in ["s3://data/out", "/data/out"] {
        let mut world = just_marked(output);
        world.storage.objects.insert(format!("{output}/partitions.json"), "{}".into());
        let files = world.storage.under(output);
        world.add_coordinator();
        world.run(8 * TIMEOUT);
        assert_eq!(world.storage.under(output), files);
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_further_part_under_the_marker_fails_the_job_unless_it_is_a_readers_copy_and_no_part_is_removed() {
    for (name, state) in [("part-00001.done", Done), ("part-00002.md5", Done), ("part-00002.tsv", Failed)] {
        let mut world = just_marked("s3://data/out");
        world.storage.objects.insert(format!("s3://data/out/{name}"), "job".into());
        let mut files = world.storage.under("s3://data/out");
        files.retain(|name| state == Done || name != "_SUCCESS");
        world.wake_coordinator(0);
        world.run(8 * TIMEOUT);
        assert_eq!((world.status().state, world.storage.under("s3://data/out")), (state, files));
    }
}

pub fn keep_no_labels(_: &str, call: &StoreCall) -> Option<Outcome> {
    matches!(call, StoreCall::Label).then(|| Ok(Answer::Bytes("".into())))
}

#[test]
fn another_programs_marker_makes_a_verified_job_done_only_over_its_own_parts_and_is_left_alone() {
    for (output, is_replaced) in
        ["s3://data/out", "/data/out"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = verified(output);
        world.storage.objects.insert(format!("{output}/_SUCCESS"), "".into());
        if is_replaced {
            world.storage.sources.remove(&format!("{output}/part-00001.tsv"));
            world.storage.objects.insert(format!("{output}/part-00001.tsv"), "jab".into());
        }
        world.storage.meddler = None;
        world.run(12 * SECOND);
        match is_replaced {
            true => world.assert_job(Failed, 1, "written by another job or program"),
            false => {
                assert_eq!(
                    world.ask(Request::CheckOutput(id("job").into())),
                    Reply::Checked(Finding::Unchanged)
                )
            }
        }
        assert_eq!(world.storage.under(&output.replace("/out", "")), WHOLE_OUTPUT);
    }
}

/// Returns a job whose parts are verified, and whose marker is held back until the meddler is removed.
pub fn verified(output: &str) -> World {
    let mut world = committed_to(output);
    world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
    world.run(3 * SECOND);
    assert_eq!(world.storage.under(output).len(), 2);
    world
}

#[test]
fn a_verified_job_cannot_be_cancelled_and_fails_only_once_it_has_seen_that_it_has_no_marker() {
    for has_marker in [false, true] {
        let mut world = verified("/data/out");
        // Only a job with workers of its own gives up by itself.
        world.add_worker_with(|config| config.only_job = Some(id("job")));
        if has_marker {
            // A try has taken effect although its reply was lost.
            world.storage.objects.insert("/data/out/_SUCCESS".into(), "".into());
            world.storage.sources.insert("/data/out/_SUCCESS".into(), staged(&world, "success-"));
        }
        world.storage.meddler =
            Some(|url, _| url.starts_with("/data").then(|| Err(Error::Refused("denied".into()))));
        world.run(2 * LONG_TIME);
        world.assert_job(Paused, 1, "denied");
        assert_refused(world.ask(Request::Cancel(id("job").into())), "committed");
        world.storage.meddler =
            Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Refused("denied".into()))));
        world.run(10 * SECOND);
        assert_eq!(world.status().state, if has_marker { Done } else { Failed });
        assert_eq!(world.storage.objects.contains_key("/data/out/_SUCCESS"), has_marker);
    }
}

#[test]
fn a_marker_that_a_zombie_has_on_its_way_comes_before_the_job_gives_it_up_or_never() {
    let mut states = Vec::new();
    for operations in 0.. {
        let mut world = verified("/data/out");
        let (path, call) =
            (staged(&world, "success-")[6..].into(), StoreCall::Publish { to: "out/_SUCCESS".into() });
        world.storage.objects.insert("/data/out/notes".into(), "mine".into());
        world.freeze_after = Some(operations);
        world.run(3 * SECOND);
        let was_frozen = world.coordinators[0].is_frozen;
        (world.storage.meddler, world.freeze_after) = (None, None);
        let copy = Operation::Store { place: "/data".into(), path, call };
        let has_landed = world.storage.perform(copy).is_ok();
        world.wake_coordinator(0);
        world.run(3 * TIMEOUT);
        assert_eq!(world.status().state, if has_landed { Done } else { Failed }, "after {operations}");
        assert_eq!(world.storage.objects.contains_key("/data/out/_SUCCESS"), has_landed);
        states.push(world.status().state);
        if !was_frozen {
            return assert!(states.contains(&Done) && states.contains(&Failed), "{states:?}");
        }
    }
}

#[test]
fn a_part_that_is_misread_once_or_differently_each_time_is_not_taken_for_damaged() {
    static MISREADS: AtomicU64 = AtomicU64::new(0);
    for misreads in [1, 40] {
        let mut world = World::running(2, spec("out", 2));
        MISREADS.store(misreads, Relaxed);
        world.storage.meddler = Some(|url, call| {
            let is_read = *call == StoreCall::Checksum && url.ends_with("part-00001.tsv");
            let left = is_read.then(|| MISREADS.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)))?;
            left.ok().map(|left| Ok(Answer::Checksum(left)))
        });
        world.finish();
        world.run(30 * SECOND);
        assert_eq!(MISREADS.load(Relaxed), 0);
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_part_that_is_altered_at_any_point_before_the_markers_copy_is_written_again() {
    for operations in 0.. {
        let mut world = committed();
        (world.storage.meddler, world.freeze_after) = (None, Some(operations));
        world.run(SECOND);
        let is_last = is_frozen_in_the_markers_copy(&world);
        for (_, content) in world.storage.objects.iter_mut().filter(|(url, _)| url.contains("part-00001")) {
            *content = "jab".into();
        }
        world.freeze_after = None;
        world.wake_coordinator(0);
        world.run(8 * SECOND);
        if is_last {
            assert!(operations > 3);
            assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
            return world.assert_job(Failed, 1, "written by another job or program");
        }
        assert_eq!(world.storage.under("/data/out"), [""; 0], "after {operations} operations");
        world.finish();
        assert_eq!(world.status().state, Done);
        assert_eq!(world.storage.objects["/data/out/part-00001.tsv"], "job");
    }
}

#[test]
fn no_claim_gets_into_the_bare_mount_point_whenever_its_disk_is_remounted() {
    for remounts in blinks(60) {
        let mut world = World::with_workers(2);
        world.storage.remounts = remounts.clone().into();
        world.send(0, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
        world.run(2 * SECOND);
        world.assert_job(Running, 1, "");
        assert_eq!(world.storage.strays, [""; 0], "a new job, after {} operations", remounts.len());

        let mut world = committed();
        world.storage.delete_under("/data");
        (world.storage.meddler, world.storage.remounts) = (None, remounts.clone().into());
        world.run(5 * SECOND);
        world.storage.remounts.clear();
        assert_eq!(world.storage.strays, [""; 0], "a retraction, after {} operations", remounts.len());
        assert_written_again(&mut world);
    }
}

#[test]
fn a_job_outlasts_an_unmounted_disk_whose_bare_point_may_not_be_entered() {
    let lock_the_point: Meddler =
        |url, _| url.starts_with("/data").then(|| Err(Error::Refused("denied".into())));
    let mut world = committed();
    (world.storage.meddler, world.storage.is_unmounted) = (Some(lock_the_point), true);
    world.run(LONG_TIME);
    (world.storage.meddler, world.storage.is_unmounted) = (None, false);
    world.run(30 * SECOND);
    world.assert_job(Done, 1, "");

    let mut world = World::with_workers(0);
    world.submit("job", spec("out", 2));
    world.kill_coordinator(0);
    (0..2).for_each(|_| world.add_worker());
    (world.storage.meddler, world.storage.is_unmounted) = (Some(lock_the_point), true);
    world.add_coordinator();
    world.run(30 * SECOND);
    world.assert_job(Queued, 1, "mount its disk again");
    (world.storage.meddler, world.storage.is_unmounted) = (None, false);
    world.run(30 * SECOND);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_job_waits_for_ever_on_a_machine_that_lacks_its_token_and_writes_nothing_there() {
    type Beginning = fn() -> World;
    let running: Beginning = || World::running(2, spec("out", 2));
    let published: Beginning = || just_published("/data/out", "part-00001.tsv");
    let marker_is_tried: Beginning = || verified("/data/out");
    for (nth, begin) in [marker_is_tried, running, committed, half_published, published].iter().enumerate() {
        let mut world = begin();
        // The folder above the output is deleted, which looks the same as a disk that is not mounted.
        world.storage.tokens.clear();
        world.storage.meddler = None;
        (0..2).for_each(|worker| world.write_part(worker));
        world.storage.delete_under("/data");
        world.wake_coordinator(0);
        world.run(LONG_TIME);
        world.assert_job(Paused, 1, "is not the folder that the job was submitted with");
        assert_eq!(world.storage.under("/data"), [""; 0]);
        world.make_missing_token();
        world.run(8 * SECOND);
        match nth {
            0 => {
                world.run(20 * SECOND);
                world.assert_job(Failed, 1, "a reader may have seen _SUCCESS")
            }
            _ => assert_written_again(&mut world),
        }
        assert!(world.storage.tokens.is_empty());
    }
}

#[test]
fn a_job_that_loses_its_staging_folder_while_it_tries_that_out_names_the_missing_disk_or_claims_again() {
    let rehearsing = || {
        let mut world = World::with_workers(2);
        world.storage.meddler =
            Some(|url, _| url.contains("/trial-").then(|| Err(Error::Unavailable("it is gone".into()))));
        world.submit("job", spec("out", 2));
        world.run(SECOND);
        world.assert_job(Queued, 1, "it is gone");
        world
    };
    let mut world = rehearsing();
    world.storage.is_unmounted = true;
    world.run(30 * SECOND);
    world.assert_job(Queued, 1, "is not the folder that the job was submitted with");
    (world.storage.meddler, world.storage.is_unmounted) = (None, false);
    world.run(30 * SECOND);
    world.assert_job(Running, 1, "");

    let mut world = rehearsing();
    let claims = world.storage.under("/data");
    world.storage.delete_under("/data/.out.lockstep");
    assert_ne!(world.storage.under("/data"), claims);
    world.run(30 * SECOND);
    assert_eq!(world.storage.under("/data"), claims);
}

#[test]
fn a_job_whose_token_alone_is_deleted_goes_on_by_its_claim() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.tokens.clear();
    world.finish();
    world.assert_job(Done, 1, "");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
}

#[test]
fn a_job_whose_members_are_denied_behind_a_bare_point_waits_for_its_disk() {
    for is_unmounted in [true, false] {
        let mut world = World::running(2, spec("out", 2));
        world.storage.meddler =
            Some(|url, _| url.starts_with("/data").then(|| Err(Error::Refused("Permission denied".into()))));
        world.storage.is_unmounted = is_unmounted;
        for member in 0..2 {
            // A member that cannot open its staging folder takes that for an outage, whatever the error.
            world.executor(member).progress.phase = Phase::Writing;
            match is_unmounted {
                true => world.executor(member).progress.waiting_for = Some("Permission denied".into()),
                false => world
                    .complain(member, lockstep_protocol::FailureReason::Refused("Permission denied".into())),
            }
        }
        world.run(20 * SECOND);
        if is_unmounted {
            world.assert_job(Paused, 1, "mount its disk again");
            (world.storage.meddler, world.storage.is_unmounted) = (None, false);
            (0..2).for_each(|member| world.executor(member).progress.waiting_for = None);
            world.finish();
            world.run(20 * SECOND);
            world.assert_job(Done, 1, "");
        } else {
            world.storage.meddler = None;
            world.finish();
            world.run(20 * SECOND);
            world.assert_job(Done, 2, "");
        }
    }
}

#[test]
fn a_new_job_outlasts_a_disk_that_turns_read_only_for_a_moment_but_not_for_good() {
    fn refuse_if(is_refused: bool) -> Option<Outcome> {
        is_refused.then(|| {
            Err(Error::Refused(lockstep_protocol::StorageFault::ReadOnly.told_as("Read-only file system")))
        })
    }
    let meddlers: [fn(&str, &StoreCall) -> Option<Outcome>; 2] =
        [|url, _| refuse_if(url.contains("/input-")), |url, _| refuse_if(url.contains("/trial-"))];
    for meddler in meddlers {
        for (seconds, state, reason) in [(5, Running, ""), (15, Failed, "Read-only file system")] {
            let mut world = World::with_workers(2);
            world.storage.meddler = Some(meddler);
            world.send_submission("job", spec("out", 2));
            world.run(seconds * SECOND);
            world.storage.meddler = None;
            world.run(5 * SECOND);
            world.assert_job(state, 1, reason);
        }
    }
}

#[test]
fn a_claim_that_a_full_disk_holds_up_is_not_made_in_the_bare_mount_point() {
    for operations in 0..12 {
        let mut world = World::with_workers(2);
        world.storage.meddler =
            Some(|url, call| hold_if(url.starts_with("/data") && matches!(call, StoreCall::Put(_))));
        world.submit("job", spec("out", 2));
        // The disk goes just before this operation of the coordinator's.
        world.freeze_after = Some(operations);
        world.run(2 * SECOND);
        (world.storage.meddler, world.storage.is_unmounted, world.freeze_after) = (None, true, None);
        world.wake_coordinator(0);
        world.run(3 * TIMEOUT);
        world.assert_job(Queued, 1, "mount its disk again");
        assert_eq!(world.storage.under("/data"), [""; 0], "after {operations} operations");
        world.storage.is_unmounted = false;
        world.run(2 * TIMEOUT);
        world.finish();
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_job_that_is_submitted_while_its_mount_is_dead_or_hangs_is_not_done_in_the_bare_mount_point() {
    for hanging_prefix in [None, Some("/data")] {
        let mut world = World::with_workers(2);
        (world.storage.is_mount_dead, world.hanging_prefix) = (true, hanging_prefix);
        world.send(0, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
        world.run(3 * SECOND);
        (world.storage.is_mount_dead, world.storage.is_unmounted) = (false, true);
        world.answer_late();
        world.run(3 * TIMEOUT);
        world.assert_job(Queued, 1, "mount its disk again");
        assert_eq!(world.storage.under("/data"), [""; 0]);
        world.storage.is_unmounted = false;
        world.run(2 * TIMEOUT);
        world.finish();
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_job_that_has_lost_its_claim_outlasts_a_disk_that_is_read_only_for_a_while() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.delete_under("/data");
    world.read_only_mounts.push(0);
    world.write_part(0);
    world.run(60 * SECOND);
    world.read_only_mounts.clear();
    world.run(5 * SECOND);
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn an_output_that_takes_no_links_or_no_deletions_is_refused_before_the_job_starts() {
    let mut world = World::with_workers(1);
    world.storage.meddler = Some(|url, call| {
        let is_deletion = matches!(call, StoreCall::Delete | StoreCall::DeleteFolder);
        let is_denied = is_copy_to(url, call, "/.links.") || (is_deletion && url.contains("/.deletions."));
        is_denied.then(|| Err(Error::Refused("denied".into())))
    });
    for name in ["links", "deletions"] {
        world.submit(name, spec(name, 1));
        let status = world.status_of(name);
        assert_eq!((status.state, world.executors.len()), (Failed, 0));
        assert!(status.reason.unwrap().contains("cannot be published: denied"));
    }
}

#[test]
fn a_committed_job_whose_output_refuses_it_can_be_cancelled_and_otherwise_waits() {
    for cancels in [true, false] {
        let mut world = committed();
        assert_refused(world.ask(Request::Cancel(id("job").into())), "committed");
        world.storage.meddler =
            Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Refused("denied".into()))));
        world.run(60 * SECOND);
        world.assert_job(Paused, 1, "denied");
        if cancels {
            assert!(matches!(world.ask(Request::Cancel(id("job").into())), Reply::Job { .. }));
            world.assert_job(Cancelled, 1, "");
            assert_eq!(world.storage.under("/data"), [""; 0]);
        } else {
            world.run(LONG_TIME);
            world.assert_job(Paused, 1, "denied");
            world.storage.meddler = None;
            world.run(60 * SECOND);
            world.assert_job(Done, 1, "");
        }
    }
}

#[test]
fn a_jobs_age_includes_the_time_for_which_its_cleaning_up_is_held() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| {
        (*call == StoreCall::DeleteFolder && url.starts_with("/data"))
            .then(|| Err(Error::Unavailable("held".into())))
    });
    world.finish();
    world.run(20 * SECOND);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 1, "");
    assert!(world.status().seconds.total > 20.0, "{:?}", world.status().seconds);
}

/// Returns a job that was committed 30 s before a takeover, in a store that does not say when its log was written.
fn inherited_without_dates() -> World {
    let mut world = committed();
    world.run(30 * SECOND);
    world.storage.age_by(30 * SECOND);
    world.kill_coordinator(0);
    world.storage.meddler = Some(|url, call| {
        (*call == StoreCall::Head && url.starts_with("/store/log"))
            .then(|| Err(Error::Unavailable("held".into())))
    });
    world.add_coordinator();
    world
}

#[test]
fn a_job_that_ends_just_after_a_takeover_keeps_its_age_although_the_store_is_slow_to_date_it() {
    let mut world = inherited_without_dates();
    world.run(2 * SECOND);
    world.storage.meddler = None;
    world.run(TIMEOUT);
    world.assert_job(Done, 1, "");
    assert!((32.0..38.0).contains(&world.status().seconds.total), "{:?}", world.status().seconds);
}

#[test]
fn an_inherited_job_ends_although_the_store_never_dates_it() {
    let mut world = inherited_without_dates();
    world.run(21 * SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_published_job_is_done_even_if_its_staging_may_not_be_deleted() {
    let mut world = committed();
    world.storage.meddler = Some(|url, call| {
        (*call == StoreCall::DeleteFolder && url.starts_with("/data"))
            .then(|| Err(Error::Refused("denied".into())))
    });
    world.run(30 * SECOND);
    world.assert_job(Done, 1, "");
    assert!(world.storage.objects.keys().any(|url| url.contains("/claim-")), "the claim guards the staging");
}

#[test]
fn a_job_whose_claim_was_removed_adds_nothing_to_the_output_of_the_job_that_took_its_folder() {
    for operations in 0.. {
        let mut world = World::running(2, spec("out", 2));
        world.freeze_after = Some(operations);
        world.finish();
        if !world.storage.published.is_empty() {
            return assert!(operations > 5, "the first part came after {operations} operations");
        }
        world.storage.objects.retain(|url, _| !url.contains("/claim-"));
        add_other_cluster(&mut world);
        assert_eq!(world.submit("later", spec("out", 1)), Reply::Submitted);
        world.run(SECOND);
        let worker = *world.executors.keys().last().unwrap();
        world.write_part_as(worker, "part-00000.csv", "later".into());
        world.run(SECOND);
        assert_eq!(world.status_of("later").state, Done);
        world.wake_coordinator(0);
        world.run(2 * TIMEOUT);
        assert_eq!(world.storage.under("/data/out"), ["_SUCCESS", "part-00000.csv"], "after {operations}");
    }
}

#[test]
fn a_claim_that_names_a_forged_log_stands_and_harms_no_coordinator() {
    let mut world = World::running(2, spec("out", 2));
    world.finish();
    // The entry that ends the job becomes the first of another log.
    let log = world.storage.under("/store/log");
    let last = &world.storage.objects[&format!("/store/log/{}", log.last().unwrap())];
    let entries = lockstep_control::log::decode(log.len() as u64 - 1, last).unwrap();
    world
        .storage
        .objects
        .insert(format!("/forged/log/{}", log[0]), lockstep_control::log::encode(0, entries));
    let claim = r#"{"job": "job", "store": "/forged", "lasts_as_long_as": null}"#;
    world.storage.objects.insert("/data/.home.lockstep/claim-0000000000000001".into(), claim.into());
    assert_refused(world.submit("inner", spec("home/out", 2)), "is claimed as an output");
}

#[test]
fn a_job_whose_marker_is_refused_waits_and_after_a_quarter_of_an_hour_can_be_made_to_give_up() {
    let mut world = committed();
    world.storage.meddler =
        Some(|url, call| is_copy_to(url, call, "/out/_SUCCESS").then(|| Err(Error::refused("denied"))));
    world.run(60 * SECOND);
    assert_refused(world.ask(Request::Cancel(id("job").into())), "committed");
    world.run(LONG_TIME);
    world.assert_job(Paused, 1, "denied");
    world.send(0, Request::Cancel(id("job").into()));
    world.run(60 * SECOND);
    world.assert_job(Failed, 1, "denied");
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
}
