//! Files that leave an output just before its marker appears, or just after.

use lockstep_control::io::{Operation, StoreCall};
use lockstep_protocol::JobState::{Done, Failed};
use lockstep_protocol::{JobSpec, StorageFault};
use lockstep_store::Error;

use crate::output::{assert_done_and_changed_since, hold_if, is_copy_to, just_marked, staged, verified};
use crate::world::*;

/// Lets the frozen leader or a new one end the job, and returns the files that readers saw before that.
fn end(world: &mut World, root: &str, is_taken_over: bool) -> Vec<String> {
    let mut files = world.storage.under(root);
    files.retain(|path| !path.starts_with('.'));
    match is_taken_over {
        true => _ = world.add_coordinator(),
        false => world.wake_coordinator(0),
    }
    world.run(8 * TIMEOUT);
    assert_eq!(world.storage.published.len(), 3, "a file was published twice");
    files
}

#[test]
fn a_reader_that_moves_a_part_after_the_marker_can_still_get_the_others() {
    for root in ["s3://data", "/data"] {
        for target in ["out/loaded-#.tsv", "out/part-#.done", "out/part-#.tsv.done", "elsewhere/part-#.tsv"] {
            for (moved, is_taken_over) in [(1, false), (1, true), (2, false), (2, true)] {
                let mut world = just_marked(&format!("{root}/out"));
                for number in &["00000", "00001"][..moved] {
                    let target = format!("{root}/{}", target.replace('#', number));
                    world.storage.rename(&format!("{root}/out/part-{number}.tsv"), &target);
                }
                let mut files = end(&mut world, root, is_taken_over);
                // That looks just like a part that was deleted before the marker.
                if root == "s3://data" && target.starts_with("elsewhere") {
                    files.retain(|path| path != "out/_SUCCESS");
                    world.assert_job(Failed, 1, "part-00000.tsv is missing");
                } else {
                    assert_done_and_changed_since(&mut world);
                }
                assert_eq!(world.storage.under(root), files);
            }
        }
    }
}

#[test]
fn a_reader_that_renames_the_marker_keeps_the_parts() {
    for root in ["s3://data", "/data"] {
        for is_taken_over in [false, true] {
            let mut world = just_marked(&format!("{root}/out"));
            world.storage.rename(&format!("{root}/out/_SUCCESS"), &format!("{root}/out/_PROCESSING"));
            assert_eq!(end(&mut world, root, is_taken_over), world.storage.under(root));
            assert_done_and_changed_since(&mut world);
        }
    }
}

#[test]
fn an_output_that_a_reader_has_moved_away_is_not_published_again() {
    for (root, is_taken_over) in [("s3://data", false), ("/data", false), ("/data", true)] {
        let mut world = just_marked(&format!("{root}/out"));
        for name in world.storage.under(&format!("{root}/out")) {
            world.storage.rename(&format!("{root}/out/{name}"), &format!("{root}/taken/{name}"));
        }
        assert_eq!(end(&mut world, root, is_taken_over), world.storage.under(root));
        assert_done_and_changed_since(&mut world);
    }
}

#[test]
fn a_part_that_is_deleted_just_before_the_marker_does_not_pass_for_taken() {
    for root in ["s3://data", "/data"] {
        let mut world = verified(&format!("{root}/out"));
        world.kill_coordinator(0);
        world.storage.objects.remove(&format!("{root}/out/part-00001.tsv"));
        world.storage.meddler = None;
        let (path, call) = (
            staged(&world, "success-")[root.len() + 1..].into(),
            StoreCall::Publish { to: "out/_SUCCESS".into() },
        );
        world.storage.perform(Operation::Store { place: root.into(), path, call }).unwrap();
        world.add_coordinator();
        world.run(8 * TIMEOUT);
        world.assert_job(Failed, 1, "part-00001.tsv is missing");
        assert_eq!(world.storage.under(root), ["out/part-00000.tsv"]);
    }
}

#[test]
fn a_marker_that_a_reader_has_deleted_from_a_disk_is_not_made_again() {
    let mut world = just_marked("/data/out");
    world.storage.objects.remove("/data/out/_SUCCESS");
    assert_eq!(end(&mut world, "/data", false), world.storage.under("/data"));
    assert_done_and_changed_since(&mut world);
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
        assert_eq!(end(&mut world, "/data", false), world.storage.under("/data"));
        world.assert_job(Done, 1, "");
    }
}

#[test]
fn a_backup_by_hard_links_does_not_pass_for_a_reader_that_has_taken_the_marker() {
    let mut world = verified("/data/out");
    for name in ["success-", "commit-"] {
        let source = staged(&world, name);
        world.storage.objects.insert(format!("/backup/{name}"), "".into());
        world.storage.sources.insert(format!("/backup/{name}"), source);
    }
    world.storage.objects.insert("/data/out/.hidden".into(), "".into());
    world.storage.meddler = None;
    world.run(2 * TIMEOUT);
    world.assert_job(Done, 1, "");
    assert!(world.storage.objects.contains_key("/data/out/_SUCCESS"));
}

#[test]
fn a_new_leader_does_not_publish_again_what_a_reader_has_taken_without_a_trace() {
    for root in ["s3://data", "/data"] {
        let mut world = just_marked(&format!("{root}/out"));
        world.storage.delete_under(&format!("{root}/out"));
        assert_eq!(end(&mut world, root, true), world.storage.under(root));
    }
}

#[test]
fn a_reader_that_takes_the_marker_before_a_bucket_has_confirmed_it_can_still_get_the_other_parts() {
    let mut world = verified("s3://data/out");
    world.storage.meddler = Some(|url, call| {
        let error = Error::Unavailable(StorageFault::MissingCopy.told_as("the copy is not there"));
        is_copy_to(url, call, "/out/_SUCCESS").then_some(Err(error))
    });
    world.run(TIMEOUT);
    world.storage.objects.remove("s3://data/out/part-00000.tsv");
    world.storage.meddler = None;
    world.run(8 * TIMEOUT);
    assert_eq!(world.storage.under("s3://data"), ["out/part-00001.tsv"]);
}

#[test]
fn a_job_is_done_if_a_reader_swaps_the_marker_for_its_own_file_before_a_bucket_has_confirmed_it() {
    for (name, state) in [("_BUSY", Done), ("part-99999.tsv", Failed)] {
        let mut world = verified("s3://data/out");
        world.storage.meddler = Some(|url, call| {
            let error = Error::Unavailable(StorageFault::MissingCopy.told_as("the copy is not there"));
            is_copy_to(url, call, "/out/_SUCCESS").then_some(Err(error))
        });
        world.run(TIMEOUT);
        world.storage.objects.insert(format!("s3://data/out/{name}"), "".into());
        world.run(8 * TIMEOUT);
        let mut files = [name, "part-00000.tsv", "part-00001.tsv"].map(|it| format!("out/{it}"));
        files.sort();
        assert_eq!(world.storage.under("s3://data"), files);
        world.assert_job(state, 1, if state == Done { "" } else { name });
    }
}

#[test]
fn a_reader_that_swaps_the_marker_for_its_own_file_keeps_the_parts_under_any_leader() {
    for root in ["s3://data", "/data"] {
        for (is_taken_over, is_halfway) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut world = just_marked(&format!("{root}/out"));
            world.storage.objects.insert(format!("{root}/out/_BUSY"), "".into());
            world.storage.rename(&format!("{root}/out/_SUCCESS"), &format!("{root}/taken"));
            world.storage.objects.remove(&format!("{root}/taken"));
            if is_halfway {
                world.storage.objects.remove(&format!("{root}/out/part-00000.tsv"));
            }
            assert_eq!(end(&mut world, root, is_taken_over), world.storage.under(root));
            assert!(is_taken_over || world.status().state == Done);
        }
    }
}

#[test]
fn a_reader_may_rename_a_part_that_was_an_upload() {
    let mut world = World::running(2, JobSpec { output: "s3://data/out".into(), ..spec("out", 2) });
    world.storage.meddler = Some(|url, call| hold_if(is_copy_to(url, call, "/out/_SUCCESS")));
    (0..2).for_each(|worker| world.write_part(worker));
    let part = &mut world.executor(1).progress.staged.parts[0];
    part.upload_checksum = part.seal.take().map(|seal| seal.checksum);
    world.run(3 * SECOND);
    world.kill_coordinator(0);
    world.storage.meddler = None;
    let (path, call) =
        (staged(&world, "success-")[10..].into(), StoreCall::Publish { to: "out/_SUCCESS".into() });
    world.storage.perform(Operation::Store { place: "s3://data".into(), path, call }).unwrap();
    world.storage.rename("s3://data/out/part-00001.tsv", "s3://data/out/part-00001.tsv.done");
    end(&mut world, "s3://data", true);
    world.assert_job(Done, 1, "");
}

fn take_a_part_while_holding_the_marker(is_taken_over: bool) {
    let mut world = just_marked("/data/out");
    world.storage.rename("/data/out/_SUCCESS", "/data/out/_BUSY");
    world.storage.objects.remove("/data/out/part-00000.tsv");
    world.storage.rename("/data/out/_BUSY", "/data/out/_SUCCESS");
    end(&mut world, "/data", is_taken_over);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_reader_may_take_a_part_while_it_holds_the_marker() {
    take_a_part_while_holding_the_marker(false);
}

/// See journal/bugs/reader-that-acts-between-two-looks-loses-the-answer.md.
#[test]
#[should_panic(expected = "part-00000.tsv is missing")]
fn a_reader_may_take_a_part_while_it_holds_the_marker_of_a_leader_that_dies() {
    take_a_part_while_holding_the_marker(true);
}

/// See journal/bugs/reader-that-empties-a-bucket-at-the-marker.md.
#[test]
#[should_panic(expected = "part-00000.tsv is missing")]
fn a_reader_may_take_a_part_out_of_a_bucket_as_soon_as_the_marker_appears() {
    let mut world = just_marked("s3://data/out");
    world.storage.objects.remove("s3://data/out/part-00000.tsv");
    end(&mut world, "s3://data", false);
    world.assert_job(Done, 1, "");
}

/// See journal/bugs/reader-that-empties-a-bucket-at-the-marker.md.
#[test]
#[should_panic(expected = "a file was published twice")]
fn a_new_leader_does_not_publish_again_while_a_reader_is_halfway_through_a_bucket() {
    let mut world = just_marked("s3://data/out");
    world.storage.objects.remove("s3://data/out/_SUCCESS");
    world.storage.objects.remove("s3://data/out/part-00000.tsv");
    end(&mut world, "s3://data", true);
}
