//! Faults before, during and after a change of the graph. The changed graph is in the checkpoints, and nowhere else.

use lockstep_protocol::{Attempt, JobState, JobStatus};

use super::moves::{NEVER_SAVED, assert_only_moved, give_notice};
use super::replicas::oldest;
use crate::programs::louvain::assert_modularity_is_near_serial;
use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{Job, NetworkRig, Target};
use crate::support::{eventually, graphs, side_by_side};

const WORKERS: [&str; 3] = ["w0", "w1", "w2"];
const LOUVAIN: (&str, &str) = ("louvain", "");
const EVERY_SUPERSTEP: &str = "--checkpoint-every 1";
/// Each member logs these two in each change, with more than ten rounds between them.
const LOADING: &str = "loading the changed graph";
const PLANNED: &str = "the changed graph has";

fn launch(rig: &mut NetworkRig, worker: &str) {
    rig.launch_in(worker, "", &[("LOCKSTEP_LOG", "info,lockstep_executor::load::changed=debug")]);
}

fn start(how: &str) -> (NetworkRig, Job) {
    let mut rig = NetworkRig::start(Folder, 0);
    WORKERS.iter().for_each(|worker| launch(&mut rig, worker));
    rig.await_workers(WORKERS.len());
    rig.put_edges(graphs::grid(30, 30).renamed(graphs::scramble).tsv());
    let job = rig.submit("job", LOUVAIN, [2, 3], how);
    (rig, job)
}

/// Lets the job go on, round by round, until the first worker has logged the `phrase`.
fn hold_at(rig: &NetworkRig, phrase: &str) {
    eventually(|| {
        if rig.logs()[WORKERS[0]].contains(phrase) {
            return Ok(());
        }
        rig.network().tick(usize::MAX);
        Err(format!("it has not logged {phrase:?}"))
    });
}

/// Brings the job to a standstill once the store has a checkpoint of the changed graph.
fn hold_after_change(rig: &NetworkRig, job: &Job) -> JobStatus {
    hold_at(rig, PLANNED);
    let changed_in = superstep_of_first_change(rig);
    job.creep_until(|_| 4096, |status| status.checkpoint_superstep > Some(changed_in))
}

fn superstep_of_first_change(rig: &NetworkRig) -> u64 {
    let log = &rig.logs()[WORKERS[0]];
    let (_, rest) = log[log.find(LOADING).unwrap()..].split_once("superstep=").unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn a_worker_may_be_lost_before_a_change_of_the_graph() {
    let (mut rig, mut job) = start(EVERY_SUPERSTEP);
    let before = job.creep_until(|_| 4096, |status| status.checkpoint_superstep > Some(0));
    rig.kill("w1", Target::Both);
    assert!(job.finish_with_the_same_rows().attempt > before.attempt);
}

#[test]
fn a_worker_may_be_lost_during_a_change_of_the_graph() {
    side_by_side([(EVERY_SUPERSTEP, Target::Both), (NEVER_SAVED, Target::Executor)], |(saving, target)| {
        let (mut rig, mut job) = start(saving);
        hold_at(&rig, LOADING);
        let before = job.until(|status| status.state == JobState::Running);
        rig.kill("w1", target);
        assert!(job.finish_with_the_same_rows().attempt > before.attempt);
        assert!(Some(oldest(&job.resumed_supersteps())) >= before.checkpoint_superstep);
    });
}

#[test]
fn a_job_resumes_in_its_changed_graph_when_a_worker_is_lost_with_its_disk() {
    let (mut rig, mut job) = start(EVERY_SUPERSTEP);
    let before = hold_after_change(&rig, &job);
    rig.lose_with_disks(&["w1"]);
    let report = job.finish_with_the_same_rows();
    assert!(Some(oldest(&job.resumed_supersteps())) >= before.checkpoint_superstep);
    assert_eq!((report.vertices, report.edges), (900, 1740));
    // The other tests on this graph have the same rows.
    let question = format!("louvain --input {}", rig.place.url("edges"));
    assert_modularity_is_near_serial(&rig.place.site, &question, &rig.place.url("out"));
}

#[test]
fn a_job_resumes_in_its_changed_graph_when_every_process_restarts() {
    side_by_side([true, false], |keep_their_disks| {
        let (mut rig, mut job) = start(EVERY_SUPERSTEP);
        let before = hold_after_change(&rig, &job);
        rig.kill("c0", Target::Parent);
        match keep_their_disks {
            true => WORKERS.iter().for_each(|worker| rig.kill(worker, Target::Both)),
            false => rig.lose_with_disks(&WORKERS),
        }
        WORKERS.iter().for_each(|worker| launch(&mut rig, worker));
        rig.launch("c0");
        job.finish_with_the_same_rows();
        assert!(Some(oldest(&job.resumed_supersteps())) >= before.checkpoint_superstep);
    });
}

#[test]
fn a_changed_graph_moves_off_a_worker_that_gets_sigterm() {
    let (mut rig, mut job) = start(NEVER_SAVED);
    hold_at(&rig, PLANNED);
    give_notice(&rig, &job, &["w1"]);
    rig.network().set_gate_open(true);
    assert_only_moved(&job.finish_with_the_same_rows());
    rig.await_exit("w1").succeeded();
}

#[test]
fn a_loss_while_the_results_of_a_changed_graph_are_written_repeats_no_superstep() {
    let mut rig = NetworkRig::start(Bucket, 3);
    rig.hold_writes("w1", "/staging-");
    let mut job = rig.submit("job", LOUVAIN, [2, 3], "--checkpoint-every 1000000");
    rig.network().set_gate_open(true);
    job.until(|status| {
        status.state == JobState::Writing && status.checkpoint_superstep >= Some(status.superstep)
    });
    rig.await_write("w1", "/staging-");
    rig.kill("w1", Target::Both);
    let report = job.finish_with_the_same_rows();
    assert_eq!((report.attempt, report.supersteps_redone), (Attempt(2), 0));
}
