//! Workers and coordinators get SIGTERM. The failure timeout is so long that waiting for it fails a test.

use std::time::Duration;

use lockstep_protocol::{Attempt, JobState, JobStatus};

use crate::support::Storage::{self, Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, PAGERANK, Target};
use crate::support::storage_rig::build_shim;
use crate::support::{Process, Signal, Site, eventually, names, side_by_side};

/// So any checkpoint but the last is a hand-over's.
const SELDOM: &str = "--checkpoint-every 1000";

/// A job waits for a hand-over only as long as it has at stake, and this much is plenty on a busy machine.
const STAKE_SECONDS: f64 = 8.0;

fn rig_with_long_timeout(storage: Storage, workers: usize) -> NetworkRig {
    NetworkRig::with_timeout(storage, workers, Duration::from_secs(3600)).with_graph()
}

/// Brings a job to a standstill in mid-run, after a loading that was slow enough to be worth saving.
fn hold_with_much_at_stake(job: &Job) -> JobStatus {
    job.until(|status| status.state == JobState::Loading);
    // No status is recorded for a change of the times alone.
    std::thread::sleep(Duration::from_secs_f64(STAKE_SECONDS));
    job.advance_until(|status| status.superstep >= 20)
}

fn give_notice(rig: &NetworkRig, nodes: &[&str], target: Target) {
    nodes.iter().for_each(|node| assert!(rig.signal(node, target, Signal::TERM)));
}

#[track_caller]
fn await_leaving(rig: &mut NetworkRig, nodes: &[&str]) {
    for node in nodes {
        let outcome = rig.await_exit(node).succeeded();
        assert!(!outcome.stderr.contains("its time is up"), "{}", outcome.stderr);
    }
}

#[derive(Clone, Copy, Debug)]
enum Case {
    ToASpare,
    SeveralAtOnce,
    WholeCluster,
    WhileWriting,
    CutShortBy(Signal),
}

#[test]
fn a_job_with_much_at_stake_saves_it_before_its_workers_leave() {
    use Case::*;
    let cases = [
        ToASpare,
        SeveralAtOnce,
        WholeCluster,
        WhileWriting,
        CutShortBy(Signal::KILL),
        CutShortBy(Signal::TERM),
    ];
    side_by_side(cases, |case| match case {
        ToASpare => a_spare_goes_on_from_the_notice(),
        SeveralAtOnce => survivors_go_on_from_the_notice(),
        WholeCluster => a_new_cluster_goes_on_from_the_notice(),
        WhileWriting => a_worker_finishes_its_part(),
        CutShortBy(signal) => a_handover_that_is_cut_short_is_a_plain_loss(signal),
    });
}

fn a_spare_goes_on_from_the_notice() {
    let mut rig = rig_with_long_timeout(Bucket, 4);
    let mut job = rig.submit("job", PAGERANK, [2, 3], SELDOM);
    let before = hold_with_much_at_stake(&job);
    give_notice(&rig, &["w1"], Target::Both);
    let after = job.creep_until(|_| 256, |status| status.moves == 1);
    assert!(after.superstep >= before.superstep, "{after:?}");
    job.advance_until(|status| status.superstep > after.superstep);
    await_leaving(&mut rig, &["w1"]);
    let report = job.finish_with_the_same_bits();
    assert_eq!((report.attempt, names(&report)), (Attempt(1), vec!["w0", "w2", "w3"]));
    assert_eq!(report.supersteps_redone, 0);
    assert_eq!(report.input_bytes_read, before.input_bytes_read);
}

fn survivors_go_on_from_the_notice() {
    let mut rig = rig_with_long_timeout(Folder, 6);
    let mut job = rig.submit("job", CHECKSUM, [2, 5], SELDOM);
    let before = hold_with_much_at_stake(&job);
    // The last is the spare.
    let leavers = ["w0", "w2", "w3", "w5"];
    give_notice(&rig, &leavers, Target::Parent);
    leavers.iter().for_each(|worker| rig.await_log(worker, "given notice"));
    let after = job.creep_until(|_| 256, |status| status.moves == 1);
    assert!(after.superstep >= before.superstep, "{after:?}");
    job.advance_until(|status| status.superstep > after.superstep);
    await_leaving(&mut rig, &leavers);
    let report = job.finish();
    assert_eq!((report.attempt, names(&report)), (Attempt(1), vec!["w1", "w4"]));
    assert_eq!(report.supersteps_redone, 0);
    eventually(|| {
        rig.place.site.processes_running("execute").is_empty().then_some(()).ok_or("orphans".into())
    });
}

fn a_new_cluster_goes_on_from_the_notice() {
    let mut rig = rig_with_long_timeout(Folder, 2);
    let mut job = rig.submit("job", CHECKSUM, [2, 2], SELDOM);
    let before = hold_with_much_at_stake(&job);
    give_notice(&rig, &["w0", "w1"], Target::Both);
    rig.await_log("c0", "hands over");
    give_notice(&rig, &["c0"], Target::Both);
    rig.await_log("c0", "this coordinator has been given notice");
    eventually(|| {
        rig.network().tick(64);
        rig.logs()["w0"].contains("this worker leaves").then_some(()).ok_or("w0 stays".into())
    });
    await_leaving(&mut rig, &["w0", "w1", "c0"]);
    ["c0", "w0", "w1"].into_iter().for_each(|node| rig.launch(node));
    let after = job.until(|status| status.attempt == Attempt(2));
    assert!(after.checkpoint_superstep >= Some(before.superstep), "{after:?}");
    job.finish_with_the_same_bits();
}

fn a_worker_finishes_its_part() {
    let mut rig = rig_with_long_timeout(Bucket, 3);
    rig.hold_writes("w1", "/staging-");
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
    hold_with_much_at_stake(&job);
    rig.network().set_gate_open(true);
    rig.await_write("w1", "/staging-");
    give_notice(&rig, &["w1"], Target::Both);
    rig.await_log("c0", "hands over");
    rig.store_proxy("w1").heal();
    await_leaving(&mut rig, &["w1"]);
    assert_eq!(job.finish().attempt, Attempt(1));
}

fn a_handover_that_is_cut_short_is_a_plain_loss(signal: Signal) {
    let mut rig = rig_with_long_timeout(Bucket, 3);
    rig.hold_writes("w1", "/checkpoints/");
    // Otherwise a peer would upload the worker's segment for it.
    ["w0", "w2"].into_iter().for_each(|peer| rig.network().block_files("w1", peer));
    ["w0", "w2"].into_iter().for_each(|peer| rig.network().block_files(peer, "w1"));
    // The job cannot do without the worker, so it saves to the store instead of making a move.
    let mut job = rig.submit("job", CHECKSUM, [3, 3], SELDOM);
    hold_with_much_at_stake(&job);
    give_notice(&rig, &["w1"], Target::Both);
    job.creep_until(|_| 256, |_| rig.count_writes("w1", "/checkpoints/") > 0);
    assert!(rig.signal("w1", Target::Parent, signal));
    assert_eq!(rig.await_exit("w1").code, (signal == Signal::TERM).then_some(143));
    rig.launch("w3");
    assert_eq!(job.until(|status| status.attempt == Attempt(2)).checkpoint_superstep, None);
    assert_eq!(names(&job.finish()), ["w0", "w2", "w3"]);
}

#[test]
fn a_worker_that_is_loading_is_let_go_without_waiting_for_the_load() {
    let mut rig = rig_with_long_timeout(Folder, 3);
    let mut job = rig.submit("job", CHECKSUM, [2, 3], "");
    job.hold_while_loading();
    give_notice(&rig, &["w1"], Target::Both);
    await_leaving(&mut rig, &["w1"]);
    let report = job.finish();
    assert_eq!((report.attempt, names(&report)), (Attempt(2), vec!["w0", "w2"]));
}

#[test]
fn a_worker_without_a_job_or_without_a_coordinator_leaves_at_once() {
    let mut rig = rig_with_long_timeout(Folder, 3);
    let job = rig.submit("job", CHECKSUM, [2, 2], "");
    job.advance_until(|status| status.superstep > 0);
    give_notice(&rig, &["w2"], Target::Both);
    rig.await_exit("w2").exited_with(0, &["no job needs it"]);
    rig.kill("c0", Target::Parent);
    give_notice(&rig, &["w0"], Target::Both);
    rig.await_exit("w0").exited_with(0, &["no coordinator"]);
}

#[test]
fn a_process_that_is_given_notice_before_it_has_read_its_options_exits_with_success() {
    for command in ["coordinator", "worker"] {
        let site = Site::new();
        let mut launcher = site.program("env");
        let script = "kill -TERM $$; exec \"$0\" \"$1\" --store store";
        launcher.args(["--block-signal=TERM", "bash", "-c", script, env!("CARGO_BIN_EXE_lockstep"), command]);
        Process::spawn(launcher).finish().succeeded();
    }
}

/// The audit blocks the signal until a process unblocks it, so only this test would notice a handler that comes late.
#[test]
fn a_process_that_is_given_notice_while_it_installs_its_handler_exits_with_success() {
    let shim = build_shim("recovery/early_notice.c");
    let cases =
        ["before", "after", "open"].into_iter().flat_map(|when| [("coordinator", when), ("worker", when)]);
    side_by_side(cases, |(command, when)| {
        let site = Site::new();
        let mut command = site.command(&format!("{command} --store store"));
        command.env("LD_PRELOAD", &shim).env("NOTICE", when);
        Process::spawn(command).finish().succeeded();
    });
}

#[test]
fn a_leader_that_is_given_notice_gives_way_to_a_standby_without_a_rollback() {
    side_by_side([Folder, Bucket], |storage| {
        let mut rig = rig_with_long_timeout(storage, 2);
        rig.add_standby();
        let mut job = rig.submit("job", CHECKSUM, [2, 2], "--checkpoint-every 10");
        job.advance_past_checkpoint(10);
        give_notice(&rig, &["c0"], Target::Parent);
        await_leaving(&mut rig, &["c0"]);
        rig.await_log("c1", "leading in term 2");
        assert_eq!(job.finish().attempt, Attempt(1));
    });
}
