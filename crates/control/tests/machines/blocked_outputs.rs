//! A job that cannot write its output gives up its workers, and later resumes from its last checkpoint.

use lockstep_control::io::StoreCall;
use lockstep_protocol::JobState::{Done, Paused, Queued, Running};
use lockstep_protocol::{JobSpec, Phase};

use crate::output::hold_if;
use crate::world::*;

const MINUTE: std::time::Duration = SECOND.saturating_mul(60);
const LAST_SUPERSTEP: u64 = 9;

/// Members wait like this if the output's folder is deleted or full, or if they may not enter the folders above it.
fn block(world: &mut World) {
    for Executor { progress, .. } in world.executors.values_mut() {
        (progress.superstep, progress.last_superstep) = (LAST_SUPERSTEP, Some(LAST_SUPERSTEP));
        (progress.phase, progress.waiting_for) = (Phase::Writing, Some("/data is full".into()));
    }
    world.run(MOMENT);
}

/// The checkpoint after the last superstep has the number of one that never runs.
fn blocked_with_its_last_checkpoint() -> World {
    let mut world = World::running(2, spec("out", 2));
    world.open_store();
    block(&mut world);
    (0..2).for_each(|worker| _ = world.write_segment(worker, LAST_SUPERSTEP + 1));
    world.run(2 * SECOND);
    world
}

#[test]
fn a_job_that_cannot_write_its_output_lets_the_next_have_its_workers_and_repeats_no_superstep() {
    for (priority, is_taken_over, loses_a_worker) in
        [(0, false, false), (1, false, false), (0, true, false), (0, false, true)]
    {
        let mut world = blocked_with_its_last_checkpoint();
        world.submit("next", JobSpec { priority, ..spec("next", 2) });
        world.run(50 * SECOND);
        assert_eq!(world.status_of("next").state, Queued);
        world.run(20 * SECOND);
        assert_eq!(world.status_of("next").state, Running);
        world.assert_job(Paused, 1, "/data is full");
        world.begins_by_loading = true;
        world.finish();
        if is_taken_over {
            world.kill_coordinator(0);
            world.add_coordinator();
        }
        if loses_a_worker {
            world.kill_worker(1);
            world.add_worker();
        }
        world.run(6 * TIMEOUT);
        assert_eq!(world.resumed_superstep(), Some(LAST_SUPERSTEP + 1));
        assert_eq!(world.status().superstep, LAST_SUPERSTEP);
        world.finish();
        assert_eq!([world.status().state, world.status_of("next").state], [Done; 2]);
        assert_eq!(world.status().supersteps_redone, 0);
    }
}

#[test]
fn a_blocked_job_keeps_its_workers_while_nobody_else_needs_them() {
    let mut world = blocked_with_its_last_checkpoint();
    world.run(20 * MINUTE);
    world.assert_job(Paused, 1, "/data is full");
    world.submit("next", spec("next", 2));
    world.run(2 * TIMEOUT);
    assert_eq!(world.status_of("next").state, Running);
}

#[test]
fn a_blocked_job_without_a_last_checkpoint_first_waits_for_as_long_as_its_work_took() {
    let mut world = World::running(2, JobSpec { checkpoint_every: Some(0), ..spec("out", 2) });
    for superstep in 1..=LAST_SUPERSTEP {
        world.run(20 * SECOND);
        world.advance_to(superstep);
    }
    block(&mut world);
    world.submit("next", spec("next", 2));
    world.run(3 * MINUTE);
    assert_eq!(world.status_of("next").state, Queued);
    world.run(2 * MINUTE);
    assert_eq!(world.status_of("next").state, Running);
}

#[test]
fn a_job_that_stays_blocked_pauses_a_running_one_ever_more_rarely() {
    let mut world = blocked_with_its_last_checkpoint();
    world.submit("next", spec("next", 2));
    let mut running_minutes = 0;
    for _ in 0..64 {
        world.run(MINUTE);
        match world.status_of("next").state {
            Running => running_minutes += 1,
            _ => block(&mut world),
        }
    }
    let tries = world.status().attempt.0;
    assert!((3..=6).contains(&tries) && running_minutes >= 50, "{tries} tries, {running_minutes} minutes");
}

#[test]
fn two_blocked_jobs_both_finish_soon_after_their_disk_is_mended() {
    let mut world = blocked_with_its_last_checkpoint();
    world.submit("next", spec("next", 2));
    for _ in 0..60 {
        world.run(MINUTE);
        block(&mut world);
    }
    for _ in 0..6 {
        world.finish();
        world.run(MINUTE);
    }
    assert_eq!([world.status().state, world.status_of("next").state], [Done; 2]);
}

#[test]
fn a_job_whose_parts_are_written_but_whose_commit_is_blocked_gives_up_its_workers_and_needs_them_no_more() {
    let mut world = World::running(2, spec("out", 2));
    world.storage.meddler =
        Some(|url, call| hold_if(matches!(call, StoreCall::PutLabelled(_)) && url.contains("/.out.")));
    world.finish();
    world.submit("next", spec("next", 2));
    world.run(70 * SECOND);
    assert_eq!(world.status_of("next").state, Running);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    world.assert_job(Done, 1, "");
    assert_eq!(world.status_of("next").state, Running);
}

#[test]
fn a_job_that_recovers_from_its_last_checkpoint_shows_no_superstep_after_the_last() {
    let mut world = blocked_with_its_last_checkpoint();
    world.begins_by_loading = true;
    world.kill_worker(1);
    world.add_worker();
    world.run(6 * TIMEOUT);
    assert_eq!(world.resumed_superstep(), Some(LAST_SUPERSTEP + 1));
    let status = world.status();
    assert_eq!((status.attempt.0, status.superstep, status.supersteps_redone), (2, LAST_SUPERSTEP, 0));
}

#[test]
fn a_restart_of_every_process_just_after_the_halt_shows_no_superstep_after_the_last() {
    for has_halted in [true, false] {
        let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
        world.advance_to(LAST_SUPERSTEP);
        // So the next leader finds the same log and the same files, whether or not the job has halted.
        world.kill_coordinator(0);
        (0..2).for_each(|worker| _ = world.write_segment(worker, LAST_SUPERSTEP + 1));
        (0..2).for_each(|worker| world.kill_worker(worker));
        (0..2).for_each(|worker| _ = world.restart_worker(worker));
        world.begins_by_loading = true;
        world.open_store();
        world.add_coordinator();
        world.run(6 * TIMEOUT);
        assert_eq!(world.resumed_superstep(), Some(LAST_SUPERSTEP + 1));
        let status = world.status();
        assert_eq!((status.attempt.0, status.superstep, status.supersteps_redone), (2, LAST_SUPERSTEP, 0));
        assert!(status.checkpoint_superstep.max(status.peer_checkpoint_superstep) <= Some(LAST_SUPERSTEP));

        let reached = LAST_SUPERSTEP + u64::from(!has_halted);
        for Executor { progress, .. } in world.executors.values_mut() {
            (progress.superstep, progress.last_superstep) = (reached, has_halted.then_some(reached));
            progress.phase = if has_halted { Phase::Halted } else { Phase::Running };
        }
        world.run(2 * SECOND);
        let status = world.status();
        assert_eq!((status.superstep, status.peer_checkpoint_superstep), (reached, Some(reached)));
    }
}
