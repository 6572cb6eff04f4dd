//! The log loses nothing with any one of its files.

use lockstep_control::io::StoreCall;
use lockstep_control::log;
use lockstep_protocol::JobState::{Cancelled, Done, Running};
use lockstep_protocol::{LogHealth, Reply, Request, StorageFault};
use lockstep_store::{Bytes, Error};

use crate::log_faults::{length, log_of, with_finished_job, with_finished_job_at};
use crate::world::*;

impl World {
    pub fn log_health(&mut self) -> LogHealth {
        let Reply::Cluster { status, .. } = self.ask(Request::Cluster) else { panic!("nobody leads") };
        status.log
    }
}

#[test]
fn any_one_file_that_is_lost_damaged_or_foreign_is_repaired() {
    let other = with_finished_job_at(DAY);
    for (url, sound) in log_of(&with_finished_job()) {
        let flipped = [&sound[..20], &[sound[20] ^ 1], &sound[21..]].concat();
        let foreign = Some(other.storage.objects[&url].clone()).filter(|it| *it != sound);
        for harmed in [None, Some(Bytes::from(flipped)), Some(Bytes::new()), foreign] {
            for role in ["starting", "standby", "leader"] {
                let mut world = with_finished_job();
                match role {
                    "starting" => world.kill_coordinator(0),
                    "standby" => _ = world.add_coordinator(),
                    _ => {}
                }
                let before = log_of(&world);
                world.storage.objects.remove(&url);
                world.storage.objects.extend(harmed.clone().map(|it| (url.clone(), it)));
                if role == "starting" {
                    world.add_coordinator();
                    world.run(SECOND);
                }
                assert_eq!(world.submit("next", spec("next", 1)), Reply::Submitted, "{url} {role}");
                world.run(3 * TIMEOUT);
                assert!(world.exits.is_empty(), "{url} {role}: {:?}", world.exits);
                assert_eq!(["job", "next"].map(|job| world.status_of(job).state), [Done, Running]);
                assert!(
                    before.iter().all(|(url, bytes)| world.storage.objects.get(url) == Some(bytes)),
                    "{url} {role}"
                );
            }
        }
    }
}

#[test]
fn a_file_that_the_disk_cannot_read_is_written_again() {
    let mut world = with_finished_job();
    world.kill_coordinator(0);
    world.storage.meddler = Some(|url, call| {
        let fails = *call == StoreCall::Get && url.ends_with(&log::path(2));
        fails.then(|| Err(Error::Unavailable(StorageFault::BadSector.told_as("Input/output error"))))
    });
    world.add_coordinator();
    world.run(SECOND);
    world.assert_job(Done, 1, "");
    assert!(world.log_health().repaired_files > 0);
}

#[test]
fn nothing_is_confirmed_before_its_copy_is_in_the_store() {
    let mut world = World::with_workers(1);
    world.storage.meddler = Some(|url, call| {
        let is_copy = matches!(call, StoreCall::Create(_)) && url.contains("/log-copy/");
        is_copy.then(|| Err(Error::unavailable("the disk is full")))
    });
    let request =
        world.send(0, Request::Submit(id("job"), spec("out", 1).into(), SUBMISSION, Default::default()));
    world.run(2 * SECOND);
    assert_eq!(world.reply(request), None);
    world.storage.meddler = None;
    world.run(2 * SECOND);
    assert_eq!(world.reply(request), Some(Reply::Submitted));
}

#[test]
fn a_cancellation_outlasts_the_loss_of_either_folder_together_with_every_other_trace() {
    for folder in ["/store/log", "/store/log-copy"] {
        let mut world = World::running(1, spec("out", 1));
        world.ask(Request::Cancel(id("job").into()));
        world.kill_coordinator(0);
        let before = log_of(&world);
        [folder, "/store/coordinators", "/store/history"]
            .iter()
            .for_each(|it| world.storage.delete_under(it));
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        assert_eq!(world.status().state, Cancelled);
        assert!(before.iter().all(|(url, bytes)| world.storage.objects.get(url) == Some(bytes)));
    }
}

#[test]
fn a_zombie_that_fills_the_place_of_a_lost_original_gives_way_to_the_copy() {
    let decisions: [fn(&mut World); 3] = [
        |world| world.kill_executor(0),
        |world| world.save_graph(0),
        |world| _ = world.send(0, Request::Cancel(id("job").into())),
    ];
    for decide in decisions {
        let mut world = World::running(1, spec("out", 1));
        let hole = format!("/store/{}", log::path(length(&world)));
        world.coordinators[0].is_frozen = true;
        world.cut_from_workers.push(1);
        world.add_coordinator_with(|config| config.address = "0".into());
        world.kill_coordinator(1);
        let bid = world.storage.objects.remove(&hole).expect("the successor's bid");
        world.wake_coordinator(0);
        decide(&mut world);
        world.run(MOMENT);
        assert!(world.exits.is_empty() && !world.coordinators[0].machine.is_leading(), "{:?}", world.exits);
        assert_eq!(world.storage.objects[&hole], bid);
    }
}
