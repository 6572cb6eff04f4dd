//! Shortest paths that settle come through faults, with messages held back in the checkpoint.

use lockstep_protocol::{Attempt, JobState, JobStatus};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{FAILURE_TIMEOUT, Job, NetworkRig, Target};
use crate::support::{Signal, Storage, graphs, names, side_by_side};

const DISTANCES: (&str, &str) = ("sssp --source 0", "");
const TREE: (&str, &str) = ("sssp --source 0 --predecessors", "");

/// A chain that crosses between workers at almost every edge, and so takes a superstep for each.
const CROSSINGS: u64 = 100;

/// From vertex 0, the only edge into a grid is far longer than the whole chain. So that one message is held
/// back for tens of supersteps, and most of the answer hangs on it.
fn start(storage: Storage, workers: usize) -> NetworkRig {
    let rig = NetworkRig::with_threads(storage, workers, FAILURE_TIMEOUT, 2);
    let chain = graphs::chain(CROSSINGS).renamed(|place| place * 337 % 1000 * 10);
    let grid = graphs::grid(30, 30).renamed(|id| id * 10 + 1);
    let edges = chain.and(grid).tsv() + "0\t1\t1e300\n";
    rig.put_edges(edges);
    rig
}

/// Brings the job to a standstill past a checkpoint, and in the first part of the chain.
fn hold_midway(job: &Job) -> JobStatus {
    let is_saved = |status: &JobStatus| status.checkpoint_superstep >= Some(12);
    // A job does not wait for its checkpoints, so on a starved machine it could outrun them to its end.
    let is_ahead = |status: &JobStatus| status.superstep > status.checkpoint_superstep.unwrap_or(0) + 6;
    let status = job.advance_at(|status| if status.is_some_and(is_ahead) { 16 } else { 256 }, is_saved);
    assert!(status.state == JobState::Running && status.superstep < CROSSINGS / 2, "{status:?}");
    // Strict supersteps would have sent more than that within the grid by now.
    assert!((1..=CROSSINGS).contains(&status.messages_sent), "nothing is held back: {status:?}");
    status
}

#[test]
fn a_message_that_is_held_back_outlives_its_worker() {
    let cases = [(Folder, DISTANCES, ""), (Bucket, TREE, ""), (Folder, TREE, "--exchange relayed")];
    side_by_side(cases, |(storage, program, exchange)| {
        let mut rig = start(storage, 4);
        let mut job = rig.submit("job", program, [2, 4], &format!("--checkpoint-every 2 {exchange}"));
        let before = hold_midway(&job);
        // The first has the lowest ids.
        rig.kill(&before.workers[0].name, Target::Both);
        let report = job.finish_with_the_same_rows();
        assert!(report.attempt > before.attempt && report.workers.len() == 3, "{report:?}");
    });
}

#[test]
fn a_worker_that_wakes_with_messages_held_back_changes_nothing() {
    let rig = start(Folder, 3);
    let mut job = rig.submit("job", TREE, [2, 3], "--checkpoint-every 2");
    let before = hold_midway(&job);
    let zombie = &before.workers[0].name;
    assert!(rig.signal(zombie, Target::Both, Signal::STOP));
    job.until(|status| status.attempt > before.attempt);
    job.advance_by(256, |status| status.state == JobState::Running && status.superstep >= before.superstep);
    assert!(rig.signal(zombie, Target::Both, Signal::CONT));
    rig.await_workers(3);
    let report = job.finish_with_the_same_rows();
    assert!(report.attempt == Attempt(2) && !names(&report).contains(&&**zombie), "{report:?}");
}

#[test]
fn a_job_that_settles_pauses_without_its_workers_and_resumes_from_the_store_alone() {
    let mut rig = start(Folder, 3);
    let mut job = rig.submit("job", DISTANCES, [3, 3], "--checkpoint-every 2");
    let before = hold_midway(&job);
    names(&before).into_iter().for_each(|name| rig.kill(name, Target::Both));
    ["w0", "w1"].into_iter().for_each(|name| rig.launch(name));
    let paused = job.until(|status| status.state == JobState::Paused);
    assert!(paused.reason.as_ref().unwrap().contains("at least 3 workers"), "{paused:?}");

    // Nothing but the pause holds the job now.
    rig.network().set_gate_open(true);
    std::thread::sleep(FAILURE_TIMEOUT);
    let still = job.statuses.latest().unwrap();
    assert!(still.state == JobState::Paused && still.superstep <= paused.superstep, "{still:?}");
    assert!(job.output.now().is_empty());
    rig.launch("w2");
    job.finish_with_the_same_rows();
}
