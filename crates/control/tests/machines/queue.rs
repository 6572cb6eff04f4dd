//! Jobs that want the same workers.

use lockstep_control::io::StoreCall;
use lockstep_protocol::JobState::{self, Paused, Queued, Running};
use lockstep_protocol::{FailureReason, Footprint, JobSpec, Reply};

use crate::world::*;

fn all_of(output: &str, workers: u32) -> JobSpec {
    JobSpec { min_workers: Some(workers), ..spec(output, workers) }
}

pub fn states<const N: usize>(world: &mut World, names: [&str; N]) -> [JobState; N] {
    names.map(|name| world.status_of(name).state)
}

#[test]
fn a_paused_job_gets_the_worker_that_it_has_evicted_back_from_a_younger_paused_job() {
    let mut world = World::running(3, all_of("out", 2));
    world.submit("younger", all_of("younger", 2));
    world.complain(1, FailureReason::Unfit("its scratch disk is full".into()));
    world.run(3 * TIMEOUT);
    assert_eq!(world.member_names(), ["w0", "w2"]);
    world.add_worker();
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running; 2]);

    [2, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(5 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running, Paused]);
    world.finish();
    world.add_worker();
    world.run(TIMEOUT);
    assert_eq!(world.status_of("younger").state, Running);
}

/// Both jobs have a checkpoint on the workers alone, and have just lost their last member. The younger has workers 2 and up.
fn rivals(younger_workers: u32) -> World {
    let mut world = World::running(2 + younger_workers as usize, all_of("out", 2));
    world.submit("younger", all_of("younger", younger_workers));
    world.checkpoint_on_peers(50);
    [1, 1 + younger_workers as usize].into_iter().for_each(|worker| world.kill_worker(worker));
    world
}

#[track_caller]
fn assert_younger_has_yielded(world: &mut World, stored_superstep: Option<u64>) {
    assert_eq!(states(world, ["job", "younger"]), [Running, Paused]);
    assert_eq!(world.status_of("younger").checkpoint_superstep, stored_superstep);
}

/// Once the younger job has workers again, it resumes from this superstep.
#[track_caller]
fn assert_younger_resumes_from(world: &mut World, superstep: u64) {
    (0..4).for_each(|_| world.add_worker());
    world.run(13 * TIMEOUT);
    let younger = world.status_of("younger");
    assert_eq!((younger.state, younger.superstep), (Running, superstep));
}

#[test]
fn a_younger_paused_job_yields_before_the_store_has_its_checkpoint_and_loses_nothing() {
    let mut world = rivals(2);
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, None);
    assert_younger_resumes_from(&mut world, 50);
}

#[test]
fn a_worker_that_keeps_restarting_does_not_keep_two_jobs_paused() {
    for period in [2, 6, 9, 11].map(|seconds| seconds * SECOND) {
        let mut world = World::running(8, all_of("out", 4));
        world.submit("younger", all_of("younger", 4));
        [0, 1, 4, 5].into_iter().for_each(|worker| world.kill_worker(worker));
        for restart in 0..(100 / period.as_secs()) as usize {
            world.add_worker();
            world.run(MOMENT);
            world.kill_worker(8 + restart);
            world.run(period);
        }
        assert_eq!(states(&mut world, ["job", "younger"]), [Running, Paused], "{period:?}");
    }
}

#[test]
fn a_new_leader_carries_the_upload_of_a_paused_job_on_after_an_outage_of_the_store() {
    let mut world = rivals(3);
    world.run(20 * TIMEOUT);
    world.storage.is_down = true;
    world.run(40 * TIMEOUT);
    world.kill_coordinator(0);
    world.storage.is_down = false;
    world.add_coordinator();
    world.run(20 * TIMEOUT);
    world.kill_worker(3);
    world.open_store();
    world.run(TIMEOUT);
    assert_younger_has_yielded(&mut world, Some(50));
}

#[test]
fn the_upload_of_a_paused_job_outlasts_a_store_that_is_full() {
    let mut world = rivals(2);
    world.run(TIMEOUT);
    world.files.refused.extend(0..4);
    world.open_store();
    world.storage.meddler = Some(|_, call| {
        let is_write = matches!(call, StoreCall::Put(_) | StoreCall::Create(_));
        is_write.then(|| Err(lockstep_store::Error::Unavailable("it is full".into())))
    });
    world.run(40 * TIMEOUT);
    world.storage.meddler = None;
    world.files.refused.clear();
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, Some(50));
}

#[test]
fn a_paused_job_uploads_the_newest_checkpoint_of_which_the_workers_have_every_segment() {
    let mut world = rivals(3);
    (2..4).for_each(|worker| _ = world.write_segment(worker, 60));
    world.open_store();
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, Some(50));
}

#[test]
fn a_job_whose_survivors_lack_part_of_its_checkpoint_yields_at_once() {
    let mut world = rivals(3);
    world.kill_worker(3);
    world.open_store();
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, None);
    assert_younger_resumes_from(&mut world, 0);
}

#[test]
fn an_older_job_does_not_wait_for_workers_that_cannot_save() {
    for younger_workers in [2, 3] {
        let mut world = rivals(younger_workers);
        world.files.refused.extend(0..5);
        world.run(5 * TIMEOUT);
        assert_younger_has_yielded(&mut world, None);
        assert_younger_resumes_from(&mut world, 50);
    }
}

#[test]
fn another_worker_uploads_the_segment_of_one_that_the_store_refuses() {
    let mut world = rivals(3);
    world.files.refused.insert(3);
    world.open_store();
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, Some(50));
}

#[test]
fn the_segment_of_a_refused_worker_is_uploaded_however_often_that_worker_falls_silent() {
    let mut world = rivals(3);
    world.files.refused.insert(3);
    for _ in 0..3 {
        world.run(TIMEOUT);
        world.workers[3].is_frozen = true;
        world.run(2 * TIMEOUT);
        world.workers[3].is_frozen = false;
    }
    world.open_store();
    world.run(7 * TIMEOUT);
    assert_younger_has_yielded(&mut world, Some(50));
}

#[test]
fn a_job_that_is_paused_for_memory_gets_the_workers_that_fitted_back_from_a_younger_paused_job() {
    let footprint = |mebibytes: u64| Footprint::in_memory(0, mebibytes << 20);
    let mut world = World::running(3, all_of("out", 2));
    world.executors.values_mut().for_each(|executor| executor.progress.own.footprint = Some(footprint(6)));
    world.checkpoint(5);
    world.begins_by_loading = true;
    world.kill_worker(1);
    world.run(MOMENT);
    world.submit("younger", all_of("younger", 2));
    world.add_worker_with(|config| config.name = "w1".into());
    world.add_worker();
    world.run(SECOND);
    world.kill_worker(4);
    world.complain(0, FailureReason::OutOfMemory(footprint(7)));
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Paused; 2]);

    world.begins_by_loading = false;
    world.run(5 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running, Paused]);
}

#[test]
fn a_younger_job_does_not_yield_while_an_outage_of_the_store_keeps_restarted_workers_away() {
    let mut world = World::running(4, all_of("out", 2));
    world.submit("younger", all_of("younger", 2));
    world.checkpoint_on_peers(7);
    let holder = world.executor(3).id;
    [0, 2].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Paused; 2]);
    world.storage.is_down = true;
    (0..2).for_each(|_| world.add_worker());
    world.run(10 * TIMEOUT);
    world.storage.is_down = false;
    world.run(3 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "younger"]), [Running; 2]);
    assert_eq!(world.executor(3).id, holder);
}

#[test]
fn a_younger_job_yields_to_an_older_one_that_has_nothing_to_lose_and_keeps_its_checkpoint() {
    for time_between_losses in [MOMENT, 30 * TIMEOUT] {
        let mut world = World::running(4, JobSpec { checkpoint_every: Some(0), ..all_of("out", 2) });
        world.submit("younger", all_of("younger", 2));
        (2..4).for_each(|worker| _ = world.write_segment(worker, 7));
        world.advance_to(7);
        world.kill_worker(2);
        world.run(time_between_losses);
        world.kill_worker(0);
        world.run(5 * TIMEOUT);
        assert_younger_has_yielded(&mut world, None);
        assert_younger_resumes_from(&mut world, 7);
    }
}

#[test]
fn jobs_that_yield_to_the_oldest_keep_their_checkpoints() {
    let mut world = World::running(6, JobSpec { checkpoint_every: Some(0), ..all_of("out", 2) });
    ["second", "younger"].into_iter().for_each(|name| _ = world.submit(name, all_of(name, 2)));
    (2..6).for_each(|worker| _ = world.write_segment(worker, 7));
    world.advance_to(7);
    for worker in [0, 2, 4] {
        world.kill_worker(worker);
        world.run(MOMENT);
    }
    world.run(5 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "second", "younger"]), [Running, Paused, Paused]);
    assert_younger_resumes_from(&mut world, 7);
    assert_eq!(world.status_of("second").superstep, 7);
}

#[test]
fn a_younger_job_that_cannot_resume_yields_to_an_older_one_and_keeps_its_checkpoint() {
    let mut world = World::running(4, JobSpec { checkpoint_every: Some(0), ..all_of("out", 1) });
    world.submit("younger", all_of("younger", 3));
    (1..4).for_each(|worker| _ = world.write_segment(worker, 7));
    world.advance_to(7);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.run(5 * TIMEOUT);
    assert_younger_has_yielded(&mut world, None);
    assert_younger_resumes_from(&mut world, 7);
}

/// The job needs all of its six workers, and has lost all but two. The rest of the cluster is idle.
fn stuck(idle_workers: usize, is_in_store: bool) -> World {
    let mut world = World::running(6, all_of("out", 6));
    world.checkpoint(7);
    world.checkpoint_on_peers(if is_in_store { 7 } else { 50 });
    (2..6).for_each(|worker| world.kill_worker(worker));
    (0..idle_workers).for_each(|_| world.add_worker());
    world
}

#[test]
fn a_job_that_the_cluster_has_long_been_too_small_for_gives_its_workers_up_if_that_costs_no_superstep() {
    let mut world = stuck(0, true);
    world.run(30 * TIMEOUT);
    assert_eq!(world.executors.len(), 2, "nobody else wants them");
    world.submit("small", all_of("small", 2));
    world.run(TIMEOUT);
    assert_eq!(states(&mut world, ["job", "small"]), [Paused, Running]);

    world.finish();
    (0..4).for_each(|_| world.add_worker());
    world.run(TIMEOUT);
    assert_eq!((world.status().state, world.resumed_superstep().unwrap()), (Running, 7));
}

#[test]
fn a_queued_job_gets_the_workers_of_a_long_paused_one() {
    let mut world = stuck(2, false);
    world.submit("large", all_of("large", 4));
    world.submit("small", spec("small", 3));
    world.run(12 * TIMEOUT);
    assert_eq!(states(&mut world, ["large", "small"]), [Queued; 2]);
    world.run(14 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "large", "small"]), [Paused, Running, Queued]);
}

#[test]
fn a_paused_job_gets_the_workers_of_an_older_one_that_has_long_been_paused() {
    for superstep in [7, 50] {
        let mut world = World::running(9, all_of("out", 6));
        world.checkpoint(7);
        world.checkpoint_on_peers(superstep);
        world.submit("second", all_of("second", 3));
        (2..9).for_each(|worker| world.kill_worker(worker));
        world.add_worker();
        world.submit("third", all_of("third", 1));
        world.run(26 * TIMEOUT);
        assert_eq!(states(&mut world, ["job", "second", "third"]), [Paused, Running, Queued]);
    }
}

fn add_worker_for(world: &mut World, job: &str) -> usize {
    world.add_worker_with(|config| config.only_job = Some(id(job)))
}

#[test]
fn the_job_of_a_run_gets_back_its_workers_although_a_stuck_job_was_submitted_before_it() {
    let mut world = World::running(6, all_of("out", 6));
    world.checkpoint(7);
    world.checkpoint_on_peers(50);
    (0..3).for_each(|_| _ = add_worker_for(&mut world, "own"));
    world.submit("own", all_of("own", 3));
    world.add_coordinator();
    world.kill_coordinator(0);
    world.run(4 * TIMEOUT);
    (1..9).for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "own"]), [Paused; 2]);
    (0..3).for_each(|_| _ = add_worker_for(&mut world, "own"));
    world.run(2 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "own"]), [Paused, Running]);
}

#[test]
fn the_second_of_two_runs_at_once_keeps_its_worker_from_a_job_that_was_left_open() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint(7);
    world.kill_coordinator(0);
    world.kill_worker(0);
    for name in ["first", "second"] {
        world.add_coordinator();
        add_worker_for(&mut world, name);
        world.run(4 * TIMEOUT);
        assert_eq!(world.submit(name, spec(name, 1)), Reply::Submitted);
        world.run(4 * TIMEOUT);
        assert_eq!(world.status_of("first").state, Running);
    }
    assert_eq!(states(&mut world, ["job", "second"]), [Paused, Running]);
}

#[test]
fn the_job_of_a_run_passes_the_queue_but_only_on_its_own_workers() {
    let mut world = World::running(3, all_of("out", 2));
    world.submit("older", all_of("older", 3));
    let own = add_worker_for(&mut world, "own");
    // A job that saves nothing cannot be paused, so it may not backfill.
    world.submit("own", JobSpec { checkpoint_every: Some(0), ..all_of("own", 2) });
    world.run(SECOND);
    assert_eq!(states(&mut world, ["older", "own"]), [Queued; 2]);
    let other = add_worker_for(&mut world, "own");
    world.run(SECOND);
    assert_eq!(states(&mut world, ["older", "own"]), [Queued, Running]);
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [0, 1, own, other]);
}

#[test]
fn other_jobs_neither_wait_for_the_job_of_a_run_nor_count_on_its_workers() {
    let mut world = World::default();
    world.add_coordinator();
    world.add_worker();
    let own = add_worker_for(&mut world, "own");
    world.submit("job", JobSpec { workers: None, ..spec("out", 1) });
    world.run(2 * SECOND);
    assert_eq!(world.status().state, Running);
    assert!(!world.executors.contains_key(&own));

    // The paused job could resume with the run's worker, but cannot have it, and so holds no turn for it.
    world.checkpoint(7);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.submit("younger", spec("younger", 1));
    world.run(SECOND);
    assert_eq!(states(&mut world, ["job", "younger"]), [Paused, Queued]);
    assert!(!world.status_of("younger").reason.unwrap().contains("behind job"));
}

#[test]
fn a_job_that_keeps_trying_a_bad_worker_gives_way_to_a_younger_paused_job() {
    let mut world = World::running(4, all_of("out", 2));
    world.checkpoint(7);
    world.submit("younger", all_of("younger", 2));
    [2, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    for _ in 0..200 {
        let is_the_jobs = |it: &&mut Executor| it.setup.as_ref().is_some_and(|setup| setup.id == id("job"));
        if let Some(executor) = world.executors.get_mut(&1).filter(is_the_jobs) {
            executor.progress.failure = Some(FailureReason::Unfit("its scratch disk is full".into()));
        }
        world.run(SECOND);
    }
    assert_eq!(states(&mut world, ["job", "younger"]), [Paused, Running]);
}

fn younger_job_in_a_recovery(one_member_has_all_segments: bool) -> World {
    let mut world = World::running(7, all_of("out", 2));
    world.checkpoint(3);
    world.submit("younger", all_of("younger", 4));
    for worker in 2..6 {
        world.executor(worker).progress.superstep = 50;
        let segment = world.write_segment(worker, 50).segment(world.executor(worker).rank);
        if one_member_has_all_segments {
            world.keep(2, segment.into());
        }
    }
    world.run(MOMENT);
    world.begins_by_loading = true;
    world.kill_worker(3);
    world.run(SECOND);
    world
}

#[test]
fn a_job_that_has_paused_in_a_recovery_yields_and_keeps_a_checkpoint_that_one_survivor_has_whole() {
    let mut world = younger_job_in_a_recovery(true);
    lose_three_at_once_and_yield(&mut world);
    assert_younger_resumes_from(&mut world, 50);
}

/// Six workers are left, and their code makes up for two.
#[test]
fn a_job_that_has_paused_in_a_recovery_after_three_losses_at_once_keeps_its_checkpoint_only_if_a_disk_returns()
 {
    for does_return in [false, true] {
        let mut world = younger_job_in_a_recovery(false);
        lose_three_at_once_and_yield(&mut world);
        if does_return {
            world.restart_worker(4);
        }
        assert_younger_resumes_from(&mut world, if does_return { 50 } else { 0 });
    }
}

fn lose_three_at_once_and_yield(world: &mut World) {
    [1, 4, 6].into_iter().for_each(|worker| world.kill_worker(worker));
    world.begins_by_loading = false;
    world.run(6 * TIMEOUT);
    assert_younger_has_yielded(world, None);
}

#[test]
fn a_job_that_has_paused_in_a_recovery_yields_and_keeps_its_checkpoint() {
    let mut world = younger_job_in_a_recovery(false);
    // The older job's last worker would not be enough for the younger.
    for worker in [1, 4, 6] {
        world.kill_worker(worker);
        world.run(MOMENT);
    }
    world.begins_by_loading = false;
    world.run(6 * TIMEOUT);
    assert_younger_has_yielded(&mut world, None);
    assert_younger_resumes_from(&mut world, 50);
}

#[test]
fn small_jobs_that_lose_half_of_the_cluster_at_once_keep_their_checkpoints() {
    for do_return in [false, true] {
        let mut world = World::running(6, JobSpec { checkpoint_every: Some(0), ..all_of("out", 2) });
        ["second", "younger"].into_iter().for_each(|name| _ = world.submit(name, all_of(name, 2)));
        (2..6).for_each(|worker| _ = world.write_segment(worker, 7));
        world.advance_to(7);
        [0, 2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
        world.run(5 * TIMEOUT);
        for worker in [0, 2, 4] {
            if do_return { _ = world.restart_worker(worker) } else { world.add_worker() }
        }
        world.run(13 * TIMEOUT);
        let shown =
            ["second", "younger"].map(|name| world.status_of(name)).map(|it| (it.state, it.superstep));
        assert_eq!(shown, [(Running, 7); 2]);
    }
}
