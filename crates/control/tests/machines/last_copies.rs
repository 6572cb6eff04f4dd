//! A worker that has notice does not go with the only copies of a checkpoint, whatever has become of its attempt.

use lockstep_control::{GRACE, coordinator};
use lockstep_protocol::JobState::{Loading, Paused, Running};
use lockstep_protocol::{CheckupSpec, FailureReason, JobSpec, Phase, Reply, Request};

use crate::world::*;

/// The job has computed for 50 seconds, and the store is too slow to get its checkpoint.
fn unsaved(workers: usize, members: u32, min_workers: u32) -> World {
    let mut world =
        World::running(workers, JobSpec { min_workers: Some(min_workers), ..spec("out", members) });
    for executor in world.executors.values_mut() {
        let timing = &mut executor.progress.own.timing;
        (timing.supersteps, timing.superstep_micros) = (50, 50_000_000);
    }
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world
}

/// The leavers go without waiting for their time to run out, and the job stays paused. It resumes without them.
#[track_caller]
fn assert_pauses_and_keeps_checkpoint(world: &mut World, leavers: &[usize]) {
    world.run(SECOND);
    assert!(leavers.iter().all(|&worker| world.workers[worker].is_dead));
    assert_eq!(world.status().state, Paused);
    world.assert_resumes_from(50);
}

/// The store is the only place left, and the workers wait for it.
#[track_caller]
fn assert_stores_before_leaving(world: &mut World, leavers: &[usize]) {
    world.run(SECOND);
    assert!(
        leavers.iter().all(|&worker| !world.workers[worker].is_dead),
        "they have gone with the only copies"
    );
    world.open_store();
    world.run(2 * SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
    assert!(leavers.iter().all(|&worker| world.workers[worker].is_dead));
}

#[test]
fn a_leaver_hands_on_after_a_loss_although_the_job_must_pause() {
    for (min_workers, kill) in [(2, World::kill_worker as fn(&mut World, usize)), (3, World::kill_executor)] {
        let mut world = unsaved(3, 3, min_workers);
        world.give_notice(1);
        kill(&mut world, 0);
        world.run(MOMENT);
        assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
    }
}

#[test]
fn workers_whose_notices_come_in_a_pause_go_one_after_another_and_leave_the_checkpoint() {
    let mut world = unsaved(5, 5, 5);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.give_notice(3);
    world.run(MOMENT);
    assert!(world.workers[3].is_dead);
    world.assert_job(Paused, 1, "");
    world.run(4 * TIMEOUT);
    world.give_notice(1);
    world.run(MOMENT);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
}

fn lend_to_checkup(world: &mut World, workers: u32) {
    world.run(TIMEOUT);
    let checkup = CheckupSpec { exchange_bytes: Vec::new(), rounds: None, time_limit: DAY };
    let spec = JobSpec { checkup: Some(Box::new(checkup)), ..spec("checkup", workers) };
    assert_eq!(world.submit("checkup", spec), Reply::Submitted);
    world.run(TIMEOUT);
    assert_eq!(world.status_of("checkup").state, Loading);
}

#[test]
fn leavers_that_a_checkup_has_borrowed_still_hand_the_checkpoint_on() {
    for borrowed in [1, 4] {
        let mut world = unsaved(5, 5, 5);
        world.kill_worker(0);
        lend_to_checkup(&mut world, borrowed);
        world.give_notice(3);
        world.run(SECOND);
        assert!(!world.status_of("checkup").state.has_ended());
        world.give_notice(1);
        world.run(SECOND);
        world.send(0, Request::Cancel(id("checkup").into()));
        assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
    }
}

#[test]
fn the_last_member_saves_the_checkpoint_although_a_checkup_has_borrowed_it() {
    let mut world = unsaved(2, 2, 2);
    world.kill_worker(0);
    lend_to_checkup(&mut world, 1);
    assert_eq!(world.status().checkpoint_superstep, None);
    world.give_notice(1);
    world.open_store();
    world.run(SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn a_worker_that_storage_has_refused_hands_on_when_its_notice_comes_in_a_pause() {
    let mut world = unsaved(3, 3, 3);
    world.complain(1, FailureReason::Refused("the store is read-only".into()));
    world.kill_worker(0);
    world.run(SECOND);
    world.assert_job(Paused, 1, "");
    world.give_notice(1);
    world.run(MOMENT);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
}

#[test]
fn a_leaver_hands_on_if_a_loss_pauses_the_job_before_its_move_has_resumed() {
    let mut world = unsaved(3, 3, 2);
    world.give_notice(1);
    world.run(SECOND);
    assert_eq!(world.status().moves, 1);
    world.kill_worker(0);
    world.run(SECOND);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
}

#[test]
fn a_paused_job_does_not_give_up_what_silent_members_have_for_the_sake_of_a_leaver() {
    let mut world = unsaved(5, 5, 5);
    world.cut_pairs.extend([(0, 0), (0, 1)]);
    world.run(4 * TIMEOUT);
    world.give_notice(3);
    world.run(GRACE);
    assert!(world.workers[3].is_dead);
    world.assert_job(Paused, 1, "");
    world.cut_pairs.clear();
    world.assert_resumes_from(50);
}

#[test]
fn the_last_members_of_a_paused_job_save_its_checkpoint_before_they_leave() {
    let mut world = unsaved(2, 2, 2);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.give_notice(1);
    assert_stores_before_leaving(&mut world, &[1]);
}

#[test]
fn a_checkup_borrows_the_workers_of_a_paused_job_that_uploads_to_a_slow_store() {
    let mut world = unsaved(3, 3, 3);
    world.kill_worker(0);
    world.run(5 * TIMEOUT);
    assert!(!world.files.uploads.is_empty());
    lend_to_checkup(&mut world, 2);
}

#[test]
fn a_paused_job_saves_its_checkpoint_although_nobody_asks_for_the_workers() {
    let mut world = unsaved(3, 3, 3);
    world.kill_worker(0);
    world.run(SECOND);
    world.open_store();
    world.run(SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
    world.assert_job(Paused, 1, "");
    assert_eq!(world.executors.len(), 2);
}

#[test]
fn the_superstep_that_a_checkpoint_has_shown_does_not_fall_when_a_member_is_lost() {
    let mut world = World::running(3, spec("out", 2));
    world.advance_to(9);
    (0..2).for_each(|worker| _ = world.write_segment(worker, 10));
    world.run(MOMENT);
    assert_eq!(world.status().superstep, 10);
    world.hanging_prefix = Some("log/");
    world.kill_worker(0);
    world.run(MOMENT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.superstep), (1, 10));
}

/// One of two members has died. Both had passed another barrier, and the other has a copy of its segment.
fn paused_before_its_checkpoint_is_reported() -> World {
    let mut world = unsaved(2, 2, 2);
    let name = world.write_segment(0, 51);
    world.kill_worker(0);
    world.run(MOMENT);
    assert_eq!(world.status().state, Paused);
    (0..2).for_each(|rank| world.keep(1, name.segment(lockstep_protocol::Rank(rank)).into()));
    world
}

#[test]
fn a_paused_job_shows_no_superstep_behind_its_checkpoint() {
    let mut world = paused_before_its_checkpoint_is_reported();
    let superstep = world.status().superstep;
    world.open_store();
    world.run(TIMEOUT);
    let status = world.status();
    assert_eq!((status.state, status.superstep), (Paused, superstep));
    assert!(Some(superstep) >= status.checkpoint_superstep.max(status.peer_checkpoint_superstep));
    let stored = world.coordinators[0].machine.ledger().jobs[&id("job")].newest_checkpoint();
    assert_eq!(stored.map(|it| it.superstep), Some(51));
    world.assert_resumes_from(51);
    assert_eq!(world.status().checkpoint_superstep, Some(51));
}

#[test]
fn a_paused_job_saves_a_checkpoint_that_was_taken_after_the_last_report() {
    let mut world = unsaved(2, 2, 2);
    let name = world.write_segment(0, 51);
    world.kill_worker(0);
    while !world.executor(1).orders.halt {
        world.run(MOMENT / 8);
    }
    assert_ne!(world.status().state, Paused);
    world.executor(1).progress.superstep = 51;
    (0..2).for_each(|rank| world.keep(1, name.segment(lockstep_protocol::Rank(rank)).into()));
    world.open_store();
    world.run(TIMEOUT);
    let status = world.status();
    assert_eq!((status.state, status.superstep, status.checkpoint_superstep), (Paused, 51, Some(51)));
    world.assert_resumes_from(51);
}

#[test]
fn leavers_hand_the_checkpoint_on_although_their_move_is_too_slow() {
    let mut world = unsaved(4, 4, 2);
    world.ignores_stops = true;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    // The rest of the notice is not needed.
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.kill_worker(2);
    world.assert_resumes_from(50);
}

#[test]
fn leavers_hand_the_checkpoint_on_while_the_job_loads() {
    let mut world = unsaved(5, 5, 2);
    world.kill_worker(4);
    world.run(SECOND);
    (0..3).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    (0..3).for_each(|worker| world.kill_worker(worker));
    world.assert_resumes_from(50);
}

#[test]
fn a_slow_move_is_waited_for_if_its_checkpoint_has_been_copied_in_time() {
    let mut world = unsaved(4, 4, 2);
    world.ignores_stops = true;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(5 * SECOND);
    world.checkpoint_on_peers(51);
    world.run(8 * SECOND);
    world.ignores_stops = false;
    world.run(SECOND);
    assert_eq!((world.status().moves, world.status().attempt.0), (1, 1));
}

#[test]
fn a_move_is_waited_for_although_one_slow_link_holds_its_checkpoint_up_for_most_of_the_wait() {
    let mut world = unsaved(4, 4, 2);
    world.ignores_stops = true;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(11 * SECOND);
    world.checkpoint_on_peers(51);
    world.ignores_stops = false;
    world.run(SECOND);
    assert_eq!((world.status().moves, world.status().attempt.0), (1, 1));
}

#[test]
fn leavers_hand_on_although_the_leader_changes_within_their_notice() {
    let mut world = unsaved(3, 2, 2);
    world.add_coordinator();
    world.run(TIMEOUT);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(6 * SECOND);
    world.kill_coordinator(0);
    while world.ask(Request::Status(id("job").into())) == Reply::NotLeader {
        world.run(MOMENT);
    }
    world.assert_resumes_from(50);
}

#[test]
fn leavers_hand_on_although_a_spare_that_has_only_just_come_falls_silent() {
    let mut world = unsaved(5, 2, 2);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert_eq!(world.plan().attempt.0, 2);
    world.workers[2].is_frozen = true;
    world.assert_resumes_from(50);
}

#[test]
fn leavers_hand_on_to_a_spare_that_was_evicted_long_ago() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.complain(0, FailureReason::Unfit("its executor was silent".into()));
    world.run(SECOND);
    assert_eq!(world.member_names(), ["w2", "w1"]);
    world.checkpoint_on_peers(50);
    world.run(4 * TIMEOUT);
    world.begins_by_loading = true;
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1, 2]);
}

#[test]
fn leavers_hand_on_while_the_next_attempt_is_slow_to_be_logged() {
    for is_lost in [true, false] {
        let mut world = unsaved(4, 2, 2);
        world.hanging_prefix = Some("log/");
        world.give_notice(0);
        if is_lost {
            world.kill_worker(1)
        } else {
            world.give_notice(1)
        }
        world.run(8 * SECOND);
        world.answer_late();
        world.run(MOMENT);
        world.assert_resumes_from(50);
    }
}

#[test]
fn a_job_that_loses_a_member_while_its_move_is_being_logged_still_counts_on_the_spare() {
    let mut world = unsaved(3, 2, 1);
    world.hanging_prefix = Some("log/");
    world.give_notice(0);
    world.run(MOMENT);
    assert!(world.executor(0).progress.stopped.is_some() && world.status().moves == 0);
    world.kill_worker(1);
    world.run(MOMENT);
    let status = world.status();
    assert!(status.state != Paused && !world.executor(0).orders.halt, "{:?}", status.reason);
    world.answer_late();
    world.run(MOMENT);
    assert!(world.member_names().contains(&"w2".into()));
    world.assert_resumes_from(50);
}

#[test]
fn leavers_do_not_wait_for_the_store_if_other_workers_stay() {
    let mut world = unsaved(4, 2, 2);
    world.begins_by_loading = false;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert!(
        world.workers[0].is_dead && world.workers[1].is_dead && world.status().checkpoint_superstep.is_none()
    );
    world.assert_resumes_from(50);

    let mut world = unsaved(3, 3, 3);
    (0..2).for_each(|worker| world.give_notice(worker));
    assert_pauses_and_keeps_checkpoint(&mut world, &[0, 1]);
}

/// The job's two members begin to write, and so many of them get notice.
fn writing_with_notice(workers: usize, leavers: usize) -> World {
    let mut world = unsaved(workers, 2, 2);
    for worker in 0..2 {
        world.executor(worker).progress.phase = Phase::Writing;
    }
    (0..leavers).for_each(|worker| world.give_notice(worker));
    world
}

#[test]
fn writers_that_have_the_only_copies_get_the_whole_wait_and_then_hand_them_on_or_save_them() {
    for has_spares in [true, false] {
        let mut world = writing_with_notice(if has_spares { 4 } else { 2 }, 2);
        world.run(15 * SECOND - MOMENT);
        assert!(world.plan().attempt.0 == 1 && !world.executor(0).orders.halt);
        match has_spares {
            true => world.assert_resumes_from(50),
            false => assert_stores_before_leaving(&mut world, &[0, 1]),
        }
    }
}

#[test]
fn the_last_upload_is_hurried_if_all_writers_have_notice() {
    let mut world = writing_with_notice(2, 2);
    world.open_store();
    world.run(MOMENT);
    (0..2).for_each(|worker| _ = world.write_segment(worker, 51));
    world.run(MOMENT / 4);
    assert!(world.storage.objects.keys().any(|path| path.contains("/checkpoints/1-51/")));
}

#[test]
fn writers_hand_the_checkpoint_on_although_neither_they_nor_the_store_get_on() {
    let mut world = writing_with_notice(4, 2);
    world.run(SECOND);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.assert_resumes_from(50);
}

#[test]
fn the_only_member_of_a_job_hands_its_states_to_a_spare_if_the_store_is_too_slow_for_its_notice() {
    let mut world = World::running(2, spec("out", 1));
    world.run(30 * SECOND);
    let timing = &mut world.executor(0).progress.own.timing;
    (timing.supersteps, timing.superstep_micros) = (50, 30_000_000);
    world.advance_to(50);
    world.begins_by_loading = true;
    world.give_notice(0);
    while !world.executors.contains_key(&1) {
        world.run(MOMENT / 4);
    }
    world.assert_resumes_from(50);
    assert_eq!(world.status().supersteps_redone, 0);
}

#[test]
fn executors_that_all_stall_for_two_failure_timeouts_keep_their_checkpoint() {
    let mut world = unsaved(2, 2, 2);
    world.executors.values_mut().for_each(|it| it.is_frozen = true);
    world.run(2 * TIMEOUT);
    world.assert_resumes_from(50);
}

#[test]
fn an_upload_goes_on_when_its_job_stops_for_leavers() {
    for (workers, members) in [(4, 2), (3, 3)] {
        let mut world = unsaved(workers, members, members);
        let running = |world: &World| {
            Vec::from_iter(world.files.uploads.iter().map(|(&worker, (id, _))| (worker, *id)))
        };
        let before = running(&world);
        (0..2).for_each(|worker| world.give_notice(worker));
        world.run(MOMENT / 4);
        assert!(!before.is_empty() && running(&world) == before);
        world.open_store();
        world.run(2 * SECOND);
        assert_eq!(world.status().checkpoint_superstep, Some(50));
    }
}

#[test]
fn members_that_all_get_notice_while_they_load_save_the_checkpoint_that_they_hold() {
    let mut world = unsaved(3, 2, 2);
    world.kill_worker(0);
    world.run(SECOND);
    (1..3).for_each(|worker| world.give_notice(worker));
    assert_stores_before_leaving(&mut world, &[1, 2]);
}

#[test]
fn a_leaver_hands_on_under_the_new_leader_of_a_job_that_has_long_been_paused() {
    let mut world = unsaved(3, 3, 3);
    world.add_coordinator();
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    world.run(SECOND);
    assert!(world.coordinators[0].is_dead);
    world.give_notice(1);
    world.run(2 * TIMEOUT);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
}

#[test]
fn a_leaver_of_a_paused_job_waits_for_an_heir_that_is_late_to_find_the_new_leader() {
    for delay in [SECOND, 2 * TIMEOUT] {
        let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
        world.add_coordinator();
        world.checkpoint(10);
        world.checkpoint_on_peers(50);
        // The supersteps are so short that the store is not waited for.
        for timing in world.executors.values_mut().map(|it| &mut it.progress.own.timing) {
            (timing.supersteps, timing.superstep_micros) = (50, 50_000);
        }
        world.begins_by_loading = true;
        world.kill_worker(0);
        world.run(4 * TIMEOUT);
        world.workers[2].is_frozen = true;
        world.kill_coordinator(0);
        while world.ask(Request::Status(id("job").into())) == Reply::NotLeader {
            world.run(MOMENT);
        }
        world.give_notice(1);
        world.run(delay);
        world.workers[2].is_frozen = false;
        world.run(TIMEOUT);
        assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
    }
}

#[test]
fn leavers_hand_on_although_their_leader_has_notice_too() {
    let mut world = unsaved(4, 2, 2);
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(17 * SECOND);
    assert!(world.coordinators[0].is_dead);
    world.run(GRACE - 18 * SECOND);
    assert!(world.workers[0].is_dead && world.workers[1].is_dead);
    world.add_coordinator();
    world.assert_resumes_from(50);
}

#[test]
fn a_leaver_that_finds_no_other_coordinator_goes_soon() {
    let mut world = unsaved(3, 3, 3);
    world.give_notice(1);
    world.run(MOMENT);
    world.kill_coordinator(0);
    world.run(2 * SECOND + MOMENT);
    assert!(world.workers[1].is_dead);
}

#[test]
fn the_leavers_of_a_move_hand_on_under_the_standby_that_takes_over() {
    let mut world = unsaved(3, 3, 1);
    world.add_coordinator();
    world.run(TIMEOUT);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert_eq!((world.status().moves, world.executor(0).progress.phase), (1, Phase::Loading));
    world.kill_coordinator(0);
    world.assert_resumes_from(50);
}

#[test]
fn members_are_halted_before_the_log_replaces_their_attempt() {
    let mut world = World::with_workers(3);
    world.add_coordinator();
    world.run(TIMEOUT);
    world.begins_by_loading = true;
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", 3) });
    world.hanging_prefix = Some("log/");
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    // The leader's entry lands, but it tells nobody. Any checkpoint that the members took now would be abandoned.
    world.kill_coordinator(0);
    world.answer_late();
    assert!(world.executors.len() == 3 && world.executors.values().all(|it| it.orders.halt));
    while world.plan().attempt.0 == 1 {
        world.run(MOMENT);
    }
    assert_eq!(world.member_names(), ["w0"]);
}

#[test]
fn workers_that_fall_silent_while_the_job_first_loads_cost_one_attempt_and_no_wait() {
    let mut world = World::with_workers(3);
    world.begins_by_loading = true;
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", 3) });
    (1..3).for_each(|worker| world.workers[worker].is_frozen = true);
    world.run(TIMEOUT + SECOND);
    assert_eq!(world.plan().attempt.0, 2);
    world.run(13 * TIMEOUT);
    assert_eq!(world.plan().attempt.0, 2);
}

#[test]
fn a_leaver_saves_the_checkpoint_after_its_move_if_no_worker_is_left_to_take_it() {
    for (workers, min_workers) in [(2, 1), (3, 2)] {
        let mut world = unsaved(workers, workers as u32, min_workers);
        world.give_notice(1);
        world.run(SECOND);
        assert_eq!(world.status().moves, 1);
        (0..workers).filter(|&worker| worker != 1).for_each(|worker| world.kill_worker(worker));
        assert_stores_before_leaving(&mut world, &[1]);
    }
}

/// The job needs all of its members. They have superstep 50, and the store has
/// superstep 10, which is 1.6 seconds older.
fn barely_unsaved(members: u32) -> World {
    let mut world =
        World::running(members as usize, JobSpec { min_workers: Some(members), ..spec("out", members) });
    world.checkpoint(10);
    world.add_coordinator();
    world.run(TIMEOUT);
    for timing in world.executors.values_mut().map(|it| &mut it.progress.own.timing) {
        (timing.supersteps, timing.superstep_micros) = (50, 2_000_000);
    }
    world.checkpoint_on_peers(50);
    world
}

#[test]
fn leavers_save_the_checkpoint_although_the_only_other_member_is_silent() {
    let mut world = barely_unsaved(3);
    world.workers[0].is_frozen = true;
    world.run(TIMEOUT / 2 + MOMENT);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.open_store();
    world.run(TIMEOUT);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
    assert!(world.workers[1].is_dead && world.workers[2].is_dead);
}

/// Returns the superstep that the store has once the survivor of two members has left.
fn saved_by_last_leaver(has_new_leader: bool) -> Option<u64> {
    let mut world = barely_unsaved(2);
    world.kill_worker(0);
    if has_new_leader {
        world.kill_coordinator(0);
    }
    world.give_notice(1);
    world.run(SECOND);
    world.open_store();
    world.run(GRACE);
    world.status().checkpoint_superstep
}

#[test]
fn the_last_leaver_saves_the_checkpoint_under_a_new_leader_although_little_is_at_stake() {
    assert_eq!(saved_by_last_leaver(false), Some(50));
    assert_eq!(saved_by_last_leaver(true), Some(50), "the leaver has gone unsaved");
}

#[test]
fn the_last_leaver_of_a_paused_job_saves_the_checkpoint_although_a_new_leader_expects_a_dead_member() {
    let mut world = barely_unsaved(2);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.kill_coordinator(0);
    world.give_notice(1);
    world.run(SECOND);
    world.open_store();
    world.run(GRACE);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn members_that_all_get_notice_save_their_checkpoint_although_no_barrier_comes_in_time() {
    // The job does not wait at all for the longer supersteps, and waits in vain for the shorter.
    for (seconds, wait) in [(60, SECOND), (1, 16 * SECOND)] {
        let mut world = unsaved(2, 2, 2);
        world.ignores_stops = true;
        for worker in 0..2 {
            world.executor(worker).progress.own.timing.superstep_micros *= seconds;
        }
        world.run(MOMENT);
        (0..2).for_each(|worker| world.give_notice(worker));
        world.open_store();
        world.run(wait);
        assert!(world.workers.iter().all(|worker| worker.is_dead));
        assert_eq!(world.status().checkpoint_superstep, Some(50));
    }
}

#[test]
fn the_last_leaver_saves_the_checkpoint_however_long_the_job_has_loaded() {
    for loading in [MOMENT, 6 * SECOND] {
        let mut world = World::running(2, JobSpec { min_workers: Some(1), ..spec("out", 2) });
        world.checkpoint(10);
        world.checkpoint_on_peers(50);
        world.begins_by_loading = true;
        world.give_notice(1);
        world.run(SECOND);
        world.kill_worker(0);
        world.run(loading);
        assert_stores_before_leaving(&mut world, &[1]);
    }
}

#[test]
fn leavers_are_not_let_go_because_a_new_leader_has_yet_to_learn_how_long_a_superstep_takes() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 3) });
    world.add_coordinator();
    world.checkpoint(10);
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.kill_coordinator(0);
    world.kill_worker(2);
    while world.plan().attempt.0 == 1 {
        world.run(MOMENT);
    }
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    assert_stores_before_leaving(&mut world, &[0, 1]);
}

#[test]
fn a_leaver_hands_on_a_first_checkpoint_that_was_not_yet_protected() {
    let mut world = World::running(5, JobSpec { min_workers: Some(3), ..spec("out", 5) });
    world.begins_by_loading = true;
    (0..5).for_each(|worker| _ = world.write_segment(worker, 1));
    world.give_notice(3);
    world.kill_executor(0);
    world.run(MOMENT);
    world.kill_worker(2);
    world.assert_resumes_from(1);
}

#[test]
fn a_leaver_hands_on_a_first_checkpoint_that_was_not_yet_protected_although_the_job_must_pause() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    (0..3).for_each(|worker| _ = world.write_segment(worker, 1));
    world.give_notice(1);
    world.kill_executor(0);
    world.assert_resumes_from(1);
}

#[test]
fn a_paused_job_keeps_its_checkpoint_if_a_worker_is_lost_just_after_a_leaver_has_handed_on() {
    let mut world = unsaved(4, 4, 4);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.give_notice(1);
    world.run(MOMENT);
    world.kill_worker(2);
    assert_pauses_and_keeps_checkpoint(&mut world, &[1]);
}

#[test]
fn a_first_checkpoint_that_was_not_yet_protected_outlasts_a_worker_only_if_its_disk_returns() {
    for (members, leaver, does_return) in [(5, 3, false), (5, 3, true), (3, 1, false), (3, 1, true)] {
        let mut world =
            World::running(members, JobSpec { min_workers: Some(3), ..spec("out", members as u32) });
        (0..members).for_each(|worker| _ = world.write_segment(worker, 1));
        world.give_notice(leaver);
        world.kill_worker(0);
        if does_return {
            world.restart_worker(0);
        }
        world.assert_resumes_from(u64::from(does_return));
    }
}

#[test]
fn a_small_job_survives_the_loss_of_one_of_its_machines_together_with_all_those_of_others() {
    let mut world = unsaved(8, 2, 1);
    (1..8).for_each(|worker| world.kill_worker(worker));
    world.assert_resumes_from(50);
}

#[test]
fn a_job_that_loses_more_workers_at_once_than_its_code_survives_keeps_its_checkpoint_only_if_a_disk_returns()
{
    for does_return in [false, true] {
        let mut world = unsaved(6, 6, 4);
        [1, 2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
        world.run(6 * TIMEOUT);
        if does_return {
            world.restart_worker(2);
        }
        world.assert_resumes_from(if does_return { 50 } else { 0 });
    }
}

/// All four workers stop at superstep 60 on notice, with 50 protected. The `late` ones return half a second after the others.
fn superstep_after_all_leave_and_return(late: usize) -> u64 {
    let mut world = unsaved(4, 4, 2);
    world.advance_to(60);
    (0..4).for_each(|worker| world.give_notice(worker));
    (0..4).for_each(|worker| _ = world.write_segment(worker, 60));
    world.run(2 * GRACE);
    assert!(world.workers.iter().all(|worker| worker.is_dead));
    world.begins_by_loading = false;
    (late..4).for_each(|worker| _ = world.restart_worker(worker));
    (0..2).for_each(|_| world.add_worker());
    world.run(SECOND / 2);
    (0..late).for_each(|worker| _ = world.restart_worker(worker));
    world.run(13 * TIMEOUT);
    world.status().superstep
}

#[test]
fn leavers_that_return_moments_apart_resume_from_the_checkpoint_of_their_notice() {
    assert_eq!([0, 1, 2, 3].map(superstep_after_all_leave_and_return), [60; 4]);
}

#[test]
fn after_a_restart_of_every_process_the_last_member_is_awaited_only_as_part_of_the_wave() {
    for (does_return, superstep) in [(true, 60), (false, 50)] {
        let mut world = World::running(4, spec("out", 4));
        world.checkpoint_on_peers(50);
        world.kill_coordinator(0);
        (0..4).for_each(|worker| _ = world.write_segment(worker, 60));
        (0..4).for_each(|worker| world.kill_worker(worker));
        world.add_coordinator();
        (1..4).for_each(|worker| _ = world.restart_worker(worker));
        world.run(TIMEOUT / 2);
        world.add_worker();
        world.run(TIMEOUT - SECOND);
        if does_return {
            world.restart_worker(0);
        }
        world.run(2 * SECOND);
        assert_eq!((world.status().state, world.resumed_superstep()), (Running, Some(superstep)));
    }
}

#[test]
fn a_new_leader_hears_the_other_workers_before_it_believes_the_old_disks_of_all_members() {
    let mut world = unsaved(8, 2, 2);
    let old_disks = [0, 1].map(|worker| (worker, world.files.disks[&worker].clone()));
    world.checkpoint_on_peers(60);
    world.run(2 * SECOND);
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    world.files.disks.extend(old_disks);
    world.workers[2..8].iter_mut().for_each(|spare| spare.is_frozen = true);
    world.add_coordinator();
    (0..2).for_each(|worker| _ = world.restart_worker(worker));
    world.run(SECOND);
    world.workers[2..8].iter_mut().for_each(|spare| spare.is_frozen = false);
    world.assert_resumes_from(60);
}
