//! When partitions move for speed or to joiners, what users see of that, and what a fault in a move costs.

use std::time::Duration;

use lockstep_protocol::JobState::{Queued, Running};
use lockstep_protocol::{
    Activity, EventKind, FailureReason, Footprint, HistoryEvent, JobSpec, Reply, Request, STOP_TIMEOUT,
};

use crate::world::*;

fn sixteen() -> ComputingJob {
    let mut job = ComputingJob::new(16, spec("out", 16));
    job.run(2 * SECOND);
    job
}

/// Returns the job's attempt, its moves and its supersteps redone.
fn counts(job: &mut ComputingJob) -> (u32, u32, u64) {
    let status = job.world.status();
    (status.attempt.0, status.moves, status.supersteps_redone)
}

fn events(job: &mut ComputingJob, kind: EventKind) -> Vec<HistoryEvent> {
    let Reply::History { history, .. } = job.world.ask(Request::History(id("job").into())) else { panic!() };
    history.events.into_iter().filter(|event| event.kind == kind).collect()
}

/// A job of eight workers that has lost half of them, in one rollback.
fn halved() -> ComputingJob {
    let mut job = ComputingJob::new(8, spec("out", 8));
    (4..8).for_each(|worker| job.world.kill_worker(worker));
    // The survivors finish no superstep without the others.
    job.world.run(SECOND / 10);
    job.run(3 * SECOND);
    assert_eq!((counts(&mut job), job.share(0)), ((2, 0, 0), 32));
    job
}

fn has_stop_order(job: &mut ComputingJob) -> bool {
    job.world.executor(0).orders.stop.is_some()
}

/// Four workers join such a job, whose members have been ordered to stop and have not done so yet.
fn ordered_to_stop() -> ComputingJob {
    let mut job = halved();
    let superstep = job.world.executor(0).progress.superstep;
    job.world.checkpoint(superstep);
    job.world.ignores_stops = true;
    (0..4).for_each(|_| job.world.add_worker());
    job.run(SECOND);
    assert!(has_stop_order(&mut job));
    job
}

#[test]
fn a_worker_at_half_speed_is_relieved_once_and_gets_its_partitions_back_when_it_recovers() {
    let mut job = sixteen();
    let first = job.world.plan().owners;
    job.noise = 0.1;
    job.slownesses.insert(5, 2.0);
    job.run(3 * SECOND);
    assert_eq!((counts(&mut job), job.share(5)), ((1, 1, 0), 8));
    job.run(120 * SECOND);
    assert_eq!(counts(&mut job), (1, 1, 0));
    job.slownesses.clear();
    job.run(20 * SECOND);
    assert_eq!((counts(&mut job), job.world.plan().owners), ((1, 2, 0), first));
}

#[test]
fn a_job_stays_running_through_a_move_and_its_history_shows_a_move_and_no_error() {
    let mut job = sixteen();
    job.slownesses.insert(5, 2.0);
    let (mut reasons, mut superstep) = (Vec::new(), 0);
    for _ in 0..60 {
        job.run(SECOND / 20);
        let status = job.world.status();
        assert_eq!((status.state, status.attempt.0, status.seconds.recovery), (Running, 1, 0.0));
        assert!(status.superstep >= std::mem::replace(&mut superstep, status.superstep));
        reasons.extend(status.reason);
    }
    let reason = "worker w5 is 2.0 times as slow as the others";
    assert_eq!(reasons[0], format!("partitions are moving, because {reason}"));
    let moves = events(&mut job, EventKind::Move);
    assert_eq!(
        Vec::from_iter(moves.iter().map(|it| (it.attempt.0, it.reason.as_deref()))),
        [(1, Some(reason))]
    );
    assert_eq!(events(&mut job, EventKind::Rollback), []);
}

#[test]
fn a_repeatable_job_moves_nothing_by_speed_but_takes_workers_in() {
    let mut job = ComputingJob::new(8, JobSpec { repeatable: true, ..spec("out", 8) });
    job.slownesses.extend([(1, 2.0), (2, 8.0)]);
    job.run(30 * SECOND);
    assert_eq!(counts(&mut job), (1, 0, 0));
    job.world.kill_worker(2);
    job.run(5 * SECOND);
    job.world.add_worker();
    job.run(5 * SECOND);
    assert_eq!((job.world.status().moves, job.share(1), job.share(8)), (1, 16, 16));
}

#[test]
fn nothing_moves_for_more_work_for_noise_for_a_short_spell_or_for_slowness_that_all_share() {
    let mut job = sixteen();
    job.loads.insert(3, 4.0);
    job.run(20 * SECOND);
    job.loads.insert(3, 0.01);
    job.slownesses.insert(3, 50.0);
    job.run(20 * SECOND);
    (job.loads, job.slownesses, job.noise) = (Default::default(), Default::default(), 0.5);
    job.run(60 * SECOND);
    job.noise = 0.0;
    for worker in 0..16 {
        job.slownesses = [(worker, 3.0)].into();
        job.run(SECOND * 7 / 10);
    }
    job.slownesses = (0..16).map(|worker| (worker, 3.0)).collect();
    job.run(20 * SECOND);
    assert_eq!(counts(&mut job), (1, 0, 0));
}

#[test]
fn a_slow_worker_that_holds_nobody_up_keeps_its_share() {
    let mut job = sixteen();
    job.loads.insert(3, 5.0);
    job.slownesses.insert(5, 5.0);
    job.run(30 * SECOND);
    job.loads.clear();
    (job.partition_time, job.exchange_time) = (Duration::from_micros(25), SECOND / 5);
    job.run(60 * SECOND);
    assert_eq!(counts(&mut job), (1, 0, 0));
}

#[test]
fn of_many_machines_those_at_half_speed_or_less_leave_and_the_next_slowest_are_relieved_in_the_same_move() {
    let mut job = ComputingJob::of(World::on_machines(100, 100, spec("out", 100)));
    job.slownesses = (0..20).map(|worker| (worker, 3.05 - worker as f64 / 10.0)).collect();
    job.run(20 * SECOND);
    assert_eq!((counts(&mut job), job.world.plan().members), ((1, 1, 0), 89));
    assert!((0..=10).all(|worker| job.share(worker) == 0) && (8..12).contains(&job.share(11)));
}

#[test]
fn several_workers_that_are_far_slower_than_the_rest_leave_together() {
    let mut job = ComputingJob::of(World::on_machines(100, 100, spec("out", 100)));
    job.slownesses = [(7, 5.0), (50, 4.0), (90, 6.0)].into();
    job.run(20 * SECOND);
    assert_eq!((counts(&mut job), job.world.plan().members), ((1, 1, 0), 97));
}

#[test]
fn among_uneven_machines_only_those_that_stay_far_slower_leave_and_not_those_that_are_slow_for_a_moment() {
    let mut job = ComputingJob::of(World::on_machines(100, 100, spec("out", 100)));
    let stragglers = [7, 50, 90];
    for second in 0..30 {
        let slowness = |worker: usize| match worker {
            _ if stragglers.contains(&worker) => 950.0,
            _ if worker == 10 + second => 600.0,
            _ => 150.0 + (worker * 37 % 150) as f64,
        };
        job.slownesses = (0..100).map(|worker| (worker, slowness(worker) / 600.0)).collect();
        job.run(SECOND);
    }
    assert_eq!(Vec::from_iter((0..100).filter(|&worker| job.share(worker) == 0)), stragglers);
}

#[test]
fn members_that_take_turns_at_being_slow_all_stay() {
    let mut job = ComputingJob::new(4, spec("out", 4));
    job.partition_time = Duration::from_micros(2400);
    for turn in 0..15 {
        job.slownesses = [(turn % 4, 5.0)].into();
        job.run(2 * SECOND);
        assert_eq!((counts(&mut job).0, job.world.plan().members), (1, 4));
    }
    // The first turn cannot be told from a lasting fault, so one member is relieved and then gets its share back.
    assert_eq!((counts(&mut job), [0, 1, 2, 3].map(|worker| job.share(worker))), ((1, 2, 0), [16; 4]));
}

#[test]
fn a_move_by_speed_needs_a_loss_as_large_as_its_cost_and_the_time_to_win_that_back() {
    let moves_after = |seconds, start_seconds, last_superstep| {
        let mut job = sixteen();
        (job.start_time, job.last_superstep) = (SECOND * start_seconds, last_superstep);
        job.slownesses.insert(5, 2.0);
        job.run(SECOND * seconds);
        job.world.status().moves
    };
    // The job loses 0.47 s in each second, or 75 ms in each superstep, so it has lost 6 s after 13 s, at superstep 105.
    assert_eq!([moves_after(12, 6, None), moves_after(15, 6, None)], [0, 1]);
    assert_eq!([moves_after(15, 6, Some(170)), moves_after(15, 6, Some(220))], [0, 1]);
}

#[test]
fn a_speed_that_keeps_changing_causes_ever_fewer_moves() {
    let mut job = sixteen();
    let mut moves = Vec::new();
    for period in 0..80 {
        job.slownesses = [(period % 2, 2.0)].into();
        job.run(4 * SECOND);
        moves.push(job.world.status().moves);
    }
    assert!(moves[3] >= 2 && moves[79] <= 8, "{moves:?}");
}

#[test]
fn a_speed_at_the_edge_of_the_tolerance_moves_partitions_once() {
    let mut job = sixteen();
    for period in 0..8 {
        job.slownesses.insert(5, [1.35, 1.15][period % 2]);
        job.run(40 * SECOND);
    }
    assert_eq!(counts(&mut job), (1, 1, 0));
}

#[test]
fn a_hundred_noisy_machines_of_different_speeds_are_balanced_by_very_few_moves() {
    let mut job = ComputingJob::of(World::on_machines(100, 100, spec("out", 100)));
    (job.partition_time, job.start_time, job.noise) = (Duration::from_millis(40), 3 * SECOND, 0.3);
    job.slownesses = (0..100).map(|worker| (worker, 1.0 + (worker * 37 % 100) as f64 / 100.0)).collect();
    let longest = |job: &ComputingJob| {
        job.slownesses
            .iter()
            .map(|(&worker, slowness)| job.share(worker) as f64 * slowness)
            .fold(0.0, f64::max)
    };
    let before = longest(&job);
    job.run(300 * SECOND);
    let (attempt, moves, _) = counts(&mut job);
    assert!(attempt == 1 && (1..=3).contains(&moves), "{moves} moves");
    assert!(longest(&job) <= 0.95 * before, "{} after {before}", longest(&job));
}

#[test]
fn relief_stays_within_the_memory_of_the_others() {
    let mut job = ComputingJob::new(4, spec("out", 4));
    job.footprint = Some(Footprint::in_memory(4 << 20, 5 << 20));
    job.slownesses.insert(1, 2.0);
    job.run(30 * SECOND);
    assert_eq!([0, 1, 2, 3].map(|worker| job.share(worker)), [17, 13, 17, 17]);
}

#[test]
fn a_worker_that_should_hold_nothing_leaves_by_a_move_unless_the_job_needs_it() {
    for (min_workers, share) in [(8, 0), (16, 3)] {
        let mut job = ComputingJob::new(16, JobSpec { min_workers: Some(min_workers), ..spec("out", 16) });
        job.slownesses.insert(5, 5.0);
        job.run(10 * SECOND);
        assert_eq!((counts(&mut job), job.share(5)), ((1, 1, 0), share));
    }
}

#[test]
fn a_slow_worker_stays_without_a_rollback_until_the_members_have_stopped_for_its_move() {
    let mut job = sixteen();
    job.world.ignores_stops = true;
    job.slownesses.insert(5, 5.0);
    job.run(30 * SECOND);
    assert_eq!((counts(&mut job), job.share(5)), ((1, 0, 0), 16));
    job.world.ignores_stops = false;
    job.run(40 * SECOND);
    assert_eq!((counts(&mut job), job.share(5)), ((1, 1, 0), 0));
}

#[test]
fn the_checkpoint_of_a_move_that_leaves_a_slow_worker_out_outlasts_a_loss_in_that_move() {
    let mut job = sixteen();
    job.slownesses.insert(5, 5.0);
    job.start_time = 2 * SECOND;
    assert!((0..1000).any(|_| {
        job.run(SECOND / 10);
        job.world.plan().members == 15
    }));
    let stopped_at = job.world.resumed_superstep();
    job.world.kill_worker(6);
    job.run(SECOND);
    assert_eq!((job.world.plan().attempt.0, job.world.resumed_superstep()), (3, stopped_at));
}

#[test]
fn a_new_leader_that_cannot_reach_a_slow_worker_which_has_just_left_repeats_nothing() {
    let mut job = sixteen();
    job.world.add_coordinator();
    job.slownesses.insert(5, 5.0);
    assert!((0..1000).any(|_| {
        job.run(SECOND / 10);
        job.world.plan().members == 15
    }));
    job.world.kill_coordinator(0);
    job.world.cut_pairs.push((1, 5));
    job.run(3 * TIMEOUT);
    assert_eq!(counts(&mut job), (1, 1, 0));
}

#[test]
fn a_loss_just_before_a_slow_worker_is_left_out_costs_no_checkpoint() {
    let mut job = sixteen();
    job.world.ignores_stops = true;
    job.slownesses.insert(5, 5.0);
    assert!((0..1000).any(|_| {
        job.run(SECOND / 10);
        has_stop_order(&mut job)
    }));
    let superstep = job.world.executor(0).progress.superstep;
    job.world.checkpoint_on_peers(superstep);
    job.world.kill_worker(6);
    job.run(SECOND / 2);
    assert_eq!((job.world.plan().attempt.0, job.world.resumed_superstep()), (2, Some(superstep)));
}

#[test]
fn workers_that_join_together_are_taken_in_by_one_move_and_no_more_than_were_asked_for() {
    let mut job = halved();
    for _ in 0..6 {
        job.world.add_worker();
        job.run(SECOND / 10);
    }
    job.run(10 * SECOND);
    assert_eq!(counts(&mut job), (2, 1, 0));
    assert_eq!([0, 1, 2, 3, 8, 9, 10, 11].map(|worker| job.share(worker)), [16; 8]);
}

#[test]
fn a_job_that_says_how_few_will_do_starts_in_a_small_cluster_and_grows_with_it() {
    let mut world = World::with_workers(2);
    world.submit("job", JobSpec { min_workers: Some(2), ..spec("out", 4) });
    world.run(2 * TIMEOUT);
    let mut job = ComputingJob::of(world);
    (0..2).for_each(|_| job.world.add_worker());
    job.run(SECOND);
    assert_eq!((counts(&mut job), job.share(0), job.share(3)), ((1, 1, 0), 16, 16));
}

#[test]
fn a_joiner_stands_by_if_the_job_is_too_near_its_end_or_it_has_no_room() {
    for (supersteps_left, memory_bytes, moves) in
        [(8, 100 << 20, 0), (1000, 1 << 20, 0), (1000, 100 << 20, 1)]
    {
        let mut job = halved();
        job.footprint = Some(Footprint::in_memory(1 << 20, 1 << 20));
        job.last_superstep = Some(job.world.status().superstep + supersteps_left);
        job.run(SECOND / 10);
        job.world.add_worker_with(|config| config.memory_bytes = memory_bytes);
        job.run(SECOND);
        assert_eq!(job.world.status().moves, moves);
    }
}

#[test]
fn a_joiner_stands_by_unless_the_job_wins_back_the_transfer_of_its_share() {
    for (build_time, moves) in [(SECOND, 1), (100 * SECOND, 0)] {
        let mut world = World::with_workers(0);
        world.begins_by_loading = true;
        let mut job = ComputingJob::of(world.run_on_machines(4, 4, spec("out", 4)));
        job.build_time = build_time;
        job.run(build_time + 5 * SECOND);
        let superstep = job.world.status().superstep;
        job.world.checkpoint(superstep);
        job.world.kill_worker(3);
        job.run(build_time / 2 + 5 * SECOND);
        // A fourth worker would save these supersteps 15 s.
        job.last_superstep = Some(job.world.status().superstep + 500);
        job.run(SECOND / 10);
        job.world.add_worker();
        job.run(3 * SECOND);
        assert_eq!(job.world.status().moves, moves, "{build_time:?}");
    }
}

#[test]
fn a_worker_that_was_taken_for_lost_is_taken_back_at_once_but_later_each_further_time() {
    let mut job = ComputingJob::new(3, spec("out", 3));
    let absences = [(); 3].map(|()| {
        job.world.workers[2].is_frozen = true;
        job.world.executors.remove(&2);
        job.run(TIMEOUT + SECOND);
        job.world.workers[2].is_frozen = false;
        (1..100).find(|_| {
            job.run(SECOND);
            job.share(2) == 16
        })
    });
    assert!(matches!(absences, [Some(..=3), Some(12..=24), Some(40..=60)]), "{absences:?}");
}

#[test]
fn an_evicted_worker_is_tried_again_once_the_job_has_missed_it_for_as_much_as_another_eviction_costs() {
    let mut job = ComputingJob::new(3, spec("out", 3));
    job.world.complain(2, FailureReason::Unfit("its executor was silent".into()));
    // The others finish no superstep without it.
    job.world.run(SECOND / 10);
    job.run(15 * SECOND);
    assert_eq!(job.share(2), 0);
    job.run(15 * SECOND);
    assert_eq!((counts(&mut job), job.share(2)), ((2, 1, 0), 16));
}

#[test]
fn joiners_that_are_spoken_for_go_to_no_other_job() {
    let mut job = ordered_to_stop();
    job.world.submit("later", spec("other", 4));
    job.run(SECOND);
    assert_eq!(job.world.status_of("later").state, Queued);
}

#[test]
fn no_move_is_logged_until_every_member_has_stopped_under_the_present_order() {
    let mut job = ordered_to_stop();
    (0..4).for_each(|worker| job.world.obey_stop(worker));
    job.world.executor(3).progress.stopped.as_mut().unwrap().id += 1;
    job.run(SECOND);
    assert_eq!(counts(&mut job), (2, 0, 0));
    job.world.ignores_stops = false;
    job.run(SECOND);
    assert_eq!(counts(&mut job), (2, 1, 0));
}

#[test]
fn an_order_is_withdrawn_if_the_members_do_not_stop_the_joiner_goes_or_the_log_is_out_of_reach() {
    let mut job = ordered_to_stop();
    let withdrawn = (0..100).any(|_| {
        job.run(STOP_TIMEOUT / 50);
        !has_stop_order(&mut job)
    });
    assert!(withdrawn);

    let mut job = ordered_to_stop();
    (8..12).for_each(|worker| job.world.kill_worker(worker));
    job.run(SECOND / 5);
    assert!(!has_stop_order(&mut job));

    // A worker that is leaving would otherwise be waited for much longer.
    let mut job = sixteen();
    job.world.cut_from_stores = vec![0];
    job.world.give_notice(1);
    job.run(TIMEOUT);
    assert!(!has_stop_order(&mut job) && job.world.executor(0).progress.stopped.is_none());
}

#[test]
fn no_move_is_logged_while_a_segment_of_its_checkpoint_is_missing() {
    let mut job = ordered_to_stop();
    job.world.add_coordinator();
    (0..3).for_each(|worker| job.world.obey_stop(worker));
    job.world.executor(3).obey_stop();
    job.run(SECOND);
    assert_eq!(counts(&mut job), (2, 0, 0));
    job.world.kill_coordinator(0);
    job.run(3 * TIMEOUT);
    assert_eq!(counts(&mut job), (2, 0, 0));
}

#[test]
fn a_new_leader_shows_the_same_attempt_and_moves_and_withdraws_the_order_of_the_old() {
    let mut job = sixteen();
    job.world.add_coordinator();
    job.slownesses.insert(5, 2.0);
    job.run(3 * SECOND);
    job.world.ignores_stops = true;
    job.slownesses.insert(6, 2.0);
    while !has_stop_order(&mut job) {
        job.run(SECOND / 10);
    }
    job.slownesses.remove(&6);
    job.world.kill_coordinator(0);
    job.run(3 * TIMEOUT);
    assert_eq!((counts(&mut job), has_stop_order(&mut job)), ((1, 1, 0), false));
}

#[test]
fn a_move_that_was_completed_long_ago_is_no_rollback_to_later_leaders() {
    let mut job = sixteen();
    job.world.give_notice(1);
    for leader in 0..2 {
        job.world.add_coordinator();
        job.run(3 * SECOND);
        let superstep = job.world.status().superstep;
        job.world.checkpoint(superstep);
        job.world.kill_coordinator(leader);
        job.run(3 * TIMEOUT);
        assert_eq!(counts(&mut job), (1, 1, 0));
    }
}

/// The scheduler of a saturated machine holds each worker back by a different factor every half second.
#[test]
fn speeds_that_swing_widely_on_a_saturated_machine_move_nothing() {
    let (mut job, mut random) = (ComputingJob::new(8, spec("out", 8)), 1u64);
    job.partition_time = Duration::from_micros(200);
    for _ in 0..400 {
        for worker in 0..8 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            job.slownesses.insert(worker, (5.0 * (random >> 40) as f64 / f64::from(1 << 24)).exp2());
        }
        job.run(SECOND / 2);
    }
    assert_eq!(counts(&mut job), (1, 0, 0));
}

#[test]
fn moves_at_one_barrier_are_not_taken_for_attempts_that_die_without_progress() {
    let mut world = World::running(8, JobSpec { checkpoint_every: Some(10_000), ..spec("out", 8) });
    world.advance_to(5);
    for worker in 4..8 {
        world.give_notice(worker);
        world.run(SECOND);
        assert!(world.executor(0).orders.longest_interval.is_none());
    }
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.superstep), (1, 4, 5));
}

#[test]
fn moves_do_not_hurry_checkpoints_as_failures_would() {
    let mut job = ComputingJob::new(8, JobSpec { checkpoint_every: Some(10_000), ..spec("out", 8) });
    for worker in 4..8 {
        job.world.give_notice(worker);
        job.run(2 * SECOND);
    }
    job.run(20 * SECOND);
    assert_eq!(counts(&mut job), (1, 4, 0));
    assert!(job.world.executor(0).orders.longest_interval.is_none());
}

#[test]
fn workers_that_join_a_long_recovery_restart_it_if_enough_supersteps_are_left() {
    for (last_superstep, attempt, members) in [(10_000, 3, 8), (200, 2, 6)] {
        let mut job = ComputingJob::new(8, spec("out", 8));
        (job.last_superstep, job.start_time) = (Some(last_superstep), 200 * SECOND);
        job.run(3 * SECOND);
        let (first, superstep) = (job.world.plan().owners, job.world.executor(0).progress.superstep);
        job.world.checkpoint(superstep);
        (6..8).for_each(|worker| job.world.kill_worker(worker));
        job.run(60 * SECOND);
        assert_eq!(job.world.plan().members, 6);

        (0..2).for_each(|_| job.world.add_worker());
        job.run(60 * SECOND);
        let plan = job.world.plan();
        assert_eq!((plan.attempt.0, plan.members, plan.owners == first), (attempt, members, members == 8));
        assert_eq!(job.world.resumed_superstep(), Some(superstep));
    }
}

#[test]
fn workers_that_join_never_begin_a_renumbering_again() {
    for (renumbered, attempt, members) in [(0, 3, 16), (5, 2, 14)] {
        let mut world = World::with_workers(16);
        world.begins_by_loading = true;
        world.submit("job", spec("out", 16));
        let spend = |world: &mut World, activity: Activity, time: Duration| {
            for executor in world.executors.values_mut() {
                executor.progress.own.timing.activity_micros[activity as usize] = time.as_micros() as u64;
            }
            world.run(time);
        };
        spend(&mut world, Activity::Read, 200 * SECOND);
        (14..16).for_each(|worker| world.kill_worker(worker));
        world.run(SECOND);
        spend(&mut world, Activity::Read, 120 * SECOND);
        spend(&mut world, Activity::Regions, renumbered * SECOND);
        (0..2).for_each(|_| world.add_worker());
        world.run(10 * SECOND);
        assert_eq!((world.plan().attempt.0, world.plan().members), (attempt, members));
    }
}

#[test]
fn workers_that_join_a_first_load_restart_it_unless_it_is_far_past_reading() {
    // Each case has the seconds for which the second attempt has read, and then shuffled, when the workers join.
    for (read, shuffled, attempt, members) in [(120, 0, 3, 16), (67, 53, 3, 16), (67, 300, 2, 14)] {
        let mut world = World::with_workers(16);
        world.begins_by_loading = true;
        world.submit("job", spec("out", 16));
        let read_for = |world: &mut World, time: Duration| {
            for executor in world.executors.values_mut() {
                executor.progress.own.timing.activity_micros[Activity::Read as usize] =
                    time.as_micros() as u64;
            }
            world.run(time);
        };
        read_for(&mut world, 200 * SECOND);
        (14..16).for_each(|worker| world.kill_worker(worker));
        world.run(SECOND);
        read_for(&mut world, read * SECOND);
        world.run(shuffled * SECOND);
        assert_eq!(world.plan().members, 14);

        (0..2).for_each(|_| world.add_worker());
        world.run(10 * SECOND);
        assert_eq!((world.plan().attempt.0, world.plan().members), (attempt, members));
    }
}
