//! `louvain` on all kinds of graphs and ids, and in little memory.

use crate::support::{Cluster, Limits, Site, graphs};

/// `verify` must allow for unlucky seeds, but those of the tests are fixed.
#[track_caller]
pub fn assert_modularity_is_near_serial(site: &Site, question: &str, output: &str) {
    let verified: serde_json::Value = site.lockstep(&format!("verify {question} --output {output}")).json();
    assert!(verified["worst_relative_error"].as_f64().unwrap() <= 0.05, "{question}: {verified}");
}

#[test]
fn louvain_finds_good_connected_communities_in_graphs_of_every_shape() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    let odd = graphs::star(300).and(graphs::self_loops(400)).and(graphs::chain(50).renamed(|id| id + 1000));
    let rows = |row: fn(i64, i64) -> String| {
        String::from_iter(graphs::crawl(2000).0.into_iter().map(|(a, b)| row(a as i64, b as i64) + "\n"))
    };
    let cases = [
        (odd.tsv(), "--seed 5"),
        (graphs::self_loops(3).tsv(), ""),
        (graphs::random(500, 600).renamed(graphs::scramble).tsv(), "--resolution 0"),
        (rows(|a, b| format!("{} {}", a - 900, b - 900)), "--resolution 3 --undirected"),
        (rows(|a, b| format!("p{a} p{b} {}", (a * b % 7) as f64 / 3.0)), "--ids string --weighted"),
        (rows(|a, b| format!("{a} {b} 0")), "--weighted"),
    ];
    for (number, (edges, options)) in cases.into_iter().enumerate() {
        site.write(&format!("{number}.txt"), edges);
        let (question, output) = (format!("louvain {options} --input {number}.txt"), format!("out-{number}"));
        cluster.check_into(&output, &question, "");
        assert_modularity_is_near_serial(&site, &question, &output);
    }
    cluster.lockstep("prepare --for louvain --input 0.txt --output prepared").succeeded();
    cluster.check("louvain --input prepared", "--no-combiner");
    cluster
        .lockstep("submit louvain --resolution nan --input 0.txt --output out")
        .exited_with(2, &["--resolution"]);
}

#[test]
fn louvain_keeps_to_the_memory_that_a_refusal_advises() {
    let (site, question) = (Site::new(), "louvain --input generated:web?scale=18");
    let limits = Limits::TINY.advice_for(&site, question, 2);
    limits.assert_kept(&limits.start(&site, "store", 2).check_into("out", question, "--checkpoint-every 20"));
    assert_modularity_is_near_serial(&site, question, "out");
}
