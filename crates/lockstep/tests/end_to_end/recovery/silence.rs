//! With a range for the failure timeout, a worker that nobody hears is given up without waiting for its end.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, JobStatus};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, Job, NetworkRig, OFTEN, Target};
use crate::support::{Signal, Storage, names, side_by_side};

/// The coordinator logs the first of these for a worker that it gives up early, and the second at the end of the range.
const EARLY: &str = "its peers do not hear it either";
const LATE: &str = "was silent for";

/// The range is wide, so that a test machine's own stalls do not stretch the wait to its end.
const RANGE: &str = "4s..20s";
const LEAST: Duration = Duration::from_secs(4);

/// Worker `i` is on machine `i % machines`.
fn start(storage: Storage, machines: usize, workers: usize) -> NetworkRig {
    let mut rig = NetworkRig::with_timeout_option(storage, 0, RANGE, 1).with_graph();
    (0..workers).for_each(|it| rig.launch_with(&format!("w{it}"), &format!("--machine m{}", it % machines)));
    rig.await_workers(workers);
    rig
}

#[track_caller]
fn finish_without(rig: &NetworkRig, mut job: Job, workers: usize, victims: &[&str]) {
    assert_given_up_early(rig, &job.finish(), workers, victims);
}

#[track_caller]
fn assert_given_up_early(rig: &NetworkRig, report: &JobStatus, workers: usize, absent: &[&str]) {
    assert_eq!((report.attempt, report.workers.len()), (Attempt(2), workers - absent.len()));
    assert!(absent.iter().all(|victim| !names(report).contains(victim)), "{report:?}");
    let log = &rig.logs()["c0"];
    assert!(log.contains(EARLY) && !log.contains("evicted"), "{log}");
    assert!(log.find(LATE).is_none_or(|late| log.find(EARLY) < Some(late)), "{log}");
}

#[test]
fn a_worker_that_nobody_hears_is_given_up_early_and_the_wait_counts_as_recovery() {
    side_by_side([Some(Target::Both), Some(Target::Executor), None], |frozen| {
        let rig = start(Folder, 1, 4);
        let mut job = rig.submit("job", CHECKSUM, [2, 4], OFTEN);
        job.advance_past_checkpoint(10);
        match frozen {
            Some(target) => assert!(rig.signal("w1", target, Signal::STOP)),
            None => rig.cut_off("w1"),
        }
        let report = job.finish();
        let first = job.statuses.statuses().into_iter().find(|status| status.attempt == Attempt(2)).unwrap();
        assert_eq!(BTreeSet::from_iter(names(&first)), ["w0", "w2", "w3"].into());
        // A worker whose executor alone was frozen ends that executor, and may then rejoin the job by a move.
        let has_rejoined = frozen == Some(Target::Executor) && report.moves > 0;
        assert_given_up_early(&rig, &report, 4, if has_rejoined { &[] } else { &["w1"] });
        assert!(report.seconds.recovery > 0.9 * LEAST.as_secs_f64(), "{report:?}");
    });
}

#[test]
fn a_worker_that_freezes_while_loading_or_writing_is_given_up_early() {
    side_by_side([true, false], |is_loading| {
        let rig = start(Bucket, 4, 4);
        rig.hold_writes("w1", "/staging-");
        let job = rig.submit("job", CHECKSUM, [2, 4], "");
        if is_loading {
            job.hold_while_loading();
        } else {
            rig.network().set_gate_open(true);
            rig.await_write("w1", "/staging-");
        }
        assert!(rig.signal("w1", Target::Both, Signal::STOP));
        finish_without(&rig, job, 4, &["w1"]);
    });
}

#[test]
fn a_frozen_machine_of_relays_is_given_up_early_in_one_attempt() {
    let rig = start(Folder, 3, 9);
    let job = rig.submit("job", CHECKSUM, [2, 9], &format!("{OFTEN} --exchange relayed"));
    assert_eq!(job.advance_past_checkpoint(10).exchange_rows, 3);
    let victims = ["w1", "w4", "w7"];
    victims.iter().for_each(|victim| assert!(rig.signal(victim, Target::Both, Signal::STOP)));
    finish_without(&rig, job, 9, &victims);
}

#[test]
fn a_worker_that_was_given_up_by_mistake_replaces_the_next_that_is_lost() {
    let mut rig = start(Folder, 1, 4);
    let mut job = rig.submit("job", CHECKSUM, [2, 4], OFTEN);
    let before = job.advance_past_checkpoint(10);
    assert!(rig.signal("w1", Target::Both, Signal::STOP));
    job.until(|status| status.attempt > before.attempt);
    assert!(rig.signal("w1", Target::Both, Signal::CONT));
    rig.await_workers(4);
    rig.kill("w2", Target::Both);
    let report = job.finish();
    assert!(names(&report).contains(&"w1") && report.workers.len() == 3, "{report:?}");
}

#[test]
fn a_worker_that_is_frozen_beside_an_executor_that_runs_is_not_given_up_early() {
    let rig = start(Folder, 1, 4);
    let mut job = rig.submit("job", CHECKSUM, [2, 4], OFTEN);
    job.advance_past_checkpoint(10);
    assert!(rig.signal("w1", Target::Parent, Signal::STOP));
    thread::sleep(2 * LEAST);
    assert!(rig.signal("w1", Target::Parent, Signal::CONT));
    assert_eq!(job.finish().attempt, Attempt(1));
}
