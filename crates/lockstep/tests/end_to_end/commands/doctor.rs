//! `lockstep doctor`, on clusters that are sound and on ones that are not.

use std::time::{Duration, Instant};

use lockstep_protocol::{Exchange, JobState, MachineFault, Measurements, Problem};
use lockstep_testkit::{Direction, Proxy, S3Server};
use serde::Deserialize;

use crate::support::network_rig::{CHECKSUM, NetworkRig, Target};
use crate::support::{
    Cluster, ENDLESS, Process, Signal, Site, Storage, eventually, graphs, private_address, side_by_side,
    signal,
};

const BRIEF: &str = "doctor --json --rounds 3 --exchange-bytes 100kB";
/// Runs until something goes wrong.
const UNENDING: &str = "doctor --json --rounds 1000000000";

#[derive(Debug, Deserialize)]
struct Report {
    healthy: bool,
    problems: Vec<Problem>,
    store: Option<serde_json::Value>,
    cluster: Option<Measurements>,
    machines: Vec<MachineFault>,
    retransmitted_share: Option<f64>,
    unfinished: Vec<String>,
}

#[track_caller]
fn healthy(doctor: Process) -> Measurements {
    let report: Report = doctor.finish().json();
    assert!(report.healthy && report.problems.is_empty() && report.store.is_some(), "{report:?}");
    assert!(report.unfinished.is_empty(), "{report:?}");
    report.cluster.unwrap()
}

/// Wants exactly these problems, each with its workers and a phrase of its text.
#[track_caller]
fn ailing(doctor: Process, expected: &[(&[&str], &str)]) -> Report {
    let report: Report = serde_json::from_str(&doctor.finish().exited_with(1, &["problem"]).stdout).unwrap();
    assert!(!report.healthy && report.problems.len() == expected.len(), "{report:?}");
    for (problem, (workers, phrase)) in report.problems.iter().zip(expected) {
        assert!(problem.workers == *workers && problem.text.contains(phrase), "{report:?}");
        assert!(workers.iter().all(|name| problem.text.contains(name)), "{report:?}");
    }
    report
}

fn start(storage: Storage, workers: usize) -> NetworkRig {
    let rig = NetworkRig::start(storage, workers);
    rig.network().set_gate_open(true);
    rig
}

fn await_measuring(rig: &NetworkRig) {
    rig.place.await_cluster(|status| {
        status
            .jobs
            .iter()
            .filter_map(|job| job.checkup.as_ref())
            .any(|checkup| checkup.measurements.is_some())
    });
}

/// But for the history of an ordinary job that ran beside the checkup.
fn await_nothing_left(site: &Site, store: &str, ordinary_job: Option<&str>) {
    let history = ordinary_job.map(|job| format!("history/{job}/"));
    let kept_folders =
        Vec::from_iter(["log/", "log-copy/", "coordinators/"].into_iter().chain(history.as_deref()));
    eventually(|| {
        let mut objects = site.store(store).list("").unwrap();
        objects.retain(|object| {
            !["secret", "identity"].contains(&object.path.as_str())
                && !kept_folders.iter().any(|kept| object.path.starts_with(kept))
        });
        objects.is_empty().then_some(()).ok_or(format!("{objects:?}"))
    });
}

#[test]
fn a_sound_cluster_is_timed_and_nothing_is_left_in_its_store() {
    side_by_side([(Storage::Folder, "relayed"), (Storage::Bucket, "direct")], |(storage, exchange)| {
        let rig = start(storage, 5);
        let found = healthy(rig.place.spawn(&format!("{BRIEF} 3MB --exchange {exchange}")));
        // Five stand in two rows. Of the 20 ordered pairs, 7 are two hops apart.
        let (way, most_links, hops) =
            if exchange == "direct" { (Exchange::Direct, 4, 1.0) } else { (Exchange::Relayed, 3, 1.35) };
        assert_eq!((found.workers, found.exchange, found.most_links), (5, way, most_links));
        assert_eq!(found.exchanges.iter().map(|it| it.bytes).collect::<Vec<_>>(), [100_000, 3_000_000]);
        for exchange in &found.exchanges {
            assert!(
                (hops..hops + 0.01).contains(&(exchange.sent_bytes as f64 / exchange.bytes as f64)),
                "{found:?}"
            );
        }
        for times in found.exchanges.iter().map(|it| it.times).chain(found.barrier) {
            assert!(
                times.count == 3 && times.mean_seconds > 0.0 && times.mean_seconds <= times.worst_seconds
            );
        }
        let store = found.store.unwrap();
        assert!(store.small_reads.is_some() && store.writing.bytes > 0 && store.reading.bytes > 0);
        await_nothing_left(&rig.place.site, &rig.place.url("store"), None);
    });
}

#[test]
fn the_times_and_rates_are_those_of_the_network_and_the_permits() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--store-bandwidth 1MB");
    let fronts = ["w0", "w1"].map(|name| {
        let address = private_address();
        let front = Proxy::to(address);
        front.throttle(2_000_000);
        cluster.add_worker(name, &format!("--threads 1 --listen {address} --advertise {}", front.address()));
        front
    });
    cluster.await_workers(2);
    let found = healthy(cluster.spawn("doctor --json --rounds 2 --exchange-bytes 1MB"));
    assert!(found.exchanges[0].times.mean_seconds > 0.4, "{found:?}");
    let carried: u64 = fronts.iter().map(|front| front.bytes_carried(Direction::ToTarget)).sum();
    assert!(carried > 3_000_000, "a warm-up and two rounds came to {carried} bytes");
    let store = found.store.unwrap();
    assert!(store.writing.bytes_per_second.max(store.reading.bytes_per_second) <= 1_000_000, "{store:?}");
}

#[test]
fn a_link_that_cannot_be_made_is_named_by_both_its_ends() {
    side_by_side([("w1", "w3"), ("w3", "w1")], |(from, to)| {
        let rig = start(Storage::Folder, 4);
        rig.network().block(from, to);
        let report = ailing(rig.place.spawn(BRIEF), &[(&["w1", "w3"], "firewall")]);
        assert_eq!(report.cluster, None);
        await_nothing_left(&rig.place.site, "store", None);
        rig.network().unblock(from, to);
        assert_eq!(healthy(rig.place.spawn(BRIEF)).workers, 4);
    });
}

#[test]
fn a_worker_that_advertises_the_wrong_address_is_named_alone() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 2s");
    let wrong = private_address().to_string();
    for name in ["w0", "w1", "w2", "w3", "w4"] {
        cluster.add_worker(name, &if name == "w2" { format!("--advertise {wrong}") } else { String::new() });
    }
    cluster.await_workers(5);
    ailing(cluster.spawn(BRIEF), &[(&["w2"], &wrong)]);
}

#[test]
fn a_link_that_only_trickles_is_named() {
    let rig = NetworkRig::start(Storage::Folder, 2);
    rig.network().set_gate_open(false);
    ailing(rig.place.spawn(BRIEF), &[(&["w0", "w1"], "too slow")]);
}

#[test]
fn a_machine_is_named_with_the_direction_in_which_it_is_slow_unless_all_are_alike() {
    const BYTES_PER_SECOND: usize = 500_000;
    side_by_side(["in", "out", "all", "none"], |slow| {
        let mut rig = NetworkRig::with_timeout(Storage::Folder, 0, Duration::from_secs(10));
        let workers = [("w0", "a"), ("w1", "b"), ("w2", "c"), ("w3", "c"), ("w4", "d"), ("w5", "e")];
        for (worker, machine) in workers {
            rig.launch_with(worker, &format!("--machine {machine}"));
            for (peer, other) in workers.into_iter().filter(|&(_, other)| other != machine) {
                if matches!((slow, machine, other), ("in", _, "c") | ("out", "c", _) | ("all", ..)) {
                    rig.network().throttle(worker, peer, BYTES_PER_SECOND);
                }
            }
        }
        rig.await_workers(workers.len());
        rig.network().set_gate_open(true);
        let doctor = rig.place.spawn("doctor --json --rounds 3 --exchange-bytes 2MB --exchange direct");
        if matches!(slow, "all" | "none") {
            let report: Report = doctor.finish().json();
            return assert!(report.machines.is_empty() && report.retransmitted_share.is_some(), "{report:?}");
        }
        let report = ailing(doctor, &[(&["w2", "w3"], "machine c (w2, w3) is slow")]);
        let [MachineFault { slow_in, slow_out, .. }] = report.machines[..] else { panic!("{report:?}") };
        assert_eq!((slow_in.is_some(), slow_out.is_some()), (slow == "in", slow == "out"), "{report:?}");
        // Eight throttled connections lead to or from the machine.
        let rate = slow_in.or(slow_out).unwrap();
        assert!(rate.measured < rate.typical.min(1.5 * 8.0 * BYTES_PER_SECOND as f64), "{report:?}");
        assert!(report.unfinished.is_empty(), "{report:?}");
    });
}

#[test]
fn a_worker_that_cannot_reach_the_store_is_named_and_the_rest_is_still_timed() {
    let rig = start(Storage::Bucket, 3);
    rig.store_proxy("w1").black_hole(Direction::Both);
    let found = ailing(rig.place.spawn(BRIEF), &[(&["w1"], "cannot use the store")]).cluster.unwrap();
    assert!(found.exchanges.len() == 1 && found.store.is_some(), "{found:?}");
}

#[test]
fn a_broken_link_does_not_hide_a_worker_that_cannot_write_to_the_store() {
    let rig = start(Storage::Bucket, 4);
    rig.hold_writes("w0", "/jobs/");
    rig.network().block("w2", "w3");
    ailing(rig.place.spawn(BRIEF), &[(&["w2", "w3"], "broken"), (&["w0"], "cannot use the store")]);
}

#[test]
fn a_fault_that_a_job_would_get_round_is_named_even_with_a_spare_at_hand() {
    side_by_side(["reset", "silence", "kill", "kill executor", "freeze"], |fault| {
        let mut rig = start(Storage::Folder, 5);
        let doctor = rig.place.spawn(&format!("{UNENDING} --workers 4 --exchange relayed"));
        await_measuring(&rig);
        match fault {
            "reset" => assert_eq!(rig.network().disconnect("w0", "w1"), 1),
            "silence" => rig.network().block("w0", "w1"),
            "kill" => rig.kill("w1", Target::Both),
            "kill executor" => rig.kill("w1", Target::Executor),
            _ => assert!(rig.signal("w1", Target::Both, Signal::STOP)),
        }
        let is_of_link = matches!(fault, "reset" | "silence");
        ailing(doctor, &[if is_of_link { (&["w0", "w1"], "broken") } else { (&["w1"], "dropped out") }]);
    });
}

#[test]
fn a_checkup_outlives_its_coordinator() {
    let mut rig = start(Storage::Bucket, 3);
    rig.add_standby();
    rig.hold_writes("w2", "/trials/");
    let doctor = rig.place.spawn(BRIEF);
    rig.await_write("w2", "/trials/");
    rig.kill("c0", Target::Parent);
    rig.store_proxy("w2").heal();
    assert_eq!(healthy(doctor).workers, 3);
}

/// Returns the proxies in front of two workers.
fn start_pair(cluster: &mut Cluster) -> [Proxy; 2] {
    cluster.add_coordinator("--failure-timeout 60s");
    let fronts = ["w0", "w1"].map(|name| {
        let address = private_address();
        let front = Proxy::to(address);
        cluster.add_worker(name, &format!("--threads 1 --listen {address} --advertise {}", front.address()));
        front
    });
    cluster.await_workers(2);
    fronts
}

/// Returns a doctor that is past the first timed rounds of an exchange and has half of its time left, on a link that is
/// too slow for it to finish. Where a busy host lets none get that far in time, the next has twice as long.
fn start_slow_exchange(cluster: &Cluster, fronts: &[Proxy; 2]) -> Process {
    for seconds in [10, 20, 40, 80] {
        fronts.iter().for_each(|front| front.throttle(40_000_000 / seconds));
        let line = format!("doctor --json --rounds 200 --exchange-bytes 1MiB 2MiB --time-limit {seconds}s");
        let (began, mut doctor) = (Instant::now(), cluster.spawn(&line));
        let is_in_time = || began.elapsed() < Duration::from_secs(seconds / 2);
        while is_in_time() {
            assert!(!(doctor.has_exited() && is_in_time()), "the doctor has ended long before its limit");
            if doctor.log().contains("timing an exchange of 1.00 MiB (step 3 of 5, round ") {
                return doctor;
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        if !doctor.has_exited() {
            signal(doctor.pid(), Signal::INT);
        }
        doctor.finish();
        await_no_job(&cluster.site);
    }
    panic!("no doctor has come to the exchange");
}

fn await_no_job(site: &Site) {
    site.await_cluster("store", |status| {
        let is_idle = status.workers.iter().all(|worker| worker.job.is_none());
        (is_idle && status.jobs.iter().all(|job| job.state.has_ended())).then_some(())
    });
}

#[test]
fn at_its_time_limit_the_doctor_reports_the_finished_rounds_and_leaves_no_job_whatever_hangs() {
    side_by_side(["nothing", "worker", "coordinator", "doctor"], |hanging| {
        let site = Site::new();
        let mut cluster = Cluster::new(&site, "store");
        let fronts = start_pair(&mut cluster);
        let doctor = start_slow_exchange(&cluster, &fronts);
        let (frozen, phrase) = match hanging {
            "nothing" => (None, "ran out while timing an exchange of 1.00 MiB (step 3 of 5, round "),
            "worker" => (Some(&cluster.workers["w1"]), "waiting for w1;"),
            "coordinator" => (Some(&cluster.coordinators[0]), "no answer from the coordinator"),
            _ => {
                signal(doctor.pid(), Signal::STOP);
                return await_no_job(&site);
            }
        };
        frozen.inspect(|process| process.signal_group(Signal::STOP));
        let report = ailing(doctor, &[(&[], phrase)]);
        assert_eq!(
            report.unfinished,
            ["timing an exchange of 1.00 MiB", "timing an exchange of 2.00 MiB", "timing the store"]
        );
        let found = report.cluster.unwrap();
        assert_eq!((found.barrier.unwrap().count, found.exchanges.len()), (200, 1));
        assert!((1..200).contains(&found.exchanges[0].times.count), "{found:?}");
        if hanging == "coordinator" {
            // The members stop by themselves, long before they have sent the 200 MiB that were asked for.
            let carried = || fronts.iter().map(|front| front.bytes_carried(Direction::ToTarget)).sum::<u64>();
            eventually(|| {
                let before = carried();
                std::thread::sleep(Duration::from_secs(1));
                (carried() < before + 10_000).then_some(()).ok_or("the members are still sending".to_owned())
            });
            assert!(carried() < 100 << 20);
        }
        frozen.inspect(|process| process.signal_group(Signal::CONT));
        await_no_job(&site);
    });
}

#[test]
fn a_checkup_that_is_still_queued_at_its_time_limit_ends_even_without_its_doctor() {
    let rig = start(Storage::Folder, 1);
    let _busy = rig.place.spawn(&format!("{UNENDING} --time-limit 1h"));
    await_measuring(&rig);
    let [doctor, killed] = [(); 2].map(|()| rig.place.spawn(&format!("{BRIEF} --time-limit 5s")));
    rig.place.await_cluster(|status| status.jobs.len() == 3);
    signal(killed.pid(), Signal::KILL);
    let report = ailing(doctor, &[(&[], "time limit of 5s ran out while waiting in the queue")]);
    assert_eq!((report.cluster, report.unfinished.len()), (None, 4));
    rig.place.await_cluster(|status| status.jobs.iter().filter(|job| job.state.has_ended()).count() == 2);
}

#[test]
fn a_checkup_borrows_the_workers_of_a_paused_job_which_keep_what_they_hold() {
    let mut rig = NetworkRig::start(Storage::Folder, 3).with_graph();
    let mut job = rig.submit("job", CHECKSUM, [3, 3], "--checkpoint-every 2");
    job.advance_until(|status| status.peer_checkpoint_superstep >= Some(6));
    let executors = ["w0", "w1"].map(|name| rig.executor(name));
    rig.kill("w2", Target::Both);
    rig.network().set_gate_open(true);
    job.until(|status| status.state == JobState::Paused);
    assert_eq!(healthy(rig.place.spawn(BRIEF)).workers, 2);
    eventually(|| {
        (["w0", "w1"].map(|name| rig.executor(name)) == executors).then_some(()).ok_or("others".into())
    });
    rig.launch("w2");
    assert_eq!(job.finish().attempt.0, 2);
}

#[test]
fn a_checkup_takes_idle_workers_or_queues_and_is_cancelled_with_the_doctor() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    let cluster = Cluster::start(&site, 3);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2"));
    cluster.await_status(&job, |status| status.superstep > 0);
    let page = cluster.lockstep("doctor --workers 1").succeeded().stdout;
    assert!(
        ["atomic", "barrier", "exchange of 4.00 MiB", "All is well"].iter().all(|it| page.contains(it)),
        "{page}"
    );

    let doctor = cluster.spawn(UNENDING);
    let await_checkup =
        |state| site.await_cluster("store", |status| (status.jobs.get(2)?.state == state).then_some(()));
    await_checkup(JobState::Queued);
    assert_eq!(cluster.status(&job).attempt.0, 1);
    cluster.lockstep(&format!("cancel {job}")).succeeded();
    await_checkup(JobState::Running);
    signal(doctor.pid(), Signal::INT);
    ailing(doctor, &[(&[], "interrupted")]);
    await_checkup(JobState::Cancelled);
    await_nothing_left(&site, "store", Some(&job));
}

#[test]
fn without_a_whole_cluster_the_store_is_checked_and_what_is_missing_is_said() {
    side_by_side(
        [(0, 0, "no coordinator"), (1, 0, "no workers"), (1, 1, "needs 2 workers")],
        |(leaders, workers, phrase)| {
            let site = Site::new();
            let mut cluster = Cluster::new(&site, "store");
            if leaders > 0 {
                cluster = cluster.with_processes(workers, "");
            }
            assert!(ailing(cluster.spawn(&format!("{BRIEF} --workers 2")), &[(&[], phrase)]).store.is_some());
            await_nothing_left(&site, "store", None);
        },
    );
}

#[test]
fn a_worker_that_is_lost_while_the_checkup_is_queued_is_missed() {
    side_by_side(
        [("", &["w1"][..], "left before"), ("--workers 3", &[], "only 2 of 3")],
        |(how, named, phrase)| {
            let mut rig = start(Storage::Folder, 3);
            let busy = rig.place.spawn(&format!("{UNENDING} --workers 1"));
            await_measuring(&rig);
            let doctor = rig.place.spawn(&format!("{BRIEF} {how}"));
            rig.place.await_cluster(|status| status.jobs.len() == 2);
            rig.kill("w1", Target::Both);
            rig.await_workers(2);
            signal(busy.pid(), Signal::INT);
            assert_eq!(ailing(doctor, &[(named, phrase)]).cluster.unwrap().workers, 2);
        },
    );
}

#[test]
fn a_store_whose_create_is_not_atomic_is_refused() {
    let (server, proxy) = (S3Server::shared(), Proxy::to(S3Server::shared().address()));
    proxy.strip_if_none_match();
    let site = Site::with_env(server.env_through(proxy.address()));
    let doctor = site.spawn(&format!("{BRIEF} --store {}", server.new_bucket_url()));
    assert!(ailing(doctor, &[(&[], "not atomic")]).store.is_none());
}
