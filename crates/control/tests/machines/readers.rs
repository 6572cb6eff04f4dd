//! Readers may read at `_SUCCESS`, and may move parts once the job is done. One that is too early loses no file to the job.

use lockstep_protocol::JobState::{Done, Failed};
use lockstep_protocol::StorageFault;
use lockstep_store::Error;

use crate::output::{
    WHOLE_OUTPUT, assert_done_and_changed_since, is_copy_to, just_marked, marked_over_a_replaced_part,
    staged, verified,
};
use crate::world::*;

/// Each root comes with whether a new leader takes over.
const SETTINGS: [(&str, bool); 4] =
    [("s3://data", false), ("s3://data", true), ("/data", false), ("/data", true)];

/// Lets the frozen leader or a new one end the job, and checks that no part has been removed or published again.
#[track_caller]
fn end(world: &mut World, root: &str, is_taken_over: bool) {
    let is_kept = |path: &String| !path.starts_with('.') && path != "out/_SUCCESS";
    let kept = |world: &World| Vec::from_iter(world.storage.under(root).into_iter().filter(is_kept));
    let before = kept(world);
    match is_taken_over {
        true => _ = world.add_coordinator(),
        false => world.wake_coordinator(0),
    }
    world.run(8 * TIMEOUT);
    assert_eq!(kept(world), before);
    assert!(
        !world.storage.under(root).iter().any(|path| path.starts_with('.')),
        "the staging or claim stays"
    );
    assert_eq!(world.storage.published.iter().filter(|url| url.contains("/part-")).count(), 2);
    assert!(world.status().state == Done || !has_marker(world, root), "a failed job has its marker");
}

fn has_marker(world: &World, root: &str) -> bool {
    world.storage.objects.contains_key(&format!("{root}/out/_SUCCESS"))
}

#[test]
fn a_reader_that_moves_parts_before_the_job_is_done_fails_it_and_can_still_get_the_others() {
    for (root, is_taken_over) in SETTINGS {
        for target in ["out/loaded-#", "out/#.done", "elsewhere/#"] {
            let names = ["part-00000.tsv", "part-00001.tsv", "_SUCCESS"];
            for moved in [&names[..1], &names[..2], &names[1..], &names[..]] {
                let mut world = just_marked(&format!("{root}/out"));
                for name in moved {
                    let target = format!("{root}/{}", target.replace('#', name));
                    world.storage.rename(&format!("{root}/out/{name}"), &target);
                }
                end(&mut world, root, is_taken_over);
                world.assert_job(Failed, 1, &format!("{} is missing", moved[0]));
                world.assert_job(Failed, 1, "move parts only once the job is done");
            }
        }
    }
}

#[test]
fn a_reader_may_move_everything_once_the_job_is_done() {
    for (root, is_taken_over) in SETTINGS {
        let mut world = just_marked(&format!("{root}/out"));
        end(&mut world, root, is_taken_over);
        world.assert_job(Done, 1, "");
        world.storage.delete_under(&format!("{root}/out"));
        world.wake_coordinator_unaware(0);
        end(&mut world, root, true);
        assert_done_and_changed_since(&mut world);
        assert_eq!(world.storage.under(root), [""; 0]);
    }
}

#[test]
fn a_marker_that_its_leader_has_made_is_not_made_again_whatever_a_reader_does_with_it() {
    for root in ["s3://data", "/data"] {
        for target in ["out/_PROCESSING", "taken"] {
            let mut world = just_marked(&format!("{root}/out"));
            world.storage.rename(&format!("{root}/out/_SUCCESS"), &format!("{root}/{target}"));
            end(&mut world, root, false);
            assert_done_and_changed_since(&mut world);
            assert!(!has_marker(&world, root));
        }
    }
}

#[test]
fn a_new_leader_that_finds_no_marker_makes_one_unless_another_file_has_come() {
    for root in ["s3://data", "/data"] {
        for (target, state, reason) in [("out/_PROCESSING", Failed, "_PROCESSING"), ("taken", Done, "")] {
            let mut world = just_marked(&format!("{root}/out"));
            world.storage.rename(&format!("{root}/out/_SUCCESS"), &format!("{root}/{target}"));
            end(&mut world, root, true);
            world.assert_job(state, 1, reason);
            assert_eq!(has_marker(&world, root), state == Done);
        }
    }
}

#[test]
fn a_reader_may_give_the_marker_its_name_back_at_any_point() {
    for operations in 0..10 {
        let mut world = just_marked("/data/out");
        world.storage.rename("/data/out/_SUCCESS", "/data/out/_BUSY");
        world.freeze_after = Some(operations);
        world.wake_coordinator(0);
        world.run(MOMENT);
        world.freeze_after = None;
        world.storage.rename("/data/out/_BUSY", "/data/out/_SUCCESS");
        end(&mut world, "/data", false);
        world.assert_job(Done, 1, "");
        assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT);
    }
}

#[test]
fn a_backup_by_hard_links_does_not_pass_for_a_reader_that_has_taken_the_marker() {
    let mut world = verified("/data/out");
    let staging = world.storage.objects.keys().filter(|url| url.starts_with("/data/."));
    for (nth, source) in Vec::from_iter(staging.cloned()).into_iter().enumerate() {
        world.storage.objects.insert(format!("/backup/{nth}"), "".into());
        world.storage.sources.insert(format!("/backup/{nth}"), source);
    }
    assert!(world.storage.sources.values().any(|source| *source == staged(&world, "success-")));
    world.storage.objects.insert("/data/out/.hidden".into(), "".into());
    world.storage.meddler = None;
    world.run(2 * TIMEOUT);
    world.assert_job(Done, 1, "");
    assert!(has_marker(&world, "/data"));
}

#[test]
fn a_part_that_is_deleted_just_before_the_marker_fails_the_job() {
    for root in ["s3://data", "/data"] {
        let mut world = verified(&format!("{root}/out"));
        world.kill_coordinator(0);
        world.storage.objects.remove(&format!("{root}/out/part-00001.tsv"));
        world.storage.meddler = None;
        world.storage.sources.insert(format!("{root}/out/_SUCCESS"), staged(&world, "success-"));
        world.storage.objects.insert(format!("{root}/out/_SUCCESS"), "".into());
        end(&mut world, root, true);
        world.assert_job(Failed, 1, "part-00001.tsv is missing");
        assert_eq!(world.storage.under(root), ["out/part-00000.tsv"]);
    }
}

#[test]
fn a_reader_that_takes_the_marker_before_a_bucket_has_confirmed_it_can_still_get_the_parts() {
    for (added, removed) in [("_BUSY", ""), ("part-99999.tsv", ""), (".hidden", "part-00000.tsv")] {
        let mut world = verified("s3://data/out");
        world.storage.meddler = Some(|url, call| {
            let error = Error::Unavailable(StorageFault::MissingCopy.told_as("the copy is not there"));
            is_copy_to(url, call, "/out/_SUCCESS").then_some(Err(error))
        });
        world.run(TIMEOUT);
        world.storage.objects.insert(format!("s3://data/out/{added}"), "".into());
        world.storage.objects.remove(&format!("s3://data/out/{removed}"));
        end(&mut world, "s3://data", false);
        world.assert_job(Failed, 1, if removed.is_empty() { added } else { removed });
    }
}

#[test]
fn a_new_marker_in_place_of_a_lost_one_does_not_lead_back_to_publishing_the_parts() {
    for operations in 0.. {
        let mut world = verified("/data/out");
        world.storage.objects.remove(&staged(&world, "success-"));
        (world.storage.meddler, world.freeze_after) = (None, Some(operations));
        world.run(3 * SECOND);
        if has_marker(&world, "/data") {
            return assert!(operations > 10, "it took only {operations} operations");
        }
        world.freeze_after = None;
        world.storage.objects.remove("/data/out/part-00001.tsv");
        end(&mut world, "/data", true);
        world.assert_job(Failed, 1, "part-00001.tsv is missing");
    }
}

#[test]
fn a_failed_job_loses_its_marker_as_soon_as_its_storage_allows() {
    let mut world = marked_over_a_replaced_part("/data/out");
    world.storage.meddler = Some(|url, call| {
        use lockstep_control::io::StoreCall::{Delete, DeleteFolder, Unpublish};
        let removes = matches!(call, Delete | DeleteFolder | Unpublish { .. });
        (removes && url.starts_with("/data")).then(|| Err(Error::refused("denied")))
    });
    world.wake_coordinator(0);
    world.run(60 * SECOND);
    world.assert_job(Failed, 1, "written by another job or program");
    assert!(has_marker(&world, "/data"));
    world.storage.meddler = None;
    world.run(60 * SECOND);
    assert_eq!(world.storage.under("/data"), WHOLE_OUTPUT[1..]);
}
