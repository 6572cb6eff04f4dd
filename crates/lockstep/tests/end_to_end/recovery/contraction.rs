//! `wcc` keeps no edges, so all that a recovery has of them is the forest and the links in a checkpoint, or the input.

use lockstep_protocol::{Attempt, JobState, JobStatus};

use super::moves::{NEVER_SAVED, assert_only_moved, give_notice};
use super::replicas::{block_saving, finish, hold_for_copy, oldest};
use crate::support::Storage::{self, Bucket, Folder};
use crate::support::network_rig::{Job, NetworkRig, Target, WCC};
use crate::support::{graphs, names, side_by_side};

const EVERY_SUPERSTEP: &str = "--checkpoint-every 1";

/// Links are passed on until superstep 10 at least, and five more supersteps follow those.
fn start(storage: Storage, workers: usize) -> NetworkRig {
    let rig = NetworkRig::start(storage, workers);
    rig.put_edges(graphs::shuffled_chains().tsv());
    rig
}

#[track_caller]
fn hold(job: &Job, wanted: impl Fn(&JobStatus) -> bool) -> JobStatus {
    let status = job.step_until(usize::MAX, wanted);
    assert_eq!(status.state, JobState::Running);
    status
}

#[test]
fn a_contraction_resumes_from_its_checkpoint_early_and_late() {
    let cases = [(Folder, WCC, 1), (Bucket, ("wcc --sizes", ""), 6), (Folder, WCC, 12)];
    side_by_side(cases, |(storage, program, superstep)| {
        let mut rig = start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], &format!("--checkpoint-every {superstep}"));
        hold_for_copy(&job, superstep);
        job.until(|status| status.checkpoint_superstep.is_some() && status.saving.graph_bytes > 0);
        rig.kill("w1", Target::Both);
        let (report, resumed) = (job.finish_with_the_same_rows(), job.resumed_supersteps());
        assert!((superstep..=report.superstep).contains(&oldest(&resumed)), "{resumed:?}");
        assert_eq!(names(&report), ["w0", "w2"]);
    });
}

#[test]
fn a_contraction_whose_vertices_were_not_saved_finds_them_again_and_keeps_its_checkpoint() {
    side_by_side([(3, 2), (4, 12)], |(workers, superstep)| {
        let mut rig = start(Bucket, workers);
        block_saving(&rig);
        let mut job = rig.submit("job", WCC, [2, 3], EVERY_SUPERSTEP);
        let [_, before] = hold_for_copy(&job, superstep);
        rig.kill(&before.workers[1].name, Target::Both);
        let (report, resumed) = finish(&mut job);
        assert!(Some(oldest(&resumed)) >= before.peer_checkpoint_superstep, "{resumed:?}");
        assert!(resumed[0] <= report.superstep && report.input_bytes_read > before.input_bytes_read);
    });
}

#[test]
fn a_contraction_without_a_checkpoint_starts_again_although_the_survivors_have_their_vertices() {
    side_by_side([Target::Executor, Target::Both], |target| {
        let mut rig = start(Folder, 3);
        let mut job = rig.submit("job", WCC, [2, 3], NEVER_SAVED);
        hold(&job, |status| status.superstep >= 2);
        rig.kill("w1", target);
        assert_eq!(job.finish_with_the_same_rows().attempt, Attempt(2));
        assert_eq!(job.resumed_supersteps(), [0]);
    });
}

#[test]
fn a_worker_may_be_lost_while_the_input_is_contracted() {
    let mut rig = start(Folder, 3);
    let mut job = rig.submit("job", WCC, [2, 3], "");
    job.hold_while_loading();
    let status = job.creep_until(|_| 1024, |status| status.phases.shuffle > 0.0);
    rig.kill("w1", Target::Both);
    assert!(job.finish_with_the_same_rows().attempt > status.attempt);
}

#[test]
fn a_contraction_moves_off_a_worker_that_gets_sigterm_and_redoes_nothing() {
    side_by_side([(3, NEVER_SAVED, 1), (4, "", 9)], |(workers, saving, superstep)| {
        let mut rig = start(Folder, workers);
        let mut job = rig.submit("job", WCC, [2, 3], saving);
        let before = hold(&job, |status| status.superstep >= superstep);
        give_notice(&rig, &job, &["w1"]);
        rig.network().set_gate_open(true);
        let report = job.finish_with_the_same_rows();
        rig.await_exit("w1").succeeded();
        assert_only_moved(&report);
        assert_eq!(names(&report), ["w0", "w2", "w3"][..workers - 1]);
        assert_eq!(report.input_bytes_read, before.input_bytes_read);
    });
}
