//! Compressed values under faults. The two ends of a link must keep equal histories while its connections are replaced,
//! and must both start afresh after a rollback.

use lockstep_protocol::{Attempt, Exchange, JobState};

use super::connections::advance_through;
use crate::support::Storage::Folder;
use crate::support::network_rig::{
    CHECKSUM, FAILURE_TIMEOUT, Job, Mishap, NetworkRig, OFTEN, PAGERANK, Target,
};
use crate::support::{Cluster, Limits, Signal, Site, graphs, side_by_side};

/// Starts a worker on each of these `machines`. The graph is a long path that winds through all partitions, with some
/// shortcuts. Its ranks keep changing, so its compressed frames stay large enough to be cut in the middle.
fn start(machines: &[&str]) -> NetworkRig {
    const IDS: u64 = 12_007;
    let mut rig = NetworkRig::with_timeout(Folder, 0, FAILURE_TIMEOUT);
    let path = graphs::chain(IDS - 1).renamed(|place| place * 3_371 % IDS);
    rig.put_edges(path.and(graphs::random(IDS, IDS / 8)).tsv());
    for (number, machine) in machines.iter().enumerate() {
        rig.launch_with(&format!("w{number}"), &format!("--machine {machine}"));
        rig.await_workers(number + 1);
    }
    rig
}

/// Breaks connections from `w0` to `w1`, which must cost no rollback, and kills `w1` once a later superstep is saved.
fn break_connections_and_kill(rig: &mut NetworkRig, job: &Job) {
    job.advance_until(|status| status.superstep >= 5);
    advance_through(rig, job, &[Mishap::Close, Mishap::DeliverLate]);
    let saved = job.advance_past_checkpoint(job.until(|_| true).superstep);
    assert_eq!(saved.attempt, Attempt(1));
    rig.kill("w1", Target::Both);
}

#[test]
fn compressed_values_keep_their_bits_through_replaced_connections_and_a_rollback() {
    side_by_side([PAGERANK, CHECKSUM], |program| {
        let mut rig = start(&["a"; 3]);
        let mut job = rig.submit("job", program, [3, 3], &format!("{OFTEN} --compress always"));
        break_connections_and_kill(&mut rig, &job);
        rig.launch_with("w1", "--machine a");
        let report = job.finish_with_the_same_bits();
        assert_eq!((report.attempt, report.exchange), (Attempt(2), Some(Exchange::Direct)));
    });
}

#[test]
fn compressed_values_stay_right_through_relays_when_connections_are_replaced_and_a_relay_is_lost() {
    side_by_side([(PAGERANK, "auto"), (CHECKSUM, "always")], |(program, when)| {
        // `w0` and `w1` are each other's relays.
        let mut rig = start(&["a", "b", "a", "b"]);
        let mut job = rig.submit("job", program, [2, 4], &format!("{OFTEN} --compress {when}"));
        break_connections_and_kill(&mut rig, &job);
        let report = job.finish();
        assert_eq!((report.attempt, report.workers.len()), (Attempt(2), 3));
        assert_eq!(report.exchange, Some(Exchange::Relayed));
    });
}

#[test]
fn a_job_that_begins_to_round_when_its_links_prove_slow_stays_right_through_a_rollback() {
    let mut rig = NetworkRig::with_timeout(Folder, 3, FAILURE_TIMEOUT);
    // Each member sends enough to time its links, and the network's gate makes them slow.
    rig.put_edges(graphs::random(80_000, 640_000).tsv());
    let (site, input) = (&rig.place.site, rig.place.url("edges"));
    let how = "--workers 3 --threads 1 --compress never --report plain.json";
    site.lockstep(&format!("run pagerank --iterations 10 --input {input} --output plain {how}")).succeeded();
    let plain_bytes = site.report("plain.json").network_bytes / 10;
    let advance_until_compressed = |job: &Job, superstep: u64| {
        let first = job.advance_until(|status| status.superstep >= superstep + 10);
        let last = job.advance_until(|status| status.superstep >= first.superstep + 10);
        let bytes = (last.network_bytes - first.network_bytes) / (last.superstep - first.superstep);
        assert!(bytes < plain_bytes / 2, "{bytes} of {plain_bytes} bytes in a superstep");
        last
    };
    let mut job = rig.submit("job", PAGERANK, [3, 3], OFTEN);
    let saved = job.advance_past_checkpoint(advance_until_compressed(&job, 0).superstep);
    rig.kill("w1", Target::Both);
    rig.launch("w1");
    advance_until_compressed(&job, job.await_recovery(&saved).superstep);
    assert_eq!(job.finish().attempt, Attempt(2));
}

#[test]
fn workers_without_memory_for_histories_still_save_bytes_and_stay_right_through_a_loss() {
    const QUESTION: &str = "pagerank --iterations 50 --input generated:web?scale=16&copies=12";
    let site = Site::new();
    let limits = Limits::TINY.advice_for(&site, QUESTION, 3);
    let bytes_in = |cluster: &Cluster, how: &str| {
        cluster.await_done(&cluster.submit(&format!("{QUESTION} {how}"))).network_bytes
    };
    let ample = Limits { memory_mebibytes: 1024, scratch_mebibytes: None }.start(&site, "ample", 3);
    let [plain, with_histories] =
        ["--output plain --compress never", "--output coded"].map(|how| bytes_in(&ample, how));
    drop(ample);

    let mut cluster = limits.start(&site, "tight", 3);
    let bytes = bytes_in(&cluster, "--output alone");
    let expected = with_histories * 11 / 10..plain * 60 / 100;
    assert!(expected.contains(&bytes), "{with_histories} {bytes} {plain}");

    let job =
        cluster.submit(&format!("{QUESTION} --output out --workers 3 --min-workers 3 --checkpoint-every 3"));
    let before = cluster.await_status(&job, |status| status.checkpoint_superstep >= Some(3));
    cluster.workers["w1"].signal_group(Signal::KILL);
    limits.add_worker(&mut cluster, 3);
    let report = cluster.await_done(&job);
    assert!(before.state != JobState::Running || report.attempt > before.attempt, "{report:?}");
    site.lockstep(&format!("verify {QUESTION} --output out")).succeeded();
}
