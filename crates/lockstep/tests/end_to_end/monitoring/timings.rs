//! What a report says of where a job's time went.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{MemberStatus, Phases};
use rustix::process::{Signal, kill_process};

use crate::support::{Cluster, ENDLESS, Site, graphs};

#[test]
fn the_report_times_each_phase_and_counts_each_superstep_once() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    let report = Cluster::start(&site, 3)
        .check("checksum --iterations 2000 --input edges.tsv", "--checkpoint-every 5");
    let phases = serde_json::to_value(report.phases).unwrap();
    for (phase, seconds) in phases.as_object().unwrap() {
        assert_eq!(seconds.as_f64() > Some(0.0), phase != "regions", "{phase} of {phases}");
    }
    assert!(report.phases.publish <= report.seconds.write, "{report:?}");
    // Each member counts from its own last link, so the border between loading and supersteps is blurred.
    // The supersteps are many, lest loading leave room here for time that is counted twice.
    let Phases { read_saved, read, survey, shuffle, build, plan, restore, supersteps, .. } = report.phases;
    let since_linked = read_saved + read + survey + shuffle + build + plan + restore + supersteps;
    for member in &report.workers {
        assert_eq!((member.links, member.supersteps), (2, report.superstep + 1));
        assert!(member.superstep_seconds > 0.0 && member.superstep_seconds <= since_linked, "{report:?}");
    }
}

#[test]
fn neither_being_kept_from_the_core_nor_waiting_for_a_peer_counts_as_computing() {
    const STOP: Duration = Duration::from_secs(1);
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    let cluster = Cluster::start(&site, 2);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --checkpoint-every 0"));
    cluster.await_status(&job, |status| {
        status.superstep > 0 && status.workers.iter().all(|member| member.computing_seconds > 0.0)
    });
    let executor = site.processes_running("execute")[0].pid;
    kill_process(executor, Signal::STOP).unwrap();
    thread::sleep(STOP);
    let before = cluster.status(&job);
    kill_process(executor, Signal::CONT).unwrap();

    let grown = |figure: fn(&MemberStatus) -> f64, members: &[MemberStatus]| -> Vec<f64> {
        members.iter().zip(&before.workers).map(|(now, then)| figure(now) - figure(then)).collect()
    };
    let after = cluster.await_status(&job, |status| {
        grown(|it| it.superstep_seconds, &status.workers).iter().all(|&it| it >= STOP.as_secs_f64())
    });
    let (all, computing) =
        (grown(|it| it.superstep_seconds, &after.workers), grown(|it| it.computing_seconds, &after.workers));
    for (all, computing) in all.iter().zip(computing) {
        assert!(all - computing > 0.9 * STOP.as_secs_f64(), "{before:?}\n{after:?}");
    }
}
