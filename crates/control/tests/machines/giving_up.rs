//! A job whose workers exist only for it gives up for the faults of others, but no sooner than the manual says.

use lockstep_protocol::JobState::{Failed, Paused, Running};
use lockstep_protocol::{FailureReason, InputFault, JobSpec};
use lockstep_store::Error;

use crate::culprits::keep_complaining;
use crate::output::is_copy_to;
use crate::world::*;

fn on_its_own_workers(machines: usize, workers: usize, min_workers: u32) -> World {
    let mut world = World::with_workers(0);
    for worker in 0..workers {
        let machine = format!("m{}", worker % machines);
        world.add_worker_with(|config| (config.only_job, config.machine) = (Some(id("job")), machine));
    }
    world.run(SECOND);
    world.submit("job", JobSpec { min_workers: Some(min_workers), ..spec("out", workers as u32) });
    world
}

fn unreadable(fault: InputFault) -> FailureReason {
    FailureReason::Unreadable { url: "/edges/0".into(), fault, why: "amiss".into() }
}

/// All workers complain for so many seconds, which the job must outlast, and then for so many more, which it must not.
#[track_caller]
fn assert_gives_up(mut world: World, failure: FailureReason, [outlasted, more]: [u32; 2]) -> String {
    let all = Vec::from_iter(0..world.workers.len());
    keep_complaining(&mut world, &all, failure.clone(), outlasted);
    assert!(!world.status().state.has_ended(), "{:?}", world.status());
    keep_complaining(&mut world, &all, failure, more);
    let status = world.status();
    assert!(status.state == Failed && status.reason.as_ref().unwrap().contains("amiss"), "{status:?}");
    status.reason.unwrap()
}

#[test]
fn a_missing_file_is_waited_for_15_minutes() {
    for coordinator_has_it in [true, false] {
        let mut world = on_its_own_workers(4, 4, 2);
        if coordinator_has_it {
            world.storage.objects.insert("/edges/0".into(), "1 2".into());
        }
        let reason = assert_gives_up(world, unreadable(InputFault::Missing), [14 * 60, 3 * 60]);
        assert!(reason.contains("waited 15 minutes"), "{reason}");
    }
}

#[test]
fn a_refusal_of_the_only_worker_is_waited_for_as_long_as_the_job_has_worked() {
    for (worked_seconds, paused_seconds) in [(0, 90), (400, 390)] {
        let mut world = on_its_own_workers(1, 1, 1);
        world.run(worked_seconds * SECOND);
        world.checkpoint(7);
        assert_gives_up(world, FailureReason::Refused("amiss".into()), [paused_seconds, 100]);
    }
}

#[test]
fn a_job_that_has_a_checkpoint_outlasts_a_refusal_of_all_workers_but_not_for_ever() {
    for (machines, workers, min_workers) in [(1, 2, 1), (1, 4, 4), (2, 6, 3), (30, 30, 15)] {
        for (worked_seconds, is_stored, refused_seconds) in
            [(0, true, 80), (300, true, 280), (300, false, 280)]
        {
            let mut world = on_its_own_workers(machines, workers, min_workers);
            world.run(worked_seconds * SECOND);
            match is_stored {
                true => world.checkpoint(7),
                false => world.checkpoint_on_peers(7),
            }
            assert_gives_up(world, FailureReason::Refused("amiss".into()), [refused_seconds, 100]);
        }
    }
}

#[test]
fn a_job_that_has_a_checkpoint_outlasts_a_denial_of_its_input_but_not_for_ever() {
    let denied = || {
        let mut world = on_its_own_workers(2, 2, 1);
        world.checkpoint(7);
        world
    };
    assert_gives_up(denied(), unreadable(InputFault::Denied), [60, 200]);
    let mut mended = denied();
    keep_complaining(&mut mended, &[0, 1], unreadable(InputFault::Denied), 60);
    mended.run(200 * SECOND);
    assert_eq!(mended.status().state, Running);
}

#[test]
fn a_job_that_has_its_answer_waits_for_the_right_to_its_input_or_output_and_fails_in_the_end() {
    for denies_input in [true, false] {
        let mut world = on_its_own_workers(2, 2, 1);
        world.storage.denies_input = denies_input;
        if !denies_input {
            world.storage.meddler =
                Some(|url, call| is_copy_to(url, call, "/out/").then(|| Err(Error::refused("denied"))));
        }
        world.finish();
        world.run(60 * SECOND);
        world.assert_job(Paused, 1, "denied");
        world.run(16 * 60 * SECOND);
        world.assert_job(Failed, 1, "denied");
        assert_eq!(world.storage.under("/data"), [""; 0]);
    }
}
