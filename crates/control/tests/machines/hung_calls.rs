//! A folder that neither answers nor fails.

use lockstep_protocol::JobState::{Done, Paused, Queued, Running};
use lockstep_protocol::{Phase, Request};

use crate::world::*;

#[test]
fn a_job_names_the_output_that_does_not_answer_its_coordinator() {
    let mut world = World::with_workers(2);
    world.hanging_prefix = Some(".out.");
    world.send(0, Request::Submit(id("job"), spec("out", 2).into(), SUBMISSION, Default::default()));
    world.run(15 * SECOND);
    world.assert_job(Queued, 1, "/data does not answer");
    world.answer_late();
    world.run(SECOND);
    world.assert_job(Running, 1, "");

    world.hanging_prefix = Some(".out.");
    world.finish();
    world.run(11 * SECOND);
    world.assert_job(Paused, 1, "/data does not answer");
    world.answer_late();
    world.run(SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_job_names_the_folder_that_answers_none_of_its_members() {
    let mut world = World::running(2, spec("out", 2));
    let mut status_in = |phase| {
        for executor in world.executors.values_mut() {
            (executor.progress.phase, executor.progress.unanswered) =
                (phase, Some("/nas does not answer".into()));
        }
        world.run(MOMENT);
        world.status()
    };
    let computing = status_in(Phase::Running);
    assert_eq!(
        (computing.state, computing.saving.obstacle),
        (Running, Some("worker w0: /nas does not answer".into()))
    );
    let writing = status_in(Phase::Writing);
    assert_eq!(
        (writing.state, writing.reason),
        (Paused, Some("worker w0 is waiting: /nas does not answer".into()))
    );
}
