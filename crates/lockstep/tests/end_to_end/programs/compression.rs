//! What `--compress` and `--repeatable` do to the bytes that are sent, to the answer's bits and to memory.

use std::fs;

use crate::support::{Cluster, Limits, Site, graphs};

/// Starts a worker on each of these `machines`.
fn start(site: &Site, store: &str, machines: &[&str], options: &str) -> Cluster {
    let mut cluster = Cluster::new(site, store);
    cluster.add_coordinator("");
    for (number, machine) in machines.iter().enumerate() {
        cluster.add_worker(&format!("w{number}"), &format!("--threads 1 --machine {machine} {options}"));
    }
    cluster.await_workers(machines.len());
    cluster
}

struct Run {
    bytes_between_machines: u64,
    bytes: u64,
    parts: Vec<Vec<u8>>,
}

/// The graph is so small that its links are never judged slow, however busy the machine is.
fn pagerank(cluster: &Cluster, how: &str) -> Run {
    let site = &cluster.site;
    site.write("edges.tsv", graphs::random(10_000, 80_000).tsv());
    let report = cluster.check_into("ranks", "pagerank --iterations 50 --input edges.tsv", how);
    let read = |name| fs::read(site.path("ranks").join(name)).unwrap();
    let parts = site.names_in("ranks").into_iter().map(read).collect();
    fs::remove_dir_all(site.path("ranks")).unwrap();
    Run { bytes_between_machines: report.network_bytes_between_machines, bytes: report.network_bytes, parts }
}

#[test]
fn on_one_machine_values_are_compressed_only_if_that_is_asked_for() {
    let site = Site::new();
    let cluster = start(&site, "store", &["a"; 3], "");
    let [auto, never, always] =
        ["", "--compress never", "--compress always"].map(|how| pagerank(&cluster, how));
    // The barrier's notes hold timings, whose lengths vary.
    assert!(auto.bytes.abs_diff(never.bytes) < never.bytes / 200, "{} and {}", auto.bytes, never.bytes);
    assert!(auto.parts == never.parts);
    assert!(always.bytes < never.bytes / 4, "{} and {}", always.bytes, never.bytes);
}

#[test]
fn between_machines_values_are_compressed_and_a_repeatable_job_rounds_none() {
    let site = Site::new();
    let cluster = start(&site, "store", &["a", "a", "b", "b"], "");
    let runs = ["--compress never", "--repeatable", "--repeatable", ""].map(|how| pagerank(&cluster, how));
    let [never, repeatable, repeated, rounded] = &runs;
    assert!(repeatable.parts == never.parts && repeated.parts == never.parts);
    assert!(rounded.parts != never.parts);
    let bytes = runs.each_ref().map(|run| run.bytes_between_machines);
    assert!(bytes[1] < bytes[0] / 2 && bytes[3] < bytes[0] / 4, "{bytes:?}");
}

/// Most edges of this graph have a mirror to themselves, so the histories are a large share of its memory.
const SCATTERED: &str = "pagerank --iterations 3 --input generated:road?side=1000&ids=scrambled";

#[test]
fn without_memory_for_histories_values_are_coded_without_them() {
    let site = Site::new();
    let least = Limits::TINY.advice_for(&site, SCATTERED, 3);
    let bytes_within = |limits: Limits, when: &str| {
        let name = format!("{when}-{}", limits.memory_mebibytes);
        let cluster = limits.start(&site, &format!("store-{name}"), 3);
        let report = cluster.check_into(&name, SCATTERED, &format!("--compress {when}"));
        limits.assert_kept(&report);
        report.network_bytes
    };
    let [plain, auto, always] = ["never", "auto", "always"].map(|when| bytes_within(least, when));
    let with_histories = bytes_within(Limits { memory_mebibytes: 1024, ..least }, "always");
    let bytes = [plain, auto, always, with_histories];
    assert!(auto < plain * 3 / 4 && always < plain * 3 / 4 && with_histories != always, "{bytes:?}");
}
