//! Workers that share a machine combine their messages before these cross the network.

use std::thread;
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, JobState, JobStatus};

use crate::support::{Cluster, Signal, Site, eventually, graphs};

/// Starts so many workers on each of the machines `a`, `b` and so on. They are named `a0`, `a1` and so on.
fn start(site: &Site, store: &str, sizes: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(site, store);
    cluster.add_coordinator("");
    for (machine, &size) in ('a'..).zip(sizes) {
        let options = format!("--machine {machine} --threads {}", if machine == 'c' { 2 } else { 1 });
        (0..size).for_each(|number| cluster.add_worker(&format!("{machine}{number}"), &options));
    }
    cluster.await_workers(sizes.iter().sum());
    cluster
}

fn machines_by_rank(status: &JobStatus) -> Vec<&str> {
    status.workers.iter().map(|member| &*member.machine).collect()
}

/// Kills the workers with these `names` once the job has a checkpoint. They run only in short spells between looks,
/// so that the job cannot end unseen.
fn kill_after_a_checkpoint(cluster: &mut Cluster, job: &str, names: &[&str]) {
    let victims = Vec::from_iter(names.iter().map(|name| cluster.workers.remove(*name).unwrap()));
    eventually(|| {
        victims.iter().for_each(|victim| victim.signal_group(Signal::CONT));
        thread::sleep(Duration::from_millis(20));
        victims.iter().for_each(|victim| victim.signal_group(Signal::STOP));
        (cluster.status(job).checkpoint_superstep > Some(0)).then_some(()).ok_or("no checkpoint".into())
    });
}

#[test]
fn uneven_machines_give_the_answers_of_one() {
    let (site, graph) = (Site::new(), graphs::random(5_000, 40_000).and(graphs::star(4_000)));
    site.write("edges.tsv", graph.tsv());
    let cluster = start(&site, "store", &[4, 1, 3]);
    for program in graphs::programs(graph.source()) {
        for how in ["", "--strict", "--no-combiner"] {
            let report =
                cluster.check(&format!("{program} --input edges.tsv"), &format!("--workers 8 {how}"));
            assert_eq!((report.exchange, report.exchange_rows), (Some(Exchange::Relayed), 3));
            assert_eq!(machines_by_rank(&report).chunk_by(|a, b| a == b).count(), 3);
        }
    }
}

#[test]
fn four_workers_on_each_machine_send_as_little_between_machines_as_one() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(40_000, 800_000).tsv());
    let question = "pagerank --iterations 5 --input edges.tsv";
    // Compressed values would not be comparable, since those that pass a relay are rounded to one more bit.
    let alone =
        start(&site, "first", &[1, 1, 1]).check_into("alone", question, "--workers 3 --compress never");
    assert_eq!(
        (alone.exchange, alone.network_bytes_between_machines),
        (Some(Exchange::Direct), alone.network_bytes)
    );

    let cluster = start(&site, "second", &[4, 4, 4]);
    let ratio =
        |report: &JobStatus| report.network_bytes_between_machines as f64 / alone.network_bytes as f64;
    let combined = cluster.check(question, "--workers 12 --compress never");
    assert!((0.95..1.05).contains(&ratio(&combined)), "{combined:?} against {alone:?}");
    let of_members = combined.workers.iter().map(|member| member.network_bytes_between_machines);
    assert_eq!(of_members.sum::<u64>(), combined.network_bytes_between_machines);
    let direct = cluster.check(question, "--workers 12 --exchange direct --compress never");
    assert!(ratio(&direct) > 2.5, "{direct:?} against {alone:?}");
}

#[test]
fn a_job_outlives_a_worker_and_a_whole_machine() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    for (name, victims, rows) in [("worker", &["b1"][..], 3), ("machine", &["b0", "b1", "b2"], 2)] {
        let mut cluster = start(&site, &format!("store-{name}"), &[3, 3, 2]);
        let question = format!("checksum --iterations 1000 --input edges.tsv --output {name}");
        let job = cluster.submit(&format!("{question} --workers 8 --checkpoint-every 5"));
        kill_after_a_checkpoint(&mut cluster, &job, victims);
        let report = cluster.await_done(&job);
        assert_eq!((report.workers.len(), report.exchange_rows), (8 - victims.len(), rows));
        site.lockstep(&format!("verify {question}")).succeeded();
    }
}

#[test]
fn a_spare_on_the_same_machine_takes_over_and_pagerank_keeps_its_bits() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    let mut cluster = start(&site, "store", &[3, 3, 3]);
    // A busy host can slow the workers that have two threads. Partitions would then move, and change the bits and the parts.
    let question =
        "pagerank --iterations 1000 --input edges.tsv --workers 6 --output-format tsv --repeatable";
    cluster.await_done(&cluster.submit(&format!("{question} --output calm")));
    let job = cluster.submit(&format!("{question} --output troubled --checkpoint-every 5"));
    let before = cluster.await_status(&job, |status| status.workers.len() == 6);
    kill_after_a_checkpoint(&mut cluster, &job, &[&before.workers[3].name]);
    let after = cluster.await_done(&job);
    assert_eq!((after.attempt, machines_by_rank(&after)), (Attempt(2), machines_by_rank(&before)));
    let parts = |folder: &str| {
        Vec::from_iter(
            site.names_in(folder).iter().map(|name| std::fs::read(site.path(folder).join(name)).unwrap()),
        )
    };
    assert!(parts("calm") == parts("troubled"));
}

#[test]
fn a_worker_that_runs_only_in_short_spells_is_not_taken_for_a_slow_link() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    let cluster = start(&site, "store", &[2, 2, 2]);
    // The job needs all its workers, so a false verdict stays in its status.
    let question = "checksum --iterations 1000000 --input edges.tsv --output out";
    let job = cluster.submit(&format!("{question} --workers 6 --min-workers 6"));
    cluster.await_status(&job, |status| status.superstep >= 10);
    let victim = &cluster.workers["b1"];
    for _ in 0..12 {
        victim.signal_group(Signal::STOP);
        thread::sleep(Duration::from_millis(450));
        victim.signal_group(Signal::CONT);
        let reason = cluster.status(&job).reason.unwrap_or_default();
        assert!(!reason.contains("network link"), "{reason}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_machine_that_is_slow_while_it_reads_gets_its_share_before_the_build_and_a_later_loss_changes_no_answer()
{
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 10s");
    ["a", "b", "c", "d"]
        .iter()
        .for_each(|name| cluster.add_worker(name, &format!("--machine {name} --threads 1")));
    cluster.await_workers(4);
    let question = "checksum --iterations 2 --input generated:web?scale=19 --output out";
    let (job, status) = cluster.workers["b"].slowed_down([40, 2].map(Duration::from_millis), || {
        let job = cluster.submit(&format!("{question} --min-workers 2"));
        let status = cluster.await_status(&job, |it| it.moves > 0 || it.state == JobState::Running);
        (job, status)
    });
    assert_eq!((status.moves, status.attempt, status.superstep), (1, Attempt(1), 0), "{status:?}");
    drop(cluster.workers.remove("c"));
    let report = cluster.await_done(&job);
    let share: u64 = report.workers.iter().filter(|it| it.name == "b").map(|it| it.edges).sum();
    assert!(share < report.edges / 6, "{report:?}");
    let verified: serde_json::Value = site.lockstep(&format!("verify {question}")).json();
    assert!(report.attempt > Attempt(1) && verified["edges"] == report.edges, "{report:?}");
}
