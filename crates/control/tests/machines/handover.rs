//! How long a job waits for workers that have been given notice.

use std::time::Duration;

use lockstep_control::{GRACE, coordinator};
use lockstep_protocol::JobState::{Done, Paused, Running};
use lockstep_protocol::{Beacon, FailureReason, JobSpec, Phase, Rank, STOP_TIMEOUT, Term};

use crate::world::*;

/// Three members and a spare, with a checkpoint at 100 and each superstep taking a second.
fn running_at(superstep: u64, spec: JobSpec) -> World {
    let mut world = World::running(4, spec);
    world.checkpoint(100);
    for executor in world.executors.values_mut() {
        let timing = &mut executor.progress.own.timing;
        (timing.supersteps, timing.superstep_micros) = (superstep, superstep * 1_000_000);
    }
    world.advance_to(superstep);
    world
}

fn seldom_saved() -> JobSpec {
    JobSpec { checkpoint_every: Some(100), ..spec("out", 3) }
}

/// The job cannot go on without any of its three members, and has no spare.
fn indispensable_at(superstep: u64, spec: JobSpec) -> World {
    let mut world = running_at(superstep, JobSpec { min_workers: Some(3), ..spec });
    world.kill_worker(3);
    world
}

#[test]
fn a_worker_that_the_job_can_spare_leaves_by_a_move_even_if_nothing_is_ever_saved() {
    for checkpoint_every in [Some(100), Some(0)] {
        let mut world = running_at(150, JobSpec { checkpoint_every, ..spec("out", 3) });
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(MOMENT);
        let orders = [0, 1, 2].map(|worker| world.executor(worker).orders);
        assert_eq!(orders.map(|it| it.stop.unwrap().is_leaving), [false, true, false]);
        world.ignores_stops = false;
        world.run(MOMENT);
        assert!(world.workers[1].is_dead);
        assert_eq!(world.member_names(), ["w0", "w3", "w2"]);
        let status = world.status();
        assert_eq!(
            (status.attempt.0, status.moves, status.superstep, status.supersteps_redone),
            (1, 1, 150, 0)
        );
    }
}

#[test]
fn all_members_leave_by_one_move_if_there_are_spares_for_them() {
    for (members, checkpoint_every) in [(1, Some(0)), (1, None), (3, Some(0)), (3, None)] {
        let mut world =
            World::running(2 * members, JobSpec { checkpoint_every, ..spec("out", members as u32) });
        world.advance_to(150);
        (0..members).for_each(|worker| world.give_notice(worker));
        world.run(2 * SECOND);
        assert!(world.executors.keys().copied().eq(members..2 * members));
        let status = world.status();
        assert_eq!(
            (status.attempt.0, status.moves, status.superstep, status.supersteps_redone),
            (1, 1, 150, 0)
        );
    }
}

#[test]
fn a_worker_whose_notice_comes_during_a_stop_or_a_move_also_hands_over() {
    let mut world = World::running(6, spec("out", 6));
    (world.ignores_stops, world.begins_by_loading) = (true, true);
    world.give_notice(1);
    world.run(MOMENT);
    // The members stop just as the second notice comes, so that worker has not handed anything over.
    world.executors.values_mut().for_each(|executor| _ = executor.obey_stop());
    world.give_notice(2);
    world.run(MOMENT);
    assert_eq!(world.status().moves, 0);
    world.ignores_stops = false;
    world.run(MOMENT);
    assert_eq!(world.plan().members, 4);
    world.give_notice(3);
    world.run(SECOND);
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Running);
    world.run(MOMENT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.workers.len()), (1, 2, 3));
}

/// All workers but the first have been given notice, and the entry of their move is on its way to the log.
fn logging_a_move(leavers: usize) -> World {
    let spec = JobSpec { min_workers: Some(1), ..spec("out", leavers as u32 + 1) };
    let mut world = World::running(leavers + 1, spec);
    world.checkpoint_on_peers(50);
    (world.hanging_prefix, world.begins_by_loading) = (Some("log/"), true);
    (1..=leavers).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    assert!(world.executors.values().all(|it| it.progress.stopped.is_some()) && world.status().moves == 0);
    world
}

/// Once the log answers, the job resumes from the move's checkpoint without its leavers.
fn assert_leaver_hands_on(mut world: World) {
    world.answer_late();
    world.assert_resumes_from(50);
    assert!(world.workers[1].is_dead);
    assert_eq!(world.member_names(), ["w0"]);
}

/// The members have taken a newer checkpoint by the time that the move of two leavers is logged. No further entry is logged for now.
fn after_a_late_move() -> World {
    let mut world = logging_a_move(2);
    world.ignores_stops = true;
    world.executors.values_mut().for_each(|executor| executor.progress.stopped = None);
    world.checkpoint_on_peers(70);
    assert!(world.status().peer_checkpoint_superstep <= Some(50), "the move will abandon a later one");
    world.answer_late();
    world.run(MOMENT);
    world.hanging_prefix = Some("log/");
    world
}

#[test]
fn a_leaver_stays_if_the_members_have_computed_on_while_its_move_was_being_logged() {
    assert_leaver_hands_on(after_a_late_move());
}

#[test]
fn a_leaver_stays_while_the_attempt_after_a_late_move_is_slow_to_be_logged_too() {
    let mut world = after_a_late_move();
    world.run(4 * SECOND);
    assert_leaver_hands_on(world);
}

#[test]
fn a_leaver_hands_on_if_its_move_fails_before_the_members_have_read_the_checkpoint() {
    let mut world = logging_the_move_of_one_of_four(2);
    world.begins_by_loading = true;
    world.answer_late();
    world.run(MOMENT);
    world.complain(0, FailureReason::Unreachable(Rank(1)));
    world.run(MOMENT);
    world.assert_resumes_from(50);
}

#[test]
fn a_late_move_is_no_rollback_if_the_members_have_all_that_they_had_reached() {
    let mut world = logging_a_move(2);
    world.ignores_stops = true;
    world.executors.values_mut().for_each(|executor| executor.progress.stopped = None);
    world.run(MOMENT);
    world.begins_by_loading = false;
    world.answer_late();
    world.run(MOMENT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.superstep), (1, 1, 50));
}

#[test]
fn a_leaver_that_is_being_read_from_stays_when_it_has_to_connect_again() {
    let mut world = logging_a_move(1);
    world.answer_late();
    world.run(SECOND);
    world.disconnect_worker(1);
    world.run(SECOND);
    assert!(world.status().moves == 1 && !world.workers[1].is_dead);
    world.executor(0).progress.phase = Phase::Running;
    world.run(MOMENT);
    assert!(world.workers[1].is_dead);
}

#[test]
fn a_leaver_stays_if_the_executor_of_its_holder_ends_while_its_move_is_being_logged() {
    let mut world = logging_a_move(1);
    world.kill_executor(0);
    world.run(MOMENT);
    assert_leaver_hands_on(world);
}

#[test]
fn a_leaver_stays_until_its_move_has_resumed_but_never_beyond_the_grace() {
    for resumes in [true, false] {
        let mut world = logging_a_move(1);
        world.answer_late();
        world.run(SECOND);
        assert!(world.status().moves == 1 && !world.workers[1].is_dead);
        if resumes {
            world.executor(0).progress.phase = Phase::Running;
        }
        world.run(if resumes { MOMENT } else { GRACE - SECOND - MOMENT });
        assert!(world.workers[1].is_dead);
    }
}

#[test]
fn members_that_all_have_notice_hand_their_checkpoint_on_to_spares() {
    [Duration::ZERO, 20 * SECOND].into_iter().for_each(assert_spares_get_the_checkpoint);
}

fn assert_spares_get_the_checkpoint(superstep_time: Duration) {
    let mut world = World::running(4, spec("out", 2));
    for superstep in 46..=50 {
        for executor in world.executors.values_mut() {
            let timing = &mut executor.progress.own.timing;
            timing.supersteps = superstep;
            timing.superstep_micros = superstep * superstep_time.as_micros() as u64;
        }
        world.run(superstep_time);
        world.checkpoint_on_peers(superstep);
    }
    world.begins_by_loading = true;
    (0..2).for_each(|worker| world.give_notice(worker));
    world.run(SECOND);
    assert_eq!((world.plan().attempt.0, world.resumed_superstep()), (2, Some(50)));
    world.executors.values_mut().for_each(|it| it.progress.phase = Phase::Running);
    world.run(MOMENT);
    assert!(world.workers[0].is_dead && world.workers[1].is_dead);
    assert_eq!(world.member_names(), ["w2", "w3"]);
}

#[test]
fn leavers_hand_their_checkpoint_to_a_worker_that_a_younger_job_wants() {
    for is_paused in [false, true] {
        let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        if !is_paused {
            world.kill_worker(2);
        }
        world.submit("younger", spec("younger", 1));
        world.run(SECOND);
        world.kill_worker(2);
        world.run(SECOND);
        for executor in world.executors.values_mut() {
            let timing = &mut executor.progress.own.timing;
            (timing.supersteps, timing.superstep_micros) = (50, 50_000_000);
        }
        world.checkpoint_on_peers(50);
        (0..2).for_each(|worker| world.give_notice(worker));
        world.run(2 * SECOND);
        world.add_worker();
        world.assert_resumes_from(50);
    }
}

/// Worker 1 has been given notice, and the entry of its move is on its way to the log.
fn logging_the_move_of_one_of_four(min_workers: u32) -> World {
    let mut world = World::running(4, JobSpec { min_workers: Some(min_workers), ..spec("out", 4) });
    world.checkpoint_on_peers(50);
    world.hanging_prefix = Some("log/");
    world.give_notice(1);
    world.run(MOMENT);
    assert!(world.executors.values().all(|it| it.progress.stopped.is_some()) && world.status().moves == 0);
    world
}

#[test]
fn a_further_notice_leaves_the_stop_alone_while_its_move_is_being_logged() {
    // The further leaver would call for a new order in the first job, and for none at all in the second.
    for min_workers in [2, 3] {
        let mut world = logging_the_move_of_one_of_four(min_workers);
        let stop = world.executor(0).orders.stop;
        world.give_notice(2);
        world.run(MOMENT / 4);
        assert_eq!(world.executor(0).orders.stop, stop);
    }
}

#[test]
fn a_worker_whose_notice_comes_while_a_move_is_being_logged_leaves_by_the_next() {
    let mut world = logging_the_move_of_one_of_four(2);
    world.give_notice(2);
    world.run(MOMENT);
    world.answer_late();
    world.run(2 * MOMENT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.workers.len()), (1, 2, 2));
}

#[test]
fn a_slow_log_leaves_the_stop_alone_for_as_long_as_the_members_would_wait() {
    let mut world = logging_the_move_of_one_of_four(2);
    let stop = world.executor(0).orders.stop;
    world.run(STOP_TIMEOUT - MOMENT);
    assert_eq!(world.executor(0).orders.stop, stop);
    world.run(2 * MOMENT);
    assert_eq!(world.executor(0).orders.stop, None);
}

#[test]
fn a_move_that_waits_for_a_look_at_saved_files_is_called_off_and_shows_no_pause() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint_on_peers(50);
    world.hanging_prefix = Some("jobs/");
    (0..4).for_each(|worker| world.save_graph(worker));
    world.give_notice(1);
    world.run(STOP_TIMEOUT);
    assert_eq!((world.status().state, world.executor(0).orders.stop), (Running, None));
    world.answer_late();
    world.run(MOMENT);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves), (1, 1));
}

#[test]
fn a_job_waits_for_a_move_no_longer_than_the_grace_allows() {
    let mut world = running_at(104, seldom_saved());
    world.ignores_stops = true;
    world.give_notice(1);
    world.run(15 * SECOND - MOMENT);
    world.assert_job(Running, 1, "");
    world.run(2 * MOMENT);
    world.assert_job(Running, 2, "");
    assert!(world.workers[1].is_dead);
}

#[test]
fn a_long_notice_is_used_to_wait_for_a_distant_barrier() {
    let mut world = World::with_workers(0);
    (0..4).for_each(|_| _ = world.add_worker_with(|config| config.notice = 120 * SECOND));
    world.run(SECOND);
    world.submit("job", seldom_saved());
    for executor in world.executors.values_mut() {
        let timing = &mut executor.progress.own.timing;
        (timing.supersteps, timing.superstep_micros) = (5, 5 * 80_000_000);
    }
    world.advance_to(5);
    world.ignores_stops = true;
    world.give_notice(1);
    world.run(80 * SECOND);
    world.ignores_stops = false;
    world.run(SECOND);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, world.resumed_superstep()), (1, 1, Some(5)));
    assert!(world.workers[1].is_dead);
}

#[test]
fn a_worker_stays_until_a_checkpoint_holds_all_that_came_before_its_notice() {
    let mut world = indispensable_at(150, seldom_saved());
    world.ignores_stops = true;
    world.give_notice(1);
    world.run(MOMENT);
    assert!(world.executor(0).orders.stop.is_some());
    // This one was already on its way.
    (0..3).for_each(|worker| world.save_snapshot(worker, 120));
    world.advance_to(151);
    world.assert_job(Running, 1, "");
    world.ignores_stops = false;
    world.run(MOMENT);
    assert!(world.workers[1].is_dead);
    world.add_worker();
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w4", "w2"]);
    assert_eq!((world.resumed_superstep(), world.executor(0).orders.stop), (Some(151), None));
}

#[test]
fn members_that_have_stopped_for_a_pause_stay_stopped_while_that_is_logged() {
    let mut world = indispensable_at(150, seldom_saved());
    world.hanging_prefix = Some("log/");
    world.give_notice(1);
    let is_held = Vec::from_iter((0..40).map(|_| {
        world.run(SECOND / 20);
        world.executor(0).orders.stop.is_some() || world.executor(0).orders.halt
    }));
    assert!(is_held.is_sorted() && is_held[39], "{is_held:?}");
}

#[test]
fn a_job_that_must_pause_waits_for_a_barrier_no_longer_than_the_grace_allows() {
    for superstep in [104, 199] {
        let mut world = indispensable_at(superstep, seldom_saved());
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(15 * SECOND - MOMENT);
        world.assert_job(Running, 1, "");
        world.run(2 * MOMENT);
        world.assert_job(Paused, 1, "worker w1 is leaving");
        assert!(world.workers[1].is_dead);
    }
}

#[test]
fn a_job_that_can_gain_nothing_lets_a_worker_go_at_once() {
    let never_saved = JobSpec { checkpoint_every: Some(0), ..spec("out", 3) };
    let slowed = |mut world: World| {
        world.executors.values_mut().for_each(|executor| executor.progress.own.timing.superstep_micros *= 16);
        world.run(MOMENT);
        world
    };
    for (mut world, state, attempt) in [
        (indispensable_at(100, seldom_saved()), Paused, 1),
        (indispensable_at(150, never_saved), Paused, 1),
        (slowed(indispensable_at(150, seldom_saved())), Paused, 1),
        (slowed(running_at(150, seldom_saved())), Running, 2),
    ] {
        world.give_notice(1);
        world.run(MOMENT);
        world.assert_job(state, attempt, "");
        assert!(world.workers[1].is_dead);
    }
}

#[test]
fn a_worker_that_has_written_its_part_costs_no_rollback_however_slow_the_others() {
    let mut world = running_at(150, seldom_saved());
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Writing);
    world.give_notice(1);
    world.run(SECOND);
    world.write_part(1);
    world.run(GRACE - 2 * SECOND);
    assert!(world.workers[1].is_dead, "a busy machine needs a second to end the process");
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn an_executor_that_the_shutdown_brings_down_does_not_fail_its_job() {
    let mut world = running_at(150, seldom_saved());
    world.give_notice(1);
    world.complain(1, FailureReason::Fatal("the program called exit".into()));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
}

#[test]
fn a_leader_that_is_given_notice_with_its_workers_logs_their_checkpoint_before_it_gives_way() {
    let mut world = running_at(150, seldom_saved());
    world.add_coordinator();
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    world.run(MOMENT / 4);
    (0..4).for_each(|worker| world.give_notice(worker));
    world.advance_to(151);
    world.run(3 * SECOND);
    world.open_store();
    world.run(SECOND);
    assert!(world.coordinators[0].is_dead && world.workers.iter().all(|worker| worker.is_dead));
    world.run(SECOND);
    world.assert_job(Paused, 1, "worker w0 and 2 more are leaving");
    assert_eq!(world.status().checkpoint_superstep, Some(151));
}

#[test]
fn a_leader_that_has_left_still_outranks_the_beacons_of_those_before_it() {
    let mut world = World::with_workers(1);
    world.coordinators[0].inbox.push_back(coordinator::Event::Notice);
    world.run(MOMENT);
    let path = format!("/store/{}", Beacon::path(world.coordinators[0].machine.id()));
    let beacon = Beacon::decode(&world.storage.objects[&path]).unwrap();
    assert_eq!((beacon.has_left, beacon.term), (true, Some(Term(1))));
}

#[test]
fn a_worker_whose_notice_came_while_loading_hands_over_if_the_attempt_has_got_under_way_since() {
    let mut world = World::with_workers(3);
    world.begins_by_loading = true;
    world.submit("job", JobSpec { min_workers: Some(1), ..spec("out", 3) });
    // Another entry keeps the log busy, so that the next attempt is not decided on at once.
    world.hanging_prefix = Some("log");
    (0..3).for_each(|worker| world.save_graph(worker));
    world.run(MOMENT);
    (1..3).for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    world.checkpoint_on_peers(1);
    world.begins_by_loading = false;
    world.answer_late();
    world.run(2 * SECOND);
    assert_eq!((world.resumed_superstep(), world.member_names().len()), (Some(1), 1));
}

#[test]
fn a_new_leader_counts_the_supersteps_that_a_late_move_has_undone() {
    let mut world = logging_a_move(1);
    world.ignores_stops = true;
    world.executors.values_mut().for_each(|executor| executor.progress.stopped = None);
    world.checkpoint_on_peers(70);
    world.kill_coordinator(0);
    world.answer_late();
    world.add_coordinator();
    world.run(2 * SECOND);
    let status = world.status();
    assert_eq!((status.attempt.0, status.superstep, status.supersteps_redone), (2, 50, 20));
}

#[test]
fn a_hand_over_is_tried_again_if_the_members_have_tired_of_waiting() {
    for workers in [3, 2] {
        let mut world = World::running(workers, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(SECOND);
        let spent = world.executor(0).orders.stop.expect("they are to stop");
        // The leader hears of no member's stop in time.
        world.run(STOP_TIMEOUT);
        world.executors.values_mut().for_each(|it| it.progress.spent_stop = Some(spent.id));
        world.advance_to(5);
        assert!(world.executor(0).orders.stop.is_some_and(|it| it.id != spent.id));
        world.ignores_stops = false;
        world.assert_resumes_from(5);
    }
}
