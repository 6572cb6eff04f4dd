//! A job gives no checkpoint up while it may exist, and does not stop saving in silence. The store gets none, unless a test says so.

use lockstep_checkpoint::keeper::Event;
use lockstep_protocol::JobState::{Queued, Recovering, Running};
use lockstep_protocol::{Build, FailureReason, JobSpec, Phase, Rank};

use crate::world::*;

/// Returns a job that can go on with any one worker, and has taken ten seconds for each of its ten supersteps.
pub fn at_work(mut world: World, members: u32) -> World {
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", members) });
    for superstep in 1..=10 {
        world.run(10 * SECOND - MOMENT);
        world.checkpoint_on_peers(superstep);
    }
    world
}

/// Worker 1 has no room for its segment.
fn miss_checkpoint(world: &mut World, superstep: u64) {
    let name = world.write_segment(0, superstep);
    world.tell(1, Event::Refused("its disk is full".into()));
    world.tell(1, Event::Missed(name));
    world.advance_to(superstep);
}

#[test]
fn dead_holders_are_awaited_for_as_long_as_the_work_took_under_any_leader() {
    for (has_new_leader, absence, resumed) in
        [(false, 80, Some(30)), (true, 80, Some(30)), (false, 130, None), (true, 150, None)]
    {
        let mut world = at_work(World::with_workers(4), 4);
        // Most supersteps are now short.
        (11..=30).for_each(|superstep| world.checkpoint_on_peers(superstep));
        (0..4).for_each(|worker| world.kill_worker(worker));
        if has_new_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.add_worker();
        world.run(absence * SECOND);
        (0..4).for_each(|worker| _ = world.restart_worker(worker));
        world.run(2 * TIMEOUT);
        assert_eq!(world.status().attempt.0, 2);
        assert_eq!(world.resumed_superstep().filter(|&it| it >= 10), resumed, "{has_new_leader} {absence}");
    }
}

#[test]
fn an_outage_of_the_store_does_not_use_up_the_wait() {
    let mut world = at_work(World::with_workers(4), 4);
    (0..3).for_each(|worker| world.kill_worker(worker));
    world.cut_from_stores.push(0);
    world.run(120 * SECOND);
    world.cut_from_stores.clear();
    world.run(2 * TIMEOUT);
    (0..3).for_each(|worker| _ = world.restart_worker(worker));
    world.assert_resumes_from(10);
}

#[test]
fn nobody_waits_after_a_loss_that_the_code_covers_or_for_workers_that_keep_nothing() {
    for (is_ephemeral, losses) in [(false, 2), (true, 3)] {
        let mut world = World::with_workers(0);
        (0..4).for_each(|_| _ = world.add_worker_with(|it| it.is_ephemeral = is_ephemeral));
        world.run(SECOND);
        let mut world = at_work(world, 4);
        (0..losses).for_each(|worker| world.kill_worker(worker));
        world.run(SECOND);
        world.assert_job(Running, 2, "");
    }
}

#[test]
fn a_lone_member_is_awaited_beside_an_old_disk_under_any_leader() {
    for has_new_leader in [false, true] {
        let mut world = at_work(World::with_workers(2), 2);
        world.kill_worker(0);
        for superstep in 11..=20 {
            world.run(10 * SECOND);
            world.checkpoint_on_peers(superstep);
        }
        world.kill_worker(1);
        if has_new_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.restart_worker(0);
        world.run(40 * SECOND);
        world.assert_job(Recovering, 2, "waiting a moment for worker w1");
        world.restart_worker(1);
        world.assert_resumes_from(20);
    }
}

#[test]
fn a_checkpoint_that_cannot_be_read_is_tried_for_as_long_as_its_work_took() {
    let mut world = at_work(World::with_workers(2), 2);
    world.begins_by_loading = true;
    world.kill_executor(0);
    for (seconds, is_kept) in [(70, true), (90, false)] {
        for _ in 0..seconds {
            world.run(SECOND);
            let is_read = world.resumed_superstep() == Some(10);
            for executor in world.executors.values_mut().filter(|_| is_read) {
                executor.progress.failure = Some(FailureReason::SegmentUnreadable("timed out".into()));
            }
        }
        assert_eq!(world.resumed_superstep() == Some(10), is_kept);
    }
}

#[test]
fn a_checkpoint_stays_beside_newer_ones_that_survive_less_until_the_cluster_is_whole_again() {
    let mut world = at_work(World::with_workers(4), 2);
    for (is_frozen, supersteps) in [(true, 11..15), (false, 15..19)] {
        (2..4).for_each(|spare| world.workers[spare].is_frozen = is_frozen);
        for superstep in supersteps {
            world.run(2 * TIMEOUT);
            world.checkpoint_on_peers(superstep);
        }
        assert_eq!(world.kept_supersteps(0).contains(&10), is_frozen);
    }
}

#[test]
fn a_member_that_keeps_no_segment_is_named_and_then_replaced_and_no_files_pile_up() {
    let mut world = at_work(World::with_workers(2), 2);
    (11..50).for_each(|superstep| miss_checkpoint(&mut world, superstep));
    world.assert_job(Running, 1, "");
    assert_eq!(world.status().saving.obstacle.as_deref(), Some("worker w1: its disk is full"));
    assert_eq!(world.kept_supersteps(0).last(), Some(&10));
    world.add_worker();
    world.run(TIMEOUT);
    assert_eq!(
        (world.member_names(), world.status().saving.obstacle),
        (vec!["w0".into(), "w2".into()], None)
    );
}

#[test]
fn a_checkpoint_that_the_store_has_gives_way_to_a_new_segment() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(4);
    miss_checkpoint(&mut world, 5);
    assert_eq!([0, 1].map(|worker| world.kept_supersteps(worker)), [vec![4], vec![]]);
}

#[test]
fn a_leaver_takes_no_directive_from_before_its_notice_for_a_dismissal() {
    let mut world = World::running(3, spec("out", 2));
    world.delay_directives(2, |world| {
        world.run(2 * SECOND);
        world.loses_directives = Some(2);
        world.checkpoint_on_peers(1);
        world.give_notice(2);
    });
    world.run(MOMENT);
    assert!(world.kept_supersteps(2) == [1] && !world.workers[2].is_dead);
    world.loses_directives = None;
    world.run(2 * SECOND);
    assert!(world.workers[2].is_dead);
}

#[test]
fn leavers_finish_an_upload_of_which_the_store_has_a_lost_workers_segment() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(2);
    world.advance_to(9);
    world.files.isolated.extend(0..2);
    world.files.refused.insert(1);
    world.open_store();
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(2 * SECOND);
    world.kill_worker(0);
    world.run(SECOND);
    assert!(!world.workers[1].is_dead);
    world.files.refused.clear();
    world.run(2 * TIMEOUT);
    let stored = world.coordinators[0].machine.ledger().jobs[&id("job")].newest_checkpoint();
    assert!(stored.is_some_and(|it| it.superstep >= 9), "{stored:?}");
}

#[test]
fn a_notice_of_two_seconds_is_enough_for_a_move() {
    let mut world = World::with_workers(1);
    world.add_worker_with(|it| it.notice = 2 * SECOND);
    world.run(SECOND);
    world.submit("job", spec("out", 2));
    world.give_notice(1);
    world.run(2 * SECOND);
    assert_eq!((world.status().attempt.0, world.status().moves), (1, 1));
}

#[test]
fn a_checkpoint_whose_last_segment_is_unreported_as_an_executor_dies_is_resumed_from() {
    let mut world = at_work(World::with_workers(2), 2);
    world.workers[1].is_frozen = true;
    (0..2).for_each(|worker| _ = world.write_segment(worker, 11));
    world.kill_executor(0);
    world.run(MOMENT);
    world.workers[1].is_frozen = false;
    world.run(MOMENT);
    assert_eq!(world.resumed_superstep(), Some(11));
}

#[test]
fn a_segment_that_was_never_written_is_not_waited_for() {
    let mut world = at_work(World::with_workers(2), 2);
    world.write_segment(0, 11);
    world.kill_executor(0);
    world.run(MOMENT);
    assert_eq!(world.resumed_superstep(), Some(10));
}

#[test]
fn a_machine_that_stays_away_after_a_restart_of_everything_costs_a_long_job_no_long_wait() {
    for has_notice in [false, true] {
        let mut world = World::running(4, JobSpec { min_workers: Some(2), ..spec("out", 4) });
        for superstep in 1..=30 {
            world.run(10 * SECOND);
            world.checkpoint_on_peers(100 * superstep);
        }
        world.files.isolated.extend(0..4);
        world.checkpoint_on_peers(3010);
        (0..4).filter(|_| has_notice).for_each(|worker| world.give_notice(worker));
        world.run(SECOND);
        world.kill_coordinator(0);
        (0..4).for_each(|worker| world.kill_worker(worker));
        world.run(100 * SECOND);
        world.add_coordinator();
        (1..4).for_each(|worker| _ = world.restart_worker(worker));
        world.run(3 * TIMEOUT);
        world.assert_job(Running, 2, "");
        assert_eq!(world.resumed_superstep(), Some(3000));
    }
}

#[test]
fn the_reported_checkpoint_survives_the_losses_that_the_status_names() {
    for (machines, workers, survives) in [(1, 1, [0, 0]), (1, 3, [0, 2]), (2, 4, [1, 1]), (5, 5, [2, 2])] {
        let mut world = World::on_machines(
            machines,
            workers,
            JobSpec { min_workers: Some(1), ..spec("out", workers as u32) },
        );
        assert_eq!(world.status().saving.survives, Default::default());
        world.checkpoint_on_peers(7);
        let shown = world.status().saving.survives;
        assert_eq!([shown.machines, shown.workers], survives);
        let is_lost =
            |worker: &usize| worker % machines < shown.machines as usize || *worker < shown.workers as usize;
        (0..workers).filter(is_lost).for_each(|worker| world.kill_worker(worker));
        world.kill_executor(workers - 1);
        world.assert_resumes_from(7);
    }
}

#[test]
fn an_older_checkpoint_on_returning_disks_does_not_beat_a_newer_one_in_the_store() {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint_on_peers(3);
    let old_disks = world.files.disks.clone();
    world.checkpoint(8);
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.files.disks = old_disks;
    (0..2).for_each(|worker| _ = world.restart_worker(worker));
    world.add_coordinator();
    world.assert_resumes_from(8);
}

#[test]
fn the_files_of_lost_machines_are_made_again_without_a_newer_checkpoint() {
    // An upload repairs its own checkpoint, so in the second case it is stuck on an older one.
    for first in [5, 4] {
        let mut world = World::running(3, spec("out", 3));
        (first..=5).for_each(|superstep| world.checkpoint_on_peers(superstep));
        for worker in 0..4 {
            world.kill_worker(worker);
            world.add_worker();
            world.run(SECOND);
        }
        world.assert_resumes_from(5);
    }
}

#[test]
fn a_segment_that_the_store_has_is_not_taken_for_lost_with_its_worker() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.files.isolated.extend(0..2);
    world.files.refused.insert(1);
    world.open_store();
    world.checkpoint_on_peers(5);
    world.kill_worker(0);
    world.run(TIMEOUT);
    world.files.refused.clear();
    world.assert_resumes_from(5);
}

#[test]
fn the_upload_of_the_last_checkpoint_lets_the_output_go_first() {
    let mut world = World::running(2, spec("out", 2));
    world.executors.values_mut().for_each(|it| it.progress.phase = Phase::Writing);
    (0..2).for_each(|worker| _ = world.write_segment(worker, 1));
    world.run(MOMENT);
    assert!(world.files.uploads.is_empty());
    world.run(MOMENT);
    assert!(!world.files.uploads.is_empty());
}

#[test]
fn a_job_that_waits_for_its_holders_keeps_only_the_workers_that_it_needs_from_later_jobs() {
    let mut world = at_work(World::with_workers(4), 4);
    (0..3).for_each(|worker| world.kill_worker(worker));
    (0..4).for_each(|_| world.add_worker());
    for name in ["second", "third"] {
        world.submit(name, spec(name, 1));
    }
    world.run(3 * TIMEOUT);
    let states = ["job", "second", "third"].map(|name| world.status_of(name).state);
    assert_eq!(states, [Recovering, Running, Queued]);
    world.restart_worker(0);
    world.assert_resumes_from(10);
}

#[test]
fn a_spare_that_comes_late_does_not_cost_the_work_that_a_member_could_not_save() {
    let mut world = at_work(World::with_workers(2), 2);
    (11..200).for_each(|superstep| miss_checkpoint(&mut world, superstep));
    world.add_worker();
    (200..250).for_each(|superstep| miss_checkpoint(&mut world, superstep));
    world.assert_job(Running, 1, "");
    assert_eq!(world.status().saving.obstacle.as_deref(), Some("worker w1: its disk is full"));
}

#[test]
fn a_job_waits_for_its_build_for_as_long_as_its_work_took() {
    for (absence, resumed) in [(90, Some(10)), (120, None)] {
        let mut world = at_work(World::with_workers(1), 1);
        let upgrade = Build { source: 1, dependencies: 1 };
        world.kill_worker(0);
        world.run(SECOND);
        world.kill_coordinator(0);
        world.add_coordinator_with(|it| it.build = upgrade);
        world.add_worker_with(|it| it.build = upgrade);
        world.run(absence * SECOND);
        world.restart_worker(0);
        world.run(2 * TIMEOUT);
        assert_eq!((world.status().state, world.resumed_superstep()), (Running, resumed));
    }
}

#[test]
fn a_checkpoint_stays_until_it_is_synced_although_newer_ones_come_sooner() {
    let mut world = World::running(1, spec("out", 1));
    (1..=2).for_each(|superstep| world.checkpoint_on_peers(superstep));
    for superstep in 3..=8 {
        let name = world.write_segment(0, superstep).segment(Rank(0)).into();
        world.tell(0, Event::Syncing(name, 1));
        world.advance_to(superstep);
    }
    // These are being uploaded, synced, next to be synced, and the newest.
    assert_eq!(world.kept_supersteps(0), [1, 2, 3, 8]);
}

#[test]
fn a_former_member_that_reaches_nobody_does_not_keep_newer_checkpoints_from_being_protected() {
    let mut world = World::running(6, JobSpec { min_workers: Some(2), ..spec("out", 6) });
    world.checkpoint_on_peers(5);
    world.files.isolated.insert(1);
    world.complain(1, FailureReason::Unfit("its network card has failed".into()));
    world.kill_worker(2);
    world.assert_resumes_from(5);
    for superstep in 6..12 {
        world.run(TIMEOUT);
        world.checkpoint_on_peers(superstep);
    }
    world.run(3 * TIMEOUT);
    let status = world.status();
    assert_eq!((status.peer_checkpoint_superstep, status.saving.survives.machines), (Some(11), 2));
}
