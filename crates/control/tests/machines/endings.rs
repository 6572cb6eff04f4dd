//! Whatever arrives late or cannot be removed at once, an output comes to be what its job's end demands.

use lockstep_control::io::{Answer, StoreCall};
use lockstep_protocol::JobState::{Cancelled, Done, Failed, Paused};
use lockstep_protocol::{JobSpec, Request, StorageFault};
use lockstep_store::Error;

use crate::output::{
    Meddler, WHOLE_OUTPUT, committed, half_published, hold_if, is_copy_to, just_published, staged, verified,
};
use crate::world::*;

const OUTPUT: &str = "s3://data/out";

/// Returns a function that finishes the server's copy of the staged file which has this in its name.
fn begin_copy(world: &World, source: &str, name: &str) -> impl Fn(&mut World) + use<> {
    let (source, target) = (staged(world, source), format!("{OUTPUT}/{name}"));
    let content = world.storage.objects[&source].clone();
    move |world| {
        assert!(world.storage.objects.insert(target.clone(), content.clone()).is_none());
        world.storage.sources.insert(target.clone(), source.clone());
    }
}

fn lose_second_part(world: &mut World) {
    world.storage.objects.retain(|url, _| !url.ends_with("part-00001.tsv"));
    world.storage.meddler = None;
}

fn replace_leader(world: &mut World) {
    world.kill_coordinator(world.coordinators.len() - 1);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
}

#[test]
fn a_marker_that_comes_at_any_point_after_a_part_was_found_lost_does_not_make_the_job_done() {
    for operations in 0.. {
        let mut world = verified(OUTPUT);
        let land = begin_copy(&world, "success-", "_SUCCESS");
        lose_second_part(&mut world);
        world.freeze_after = Some(operations);
        world.run(30 * SECOND);
        let was_frozen = world.coordinators[0].is_frozen;
        land(&mut world);
        world.freeze_after = None;
        world.wake_coordinator(0);
        world.run(2 * TIMEOUT);
        world.assert_job(Failed, 1, "part-00001.tsv is missing");
        // A reader may be at the other part.
        assert_eq!(world.storage.under("s3://data"), ["out/part-00000.tsv"], "after {operations}");
        if !was_frozen {
            return assert!(operations > 10, "the failure took only {operations} operations");
        }
    }
}

#[test]
fn a_job_that_misses_a_part_while_its_marker_is_in_doubt_waits_for_either_to_show() {
    for is_the_part in [false, true] {
        let mut world = verified(OUTPUT);
        let land = match is_the_part {
            true => begin_copy(&world, "part-00001", "part-00001.tsv"),
            false => begin_copy(&world, "success-", "_SUCCESS"),
        };
        lose_second_part(&mut world);
        world.run(15 * SECOND);
        world.assert_job(Paused, 1, "part-00001.tsv is missing");
        land(&mut world);
        world.run(2 * SECOND);
        world.assert_job(if is_the_part { Done } else { Failed }, 1, "");
        assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT[if is_the_part { 0..3 } else { 1..2 }]);
    }
}

/// Returns a job without workers whose commit has been retracted, and the copies that the server has yet to finish.
fn retracted() -> (World, [impl Fn(&mut World); 2]) {
    let mut world = just_published(OUTPUT, "part-00001.tsv");
    let copies = [("success-", "_SUCCESS"), ("part-00001", "part-00001.tsv")];
    let copies = copies.map(|(source, name)| begin_copy(&world, source, name));
    (0..2).for_each(|worker| world.kill_worker(worker));
    lose_second_part(&mut world);
    world.wake_coordinator(0);
    world.run(3 * TIMEOUT);
    assert_eq!((world.status().state, world.storage.under(OUTPUT).len()), (Paused, 0));
    (world, copies)
}

#[test]
fn a_job_is_cancelled_only_after_the_late_files_of_its_retracted_commit_are_gone() {
    let (mut world, copies) = retracted();
    copies.iter().for_each(|land| land(&mut world));
    world.ask(Request::Cancel(id("job").into()));
    assert_eq!((world.status().state, world.storage.under("s3://data")), (Cancelled, Vec::new()));
}

#[test]
fn any_leader_removes_the_files_that_a_bucket_finishes_long_after_their_job_was_cancelled() {
    let (mut world, copies) = retracted();
    world.ask(Request::Cancel(id("job").into()));
    for land in copies {
        world.run(60 * SECOND);
        land(&mut world);
        world.run(2 * TIMEOUT);
        assert_eq!(world.storage.under("s3://data"), [""; 0]);
        replace_leader(&mut world);
    }
}

#[test]
fn a_part_of_a_retracted_commit_that_joins_the_finished_output_is_removed() {
    let (mut world, [_, land_part]) = retracted();
    world.add_worker();
    world.run(6 * TIMEOUT);
    world.finish();
    assert_eq!(world.status().state, Done);
    land_part(&mut world);
    world.run(TIMEOUT);
    assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT[..2]);
}

#[test]
fn a_leader_frozen_at_any_operation_of_removing_late_files_spares_the_equal_output_of_a_later_job() {
    for operations in 0.. {
        let (mut world, copies) = retracted();
        world.ask(Request::Cancel(id("job").into()));
        world.add_coordinator();
        copies.iter().for_each(|land| land(&mut world));
        world.freeze_after = Some(operations);
        world.run(2 * SECOND);
        if world.storage.under("s3://data").is_empty() {
            return assert!(operations > 10, "the removal took only {operations} operations");
        }
        world.freeze_after = None;
        (0..2).for_each(|_| world.add_worker());
        world.run(4 * TIMEOUT);
        world.submit("later", JobSpec { output: OUTPUT.into(), ..spec("out", 2) });
        world.finish();
        world.wake_coordinator_unaware(0);
        world.run(2 * TIMEOUT);
        assert_eq!(world.storage.under(OUTPUT).len(), 3, "frozen after {operations}");
        assert_eq!(world.status_of("later").state, Done);
    }
}

#[test]
fn a_job_that_fails_after_its_commit_takes_its_own_parts_out_of_the_output() {
    let mut world = half_published();
    world.storage.objects.insert("/data/out/notes".into(), "mine".into());
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Failed, 1, "was written by another job or program");
    assert_eq!(world.storage.under("/data"), ["out/notes"]);
}

#[test]
fn what_a_job_could_not_remove_at_its_end_goes_once_its_disk_is_back_under_any_leader() {
    let refuse: Meddler = |url, _| url.starts_with("/data").then(|| Err(Error::Refused("denied".into())));
    let hold: Meddler = |url, _| hold_if(url.starts_with("/data"));
    for (is_unmounted, meddler) in [(true, None), (false, Some(refuse)), (false, Some(hold))] {
        for is_taken_over in [false, true] {
            let mut world = World::running(2, spec("out", 2));
            (world.storage.is_unmounted, world.storage.meddler) = (is_unmounted, meddler);
            world.send(0, Request::Cancel(id("job").into()));
            world.run(100 * SECOND);
            world.assert_job(Cancelled, 1, "");
            if is_taken_over {
                replace_leader(&mut world);
            }
            (world.storage.is_unmounted, world.storage.meddler) = (false, None);
            world.run(2 * TIMEOUT);
            assert_eq!((world.storage.under("/data"), world.storage.tokens.len()), (Vec::new(), 0));
        }
    }
}

#[test]
fn a_bare_mount_point_does_not_pass_for_the_empty_output_of_a_cancelled_job() {
    let mut world = committed();
    world.storage.meddler =
        Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::Refused("denied".into()))));
    world.run(5 * SECOND);
    // A deposed leader has the rights that this one lacks.
    world.storage.sources.insert("/data/out/part-00000.tsv".into(), staged(&world, "part-00000"));
    world.storage.objects.insert("/data/out/part-00000.tsv".into(), "job".into());
    world.storage.is_unmounted = true;
    world.ask(Request::Cancel(id("job").into()));
    world.assert_job(Cancelled, 1, "");
    world.run(2 * TIMEOUT);
    world.storage.is_unmounted = false;
    world.run(TIMEOUT);
    assert_eq!(world.storage.under("/data"), [""; 0]);
}

#[test]
fn a_part_that_decays_on_a_disk_and_keeps_its_version_is_written_again() {
    let mut world = committed();
    world.storage.meddler = Some(|url, call| {
        (*call == StoreCall::Checksum && url.ends_with("part-00001.tsv")).then_some(Ok(Answer::Checksum(7)))
    });
    world.run(3 * SECOND);
    assert_eq!(world.storage.under("/data/out"), [""; 0]);
    world.storage.meddler = None;
    world.finish();
    world.assert_job(Done, 2, "");
}

#[test]
fn late_files_are_removed_while_the_job_waits_and_a_leader_frozen_at_that_harms_no_further_commit() {
    for operations in 0.. {
        let (mut world, copies) = retracted();
        world.add_coordinator();
        copies.iter().for_each(|land| land(&mut world));
        world.freeze_after = Some(operations);
        world.run(6 * SECOND);
        if world.storage.under(OUTPUT).is_empty() {
            return assert_eq!(world.coordinators[0].machine.ledger().open_jobs.len(), 1);
        }
        assert!(world.coordinators[0].is_frozen, "the late files stay");
        world.freeze_after = None;
        (0..2).for_each(|_| world.add_worker());
        world.run(6 * TIMEOUT);
        world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
        world.finish();
        world.wake_coordinator_unaware(0);
        world.run(TIMEOUT);
        world.storage.meddler = None;
        world.run(2 * SECOND);
        assert_eq!((world.status().state, world.storage.under(OUTPUT).len()), (Done, 3));
        assert_eq!(world.storage.published.len(), 5, "a file was published twice after {operations}");
    }
}

#[test]
fn what_a_lost_worker_stages_in_a_bucket_long_after_its_jobs_end_is_removed() {
    let mut world = World::running(3, JobSpec { output: OUTPUT.into(), ..spec("out", 2) });
    let staging = world.executor(0).setup.as_ref().unwrap().staging.url.clone();
    world.kill_worker(0);
    world.run(2 * TIMEOUT);
    world.finish();
    world.run(60 * SECOND);
    world.storage.objects.insert(format!("{staging}/1-1-1/part-00000.tsv"), "late".into());
    world.run(2 * TIMEOUT);
    assert_eq!(world.storage.under("s3://data"), WHOLE_OUTPUT);
}

const BAD_SECTOR: Meddler = |url, call| {
    let error = Error::Unavailable(StorageFault::BadSector.told_as("input/output error"));
    (*call == StoreCall::Checksum && url.ends_with("/out/part-00001.tsv")).then_some(Err(error))
};

#[test]
fn a_part_on_a_bad_sector_is_written_again_but_not_for_a_passing_error() {
    for (seconds, attempt) in [(10, 1), (30, 2)] {
        let mut world = committed();
        world.storage.meddler = Some(BAD_SECTOR);
        world.run(seconds * SECOND);
        world.storage.meddler = None;
        world.finish();
        world.run(2 * SECOND);
        world.assert_job(Done, attempt, "");
    }
}

#[test]
fn a_bad_sector_under_the_second_output_does_not_hold_the_job_for_ever() {
    let mut world = committed();
    world.storage.meddler = Some(BAD_SECTOR);
    world.run(30 * SECOND);
    world.finish();
    world.run(180 * SECOND);
    assert_eq!(world.status().attempt.0, 3);
    world.storage.meddler = None;
    world.finish();
    world.assert_job(Done, 3, "");
}

#[test]
fn a_job_whose_leader_can_read_no_output_keeps_its_last_one_until_it_is_cancelled() {
    for is_cancelled in [false, true] {
        let mut world = World::running(2, spec("out", 2));
        world.storage.meddler = Some(|url, call| {
            is_copy_to(url, call, "/out/part-00001").then(|| Err(Error::Corrupt("no copy".into())))
        });
        for _ in 0..4 {
            world.finish();
            world.run(25 * SECOND);
        }
        world.storage.meddler = Some(BAD_SECTOR);
        world.finish();
        world.run(16 * 60 * SECOND);
        world.assert_job(Paused, 5, "input/output error");
        match is_cancelled {
            true => drop(world.send(0, Request::Cancel(id("job").into()))),
            false => world.storage.meddler = None,
        }
        world.run(120 * SECOND);
        world.assert_job(if is_cancelled { Failed } else { Done }, 5, "");
    }
}

#[test]
fn a_job_waits_if_its_leader_cannot_read_the_second_output_either() {
    let mut world = committed();
    world.storage.meddler = Some(BAD_SECTOR);
    world.run(30 * SECOND);
    world.finish();
    world.run(120 * SECOND);
    world.assert_job(Paused, 2, "input/output error");
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 2, "");
}
