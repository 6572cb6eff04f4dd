//! When checkpoints are due, complete and deleted, and who may move them.

use lockstep_control::io::{Outcome, StoreCall};
use lockstep_protocol::{
    Engine, FailureReason, Footprint, JobSpec, JobState, Phase, Rank, Reply, Request, Series, Span,
    StorageFault,
};
use lockstep_store::Object;

use crate::world::*;

#[test]
fn a_checkpoint_needs_every_part_of_one_superstep() {
    let mut world = World::running(2, spec("out", 2));
    let after = |world: &mut World| {
        world.run(MOMENT);
        world.status().checkpoint_superstep
    };
    world.save_graph(0);
    world.save_snapshot(0, 3);
    assert_eq!(after(&mut world), None);
    world.save_snapshot(1, 3);
    assert_eq!(after(&mut world), Some(3));
    world.save_snapshot(0, 6);
    assert_eq!(after(&mut world), Some(3));
    world.save_snapshot(1, 6);
    assert_eq!(after(&mut world), Some(6));
}

#[test]
fn a_status_names_a_checkpoint_on_the_peers_only_while_they_can_give_it() {
    let shown = |victims| {
        let mut world = World::running(40, JobSpec { min_workers: Some(40), ..spec("out", 40) });
        world.checkpoint_on_peers(7);
        world.advance_to(8);
        (0..victims).for_each(|victim| world.kill_worker(victim));
        world.run(TIMEOUT);
        world.status().peer_checkpoint_superstep
    };
    assert_eq!([shown(2), shown(20)], [Some(7), None]);
}

#[test]
fn a_status_names_no_checkpoint_on_the_peers_that_they_have_lost() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint_on_peers(7);
    world.wipe_disks();
    world.run(SECOND);
    assert_eq!(world.status().peer_checkpoint_superstep, None);
    world.checkpoint_on_peers(9);
    assert_eq!(world.status().peer_checkpoint_superstep, Some(9));
}

#[test]
fn a_member_is_told_only_of_the_files_that_hold_its_partitions() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(3);
    world.kill_worker(1);
    world.run(MOMENT);
    let plan = world.executor(2).plan.clone().unwrap();
    let ranks = |paths: Vec<String>| {
        Vec::from_iter(paths.iter().map(|it| it.rsplit('-').next().unwrap()[..1].to_owned()))
    };
    let graph = plan.graph.iter().map(|it| it.path.clone()).collect();
    assert_eq!([graph, stored_segments(&plan)].map(ranks), [["1", "2"]; 2]);
    assert_eq!(plan.resume_from.as_ref().unwrap().segments.len(), 2);
}

#[test]
fn the_status_counts_writers_and_each_checkpoint_once_under_any_leader() {
    let mut world = World::running(3, spec("out", 3));
    (0..3).for_each(|worker| world.save_graph(worker));
    world.checkpoint_on_peers(3);
    world.run(2 * SECOND - MOMENT);
    world.open_store();
    world.run(MOMENT);
    let saving = world.status().saving;
    assert_eq!((saving.checkpoint_seconds.round(), saving.peak_bytes_per_second), (2.0, 7));

    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * SECOND);
    world.checkpoint(6);
    let saving = world.status().saving;
    assert_eq!((saving.checkpoints, saving.checkpoint_bytes, saving.graph_bytes), (2, 30, 15));
    assert_eq!(saving.peak_writers, 2);
}

#[test]
fn only_the_last_two_checkpoints_and_those_that_may_follow_them_are_kept() {
    let mut world = World::running(3, spec("out", 3));
    [2, 4, 6].into_iter().for_each(|superstep| world.checkpoint(superstep));
    for (superstep, members) in [(8, 3), (9, 2)] {
        // The store takes only the first member's segment.
        world.files.refused.extend(1..3);
        world.files.isolated.extend(0..3);
        (0..members).for_each(|worker| world.save_snapshot(worker, superstep));
        world.run(SECOND);
        if superstep == 8 {
            world.kill_worker(2);
            world.run(2 * SECOND);
        }
    }
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * SECOND);
    let folders = |world: &World| {
        let paths = world.storage.under("/store/jobs/job/checkpoints");
        let mut folders = Vec::from_iter(paths.iter().map(|path| path.split('/').next().unwrap().to_owned()));
        folders.dedup();
        folders
    };
    assert_eq!(folders(&world), ["1-4", "1-6", "1-8", "2-9"]);
    (world.files.refused, world.files.isolated) = Default::default();
    world.run(2 * SECOND);
    assert_eq!(folders(&world), ["1-6", "2-9"]);
}

#[test]
fn damage_falls_back_to_the_checkpoint_before_and_then_to_the_start() {
    let mut world = World::running(2, spec("out", 2));
    [2, 4].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.wipe_disks();
    world.advance_to(5);
    world.kill_executor(0);
    for expected in [Some(4), Some(2), None] {
        world.run(MOMENT);
        assert_eq!(world.resumed_superstep(), expected);
        world.complain(1, FailureReason::CheckpointDamaged("bad checksum".into()));
    }
    assert_eq!(world.status().supersteps_redone, 5);
}

/// The worker complains of a file of the checkpoint that it is to restore. This gives the file's URL.
fn call_corrupt(world: &mut World, worker: usize) -> String {
    let url = format!("/store/{}", stored_segments(&world.plan())[0]);
    let rank = world.plan().resume_from.unwrap().segments[0].rank;
    world.complain(worker, FailureReason::StoredSegmentCorrupt { rank, why: "bad checksum".into() });
    url
}

#[test]
fn a_worker_that_misreads_every_checkpoint_does_not_make_a_job_with_a_spare_start_over() {
    let mut world = World::running(3, spec("out", 2));
    [2, 4].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.wipe_disks();
    world.kill_executor(0);
    for _ in 0..4 {
        world.run(MOMENT);
        assert_eq!(world.resumed_superstep(), Some(4));
        if world.member_names().contains(&"w1".into()) {
            call_corrupt(&mut world, 1);
        }
    }
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

const READ_FAILURES: [fn(String) -> FailureReason; 2] =
    [FailureReason::SegmentUnreadable, FailureReason::CheckpointDamaged];

#[test]
fn one_members_word_does_not_cost_a_job_with_a_spare_the_checkpoint_that_only_workers_have() {
    for failure in READ_FAILURES {
        let mut world = World::running(3, spec("out", 2));
        world.checkpoint_on_peers(50);
        world.kill_executor(0);
        for _ in 0..4 {
            world.run(SECOND);
            assert_eq!(world.resumed_superstep(), Some(50));
            if world.member_names().contains(&"w1".into()) {
                world.complain(1, failure("bad checksum".into()));
            }
        }
        assert_eq!(world.member_names(), ["w0", "w2"]);
    }
}

#[test]
fn the_others_are_not_sent_for_files_to_a_member_that_could_not_get_theirs() {
    let mut world = World::running(4, JobSpec { min_workers: Some(2), ..spec("out", 4) });
    world.checkpoint_on_peers(10);
    world.run(SECOND);
    world.files.isolated.insert(0);
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.kill_executor(1);
    for _ in 0..30 {
        world.run(SECOND);
        if !world.member_names().contains(&"w0".into()) {
            break;
        } else if world.executors.contains_key(&0) {
            world.complain(0, FailureReason::SegmentUnreadable("connection reset".into()));
        }
    }
    assert_eq!(world.member_names(), ["w3", "w1", "w2"]);
    assert_eq!(world.resumed_superstep(), Some(10));
}

#[test]
fn a_checkpoint_on_the_workers_that_no_member_can_read_gives_way_to_the_stores() {
    for failure in READ_FAILURES {
        let mut world = World::running(3, spec("out", 2));
        world.checkpoint(4);
        world.checkpoint_on_peers(50);
        world.kill_executor(0);
        // Only damage is evidence. Other failures must last for as long as the work took.
        let is_damage = matches!(failure(String::new()), FailureReason::CheckpointDamaged(_));
        for expected in [50, 50, 50, 4] {
            world.run(if is_damage { SECOND } else { 2 * TIMEOUT });
            assert_eq!(world.resumed_superstep(), Some(expected));
            assert_eq!(world.member_names(), ["w0", "w1"]);
            (0..2).for_each(|worker| world.complain(worker, failure("bad checksum".into())));
        }
    }
}

fn lone_worker_that_restores() -> World {
    let mut world = World::running(1, spec("out", 1));
    [2, 4].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.wipe_disks();
    world.kill_executor(0);
    world.run(MOMENT);
    world
}

#[test]
fn damage_that_the_leader_finds_too_is_given_up_at_once_and_costs_no_worker() {
    let mut world = lone_worker_that_restores();
    for expected in [Some(2), None] {
        let url = call_corrupt(&mut world, 0);
        world.storage.objects.insert(url, "damaged".into());
        world.run(MOMENT);
        assert_eq!(world.resumed_superstep(), expected);
    }
}

#[test]
fn a_worker_that_nobody_can_contradict_is_believed_only_after_as_long_as_the_work_took() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint(2);
    world.run(300 * SECOND);
    world.checkpoint(4);
    world.wipe_disks();
    world.kill_executor(0);
    world.run(MOMENT);
    world.storage.meddler = Some(|url, call| {
        matches!(call, StoreCall::VerifyBundle(_))
            .then(|| Err(lockstep_store::Error::Unavailable(url.into())))
    });
    for (minutes, expected) in [(4, 4), (5, 2)] {
        for _ in 0..minutes {
            if world.resumed_superstep() == Some(4) {
                call_corrupt(&mut world, 0);
            }
            world.run(61 * SECOND);
        }
        assert_eq!([world.status().checkpoint_superstep, world.resumed_superstep()], [Some(expected); 2]);
        assert!(world.plan().attempt.0 > 2, "the file has not been tried again");
    }
}

/// Returns a job that is to restore twenty minutes of work from the store. The checkpoint before is nearly as new.
fn long_job_that_restores() -> World {
    let mut world = World::running(2, JobSpec { min_workers: Some(1), ..spec("out", 2) });
    world.run(1200 * SECOND);
    [2, 4].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.wipe_disks();
    world.kill_executor(0);
    world.run(MOMENT);
    world
}

fn bad_sector(url: &str, call: &StoreCall) -> Option<Outcome> {
    let error = || Err(lockstep_store::Error::Unavailable(StorageFault::BadSector.told_as(url)));
    matches!(call, StoreCall::VerifyBundle(_)).then(error)
}

/// For so long, every member that is to restore the checkpoint of superstep 4 calls it corrupt.
fn fail_to_restore(world: &mut World, seconds: u32) {
    for _ in 0..seconds {
        for executor in world.executors.values_mut().filter(|it| it.progress.superstep == 4) {
            let why = "input/output error".into();
            executor.progress.failure = Some(FailureReason::StoredSegmentCorrupt { rank: Rank(0), why });
        }
        world.run(SECOND);
    }
}

#[test]
fn an_error_on_all_stored_checkpoints_costs_none_if_it_is_shorter_than_the_jobs_work() {
    let mut world = long_job_that_restores();
    world.storage.meddler = Some(bad_sector);
    fail_to_restore(&mut world, 1150);
    world.storage.meddler = None;
    world.run(130 * SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(4));
    world.assert_resumes_from(4);
}

#[test]
fn an_error_on_all_stored_checkpoints_is_not_waited_for_without_end() {
    let mut world = long_job_that_restores();
    world.storage.meddler = Some(bad_sector);
    fail_to_restore(&mut world, 1600);
    assert_eq!(world.status().checkpoint_superstep, Some(2));
}

#[test]
fn an_unreadable_checkpoint_soon_gives_way_to_a_readable_one_that_is_nearly_as_new() {
    let mut world = long_job_that_restores();
    world.storage.meddler = Some(|url, call| bad_sector(url, call).filter(|_| url.contains("/1-4/")));
    fail_to_restore(&mut world, 200);
    assert_eq!([world.status().checkpoint_superstep, world.resumed_superstep()], [Some(2); 2]);
}

#[test]
fn damage_that_the_leaders_cache_hides_is_believed_in_the_fourth_attempt() {
    let mut world = lone_worker_that_restores();
    for expected in [4, 4, 4, 2, 2] {
        call_corrupt(&mut world, 0);
        world.run(60 * SECOND);
        assert_eq!(world.resumed_superstep(), Some(expected));
    }
}

#[test]
fn a_job_that_cannot_spare_a_worker_that_misreads_keeps_its_checkpoint() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.checkpoint(4);
    world.kill_executor(0);
    world.run(MOMENT);
    for _ in 0..5 {
        call_corrupt(&mut world, 1);
        world.run(60 * SECOND);
        assert!(!world.status().state.has_ended());
        assert_eq!(world.status().checkpoint_superstep, Some(4), "the misreader has been believed");
    }
}

#[test]
fn a_checkpoint_is_given_up_that_only_a_spare_can_read_which_is_too_small_for_the_job() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.add_worker_with(|config| config.memory_bytes = 1 << 20);
    let footprint = Some(Footprint::in_memory(0, 5 << 20));
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = footprint);
    [2, 4].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.wipe_disks();
    world.kill_executor(0);
    world.run(MOMENT);
    fail_to_restore(&mut world, 300);
    assert_eq!(world.status().checkpoint_superstep, Some(2));
    world.assert_resumes_from(2);
}

#[test]
fn a_coordinator_outlasts_one_misread_of_a_log_entry() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    static HAS_MISREAD: AtomicBool = AtomicBool::new(false);
    let mut world = World::running(2, spec("out", 2));
    world.kill_coordinator(0);
    world.storage.meddler = Some(|url, call| {
        let is_entry = *call == StoreCall::Get && url.ends_with(&lockstep_control::log::path(1));
        let garbage = lockstep_control::io::Answer::Bytes("a flipped bit".into());
        (is_entry && !HAS_MISREAD.swap(true, Relaxed)).then_some(Ok(garbage))
    });
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    assert!(HAS_MISREAD.load(Relaxed));
    let has_given_up = world.exits.values().any(|it| it.contains("is damaged"));
    assert!(!has_given_up, "the coordinator has not read the entry again");
    assert!(!world.status().state.has_ended());
}

#[test]
fn a_pipe_in_the_place_of_a_checkpoint_file_costs_that_checkpoint_and_no_worker() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.checkpoint(4);
    world.kill_executor(0);
    world.run(SECOND);
    // A pipe is listed as an empty file, but is not found when it is asked for.
    let file = world.storage.objects.keys().find(|url| url.contains("/checkpoints/")).unwrap().clone();
    world.storage.objects.insert(file, "".into());
    world.storage.meddler = Some(|url, call| {
        (*call == lockstep_control::io::StoreCall::Head && url.contains("/checkpoints/"))
            .then(|| Err(lockstep_store::Error::NotFound(url.into())))
    });
    world.complain(0, FailureReason::CheckpointMissing("it is not a regular file".into()));
    world.run(2 * TIMEOUT);
    world.assert_job(JobState::Running, 3, "");
    assert!(stored_segments(&world.plan()).is_empty());
}

#[test]
fn the_segment_of_a_member_whose_uploads_never_reach_the_store_is_uploaded_by_another() {
    for (astray, expected) in [(&[1][..], 4), (&[0, 1, 2], 1)] {
        let mut world = World::running(3, spec("out", 2));
        world.checkpoint(1);
        world.files.astray.extend(astray);
        for superstep in 2..5 {
            (0..2).for_each(|worker| world.save_snapshot(worker, superstep));
            world.advance_to(superstep);
        }
        world.run(2 * SECOND);
        assert_eq!((world.status().checkpoint_superstep, world.member_names().len()), (Some(expected), 2));
        world.files.astray.clear();
        world.checkpoint(5);
        world.run(SECOND);
        assert_eq!(world.status().checkpoint_superstep, Some(5));
    }
}

#[test]
fn members_that_miss_a_list_of_input_files_that_is_in_the_store_never_fail_the_job() {
    let mut world = World::running(6, spec("out", 6));
    for _ in 0..60 {
        for (_, executor) in world.executors.range_mut(2..) {
            executor.progress.failure = Some(FailureReason::ListingDamaged("it is gone".into()));
        }
        world.run(SECOND);
    }
    assert!(!world.status().state.has_ended(), "{:?}", world.status().reason);
}

#[test]
fn a_rebuild_that_only_a_mistaken_member_needs_never_fails_the_job() {
    let changed = FailureReason::Fatal("the input has changed".into());
    let refused = FailureReason::Refused("the input may not be read".into());
    for failure in [changed, refused] {
        let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.checkpoint(4);
        world.kill_executor(0);
        for _ in 0..12 {
            let ended = world.status().attempt;
            while world.status().attempt == ended {
                assert!(!world.status().state.has_ended(), "{:?}", world.status());
                world.run(SECOND);
            }
            world.run(MOMENT);
            (0..2).for_each(|worker| world.executor(worker).progress.phase = Phase::Loading);
            world.complain(0, failure.clone());
            world.executor(0).progress.graph_missed_by = Some(Rank(1));
        }
        world.run(MOMENT);
        world.assert_job(JobState::Paused, 13, "cannot find the saved graph");
    }
}

#[test]
fn a_rebuild_does_not_fail_the_job_while_the_member_that_caused_it_is_unheard() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.checkpoint(4);
    world.kill_executor(0);
    world.run(MOMENT);
    (0..2).for_each(|worker| world.executor(worker).progress.phase = Phase::Loading);
    world.workers[1].is_frozen = true;
    (0..2).for_each(|worker| world.executor(worker).progress.graph_missed_by = Some(Rank(1)));
    world.complain(0, FailureReason::Fatal("the input has changed".into()));
    world.run(2 * TIMEOUT);
    world.assert_job(JobState::Paused, 2, "");
}

#[test]
fn a_job_resumes_from_a_checkpoint_in_the_store_although_no_graph_is_saved() {
    let mut world = World::running(3, spec("out", 2));
    (0..2).for_each(|worker| world.save_snapshot(worker, 7));
    world.advance_to(9);
    world.kill_worker(1);
    world.run(MOMENT);
    let plan = world.plan();
    assert!(!stored_segments(&plan).is_empty());
    assert_eq!((plan.attempt.0, world.resumed_superstep(), plan.graph), (2, Some(7), Vec::new()));
}

#[test]
fn supersteps_count_as_redone_although_every_process_has_restarted_since_they_ran() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(10);
    let spans = vec![Span { count: 300, ..Span::default() }];
    world.executor(0).progress.series =
        Some(Box::new(Series { engine: Engine::Strict, aggregator_names: Vec::new(), spans }));
    world.advance_to(300);
    world.run(3 * SECOND);
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(4 * TIMEOUT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.supersteps_redone), (2, 290));
}

#[test]
fn the_first_checkpoint_is_uploaded_before_the_graph_and_the_next_when_it_is_affordable() {
    let mut world = World::running(1, spec("out", 1));
    world.open_store();
    world.write_segment(0, 1);
    world.run(SECOND / 10);
    world.write_segment(0, 2);
    world.run(SECOND / 4);
    assert!(world.status().checkpoint_superstep == Some(1) && !world.executor(0).orders.is_graph_saved);
    world.run(SECOND / 2);
    assert_eq!(world.status().checkpoint_superstep, Some(2));
}

#[test]
fn a_checkpoint_that_took_longer_than_the_interval_is_soon_followed_by_the_next() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint_on_peers(1);
    world.run(20 * SECOND);
    world.checkpoint_on_peers(2);
    world.open_store();
    world.run(SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(2));
}

#[test]
fn a_job_with_its_own_interval_is_hurried_only_when_failures_outrun_it() {
    let mut world = World::running(1, JobSpec { checkpoint_every: Some(1000), ..spec("out", 1) });
    for _ in 0..2 {
        (1..10).for_each(|superstep| world.advance_to(superstep));
        assert!(world.executor(0).orders.longest_interval.is_none());
        world.kill_executor(0);
        world.run(MOMENT);
    }
    (1..4).for_each(|superstep| world.advance_to(superstep));
    assert!(world.executor(0).orders.longest_interval.is_some());
}

#[test]
fn permits_are_bounded_served_in_order_and_survive_a_takeover() {
    let mut world = World::running(4, spec("out", 4));
    let holders = |world: &mut World| {
        world.run(2 * SECOND);
        let permits = world.executors.iter().filter_map(|(worker, it)| Some((*worker, it.orders.permit?)));
        permits
            .inspect(|(_, permit)| assert_eq!(permit.bytes_per_second, Some(500)))
            .map(|it| it.0)
            .collect::<Vec<_>>()
    };
    for worker in [3, 2, 0, 1] {
        world.executor(worker).progress.wants_permit = true;
        world.run(MOMENT);
    }
    assert_eq!(holders(&mut world), [2, 3]);
    world.executor(3).progress.wants_permit = false;
    assert_eq!(holders(&mut world), [0, 2]);
    world.executor(3).progress.wants_permit = true;
    world.kill_coordinator(0);
    world.add_coordinator();
    assert_eq!(holders(&mut world), [0, 2]);
}

#[test]
fn an_upload_that_lands_just_after_the_end_is_deleted_too() {
    let mut world = World::running(2, spec("out", 2));
    let key = world.executor(0).setup.as_ref().unwrap().key;
    world.finish();
    world.storage.objects.insert(key.mark("/store/jobs/job/graph/1-0"), "late".into());
    world.run(TIMEOUT);
    assert_eq!(world.storage.under("/store/jobs"), [""; 0]);
}

#[test]
fn a_lost_holder_that_wakes_is_counted_and_nobody_gets_leave_until_there_is_room() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("paused", 2) });
    (0..3).for_each(|_| world.add_worker());
    world.run(SECOND);
    assert_eq!(world.submit("other", spec("other", 3)), Reply::Submitted);
    world.kill_worker(1);
    for worker in [0, 2, 3, 4] {
        world.executor(worker).progress.wants_permit = true;
        world.run(MOMENT);
    }
    let has_leave = |world: &mut World| [0, 2, 3, 4].map(|it| world.executor(it).orders.permit.is_some());
    assert_eq!(has_leave(&mut world), [true, true, false, false]);

    for is_frozen in [true, false] {
        world.workers[0].is_frozen = is_frozen;
        world.run(2 * TIMEOUT);
    }
    let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("nobody leads") };
    assert_eq!((has_leave(&mut world), status.peak_store_transfers), ([true, true, true, false], 3));
    world.executor(2).progress.wants_permit = false;
    world.run(MOMENT);
    assert_eq!(has_leave(&mut world), [true, false, true, false]);
}

#[test]
fn the_default_bound_on_writers_follows_the_speed_of_the_store() {
    const WORKERS: usize = 160;
    let mut world = World::default();
    world.add_coordinator_with(|config| {
        (config.max_store_transfers, config.store_bytes_per_second) = (None, None);
    });
    (0..WORKERS).for_each(|_| world.add_worker());
    world.run(SECOND);
    assert_eq!(world.submit("job", spec("out", WORKERS as u32)), Reply::Submitted);

    // In each turn, all writers share what the store can take, which is enough for `capacity` of them at full speed.
    let mut most_writers = |capacity: u64| {
        let turn = |_| {
            world.executors.values_mut().for_each(|executor| executor.progress.wants_permit = true);
            world.run(MOMENT);
            let writers = world.executors.values_mut().filter(|executor| executor.orders.permit.is_some());
            let writers = Vec::from_iter(writers);
            let count = writers.len() as u64;
            for writer in writers {
                writer.progress.last_transfer_bytes = 1_000_000 * capacity.min(count) / count;
                writer.progress.wants_permit = false;
            }
            world.run(MOMENT);
            count
        };
        Vec::from_iter((0..30).map(turn))[20..].iter().copied().max()
    };
    assert_eq!(most_writers(1000), Some(WORKERS as u64 / 2));
    assert_eq!(most_writers(4), Some(16));
}

#[test]
fn a_new_leader_does_not_log_files_that_a_restore_of_the_store_has_wiped() {
    let mut world = World::running(1, spec("out", 1));
    world.kill_coordinator(0);
    world.save_graph(0);
    world.storage.objects.retain(|path, _| !path.contains("/graph/"));
    world.add_coordinator();
    world.run(2 * SECOND);
    world.save_snapshot(0, 3);
    world.run(SECOND);
    assert_eq!(world.status().saving.graph_bytes, 0);

    let executor = world.executor(0);
    assert_eq!(executor.orders.lost_graph_file, Some(executor.progress.graph[0].path_hash()));
    executor.progress.graph[0].path += "-again";
    let url = format!("/store/{}", executor.progress.graph[0].path);
    world.storage.objects.insert(url, "saved".into());
    world.run(SECOND);
    assert_eq!(
        (world.status().checkpoint_superstep, world.executor(0).orders.lost_graph_file),
        (Some(3), None)
    );
    assert_eq!(world.status().saving.graph_bytes, 5);
}

#[test]
fn a_file_that_is_lost_before_its_checkpoint_is_logged_is_uploaded_again_under_any_leader() {
    for has_new_leader in [false, true] {
        let mut world = World::running(2, spec("out", 2));
        world.checkpoint(2);
        world.files.refused.insert(1);
        world.files.isolated.insert(1);
        (0..2).for_each(|worker| world.save_snapshot(worker, 4));
        world.run(2 * SECOND);
        world.storage.objects.retain(|path, _| !path.contains("/1-4/"));
        assert_eq!(world.status().checkpoint_superstep, Some(2));
        if has_new_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        (world.files.refused, world.files.isolated) = Default::default();
        world.run(4 * TIMEOUT);
        let files = world.storage.under("/store/jobs/job/checkpoints/1-4").len();
        assert_eq!((world.status().checkpoint_superstep, files), (Some(4), 2));
    }
}

#[test]
fn a_store_that_cannot_list_a_jobs_files_holds_up_no_checkpoint() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler = Some(|url, call| {
        (matches!(call, StoreCall::List) && url.starts_with("/store/jobs/"))
            .then(|| Err(lockstep_store::Error::Unavailable("the listing has timed out".into())))
    });
    world.checkpoint(2);
    world.run(SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(2));
}

#[test]
fn a_job_that_has_lost_its_list_of_input_files_still_ignores_files_that_were_added() {
    for rebuilds in [false, true] {
        let mut world = World::running(2, spec("out", 2));
        let list = format!("/store/{}", world.executor(0).setup.as_ref().unwrap().listing);
        world.storage.objects.remove(&list).unwrap();
        let (path, version) = ("/edges/added".into(), String::new());
        world.storage.input_files.push(Object { path, bytes: 1, version, modified_unix_seconds: 0 });
        if rebuilds {
            world.complain(0, FailureReason::ListingDamaged("it is gone".into()));
            world.run(TIMEOUT);
            assert!(world.storage.objects.contains_key(&list));
        }
        world.finish();
        world.assert_job(JobState::Done, 1 + u32::from(rebuilds), "");
    }
}

#[test]
fn a_job_goes_on_from_its_workers_disks_after_every_process_has_restarted() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.checkpoint(3);
    world.checkpoint_on_peers(50);
    world.kill_coordinator(0);
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    (0..4).for_each(|worker| _ = world.restart_worker(worker));
    world.assert_resumes_from(50);
    assert!(!world.resumes_from_store());
}

#[test]
fn a_job_goes_on_from_the_store_after_all_of_its_workers_are_lost_with_their_disks() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(3);
    world.checkpoint_on_peers(50);
    (0..4).for_each(|worker| world.kill_worker(worker));
    (0..4).for_each(|_| world.add_worker());
    world.run(12 * TIMEOUT + SECOND);
    assert!(world.resumed_superstep() == Some(3) && world.resumes_from_store());
}

#[test]
fn what_was_computed_while_a_rollback_was_being_logged_stays_counted_after_every_process_has_restarted() {
    let mut world = World::running(3, spec("out", 2));
    world.checkpoint(4);
    world.advance_to(10);
    world.hanging_prefix = Some("log/");
    world.complain(0, FailureReason::Broken("it is tired".into()));
    world.run(SECOND);
    world.advance_to(30);
    world.answer_late();
    world.run(SECOND);
    assert_eq!(world.status().supersteps_redone, 26);
    world.kill_coordinator(0);
    (0..3).for_each(|worker| world.kill_worker(worker));
    world.storage.delete_under("/store/history");
    world.add_coordinator();
    world.run(TIMEOUT);
    assert_eq!(world.status().supersteps_redone, 26);
}

/// Every worker that had a file of the checkpoint is replaced twice over before the store takes any of it.
#[test]
fn an_upload_outlasts_any_number_of_machines_that_are_replaced_one_by_one() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.checkpoint_on_peers(10);
    let first = world.files.uploads.values().next().expect("an upload has begun").1.segment.checkpoint;
    for worker in 0..8 {
        world.kill_worker(worker);
        world.add_worker();
        world.run(2 * SECOND);
        world.checkpoint_on_peers(20 + worker as u64);
        world.run(SECOND);
        assert_eq!(world.status().peer_checkpoint_superstep, Some(20 + worker as u64));
    }
    world.files.storable.push(first);
    world.run(3 * SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(10));
}

#[test]
fn a_worker_whose_disk_is_needed_sheds_the_least_useful_checkpoint_and_none_without_a_leader() {
    let mut world = World::running(4, spec("out", 4));
    [10, 20].into_iter().for_each(|superstep| world.checkpoint_on_peers(superstep));
    world.run(SECOND);
    world.files.isolated.insert(3);
    world.checkpoint_on_peers(30);
    // These are being uploaded, protected, and only local.
    assert_eq!(world.kept_supersteps(0), [10, 20, 30]);
    world.ask_for_room(0);
    assert_eq!((world.kept_supersteps(0), world.kept_supersteps(1)), (vec![10, 20], vec![10, 20, 30]));
    world.kill_coordinator(0);
    let before = world.kept_supersteps(1);
    world.ask_for_room(1);
    world.run(2 * TIMEOUT);
    assert_eq!(world.kept_supersteps(1), before);
}

#[test]
fn a_restart_of_every_process_counts_the_supersteps_that_no_history_has() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    world.checkpoint_on_peers(10);
    world.advance_to(37);
    world.kill_coordinator(0);
    (0..3).for_each(|worker| world.kill_worker(worker));
    (0..3).for_each(|worker| _ = world.restart_worker(worker));
    world.add_coordinator();
    world.run(6 * TIMEOUT);
    assert_eq!((world.resumed_superstep(), world.status().supersteps_redone), (Some(10), 27));
}

#[test]
fn a_worker_that_is_cut_off_does_not_try_its_upload_again_once_its_permit_has_lapsed() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint_on_peers(5);
    world.run(SECOND);
    assert_eq!(world.files.uploads.len(), 1);
    world.cut_from_workers.push(0);
    world.run(TIMEOUT);
    world.files.refused.insert(0);
    world.run(MOMENT);
    world.files.refused.clear();
    world.run(TIMEOUT);
    assert!(world.files.uploads.is_empty());
}

#[test]
fn an_order_that_arrives_after_the_leader_has_dropped_its_worker_starts_no_upload() {
    let mut world = World::running(1, spec("out", 1));
    world.delay_directives(0, |world| {
        world.checkpoint_on_peers(5);
        world.run(SECOND / 2);
        world.cut_from_workers.push(0);
        world.run(TIMEOUT + SECOND);
    });
    world.run(MOMENT);
    assert!(world.files.uploads.is_empty());
}

#[test]
fn an_outage_of_the_store_ends_with_the_upload_of_the_newest_checkpoint() {
    let mut world = World::running(3, spec("out", 3));
    world.files.refused.extend(0..3);
    for superstep in 1..=5 {
        world.checkpoint_on_peers(superstep);
        world.run(2 * SECOND);
    }
    world.files.refused.clear();
    world.run(2 * SECOND);
    let uploads = world.files.uploads.values().map(|(_, order)| order.segment.checkpoint.superstep);
    assert_eq!(Vec::from_iter(uploads), [5, 5]);
    world.assert_job(JobState::Running, 1, "");
}
