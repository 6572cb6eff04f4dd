//! Jobs on graphs that the workers make as they read them.

use serde_json::Value;

use crate::support::graphs::{self, programs};
use crate::support::{Cluster, Site};

#[test]
fn every_kind_of_generated_graph_is_read_in_place() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    for (program, graph) in [
        ("pagerank", "web?scale=10&copies=17"),
        ("checksum --iterations 3 --undirected", "web?scale=10&copies=5&ids=scrambled"),
        ("checksum --iterations 3", "power-law?scale=11&ids=random&seed=5"),
        ("sssp --source 1275", "road?side=50&copies=2"),
        ("wcc", "road?side=50&ids=scrambled"),
    ] {
        let report = cluster.check(&format!("{program} --input generated:{graph}"), "");
        assert_eq!(report.input_bytes_read, 0);
    }
}

#[test]
fn components_of_long_graphs_take_few_supersteps() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    for graph in ["chain?length=100000&ids=scrambled", "road?side=300"] {
        let report = cluster.check(&format!("wcc --input generated:{graph}"), "--checkpoint-every 3");
        assert!(report.superstep < 45, "{graph} took {} supersteps", report.superstep);
    }
}

#[test]
fn copies_of_files_may_have_ids_past_2_to_the_32() {
    let site = Site::new();
    let graph = graphs::random(300, 900).renamed(|id| id << 24);
    site.write("base.tsv", graph.tsv());
    let cluster = Cluster::start(&site, 3);
    for program in programs(graph.source()) {
        let report =
            cluster.check(&format!("{program} --input generated:files?scale=33&copies=7&base=base.tsv"), "");
        assert_eq!(report.edges, 7 * 900);
    }
}

#[test]
fn a_job_on_files_that_were_written_in_shares_is_verified_against_their_recipe() {
    let site = Site::new();
    site.lockstep("generate web --scale 10 --output base").succeeded();
    let lift = "generate --base base --scale 10 --copies 5 --files 7 --format parquet --output lift";
    let shares = [0, 1, 2].map(|share| site.lockstep(&format!("{lift} --share {share}/3")).json::<Value>());
    let edges: u64 = shares.iter().map(|share| share["edges"].as_u64().unwrap()).sum();
    let (cluster, recipe) = (Cluster::start(&site, 2), shares[0]["input"].as_str().unwrap());
    for program in ["pagerank", "checksum"] {
        let report =
            cluster.await_done(&cluster.submit(&format!("{program} --input lift --output {program}")));
        let verify = |input| {
            site.lockstep(&format!("verify {program} --input {input} --output {program} --cache answers"))
        };
        assert_eq!((report.edges, verify(recipe).json::<Value>()["edges"].as_u64()), (edges, Some(edges)));
        verify(&recipe.replace("copies=5", "copies=6")).exited_with(1, &["is missing"]);
    }
}

#[test]
fn an_output_is_verified_in_shares() {
    let site = Site::new();
    let question = "pagerank --input generated:web?scale=10&copies=5 --output ranks";
    site.lockstep(&format!("run {question} --workers 3 --output-format tsv")).succeeded();
    let combine = |files: &str| {
        for share in 0..2 {
            let summary = site.lockstep(&format!("verify {question} --share {share}/2")).succeeded().stdout;
            site.write(&format!("share-{share}"), summary);
        }
        site.lockstep(&format!("verify-shares {files}"))
    };
    let whole: Value = site.lockstep(&format!("verify {question}")).json();
    assert_eq!(combine("share-1 share-0").json::<Value>()["vertices"], whole["vertices"]);
    combine("share-1").exited_with(1, &["share 0/2 has no summary"]);

    std::fs::remove_file(site.path("ranks").join(site.names_in("ranks").last().unwrap())).unwrap();
    combine("share-0 share-1").exited_with(1, &["missing"]);
}
