//! What is wrong with a prepared graph, or with a job on one, fails the job in plain words.

use std::fs;

use lockstep_store::Pace;
use lockstep_store::bundle::BundleWriter;

use crate::support::{Cluster, Site, graphs};

const PARTITIONS: &str = "partitions-00000.prepared";
const EDGES: &str = "edges-00000-0.prepared";

#[track_caller]
fn assert_fails(cluster: &Cluster, job: &str, phrases: &[&str]) {
    let id = cluster.submit(&format!("{job} --workers 1 --output out"));
    cluster.lockstep(&format!("wait {id}")).exited_with(1, phrases);
    assert_eq!(cluster.site.names_in("out"), [""; 0]);
}

#[test]
fn a_prepared_graph_that_is_unfinished_damaged_or_mixed_is_never_believed() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 3_000).tsv());
    let cluster = Cluster::start(&site, 1);
    for output in ["sound", "twin"] {
        cluster.lockstep(&format!("prepare --input edges.tsv --workers 1 --output {output}")).succeeded();
    }
    let content = |folder: &str, name: &str| fs::read(site.path(folder).join(name)).unwrap();
    let flipped = |name: &str| {
        let mut bytes = content("sound", name);
        bytes[20] ^= 1;
        Some(bytes)
    };
    let mut newer = BundleWriter::create(&site.store("newer"), "manifest.prepared", Pace::new(None)).unwrap();
    newer.append(0, &[99]).unwrap();
    newer.finish().unwrap();

    // The twin has the same edges, so only the graph's id tells its files apart.
    let cases = [
        ("checksum", "_SUCCESS", None, "has no _SUCCESS"),
        ("checksum", "manifest.prepared", None, "lacks manifest.prepared"),
        ("checksum", "manifest.prepared", flipped("manifest.prepared"), "is damaged"),
        ("checksum", "manifest.prepared", Some(content("newer", "manifest.prepared")), "in format 99"),
        ("checksum", "survey.prepared", flipped("survey.prepared"), "survey.prepared is corrupt"),
        ("checksum", PARTITIONS, None, "lacks partitions-00000"),
        ("checksum", PARTITIONS, flipped(PARTITIONS), "fail their checksum"),
        ("checksum", PARTITIONS, Some(content("sound", PARTITIONS)[1..].to_vec()), "but was prepared with"),
        ("checksum", PARTITIONS, Some(content("twin", PARTITIONS)), "another path or label"),
        ("wcc", EDGES, flipped(EDGES), "fail their checksum"),
        ("wcc", EDGES, Some(content("twin", EDGES)), "another path or label"),
        ("checksum", "more.tsv", Some(b"1 2\n".to_vec()), "no part of the prepared graph"),
    ];
    for (number, (program, spoilt, replacement, phrase)) in cases.into_iter().enumerate() {
        for name in site.names_in("sound").iter().filter(|name| *name != spoilt) {
            site.write(&format!("copy-{number}/{name}"), content("sound", name));
        }
        replacement.into_iter().for_each(|bytes| site.write(&format!("copy-{number}/{spoilt}"), bytes));
        assert_fails(&cluster, &format!("{program} --input copy-{number}"), &[phrase]);
    }
    assert_fails(
        &cluster,
        &format!("checksum --input sound/{PARTITIONS}"),
        &["name the graph's whole folder"],
    );
    assert_fails(&cluster, "checksum --input s*", &["has a prepared graph inside it"]);
    assert_fails(&cluster, "checksum --input sound --header", &["has no columns or header"]);
}

#[test]
fn shortest_paths_still_refuse_a_negative_weight_and_nothing_accepts_nan() {
    let site = Site::new();
    site.write("negative.tsv", "1 2 0.5\n2 3 -4\n");
    site.write("nan.tsv", "1 2 0.5\n2 3 nan\n");
    let cluster = Cluster::start(&site, 1);
    cluster.lockstep("prepare --input negative.tsv --workers 1 --output prepared").succeeded();
    assert_fails(&cluster, "sssp --source 1 --input prepared", &["-4 of the edge from 2 to 3 is negative"]);
    cluster.check("pagerank --input prepared", "--workers 1");
    cluster.lockstep("prepare --input nan.tsv --workers 1 --output out").exited_with(1, &["nan.tsv, line 2"]);
}

#[test]
fn a_prepared_graph_too_large_for_a_job_is_refused_before_it_is_read() {
    let site = Site::new();
    site.lockstep("prepare --input generated:road?scale=20 --workers 2 --output prepared").succeeded();
    let job = "run sssp --source 524800 --input prepared --output out --report report.json";
    site.lockstep(&format!("{job} --workers 1 --threads 1 --memory 64MiB")).exited_with(1, &["does not fit"]);
    assert_eq!(site.report("report.json").input_bytes_read, 0);
}

#[test]
fn options_of_prepare_that_make_no_sense_are_wrong_usage() {
    let site = Site::new();
    for (options, phrase) in
        [("--for nothing", "no program"), ("--store store --threads 2", "cannot be used")]
    {
        site.lockstep(&format!("prepare --input edges --output out {options}")).exited_with(2, &[phrase]);
    }
}

#[test]
fn the_mirrored_entries_of_a_prepared_matrix_are_not_doubled_again() {
    let site = Site::new();
    site.write("edges/a.tsv", graphs::random(500, 3_000).tsv());
    site.write(
        "edges/b.mtx",
        "%%MatrixMarket matrix coordinate real symmetric\n3 3 3\n1 1 1\n2 1 1\n3 2 1\n",
    );
    let cluster = Cluster::start(&site, 2);
    for (input, output) in [("edges", "once"), ("once", "twice"), ("edges --undirected", "undirected")] {
        cluster.lockstep(&format!("prepare --input {input} --workers 2 --output {output}")).succeeded();
    }
    for prepared in ["once", "twice"] {
        assert_fails(&cluster, &format!("checksum --undirected --input {prepared}"), &["symmetric matrix"]);
    }
    let job = cluster.submit("checksum --undirected --input undirected --output sums");
    cluster.await_done(&job);
    site.lockstep("verify checksum --undirected --input edges --output sums").succeeded();
}
