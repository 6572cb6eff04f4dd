//! Members keep their plans through losses and moves, and the partitions that they gain become their guests.

use lockstep_protocol::JobState;

use super::moves::{assert_only_moved, give_notice};
use crate::support::Storage::Folder;
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, OFTEN, PAGERANK, Target};
use crate::support::{Signal, graphs, names, side_by_side};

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
fn without_relays_plans_outlast_one_machine_of_eight_and_are_made_afresh_once_guests_are_over_a_seventh() {
    side_by_side([CHECKSUM, PAGERANK], |program| {
        let mut rig = NetworkRig::start(Folder, 0);
        (0..8).for_each(|nth| rig.launch_with(&format!("w{nth}"), &format!("--machine m{nth}")));
        rig.await_workers(8);
        let mut job = rig.submit("job", program, [2, 8], OFTEN);
        job.advance_past_checkpoint(10);
        rig.lose_with_disks(&["w3"]);
        advance_until_running_on(&job, 7);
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
fn a_spare_plans_only_its_own_tape_whether_it_follows_a_loss_or_a_notice() {
    side_by_side([(CHECKSUM, true), (PAGERANK, false)], |(program, has_notice)| {
        let (mut rig, mut job) = start(program, "");
        rig.launch_with("w10", "--machine m1");
        rig.await_workers(WORKERS + 1);
        match has_notice {
            true => give_notice(&rig, &job, &["w3"]),
            false => rig.kill("w3", Target::Both),
        }
        let moved = job.advance_until(|it| names(it).contains(&"w10") && it.state == JobState::Running);
        job.advance_until(|status| status.superstep > moved.superstep + 1);
        assert!(rig.logs().values().any(|log| log.contains("guests=0 newcomers=1")));
        if has_notice {
            assert_only_moved(&job.statuses.latest().unwrap());
            rig.await_exit("w3").succeeded();
        }
        let before = times_kept(&rig);
        rig.kill("w6", Target::Both);
        job.finish();
        assert!(times_kept(&rig) > before);
    });
}

#[test]
fn members_shed_partitions_to_workers_that_join_and_keep_their_plans() {
    let mut rig = NetworkRig::start(Folder, 0);
    let launch =
        |rig: &mut NetworkRig, nth| rig.launch_with(&format!("w{nth}"), &format!("--machine m{}", nth / 2));
    (0..4).for_each(|nth| launch(&mut rig, nth));
    rig.await_workers(4);
    rig.put_edges(graphs::random(40_000, 400_000).tsv());
    let mut job = rig.submit("job", ("checksum --iterations 800", ""), [4, 6], "");
    rig.network().set_gate_open(true);
    job.until(|status| status.superstep >= 1);
    rig.network().set_gate_open(false);
    (4..6).for_each(|nth| launch(&mut rig, nth));
    rig.await_workers(6);
    rig.network().set_gate_open(true);
    let moved = job.until(|status| status.workers.len() == 6 && status.state == JobState::Running);
    assert_only_moved(&job.until(|status| status.superstep > moved.superstep + 1));
    assert!(rig.logs().values().any(|log| log.contains("newcomers=2")));
    rig.kill("w1", Target::Both);
    // On a busy host the whole job can take longer than one wait may.
    (1..20).for_each(|part| _ = job.until(|status| status.superstep >= 40 * part));
    job.finish();
    assert_eq!(times_kept(&rig), 2);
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
