//! What `--compress` and `--repeatable` do to the bytes that are sent, to the answer's bits and to memory.

use std::fs;

use lockstep_protocol::{JobState, JobStatus};

use crate::support::{Cluster, Site, graphs};

/// Starts a worker on each of these `machines`.
fn start<'a>(site: &'a Site, store: &str, machines: &[&str], options: &str) -> Cluster<'a> {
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
    let site = cluster.site;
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

/// Most edges of this graph have a slot to themselves, so the histories are a large share of its memory.
const SCATTERED: &str = "pagerank --iterations 3 --input generated:road?side=1000&ids=scrambled";

/// Starts with `mebibytes` and follows the advice of each job that does not fit, until one is done. Returns the memory
/// of that job, which its workers have kept to, and its report.
fn run_in_least_memory(site: &Site, mut mebibytes: u64, when: &str) -> (u64, JobStatus) {
    loop {
        let name = format!("{when}-{mebibytes}");
        let cluster =
            start(site, &format!("store-{name}"), &["a", "b", "c"], &format!("--memory {mebibytes}MiB"));
        let job = cluster.submit(&format!("{SCATTERED} --output {name} --workers 3 --compress {when}"));
        let status = cluster.await_status(&job, |status| status.state.has_ended());
        if status.state == JobState::Done {
            assert!(status.workers.iter().all(|it| it.peak_memory_bytes <= mebibytes << 20), "{status:?}");
            site.lockstep(&format!("verify {SCATTERED} --output {name}")).succeeded();
            return (mebibytes, status);
        }
        let advice = status.reason.as_ref().and_then(|it| it.split_once("--memory ")?.1.split_once("MiB"));
        let advised = advice.unwrap_or_else(|| panic!("no advice in {status:?}")).0.parse().unwrap();
        assert!(advised > mebibytes, "{status:?}");
        mebibytes = advised;
    }
}

#[test]
fn without_memory_for_histories_auto_sends_plain_values_and_always_says_what_it_needs() {
    let site = Site::new();
    let (least, plain) = run_in_least_memory(&site, 64, "never");
    let (of_auto, auto) = run_in_least_memory(&site, least, "auto");
    let (of_always, always) = run_in_least_memory(&site, least, "always");
    assert!(of_auto == least && of_always > least, "{least}, {of_auto} and {of_always} MiB");
    let bytes = [plain, auto, always].map(|report| report.network_bytes);
    assert!(bytes[1].abs_diff(bytes[0]) < bytes[0] / 200 && bytes[2] < bytes[0] * 3 / 4, "{bytes:?}");
}
