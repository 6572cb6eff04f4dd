//! Files of the 9th DIMACS challenge.

use std::ops::ControlFlow;

use lockstep_formats::{Batch, Listing, Reader, Weights};

use crate::support::{Folder, Graph, assert_bad_input, edges, gzip, read};

const ROADS: &str = "c a small town\nc\np sp 6 4\nc its arcs\na 1 2 803\n\na 2 1 0.5\r\na\t5  2 0\na 5 5 7\n";

#[test]
fn every_count_of_splits_gives_each_arc_and_each_declared_vertex_once() {
    let folder = Folder::new();
    let expected = Graph {
        edges: vec![(1, 2, 803.0), (2, 1, 0.5), (5, 2, 0.0), (5, 5, 7.0)],
        vertices: (1..=6).collect(),
    };
    for input in [
        folder.write("town.gr", ROADS),
        folder.write("unended.GR", ROADS.trim_end()),
        folder.write("town-t.NY.gr.gz", gzip(ROADS.as_bytes())),
        folder.write("hidden.gr", gzip(ROADS.as_bytes())),
        folder.write("town.txt", ROADS),
        folder.write("town.gz", gzip(ROADS.as_bytes())),
    ] {
        for count in 1..=ROADS.len() {
            assert_eq!(read(&input, Weights::Any, count).unwrap(), expected, "{} in {count}", input.edges);
        }
        assert!(read(&input, Weights::Ignored, 2).unwrap().edges.iter().all(|edge| edge.2 == 1.0));
    }
}

#[test]
fn a_file_of_many_reads_and_batches_is_read_whole() {
    let arcs: Vec<_> = (1..=60_000).map(|id| (id, id % 977 + 1, (id % 13) as f64)).collect();
    let lines: String =
        arcs.iter().map(|(source, target, weight)| format!("a {source} {target} {weight}\n")).collect();
    let folder = Folder::new();
    let input = folder.write("large.gr", format!("{}p sp 60000 60000\n{lines}", "c words\n".repeat(2000)));
    assert!(edges(&input) == arcs);
    assert!(read(&input, Weights::Any, 5).unwrap().vertices.into_iter().eq(1..=60_000));
}

#[test]
fn a_file_that_is_cut_short_anywhere_before_its_last_weight_is_refused() {
    let folder = Folder::new();
    for length in 1..ROADS.len() - 1 {
        let cut = &ROADS.as_bytes()[..length];
        for input in [folder.write("cut.gr", cut), folder.write("cut.gr.gz", gzip(cut))] {
            for count in [1, 9] {
                assert_bad_input(read(&input, Weights::Any, count), &["cut.gr"]);
            }
        }
    }
}

#[test]
fn a_mistake_is_named_with_its_line() {
    let folder = Folder::new();
    for (old, new, phrases) in [
        ("p sp 6 4", "p sp 6 3", ["has 4 arcs", "declares 3"]),
        ("p sp 6 4", "p max 6 4", ["line 3", "p sp VERTICES ARCS"]),
        ("p sp 6 4", "1 2", ["line 3", "no DIMACS file"]),
        ("p sp 6 4", "p sp 18446744073709551615 4", ["line 3", "too many"]),
        ("c its arcs", "p sp 6 4", ["line 4", "SOURCE TARGET WEIGHT"]),
        ("a 1 2 803", "a 0 2 803", ["line 5", "no vertex 0"]),
        ("a 5 5 7", "a 5 7 7", ["line 9", "1 to 6"]),
        ("a 5 5 7", "a 5 5 -7", ["line 9", "negative"]),
    ] {
        let input = folder.write("town.gr", ROADS.replace(old, new));
        assert_bad_input(read(&input, Weights::NonNegative, 3), &phrases);
    }
}

#[test]
fn no_split_lists_the_vertices_of_a_file_that_is_too_short_for_its_counts() {
    let (folder, huge) = (Folder::new(), 10u64.pow(15));
    let banner = "%%MatrixMarket matrix coordinate pattern general";
    for text in [
        format!("p sp {huge} {huge}\n{}", "a 1 2 3\n".repeat(100)),
        format!("{banner}\n{huge} {huge} {huge}\n{}", "1 2\n".repeat(100)),
    ] {
        let input = folder.write("edges", text);
        let listing = Listing::list(&input).unwrap();
        let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
        for split in listing.splits(4) {
            let outcome = reader.read(&split, &mut |batch| {
                assert!(matches!(batch, Batch::Edges { .. }), "vertices are listed");
                ControlFlow::Continue(())
            });
            assert_bad_input(outcome, &["declares 1000000000000000"]);
        }
    }
}

#[test]
fn an_empty_file_beside_a_whole_one_counts_as_truncated() {
    for name in ["b.gr", "b.MTX"] {
        let folder = Folder::new();
        folder.write("a.gr", ROADS);
        folder.write(name, "");
        assert_bad_input(Listing::list(&folder.input("")), &[name, "truncated"]);
    }
}
