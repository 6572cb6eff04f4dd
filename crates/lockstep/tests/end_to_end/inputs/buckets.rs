//! The store, the input and the output each work on a real S3 server.

use lockstep_testkit::{Proxy, S3Server};

use crate::support::{Cluster, Site, graphs};

#[test]
fn a_cluster_that_shares_nothing_but_a_bucket_runs_every_program() {
    let server = S3Server::shared();
    let (site, bucket) = (Site::with_env(server.env()), server.new_bucket_url());
    let generated: serde_json::Value =
        site.lockstep(&format!("generate road --scale 10 --files 3 --output {bucket}/edges")).json();
    let cluster = Cluster::new(&site, &format!("{bucket}/store")).with_processes(3, "--threads 1");
    for (number, program) in graphs::programs(generated["source"].as_u64().unwrap()).iter().enumerate() {
        let question = format!("{program} --input {bucket}/edges");
        cluster.check_into(&format!("{bucket}/output-{number}"), &question, "--checkpoint-every 5");
    }
    let again = format!("run wcc --workers 1 --input {bucket}/edges --output {bucket}/output-0");
    site.lockstep(&again).exited_with(1, &["not empty"]);
}

#[test]
fn each_of_store_input_and_output_may_be_the_only_one_in_a_bucket() {
    let server = S3Server::shared();
    let (site, bucket) = (Site::with_env(server.env()), server.new_bucket_url());
    for folder in [bucket.as_str(), "."] {
        site.lockstep(&format!("generate web --scale 12 --format parquet --output {folder}/edges"))
            .succeeded();
    }
    for (store, question) in [
        (format!("--store {bucket}/store"), "--input edges --output first".to_owned()),
        (String::new(), format!("--input {bucket}/edges/*.parquet --output second")),
        (String::new(), format!("--input edges --output {bucket}/third")),
    ] {
        site.lockstep(&format!("run checksum --workers 2 {question} {store}")).succeeded();
        site.lockstep(&format!("verify checksum {question}")).succeeded();
    }
}

#[test]
fn many_threads_write_to_a_bucket_within_the_memory_limit() {
    let server = S3Server::shared();
    let (site, bucket) = (Site::with_env(server.env()), server.new_bucket_url());
    site.write("edges.tsv", (1..5_000_000).map(|id| format!("{id} 0\n")).collect::<String>());
    let job = "pagerank --iterations 1 --input edges.tsv --output-format tsv --checkpoint-every 0";
    let how = "--workers 1 --threads 8 --memory 320MiB --report report.json";
    site.lockstep(&format!("run {job} {how} --output {bucket}/out")).succeeded();
    let report = site.report("report.json");
    assert!(report.workers[0].peak_memory_bytes <= 320 << 20, "{report:?}");
}

#[test]
fn a_store_without_atomic_conditional_puts_is_refused_at_start_up() {
    let server = S3Server::shared();
    let proxy = Proxy::to(server.address());
    proxy.strip_if_none_match();
    let (site, store) = (Site::with_env(server.env_through(proxy.address())), server.new_bucket_url());
    site.write("edges.tsv", "1\t2\n");
    for command in
        ["coordinator", "cluster --workers 1", "run wcc --workers 1 --input edges.tsv --output out"]
    {
        site.lockstep(&format!("{command} --store {store}")).exited_with(1, &["atomic"]);
    }
}
