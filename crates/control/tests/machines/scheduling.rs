//! Priorities, preemption and backfill.

use lockstep_protocol::JobState::{Done, Paused, Queued, Running};
use lockstep_protocol::{JobSpec, Phase, Request};

use crate::history::history;
use crate::queue::states;
use crate::world::*;

fn job(name: &str, workers: u32, priority: i32) -> JobSpec {
    JobSpec { min_workers: Some(workers), priority, ..spec(name, workers) }
}

fn submit(world: &mut World, name: &str, workers: u32, priority: i32) {
    world.submit(name, job(name, workers, priority));
    world.run(SECOND);
}

fn finish(world: &mut World, name: &str) {
    members_of(world, name).into_iter().for_each(|worker| world.write_part(worker));
    world.run(2 * SECOND);
    assert_eq!(world.status_of(name).state, Done);
}

#[track_caller]
fn assert_resumed_at(world: &mut World, name: &str, superstep: u64) {
    let status = world.status_of(name);
    assert_eq!(
        (status.state, status.superstep, status.supersteps_redone),
        (Running, superstep, 0),
        "{status:?}"
    );
}

#[test]
fn priority_orders_the_queue() {
    let mut world = World::running(2, job("out", 2, 5));
    submit(&mut world, "low", 2, -1);
    submit(&mut world, "high", 2, 5);
    assert_eq!(states(&mut world, ["job", "low", "high"]), [Running, Queued, Queued]);
    finish(&mut world, "job");
    assert_eq!(states(&mut world, ["low", "high"]), [Queued, Running]);
}

#[test]
fn an_urgent_job_pauses_a_lesser_one_which_resumes_where_it_was_under_any_leader() {
    for changes_leader in [false, true] {
        let mut world = World::running(3, job("out", 3, 0));
        world.advance_to(12);
        submit(&mut world, "urgent", 2, 1);
        assert_eq!(world.status_of("urgent").state, Running);
        world.assert_job(Paused, 1, "makes room for job urgent");
        if changes_leader {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        world.run(40 * TIMEOUT);
        assert_eq!(states(&mut world, ["job", "urgent"]), [Paused, Running]);
        finish(&mut world, "urgent");
        assert_resumed_at(&mut world, "job", 12);
        let history = history(&mut world);
        assert!(history.events.iter().any(|event| event.state == Some(Paused)), "{history:?}");
        assert_eq!(history.first_error, None);
    }
}

#[test]
fn only_as_many_jobs_are_paused_as_needed_and_the_least_urgent_first() {
    let mut world = World::running(6, job("out", 2, 0));
    submit(&mut world, "middle", 2, 1);
    submit(&mut world, "tiny", 1, -1);
    submit(&mut world, "urgent", 3, 2);
    assert_eq!(states(&mut world, ["job", "middle", "tiny", "urgent"]), [Paused, Running, Running, Running]);
    assert_eq!(["middle", "tiny"].map(|name| world.status_of(name).attempt.0), [1, 1]);
}

#[test]
fn no_job_is_paused_while_that_would_not_be_enough() {
    let mut world = World::running(4, job("out", 2, 0));
    submit(&mut world, "equal", 2, 1);
    submit(&mut world, "urgent", 3, 1);
    world.run(10 * TIMEOUT);
    world.assert_job(Running, 1, "");
    finish(&mut world, "equal");
    assert_eq!(states(&mut world, ["job", "urgent"]), [Paused, Running]);
}

#[test]
fn a_job_that_writes_its_output_or_saves_nothing_is_not_paused() {
    for (checkpoint_every, phase) in [(None, Phase::Writing), (Some(0), Phase::Running)] {
        let mut world = World::running(2, JobSpec { checkpoint_every, ..job("out", 2, 0) });
        world.executors.values_mut().for_each(|it| it.progress.phase = phase);
        submit(&mut world, "urgent", 2, 1);
        world.run(10 * TIMEOUT);
        finish(&mut world, "job");
        world.assert_job(Done, 1, "");
        assert_eq!(world.status_of("urgent").state, Running);
    }
}

#[test]
fn a_job_computes_on_if_the_urgent_one_is_cancelled_before_its_next_barrier() {
    let mut world = World::running(2, job("out", 2, 0));
    world.ignores_stops = true;
    submit(&mut world, "urgent", 2, 1);
    assert!(world.executor(0).orders.stop.is_some());
    world.ask(Request::Cancel(id("urgent").into()));
    world.run(SECOND);
    assert!(world.executor(0).orders.stop.is_none());
    world.assert_job(Running, 1, "");
}

#[test]
fn small_jobs_use_idle_workers_while_a_large_one_waits_and_do_not_delay_it() {
    let mut world = World::running(3, job("out", 2, 0));
    submit(&mut world, "large", 3, 0);
    submit(&mut world, "first", 1, 0);
    finish(&mut world, "first");
    submit(&mut world, "second", 1, 0);
    submit(&mut world, "third", 1, 0);
    world.advance_to(9);
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    finish(&mut world, "job");
    assert_eq!(states(&mut world, ["large", "second", "third"]), [Running, Paused, Queued]);
    finish(&mut world, "large");
    assert_resumed_at(&mut world, "second", 9);
}

#[test]
fn a_job_that_could_not_be_paused_does_not_pass_a_waiting_one() {
    let mut world = World::running(3, job("out", 2, 0));
    submit(&mut world, "large", 3, 0);
    world.submit("small", JobSpec { checkpoint_every: Some(0), ..job("small", 1, 0) });
    world.run(4 * TIMEOUT);
    assert_eq!(world.status_of("small").reason.unwrap(), "waiting behind job large");
}

#[test]
fn a_job_that_loses_a_worker_pauses_a_running_one_only_if_that_has_less_priority() {
    for (priority, expected) in [(0, [Paused, Running]), (-1, [Running, Paused])] {
        let mut world = World::running(4, job("out", 2, 0));
        submit(&mut world, "younger", 2, priority);
        world.checkpoint_on_peers(7);
        world.kill_worker(0);
        world.run(10 * TIMEOUT);
        assert_eq!(states(&mut world, ["job", "younger"]), expected);
    }
}

#[test]
fn a_running_job_that_knows_its_last_superstep_shows_the_time_left() {
    let mut job = ComputingJob::new(2, job("out", 2, 0));
    job.last_superstep = Some(999);
    job.run(20 * SECOND);
    let left = job.world.status().seconds_left.unwrap();
    assert!((58.0..62.0).contains(&left), "{left}");
    job.world.kill_worker(0);
    job.world.run(SECOND);
    assert_eq!(job.world.status().seconds_left, None);
}

fn members_of(world: &World, name: &str) -> Vec<usize> {
    let members = world.executors.iter().filter(|(_, it)| it.setup.as_ref().unwrap().id == id(name));
    members.map(|(&worker, _)| worker).collect()
}

#[test]
fn an_urgent_job_pauses_a_lesser_one_after_loss_upon_loss() {
    let mut world = World::running(8, job("out", 2, 1));
    (0..6).for_each(|index| submit(&mut world, &format!("lesser-{index}"), 1, 0));
    for attempt in 2..=7 {
        world.kill_worker(members_of(&world, "job")[0]);
        world.run(4 * TIMEOUT);
        world.assert_job(Running, attempt, "");
    }
}

#[test]
fn an_urgent_job_that_has_stalled_regains_its_priority_in_time() {
    let mut world = World::running(4, job("out", 3, 1));
    submit(&mut world, "lesser", 1, 0);
    for worker in 0..3 {
        world.kill_executor(worker);
        world.run(2 * SECOND);
    }
    world.kill_worker(0);
    world.run(2 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "lesser"]), [Paused, Running]);
    world.run(30 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "lesser"]), [Running, Paused]);
}

#[test]
fn returning_workers_go_to_a_short_handed_job_before_one_with_less_priority_unless_it_is_nearly_done() {
    for (priority, last_superstep, members) in [(-1, 100_000, 4), (0, 100_000, 3), (-1, 0, 2)] {
        let mut urgent = ComputingJob::new(4, spec("out", 4));
        urgent.last_superstep = Some(last_superstep);
        urgent.world.submit("other", job("other", 1, priority));
        urgent.run(2 * SECOND);
        (0..2).for_each(|worker| urgent.world.kill_worker(worker));
        urgent.start_time = 5 * SECOND;
        for _ in 0..2 {
            urgent.run(SECOND);
            urgent.world.add_worker();
        }
        urgent.run(SECOND);
        assert_eq!(members_of(&urgent.world, "other").len(), usize::from(priority == 0));
        if priority < 0 {
            urgent.run(30 * SECOND);
            assert_eq!(members_of(&urgent.world, "job").len(), members);
            assert_eq!(urgent.world.status_of("other").state == Queued, members == 4);
        }
    }
}

#[test]
fn a_short_handed_job_pauses_as_few_lesser_ones_as_make_it_whole() {
    let mut world = World::running(4, JobSpec { priority: 1, ..spec("out", 2) });
    submit(&mut world, "middle", 1, 0);
    submit(&mut world, "least", 1, -1);
    world.kill_worker(1);
    world.run(SECOND);
    for superstep in 1..8 {
        let progress = &mut world.executor(0).progress;
        (progress.own.busy, progress.last_superstep) = (MOMENT * superstep, Some(1000));
        world.advance_to(superstep.into());
    }
    assert_eq!(states(&mut world, ["job", "middle", "least"]), [Running, Running, Paused]);
    assert_eq!(members_of(&world, "job"), [0, 3]);
}

/// Kills a member of "job" whenever it has one, until "next" runs. Each worker takes so many failure timeouts to restart.
fn kill_members_until_the_next_job_runs(world: &mut World, restart_timeouts: u32) {
    for _ in 0..40 {
        let victim = members_of(world, "job").pop();
        victim.iter().for_each(|&worker| world.kill_worker(worker));
        world.run(restart_timeouts * TIMEOUT);
        victim.iter().for_each(|_| world.add_worker());
        world.run(2 * TIMEOUT);
        if world.status_of("next").state == Running {
            return;
        }
    }
    panic!("the next job never starts: {:?}", world.status());
}

#[test]
fn a_job_whose_workers_keep_dying_lets_the_next_job_pass_and_is_tried_again() {
    for (workers, min_workers, restart_timeouts, priority) in
        [(1, 1, 0, 0), (1, 1, 40, 0), (3, 3, 6, 1), (16, 1, 0, 0), (3, 1, 6, 1)]
    {
        let deadly = JobSpec { min_workers: Some(min_workers), ..job("out", workers, priority) };
        let mut world = World::running(workers as usize, deadly);
        world.checkpoint(7);
        submit(&mut world, "next", workers, 0);
        kill_members_until_the_next_job_runs(&mut world, restart_timeouts);
        let attempt = world.status().attempt.0;
        world.assert_job(Paused, attempt, "was lost");
        world.run(125 * TIMEOUT);
        assert_eq!(states(&mut world, ["job", "next"]), [Running, Paused]);
        assert_eq!((members_of(&world, "job").len(), world.status().superstep), (workers as usize, 7));
    }
}

#[test]
fn a_job_whose_workers_keep_dying_lets_only_jobs_pass_that_it_can_pause_again() {
    for priority in [0, 1] {
        let mut world = World::running(1, job("out", 1, priority));
        world.submit("unsaved", JobSpec { checkpoint_every: Some(0), ..job("unsaved", 1, 0) });
        for worker in 0..14 {
            world.kill_worker(worker);
            world.add_worker();
            world.run(2 * TIMEOUT);
            assert_eq!(states(&mut world, ["job", "unsaved"]), [Running, Queued]);
        }
        submit(&mut world, "next", 1, 0);
        kill_members_until_the_next_job_runs(&mut world, 0);
        finish(&mut world, "next");
        assert_eq!(states(&mut world, ["job", "unsaved"]), [Running, Queued]);
    }
}

#[test]
fn losses_cost_a_job_no_turn_if_it_advances_between_them() {
    let mut world = World::running(1, job("out", 1, 0));
    submit(&mut world, "next", 1, 0);
    for worker in 0..30 {
        world.checkpoint(1 + worker as u64);
        world.kill_worker(worker);
        world.add_worker();
        world.run(2 * TIMEOUT);
        assert_eq!(states(&mut world, ["job", "next"]), [Running, Queued]);
    }
}

#[test]
fn a_job_that_has_stalled_and_then_lost_all_its_members_does_not_wait_for_one_that_cannot_start() {
    let mut world = World::running(2, job("out", 1, 0));
    submit(&mut world, "next", 2, 0);
    world.kill_worker(1);
    for _ in 0..3 {
        world.kill_executor(0);
        world.run(10 * TIMEOUT);
    }
    world.assert_job(Running, 4, "");
    world.kill_worker(0);
    world.add_worker();
    world.run(10 * TIMEOUT);
    assert_eq!(states(&mut world, ["job", "next"]), [Running, Queued]);
}
