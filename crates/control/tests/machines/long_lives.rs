//! A store that has seen many clusters, or many jobs.

use lockstep_control::log;
use lockstep_protocol::{Beacon, JobState, Reply, Request};

use crate::world::*;

/// Every job fails at once, for want of its input.
fn after_jobs(count: usize) -> World {
    let mut world = World::running(1, spec("out", 1));
    for number in 0..count {
        let name = format!("failed-{number}");
        let input = lockstep_protocol::SubmittedInput::Bad("no such input".into());
        let submission = Request::Submit(id(&name), spec(&name, 1).into(), SUBMISSION, input);
        assert_eq!(world.ask(submission), Reply::Submitted);
        world.run(MOMENT);
    }
    world
}

#[test]
fn clusters_that_last_a_moment_leave_no_heap_of_beacons() {
    let mut world = World::default();
    for _ in 0..10 {
        let pair = [world.add_coordinator(), world.add_coordinator()];
        world.run(SECOND);
        assert!(world.coordinators[pair[0]].machine.is_leading());
        let beacons = world.storage.under("/store/coordinators");
        for coordinator in pair {
            let own = Beacon::path(world.coordinators[coordinator].machine.id());
            assert!(world.storage.objects.contains_key(&format!("/store/{own}")));
            world.kill_coordinator(coordinator);
        }
        // A standby that was killed cannot be told from a live one until its beacon is old.
        assert!(beacons.len() <= 3, "{beacons:?}");
        world.storage.age_by(8 * TIMEOUT);
    }
}

#[test]
fn the_last_leaders_beacon_stays_until_its_successor_has_written_one() {
    let mut world = World::with_workers(0);
    world.add_coordinator();
    world.run(SECOND);
    world.kill_coordinator(0);
    world.storage.meddler = Some(|_, call| {
        let lockstep_control::io::StoreCall::Put(content) = call else { return None };
        Beacon::decode(content)?.term.map(|_| Err(lockstep_store::Error::Unavailable("it is full".into())))
    });
    world.run(4 * TIMEOUT);
    assert!(world.coordinators[1].machine.is_leading());
    assert_eq!(world.storage.under("/store/coordinators").len(), 2);
    world.storage.meddler = None;
    world.run(2 * TIMEOUT);
    assert_eq!(world.storage.under("/store/coordinators").len(), 1);
}

#[test]
fn the_clusters_status_lists_open_jobs_and_the_latest_that_ended_and_counts_the_rest() {
    let mut world = after_jobs(305);
    let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("nobody leads") };
    let ids = Vec::from_iter(status.jobs.iter().map(|job| job.job.0.as_str()));
    assert_eq!((ids.len(), &ids[..2], ids[300]), (301, &["job", "failed-5"][..], "failed-304"));
    assert_eq!(status.older_jobs.count(JobState::Failed), 5);
    let last_unlisted = world.status_of("failed-4").ended_unix_seconds;
    assert_eq!(Some(status.older_jobs.last_failure_unix_seconds), last_unlisted);
}

#[test]
fn a_long_log_is_applied_as_it_is_read_and_a_coordinator_is_ready_only_at_its_end() {
    let mut world = after_jobs(200);
    let length = world.coordinators[0].machine.ledger().length;
    assert!(length > 590);
    world.kill_coordinator(0);
    world.hanging_prefix = Some(log::path(590).leak());
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    let starting = &world.coordinators[1].machine;
    assert_eq!((starting.ledger().length, starting.is_ready()), (512, false));
    world.answer_late();
    world.run(TIMEOUT);
    assert!(world.coordinators[1].machine.is_ready());
    world.assert_job(JobState::Running, 1, "");

    world.storage.replace_entry(590, "damaged".into());
    let storage = std::cell::RefCell::new(world.storage);
    let perform = |batch: Vec<_>| batch.into_iter().map(|it| storage.borrow_mut().perform(it)).collect();
    assert!(log::find_fault("/store", perform).is_some_and(|fault| fault.contains("590 is damaged")));
}
