//! `cancel` works in every state until the output is committed, and not after.

use lockstep_protocol::JobState::{self, *};

use crate::support::storage_rig::*;

/// Returns a job that cannot leave `state` by itself.
fn hold_in(state: JobState, rig: &mut StorageRig) -> Job {
    rig.start("", if state == Queued { 0 } else { 2 });
    if state == Loading {
        rig.worker_tap.hold_reads(INPUT);
    }
    let least = if state == Paused { 2 } else { 1 };
    let job = rig.submit(&format!("--workers 2 --min-workers {least} --checkpoint-every 2"));
    match state {
        Queued => _ = job.until_reason(Queued, "no workers"),
        Loading => rig.worker_tap.await_struck(INPUT),
        Recovering => rig.hold_recovery(&job),
        Writing => rig.hold_writing(),
        _ => _ = job.until_checkpoint(),
    }
    if state == Paused {
        rig.kill_worker("w0");
    }
    job.until_state(state);
    job
}

#[test]
fn a_job_can_be_cancelled_in_every_state_and_its_folder_used_again() {
    in_each_case(on_each_storage([Queued, Loading, Running, Recovering, Paused, Writing]), |rig, state| {
        let job = hold_in(state, rig);
        rig.cluster.lockstep("cancel job").succeeded();
        assert_eq!(rig.cluster.status("job").state, Cancelled);
        rig.assert_ends_without_output(&job, Cancelled, &["cancelled"]);
        rig.cluster.lockstep("cancel job").succeeded();

        rig.worker_tap.reset();
        rig.add_worker("another", "");
        let again = rig.submit_as("again", "out", "");
        rig.finish(&again);
    });
}

#[test]
fn a_job_cannot_be_cancelled_once_its_output_is_committed() {
    in_each([FOLDER, SETTINGS[3]], |rig| {
        rig.start("", 2);
        let job = rig.submit("--workers 2");
        rig.hold_publishing();
        rig.cluster.lockstep("cancel job").exited_with(1, &["committed"]);
        rig.coordinator_tap.heal();
        rig.finish(&job);
        rig.cluster.lockstep("cancel job").exited_with(1, &["committed"]);
        assert_eq!(rig.cluster.status("job").state, Done);
        job.output.assert_sound();
    });
}

#[test]
fn a_cancel_that_meets_a_commit_on_its_way_to_the_log_tells_the_truth() {
    in_each([FOLDER, BUCKET], |rig| {
        rig.start("", 2);
        let job = rig.submit("--workers 2 --checkpoint-every 0");
        job.until_state(Running);
        // Without checkpoints, the next entry is the commit.
        rig.coordinator_tap.hold_writes("/log/");
        rig.release_brake();
        rig.coordinator_tap.await_struck("/log/");
        let cancel = rig.cluster.spawn("cancel job");
        job.until_reason(Paused, "log");
        rig.coordinator_tap.heal();
        cancel.finish().exited_with(1, &["job"]);
        rig.finish(&job);
    });
}
