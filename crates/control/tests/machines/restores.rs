//! A store that is emptied, or put back to an earlier copy, while workers that knew it live on.

use lockstep_control::io::StoreCall;
use lockstep_control::ledger::Entry;
use lockstep_control::{log, sealed};
use lockstep_protocol::JobState::{Cancelled, Done, Failed, Paused, Queued, Running};
use lockstep_protocol::{
    Finding, JobSpec, JobStatus, LogEnd, Reply, Request, StoreId, SubmissionKey, Submitter,
};
use lockstep_store::{Error, Object};

use crate::output::{WHOLE_OUTPUT, just_marked};
use crate::world::*;

fn restart_coordinator(world: &mut World) {
    world.kill_coordinator(world.coordinators.len() - 1);
    world.add_coordinator();
    world.run(2 * SECOND);
}

#[test]
fn the_work_of_an_attempt_that_the_log_has_lost_counts_in_no_other_of_its_number() {
    // The new leader's term is then above, equal to or below the one that the workers have seen.
    for lost_terms in 0..3 {
        let mut world = World::running(4, spec("out", 3));
        let backup = world.storage.objects.clone();
        (0..lost_terms).for_each(|_| restart_coordinator(&mut world));
        world.kill_worker(2);
        world.run(2 * SECOND);
        world.assert_job(Running, 2, "");
        world.kill_coordinator(lost_terms);
        world.finish();
        world.kill_worker(3);
        world.storage.delete_under("/store");
        world.storage.objects.extend(backup);

        world.add_coordinator();
        world.run(4 * TIMEOUT);
        world.assert_job(Running, 2, "");
        assert_eq!(
            (world.member_names(), world.storage.under("/data/out").len()),
            (vec!["w0".into(), "w1".into()], 0)
        );
        world.finish();
        world.assert_job(Done, 2, "");
    }
}

#[test]
fn workers_drop_their_job_and_join_a_new_store_whatever_terms_they_have_seen() {
    for lost_terms in 0..3 {
        let mut world = World::running(2, spec("out", 2));
        (0..lost_terms).for_each(|_| restart_coordinator(&mut world));
        world.storage.objects.clear();
        restart_coordinator(&mut world);
        world.run(TIMEOUT);
        assert!(world.executors.is_empty());
        assert_eq!(world.submit("job", spec("next", 2)), Reply::Submitted);
        world.assert_job(Running, 1, "");
    }
}

#[test]
fn a_worker_that_has_slept_through_many_terms_of_one_log_keeps_its_executor() {
    let mut world = World::running(1, spec("out", 1));
    let executor = world.executor(0).id;
    world.workers[0].is_frozen = true;
    for last in 0..12 {
        world.kill_coordinator(last);
        world.add_coordinator();
        world.run(MOMENT / 4);
    }
    assert_eq!(world.coordinators[12].machine.ledger().term().0, 13);
    world.workers[0].is_frozen = false;
    world.run(2 * TIMEOUT);
    world.assert_job(Running, 1, "");
    assert_eq!(world.executor(0).id, executor);
}

#[test]
fn a_leader_confirms_nothing_once_its_store_has_gone_back() {
    for is_emptied in [false, true] {
        let mut world = World::with_workers(1);
        let backup = if is_emptied { Default::default() } else { world.storage.objects.clone() };
        world.submit("job", spec("out", 1));
        world.storage.objects = backup;
        let request = world
            .send(0, Request::Submit(id("next"), spec("next", 1).into(), SUBMISSION, Default::default()));
        world.run(SECOND);
        assert_eq!(world.reply(request), None);
        assert!(world.exits[&0].contains("is missing"), "{:?}", world.exits);
    }
}

#[test]
fn a_submission_leaves_no_entry_in_a_store_that_was_emptied_under_its_leader() {
    let mut world = World::with_workers(1);
    world.storage.objects.clear();
    world.send(0, Request::Submit(id("job"), spec("out", 1).into(), SUBMISSION, Default::default()));
    world.run(SECOND);
    assert!(world.exits.contains_key(&0) && world.storage.under("/store/log").is_empty());
}

/// Returns the status of a job that was done, once its log has gone back to each earlier length that still has the job.
fn statuses_after_losing_the_end(meanwhile: fn(&mut World)) -> Vec<(JobStatus, Reply)> {
    let done = || {
        let mut world = World::running(2, spec("out", 2));
        (0..2).for_each(|worker| world.executor(worker).progress.totals.vertices = 10);
        world.finish();
        world.assert_job(Done, 1, "");
        world
    };
    let length = done().storage.under("/store/log").len() as u64;
    let status_with = |kept| {
        let mut world = done();
        meanwhile(&mut world);
        let output = world.storage.under("/data/out");
        world.storage.delete_under("/store/coordinators");
        (kept..world.storage.under("/store/log").len() as u64)
            .for_each(|position| _ = world.storage.lose_entry(position));
        restart_coordinator(&mut world);
        world.run(4 * TIMEOUT);
        world.finish();
        world.run(4 * TIMEOUT);
        // Another job's output does not show this job that it is on the right disk.
        if !world.status().state.has_ended() {
            world.make_missing_token();
            world.run(8 * TIMEOUT);
        }
        assert_eq!(world.storage.under("/data/out"), output, "with {kept} entries");
        (world.status(), world.ask(Request::CheckOutput(id("job").into())))
    };
    (2..length).map(status_with).collect()
}

#[test]
fn a_log_that_has_lost_a_jobs_end_leaves_its_output_alone_and_does_not_advise_emptying_it() {
    for (status, _) in statuses_after_losing_the_end(|_| {}) {
        let reason = status.reason.unwrap_or_default().replace("unless it has _SUCCESS; if not, empty", "");
        assert!(
            status.state.has_ended() && !reason.contains("empty it") && !reason.contains("empty /"),
            "{reason}"
        );
    }
}

#[test]
fn a_job_stays_done_although_the_log_has_lost_its_end() {
    for (status, _) in statuses_after_losing_the_end(|_| {}) {
        assert_eq!((status.state, status.vertices), (Done, 10), "{:?}", status.reason);
    }
}

#[test]
fn a_job_whose_log_has_lost_its_end_is_not_done_by_another_jobs_output() {
    let replace = |world: &mut World| {
        world.storage.delete_under("/data/out");
        world.submit("bob", spec("out", 2));
        world.finish();
    };
    // The longest of these logs still says that the output was published.
    for (status, _) in statuses_after_losing_the_end(replace).into_iter().rev().skip(1) {
        assert!(status.state == Failed, "{status:?}");
    }
}

#[test]
fn a_job_whose_log_has_lost_its_end_stays_done_but_does_not_vouch_for_a_part_that_is_gone_or_has_changed() {
    let lose_part = |world: &mut World| drop(world.storage.objects.remove("/data/out/part-00001.tsv"));
    let alter = |world: &mut World| {
        drop(world.storage.objects.insert("/data/out/part-00001.tsv".into(), "JOB".into()))
    };
    for harm in [lose_part, alter] {
        for (nth, (status, finding)) in statuses_after_losing_the_end(harm).into_iter().rev().enumerate() {
            let is_reported = status.state == Done && matches!(finding, Reply::Checked(Finding::Changed(_)));
            assert!(is_reported, "{nth}: {status:?}");
        }
    }
}

#[test]
fn a_job_is_done_again_by_an_output_that_has_been_copied_back() {
    let mut world = restored_after_the_end(false);
    world.storage.sources.retain(|url, _| url.ends_with("_SUCCESS"));
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn the_claim_of_a_job_that_a_restore_has_forgotten_is_refused_with_advice_that_works() {
    let mut world = World::with_workers(2);
    let backup = world.storage.objects.clone();
    world.submit("job", spec("out", 2));
    world.kill_coordinator(0);
    world.storage.delete_under("/store");
    world.storage.objects.extend(backup);
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    let Reply::Refused(_, reason) = world.submit("job", spec("out", 2)) else {
        panic!("the claim was broken")
    };
    assert!(reason.contains("has no record of that job") && !reason.contains("cancel"), "{reason}");
    world.storage.delete_under(reason.split_once("remove ").unwrap().1);
    assert_eq!(world.submit("job", spec("out", 2)), Reply::Submitted);
    world.finish();
    world.assert_job(Done, 1, "");
}

/// Returns a job that was done, and a store that has gone back to when it was queued or running. No coordinator runs.
fn restored_after_the_end(was_running: bool) -> World {
    let mut world = World::with_workers(0);
    world.storage.input_files =
        vec![Object { path: "edges".into(), bytes: 4, version: "first".into(), modified_unix_seconds: 0 }];
    world.submit("job", spec("out", 2));
    let queued = world.storage.objects.clone();
    (0..2).for_each(|_| world.add_worker());
    world.run(2 * SECOND);
    let backup = if was_running { world.storage.objects.clone() } else { queued };
    world.finish();
    world.assert_job(Done, 1, "");
    world.kill_coordinator(0);
    world.storage.delete_under("/store");
    world.storage.objects.extend(backup.into_iter().filter(|(url, _)| url.starts_with("/store")));
    world
}

/// Returns a job that has published one of its two parts, and a store that has gone back to when it was queued or running.
/// No coordinator runs.
fn restored_during_the_publication(was_running: bool) -> World {
    let mut world = World::with_workers(0);
    let queued = backup_before_the_pin(&mut world);
    (0..2).for_each(|_| world.add_worker());
    world.run(2 * SECOND);
    let backup = if was_running { world.storage.objects.clone() } else { queued };
    world.storage.meddler = Some(|_, call| {
        matches!(call, StoreCall::Publish { to } if to.ends_with("out/part-00001.tsv"))
            .then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.finish();
    world.kill_coordinator(0);
    world.storage.meddler = None;
    assert_eq!(world.storage.under("/data/out").len(), 1);
    world.storage.delete_under("/store");
    world.storage.objects.extend(backup.into_iter().filter(|(url, _)| url.starts_with("/store")));
    world
}

/// The new parts are staged beside the old ones, and differ from them.
fn resume_to_the_end(world: &mut World) -> JobStatus {
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    for (worker, rank) in Vec::from_iter(world.executors.iter().map(|(worker, it)| (*worker, it.rank.0))) {
        world.write_part_as(worker, &format!("anew/part-{rank:05}.tsv"), "anew".into());
    }
    world.run(4 * TIMEOUT);
    world.status()
}

#[test]
fn a_job_is_done_although_the_log_has_lost_a_commit_that_was_partly_published() {
    for was_running in [true, false] {
        let mut world = restored_during_the_publication(was_running);
        let status = resume_to_the_end(&mut world);
        assert_eq!(status.state, Done, "{:?}", status.reason);
        assert_eq!((world.storage.under("/data/out").len(), world.storage.under("/data").len()), (3, 3));
        assert_eq!(world.storage.objects["/data/out/part-00001.tsv"], "job");
    }
}

#[test]
fn a_lost_commit_that_has_also_lost_a_part_is_retracted_and_written_again() {
    let mut world = restored_during_the_publication(false);
    world.storage.objects.retain(|url, _| !url.ends_with("/part-00001.tsv"));
    assert!(!resume_to_the_end(&mut world).state.has_ended());
    assert_eq!(world.storage.under("/data/out"), [""; 0]);
    world.finish();
    assert_eq!((world.status().state, world.storage.under("/data/out").len()), (Done, 3));

    // These members have still finished, so the commit is taken up and retracted before they write again.
    let mut world = restored_during_the_publication(true);
    world.storage.objects.retain(|url, _| !url.ends_with("/part-00001.tsv"));
    assert_eq!(resume_to_the_end(&mut world).state, Done);
    (0..2).for_each(|it| assert_eq!(world.storage.objects[&format!("/data/out/part-0000{it}.tsv")], "anew"));
}

#[test]
fn a_lost_commit_is_not_taken_up_beside_a_strangers_file_or_for_another_input() {
    let add = |world: &mut World| drop(world.storage.objects.insert("/data/out/notes".into(), "mine".into()));
    let replace = |world: &mut World| {
        world.storage.sources.clear();
        world.storage.objects.insert("/data/out/part-00000.tsv".into(), "bob".into());
    };
    let change_input = |world: &mut World| {
        let file = Object { path: "edges".into(), bytes: 4, version: "new".into(), modified_unix_seconds: 0 };
        world.storage.input_files = vec![file];
    };
    let cases: [(fn(&mut World), _); 4] = [(add, true), (add, false), (replace, true), (change_input, false)];
    for (meddle, was_running) in cases {
        let mut world = restored_during_the_publication(was_running);
        meddle(&mut world);
        let before = world.storage.under("/data/out");
        let status = resume_to_the_end(&mut world);
        assert!(
            status.state == Failed && status.reason.as_ref().unwrap().contains("is not empty"),
            "{status:?}"
        );
        assert_eq!(world.storage.under("/data/out"), before);
    }
}

#[test]
fn a_job_whose_commit_is_lost_is_done_if_its_unfinished_output_is_emptied_first() {
    let mut world = restored_during_the_publication(true);
    world.storage.delete_under("/data/out");
    assert_eq!(resume_to_the_end(&mut world).state, Done);
    assert_eq!(world.storage.under("/data/out").len(), 3);
}

/// Starts a coordinator without the output's disk, and mounts that once `meanwhile` has returned.
fn mount_late(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    let disk =
        Vec::from_iter(world.storage.objects.clone().into_iter().filter(|it| it.0.starts_with("/data")));
    world.storage.delete_under("/data");
    world.storage.is_unmounted = true;
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    meanwhile(world);
    world.storage.delete_under("/data");
    world.storage.objects.extend(disk);
    world.storage.is_unmounted = false;
}

#[test]
fn a_restored_job_is_done_again_although_its_output_is_mounted_late() {
    for (was_running, state) in [(true, Running), (false, Queued)] {
        let mut world = restored_after_the_end(was_running);
        mount_late(&mut world, |world| world.assert_job(state, 1 + u32::from(was_running), ""));
        world.finish();
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().state, Done, "{:?}", world.status().reason);
    }
}

#[test]
fn a_restored_job_that_would_fail_waits_for_the_disk_that_may_have_its_receipt() {
    let fail = |world: &mut World| {
        world.storage.input_has_changed = true;
        world.finish();
        world.run(60 * SECOND);
        world.assert_job(Paused, 2, "mount its disk again");
    };
    let mut world = restored_after_the_end(true);
    mount_late(&mut world, fail);
    world.run(4 * TIMEOUT);
    world.assert_job(Done, 2, "");

    let mut world = restored_after_the_end(true);
    mount_late(&mut world, |world| {
        fail(world);
        world.run(16 * 60 * SECOND);
        world.assert_job(Failed, 2, "the input changed");
    });
}

#[test]
fn a_restored_job_that_had_finished_is_not_cancelled_while_its_disk_is_away_for_a_moment() {
    let mut world = restored_after_the_end(false);
    mount_late(&mut world, |world| {
        world.send(1, Request::Cancel(id("job").into()));
        world.run(30 * SECOND);
    });
    world.run(TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_restored_job_that_had_finished_keeps_its_output_if_it_is_cancelled_while_its_disk_is_away_for_long() {
    let mut world = restored_after_the_end(false);
    mount_late(&mut world, |world| {
        world.send(1, Request::Cancel(id("job").into()));
        world.run(120 * SECOND);
    });
    world.run(4 * TIMEOUT);
    assert_eq!(world.status().state, Cancelled);
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
}

#[test]
fn a_store_that_knows_it_is_restored_never_calls_a_finished_job_cancelled_or_failed() {
    for (was_running, is_cancelled) in [(false, true), (true, true), (true, false)] {
        let mut world = restored_after_the_end(was_running);
        log_alone(&mut world, "/store", Entry::Restored { dates: Default::default() });
        mount_late(&mut world, |world| {
            is_cancelled.then(|| world.send(1, Request::Cancel(id("job").into())));
            world.storage.input_has_changed = !is_cancelled;
            world.finish();
            world.run(if is_cancelled { 120 } else { 16 * 60 } * SECOND);
            assert!(!world.status().state.has_ended());
        });
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().state, Done);
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
    }
}

#[test]
fn a_store_that_knows_it_is_restored_outlasts_a_refusal_of_a_finished_jobs_output() {
    let mut world = restored_after_the_end(false);
    log_alone(&mut world, "/store", Entry::Restored { dates: Default::default() });
    world.storage.meddler =
        Some(|url, _| url.starts_with("/data").then(|| Err(Error::refused("access denied"))));
    world.add_coordinator();
    world.run(120 * SECOND);
    assert!(!world.status().state.has_ended());
    world.storage.meddler = None;
    world.run(4 * TIMEOUT);
    assert_eq!(world.status().state, Done);
}

#[test]
fn an_adopted_backup_does_not_cancel_a_held_job_while_its_output_is_out_of_sight() {
    let mut world = restored_after_the_end(true);
    log_adoption(&mut world, "/store");
    log_alone(&mut world, "/store", Entry::Restored { dates: Default::default() });
    let cancel = |world: &mut World| {
        let request = world.send(1, Request::Cancel(id("job").into()));
        world.run(2 * TIMEOUT);
        world.reply(request).expect("it is answered")
    };
    mount_late(&mut world, |world| assert_refused(cancel(world), "may have finished"));
    assert_refused(cancel(&mut world), "committed");
    assert_eq!(
        (world.status().state, world.storage.under("/data")),
        (Done, WHOLE_OUTPUT.map(String::from).to_vec())
    );
}

#[test]
fn a_restored_job_whose_output_is_gone_for_good_is_cancelled_once_its_user_vouches_for_the_folder() {
    let mut world = restored_after_the_end(false);
    log_alone(&mut world, "/store", Entry::Restored { dates: Default::default() });
    world.storage.delete_under("/data");
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    world.send(1, Request::Cancel(id("job").into()));
    world.run(120 * SECOND);
    world.make_missing_token();
    world.run(4 * TIMEOUT);
    assert_eq!(world.status().state, Cancelled);
}

#[test]
fn a_standby_does_not_prolong_the_wait_of_a_failure_for_the_outputs_disk() {
    let mut world = restored_after_the_end(true);
    mount_late(&mut world, |world| {
        world.add_coordinator();
        world.storage.input_has_changed = true;
        world.finish();
        world.run(14 * 60 * SECOND);
        let waiting = world.status();
        world.run(2 * 60 * SECOND);
        assert_eq!((waiting.state, world.status().state), (Paused, Failed));
        assert!(waiting.reason.unwrap().contains("the input changed"));
    });
}

#[test]
fn a_restored_job_is_done_again_although_its_receipt_is_refused_for_a_moment() {
    let mut world = restored_after_the_end(false);
    world.storage.meddler =
        Some(|_, call| (*call == StoreCall::Label).then(|| Err(Error::Refused("no".into()))));
    world.add_coordinator();
    world.run(TIMEOUT);
    world.storage.meddler = None;
    world.run(4 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_job_that_is_done_again_knows_which_input_it_has_read() {
    for was_running in [true, false] {
        let mut world = restored_after_the_end(was_running);
        world.storage.input_files[0].version = "second".into();
        world.add_coordinator();
        world.run(4 * TIMEOUT);
        // The next leader has only the log to go by.
        restart_coordinator(&mut world);
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().state, Done);
        world.storage.input_files[0].version = "first".into();
        let read = Some(lockstep_control::fingerprint_of(&world.storage.input_files));
        let submitter = Submitter { key: SubmissionKey(2), ..SUBMISSION };
        let again =
            world.ask(Request::Submit(id("job"), spec("out", 2).into(), submitter, Default::default()));
        assert!(matches!(again, Reply::SubmittedBefore(_, files) if files == read), "{again:?}");
    }
}

#[test]
fn a_new_leader_does_not_claim_a_queued_jobs_output_in_a_bare_mount_point() {
    for is_gone_for_good in [false, true] {
        let mut world = World::with_workers(0);
        world.submit("job", spec(if is_gone_for_good { "out" } else { "unmade/out" }, 2));
        world.kill_coordinator(0);
        (0..2).for_each(|_| world.add_worker());
        mount_late(&mut world, |world| {
            world.assert_job(Queued, 1, "mount its disk again");
            assert_eq!(world.storage.under("/data"), [""; 0]);
            if is_gone_for_good {
                // A new and empty disk takes its place.
                world.storage.tokens.clear();
                world.storage.is_unmounted = false;
                world.run(4 * TIMEOUT);
                assert_eq!(world.storage.under("/data"), [""; 0]);
                world.make_missing_token();
                world.run(4 * TIMEOUT);
                world.assert_job(Running, 1, "");
                world.finish();
                world.assert_job(Done, 1, "");
            }
        });
        if !is_gone_for_good {
            world.run(4 * TIMEOUT);
            world.finish();
            world.assert_job(Done, 1, "");
        }
    }
}

#[test]
fn workers_that_are_given_a_copy_of_the_store_go_over_to_the_copys_own_coordinator() {
    let mut world = World::with_workers(0);
    let copy =
        world.storage.objects.clone().into_iter().map(|(url, it)| (url.replace("/store", "/backup"), it));
    world.storage.objects.extend(copy);
    world.add_worker_with(|config| config.store_url = "/backup".into());
    world.add_worker();
    // The live log grows, so the copy's leader is no successor of the live one.
    world.submit("job", spec("out", 2));
    world.run(2 * TIMEOUT);
    let drill = world.add_coordinator_with(|config| config.store_url = "/backup".into());
    world.run(4 * TIMEOUT);
    for (coordinator, name) in [(0, "w1"), (drill, "w0")] {
        let request = world.send(coordinator, Request::Cluster);
        let Some(Reply::Cluster { status, .. }) = world.reply(request) else { panic!("it does not lead") };
        assert_eq!(Vec::from_iter(status.workers.iter().map(|it| &it.name)), [name]);
    }
}

/// Has a cluster on a copy of the store finish a job that has no workers, does `meanwhile`, and lets the live job go on.
fn finish_after_a_drill(mut world: World, meanwhile: impl FnOnce(&mut World)) -> JobStatus {
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.run(2 * TIMEOUT);
    let store = world.storage.objects.clone().into_iter().filter(|(url, _)| url.starts_with("/store"));
    world.storage.objects.extend(store.map(|(url, it)| (url.replace("/store", "/backup"), it)));
    let drill = world.add_coordinator_with(|config| config.store_url = "/backup".into());
    (0..2).for_each(|_| _ = world.add_worker_with(|config| config.store_url = "/backup".into()));
    world.run(8 * TIMEOUT);
    world.finish();
    assert_eq!((world.status().state, world.storage.under("/data/out").len()), (Done, 3));
    world.kill_coordinator(drill);
    (2..4).for_each(|worker| world.kill_worker(worker));
    meanwhile(&mut world);

    (0..2).for_each(|_| world.add_worker());
    world.run(4 * TIMEOUT);
    world.finish();
    world.run(4 * TIMEOUT);
    assert_eq!(world.storage.under("/data").len(), 3);
    world.status()
}

#[test]
fn a_job_is_done_although_a_cluster_on_a_copy_of_the_store_has_finished_its_output() {
    let status = finish_after_a_drill(World::running(2, spec("out", 2)), |_| {});
    assert_eq!(status.state, Done, "{:?}", status.reason);
}

#[test]
fn a_job_is_not_done_by_the_output_of_a_copy_whose_part_has_been_replaced() {
    let status = finish_after_a_drill(World::running(2, spec("out", 2)), |world| {
        world.storage.objects.insert("/data/out/part-00001.tsv".into(), "jab".into()).unwrap();
    });
    assert!(status.reason.is_some_and(|it| it.contains("holds a finished result")));
}

#[test]
fn a_job_is_not_done_by_the_output_of_a_copy_that_has_read_another_input() {
    let mut world = World::with_workers(0);
    let backup = backup_before_the_pin(&mut world);
    let file = Object { path: "edges".into(), bytes: 1, version: "drill".into(), modified_unix_seconds: 0 };
    world.storage.input_files.push(file);
    let store = backup.into_iter().filter(|(url, _)| url.starts_with("/store/log"));
    world.storage.objects.extend(store.map(|(url, it)| (url.replace("/store", "/backup"), it)));
    let drill = world.add_coordinator_with(|config| config.store_url = "/backup".into());
    (0..2).for_each(|_| _ = world.add_worker_with(|config| config.store_url = "/backup".into()));
    world.run(8 * TIMEOUT);
    world.finish();
    assert_eq!(world.storage.under("/data/out").len(), 3);
    world.kill_coordinator(drill);
    (0..2).for_each(|worker| world.kill_worker(worker));

    world.storage.input_files.clear();
    (0..2).for_each(|_| world.add_worker());
    world.run(4 * TIMEOUT);
    world.finish();
    world.run(4 * TIMEOUT);
    world.assert_job(Failed, 1, "holds a finished result");
}

fn log_adoption(world: &mut World, store: &str) {
    log_alone(world, store, Entry::Adopted { store: StoreId(1), url: store.into() });
}

/// Adds an entry to the log of a store that has no coordinator.
pub fn log_alone(world: &mut World, store: &str, entry: Entry) {
    let length = world.storage.under(&format!("{store}/log")).len() as u64;
    let url = |position| format!("{store}/{}", log::path(position));
    let end = LogEnd { length, checksum: sealed::checksum_of(&world.storage.objects[&url(length - 1)]) };
    world.storage.objects.insert(url(length), log::encode_after(end, vec![entry]));
}

/// Starts a cluster of two workers on an adopted copy of the store's log, and returns its coordinator.
fn start_a_drill(world: &mut World) -> usize {
    start_a_copy(world, 2)
}

fn start_a_copy(world: &mut World, workers: usize) -> usize {
    let log = world.storage.objects.clone().into_iter().filter(|(url, _)| url.starts_with("/store/log"));
    world.storage.objects.extend(log.map(|(url, it)| (url.replace("/store", "/backup"), it)));
    log_adoption(world, "/backup");
    let drill = world.add_coordinator_with(|config| config.store_url = "/backup".into());
    (0..workers).for_each(|_| _ = world.add_worker_with(|config| config.store_url = "/backup".into()));
    world.run(8 * TIMEOUT);
    drill
}

/// Ends the drill, and has the live job go on with new workers.
#[track_caller]
fn assert_done_after_the_drill(mut world: World, drill: usize) {
    world.kill_coordinator(drill);
    (0..2).for_each(|worker| world.kill_worker(worker));
    (0..2).for_each(|_| world.add_worker());
    world.run(8 * TIMEOUT);
    world.finish();
    world.run(4 * TIMEOUT);
    let status = world.status();
    assert_eq!(status.state, Done, "{:?}", status.reason);
}

#[test]
fn a_cluster_on_a_copy_leaves_alone_an_output_that_the_live_job_has_yet_to_claim() {
    let mut world = World::with_workers(0);
    world.storage.meddler =
        Some(|url, _| url.contains("/claim-").then(|| Err(Error::Unavailable("the claim is held".into()))));
    world.submit("job", spec("out", 2));
    (world.storage.meddler, world.stale_mounts) = (None, vec![0]);
    let drill = start_a_drill(&mut world);
    world.finish();
    assert!(world.storage.under("/data").is_empty());
    world.stale_mounts.clear();
    assert_done_after_the_drill(world, drill);
}

#[test]
fn a_cluster_on_a_copy_does_not_break_the_claim_of_a_live_job_that_it_has_cancelled() {
    let mut world = World::running(2, spec("out", 2));
    let drill = start_a_drill(&mut world);
    world.send(drill, Request::Cancel(id("job").into()));
    world.run(SECOND);
    // On the drill's machine, the URL in the claim leads to the copy.
    let (_, claim) = world.storage.objects.iter_mut().find(|(url, _)| url.contains("/claim-")).unwrap();
    *claim = String::from_utf8_lossy(claim).replace("/store", "/backup").into();
    let before = world.storage.under("/data");
    let submission = Request::Submit(id("next"), spec("out", 2).into(), SUBMISSION, Default::default());
    let connection = world.send(drill, submission);
    world.run(SECOND);
    assert_refused(world.reply(connection).unwrap(), "is an adopted copy");
    assert_eq!(world.storage.under("/data"), before);
    assert_done_after_the_drill(world, drill);
}

#[test]
fn a_job_that_is_resumed_and_cancelled_in_a_copy_goes_on_in_the_stopped_original() {
    for root in ["/data", "s3://data"] {
        let mut world = World::running(2, JobSpec { output: format!("{root}/out"), ..spec("out", 2) });
        world.kill_coordinator(0);
        let drill = start_a_drill(&mut world);
        for request in [Request::Resume(id("job").into()), Request::Cancel(id("job").into())] {
            world.send(drill, request);
            world.run(8 * TIMEOUT);
        }
        assert_eq!(world.storage.under(root), [""; 0], "the copy has not released its claim");
        world.add_coordinator();
        world.run(8 * TIMEOUT);
        world.write_part(0);
        world.run(2 * TIMEOUT);
        for _ in 0..100 {
            assert!(world.storage.under(root).iter().any(|it| it.contains("/claim-")), "{root} has no claim");
            world.run(SECOND / 2);
        }
        assert_done_after_the_drill(world, drill);
    }
}

#[test]
fn a_job_is_not_resumed_in_a_copy_while_a_cluster_of_an_earlier_release_runs_it() {
    let mut world = World::running(2, spec("out", 2));
    world.kill_coordinator(0);
    world.storage.delete_under("/store/coordinators");
    let (_, claim) = world.storage.objects.iter_mut().find(|(url, _)| url.contains("/claim-")).unwrap();
    *claim = r#"{"job": "job", "store": "/store"}"#.into();
    let drill = start_a_drill(&mut world);
    world.storage.objects.insert("/store/coordinators/1".into(), "an old beat".into());
    let connection = world.send(drill, Request::Resume(id("job").into()));
    world.run(SECOND);
    world.storage.objects.insert("/store/coordinators/1".into(), "the next one".into());
    world.run(8 * SECOND);
    assert_refused(world.reply(connection).unwrap(), "is still running job");
}

#[test]
fn a_copy_does_not_cancel_a_job_whose_original_has_died_just_after_its_marker() {
    for output in ["/data/out", "s3://data/out"] {
        let mut world = just_marked(output);
        world.kill_coordinator(0);
        let drill = start_a_drill(&mut world);
        world.send(drill, Request::Cancel(id("job").into()));
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().state, Done);
    }
}

#[test]
fn a_job_that_is_resumed_in_a_copy_is_not_cancelled_there_once_the_original_has_finished_it() {
    for root in ["/data", "s3://data"] {
        let mut world = World::running(2, JobSpec { output: format!("{root}/out"), ..spec("out", 2) });
        world.kill_coordinator(0);
        let drill = start_a_copy(&mut world, 0);
        world.send(drill, Request::Resume(id("job").into()));
        world.run(8 * TIMEOUT);
        let original = world.add_coordinator();
        world.run(8 * TIMEOUT);
        world.finish();
        world.assert_job(Done, 1, "");
        world.kill_coordinator(original);
        world.send(drill, Request::Cancel(id("job").into()));
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().state, Done, "{root}");
    }
}

#[test]
fn a_cluster_on_a_copy_publishes_nothing_while_the_live_job_is_held_up_in_its_commit() {
    let mut world = World::running(2, spec("out", 2));
    let drill = start_a_drill(&mut world);
    // If the copy ran the job, both would commit while the output is empty, and the copy would then publish one part.
    world.storage.meddler = Some(|url, call| {
        let is_copy = matches!(call, StoreCall::Publish { .. }) && url.contains("/out/");
        is_copy.then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.finish();
    world.stale_mounts.push(0);
    world.storage.meddler = Some(|url, call| {
        let is_copy = matches!(call, StoreCall::Publish { .. }) && url.ends_with("/out/part-00001.tsv");
        is_copy.then(|| Err(Error::Unavailable("the copy is held".into())))
    });
    world.run(2 * TIMEOUT);
    assert!(world.storage.under("/data/out").is_empty());
    world.storage.meddler = None;
    world.stale_mounts.clear();
    assert_done_after_the_drill(world, drill);
}

/// Submits a job, and returns all objects as they are before its input is pinned. Only such a copy can read other files.
fn backup_before_the_pin(world: &mut World) -> std::collections::BTreeMap<String, lockstep_store::Bytes> {
    world.storage.meddler =
        Some(|url, _| url.contains("/input-").then(|| Err(Error::Unavailable("held".into()))));
    world.send_submission("job", spec("out", 2));
    let backup = world.storage.objects.clone();
    world.storage.meddler = None;
    world.run(SECOND);
    backup
}

#[test]
fn a_held_job_keeps_the_checkpoints_on_its_workers() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint_on_peers(50);
    world.kill_coordinator(0);
    log_adoption(&mut world, "/store");
    world.add_coordinator();
    world.run(8 * TIMEOUT);
    assert!(world.workers[0].machine.is_following());
    assert_eq!(world.kept_supersteps(0), [50]);
}
