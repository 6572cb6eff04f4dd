//! Former members serve their files of a checkpoint, whichever job they have gone to.

use lockstep_protocol::JobState::{Paused, Running};
use lockstep_protocol::{FailureReason, Footprint, JobSpec};

use crate::world::*;

fn all_of(output: &str, workers: u32) -> JobSpec {
    JobSpec { min_workers: Some(workers), ..spec(output, workers) }
}

/// The older job has workers 0 and 1. The younger has evicted worker 3, and loads on workers 2 and 4.
fn younger_job_after_an_eviction() -> World {
    let mut world = World::running(5, all_of("out", 2));
    world.submit("younger", all_of("younger", 2));
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.complain(3, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    assert!(!world.executors.contains_key(&3) && world.executors.contains_key(&4));
    world
}

/// The younger job is paused. Once it has enough workers, it resumes from its checkpoint.
#[track_caller]
fn assert_younger_resumes(world: &mut World) {
    assert_eq!(world.status_of("younger").state, Paused);
    world.begins_by_loading = false;
    (0..4).for_each(|_| world.add_worker());
    world.run(13 * TIMEOUT);
    let younger = world.status_of("younger");
    assert_eq!((younger.state, younger.superstep), (Running, 50));
}

#[test]
fn an_older_job_takes_an_evicted_worker_at_once_and_the_younger_keeps_its_checkpoint() {
    let mut world = younger_job_after_an_eviction();
    world.kill_worker(1);
    world.run(SECOND);
    assert_eq!(world.executor(3).setup.as_ref().unwrap().id, id("job"));
    world.kill_worker(2);
    world.run(TIMEOUT);
    assert_younger_resumes(&mut world);
}

/// The younger job needs three workers, has evicted worker 4, and loads on workers 2, 3 and 5.
fn larger_job_after_an_eviction() -> World {
    let mut world = World::running(6, all_of("out", 2));
    world.submit("younger", all_of("younger", 3));
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.complain(4, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    assert!(!world.executors.contains_key(&4) && world.executors.contains_key(&5));
    world
}

#[test]
fn a_paused_job_keeps_its_checkpoint_when_an_older_job_takes_the_worker_that_it_has_evicted() {
    for (is_silent, timeouts_between_losses) in [(false, 0), (false, 30), (true, 0), (true, 30)] {
        let mut world = larger_job_after_an_eviction();
        world.kill_worker(5);
        if is_silent {
            world.workers[2].is_frozen = true
        } else {
            world.kill_worker(2)
        }
        world.run(timeouts_between_losses * TIMEOUT);
        world.run(SECOND);
        world.kill_worker(1);
        world.run(15 * TIMEOUT);
        assert!(world.executors.values().filter(|it| !it.orders.halt).count() >= 2);
        assert_ne!(world.status().state, Paused);
        // Three of six workers that go at once are more than the code makes up for.
        world.workers[2].is_frozen &= timeouts_between_losses > 0;
        assert_younger_resumes(&mut world);
    }
}

#[test]
fn a_job_that_has_long_been_paused_keeps_its_checkpoint_beside_a_job_in_the_queue() {
    let mut world = World::running(4, all_of("out", 3));
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.complain(2, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    [0, 3].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.submit("second", all_of("second", 1));
    world.run(30 * TIMEOUT);
    world.assert_resumes_from(50);
}

#[test]
fn a_job_that_has_no_member_left_keeps_its_checkpoint_when_an_older_job_loses_a_worker_much_later() {
    let mut world = younger_job_after_an_eviction();
    [2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.kill_worker(1);
    world.run(30 * TIMEOUT);
    assert_ne!(world.status().state, Paused);
    assert_younger_resumes(&mut world);
}

#[test]
fn a_paused_job_keeps_its_checkpoint_when_a_younger_job_loses_a_worker() {
    let mut world = World::running(5, all_of("out", 3));
    world.submit("younger", all_of("younger", 1));
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.complain(2, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    [0, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(30 * TIMEOUT);
    world.kill_worker(3);
    world.run(30 * TIMEOUT);
    world.assert_resumes_from(50);
}

#[test]
fn a_paused_job_that_has_no_member_left_saves_what_other_workers_have() {
    let mut world = younger_job_after_an_eviction();
    [2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
    world.run(SECOND);
    world.kill_worker(1);
    world.open_store();
    world.run(6 * TIMEOUT);
    let younger = world.status_of("younger");
    assert_eq!((younger.state, younger.checkpoint_superstep), (Paused, Some(50)));
    assert_ne!(world.status().state, Paused);
}

#[test]
fn what_is_computed_while_an_eviction_is_being_logged_never_shows_as_protected() {
    for dies_during_the_append in [true, false] {
        let mut world = World::with_workers(4);
        world.begins_by_loading = true;
        world.submit("job", spec("out", 4));
        world.hanging_prefix = Some("log/");
        world.complain(3, FailureReason::Refused("the store is read-only".into()));
        world.run(MOMENT);
        assert!(world.executors.values().all(|it| it.orders.halt));
        // They were writing their segments as the halt came.
        world.checkpoint_on_peers(4);
        assert_eq!(world.status().peer_checkpoint_superstep, None);
        if !dies_during_the_append {
            world.answer_late();
            world.run(MOMENT);
        }
        world.kill_worker(0);
        world.answer_late();
        world.assert_resumes_from(0);
    }
}

#[test]
fn a_worker_that_is_evicted_during_the_first_load_is_let_go_before_that_ends() {
    let mut world = World::with_workers(4);
    world.begins_by_loading = true;
    world.submit("job", spec("out", 4));
    world.complain(3, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    (0..3).for_each(|worker| world.executor(worker).progress.resumed_superstep = Some(0));
    world.run(SECOND);
    assert_eq!(world.executor(0).progress.phase, lockstep_protocol::Phase::Loading);
    assert!(!world.executors.contains_key(&3));
}

#[test]
fn a_worker_that_has_missed_two_attempts_gives_the_checkpoint_although_their_members_are_lost() {
    let mut world = World::running(3, all_of("out", 2));
    world.checkpoint_on_peers(50);
    world.begins_by_loading = true;
    world.complain(1, FailureReason::Refused("the store is read-only".into()));
    world.run(SECOND);
    world.complain(0, FailureReason::OutOfMemory(Footprint::in_memory(1, 1)));
    world.run(TIMEOUT);
    assert_eq!(world.executor(0).progress.attempt.0, 3);
    [0, 2].into_iter().for_each(|worker| world.kill_worker(worker));
    world.assert_resumes_from(50);
}

#[test]
fn a_small_job_keeps_its_checkpoint_although_more_workers_are_lost_than_the_code_survives() {
    for does_return in [false, true] {
        let mut world = younger_job_after_an_eviction();
        [1, 2, 4].into_iter().for_each(|worker| world.kill_worker(worker));
        world.open_store();
        world.run(6 * TIMEOUT);
        if does_return {
            world.restart_worker(2);
        }
        world.begins_by_loading = false;
        (0..4).for_each(|_| world.add_worker());
        world.run(13 * TIMEOUT);
        let younger = world.status_of("younger");
        assert_eq!((younger.state, younger.superstep), (Running, 50));
    }
}
