//! A job gives a checkpoint up only after a wait. That counts only time in which it could have run, and a new leader carries it on.

use std::ops::Range;

use lockstep_protocol::JobState::{Paused, Running};
use lockstep_protocol::{Build, FailureReason, Footprint, JobSpec};

use crate::safeguards::at_work;
use crate::world::*;

/// Each of so many leaders serves for 20 s.
fn change_leaders(world: &mut World, leaders: u32, build: Option<Build>) {
    for _ in 0..leaders {
        world.kill_coordinator(world.coordinators.len() - 1);
        world.add_coordinator_with(|it| it.build = build.unwrap_or(it.build));
        world.run(20 * SECOND);
    }
}

#[test]
fn leaders_that_keep_changing_neither_lengthen_nor_cut_the_wait_for_holders() {
    for (leaders, resumed) in [(5, Some(10)), (10, None)] {
        let mut world = at_work(World::with_workers(4), 4);
        (0..3).for_each(|worker| world.kill_worker(worker));
        change_leaders(&mut world, leaders, None);
        (0..3).for_each(|worker| _ = world.restart_worker(worker));
        world.run(2 * TIMEOUT);
        assert_eq!(world.status().state, Running);
        assert_eq!(world.resumed_superstep().filter(|&it| it > 0), resumed);
    }
}

#[test]
fn leaders_that_keep_changing_neither_lengthen_nor_cut_the_wait_for_a_build() {
    for (leaders, resumed) in [(4, Some(10)), (10, None)] {
        let mut world = at_work(World::with_workers(1), 1);
        let upgrade = Build { source: 1, dependencies: 1 };
        world.kill_worker(0);
        world.run(SECOND);
        world.add_worker_with(|it| it.build = upgrade);
        change_leaders(&mut world, leaders, Some(upgrade));
        world.restart_worker(0);
        world.run(2 * TIMEOUT);
        assert_eq!((world.status().state, world.resumed_superstep()), (Running, resumed));
    }
}

#[test]
fn a_wait_that_has_ended_does_not_shorten_the_next_one_under_a_new_leader() {
    let mut world = at_work(World::with_workers(4), 4);
    let mut holders = [0, 1, 2];
    for _ in 0..3 {
        holders.into_iter().for_each(|worker| world.kill_worker(worker));
        change_leaders(&mut world, 4, None);
        holders = holders.map(|worker| world.restart_worker(worker));
        world.assert_resumes_from(10);
    }
}

#[test]
fn time_without_workers_does_not_count_as_a_wait_after_a_checkpoint_could_not_be_read() {
    let mut world = at_work(World::with_workers(4), 4);
    world.begins_by_loading = true;
    world.kill_executor(0);
    world.run(SECOND);
    world.complain(0, FailureReason::SegmentUnreadable("timed out".into()));
    world.run(SECOND);
    assert_eq!(world.status().attempt.0, 3);
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.run(300 * SECOND);
    world.restart_worker(0);
    world.run(4 * TIMEOUT);
    (1..4).for_each(|worker| _ = world.restart_worker(worker));
    world.assert_resumes_from(10);
}

#[test]
fn time_with_only_a_worker_that_is_too_small_does_not_count_either() {
    let mut world = at_work(World::with_workers(4), 4);
    world.executor(0).progress.own.footprint = Some(Footprint::in_memory(30 << 20, 1));
    world.run(SECOND);
    world.begins_by_loading = true;
    world.kill_executor(0);
    world.run(SECOND);
    world.complain(0, FailureReason::SegmentUnreadable("timed out".into()));
    world.run(SECOND);
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.add_worker_with(|config| config.memory_bytes = 20 << 20);
    world.run(300 * SECOND);
    assert_eq!(world.status().state, Paused);
    world.restart_worker(0);
    world.add_worker();
    world.run(4 * TIMEOUT);
    (1..4).for_each(|worker| _ = world.restart_worker(worker));
    world.assert_resumes_from(10);
}

/// For so many seconds, the `cut_off` workers reach no other. A member fails if it misses another, or needs their files.
fn keep_apart(world: &mut World, cut_off: Range<usize>, seconds: u32) {
    (world.begins_by_loading, world.files.isolated) = (true, cut_off.clone().collect());
    for _ in 0..seconds / 5 {
        let attempt = world.plan().attempt;
        let members = world.executors.iter().filter(|(_, it)| it.progress.attempt == attempt);
        let members = Vec::from_iter(members.map(|(&worker, it)| (worker, it.rank)));
        world.run(TIMEOUT);
        if world.plan().attempt != attempt {
            continue;
        }
        let is_linked = members.iter().all(|(worker, _)| !cut_off.contains(worker));
        for &(worker, _) in &members {
            let is_missed =
                |other| other != worker && (cut_off.contains(&other) || cut_off.contains(&worker));
            let missed = Vec::from_iter(members.iter().filter(|it| is_missed(it.0)).map(|it| it.1));
            let needs_files = is_linked && world.resumed_superstep().is_some();
            let Some(Executor { progress, .. }) = world.executors.get_mut(&worker) else { continue };
            progress.failure = match missed.first() {
                Some(&peer) => Some(FailureReason::Unreachable(peer)),
                None => needs_files.then(|| FailureReason::SegmentUnreadable("timed out".into())),
            };
            progress.silent_peers = Some(missed);
        }
        world.run(2 * SECOND);
    }
}

#[test]
fn a_job_keeps_its_checkpoint_while_no_workers_reach_each_other_but_not_for_holders_that_stay_cut_off() {
    for (workers, cut_off, resumed) in [(6, 6, Some(10)), (8, 8, Some(10)), (6, 4, None)] {
        let mut world = World::with_workers(workers);
        world.submit("job", JobSpec { min_workers: Some(2), ..spec("out", 4) });
        world.run(30 * SECOND);
        world.checkpoint_on_peers(10);
        keep_apart(&mut world, 0..cut_off, 600);
        assert_eq!(world.resumed_superstep(), resumed, "{cut_off} of {workers}: {:?}", world.status().reason);
        if let Some(superstep) = resumed {
            world.files.isolated.clear();
            world.assert_resumes_from(superstep);
        }
    }
}

/// This member and the others miss each other, while all still reach the leader.
fn cut_off(world: &mut World, worker: usize) {
    world.files.isolated = [worker].into_iter().collect();
    let members = Vec::from_iter(world.executors.iter().map(|(&member, it)| (member, it.rank)));
    for (&member, Executor { progress, .. }) in &mut world.executors {
        let missed = members.iter().filter(|(peer, _)| (member == worker) != (*peer == worker));
        let missed = Vec::from_iter(missed.map(|&(_, rank)| rank));
        (progress.failure, progress.silent_peers) =
            (Some(FailureReason::Unreachable(missed[0])), Some(missed));
    }
}

#[test]
fn two_machines_are_covered_although_a_third_was_once_cut_off() {
    for cuts in [0, 1] {
        let mut world = World::with_workers(8);
        world.submit("job", JobSpec { min_workers: Some(2), ..spec("out", 5) });
        world.run(30 * SECOND);
        world.checkpoint_on_peers(5);
        world.run(4 * TIMEOUT);
        (0..cuts).for_each(|_| cut_off(&mut world, 4));
        world.run(4 * TIMEOUT);
        assert_eq!(world.executors.contains_key(&4), cuts == 0, "{:?}", world.member_names());
        world.files.isolated.clear();
        world.run(120 * SECOND);
        world.checkpoint_on_peers(10);
        world.run(4 * TIMEOUT);
        assert_eq!(world.status().peer_checkpoint_superstep, Some(10));
        cut_off(&mut world, 0);
        world.kill_worker(7);
        world.run(600 * SECOND);
        assert!(!world.executors.contains_key(&0));
        assert_eq!(world.resumed_superstep(), Some(10), "the checkpoint is lost after {cuts} earlier cuts");
    }
}
