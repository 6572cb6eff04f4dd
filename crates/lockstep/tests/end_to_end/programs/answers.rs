//! Every program gives the reference's answer, whatever the graph and however the work is shared.

use crate::support::graphs::{self, Graph, programs};
use crate::support::{Cluster, Site};

/// All four programs, on 1 to 16 workers, with and without the combiner.
fn check_everywhere(graph: Graph) {
    let site = Site::new();
    site.write("edges.tsv", graph.tsv());
    let cluster = Cluster::start(&site, 16);
    for program in programs(graph.source()) {
        for workers in [1, 2, 3, 7, 16] {
            for combiner in ["", "--no-combiner"] {
                let how = format!("--workers {workers} {combiner}");
                let report = cluster.check(&format!("{program} --input edges.tsv"), &how);
                assert_eq!((report.workers.len(), report.attempt.0), (workers, 1));
            }
        }
    }
}

/// All four programs, with and without the combiner.
fn check_programs(cluster: &Cluster, source: u64, input: &str, how: &str) {
    for program in programs(source) {
        for combiner in ["", "--no-combiner"] {
            cluster.check(&format!("{program} {input}"), &format!("{how} {combiner}"));
        }
    }
}

/// Each also has a test of its own below, on every number of workers, which is among the long ones.
#[test]
fn graphs_of_every_odd_shape_on_three_workers() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    for (name, graph) in [
        ("dense", graphs::random(2_000, 30_000)),
        ("sparse", graphs::random(5_000, 2_000)),
        ("star-out", graphs::star(5_000)),
        ("star-in", graphs::star(5_000).reversed()),
        ("jumping-chain", graphs::chain(100).renamed(|id| (id * 37 + 50) % 101)),
        ("self-loops", graphs::random(100, 150).and(graphs::self_loops(200)).and(graphs::self_loops(50))),
        ("duplicates", graphs::random(12, 5_000)),
        ("one-edge", graphs::chain(1)),
    ] {
        site.write(name, graph.tsv());
        check_programs(&cluster, graph.source(), &format!("--input {name}"), "");
    }
}

#[test]
fn a_dense_random_graph() {
    check_everywhere(graphs::random(2_000, 30_000));
}

#[test]
fn a_sparse_random_graph_of_many_components() {
    check_everywhere(graphs::random(5_000, 2_000));
}

#[test]
fn a_star_of_out_edges() {
    check_everywhere(graphs::star(5_000));
}

#[test]
fn a_star_of_in_edges() {
    check_everywhere(graphs::star(5_000).reversed());
}

#[test]
fn a_chain_whose_ids_jump_about() {
    check_everywhere(graphs::chain(100).renamed(|id| (id * 37 + 50) % 101));
}

#[test]
fn self_loops() {
    check_everywhere(graphs::random(100, 150).and(graphs::self_loops(200)).and(graphs::self_loops(50)));
}

#[test]
fn duplicate_edges() {
    check_everywhere(graphs::random(12, 5_000));
}

#[test]
fn fewer_vertices_than_workers() {
    check_everywhere(graphs::chain(1));
}

#[test]
fn ids_over_all_64_bits() {
    let id = |id: u64| match id % 4 {
        0 => id / 4,
        1 => u64::MAX - id / 4,
        2 => (1 << 63) - 20 + id / 4,
        _ => id.wrapping_mul(0x9e37_79b9_7f4a_7c15),
    };
    check_everywhere(graphs::chain(3).and(graphs::random(600, 1_500)).renamed(id));
}

#[test]
fn one_vertex() {
    let site = Site::new();
    site.write("edges.tsv", graphs::self_loops(1).renamed(|_| u64::MAX).tsv());
    check_programs(&Cluster::start(&site, 3), u64::MAX, "--input edges.tsv", "");
}

#[test]
fn generated_graphs_on_workers_of_several_threads() {
    let site = Site::new();
    let cluster = Cluster::new(&site, "store").with_processes(3, "--threads 4");
    for (kind, options) in [
        ("web", "--directory-links 100000"),
        ("power-law", "--ids random --format parquet --files 3"),
        ("road", "--ids scrambled --format csv --files 5"),
    ] {
        let generated: serde_json::Value =
            site.lockstep(&format!("generate {kind} --scale 13 --output {kind} {options}")).json();
        for how in ["--workers 1", "--workers 3"] {
            check_programs(&cluster, generated["source"].as_u64().unwrap(), &format!("--input {kind}"), how);
        }
    }
}

#[test]
fn listed_vertices_and_undirected_edges() {
    let site = Site::new();
    let graph = graphs::random(300, 400).and(graphs::self_loops(20)).renamed(|id| 1_000 + 2 * id);
    site.write("edges.tsv", graph.tsv());
    // Below, among and above the edges' ids; some repeated, and some in edges too.
    site.write("vertices/a.txt", (990..1_100).map(|id| format!("{id}\n")).collect::<String>());
    site.write("vertices/b.txt", format!("0\n0\n1001\n{}\n", u64::MAX));
    let cluster = Cluster::start(&site, 3);
    for options in ["--vertices vertices", "--undirected", "--vertices vertices --undirected"] {
        check_programs(&cluster, graph.source(), &format!("--input edges.tsv {options}"), "");
    }
    cluster.check("sssp --source 0 --input edges.tsv --vertices vertices", "");
}

#[test]
fn the_programs_options() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(500, 1_500).tsv());
    let cluster = Cluster::start(&site, 3);
    let last_superstep = |program: &str| cluster.check(&format!("{program} --input edges.tsv"), "").superstep;
    assert_eq!(last_superstep("pagerank --iterations 0"), 0);
    assert_eq!(last_superstep("pagerank --iterations 7 --damping 0.5"), 7);
    assert_eq!(last_superstep("pagerank --iterations 3 --tolerance 1e-8"), 3);
    assert!((21..200).contains(&last_superstep("pagerank --tolerance 1e-8")));
    for options in ["", "--registers 16 --undirected", "--registers 1024 --seed 9"] {
        assert!(last_superstep(&format!("harmonic {options}")) > 3);
    }
    assert_eq!(last_superstep("checksum --iterations 0"), 0);
    assert_eq!(last_superstep("checksum --iterations 1"), 1);
}

/// One worker has 16 partitions, so each has more sources than 16 bits can number.
#[test]
fn partitions_of_more_than_65536_sources() {
    const VERTICES: u64 = 1_500_000;
    let site = Site::new();
    let scattering = (0..VERTICES).flat_map(|id| [(id, id * 2 % VERTICES), (id, (id * 7 + 1) % VERTICES)]);
    site.write("edges.tsv", Graph(scattering.collect()).tsv());
    let cluster = Cluster::new(&site, "store").with_processes(1, "--threads 2");
    cluster.check("checksum --iterations 3 --input edges.tsv", "");
    cluster.check("sssp --source 0 --input edges.tsv", "");
}
