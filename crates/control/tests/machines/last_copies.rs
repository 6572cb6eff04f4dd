//! A worker that has notice does not go with the only copies of a checkpoint, even if its attempt is halted.

use lockstep_control::{GRACE, coordinator};
use lockstep_protocol::JobState::{Failed, Loading, Paused, Queued, Running};
use lockstep_protocol::{CheckupSpec, JobSpec, Phase, Reply, Request, Trouble};

use crate::world::*;

/// The job has computed for 50 seconds, and has its checkpoint on the peers alone. Each member holds for the one before it.
fn unsaved(workers: usize, members: u32, min_workers: u32) -> World {
    let mut world =
        World::running(workers, JobSpec { min_workers: Some(min_workers), ..spec("out", members) });
    for executor in world.executors.values_mut() {
        let timing = &mut executor.progress.own.timing;
        (timing.supersteps, timing.superstep_micros) = (50, 50_000_000);
    }
    world.checkpoint_on_peers(50);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world
}

#[track_caller]
fn assert_donates(world: &mut World, worker: usize) {
    assert!(!world.workers[worker].is_dead, "w{worker} has gone with the only copies");
    let (plan, donor) = (world.plan(), world.executor(worker));
    assert!(donor.progress.attempt == plan.attempt && plan.is_donor(donor.rank), "w{worker} is no donor");
}

/// The owners get the states, and the job pauses without computing.
#[track_caller]
fn assert_pauses_after_hand_over(world: &mut World, leavers: &[usize]) {
    leavers.iter().for_each(|&worker| assert_donates(world, worker));
    let attempt = world.plan().attempt;
    world.never_resumes = false;
    world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(50));
    world.run(MOMENT);
    assert!(leavers.iter().all(|&worker| world.workers[worker].is_dead));
    world.run(TIMEOUT);
    assert_eq!((world.status().state, world.plan().attempt), (Paused, attempt));
}

#[test]
fn a_leaver_hands_on_after_a_loss_although_the_job_must_pause() {
    for (min_workers, kill) in [(2, World::kill_worker as fn(&mut World, usize)), (3, World::kill_executor)] {
        let mut world = unsaved(3, 3, min_workers);
        world.give_notice(1);
        kill(&mut world, 0);
        world.run(MOMENT);
        assert_pauses_after_hand_over(&mut world, &[1]);
    }
}

#[test]
fn a_worker_whose_notice_comes_in_a_pause_hands_on_only_if_it_alone_has_some_states() {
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
    assert_pauses_after_hand_over(&mut world, &[1]);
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
fn a_checkup_gives_borrowed_workers_back_only_if_a_leaver_must_hand_on() {
    for borrowed in [1, 4] {
        let mut world = unsaved(5, 5, 5);
        world.kill_worker(0);
        lend_to_checkup(&mut world, borrowed);
        world.give_notice(3);
        world.run(SECOND);
        assert!(!world.status_of("checkup").state.has_ended());
        world.give_notice(1);
        world.run(SECOND);
        assert_eq!(world.status_of("checkup").state, Failed);
        assert_pauses_after_hand_over(&mut world, &[1]);
    }
}

#[test]
fn a_checkup_gives_the_last_member_back_in_time_to_save_the_checkpoint() {
    let mut world = unsaved(2, 2, 2);
    world.hold(1, 50, &[0, 1]);
    world.kill_worker(0);
    lend_to_checkup(&mut world, 1);
    assert_eq!(world.status().checkpoint_superstep, None);
    world.give_notice(1);
    world.run(SECOND);
    assert!(world.workers[1].is_dead);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn a_worker_that_storage_has_refused_hands_on_when_its_notice_comes_in_a_pause() {
    let mut world = unsaved(3, 3, 3);
    world.complain(1, Trouble::Refused("the store is read-only".into()));
    world.kill_worker(0);
    world.run(SECOND);
    world.assert_job(Paused, 1, "");
    world.give_notice(1);
    world.run(MOMENT);
    assert_donates(&mut world, 1);
}

#[test]
fn a_leaver_in_reserve_hands_on_if_a_loss_pauses_the_job_before_its_move_has_resumed() {
    let mut world = unsaved(3, 3, 2);
    world.give_notice(1);
    world.run(SECOND);
    assert_eq!(world.status().moves, 1);
    world.kill_worker(0);
    world.run(SECOND);
    assert_pauses_after_hand_over(&mut world, &[1]);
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
}

#[test]
fn the_last_members_of_a_paused_job_save_its_checkpoint_before_they_leave() {
    let mut world = unsaved(2, 2, 2);
    world.hold(1, 50, &[0, 1]);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.give_notice(1);
    world.run(SECOND);
    assert!(world.workers[1].is_dead);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

/// A checkup is submitted while the two members that a paused job has left upload its checkpoint.
fn checkup_during_salvage() -> World {
    let mut world = unsaved(3, 3, 3);
    (1..3).for_each(|rank| world.hold(rank as usize, 50, &[rank - 1, rank]));
    world.kill_worker(0);
    world.run(TIMEOUT);
    world.executors.values_mut().for_each(|it| it.progress.wants_permit = true);
    world.run(4 * TIMEOUT);
    let checkup = CheckupSpec { exchange_bytes: Vec::new(), rounds: None, time_limit: DAY };
    let spec = JobSpec { checkup: Some(Box::new(checkup)), ..spec("checkup", 2) };
    assert_eq!(world.submit("checkup", spec), Reply::Submitted);
    world.run(4 * TIMEOUT);
    world
}

#[test]
fn a_checkup_says_that_it_waits_for_a_salvage_and_starts_after_it() {
    let mut world = checkup_during_salvage();
    let reason = world.status_of("checkup").reason.unwrap();
    assert!(reason.contains("once they have saved its checkpoint"), "{reason}");
    world.executors.values_mut().for_each(|it| it.progress.wants_permit = false);
    world.run(TIMEOUT);
    assert_ne!(world.status_of("checkup").state, Queued);
}

#[test]
#[should_panic(expected = "known bug: the checkup waits for the salvage")]
fn a_checkup_borrows_the_workers_of_a_paused_job_that_salvages_to_a_slow_store() {
    let state = checkup_during_salvage().status_of("checkup").state;
    assert!(state != Queued, "known bug: the checkup waits for the salvage");
}

#[test]
fn a_pause_that_lasts_saves_the_checkpoint_although_nobody_asks_for_the_workers() {
    let mut world = unsaved(3, 3, 3);
    (1..3).for_each(|rank| world.hold(rank as usize, 50, &[rank - 1, rank]));
    world.kill_worker(0);
    world.run(3 * TIMEOUT);
    assert_eq!(world.status().checkpoint_superstep, None);
    world.run(2 * TIMEOUT);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
    world.assert_job(Paused, 1, "");
    assert_eq!(world.executors.len(), 2);
}

#[test]
#[should_panic(expected = "known bug: the paused job keeps single copies")]
fn a_pause_that_lasts_saves_a_checkpoint_that_was_taken_after_the_last_report() {
    let mut world = unsaved(2, 2, 2);
    world.hold(1, 51, &[0, 1]);
    world.kill_worker(0);
    world.run(5 * TIMEOUT);
    let status = world.status();
    assert_eq!((status.state, status.superstep), (Paused, 50));
    assert!(status.checkpoint_superstep.is_some(), "known bug: the paused job keeps single copies");
}

#[test]
#[should_panic(expected = "known bug: the move has left the donors no time")]
fn leavers_that_have_the_only_copies_become_donors_in_time_if_their_move_is_slow() {
    let mut world = unsaved(4, 4, 2);
    world.ignores_stops = true;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(9 * SECOND);
    assert!(world.plan().first_donor().is_some(), "known bug: the move has left the donors no time");
}

#[test]
#[should_panic(expected = "known bug: the load has left the donors no time")]
fn leavers_that_have_the_only_copies_become_donors_in_time_while_the_job_loads() {
    let mut world = unsaved(5, 5, 2);
    world.kill_worker(4);
    world.run(SECOND);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(9 * SECOND);
    assert!(world.plan().first_donor().is_some(), "known bug: the load has left the donors no time");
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
    assert!(world.plan().first_donor().is_none(), "the copy has been broken off");
    world.checkpoint_on_peers(51);
    world.ignores_stops = false;
    world.run(SECOND);
    assert_eq!((world.status().moves, world.status().attempt.0), (1, 1));
}

#[test]
fn a_new_leader_does_not_wait_for_the_store_all_over_again() {
    let mut world = unsaved(3, 2, 2);
    world.add_coordinator();
    world.run(TIMEOUT);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(6 * SECOND);
    world.kill_coordinator(0);
    while world.ask(Request::Status(id("job"))) == Reply::NotLeader {
        world.run(MOMENT);
    }
    world.run(4 * SECOND);
    (0..2).for_each(|worker| assert_donates(&mut world, worker));
}

#[test]
fn donors_do_not_wait_for_a_silent_heir_that_has_only_just_come() {
    let mut world = unsaved(5, 2, 2);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(2 * SECOND + MOMENT);
    assert_donates(&mut world, 0);
    let attempt = world.plan().attempt;
    world.workers[2].is_frozen = true;
    world.run(TIMEOUT + 2 * SECOND);
    assert!(world.plan().attempt > attempt);
    (0..2).for_each(|worker| assert_donates(&mut world, worker));
}

#[test]
fn leavers_hand_on_to_a_spare_that_was_evicted_long_ago() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.complain(0, Trouble::Unfit("its executor was silent".into()));
    world.run(SECOND);
    assert_eq!(world.member_names(), ["w2", "w1"]);
    world.checkpoint_on_peers(50);
    world.run(4 * TIMEOUT);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(8 * SECOND);
    assert_pauses_after_hand_over(&mut world, &[1, 2]);
}

#[test]
fn a_leaver_stays_while_the_attempt_that_needs_it_is_slow_to_be_logged() {
    for is_lost in [true, false] {
        let mut world = unsaved(4, 2, 2);
        let executor = world.executor(0).id;
        world.hanging_prefix = Some("log/");
        world.give_notice(0);
        if is_lost {
            world.kill_worker(1)
        } else {
            world.give_notice(1)
        }
        world.run(8 * SECOND);
        assert!(!world.workers[0].is_dead, "the leaver has gone with the only copies");
        world.answer_late();
        world.run(MOMENT);
        let leaver = world.executor(0);
        assert_eq!((leaver.id, leaver.progress.attempt.0), (executor, 2));
    }
}

#[test]
fn a_job_that_loses_a_member_while_its_move_is_being_logged_still_counts_on_the_spare() {
    let mut world = unsaved(3, 2, 1);
    let executor = world.executor(0).id;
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
    assert_eq!(world.executor(0).id, executor);
    assert!(world.member_names().contains(&"w2".into()));
}

#[test]
fn the_wait_for_the_store_leaves_donors_their_time() {
    let mut world = unsaved(4, 2, 2);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(2 * SECOND + MOMENT);
    (0..2).for_each(|worker| assert_donates(&mut world, worker));

    // A job that must pause gives the store longer.
    let mut world = unsaved(3, 3, 3);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(7 * SECOND - MOMENT);
    world.assert_job(Running, 1, "");
    world.run(2 * MOMENT);
    assert_pauses_after_hand_over(&mut world, &[0, 1]);
}

/// The job's two members begin to write, and so many of them get notice.
fn writing_with_notice(workers: usize, leavers: usize) -> World {
    let mut world = unsaved(workers, 2, 2);
    for worker in 0..2 {
        world.executor(worker).progress.phase = Phase::Writing;
        world.hold(worker, 50, &[0, 1]);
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
        world.run(3 * MOMENT);
        match has_spares {
            true => (0..2).for_each(|worker| assert_donates(&mut world, worker)),
            false => assert_eq!(world.status().checkpoint_superstep, Some(50)),
        }
    }
}

#[test]
fn the_last_upload_is_hurried_only_if_writers_with_notice_have_the_only_copies() {
    for leavers in 0..=2 {
        let mut world = writing_with_notice(4, leavers);
        world.run(SECOND);
        (0..2).for_each(|worker| assert_eq!(world.executor(worker).orders.hurries_upload, leavers == 2));
    }
}

#[test]
#[should_panic(expected = "known bug: the write has left the donors no time")]
fn writers_that_have_the_only_copies_become_donors_in_time_if_neither_they_nor_the_store_get_on() {
    let mut world = writing_with_notice(4, 2);
    world.run(9 * SECOND);
    assert!(world.plan().first_donor().is_some(), "known bug: the write has left the donors no time");
}

#[test]
fn the_only_member_of_a_job_hands_its_states_to_a_spare_if_the_store_is_too_slow_for_its_notice() {
    let mut world = World::running(2, spec("out", 1));
    world.run(30 * SECOND);
    let timing = &mut world.executor(0).progress.own.timing;
    (timing.supersteps, timing.superstep_micros) = (50, 30_000_000);
    world.advance_to(50);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.give_notice(0);
    while !world.executors.contains_key(&1) {
        world.run(MOMENT / 4);
    }
    assert!(world.last_stop.is_some_and(|id| id.superstep >= 50), "the only member has taken no snapshot");
    assert_donates(&mut world, 0);
    assert_eq!(world.status().supersteps_redone, 0);
}

#[test]
#[should_panic(expected = "known bug: the executors have been ended with the only copies")]
fn executors_that_all_stall_for_two_failure_timeouts_keep_their_checkpoint() {
    let mut world = unsaved(2, 2, 2);
    let executor = world.executor(0).id;
    world.executors.values_mut().for_each(|it| it.is_frozen = true);
    world.run(2 * TIMEOUT);
    let is_kept = world.executors.get(&0).is_some_and(|it| it.id == executor);
    assert!(is_kept, "known bug: the executors have been ended with the only copies");
}

/// The members write `per_second` of their snapshots in each of so many seconds.
fn upload(world: &mut World, per_second: f64, seconds: u32) {
    for tenth in 0..10 * seconds {
        let fraction = per_second * f64::from(tenth) / 10.0;
        world.executors.values_mut().for_each(|it| it.progress.uploaded_fraction = Some(fraction));
        world.run(SECOND / 10);
    }
}

/// Two members have notice, and all have a snapshot to upload.
fn uploading(workers: usize, members: u32) -> World {
    let mut world = unsaved(workers, members, members);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.executors.values_mut().for_each(|it| it.progress.wants_permit = true);
    world
}

#[test]
fn an_upload_that_will_end_within_the_notice_is_not_broken_off_for_donors() {
    for (workers, members) in [(4, 2), (3, 3)] {
        let mut world = uploading(workers, members);
        upload(&mut world, 0.1, 10);
        world.assert_job(Running, 1, "");
    }
}

#[test]
fn an_upload_that_is_too_slow_or_gets_stuck_leaves_donors_their_time() {
    for (per_second, seconds) in [(0.05, 3), (0.9, 1)] {
        let mut world = uploading(4, 2);
        upload(&mut world, per_second, seconds);
        world.run((3 - seconds) * SECOND + MOMENT);
        (0..2).for_each(|worker| assert_donates(&mut world, worker));
    }
}

#[test]
fn members_that_all_get_notice_while_they_load_save_the_checkpoint_that_they_hold() {
    let mut world = unsaved(3, 2, 2);
    world.hold(1, 50, &[0, 1]);
    world.kill_worker(0);
    world.run(SECOND);
    world.never_resumes = false;
    world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(50));
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(3 * SECOND);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn a_new_leader_of_a_paused_job_keeps_a_leaver_that_has_the_copies_of_a_member_that_is_long_gone() {
    let mut world = unsaved(3, 3, 3);
    world.add_coordinator();
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    world.run(SECOND);
    assert!(world.coordinators[0].is_dead);
    world.give_notice(1);
    world.run(2 * TIMEOUT);
    assert_donates(&mut world, 1);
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
        (world.begins_by_loading, world.never_resumes) = (true, true);
        world.kill_worker(0);
        world.run(4 * TIMEOUT);
        world.workers[2].is_frozen = true;
        world.kill_coordinator(0);
        while world.ask(Request::Status(id("job"))) == Reply::NotLeader {
            world.run(MOMENT);
        }
        world.give_notice(1);
        world.run(delay);
        world.workers[2].is_frozen = false;
        world.run(TIMEOUT);
        assert_pauses_after_hand_over(&mut world, &[1]);
    }
}

#[test]
fn donors_use_all_of_their_time_although_their_leader_has_left() {
    let mut world = unsaved(4, 2, 2);
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(17 * SECOND);
    assert!(world.coordinators[0].is_dead);
    (0..2).for_each(|worker| assert_donates(&mut world, worker));
    world.run(GRACE - 18 * SECOND);
    assert!(world.workers[0].is_dead && world.workers[1].is_dead);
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
fn the_leavers_of_a_late_move_hand_on_under_the_standby_that_takes_over() {
    let mut world = unsaved(3, 3, 1);
    world.add_coordinator();
    world.run(TIMEOUT);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert_eq!((world.status().moves, world.executor(0).progress.phase), (1, Phase::Loading));
    world.kill_coordinator(0);
    world.executor(0).progress.wants_donors = true;
    world.run(2 * TIMEOUT);
    (1..3).for_each(|worker| assert_donates(&mut world, worker));
}

#[test]
fn workers_that_compute_after_their_leader_has_dropped_them_hand_their_copies_on() {
    let mut world = World::with_workers(3);
    world.add_coordinator();
    world.run(TIMEOUT);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", 3) });
    world.hanging_prefix = Some("log/");
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    // The leader's entry lands, but it tells nobody. The members finish loading, and compute.
    world.kill_coordinator(0);
    world.answer_late();
    world.checkpoint_on_peers(11);
    while world.plan().attempt.0 == 1 {
        world.run(MOMENT);
    }
    assert_eq!(world.member_names(), ["w0"]);
    assert!(world.plan().may_ask_for_donors, "w0 would agree to start over");
    world.executor(0).progress.wants_donors = true;
    world.run(2 * TIMEOUT);
    (1..3).for_each(|worker| assert_donates(&mut world, worker));
}

#[test]
fn members_ask_only_once_for_workers_that_were_dropped_while_they_loaded() {
    let mut world = World::with_workers(3);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", 3) });
    (1..3).for_each(|worker| world.workers[worker].is_frozen = true);
    world.run(4 * TIMEOUT);
    assert!(world.plan().may_ask_for_donors);
    world.executor(0).progress.wants_donors = true;
    world.run(13 * TIMEOUT);
    assert_eq!((world.plan().attempt.0, world.plan().may_ask_for_donors), (3, false));
}

#[test]
fn a_leaver_in_reserve_saves_the_checkpoint_if_no_worker_is_left_to_take_it() {
    for (workers, min_workers) in [(2, 1), (3, 2)] {
        let mut world = unsaved(workers, workers as u32, min_workers);
        world.hold(1, 50, &[0, 1, 2]);
        world.give_notice(1);
        world.run(SECOND);
        assert_eq!(world.status().moves, 1);
        (0..workers).filter(|&worker| worker != 1).for_each(|worker| world.kill_worker(worker));
        world.run(MOMENT);
        world.never_resumes = false;
        world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(50));
        world.run(3 * SECOND);
        assert!(world.workers[1].is_dead);
        assert_eq!(world.status().checkpoint_superstep, Some(50));
    }
}

/// The job needs all of its members, each of which holds for the one before it. They have superstep 50, and the store has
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
    (1..members).for_each(|rank| world.hold(rank as usize, 50, &[rank - 1, rank]));
    world
}

#[test]
fn leavers_that_are_kept_for_a_silent_member_save_the_checkpoint_although_their_own_wait_is_over() {
    let mut world = barely_unsaved(3);
    world.workers[0].is_frozen = true;
    world.run(TIMEOUT / 2 + MOMENT);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(TIMEOUT);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
    assert!(world.workers[1].is_dead && world.workers[2].is_dead);
}

/// Gives the superstep that the store has once the survivor of two members has left.
fn saved_by_last_leaver(has_new_leader: bool) -> Option<u64> {
    let mut world = barely_unsaved(2);
    world.kill_worker(0);
    if has_new_leader {
        world.kill_coordinator(0);
    }
    world.give_notice(1);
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
    world.run(GRACE);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn members_that_all_get_notice_save_their_checkpoint_although_no_barrier_comes_in_time() {
    // The job does not wait at all for the longer supersteps, and waits in vain for the shorter.
    for (seconds, wait) in [(60, SECOND), (1, 16 * SECOND)] {
        let mut world = unsaved(2, 2, 2);
        for worker in 0..2 {
            world.executor(worker).progress.own.timing.superstep_micros *= seconds;
            world.hold(worker, 50, &[0, 1]);
        }
        world.run(MOMENT);
        (0..2).for_each(|worker| world.give_notice(worker));
        world.run(wait);
        assert!(world.workers.iter().all(|worker| worker.is_dead));
        assert_eq!(world.status().checkpoint_superstep, Some(50));
    }
}

/// The members have resumed at superstep 50 and compute. Each has timed so many supersteps, of a tenth of a second.
fn compute_from_50(world: &mut World, timed: u64) {
    for progress in world.executors.values_mut().map(|executor| &mut executor.progress) {
        (progress.phase, progress.resumed_superstep) = (Phase::Running, Some(50));
        progress.superstep = 50 + timed;
        (progress.own.timing.supersteps, progress.own.timing.superstep_micros) = (timed, timed * 100_000);
    }
}

#[test]
fn a_leaver_that_is_seated_again_saves_what_it_has_resumed_from_however_long_it_has_loaded() {
    for loading in [MOMENT, 6 * SECOND] {
        let mut world = World::running(2, JobSpec { min_workers: Some(1), ..spec("out", 2) });
        world.checkpoint(10);
        world.checkpoint_on_peers(50);
        (world.begins_by_loading, world.never_resumes) = (true, true);
        world.give_notice(1);
        world.run(SECOND);
        world.kill_worker(0);
        world.run(loading);
        compute_from_50(&mut world, 1);
        world.run(3 * SECOND);
        assert!(!world.workers[1].is_dead, "the leaver has gone with the only copies");
        assert!(world.executor(1).orders.checkpoint_due);
        world.checkpoint(52);
        assert!(world.workers[1].is_dead);
    }
}

#[test]
fn leavers_are_not_let_go_because_a_new_leader_has_yet_to_learn_how_long_a_superstep_takes() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 3) });
    world.add_coordinator();
    world.checkpoint(10);
    world.checkpoint_on_peers(50);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.kill_coordinator(0);
    world.kill_worker(2);
    while world.plan().attempt.0 == 1 {
        world.run(MOMENT);
    }
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    for timed in 0..2 {
        compute_from_50(&mut world, timed);
        world.run(SECOND);
        assert!(
            world.executors.len() == 2 && world.executor(0).orders.checkpoint_due,
            "the leavers have gone"
        );
    }
    world.checkpoint(52);
    assert!(world.workers[0].is_dead && world.workers[1].is_dead);
}

#[test]
fn a_leaver_in_reserve_hands_on_a_first_checkpoint_that_nobody_has_reported() {
    let mut world = World::running(5, JobSpec { min_workers: Some(3), ..spec("out", 5) });
    world.advance_to(1);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.give_notice(3);
    world.kill_worker(0);
    world.run(MOMENT);
    assert_eq!(world.member_names().len(), 3);
    world.kill_worker(2);
    world.run(SECOND);
    assert_donates(&mut world, 3);
}

#[test]
fn a_leaver_hands_on_a_first_checkpoint_that_nobody_has_reported_although_the_job_must_pause() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(0));
    world.advance_to(0);
    (world.begins_by_loading, world.never_resumes) = (true, true);
    world.give_notice(1);
    world.kill_worker(0);
    world.run(SECOND);
    assert_donates(&mut world, 1);
}

#[test]
fn a_donor_with_notice_hands_on_again_if_an_owner_is_lost_just_after_it_has_got_the_states() {
    let mut world = unsaved(4, 4, 4);
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.give_notice(1);
    world.run(MOMENT);
    assert_donates(&mut world, 1);
    let attempt = world.plan().attempt;
    world.never_resumes = false;
    world.executors.values_mut().for_each(|it| it.progress.resumed_superstep = Some(50));
    world.kill_worker(2);
    world.run(MOMENT);
    assert_donates(&mut world, 1);
    assert!(world.plan().attempt > attempt);
    assert_pauses_after_hand_over(&mut world, &[1]);
}
