//! Hubs, awkward ids and slow workers cost neither balance nor memory.

use std::io::Write;
use std::time::Duration;

use lockstep_protocol::{JobState, JobStatus, MemberStatus};

use crate::support::{Cluster, ENDLESS, Site, graphs};

fn busiest_over_mean(report: &JobStatus, figure: fn(&MemberStatus) -> u64) -> f64 {
    let figures = || report.workers.iter().map(figure);
    (figures().max().unwrap() * report.workers.len() as u64) as f64 / figures().sum::<u64>() as f64
}

#[test]
fn hubs_and_awkward_ids_leave_the_workers_even() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 7);
    let renamings: [fn(u64) -> u64; 3] = [|id| id, |id| id * 7 * 16, |id| ((id % 3) << 60) | id];
    for (number, renaming) in renamings.into_iter().enumerate() {
        let hubs = graphs::star(40_000).and(graphs::star(40_000).reversed());
        site.write(
            &format!("{number}.tsv"),
            graphs::random(40_000, 120_000).and(hubs).renamed(renaming).tsv(),
        );
        let report = cluster.check(&format!("pagerank --iterations 3 --input {number}.tsv"), "");
        assert!(busiest_over_mean(&report, |worker| worker.edges) < 1.2, "{report:?}");
        assert!(busiest_over_mean(&report, |worker| worker.network_bytes) < 1.5, "{report:?}");
    }
}

#[test]
fn hubs_whose_neighbours_are_new_ids_leave_the_workers_even() {
    let site = Site::new();
    let linked = graphs::star(15_000).renamed(|id| id + 100_000);
    let linking = graphs::star(30_000).reversed().renamed(|id| id + 200_000);
    site.write("edges.tsv", graphs::random(20_000, 300_000).and(linked).and(linking).tsv());
    let cluster = Cluster::start(&site, 7);
    for (program, how) in [("pagerank", ""), ("checksum", "--no-combiner")] {
        let report = cluster.check(&format!("{program} --iterations 3 --input edges.tsv"), how);
        assert!(busiest_over_mean(&report, |worker| worker.edges) < 1.2, "{report:?}");
        assert!(busiest_over_mean(&report, |worker| worker.vertices) < 1.5, "{report:?}");
        assert!(busiest_over_mean(&report, |worker| worker.network_bytes) < 1.5, "{report:?}");
    }
}

#[test]
fn a_skewed_graph_without_locality_gives_the_right_answers() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    for ids in ["scrambled", "random"] {
        let made: serde_json::Value =
            site.lockstep(&format!("generate power-law --scale 15 --ids {ids} --output {ids}")).json();
        for program in graphs::programs(made["source"].as_u64().unwrap()) {
            cluster.check(&format!("{program} --input {ids}"), "");
        }
        cluster.check(&format!("checksum --iterations 2 --input {ids}"), "--no-combiner");
    }
}

#[test]
fn an_inbox_that_does_not_fit_spills_and_leaves_nothing_behind() {
    const LIMIT_MIB: u64 = 72;
    let site = Site::new();
    // Held whole, one vertex's messages would be 64 MB, besides the process itself.
    site.write("edges.tsv", graphs::star(1000).reversed().tsv().repeat(4000));
    let options = format!("--threads 1 --memory {LIMIT_MIB}MiB --scratch scratch");
    let cluster = Cluster::new(&site, "store").with_processes(4, &options);
    let report = cluster.check("checksum --iterations 2 --input edges.tsv", "--no-combiner");
    assert!(report.spilled_bytes > 0, "{report:?}");
    assert!(report.workers.iter().all(|worker| worker.peak_memory_bytes <= LIMIT_MIB << 20), "{report:?}");
    assert_eq!(site.names_in("scratch"), [""; 0]);
}

#[test]
fn survivors_stay_within_their_memory_through_many_recoveries() {
    const LIMIT_MIB: u64 = 72;
    let site = Site::new();
    let options = format!("--threads 1 --memory {LIMIT_MIB}MiB");
    let mut cluster = Cluster::new(&site, "store").with_processes(3, &options);
    // Its messages fit without spilling.
    let job = cluster.submit(
        "cdlp --iterations 1000000000 --input generated:web?scale=15 --output out --workers 3 --min-workers 3",
    );
    let (mut superstep, mut attempt) = (0, 0);
    for _ in 0..40 {
        let status = cluster.await_status(&job, |it| {
            it.state == JobState::Running && it.attempt.0 > attempt && it.superstep > superstep + 2
        });
        assert!(status.workers.iter().all(|it| it.peak_memory_bytes <= LIMIT_MIB << 20), "{status:?}");
        (superstep, attempt) = (status.superstep, status.attempt.0);
        cluster.add_worker("w2", &options);
    }
}

#[test]
fn an_input_that_is_far_larger_than_its_edge_files_is_sampled_within_the_limit() {
    const LIMIT_MIB: u64 = 96;
    let site = Site::new();
    let edges = graphs::random(300, 1000).tsv().repeat(2500);
    site.write("edges.tsv.zst", zstd::encode_all(edges.as_bytes(), 3).unwrap());
    site.write("chain.tsv", graphs::chain(3).tsv());
    site.write("vertices.txt", (0..2_000_000).map(|id| format!("{id}\n")).collect::<String>());
    let cluster =
        Cluster::new(&site, "store").with_processes(2, &format!("--threads 1 --memory {LIMIT_MIB}MiB"));
    for input in ["edges.tsv.zst", "chain.tsv --vertices vertices.txt"] {
        let report =
            cluster.check(&format!("checksum --iterations 2 --input {input}"), "--checkpoint-every 0");
        assert!(
            report.workers.iter().all(|worker| worker.peak_memory_bytes <= LIMIT_MIB << 20),
            "{report:?}"
        );
    }
}

#[test]
fn files_with_large_windows_are_read_one_at_a_time_or_refused() {
    let site = Site::new();
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    let blank_lines = (" ".repeat(999) + "\n").repeat(1000);
    for edge in 0..140 {
        write!(encoder, "{edge} {}\n{blank_lines}", edge + 1).unwrap();
    }
    let file = encoder.finish().unwrap();
    (0..4).for_each(|number| site.write(&format!("edges/{number}.zst"), &file));

    let cluster = Cluster::new(&site, "store").with_processes(1, "--threads 4 --memory 256MiB");
    let report = cluster.check("checksum --iterations 2 --input edges", "");
    assert!(report.workers[0].peak_memory_bytes <= 256 << 20, "{report:?}");

    let cluster = Cluster::new(&site, "small").with_processes(1, "--threads 1 --memory 96MiB");
    let job = cluster.submit("checksum --input edges --output refused");
    let status = cluster.await_status(&job, |status| status.state.has_ended());
    assert!(status.reason.as_ref().is_some_and(|reason| reason.contains("--memory")), "{status:?}");
}

#[test]
fn initial_values_that_are_far_larger_than_their_file_are_read_within_the_limit() {
    const LIMIT_MIB: u64 = 160;
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(100).tsv());
    let script = "import pyarrow as pa, pyarrow.parquet as pq
table = pa.table({'id': pa.array(range(4_000_000)), 'value': pa.repeat(0.5, 4_000_000)})
pq.write_table(table, 'values.parquet', use_dictionary=['value'], column_encoding={'id': 'DELTA_BINARY_PACKED'})";
    assert!(site.program(lockstep_testkit::python()).args(["-c", script]).status().unwrap().success());
    let cluster =
        Cluster::new(&site, "store").with_processes(4, &format!("--threads 1 --memory {LIMIT_MIB}MiB"));
    let report = cluster
        .await_done(&cluster.submit("pagerank --input edges.tsv --initial values.parquet --output out"));
    assert!(report.workers.iter().all(|worker| worker.peak_memory_bytes <= LIMIT_MIB << 20), "{report:?}");
}

#[test]
fn duplicates_that_cannot_be_cut_apart_are_refused_rather_than_built_beyond_the_limit() {
    let site = Site::new();
    site.write("edges.tsv", "1 2\n".repeat(3_000_000));
    let cluster = Cluster::new(&site, "store").with_processes(2, "--threads 1 --memory 96MiB");
    let job = cluster.submit("checksum --input edges.tsv --output out");
    let status = cluster.await_status(&job, |status| status.state.has_ended());
    assert!(status.reason.as_ref().is_some_and(|reason| reason.contains("--memory")), "{status:?}");
}

#[test]
fn a_worker_that_stays_slow_is_left_behind() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(50_000, 500_000).tsv());
    // On a busy host the worker may get no core in several turns, and with a range it would then go for its silence.
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 5s");
    ["w0", "w1", "w2"].iter().for_each(|name| cluster.add_worker(name, "--threads 1"));
    cluster.await_workers(3);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out"));
    cluster.await_status(&job, |status| status.checkpoint_superstep.is_some());

    let went_on = |status: &JobStatus| {
        status.attempt.0 + status.moves > 1 && status.state == JobState::Running && status.workers.len() < 3
    };
    let cycle = [60, 2].map(Duration::from_millis);
    let status = cluster.workers["w1"].slowed_down(cycle, || cluster.await_status(&job, went_on));
    assert_eq!(status.workers.iter().map(|worker| &*worker.name).filter(|&name| name != "w1").count(), 2);
    assert_eq!(status.workers.len(), 2);
    let log = cluster.coordinators[0].log();
    assert!(log.lines().any(|it| it.contains("times as slow") && !it.contains("move_weighed")), "{log}");
}
