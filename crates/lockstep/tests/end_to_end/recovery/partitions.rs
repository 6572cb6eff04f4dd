//! Networks that part, whole or in one direction, and machines that are merely busy.

use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::{Attempt, JobState};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, CHECKSUM_UNCOMBINED, NetworkRig, OFTEN, PAGERANK, SSSP};
use crate::support::{Cluster, ENDLESS, Site, StatusRecorder, graphs, side_by_side};

#[test]
fn a_worker_that_is_cut_off_for_good_is_left_behind() {
    side_by_side([(Folder, CHECKSUM), (Bucket, PAGERANK)], |(storage, program)| {
        let rig = NetworkRig::start(storage, 3);
        let mut job = rig.submit("job", program, [2, 3], OFTEN);
        job.advance_past_checkpoint(10);
        rig.cut_off("w1");
        let report = job.finish();
        assert!(report.workers.len() == 2 && report.workers.iter().all(|it| it.name != "w1"), "{report:?}");
    });
}

#[test]
fn a_partial_partition_that_never_heals_costs_one_worker() {
    let cases: [(_, _, &[[&str; 2]]); 6] = [
        (Folder, CHECKSUM, &[["w0", "w1"], ["w1", "w0"]]),
        (Bucket, CHECKSUM_UNCOMBINED, &[["w2", "w1"]]),
        (Folder, PAGERANK, &[["w0", "w3"], ["w1", "w3"], ["w2", "w3"]]),
        (Folder, SSSP, &[["w1", "w0"], ["w1", "w2"], ["w1", "w3"]]),
        (Bucket, CHECKSUM, &[["w2", "c0"]]),
        (Folder, CHECKSUM, &[["c0", "w0"]]),
    ];
    side_by_side(cases, |(storage, program, routes)| {
        let rig = NetworkRig::start(storage, 4);
        let mut job = rig.submit("job", program, [2, 4], OFTEN);
        let before = job.advance_past_checkpoint(10);
        routes.iter().for_each(|[from, to]| rig.network().block(from, to));
        // A broken link shows only when the job needs it, and then it holds the job itself.
        rig.network().set_gate_open(!routes.as_flattened().contains(&"c0"));
        job.until(|status| status.attempt > before.attempt);
        assert_eq!(job.finish().workers.len(), 3);
    });
}

/// Cuts the `near` workers of seven off from the `far` ones for good. Worker `n` is on machine `n % machines`.
/// That may cost only the `near` ones.
fn finish_through_a_cut(machines: usize, near: &[&str], far: &[&str]) {
    let mut rig = NetworkRig::with_timeout(Folder, 0, Duration::from_secs(5)).with_graph();
    (0..7).for_each(|n| rig.launch_with(&format!("w{n}"), &format!("--machine m{}", n % machines)));
    rig.await_workers(7);
    let mut job = rig.submit("job", CHECKSUM, [2, 7], &format!("{OFTEN} --exchange direct"));
    job.advance_past_checkpoint(10);
    for (a, b) in near.iter().flat_map(|a| far.iter().map(move |b| (a, b))) {
        rig.network().block(a, b);
        rig.network().block(b, a);
    }
    let report = job.finish();
    let has_lost_others =
        report.workers.len() + near.len() != 7 || report.workers.iter().any(|it| near.contains(&&*it.name));
    assert!(!has_lost_others, "{report:?}");
}

#[test]
fn a_lasting_partition_costs_only_its_smaller_side() {
    finish_through_a_cut(7, &["w0", "w5"], &["w1", "w2", "w3", "w4", "w6"]);
}

#[test]
fn a_worker_that_cannot_reach_a_smaller_machine_goes_alone() {
    finish_through_a_cut(3, &["w0"], &["w1", "w4"]);
}

#[test]
fn workers_that_could_never_reach_each_other_do_not_hang_the_load() {
    let rig = NetworkRig::start(Folder, 3);
    rig.network().block("w0", "w2");
    assert_eq!(rig.submit("job", CHECKSUM, [2, 3], "").finish().workers.len(), 2);
}

#[test]
fn a_partition_that_leaves_too_few_pauses_the_job_until_it_heals() {
    let rig = NetworkRig::start(Folder, 2);
    let mut job = rig.submit("job", PAGERANK, [2, 2], OFTEN);
    job.advance_past_checkpoint(10);
    rig.network().block("w0", "w1");
    rig.network().set_gate_open(true);
    let paused = job.until(|status| status.state == JobState::Paused);
    assert!(paused.reason.as_ref().unwrap().contains("cannot reach"), "{paused:?}");
    rig.network().unblock("w0", "w1");
    job.finish_with_the_same_bits();
}

#[test]
fn a_lasting_partition_of_most_machines_pauses_the_job_until_it_heals_and_costs_no_worker() {
    let mut rig = NetworkRig::start(Folder, 0);
    let names = Vec::from_iter((0..6).map(|n| format!("w{n}")));
    names.iter().for_each(|name| rig.launch_with(name, &format!("--machine of-{name}")));
    rig.await_workers(6);
    let mut job = rig.submit("job", CHECKSUM, [3, 6], OFTEN);
    job.advance_past_checkpoint(10);
    let pairs = names.iter().flat_map(|a| names.iter().map(move |b| (a, b)));
    let cut = Vec::from_iter(pairs.filter(|(a, b)| a != b && a.min(b).as_str() < "w4"));
    cut.iter().for_each(|(from, to)| rig.network().block(from, to));
    rig.network().set_gate_open(true);
    let paused = job.until(|status| status.state == JobState::Paused);
    assert!(paused.reason.as_ref().unwrap().contains("4 of 6 workers cannot reach"), "{paused:?}");
    cut.iter().for_each(|(from, to)| rig.network().unblock(from, to));
    assert_eq!(job.finish().workers.len(), 6);
}

#[test]
fn a_connection_that_breaks_once_costs_neither_a_rollback_nor_a_worker() {
    let rig = NetworkRig::start(Folder, 3);
    let mut job = rig.submit("job", CHECKSUM_UNCOMBINED, [2, 3], OFTEN);
    job.advance_past_checkpoint(10);
    assert!(rig.network().disconnect("w0", "w1") > 0);
    let report = job.finish();
    assert_eq!((report.attempt, report.workers.len()), (Attempt(1), 3));
}

#[test]
fn nobody_is_evicted_from_a_saturated_core() {
    const SPINNERS: usize = 24;
    /// Well over the default failure timeout.
    const SATURATION: Duration = Duration::from_secs(8);
    // Processes and threads inherit the core, so the rest of the machine stays free for other tests.
    side_by_side(["one core"], |_| {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let site = Site::new();
        site.write("edges.tsv", graphs::random(20_000, 200_000).tsv());
        let cluster = Cluster::new(&site, "store").with_processes(4, "--threads 4");
        let job = cluster.submit(&format!("{ENDLESS} --no-combiner --input edges.tsv --output out"));
        let statuses = StatusRecorder::start(&cluster, &job);
        statuses.until(|status| status.state == JobState::Running);

        let end = Instant::now() + SATURATION;
        // `side_by_side` would run only one at a time on this core.
        thread::scope(|scope| (0..SPINNERS).for_each(|_| _ = scope.spawn(|| while Instant::now() < end {})));
        let status = cluster.status(&job);
        assert_eq!((status.state, status.attempt, status.workers.len()), (JobState::Running, Attempt(1), 4));
    });
}
