//! A job never answers for a mixture of two inputs, nor for one that has since been replaced.

use lockstep_protocol::JobState;

use super::damage::{Damage, Loss, damage, lose, start_and_freeze};
use crate::support::storage_rig::*;

/// Keeps the size, and leaves a sound file.
fn change_one_edge(rig: &StorageRig) {
    let mut text = rig.volume.get(INPUT).unwrap().to_vec();
    text[0] = if text[0] == b'1' { b'2' } else { b'1' };
    rig.volume.put(INPUT, text.into()).unwrap();
}

#[test]
fn an_input_that_changes_while_loading_fails_the_job() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        rig.worker_tap.hold_reads(INPUT);
        let job = rig.submit("--workers 2");
        rig.worker_tap.await_struck(INPUT);
        change_one_edge(rig);
        rig.worker_tap.heal();
        assert_eq!(rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, "changed"]).superstep, 0);
    });
}

#[test]
fn an_input_that_changes_after_loading_fails_the_job() {
    in_each_case(on_each_storage(["while iterating", "while writing"]), |rig, when| {
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 0");
        job.until_state(JobState::Running);
        if when == "while writing" {
            rig.hold_writing();
            job.until_state(JobState::Writing);
        }
        change_one_edge(rig);
        rig.worker_tap.heal();
        rig.release_brake();
        rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, "changed"]);
    });
}

#[test]
fn a_rebuild_from_an_input_that_has_changed_or_gone_fails_the_job_at_once() {
    in_each_case(on_each_storage(["changed", "vanished"]), |rig, fate| {
        let (job, _) = start_and_freeze(rig);
        damage(rig, "graph", Damage::Truncated);
        if fate == "changed" {
            change_one_edge(rig)
        } else {
            rig.volume.delete(INPUT).unwrap()
        }
        let before = lose(rig, &job, Loss::OwnerAndHolder);
        rig.assert_ends_without_output(&job, JobState::Failed, &[INPUT, fate]);
        let statuses = job.statuses.statuses();
        assert!(!statuses.iter().any(|it| it.attempt > before.attempt && it.state == JobState::Running));
    });
}
