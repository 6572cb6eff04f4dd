//! Survivors keep their plans, and the lost partitions become their guests.

use lockstep_protocol::JobState;

use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, OFTEN, PAGERANK, Target};
use crate::support::{Signal, side_by_side};

const WORKERS: usize = 10;

/// Starts a job on five machines of two workers each, and holds it still after a checkpoint. `w0` and `w1` share a machine.
fn start(program: (&str, &str), how: &str) -> (NetworkRig, Job) {
    let mut rig = NetworkRig::start(Folder, 0);
    (0..WORKERS).for_each(|nth| rig.launch_with(&format!("w{nth}"), &format!("--machine m{}", nth / 2)));
    rig.await_workers(WORKERS);
    let job = rig.submit("job", program, [2, WORKERS as u32], &format!("{OFTEN} {how}"));
    job.advance_past_checkpoint(10);
    (rig, job)
}

/// Lets the job recover until it runs on so many `workers`.
fn advance_until_running_on(job: &Job, workers: usize) {
    job.advance_until(|status| status.workers.len() == workers && status.state == JobState::Running);
}

/// Counts the attempts in which the workers have kept their plans.
fn times_kept(rig: &NetworkRig) -> usize {
    rig.logs().values().map(|log| log.matches("the workers have kept their plans").count()).sum()
}

#[test]
fn plans_outlast_a_machine_and_are_made_afresh_once_guests_are_over_a_quarter() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let (mut rig, mut job) = start(program, "");
        rig.lose_with_disks(&["w2", "w3"]);
        advance_until_running_on(&job, WORKERS - 2);
        let after_one = times_kept(&rig);
        assert!(after_one > 0);
        rig.kill("w6", Target::Both);
        job.finish();
        assert_eq!(times_kept(&rig), after_one);
    });
}

#[test]
fn plans_outlast_two_workers_that_are_lost_one_after_the_other() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let (mut rig, mut job) = start(program, "");
        rig.kill("w1", Target::Both);
        advance_until_running_on(&job, WORKERS - 1);
        rig.kill("w4", Target::Both);
        job.finish();
        assert_eq!(times_kept(&rig), 2);
    });
}

#[test]
fn plans_outlast_a_loss_during_the_recovery() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let (mut rig, mut job) = start(program, "");
        rig.kill("w1", Target::Both);
        // The network stands still, so this attempt gets nowhere.
        job.until(|status| status.workers.len() == WORKERS - 1);
        rig.kill("w4", Target::Both);
        job.finish();
        assert_eq!(times_kept(&rig), 1);
    });
}

#[test]
fn a_zombie_that_wakes_with_its_old_plan_changes_nothing() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let (rig, mut job) = start(program, "");
        assert!(rig.signal("w3", Target::Both, Signal::STOP));
        advance_until_running_on(&job, WORKERS - 1);
        assert_eq!(times_kept(&rig), 1);
        assert!(rig.signal("w3", Target::Both, Signal::CONT));
        rig.await_workers(WORKERS);
        job.finish();
    });
}

#[test]
fn a_repeatable_job_plans_afresh() {
    let (mut rig, mut job) = start(PAGERANK, "--repeatable");
    rig.kill("w1", Target::Both);
    job.finish();
    assert_eq!(times_kept(&rig), 0);
}

#[test]
fn survivors_keep_their_connections() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let (mut rig, mut job) = start(program, "");
        rig.kill("w3", Target::Both);
        job.finish();
        assert!(rig.logs().values().any(|log| log.contains("has kept connections to its peers")));
    });
}
