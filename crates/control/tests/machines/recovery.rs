//! Losing workers, executors and the links between them.

use lockstep_protocol::JobState::{Done, Failed, Paused, Recovering, Running};
use lockstep_protocol::{
    AttemptPlan, FailureReason, Footprint, JobSpec, Phase, Rank, Request, StorageFault, Why,
};

use crate::world::*;

fn partitions_of_each(plan: &AttemptPlan) -> Vec<usize> {
    (0..plan.members).map(|rank| plan.owners.iter().filter(|owner| owner.0 == rank).count()).collect()
}

/// Workers have 100 MiB.
fn footprint(partition_mebibytes: u64) -> Footprint {
    Footprint::in_memory(0, partition_mebibytes << 20)
}

#[test]
fn a_spare_takes_the_lost_rank_with_exactly_its_partitions() {
    let mut world = World::running(4, spec("out", 3));
    let (before, survivor) = (world.plan(), world.executor(0).id);
    world.kill_worker(1);
    world.complain(0, FailureReason::Unreachable(Rank(1)));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.member_names(), ["w0", "w3", "w2"]);
    assert_eq!((world.plan().owners, world.executor(0).id), (before.owners, survivor));
}

#[test]
fn without_spares_survivors_keep_their_partitions_and_share_the_rest_in_one_attempt() {
    let mut world = World::running(6, spec("out", 6));
    let (before, names_before) = (world.plan(), world.member_names());
    [1, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    let after = world.plan();
    assert_eq!(partitions_of_each(&after), [24; 4]);
    for (old, new) in before.owners.iter().zip(&*after.owners).filter(|(old, _)| ![1, 4].contains(&old.0)) {
        assert_eq!(names_before[old.index()], world.member_names()[new.index()]);
    }
}

#[test]
fn a_vacant_rank_goes_to_the_last_member_and_nobody_else_moves() {
    let mut world = World::running(8, spec("out", 8));
    [1, 3, 7].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w5", "w2", "w6", "w4"]);
}

#[test]
fn a_job_back_at_full_strength_has_its_first_layout_again() {
    let mut world = World::running(4, spec("out", 4));
    let first = world.plan();
    world.kill_worker(1);
    world.run(MOMENT);
    world.add_worker();
    world.kill_executor(0);
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w4", "w2", "w3"]);
    assert_eq!(world.plan().owners, first.owners);
}

#[test]
fn a_frozen_worker_costs_one_timeout_and_wakes_as_a_spare() {
    let mut world = World::running(3, spec("out", 3));
    world.workers[1].is_frozen = true;
    world.run(TIMEOUT - SECOND);
    world.assert_job(Running, 1, "");
    world.complain(0, FailureReason::Unreachable(Rank(1)));
    world.run(SECOND + MOMENT);
    world.assert_job(Running, 2, "");
    world.write_part(1);
    world.workers[1].is_frozen = false;
    world.run(TIMEOUT);
    assert!(!world.executors.contains_key(&1));
    world.kill_worker(2);
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w1"]);
}

#[test]
fn a_part_that_was_written_in_an_older_attempt_is_never_committed() {
    let mut world = World::running(3, spec("out", 3));
    world.delay_directives(1, |world| {
        world.kill_worker(2);
        world.run(MOMENT);
        world.finish();
        world.run(MOMENT);
    });
    assert!(world.storage.published.is_empty());
    world.run(MOMENT);
    world.finish();
    world.assert_job(Done, 2, "");
}

#[test]
fn losing_a_worker_that_has_written_its_part_costs_nothing() {
    let mut world = World::running(2, spec("out", 2));
    world.write_part(1);
    world.run(MOMENT);
    world.kill_worker(1);
    world.run(MOMENT);
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn the_last_checkpoint_is_protected_again_when_a_worker_is_lost_after_writing_its_part() {
    let mut world = World::running(5, JobSpec { checkpoint_every: Some(100), ..spec("out", 4) });
    write_from_the_last_checkpoint(&mut world);
    lose_after_writing(&mut world, 1);
    world.run(24 * TIMEOUT);
    assert_eq!((world.plan().attempt.0, world.status().peer_checkpoint_superstep), (1, Some(50)));
    [2, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    world.assert_resumes_from(50);
}

#[test]
fn a_member_that_leaves_on_notice_after_writing_costs_no_rollback_however_long_the_others_write() {
    let mut world = writing(4, 2);
    world.give_notice(1);
    lose_after_writing(&mut world, 1);
    world.run(24 * TIMEOUT);
    assert_eq!(world.plan().attempt.0, 1);
}

/// The members write, and have their last checkpoint on their disks alone.
fn writing(members: u32, min_workers: u32) -> World {
    let spec = JobSpec { min_workers: Some(min_workers), ..spec("out", members) };
    let mut world = World::running(members as usize, spec);
    write_from_the_last_checkpoint(&mut world);
    world
}

fn write_from_the_last_checkpoint(world: &mut World) {
    world.checkpoint_on_peers(50);
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Writing);
    world.run(MOMENT);
}

fn lose_after_writing(world: &mut World, worker: usize) {
    world.write_part(worker);
    world.run(MOMENT);
    world.kill_worker(worker);
}

#[test]
fn no_part_is_written_again_however_long_the_others_write_after_a_loss() {
    let mut world = writing(5, 1);
    for worker in [1, 2] {
        world.run(6 * TIMEOUT);
        lose_after_writing(&mut world, worker);
        world.run(13 * TIMEOUT);
    }
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn no_part_is_written_again_for_single_copies_if_that_is_needless_or_would_do_harm() {
    type Setup = fn(&mut World);
    let cases: [(&str, u32, u32, Setup); 7] = [
        ("the job would pause", 4, 4, |_| {}),
        ("no holder is left", 2, 1, |_| {}),
        ("both copies are gone", 4, 1, |world| lose_after_writing(world, 2)),
        ("the store has the checkpoint", 4, 1, |world| world.checkpoint(50)),
        ("the store will have it", 4, 1, |world| world.save_snapshot(1, 50)),
        ("the peers have only an older one", 4, 1, |world| world.advance_to(60)),
        ("the output is full", 4, 1, |world| {
            world.executor(0).progress.waiting_for =
                Some(StorageFault::NoSpace.told_as("No space left on device"))
        }),
    ];
    for (case, members, min_workers, set_up) in cases {
        let mut world = writing(members, min_workers);
        set_up(&mut world);
        lose_after_writing(&mut world, 1);
        world.run(8 * TIMEOUT);
        world.finish();
        let status = world.status();
        assert_eq!((status.state, status.attempt.0), (Done, 1), "{case}");
    }
}

#[test]
fn a_job_that_needs_all_its_workers_saves_the_states_of_one_that_is_lost_during_a_long_write() {
    let mut world = writing(4, 4);
    lose_after_writing(&mut world, 1);
    world.open_store();
    world.run(24 * TIMEOUT);
    assert_eq!(world.status().checkpoint_superstep, Some(50));
}

#[test]
fn below_the_minimum_the_job_halts_and_resumes_by_itself() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.kill_worker(0);
    world.run(4 * TIMEOUT);
    world.assert_job(Paused, 1, "needs at least 4 workers, and has 3");
    assert!(world.executors.values().all(|executor| executor.orders.halt));
    world.add_worker();
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
    assert!(world.status().seconds.recovery > 19.0);
}

#[test]
fn a_late_report_does_not_show_a_paused_job_advancing() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.advance_to(4);
    world.kill_worker(0);
    world.run(MOMENT);
    world.advance_to(5);
    assert_eq!((world.status().state, world.status().superstep), (Paused, 4));
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    assert_eq!((world.status().state, world.status().superstep), (Paused, 4));
}

#[test]
fn a_late_report_of_the_end_does_not_show_a_job_advancing_while_the_log_holds_it_up() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.advance_to(4);
    world.storage.down_url = Some("/store");
    world.workers[1].is_frozen = true;
    world.run(2 * TIMEOUT);
    world.advance_to(5);
    world.finish();
    world.workers[1].is_frozen = false;
    world.run(TIMEOUT);
    assert_eq!((world.status().state, world.status().superstep), (Paused, 4));
    world.storage.down_url = None;
    world.run(2 * TIMEOUT);
    let end = world.status();
    assert_eq!((end.state, end.attempt.0, end.superstep), (Done, 1, 5));
}

/// The member reached its end while cut off, and is back, but the output cannot be reached.
fn halted_while_its_member_ran_on() -> World {
    let mut world = World::running(1, spec("out", 1));
    world.cut_from_workers.push(0);
    world.run(TIMEOUT + SECOND);
    world.advance_to(5);
    world.write_part(0);
    world.storage.down_url = Some("/data");
    world.cut_from_workers.clear();
    world.run(3 * TIMEOUT);
    world
}

#[test]
fn a_halted_job_that_is_stopped_does_not_show_the_end_that_its_members_reached() {
    let mut world = halted_while_its_member_ran_on();
    world.send(0, Request::Cancel(id("job").into()));
    for leader in 0..2 {
        world.run(3 * TIMEOUT);
        let held = world.status();
        assert_eq!((held.state, held.superstep), (Paused, 0), "under leader {leader}");
        world.kill_coordinator(leader);
        world.add_coordinator();
    }
}

#[test]
fn a_halted_job_that_is_held_up_again_after_its_commit_does_not_show_as_advancing() {
    let mut pauses_while_publishing = 0;
    for operations in 0.. {
        // The output is back for so many operations.
        let mut world = halted_while_its_member_ran_on();
        (world.storage.down_url, world.freeze_after) = (None, Some(operations));
        while !world.coordinators[0].is_frozen {
            world.run(MOMENT);
        }
        let has_published = world.storage.under("/data/out").iter().any(|path| path.contains("part-"));
        world.storage.down_url = Some("/data");
        world.freeze_after = None;
        world.wake_coordinator(0);
        world.run(3 * TIMEOUT);
        let status = world.status();
        if status.state == Done {
            assert_eq!(status.superstep, 5);
            break;
        }
        assert_eq!((status.state, status.superstep), (Paused, 0), "after {operations} operations");
        world.kill_coordinator(0);
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        let status = world.status();
        assert_eq!((status.state, status.superstep), (Paused, 0), "under a new leader, after {operations}");
        pauses_while_publishing += u32::from(has_published);
    }
    assert!(pauses_while_publishing > 0);
}

#[test]
fn a_new_leader_does_not_show_a_job_advancing_that_the_last_had_halted() {
    let mut world = halted_while_its_member_ran_on();
    let held = world.status();
    assert_eq!((held.state, held.superstep, held.workers.len()), (Paused, 0, 1));
    world.kill_coordinator(0);
    world.add_coordinator();
    for look in 1..40 {
        world.run(MOMENT);
        let status = world.status();
        assert_eq!(status.superstep, 0);
        // Until the worker has found it, the new leader knows only what the log says.
        assert!(status.state == Paused || look * MOMENT < 2 * SECOND, "{:?}", status.state);
    }
}

#[test]
fn a_new_leader_does_not_log_a_superstep_that_a_halted_member_reached_meanwhile() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.advance_to(4);
    world.storage.down_url = Some("/store");
    world.kill_worker(0);
    world.run(MOMENT);
    world.advance_to(5);
    assert_eq!((world.status().state, world.status().superstep), (Paused, 4));
    for leader in 0..2 {
        world.kill_coordinator(leader);
        world.storage.down_url = None;
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        let status = world.status();
        assert!(status.state == Paused && status.superstep <= 4, "{status:?}");
    }
}

#[test]
fn of_two_paused_jobs_the_younger_gives_its_workers_to_the_older() {
    let both = |output| JobSpec { min_workers: Some(2), ..spec(output, 2) };
    let mut world = World::running(4, both("out"));
    world.submit("younger", both("younger"));
    [0, 2].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(5 * TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.status_of("younger").state, Paused);
    world.finish();
    assert_eq!(world.status_of("younger").state, Running);
}

#[test]
fn a_first_attempt_that_is_shown_as_recovering_has_a_reason() {
    let mut world = World::running(2, spec("out", 2));
    world.executor(0).progress.phase = Phase::Loading;
    world.run(MOMENT);
    world.assert_job(Recovering, 1, "waiting to hear");
}

#[test]
fn a_silent_members_old_wait_for_the_store_does_not_show_an_advancing_job_as_paused() {
    let mut world = World::running(2, spec("out", 2));
    let progress = &mut world.executor(0).progress;
    (progress.phase, progress.waiting_for) = (Phase::Loading, Some("the store is down".into()));
    world.advance_to(3);
    assert_ne!(world.status().state, Paused);
}

fn wait_to_write(world: &mut World, workers: &[usize], why: impl Into<Why>) {
    let why = why.into();
    for &worker in workers {
        let progress = &mut world.executor(worker).progress;
        (progress.phase, progress.waiting_for) = (Phase::Writing, Some(why.clone()));
    }
    world.run(30 * TIMEOUT);
}

#[test]
fn the_last_writer_is_evicted_only_once_the_coordinator_has_reached_the_output() {
    let mut world = World::running(3, spec("out", 3));
    world.storage.down_url = Some("/data");
    wait_to_write(&mut world, &[1], "no answer");
    world.assert_job(Paused, 1, "worker w1 is waiting");
    world.storage.down_url = None;
    world.run(10 * TIMEOUT);
    assert_eq!(world.member_names().len(), 3, "its request may be from before the outage ended");
    world.run(3 * TIMEOUT);
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

#[test]
fn nobody_is_evicted_for_waiting_with_many_others_or_for_room_or_if_the_job_cannot_spare_it() {
    let full = StorageFault::NoSpace.told_as("No space left on device");
    let cases = [(&[0, 1][..], "no answer".into(), 1), (&[1], full, 1), (&[1], "no answer".into(), 3)];
    for (waiting, why, min_workers) in cases {
        let mut world = World::running(3, JobSpec { min_workers: Some(min_workers), ..spec("out", 3) });
        wait_to_write(&mut world, waiting, why.clone());
        world.assert_job(Paused, 1, &why);
    }
}

#[test]
fn a_worker_that_is_throttled_is_waited_for() {
    let mut world = World::running(3, spec("out", 3));
    wait_to_write(&mut world, &[1], StorageFault::Throttled.told_as("SlowDown"));
    world.assert_job(Paused, 1, "SlowDown");
}

#[test]
fn the_words_of_a_path_do_not_make_a_lone_outage_pass_for_a_full_disk() {
    let mut world = World::running(3, spec("out", 3));
    wait_to_write(&mut world, &[1], "cannot write /data/no space left/part-00001.tsv: input/output error");
    assert_eq!(world.member_names(), ["w0", "w2"]);
}

#[test]
fn a_file_that_no_worker_can_write_costs_only_a_few_of_them() {
    let mut world = World::running(8, JobSpec { min_workers: Some(1), ..spec("out", 8) });
    (0..6).for_each(|worker| wait_to_write(&mut world, &[worker.min(3)], "no answer"));
    assert_eq!(world.member_names().len(), 5);
}

#[test]
fn a_reset_link_is_retried_once_and_then_costs_one_worker() {
    let mut world = World::running(4, spec("out", 4));
    for members in [4, 3] {
        [0, 1, 3].into_iter().for_each(|worker| world.complain(worker, FailureReason::Unreachable(Rank(2))));
        world.complain(2, FailureReason::Unreachable(Rank(0)));
        world.run(SECOND + MOMENT);
        assert_eq!(world.member_names().len(), members);
    }
    world.run(20 * TIMEOUT);
    world.kill_worker(3);
    world.run(MOMENT);
    assert_eq!(world.member_names(), ["w0", "w1"], "the evicted worker is no spare");
}

#[test]
fn a_wide_job_tells_a_silent_link_from_a_reset_one_although_its_members_report_late() {
    // With so many members and this timeout, their routine reports are four of these steps apart.
    let (members, timeout, step) = (200, SECOND, SECOND / 20);
    for steps_since_report in 0..4 {
        // The coordinator's clock may be slower than the one by which the member waits for the timeout.
        for (stall, evictions) in [(timeout * 17 / 20, 1), (timeout / 2, 0)] {
            let mut world = World::default();
            world.add_coordinator_with(|config| config.failure_timeout = timeout);
            (0..members).for_each(|_| world.add_worker());
            world.run(SECOND);
            world.submit("job", spec("out", members));
            world.run(MOMENT + step * steps_since_report);
            world.executors.values_mut().for_each(|executor| executor.progress.superstep = 1);
            world.run(stall);
            // The first few ranks report all along.
            let last = world.executors.values_mut().max_by_key(|executor| executor.rank).unwrap();
            last.progress.failure = Some(FailureReason::Unreachable(Rank(0)));
            world.run(MOMENT);
            assert_eq!(world.plan().attempt.0, 2);
            assert_eq!(world.plan().members, members - evictions, "after {stall:?}");
        }
    }
}

#[test]
fn a_worker_that_reaches_nobody_does_not_get_each_of_its_partners_evicted() {
    let mut world = World::running(3, spec("out", 2));
    for partner in ["w1", "w2"] {
        assert_eq!(world.member_names(), ["w0", partner]);
        world.run(TIMEOUT);
        world.complain(0, FailureReason::Unreachable(Rank(1)));
        world.run(SECOND + MOMENT);
    }
    assert_eq!(world.member_names(), ["w1", "w2"]);
}

#[test]
fn a_worker_that_alone_misses_a_peer_is_the_one_to_go() {
    let mut world = World::running(4, spec("out", 4));
    world.run(TIMEOUT);
    world.complain(3, FailureReason::Unreachable(Rank(0)));
    world.run(SECOND + MOMENT);
    assert_eq!(world.member_names(), ["w0", "w1", "w2"]);
}

#[test]
fn an_evicted_worker_gets_another_chance_ever_later_while_the_job_is_paused() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    for (attempt, backoff) in [(1, TIMEOUT), (2, 2 * TIMEOUT)] {
        world.run(TIMEOUT);
        world.complain(0, FailureReason::Unreachable(Rank(1)));
        world.run(backoff);
        world.assert_job(Paused, attempt, "worker w1 cannot reach all of its peers");
        world.run(2 * SECOND);
        world.assert_job(Running, attempt + 1, "");
    }
}

#[test]
fn a_frozen_executor_is_killed_and_its_worker_replaced() {
    let mut world = World::running(3, spec("out", 2));
    world.executor(0).is_frozen = true;
    world.run(TIMEOUT + MOMENT);
    assert_eq!(world.member_names(), ["w2", "w1"]);
    assert!(!world.executors.contains_key(&0));
}

#[test]
fn crashes_fail_a_job_only_when_it_makes_no_progress_between_them() {
    let mut world = World::running(2, spec("out", 2));
    for superstep in (1..=8).chain([8; 4]) {
        assert_eq!(world.status().state, Running);
        world.advance_to(superstep);
        world.kill_executor(world.owner_of_last_partition());
        world.run(MOMENT);
    }
    world.assert_job(Failed, 12, "its executor crashed");
}

#[test]
fn a_graph_that_can_never_fit_fails_but_one_that_has_lost_memory_pauses() {
    let mut world = World::running(2, spec("out", 2));
    world.complain(0, FailureReason::OutOfMemory(footprint(10)));
    world.run(MOMENT);
    world.assert_job(Failed, 1, "2 workers with --memory 160MiB, or about 4 with 100MiB");

    let mut world = World::running(2, spec("out", 2));
    world.executor(0).progress.own.footprint = Some(footprint(5));
    world.run(MOMENT);
    world.kill_worker(1);
    world.run(MOMENT);
    world.assert_job(Paused, 1, "memory for 20 of 32 partitions");
}

#[test]
fn a_small_worker_is_relieved_of_what_does_not_fit() {
    let mut world = World::with_workers(2);
    let small = world.add_worker_with(|config| config.memory_bytes = 40 << 20);
    world.submit("job", spec("out", 3));
    world.complain(small, FailureReason::OutOfMemory(footprint(4)));
    world.run(MOMENT);
    assert_eq!(partitions_of_each(&world.plan()), [19, 19, 10]);
}

#[test]
fn a_job_fails_if_too_few_workers_could_hold_any_of_it() {
    let mut world = World::with_workers(2);
    let tiny = world.add_worker_with(|config| config.memory_bytes = 1);
    // While workers are still arriving, the job would wait for a larger one.
    world.run(SECOND);
    world.submit("job", JobSpec { min_workers: Some(3), ..spec("out", 3) });
    world.complain(tiny, FailureReason::OutOfMemory(footprint(1)));
    world.run(MOMENT);
    world.assert_job(Failed, 1, "needs 3 workers with --memory 16MiB");
}

#[test]
fn a_job_that_only_an_absent_worker_could_hold_waits_a_while_for_it() {
    let mut world = World::with_workers(1);
    let large = world.add_worker_with(|config| config.memory_bytes = 1 << 30);
    world.kill_worker(large);
    world.submit("job", spec("out", 1));
    world.complain(0, FailureReason::OutOfMemory(footprint(10)));
    world.run(30 * SECOND);
    world.assert_job(Paused, 1, "memory for 10 of 16 partitions");
    world.run(31 * SECOND);
    world.assert_job(Failed, 1, "does not fit in memory");
}

#[test]
fn a_job_that_is_too_large_for_the_first_worker_to_arrive_waits_for_the_next() {
    let mut world = World::with_workers(0);
    world.submit("job", spec("out", 1));
    world.add_worker();
    world.run(MOMENT);
    world.complain(0, FailureReason::OutOfMemory(footprint(10)));
    world.run(MOMENT);
    world.add_worker_with(|config| config.memory_bytes = 1 << 30);
    world.run(MOMENT);
    world.assert_job(Running, 2, "");
}

#[test]
fn counts_past_2_to_the_32_reach_the_status_and_the_log() {
    let mut world = World::running(2, spec("out", 2));
    for executor in world.executors.values_mut() {
        let progress = &mut executor.progress;
        (progress.totals.vertices, progress.totals.edges) = (5 << 32, 60 << 32);
        (progress.totals.messages_sent, progress.totals.messages_received) = (600 << 32, 600 << 32);
        (progress.own.edges, progress.own.input_bytes_read) = (30 << 32, 3 << 30);
    }
    world.advance_to(10);
    world.finish();
    let successor = world.add_coordinator();
    world.run(SECOND);
    let logged = &world.coordinators[successor].machine.ledger().jobs[&id("job")].tally.status;
    assert_eq!([logged.vertices, logged.edges, logged.messages_received], [5 << 32, 60 << 32, 600 << 32]);
    assert_eq!([logged.workers[1].edges, logged.input_bytes_read], [30 << 32, 6 << 30]);
}

#[test]
fn a_job_is_not_paused_while_its_next_attempt_is_on_its_way_to_the_log() {
    let mut world = World::running(2, spec("out", 2));
    world.hanging_prefix = Some("log/");
    for worker in 0..2 {
        world.kill_worker(worker);
        world.run(MOMENT);
        world.assert_job(Recovering, 1, "lost");
    }
    world.answer_late();
    world.run(SECOND);
    world.assert_job(Paused, 2, "lost");
}
