//! Shortest paths from several sources, and predecessors that do not depend on how the work is shared.

use std::collections::BTreeMap;

use crate::support::graphs::gzip;
use crate::support::{Cluster, Site};

/// By id: the distance and the predecessor.
fn tree_in(site: &Site, output: &str) -> BTreeMap<u64, (f64, u64)> {
    let output = lockstep_reference::read_output(site.path(output).to_str().unwrap()).unwrap();
    output.ids.into_iter().zip(output.values.into_floats().into_iter().zip(output.predecessors)).collect()
}

#[test]
fn the_nearest_source_counts_and_ties_go_to_the_fewest_level_edges_and_then_the_smallest_id() {
    let site = Site::new();
    let edges = [
        // One source is as near to the other as to itself, and 3 is as near to both.
        "1 2 0\n2 3 1\n1 3 1",
        // On this cycle of no weight, the smallest id alone would have 4 and 5 name each other.
        "3 9 1\n9 5 0\n5 4 0\n4 5 0\n4 4 0",
        // The shorter way to 12 has more edges, and 13 rounds the difference away. If all edges were
        // counted, 13 would keep 12 or 9 according to which way to 12 came first.
        "1 12 4\n3 10 1\n10 11 0\n11 12 0\n12 13 1e300\n13 12 0\n9 13 1e300",
        "13 14 1.7e308\n14 15 1.7e308\n16 1 1",
    ];
    site.write("edges.txt", edges.join("\n"));
    let expected = BTreeMap::from([
        (1, (0.0, 1)),
        (2, (0.0, 2)),
        (3, (1.0, 1)),
        (4, (2.0, 5)),
        (5, (2.0, 9)),
        (9, (2.0, 3)),
        (10, (2.0, 3)),
        (11, (2.0, 10)),
        (12, (2.0, 11)),
        (13, (1e300, 9)),
        (14, (1e300 + 1.7e308, 13)),
        (15, (f64::INFINITY, 15)),
        (16, (f64::INFINITY, 16)),
    ]);
    let cluster = Cluster::start(&site, 3);
    for (format, sources, how) in
        [("parquet", "1,2", ""), ("tsv", "2 --source 1", "--strict"), ("csv", "2,1,2", "--workers 1")]
    {
        let question = format!("sssp --input edges.txt --predecessors --source {sources}");
        cluster.check_into(format, &question, &format!("--output-format {format} {how}"));
        assert_eq!(tree_in(&site, format), expected);
    }
    let job = cluster.submit("sssp --input edges.txt --source 1,77 --output unknown");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["77, which is not a vertex"]);
}

#[test]
fn roads_of_awkward_weights_have_one_tree_however_the_work_is_shared() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 5);
    for weights in ["zero", "fractional", "spread"] {
        let plain =
            format!("sssp --input generated:road?side=64&weights={weights}&one-way=20 --source 32,2080");
        cluster.check_into(weights, &plain, "");
        site.lockstep(&format!("verify {plain} --output {weights} --by-conditions")).succeeded();

        let trees = ["--workers=1", "--workers=5", "--strict", "--no-combiner"].map(|how| {
            let output = format!("{weights}{how}");
            cluster.check_into(&output, &format!("{plain} --predecessors"), how);
            tree_in(&site, &output)
        });
        assert!(trees.iter().all(|tree| *tree == trees[0]), "{weights}");
    }
}

#[test]
fn a_dimacs_file_has_the_vertices_that_it_declares() {
    let site = Site::new();
    let text = "c vertex 4 is in no arc\np sp 4 3\na 1 2 5\na 2 3 6\na 1 3 12\n";
    site.write("town.gr", text);
    site.write("town.gr.gz", gzip(text));
    site.write("cut.gr", text.replace("a 1 3 12\n", ""));
    let expected = BTreeMap::from([(1, (0.0, 1)), (2, (5.0, 1)), (3, (11.0, 2)), (4, (f64::INFINITY, 4))]);
    let cluster = Cluster::start(&site, 3);
    for input in ["town.gr", "town.gr.gz"] {
        let output = format!("from-{input}");
        cluster.check_into(&output, &format!("sssp --input {input} --source 1 --predecessors"), "");
        assert_eq!(tree_in(&site, &output), expected);
    }
    let job = cluster.submit("sssp --input cut.gr --source 1 --output cut");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["cut.gr has 2 arcs"]);
}

#[test]
fn a_symmetric_matrix_is_the_same_graph_with_and_without_undirected() {
    let site = Site::new();
    site.write("town", "%%MatrixMarket matrix coordinate real symmetric\n4 4 3\n2 1 5\n3 2 6\n3 1 12\n");
    let expected = BTreeMap::from([(1, (0.0, 1)), (2, (5.0, 1)), (3, (11.0, 2)), (4, (f64::INFINITY, 4))]);
    let cluster = Cluster::start(&site, 3);
    for (output, option) in [("as-declared", ""), ("undirected", "--undirected")] {
        let question = format!("sssp --input town --source 1 --predecessors {option}");
        assert_eq!(cluster.check_into(output, &question, "").edges, 6);
        assert_eq!(tree_in(&site, output), expected);
    }
}
