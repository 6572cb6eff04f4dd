//! Partitions move between live workers with no rollback, and a fault in a move costs no more than one.

use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, EventKind, JobState, JobStatus, STOP_TIMEOUT};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{
    CHECKSUM, CHECKSUM_UNCOMBINED, Job, NetworkRig, OFTEN, PAGERANK, PLAIN_WCC, SSSP, Target,
};
use crate::support::{Cluster, ENDLESS, Signal, Site, graphs, names, side_by_side};

/// Nothing is saved, so the partitions and their state can only come from the worker that had them.
pub(super) const NEVER_SAVED: &str = "--checkpoint-every 0";

/// On [`heavy_graph`], these compute for much longer than a move takes.
const HEAVY_CHECKSUM: (&str, &str) = ("checksum --iterations 400", "--no-combiner");
const HEAVY_SSSP: (&str, &str) = ("sssp --source 100000", "--no-combiner");

/// Random edges, and a chain from vertex 100000 that finds a shorter way into them in each of 400 supersteps.
fn heavy_graph() -> String {
    let link = |step| format!("{0}\t{1}\t1\n{0}\t0\t{2}\n", 100_000 + step, 100_001 + step, 2 * (400 - step));
    graphs::random(40_000, 400_000).tsv() + &String::from_iter((0..400).map(link))
}

#[track_caller]
pub(super) fn assert_only_moved(report: &JobStatus) {
    assert!(report.moves > 0, "{report:?}");
    assert_eq!((report.attempt, report.supersteps_redone, report.seconds.recovery), (Attempt(1), 0, 0.0));
}

fn share_of(status: &JobStatus, name: &str) -> f64 {
    let edges = status.workers.iter().find(|worker| worker.name == name).map_or(0, |worker| worker.edges);
    edges as f64 / status.edges as f64
}

/// Gives the workers notice while the job stands still, and waits until its members have been ordered to stop.
pub(super) fn give_notice(rig: &NetworkRig, job: &Job, leavers: &[&str]) {
    for member in send_notice(rig, job, leavers).workers {
        rig.await_log(&member.name, "is to stop for a move");
    }
}

/// Gives the first status that shows the notice. The coordinator's orders may still be on their way.
fn send_notice(rig: &NetworkRig, job: &Job, leavers: &[&str]) -> JobStatus {
    leavers.iter().for_each(|name| assert!(rig.signal(name, Target::Both, Signal::TERM)));
    let ending =
        if leavers.len() == 1 { "is leaving" } else { &format!("{} more are leaving", leavers.len() - 1) };
    job.until(|status| status.reason.as_ref().is_some_and(|reason| reason.contains(ending)))
}

/// The job goes on before the run without faults is made, since a worker that is leaving cannot wait for that.
#[track_caller]
fn finish(rig: &NetworkRig, job: &mut Job) -> JobStatus {
    rig.network().set_gate_open(true);
    job.finish_with_the_same_rows()
}

#[test]
fn members_that_all_get_sigterm_move_to_spares_and_no_superstep_is_redone() {
    let cases = [(PAGERANK, 3, ""), (SSSP, 2, NEVER_SAVED), (CHECKSUM, 2, OFTEN)];
    side_by_side(cases, |(program, members, saving)| {
        let mut rig = NetworkRig::start(Folder, 2 * members);
        let mut job = rig.submit("job", program, [members as u32; 2], saving);
        let before = job.advance_by(256, |status| status.superstep >= 3);
        let leavers = names(&before);
        give_notice(&rig, &job, &leavers);
        let report = finish(&rig, &mut job);
        leavers.iter().for_each(|name| _ = rig.await_exit(name).succeeded());
        assert_only_moved(&report);
    });
}

#[test]
fn a_worker_that_gets_sigterm_hands_its_partitions_over_and_no_superstep_is_redone() {
    let cases = [
        (CHECKSUM, 3, NEVER_SAVED),
        (CHECKSUM_UNCOMBINED, 4, NEVER_SAVED),
        (PAGERANK, 3, ""),
        (SSSP, 3, OFTEN),
        (SSSP, 4, NEVER_SAVED),
        (PLAIN_WCC, 3, NEVER_SAVED),
        (PLAIN_WCC, 4, ""),
    ];
    side_by_side(cases, |(program, workers, saving)| {
        let mut rig = NetworkRig::start(Folder, workers);
        let mut job = rig.submit("job", program, [2, 3], saving);
        let before = job.advance_by(256, |status| status.superstep >= 3);
        give_notice(&rig, &job, &["w1"]);
        let report = finish(&rig, &mut job);
        rig.await_exit("w1").succeeded();
        assert_only_moved(&report);
        assert_eq!(names(&report), ["w0", "w2", "w3"][..workers - 1]);
        assert_eq!(report.input_bytes_read, before.input_bytes_read);
        let statuses = job.statuses.statuses();
        assert!(statuses.is_sorted_by_key(|status| status.superstep));
        assert!(statuses.iter().all(|status| status.state != JobState::Recovering));
    });
}

#[test]
fn workers_that_hold_each_others_copies_leave_together() {
    side_by_side(["direct", "relayed"], |exchange| {
        let mut rig = NetworkRig::start(Folder, 9);
        let mut job = rig.submit("job", CHECKSUM, [2, 9], &format!("{NEVER_SAVED} --exchange {exchange}"));
        let before = job.advance_until(|status| status.superstep >= 3);
        give_notice(&rig, &job, &["w0", "w1", "w2", "w3", "w4", "w6", "w7"]);
        let report = finish(&rig, &mut job);
        ["w0", "w1", "w2", "w3", "w4", "w6", "w7"]
            .iter()
            .for_each(|name| _ = rig.await_exit(name).succeeded());
        assert_only_moved(&report);
        assert_eq!((names(&report), report.input_bytes_read), (vec!["w5", "w8"], before.input_bytes_read));
    });
}

/// Runs a job of four workers on the heavy graph, and holds it once it computes on the first `present` of them.
fn hold_heavy_job(rig: &NetworkRig, program: (&str, &str), present: usize) -> Job {
    rig.put_edges(heavy_graph());
    let job = rig.submit("job", program, [2, 4], "--repeatable");
    rig.network().set_gate_open(true);
    let status = job.until(|status| status.superstep >= 1);
    rig.network().set_gate_open(false);
    assert_eq!(status.workers.len(), present);
    job
}

/// On a busy host the whole job can take longer than one wait may.
#[track_caller]
fn finish_heavy_job(rig: &NetworkRig, job: &mut Job) -> JobStatus {
    rig.network().set_gate_open(true);
    (1..20).for_each(|part| _ = job.until(|status| status.superstep >= 20 * part));
    job.finish()
}

#[test]
fn workers_that_join_a_job_which_began_without_them_get_their_share() {
    side_by_side([HEAVY_CHECKSUM, HEAVY_SSSP], |program| {
        let mut rig = NetworkRig::start(Folder, 2);
        let mut job = hold_heavy_job(&rig, program, 2);
        ["w2", "w3"].into_iter().for_each(|name| rig.launch(name));
        rig.await_workers(4);
        let report = finish_heavy_job(&rig, &mut job);
        assert_only_moved(&report);
        assert!(["w0", "w1", "w2", "w3"].iter().all(|name| share_of(&report, name) > 0.2), "{report:?}");
    });
}

#[test]
fn a_worker_that_was_taken_for_lost_returns_to_its_job() {
    side_by_side([Signal::KILL, Signal::STOP], |signal| {
        let mut rig = NetworkRig::start(Folder, 4);
        let mut job = hold_heavy_job(&rig, HEAVY_CHECKSUM, 4);
        for name in ["w1", "w3"] {
            match signal {
                Signal::KILL => rig.kill(name, Target::Both),
                _ => assert!(rig.signal(name, Target::Both, signal)),
            }
        }
        rig.network().set_gate_open(true);
        let short = job.until(|status| {
            status.state == JobState::Running && names(status) == ["w0", "w2"] && status.attempt.0 > 1
        });
        rig.network().set_gate_open(false);
        for name in ["w1", "w3"] {
            match signal {
                Signal::KILL => rig.launch(name),
                _ => assert!(rig.signal(name, Target::Both, Signal::CONT)),
            }
        }
        rig.await_workers(4);
        let report = finish_heavy_job(&rig, &mut job);
        assert_eq!((report.attempt, report.supersteps_redone), (short.attempt, short.supersteps_redone));
        assert!(report.moves > 0 && report.workers.len() == 4, "{report:?}");
    });
}

/// While this lasts, a worker runs a fifth of the time.
const SLOW: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(2)];

#[test]
fn a_slow_worker_holds_less_unless_the_job_is_repeatable() {
    side_by_side(["", "--repeatable"], |repeatable| {
        let site = Site::new();
        site.write("edges.tsv", heavy_graph());
        let cluster = Cluster::start(&site, 3);
        let question = "checksum --iterations 400 --input edges.tsv --output out";
        let report = cluster.workers["w1"].slowed_down(SLOW, || {
            let job = cluster.submit(&format!("{question} --no-combiner --min-workers 3 {repeatable}"));
            // On a busy host the whole job can take longer than one wait may.
            (1..20).for_each(|part| _ = cluster.await_status(&job, |it| it.superstep >= 20 * part));
            cluster.await_done(&job)
        });
        let verified: serde_json::Value = site.lockstep(&format!("verify {question}")).json();
        assert_eq!(verified["vertices"], report.vertices);
        assert_eq!(verified["edges"], report.edges);
        if repeatable.is_empty() {
            assert_only_moved(&report);
            assert!(share_of(&report, "w1") < 0.25, "{report:?}");
            let events = cluster.history(&report.job.0).events;
            assert_eq!(events.iter().filter(|it| it.kind == EventKind::Move).count(), report.moves as usize);
        } else {
            assert!(report.moves == 0 && share_of(&report, "w1") > 0.3, "{report:?}");
        }
    });
}

#[test]
fn a_worker_that_has_recovered_its_speed_gets_its_partitions_back() {
    let site = Site::new();
    site.write("edges.tsv", heavy_graph());
    let cluster = Cluster::start(&site, 2);
    let job =
        cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --no-combiner --min-workers 2"));
    let has_share = |range: std::ops::Range<f64>| {
        cluster.await_status(&job, |it| {
            it.moves > 0 && it.reason.is_none() && range.contains(&share_of(it, "w1"))
        })
    };
    cluster.workers["w1"].slowed_down(SLOW, || has_share(0.01..0.3));
    assert_only_moved(&has_share(0.4..1.0));
}

/// The points of a move at which a fault is injected.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    /// The members have the order to stop, and have yet to reach the barrier.
    Ordered,
    /// They have stopped, and the entry is on its way to the log.
    Stopped,
    /// The move is in the log, and the partitions have yet to reach their new owners.
    Logged,
}

/// Worker `w1` of three is to be replaced by the spare `w3`.
fn hold_move(moment: Moment) -> (NetworkRig, Job) {
    let mut rig = NetworkRig::start(Bucket, 4);
    rig.add_standby();
    let job = rig.submit("job", CHECKSUM, [2, 3], "--checkpoint-every 100");
    job.advance_past_checkpoint(100);
    if moment == Moment::Stopped {
        rig.hold_writes("c0", "/log/");
    }
    let entries = rig.count_writes("c0", "/log/");
    send_notice(&rig, &job, &["w1"]);
    match moment {
        Moment::Ordered => {}
        Moment::Stopped => _ = job.creep_until(|_| 256, |_| rig.count_writes("c0", "/log/") > entries),
        Moment::Logged => _ = job.creep_until(|_| 256, |status| status.moves > 0),
    }
    (rig, job)
}

#[test]
fn a_process_that_is_killed_at_any_point_of_a_move_costs_no_more_than_a_rollback() {
    use Moment::*;
    let cases = [
        (Ordered, "w1", Target::Both),
        (Ordered, "w3", Target::Both),
        (Ordered, "c0", Target::Parent),
        (Stopped, "w0", Target::Executor),
        (Stopped, "w1", Target::Both),
        (Stopped, "w3", Target::Both),
        (Stopped, "c0", Target::Parent),
        (Logged, "w0", Target::Both),
        (Logged, "w3", Target::Both),
        (Logged, "c0", Target::Parent),
    ];
    side_by_side(cases, |(moment, victim, target)| {
        let (mut rig, mut job) = hold_move(moment);
        rig.kill(victim, target);
        rig.store_proxy("c0").heal();
        if victim == "c0" {
            // The leaver waits for the standby. At full speed the job could end before that has ordered the move again.
            rig.await_log("c1", "leading in term 2");
            job.creep_until(
                |_| 256,
                |status| status.state == JobState::Running && !names(status).contains(&"w1"),
            );
        }
        let report = finish(&rig, &mut job);
        if victim != "w1" {
            rig.await_exit("w1").succeeded();
        }
        assert!(!names(&report).contains(&"w1") && report.supersteps_redone < 100, "{report:?}");
    });
}

#[test]
fn members_compute_on_while_a_move_cannot_be_logged_and_the_late_move_counts_as_a_rollback_if_it_is_one() {
    let (mut rig, mut job) = hold_move(Moment::Stopped);
    let stopped = job.statuses.latest().unwrap();
    let later = job.advance_until(|status| status.superstep > stopped.superstep + 5);
    assert_eq!((later.attempt, later.moves), (Attempt(1), 0));
    rig.store_proxy("c0").heal();
    let report = finish(&rig, &mut job);
    rig.await_exit("w1").succeeded();
    assert_eq!(report.supersteps_redone > 0, report.attempt > Attempt(1), "{report:?}");
    let falls = |[before, after]: &[JobStatus; 2]| {
        after.superstep < before.superstep && after.attempt == before.attempt
    };
    assert_eq!(job.statuses.statuses().array_windows().find(|pair| falls(pair)), None);
}

#[test]
fn members_that_have_stopped_compute_on_when_their_coordinator_is_frozen() {
    let mut rig = NetworkRig::with_timeout(Bucket, 3, 100 * STOP_TIMEOUT).with_graph();
    let mut job = rig.submit("job", CHECKSUM, [2, 3], NEVER_SAVED);
    job.advance_until(|status| status.superstep >= 3);
    give_notice(&rig, &job, &["w1"]);
    assert!(rig.signal("c0", Target::Parent, Signal::STOP));
    let opened_at = Instant::now();
    rig.network().set_gate_open(true);
    rig.await_write("w0", "/staging-");
    assert!(opened_at.elapsed() >= STOP_TIMEOUT, "the members never stopped");
    assert!(rig.signal("c0", Target::Parent, Signal::CONT));
    job.finish();
    rig.await_exit("w1").succeeded();
}
