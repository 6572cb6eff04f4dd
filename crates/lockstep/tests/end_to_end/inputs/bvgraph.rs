//! A graph in WebGraph's format gives the answers of the same graph as text.

use std::fs;

use lockstep_testkit::{crawl_edges, write_bvgraph};
use serde_json::Value;

use crate::support::{Cluster, Site, graphs};

const NODES: u64 = 5_000;

/// Writes `crawl.*`, and gives its edges.
fn write_crawl(site: &Site) -> Vec<(u64, u64)> {
    let edges = crawl_edges(NODES);
    write_bvgraph(&site.path("crawl"), NODES, &edges, Default::default());
    edges
}

#[test]
fn a_bvgraph_gives_the_answers_of_its_text_with_or_without_offsets_and_when_prepared() {
    let site = Site::new();
    let edges = write_crawl(&site);
    site.write("edges.tsv", edges.iter().map(|(from, to)| format!("{from}\t{to}\n")).collect::<String>());
    site.write("vertices.tsv", (0..NODES).map(|id| format!("{id}\n")).collect::<String>());
    for name in ["crawl.graph", "crawl.properties"] {
        site.write(&format!("bare/{name}"), fs::read(site.path(name)).unwrap());
    }
    let cluster = Cluster::start(&site, 3);
    site.lockstep("prepare --input crawl.graph --output prepared --workers 2").succeeded();

    let everything = graphs::programs(edges[0].0).map(|program| (program, "crawl.graph"));
    let others = ["bare", "prepared"].map(|input| ("checksum".to_owned(), input));
    for (number, (program, input)) in everything.into_iter().chain(others).enumerate() {
        let output = format!("out-{number}");
        cluster.check_into(&output, &format!("{program} --input {input}"), "");
        site.lockstep(&format!(
            "verify {program} --output {output} --input edges.tsv --vertices vertices.tsv"
        ))
        .succeeded();
    }
}

#[test]
fn copies_of_a_bvgraph_keep_its_vertices_that_are_in_no_edge() {
    let site = Site::new();
    let edges = write_crawl(&site).len() as u64;
    let (cluster, recipe) = (Cluster::start(&site, 3), "generated:files?copies=5&base=crawl.graph");
    for program in ["pagerank", "checksum"] {
        let report = cluster.check_into(program, &format!("{program} --input {recipe}"), "");
        assert_eq!((report.vertices, report.edges), (5 * NODES, 5 * edges));
    }
    site.lockstep(
        "verify pagerank --output pagerank --input generated:files?scale=12&copies=5&base=crawl.graph",
    )
    .exited_with(1, &["is not a vertex"]);

    let generate = "generate --base crawl.graph --copies 5 --files 3 --output links";
    site.lockstep(generate).exited_with(1, &["53 vertices that are in no edge", "--vertices-output"]);
    site.lockstep(&format!("{generate} --vertices-output links/more"))
        .exited_with(1, &["would be read as edges"]);
    for share in [1, 0] {
        let written: Value =
            site.lockstep(&format!("{generate} --vertices-output pages --share {share}/2")).json();
        assert!(written["input"].as_str().unwrap().contains("scale=13&"), "{written}");
    }
    for program in ["pagerank", "checksum"] {
        let output = format!("{program}-of-files");
        cluster.await_done(
            &cluster.submit(&format!("{program} --input links --vertices pages --output {output}")),
        );
        for share in 0..2 {
            let verify = format!("verify {program} --input {recipe} --output {output} --share {share}/2");
            site.write(&format!("share-{share}"), site.lockstep(&verify).succeeded().stdout);
        }
        assert_eq!(site.lockstep("verify-shares share-0 share-1").json::<Value>()["vertices"], 5 * NODES);
    }
}

#[test]
fn a_bvgraph_that_is_cut_short_or_lacks_a_declared_arc_fails_the_job() {
    let site = Site::new();
    let arcs = write_crawl(&site).len();
    let cluster = Cluster::start(&site, 2);
    cluster.check_into("intact", "wcc --input crawl", "");

    let properties = fs::read_to_string(site.path("crawl.properties")).unwrap();
    site.write(
        "crawl.properties",
        properties.replace(&format!("arcs={arcs}"), &format!("arcs={}", arcs + 1)),
    );
    let count = format!("it has {arcs} arcs");
    let job = cluster.submit("wcc --input crawl --output miscounted");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &[&count]);
    site.lockstep("verify wcc --input crawl --output intact").exited_with(1, &[&count]);
    let job = cluster.submit("wcc --input generated:files?copies=3&base=crawl --output copied");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &[&count]);
    site.lockstep("generate --base crawl --copies 3 --output links --vertices-output pages")
        .exited_with(1, &[&count]);

    site.write("crawl.properties", properties);
    site.write("crawl.graph", &fs::read(site.path("crawl.graph")).unwrap()[..1000]);
    site.lockstep("run wcc --input crawl --output cut --workers 2")
        .exited_with(1, &["crawl.graph is truncated"]);
}
