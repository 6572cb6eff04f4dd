//! The examples of some pages of the manual, run as they are written but for their bucket and ports.

use lockstep_testkit::S3Server;

use crate::support::scripts::shell;
use crate::support::{Process, Site, graphs};

const PAGES: [&str; 5] = [
    include_str!("../../../../../docs/generate.md"),
    include_str!("../../../../../docs/tutorial.md"),
    include_str!("../../../../../docs/prepare.md"),
    include_str!("../../../../../docs/compression.md"),
    include_str!("../../../../../docs/paths.md"),
];

/// The lines of the first fenced block that has `phrase`.
fn example(phrase: &str) -> impl Iterator<Item = &'static str> {
    let block = PAGES
        .iter()
        .flat_map(|page| page.split("```").skip(1).step_by(2))
        .find(|block| block.contains(phrase))
        .unwrap();
    block.lines().skip(1).map(|line| line.trim_start_matches("$ "))
}

#[test]
fn a_graph_is_generated_ranked_and_verified() {
    let site = Site::new();
    shell(&site, &example("lockstep run").collect::<Vec<_>>().join("\n")).finish().succeeded();
    assert!(site.names_in("ranks").contains(&"_SUCCESS".into()));
}

#[test]
fn a_graph_is_ranked_with_compression_and_verified() {
    shell(&Site::new(), &example("--compress").collect::<Vec<_>>().join("\n")).finish().succeeded();
}

#[test]
fn a_graph_without_files_is_ranked_and_verified() {
    let site = Site::new();
    shell(&site, &example("--cache").collect::<Vec<_>>().join("\n")).finish().succeeded();
    assert_eq!(site.names_in("answers").len(), 1);
}

#[test]
fn a_graph_is_prepared_once_and_queried_twice() {
    let site = Site::new();
    let script = example("--output roads-prepared").collect::<Vec<_>>().join("\n");
    let outcome = shell(&site, &script).finish().succeeded();
    assert!(!outcome.stderr.contains("anew"), "{}", outcome.stderr);
}

#[test]
fn routes_between_pairs_are_found_and_verified() {
    shell(&Site::new(), &example("trips.csv").collect::<Vec<_>>().join("\n")).finish().succeeded();
}

#[test]
fn a_cluster_on_a_bucket_runs_a_job() {
    let (site, bucket) = (Site::with_env(S3Server::shared().env()), S3Server::shared().new_bucket_url());
    site.store(&bucket).put("links/edges.tsv", graphs::chain(100).tsv().into()).unwrap();
    let local = |line: &str| {
        line.replace("s3://bucket", &bucket)
            .replace("0.0.0.0:7000", "127.0.0.1:0")
            .replace("0.0.0.0:7001", "127.0.0.1:0")
    };
    let (servers, client): (Vec<String>, Vec<String>) =
        example("--listen").map(local).partition(|line| line.contains("--listen"));
    let _servers: Vec<Process> = servers.iter().map(|line| shell(&site, line)).collect();
    shell(&site, &client.join("\n")).finish().succeeded();
    site.lockstep(&format!("verify pagerank --input {bucket}/links --output {bucket}/ranks")).succeeded();
}
