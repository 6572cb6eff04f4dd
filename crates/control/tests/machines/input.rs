//! A job reads the files that its submitter saw, and one machine's view of them fails no job.

use lockstep_protocol::InputFault::{Changed, Damaged, Missing};
use lockstep_protocol::JobState::{Done, Failed, Paused, Queued, Running};
use lockstep_protocol::{FailureReason, InputFault, PinnedInput, Reply, Request, SubmittedInput};
use lockstep_store::Object;

use crate::culprits::keep_complaining;
use crate::world::*;

const FILE: &str = "/edges/0";

fn unreadable(fault: InputFault, why: &str) -> FailureReason {
    FailureReason::Unreadable { url: FILE.into(), fault, why: why.into() }
}

fn vanished() -> FailureReason {
    unreadable(Missing, "it has vanished")
}

fn put_file_back(world: &mut World) {
    world.storage.objects.insert(FILE.into(), "1 2".into());
}

fn members(world: &mut World) -> Vec<String> {
    world.status().workers.into_iter().map(|it| it.name).collect()
}

fn submit(world: &mut World, input: SubmittedInput) {
    assert_eq!(
        world.ask(Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, input)),
        Reply::Submitted
    );
    world.run(2 * SECOND);
}

fn files(version: &str) -> Vec<Object> {
    vec![Object { path: FILE.into(), bytes: 3, version: version.into(), modified_unix_seconds: 0 }]
}

#[test]
fn a_listing_that_cannot_be_used_is_made_again_only_from_the_files_that_the_submitter_saw() {
    let other_build = "00000007-00000007".parse().unwrap();
    for (seen_by_coordinator, state) in [("new", Running), ("old", Failed)] {
        for listing in [None, Some("jobs/job/input-of-another-build".to_owned())] {
            let mut world = World::with_workers(2);
            world.storage.input_files = files(seen_by_coordinator);
            let files = lockstep_control::fingerprint_of(&files("new"));
            let pinned = PinnedInput { listing, build: other_build, files, ..PinnedInput::default() };
            submit(&mut world, SubmittedInput::Pinned(pinned.into()));
            world.assert_job(state, 1, if state == Failed { "the input has changed" } else { "" });
        }
    }
}

#[test]
fn a_job_whose_listing_is_another_builds_waits_for_files_that_are_away() {
    for (back_as, state, reason) in [("new", Running, ""), ("old", Failed, "the input has changed")] {
        let mut world = World::with_workers(2);
        let (build, listing) = ("00000007-00000007".parse().unwrap(), Some("jobs/job/input".into()));
        let pinned = PinnedInput {
            listing,
            build,
            files: lockstep_control::fingerprint_of(&files("new")),
            ..PinnedInput::default()
        };
        submit(&mut world, SubmittedInput::Pinned(pinned.into()));
        world.run(60 * SECOND);
        let status = world.status();
        assert!(
            status.state == Queued && format!("{status:?}").contains("only 0 of its 1 files"),
            "{status:?}"
        );
        world.storage.input_files = files(back_as);
        world.run(10 * SECOND);
        world.assert_job(state, 1, reason);
    }
}

#[test]
fn an_input_that_the_submitter_has_found_bad_fails_the_job_whatever_the_coordinator_has() {
    let mut world = World::with_workers(2);
    submit(&mut world, SubmittedInput::Bad("line 1 is no edge".into()));
    world.assert_job(Failed, 1, "line 1 is no edge");
}

#[test]
fn an_input_that_the_submitter_cannot_see_is_pinned_for_good_before_the_job_is_acknowledged() {
    let mut world = World::with_workers(0);
    let mut spec = spec("out", 2);
    spec.input.edges = "/edges".into();
    world.stale_mounts.push(0);
    let request =
        world.send(0, Request::Submit(id("job"), spec.into(), SUBMISSION, SubmittedInput::default()));
    world.run(3 * TIMEOUT);
    assert_eq!(world.reply(request), None);
    world.stale_mounts.clear();
    world.run(3 * TIMEOUT);
    assert_eq!(world.reply(request), Some(Reply::Submitted));
    assert_eq!(world.status().state, Queued);

    world.kill_coordinator(0);
    world.storage.hides_input_once = true;
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(4 * TIMEOUT);
    world.assert_job(Running, 1, "");
    assert!(world.storage.hides_input_once, "the input was listed again");
}

#[test]
fn a_remount_during_the_first_listing_fails_no_job() {
    for store_url in ["/store", "s3://store"] {
        let mut world = World::with_workers(0);
        world.kill_coordinator(0);
        world.add_coordinator_with(|config| config.store_url = store_url.into());
        (0..2).for_each(|_| _ = world.add_worker_with(|config| config.store_url = store_url.into()));
        world.run(2 * TIMEOUT);
        world.storage.hides_input_once = true;
        world.send_submission("job", spec("out", 2));
        world.run(2 * SECOND);
        assert!(!world.storage.hides_input_once);
        world.assert_job(Running, 1, "");
    }
}

#[test]
fn a_machine_that_alone_cannot_read_the_input_is_left_out_whether_or_not_the_coordinator_can() {
    for fault in [Missing, Changed, Damaged] {
        for coordinator_has_it in [true, false] {
            let mut world = World::on_machines(3, 6, spec("out", 4));
            if coordinator_has_it {
                put_file_back(&mut world);
            }
            keep_complaining(&mut world, &[0, 3], unreadable(fault, "it is amiss"), 15);
            world.assert_job(Running, 2, "");
            assert_eq!(members(&mut world).len(), 4);
            assert!(!members(&mut world).iter().any(|it| ["w00", "w03"].contains(&&**it)), "{fault:?}");
        }
    }
}

#[test]
fn a_changed_or_damaged_file_fails_the_job_once_a_second_site_sees_the_same() {
    for (machines, fault) in [(1, Changed), (1, Damaged), (4, Changed), (4, Damaged)] {
        for can_spare in [true, false] {
            let mut spec = spec("out", 4);
            spec.min_workers = Some(if can_spare { 2 } else { 4 });
            let mut world = World::on_machines(machines, 4, spec);
            world.complain(1, unreadable(fault, "it is amiss"));
            world.run(SECOND);
            world.assert_job(Running, 2, "");
            assert_ne!(members(&mut world)[1], "w01", "the same worker reads the file again");
            world.complain(0, unreadable(fault, "it is amiss"));
            world.run(SECOND);
            world.assert_job(Failed, 2, "it is amiss (on worker w00)");
        }
    }
}

#[test]
fn machines_that_each_have_their_own_old_copy_fail_no_job() {
    let mut world = World::on_machines(4, 4, spec("out", 4));
    for worker in [0, 1] {
        world.complain(worker, unreadable(Changed, &format!("it has version {worker}")));
        world.run(SECOND);
    }
    world.assert_job(Running, 3, "");
}

#[test]
fn the_only_worker_fails_the_job_for_a_changed_file_at_once_and_for_a_damaged_one_on_a_second_reading() {
    for (fault, attempts) in [(Changed, 1), (Damaged, 2)] {
        let mut world = World::running(1, spec("out", 1));
        keep_complaining(&mut world, &[0], unreadable(fault, "it is amiss"), 2);
        world.assert_job(Failed, attempts, "it is amiss");
    }
}

#[test]
fn an_input_that_vanishes_with_the_store_again_and_again_fails_no_job() {
    let mut world = World::running(2, spec("out", 2));
    for attempt in 2..8 {
        world.storage.objects.remove(FILE);
        world.storage.down_url = Some("/store");
        keep_complaining(&mut world, &[0, 1], vanished(), 3);
        put_file_back(&mut world);
        world.storage.down_url = None;
        world.run(2 * TIMEOUT);
        world.assert_job(Running, attempt, "");
    }
}

#[test]
fn an_input_whose_own_mount_vanishes_again_and_again_is_waited_for_by_any_leader() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(4);
    for outage in 0..7 {
        if outage == 2 {
            world.kill_coordinator(0);
            world.add_coordinator();
            world.run(3 * TIMEOUT);
        }
        world.storage.objects.remove(FILE);
        keep_complaining(&mut world, &[0, 1], vanished(), 200);
        let status = world.status();
        assert!(status.state == Paused && status.reason.unwrap().contains("it has vanished"));
        put_file_back(&mut world);
        world.run(SECOND);
        let status = world.status();
        assert_eq!((status.state, status.superstep, status.workers.len()), (Running, 4, 2));
        world.run(TIMEOUT);
    }
}

#[test]
fn a_missing_file_pauses_a_job_and_lets_younger_jobs_pass() {
    for coordinator_has_it in [true, false] {
        let mut world = World::running(4, spec("out", 2));
        if coordinator_has_it {
            put_file_back(&mut world);
        }
        keep_complaining(&mut world, &[0, 1, 2, 3], vanished(), 60);
        world.submit("younger", spec("other", 2));
        keep_complaining(&mut world, &[0, 1, 2, 3], vanished(), 13 * 60);
        assert_eq!([world.status().state, world.status_of("younger").state], [Paused, Running]);
        keep_complaining(&mut world, &[0, 1, 2, 3], vanished(), 3 * 60);
        let status = world.status();
        assert!(status.state == Paused && status.reason.unwrap().contains("it has vanished"));
    }
}

#[test]
fn a_change_that_the_coordinator_sees_before_the_commit_fails_the_job_only_if_its_members_confirm_it() {
    for (machines, see_listed_input, state) in [
        (1, vec![0, 1, 2], Done),
        (1, vec![], Failed),
        (3, vec![0, 1, 2], Done),
        (3, vec![1, 2], Done),
        (3, vec![2], Failed),
    ] {
        let mut world = World::on_machines(machines, 3, spec("out", 3));
        (world.storage.input_has_changed, world.see_listed_input) = (true, see_listed_input);
        world.finish();
        world.run(SECOND);
        world.assert_job(state, 1, if state == Failed { "the input changed" } else { "" });
    }
}

#[test]
fn members_vouch_for_an_input_that_the_only_coordinator_cannot_reach_before_the_commit() {
    for (has_changed, state) in [(false, Done), (true, Paused)] {
        let mut world = World::on_machines(3, 3, spec("out", 3));
        (world.storage.input_has_changed, world.stale_inputs) = (has_changed, vec![0]);
        world.finish();
        world.run(SECOND);
        assert_eq!(world.status().state, state);
    }
}

#[test]
fn members_that_regain_the_input_end_the_wait_of_a_coordinator_that_cannot_reach_it() {
    let mut world = World::on_machines(3, 3, spec("out", 3));
    (world.storage.input_has_changed, world.stale_inputs) = (true, vec![0]);
    world.finish();
    world.run(20 * TIMEOUT);
    assert_eq!(world.status().state, Paused);
    world.see_listed_input = vec![0, 1, 2];
    world.run(7 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn an_idle_machine_vouches_for_the_input_of_a_job_that_runs_on_one_other() {
    let mut world = World::on_machines(3, 3, spec("out", 1));
    let idle = (0..3).filter(|worker| !world.executors.contains_key(worker)).collect();
    (world.storage.input_has_changed, world.see_listed_input) = (true, idle);
    world.finish();
    world.run(SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_job_that_waits_for_a_missing_file_makes_room_for_an_urgent_one_at_once() {
    let mut world = World::running(2, spec("out", 2));
    keep_complaining(&mut world, &[0, 1], vanished(), 90);
    world.submit("urgent", lockstep_protocol::JobSpec { priority: 1, ..spec("other", 2) });
    world.run(TIMEOUT);
    assert_eq!([world.status().state, world.status_of("urgent").state], [Paused, Running]);
}

#[test]
fn a_list_of_input_files_on_a_bad_sector_holds_up_no_commit() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| {
        let error = lockstep_protocol::StorageFault::BadSector.told_as("input/output error");
        let is_read = *call == lockstep_control::io::StoreCall::Get && url.contains("/input-");
        is_read.then_some(Err(lockstep_store::Error::Unavailable(error)))
    });
    world.finish();
    world.run(90 * SECOND);
    world.assert_job(lockstep_protocol::JobState::Done, 1, "");
}

#[test]
fn a_job_that_cannot_tell_its_files_from_added_ones_is_held_and_holds_up_no_other() {
    let mut world = World::with_workers(4);
    world.storage.input_files = [files("touched"), files("added")].concat();
    let pinned =
        PinnedInput { files: lockstep_control::fingerprint_of(&files("new")), ..PinnedInput::default() };
    submit(&mut world, SubmittedInput::Pinned(pinned.into()));
    world.submit("later", spec("later", 2));
    world.run(60 * SECOND);
    world.assert_job(Paused, 1, "run `lockstep resume job`");
    assert_eq!(world.status_of("later").state, Running);
    world.send(0, Request::Resume(id("job").into()));
    world.run(10 * SECOND);
    world.assert_job(Running, 1, "");
}
