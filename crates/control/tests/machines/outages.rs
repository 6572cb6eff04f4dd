//! Workers that are silent, evicted or leaving may have the only copies of the newest checkpoint.

use std::time::Duration;

use lockstep_net::Routes;
use lockstep_protocol::JobState::{Done, Paused, Queued, Recovering, Running};
use lockstep_protocol::{
    ErasureCode, Exchange, FailureReason, FileName, Footprint, Fragment, JobSpec, Phase, Rank,
};

use crate::world::*;

fn set_silent(world: &mut World, workers: impl IntoIterator<Item = usize>, is_silent: bool) {
    workers.into_iter().for_each(|worker| world.workers[worker].is_frozen = is_silent);
}

fn with_copies(workers: usize, members: u32) -> World {
    let mut world = World::running(workers, spec("out", members));
    world.checkpoint_on_peers(50);
    world
}

/// Checks that the job computes on from the checkpoint that [`with_copies`] took, and that it has not had to take this
/// worker back for that.
#[track_caller]
fn assert_goes_on_without(world: &mut World, name: &str) {
    assert!(!world.member_names().contains(&name.to_owned()), "{:?}", world.member_names());
    world.assert_resumes_from(50);
}

fn refusal() -> FailureReason {
    FailureReason::Refused("read-only file system".into())
}

fn full_disk() -> FailureReason {
    FailureReason::Unfit("its scratch disk is full".into())
}

fn executor_ids(world: &World) -> Vec<(usize, u64)> {
    world.executors.iter().map(|(&worker, executor)| (worker, executor.id.0)).collect()
}

#[test]
fn spares_do_not_replace_members_that_come_back_from_an_outage_a_little_later() {
    for late in [3, 6] {
        let mut world = with_copies(14, 8);
        let before = executor_ids(&world);
        set_silent(&mut world, 0..14, true);
        world.run(7 * SECOND);
        set_silent(&mut world, late..14, false);
        world.run(4 * SECOND);
        set_silent(&mut world, 0..late, false);
        world.run(SECOND);
        world.assert_job(Running, 2, "");
        assert_eq!(world.resumed_superstep(), Some(50));
        // The job waits only for those without which it has no checkpoint.
        assert!(late == 3 || executor_ids(&world) == before);
    }
}

#[test]
fn silent_holders_are_waited_for_only_a_while_and_dead_ones_only_for_the_work_at_stake() {
    let mut world = with_copies(7, 4);
    set_silent(&mut world, 0..3, true);
    world.run(3 * TIMEOUT - SECOND);
    world.assert_job(Recovering, 1, "waiting a moment for worker w0");
    world.run(2 * SECOND);
    world.assert_job(Running, 2, "");

    let mut world = with_copies(7, 4);
    (0..3).for_each(|worker| world.kill_worker(worker));
    // Redoing fifty supersteps takes less than a second.
    world.run(SECOND);
    world.assert_job(Running, 2, "");
}

#[test]
fn silent_holders_are_waited_for_as_long_under_a_new_leader_or_during_a_recovery() {
    for (is_recovering, has_new_leader) in [(false, true), (true, false), (true, true)] {
        let mut world = World::running(8, spec("out", 4));
        world.checkpoint(10);
        for superstep in 11..=50 {
            for timing in world.executors.values_mut().map(|it| &mut it.progress.own.timing) {
                (timing.supersteps, timing.superstep_micros) = (superstep, superstep * 1_000_000);
            }
            world.checkpoint_on_peers(superstep);
            world.run(SECOND - MOMENT);
        }
        world.begins_by_loading = true;
        if is_recovering {
            world.kill_worker(3);
            world.run(SECOND);
        }
        set_silent(&mut world, 0..3, true);
        if has_new_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.run(7 * TIMEOUT);
        world.assert_job(Recovering, 1 + u32::from(is_recovering), "waiting a moment for worker w0");
        world.run(6 * TIMEOUT);
        assert_eq!(world.status().attempt.0, 2 + u32::from(is_recovering));
    }
}

#[test]
fn a_silence_that_all_members_have_shared_accuses_none_of_the_last_to_come_back() {
    let mut world = with_copies(9, 9);
    let accuse = |world: &mut World, late: &[Rank]| {
        world.executors.values_mut().for_each(|it| it.progress.silent_peers = Some(late.to_vec()));
    };
    accuse(&mut world, &[]);
    world.run(MOMENT);
    set_silent(&mut world, 0..9, true);
    world.run(2 * SECOND);
    accuse(&mut world, &[Rank(0), Rank(1), Rank(2)]);
    set_silent(&mut world, 3..9, false);
    world.run(Duration::from_millis(1500));
    accuse(&mut world, &[]);
    set_silent(&mut world, 0..3, false);
    world.run(SECOND);
    world.assert_job(Running, 1, "");
}

#[test]
fn links_that_all_break_together_are_tried_again_before_evictions_cost_the_checkpoint() {
    let mut world = with_copies(8, 8);
    world.run(TIMEOUT);
    (0..8).for_each(|worker| world.complain(worker, FailureReason::Unreachable(Rank(worker as u32 ^ 1))));
    world.run(2 * SECOND);
    world.assert_job(Running, 2, "");
    assert_eq!(world.plan().members, 8);
}

/// Every member misses the other machines for a failure timeout, and then names the first of its peers there.
fn lose_the_network_between_machines(world: &mut World) {
    let plan = world.plan();
    let routes = Routes::new(plan.machines.clone(), plan.rows);
    world.executors.values_mut().for_each(|it| it.progress.is_isolated = true);
    world.run(TIMEOUT);
    for Executor { rank, progress, .. } in world.executors.values_mut() {
        let first = routes.neighbours(*rank).find(|&peer| !routes.share_a_machine(*rank, peer)).unwrap();
        // The network returns just too late.
        (progress.failure, progress.is_isolated) = (Some(FailureReason::Unreachable(first)), false);
    }
    world.run(2 * SECOND);
}

#[test]
fn an_outage_between_the_workers_that_the_leader_does_not_share_costs_no_worker() {
    for (machines, workers) in [(3, 3), (8, 8), (3, 12)] {
        let mut world = World::on_machines(machines, workers, spec("out", workers as u32));
        lose_the_network_between_machines(&mut world);
        world.assert_job(Running, 2, "");
        assert_eq!(world.plan().members, workers as u32, "on {machines} machines");
    }
}

#[test]
fn a_job_that_can_run_on_one_machine_does_not_wait_for_the_network_for_ever() {
    for (min_workers, stays_whole) in [(1, false), (2, true)] {
        let mut world =
            World::on_machines(3, 3, JobSpec { min_workers: Some(min_workers), ..spec("out", 3) });
        (0..3).for_each(|_| lose_the_network_between_machines(&mut world));
        world.assert_job(Paused, 3, "3 of 3 workers cannot reach their peers");
        world.run(3 * TIMEOUT);
        assert_eq!((world.plan().attempt.0, world.plan().members == 3), (4, stays_whole));
    }
}

#[test]
fn a_relayed_job_that_can_run_on_two_members_without_a_link_does_not_wait_for_ever() {
    for (exchange, stays_whole) in [(Exchange::Relayed, false), (Exchange::Direct, true)] {
        let mut world = World::on_machines(4, 4, JobSpec { exchange: Some(exchange), ..spec("out", 4) });
        (0..3).for_each(|_| lose_the_network_between_machines(&mut world));
        world.assert_job(Paused, 3, "4 of 4 workers cannot reach their peers");
        world.run(3 * TIMEOUT);
        assert_eq!((world.plan().attempt.0, world.plan().members == 4), (4, stays_whole));
    }
}

/// The first four of six machines hear nobody for a failure timeout. All members then name the first peer that they miss.
fn cut_four_machines_off(world: &mut World) {
    let is_cut_off = |worker: usize| worker < 4;
    world.executors.iter_mut().for_each(|(&worker, it)| it.progress.is_isolated = is_cut_off(worker));
    world.run(TIMEOUT);
    let ranks = [0, 1].map(|worker| world.executor(worker).rank);
    for (&worker, Executor { progress, .. }) in &mut world.executors {
        let named = FailureReason::Unreachable(ranks[usize::from(worker == 0)]);
        (progress.failure, progress.is_isolated) = (Some(named), false);
    }
    world.run(2 * SECOND);
}

#[test]
fn a_lasting_partition_of_most_workers_pauses_the_job_and_costs_none_until_others_can_replace_them() {
    let mut world = World::on_machines(6, 6, spec("out", 6));
    (0..2).for_each(|_| cut_four_machines_off(&mut world));
    for attempt in [3, 4] {
        cut_four_machines_off(&mut world);
        world.assert_job(Paused, attempt, "4 of 6 workers cannot reach their peers");
        world.run(3 * TIMEOUT);
        assert_eq!((world.plan().attempt.0, world.plan().members), (attempt + 1, 6));
    }
    cut_four_machines_off(&mut world);
    (6..10).for_each(|nth| _ = world.add_worker_with(|config| config.machine = format!("m{nth}")));
    world.run(3 * TIMEOUT);
    assert!(world.executors.contains_key(&4) && world.executors.keys().all(|&worker| worker >= 4));
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_lasting_partition_costs_three_rollbacks_although_its_last_complaints_come_apart() {
    let mut world = World::on_machines(7, 7, spec("out", 7));
    world.checkpoint_on_peers(50);
    let (cut_off, others) = ([0, 5], [1, 2, 3, 4, 6]);
    for complainers in [&[0, 1, 2, 3, 4, 5, 6][..], &[0, 1, 2, 3, 4, 5, 6], &[0, 5]] {
        let (missed, first_other) = (cut_off.map(|it| world.executor(it).rank), world.executor(1).rank);
        others.iter().for_each(|&it| world.executor(it).progress.silent_peers = Some(missed.to_vec()));
        world.run(TIMEOUT);
        for worker in complainers {
            let named = if cut_off.contains(worker) { first_other } else { missed[0] };
            world.complain(*worker, FailureReason::Unreachable(named));
        }
        world.run(2 * SECOND);
    }
    world.assert_job(Running, 4, "");
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), others);
}

#[test]
fn a_link_that_broke_once_does_not_keep_a_job_from_the_only_workers_that_it_can_run_on() {
    let mut world = World::running(4, JobSpec { min_workers: Some(3), ..spec("out", 4) });
    let mut links = vec![(1, 0), (2, 0), (3, 0), (1, 2)];
    for _ in 0..2 {
        world.run(TIMEOUT);
        for (worker, peer) in links.clone() {
            world.executor(worker).progress.silent_peers.get_or_insert_default().push(Rank(peer));
        }
        (1..4).for_each(|worker| world.complain(worker, FailureReason::Unreachable(Rank(0))));
        world.run(3 * TIMEOUT);
        links.truncate(3);
    }
    world.run(4 * TIMEOUT);
    world.assert_job(Running, 3, "");
    assert_eq!(Vec::from_iter(world.executors.keys().copied()), [1, 2, 3]);
}

#[test]
fn a_link_that_stays_cut_during_a_recovery_costs_one_of_its_ends_at_once() {
    let mut world = with_copies(10, 6);
    world.begins_by_loading = true;
    world.kill_worker(5);
    world.run(SECOND);
    world.run(TIMEOUT);
    world.complain(4, FailureReason::Unreachable(Rank(0)));
    world.run(2 * SECOND);
    let left = world.member_names();
    let ends = left.iter().filter(|name| ["w0", "w4"].contains(&name.as_str())).count();
    assert_eq!((world.plan().attempt.0, left.len(), ends), (3, 6, 1), "{left:?}");
    world.assert_resumes_from(50);
}

/// Once the links have been silent for the failure timeout, each member names the first that it cannot reach.
fn break_links(world: &mut World, is_broken: impl Fn(usize, usize) -> bool) {
    world.run(TIMEOUT);
    let attempt = world.plan().attempt;
    let members = world.executors.iter().filter(|(_, it)| it.progress.attempt == attempt);
    let members = Vec::from_iter(members.map(|(&worker, it)| (worker, it.rank)));
    for &(near, _) in &members {
        if let Some(&(_, rank)) = members.iter().find(|&&(far, _)| far != near && is_broken(near, far)) {
            world.complain(near, FailureReason::Unreachable(rank));
        }
    }
    world.run(2 * SECOND);
}

#[test]
fn joiners_that_cannot_reach_the_members_go_at_once_however_many_they_are() {
    for members in [1, 2, 3] {
        let mut job = ComputingJob::new(8, JobSpec { min_workers: Some(1), ..spec("out", 8) });
        (members..8).for_each(|worker| job.world.kill_worker(worker));
        job.run(3 * SECOND);
        job.world.checkpoint_on_peers(50);
        let before = executor_ids(&job.world);
        (members..8).for_each(|_| job.world.add_worker());
        while job.world.status().moves == 0 {
            job.run(SECOND / 10);
        }
        break_links(&mut job.world, |a, b| (a < members) != (b < members));
        let mut names = job.world.member_names();
        names.sort();
        assert_eq!(names, ["w0", "w1", "w2"][..members]);
        assert_eq!(executor_ids(&job.world)[..members], before);
    }
}

#[test]
fn a_newcomer_is_not_blamed_for_a_member_that_is_cut_off_from_others_too() {
    let mut world = with_copies(7, 6);
    world.begins_by_loading = true;
    world.kill_worker(0);
    world.run(SECOND);
    (0..3).for_each(|_| break_links(&mut world, |a, b| a == 3 || b == 3));
    let names = world.member_names();
    assert!(names.contains(&"w6".into()) && !names.contains(&"w3".into()), "{names:?}");
}

/// The job's four workers split into two halves for good, and its third attempt ends in evictions.
fn split_in_halves() -> World {
    let mut world = with_copies(4, 4);
    world.begins_by_loading = true;
    (0..3).for_each(|_| break_links(&mut world, |a, b| a / 2 != b / 2));
    world
}

/// Only the two halves together have the checkpoint, which has taken 50 seconds to reach. The job is waiting for it.
fn split_with_work_at_stake() -> World {
    let mut world = World::running(4, spec("out", 4));
    world.files.isolated.extend(0..4);
    for timing in world.executors.values_mut().map(|it| &mut it.progress.own.timing) {
        (timing.supersteps, timing.superstep_micros) = (50, 50_000_000);
    }
    world.run(50 * SECOND);
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    (0..3).for_each(|_| break_links(&mut world, |a, b| a / 2 != b / 2));
    world.assert_job(Recovering, 3, "the workers that are cut off");
    world
}

#[test]
fn members_that_are_cut_off_from_each_other_save_the_checkpoint_before_evictions_would_lose_it() {
    let mut world = split_with_work_at_stake();
    world.open_store();
    world.run(TIMEOUT);
    assert!(world.plan().members < 4);
    assert_eq!((world.resumed_superstep(), world.status().checkpoint_superstep), (Some(50), Some(50)));
}

#[test]
fn evictions_that_leave_the_job_all_of_its_checkpoint_do_not_wait_for_the_store() {
    let mut world = split_in_halves();
    assert!(world.plan().members < 4);
    assert_eq!((world.resumed_superstep(), world.status().checkpoint_superstep), (Some(50), None));
}

#[test]
fn members_that_are_cut_off_and_cannot_save_hold_the_job_up_only_for_a_while() {
    let mut world = split_with_work_at_stake();
    world.files.refused.extend(0..4);
    world.run(12 * TIMEOUT);
    assert!(world.plan().attempt.0 == 4 && world.plan().members < 4);
}

#[test]
fn a_younger_job_does_not_yield_to_an_older_one_as_an_outage_ends() {
    let mut world = World::running(8, spec("out", 4));
    world.submit("younger", spec("younger", 4));
    world.checkpoint_on_peers(50);
    let before = executor_ids(&world);
    set_silent(&mut world, 0..8, true);
    world.run(28 * SECOND);
    for worker in [4, 0, 5, 6, 7, 1, 2, 3] {
        set_silent(&mut world, [worker], false);
        world.run(SECOND);
    }
    assert_eq!([world.status().state, world.status_of("younger").state], [Running; 2]);
    assert_eq!(executor_ids(&world), before);
}

#[test]
fn workers_that_return_for_a_paused_job_do_not_go_to_the_queue_behind_it() {
    let mut world = World::running(4, spec("out", 4));
    world.submit("small", spec("small", 1));
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.run(2 * TIMEOUT);
    for _ in 0..4 {
        world.add_worker();
        world.run(SECOND);
    }
    assert_eq!((world.status().workers.len(), world.status_of("small").state), (4, Queued));
}

#[test]
fn a_paused_job_that_the_cluster_cannot_place_holds_no_other_up() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.submit("small", spec("small", 1));
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.add_worker();
    world.run(2 * TIMEOUT);
    assert_eq!(world.status_of("small").state, Running);
}

#[test]
fn a_member_that_others_miss_too_goes_although_only_one_was_waiting_for_it() {
    let mut world = with_copies(8, 8);
    world.run(TIMEOUT);
    (0..7).for_each(|worker| world.executor(worker).progress.silent_peers = Some(vec![Rank(7)]));
    world.complain(3, FailureReason::Unreachable(Rank(7)));
    world.run(2 * SECOND);
    assert_eq!(world.member_names(), ["w0", "w1", "w2", "w3", "w4", "w5", "w6"]);
}

#[test]
fn a_worker_that_was_evicted_for_anothers_fault_comes_back_with_what_it_held() {
    let mut world = with_copies(9, 8);
    world.begins_by_loading = true;
    world.run(TIMEOUT);
    world.complain(3, FailureReason::Unreachable(Rank(7)));
    world.run(2 * SECOND);
    assert!(!world.member_names().contains(&"w3".to_owned()));
    world.add_worker_with(|config| config.name = "another spare".into());
    for _ in 0..2 {
        world.run(TIMEOUT);
        [0, 1, 2, 4, 5]
            .into_iter()
            .for_each(|worker| world.complain(worker, FailureReason::Unreachable(Rank(7))));
        world.run(2 * SECOND);
        if !world.member_names().contains(&"w7".to_owned()) {
            break;
        }
    }
    assert_eq!(world.kept_supersteps(3), [50]);
    assert_goes_on_without(&mut world, "w7");
}

#[test]
fn a_worker_whose_notice_comes_as_a_move_is_logged_leaves_by_a_second_move() {
    let mut world = with_copies(4, 4);
    world.delay_directives(2, |world| {
        world.give_notice(1);
        world.ignores_stops = true;
        world.run(MOMENT);
        world.executor(2).orders = world.executor(0).orders;
        world.ignores_stops = false;
        world.run(MOMENT);
        assert_eq!(world.status().moves, 1);
        world.give_notice(2);
        world.run(MOMENT / 8);
    });
    world.run(2 * SECOND);
    let status = world.status();
    assert_eq!((status.attempt.0, status.moves, status.workers.len()), (1, 2, 2));
}

#[test]
fn a_checkpoint_outlasts_a_loss_while_another_worker_has_notice() {
    for lose in [World::kill_worker, World::kill_executor] {
        let mut world = with_copies(6, 4);
        world.ignores_stops = true;
        world.give_notice(1);
        world.run(MOMENT);
        lose(&mut world, 2);
        world.complain(1, FailureReason::Unreachable(Rank(2)));
        world.run(SECOND);
        world.ignores_stops = false;
        assert_goes_on_without(&mut world, "w1");
    }
}

#[test]
fn a_checkpoint_outlasts_two_notices_and_a_broken_link() {
    let mut world = with_copies(6, 4);
    world.ignores_stops = true;
    [1, 2].into_iter().for_each(|worker| world.give_notice(worker));
    world.run(MOMENT);
    world.complain(0, FailureReason::Unreachable(Rank(3)));
    world.complain(3, FailureReason::Unreachable(Rank(0)));
    world.run(2 * TIMEOUT);
    assert!(world.plan().attempt.0 > 1);
    world.ignores_stops = false;
    world.assert_resumes_from(50);
}

/// Worker 4 has just been killed.
fn give_notice_and_lose_two_more(world: &mut World) {
    world.begins_by_loading = true;
    world.run(SECOND);
    world.give_notice(1);
    for lost in [3, 0] {
        world.kill_worker(lost);
        world.run(SECOND);
    }
}

#[test]
fn a_first_checkpoint_outlasts_a_notice_and_three_losses() {
    let mut world = World::running(8, spec("out", 5));
    world.checkpoint_on_peers(1);
    world.kill_worker(4);
    give_notice_and_lose_two_more(&mut world);
    world.assert_resumes_from(1);
}

#[test]
fn a_first_checkpoint_outlasts_a_notice_and_three_losses_although_nobody_has_reported_it() {
    let mut world = World::running(8, spec("out", 5));
    world.advance_to(1);
    let code = ErasureCode { data: 6, parity: 2 };
    for member in 0..5 {
        let segment = world.write_segment(member, 1).segment(world.executor(member).rank);
        for keeper in (0..8).filter(|&keeper| keeper != member) {
            world.keep(keeper, FileName { segment, fragment: Some(Fragment { code, index: keeper as u8 }) });
        }
    }
    world.kill_worker(4);
    give_notice_and_lose_two_more(&mut world);
    world.assert_resumes_from(1);
}

#[test]
fn a_first_checkpoint_without_fragments_outlasts_a_notice_and_three_losses_only_if_the_first_disk_returns() {
    for does_return in [false, true] {
        let mut world = World::running(8, spec("out", 5));
        world.advance_to(1);
        (0..5).for_each(|member| _ = world.write_segment(member, 1));
        world.kill_worker(4);
        if does_return {
            world.restart_worker(4);
        }
        give_notice_and_lose_two_more(&mut world);
        world.assert_resumes_from(u64::from(does_return));
    }
}

#[test]
fn a_second_loss_during_a_rebuild_resumes_from_the_same_checkpoint() {
    for (workers, members) in [(3, 3), (4, 3), (4, 4), (5, 3), (8, 8)] {
        for can_repair in [true, false] {
            let mut world = World::running(workers, JobSpec { min_workers: Some(1), ..spec("out", members) });
            world.checkpoint_on_peers(3);
            if !can_repair {
                world.files.isolated.extend(0..workers);
            }
            world.begins_by_loading = true;
            world.kill_worker(1);
            world.run(SECOND);
            assert_eq!((world.plan().attempt.0, world.executor(0).progress.phase), (2, Phase::Loading));
            world.kill_worker(0);
            world.files.isolated.clear();
            world.assert_resumes_from(3);
        }
    }
}

#[test]
fn a_member_that_falls_silent_in_the_recovery_from_two_losses_costs_no_checkpoint() {
    let mut world = with_copies(8, 4);
    world.begins_by_loading = true;
    world.kill_worker(0);
    world.kill_worker(1);
    world.run(MOMENT + SECOND);
    set_silent(&mut world, [2], true);
    world.run(TIMEOUT + SECOND);
    world.assert_resumes_from(50);
}

#[test]
fn a_worker_that_storage_refuses_as_another_dies_goes_at_once_and_costs_no_checkpoint() {
    let mut world = with_copies(6, 4);
    world.begins_by_loading = true;
    world.complain(1, refusal());
    world.kill_worker(2);
    world.run(SECOND);
    assert_eq!(world.plan().attempt.0, 2);
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_worker_whose_scratch_disk_fills_as_another_dies_goes_at_once_and_costs_no_checkpoint() {
    let mut world = with_copies(6, 4);
    world.begins_by_loading = true;
    world.complain(1, full_disk());
    world.kill_worker(2);
    world.run(SECOND);
    assert_eq!(world.plan().attempt.0, 2);
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_checkpoint_outlasts_an_eviction_and_three_losses_in_a_row() {
    let mut world = with_copies(6, 4);
    world.complain(1, refusal());
    for kill in [World::kill_worker, World::kill_worker, World::kill_executor] {
        let member = world.member_names()[2][1..].parse().unwrap();
        kill(&mut world, member);
        world.run(SECOND);
    }
    world.assert_resumes_from(50);
}

#[test]
fn a_checkpoint_outlasts_an_unfit_worker_and_the_executors_of_all_others_each_time() {
    let mut world = World::running(3, JobSpec { min_workers: Some(2), ..spec("out", 3) });
    for (superstep, third) in [(50, 2), (60, 3)] {
        world.checkpoint_on_peers(superstep);
        let attempt = world.plan().attempt.0;
        world.complain(1, FailureReason::Unfit("its scratch disk is full".into()));
        let others = Vec::from_iter(world.executors.keys().copied().filter(|&worker| worker != 1));
        others.into_iter().for_each(|worker| world.kill_executor(worker));
        world.run(SECOND);
        world.assert_job(Running, attempt + 1, "");
        assert_eq!(world.resumed_superstep(), Some(superstep));
        assert_eq!(world.member_names(), ["w0".to_owned(), format!("w{third}")]);

        // The job takes it back once it cannot do without it.
        world.checkpoint_on_peers(superstep);
        world.kill_worker(third);
        world.run(4 * TIMEOUT);
        world.add_worker();
        world.run(SECOND);
    }
}

#[test]
fn an_evicted_worker_that_still_has_segments_does_not_show_as_one_of_the_jobs_workers() {
    let mut world = with_copies(6, 4);
    world.complain(1, FailureReason::Refused("read-only file system".into()));
    world.kill_executor(2);
    world.run(SECOND);
    let names = Vec::from_iter(world.status().workers.into_iter().map(|it| it.name));
    assert!(names.len() == 4 && !names.contains(&"w1".to_owned()), "{names:?}");
}

#[test]
fn a_checkpoint_outlasts_an_eviction_and_the_end_of_the_only_other_executor_in_the_recovery() {
    let mut world = with_copies(2, 2);
    world.begins_by_loading = true;
    world.complain(0, refusal());
    world.run(SECOND);
    world.kill_executor(1);
    world.run(SECOND);
    assert_goes_on_without(&mut world, "w0");
}

#[test]
fn a_checkpoint_outlasts_the_end_of_the_only_other_executor_while_an_eviction_is_logged() {
    for loses_leader in [false, true] {
        let mut world = with_copies(2, 2);
        world.begins_by_loading = true;
        world.hanging_prefix = Some("log/");
        world.complain(0, FailureReason::Refused("read-only file system".into()));
        world.run(SECOND / 2);
        world.kill_executor(1);
        world.run(SECOND / 2);
        if loses_leader {
            world.kill_coordinator(0);
        }
        world.answer_late();
        if loses_leader {
            world.add_coordinator();
        }
        world.run(TIMEOUT);
        world.assert_resumes_from(50);
    }
}

#[test]
fn a_checkpoint_outlasts_an_eviction_that_follows_a_recovery() {
    let mut world = with_copies(6, 4);
    world.kill_worker(3);
    world.run(SECOND);
    world.advance_to(55);
    world.complain(1, full_disk());
    world.run(SECOND);
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_job_goes_on_from_fragments_if_nobody_can_reach_an_evicted_worker() {
    let mut world = World::running(4, JobSpec { min_workers: Some(3), ..spec("out", 4) });
    world.checkpoint_on_peers(50);
    world.files.isolated.insert(1);
    world.complain(1, full_disk());
    world.kill_executor(2);
    world.run(SECOND);
    let segment = &world.plan().resume_from.unwrap().segments[0];
    assert!(!segment.sources.fragments.is_empty() || !segment.sources.holders.contains(&"worker 1".into()));
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_small_evicted_worker_that_nobody_can_reach_holds_nothing_up() {
    let mut world = World::running(4, JobSpec { min_workers: Some(3), ..spec("out", 4) });
    world.add_worker_with(|config| config.memory_bytes = 20 << 20);
    world.run(SECOND);
    world.kill_worker(1);
    world.run(SECOND);
    world.executor(0).progress.own.footprint = Some(Footprint::in_memory(30 << 20, 1));
    world.checkpoint_on_peers(50);
    world.files.isolated.insert(4);
    world.complain(4, full_disk());
    world.kill_executor(2);
    world.run(SECOND);
    assert_goes_on_without(&mut world, "w4");
}

#[test]
fn a_checkpoint_outlasts_an_eviction_while_another_worker_has_notice() {
    let mut world = with_copies(6, 4);
    world.ignores_stops = true;
    world.give_notice(2);
    world.run(MOMENT);
    world.complain(1, FailureReason::Refused("read-only file system".into()));
    world.run(SECOND);
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_silent_worker_is_not_waited_for_because_an_executor_has_died() {
    let mut world = with_copies(6, 4);
    set_silent(&mut world, [1], true);
    world.run(TIMEOUT / 2);
    world.kill_executor(2);
    world.run(TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_goes_on_without(&mut world, "w1");
}

#[test]
fn a_worker_that_gets_notice_while_the_job_writes_may_finish_its_parts() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(50);
    world.executors.values_mut().for_each(|executor| executor.progress.phase = Phase::Writing);
    world.give_notice(1);
    world.run(10 * SECOND);
    world.finish();
    world.assert_job(Done, 1, "");
}

#[test]
fn members_that_have_heard_no_leader_for_a_failure_timeout_are_held_until_they_do() {
    let mut world = World::running(2, spec("out", 2));
    let holds = |world: &mut World| [0, 1].map(|worker| world.executor(worker).orders.hold);
    world.kill_coordinator(0);
    world.run(TIMEOUT - SECOND);
    assert_eq!(holds(&mut world), [false; 2]);
    world.run(SECOND + MOMENT);
    assert_eq!(holds(&mut world), [true; 2]);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    assert_eq!(holds(&mut world), [false; 2]);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_checkpoint_outlasts_a_loss_just_after_an_eviction() {
    let mut world = with_copies(10, 8);
    world.begins_by_loading = true;
    world.complain(3, refusal());
    world.run(MOMENT);
    world.kill_worker(4);
    world.run(MOMENT);
    assert_goes_on_without(&mut world, "w3");
}

#[test]
fn a_checkpoint_outlasts_a_silence_and_then_a_disk_that_does_not_answer() {
    let mut world = with_copies(10, 8);
    world.begins_by_loading = true;
    set_silent(&mut world, [3], true);
    world.run(TIMEOUT + SECOND);
    set_silent(&mut world, [3], false);
    world.run(SECOND);
    world.files.isolated.insert(4);
    world.complain(4, FailureReason::Unfit("its scratch disk does not answer".into()));
    world.run(SECOND);
    assert_eq!(world.plan().attempt.0, 3);
    assert_goes_on_without(&mut world, "w4");
}

#[test]
fn an_evicted_worker_gives_the_checkpoint_when_the_only_other_member_is_lost() {
    let mut world = with_copies(2, 2);
    world.begins_by_loading = true;
    world.complain(0, refusal());
    world.run(SECOND);
    assert_eq!(world.member_names(), ["w1"]);
    world.kill_worker(1);
    world.assert_resumes_from(50);
}

#[test]
fn a_new_leader_counts_on_the_disk_of_a_worker_that_the_old_one_evicted() {
    for is_late in [false, true] {
        let mut world = with_copies(10, 8);
        world.begins_by_loading = true;
        world.complain(3, refusal());
        world.run(MOMENT);
        world.kill_coordinator(0);
        set_silent(&mut world, [3], is_late);
        world.add_coordinator();
        world.run(TIMEOUT);
        assert_eq!(world.kept_supersteps(3), [50]);
        world.kill_worker(4);
        world.run(SECOND);
        set_silent(&mut world, [3], false);
        world.assert_resumes_from(50);
    }
}

#[test]
fn a_job_in_the_queue_takes_an_evicted_worker_and_leaves_its_segments() {
    let mut world = with_copies(4, 4);
    world.submit("second", spec("second", 1));
    world.run(20 * TIMEOUT);
    world.begins_by_loading = true;
    world.complain(3, refusal());
    world.run(11 * TIMEOUT);
    assert_ne!(world.status_of("second").state, Queued);
    assert_eq!(world.kept_supersteps(3), [50]);
    world.assert_resumes_from(50);
}
