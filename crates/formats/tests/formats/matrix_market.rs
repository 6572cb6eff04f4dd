//! Matrix Market files, written by hand and by SciPy.

use std::fs;

use lockstep_formats::Weights;
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{Edge, Folder, Graph, assert_bad_input, edges, gzip, read, with_columns, zstd};

const SYMMETRIC: &str = "%%MatrixMarket matrix coordinate real symmetric\n% a note\n\n  6 6 4\n2 1 803\n\n\
                         % another note\n3 3 .5\r\n 5\t2  0\n5 4 7\n";

fn sorted(mut edges: Vec<Edge>) -> Vec<Edge> {
    edges.sort_by(|a, b| a.partial_cmp(b).unwrap());
    edges
}

fn undirected(input: InputSpec) -> InputSpec {
    InputSpec { undirected: true, ..input }
}

#[test]
fn every_count_of_splits_gives_each_entry_its_mirror_image_and_each_declared_vertex_once() {
    let folder = Folder::new();
    let expected =
        [(2, 1, 803.0), (1, 2, 803.0), (3, 3, 0.5), (5, 2, 0.0), (2, 5, 0.0), (5, 4, 7.0), (4, 5, 7.0)];
    for input in [
        folder.write("matrix.mtx", SYMMETRIC),
        folder.write("unended.txt", SYMMETRIC.trim_end()),
        folder.write("marked.csv", format!("\u{feff}{}", SYMMETRIC.to_uppercase())),
        folder.write("one-percent", &SYMMETRIC[1..]),
        folder.write("matrix.gz", gzip(SYMMETRIC.as_bytes())),
        folder.write("hidden", zstd(SYMMETRIC.as_bytes())),
    ] {
        for count in 1..=SYMMETRIC.len() {
            let Graph { edges, vertices } = read(&input, Weights::Any, count).unwrap();
            assert_eq!(edges, expected, "{} in {count}", input.edges);
            assert_eq!(vertices, [1, 2, 3, 4, 5, 6]);
        }
        assert!(read(&input, Weights::Ignored, 2).unwrap().edges.iter().all(|edge| edge.2 == 1.0));
    }
}

#[test]
fn random_matrices_have_the_entries_that_scipy_reads() {
    let folder = Folder::new();
    folder.python(
        r#"
import gzip, itertools, numpy as np, scipy.io, scipy.sparse as sp
random = np.random.default_rng(15)
kinds = itertools.product(["pattern", "integer", "real"], ["general", "symmetric", "skew-symmetric"], [9, 700])
for number, (field, symmetry, size) in enumerate(kinds):
    values = lambda size: random.integers(-99, 99, size) if field == "integer" else random.normal(size=size)
    matrix = sp.random_array((size, size), density=0.2 if size < 10 else 0.04, rng=random, data_sampler=values)
    matrix = {"general": matrix, "symmetric": matrix + matrix.T, "skew-symmetric": matrix - matrix.T}[symmetry]
    matrix = sp.coo_array(matrix)
    matrix.resize(size + 3, size + 3)
    scipy.io.mmwrite(f"{number}.mtx", matrix, comment="two\nlines", field=field, symmetry=symmetry)
    open(f"{number}.gz", "wb").write(gzip.compress(open(f"{number}.mtx", "rb").read(), 1))
    back = scipy.io.mmread(f"{number}.mtx")
    with open(f"{number}.expected", "w") as file:
        print(back.shape[0], file=file)
        for row, column, value in zip(back.row, back.col, back.data):
            print(row + 1, column + 1, float(value), file=file)
"#,
    );
    for number in 0..18 {
        let text = fs::read_to_string(folder.input(&format!("{number}.expected")).edges).unwrap();
        let numbers: Vec<f64> = text.split_whitespace().map(|word| word.parse().unwrap()).collect();
        let entries = numbers[1..].chunks(3).map(|entry| (entry[0] as u64, entry[1] as u64, entry[2]));
        let expected = sorted(entries.collect());
        for (extension, splits) in [("mtx", 1), ("mtx", 11), ("gz", 2)] {
            let name = format!("{number}.{extension}");
            let graph = read(&folder.input(&name), Weights::Any, splits).unwrap();
            assert!(graph.vertices.into_iter().eq(1..=numbers[0] as u64), "{name} in {splits}");
            assert!(sorted(graph.edges) == expected, "{name} in {splits}");
        }
    }
}

#[test]
fn a_banner_is_found_in_a_zstd_block_that_is_longer_than_the_first_read() {
    let entries: Vec<Edge> = (1..=40_000).map(|row| (row, row * row % 39_989 + 1, 1.0)).collect();
    let lines: String = entries.iter().map(|(row, column, _)| format!("{row} {column}\n")).collect();
    let text = format!("%%MatrixMarket matrix coordinate pattern general\n40000 40000 40000\n{lines}");
    assert!(edges(&Folder::new().write("matrix.zst", zstd(text.as_bytes()))) == entries);
}

#[test]
fn an_undirected_job_is_given_no_mirror_images_because_it_adds_its_own() {
    let folder = Folder::new();
    let stored = [(2, 1, 803.0), (3, 3, 0.5), (5, 2, 0.0), (5, 4, 7.0)];
    assert_eq!(edges(&undirected(folder.write("matrix", SYMMETRIC))), stored);

    let skew = folder.write("skew", SYMMETRIC.replace("symmetric", "skew-symmetric"));
    assert_bad_input(read(&skew, Weights::NonNegative, 1), &["line 1", "negative"]);
    assert_bad_input(read(&undirected(skew.clone()), Weights::Any, 1), &["line 1", "--undirected"]);
    assert_eq!(read(&undirected(skew), Weights::Ignored, 1).unwrap().edges.len(), 4);
}

#[test]
fn a_file_that_is_cut_short_anywhere_before_its_last_value_is_refused() {
    let folder = Folder::new();
    for length in 1..SYMMETRIC.len() - 1 {
        let cut = &SYMMETRIC.as_bytes()[..length];
        for input in [folder.write("cut.mtx", cut), folder.write("cut.mtx.gz", gzip(cut))] {
            for count in [1, 9] {
                assert_bad_input(read(&input, Weights::Any, count), &["cut.mtx"]);
            }
        }
    }
}

#[test]
fn a_mistake_or_a_matrix_that_is_no_graph_is_refused_with_the_reason() {
    let folder = Folder::new();
    for (old, new, phrases) in [
        ("6 6 4", "6 6 3", ["has 4 entries", "declares 3"]),
        ("6 6 4", "6 6 5", ["has 4 entries", "truncated"]),
        ("6 6 4", "6 7 4", ["line 4", "6 rows and 7 columns"]),
        ("6 6 4", "6 6", ["line 4", "ROWS COLUMNS ENTRIES"]),
        ("6 6 4", "99999999999 99999999999 4", ["line 4", "too many"]),
        ("real", "complex", ["line 1", "complex"]),
        ("coordinate", "array", ["line 1", "dense"]),
        ("matrix", "vector", ["line 1", "banner"]),
        (" symmetric", "", ["line 1", "banner"]),
        ("%%MatrixMarket", "% no", ["banner", "rename"]),
        ("real", "pattern", ["line 5", "ROW COLUMN,"]),
        ("2 1 803", "2 1", ["line 5", "ROW COLUMN VALUE"]),
        ("2 1 803", "2 1 803 4", ["line 5", "ROW COLUMN VALUE"]),
        ("2 1 803", "2 0 803", ["line 5", "no vertex 0"]),
        ("2 1 803", "-2 1 803", ["line 5", "ROW COLUMN VALUE"]),
        ("5 4 7", "7 4 7", ["line 10", "1 to 6"]),
        ("5 4 7", "5 4 -7", ["line 10", "negative"]),
        ("5 4 7", "5 4 nan", ["line 10", "not a number"]),
    ] {
        let input = folder.write("matrix.mtx", SYMMETRIC.replace(old, new));
        assert_bad_input(read(&input, Weights::NonNegative, 3), &phrases);
    }
}

#[test]
fn options_that_would_be_ignored_are_refused() {
    let folder = Folder::new();
    for text in [SYMMETRIC, "p sp 2 1\na 1 2 3\n"] {
        let input = folder.write("graph", text);
        let reversed = with_columns(input.clone(), &["to", "from"]);
        assert_bad_input(read(&reversed, Weights::Any, 1), &["leave out --columns"]);
        let strings = InputSpec { ids: Ids::String, ..input.clone() };
        assert_bad_input(read(&strings, Weights::Any, 1), &["leave out --ids string"]);
        let vertices = InputSpec { vertices: Some(input.edges), ..folder.write("edges", "1 2\n") };
        assert_bad_input(read(&vertices, Weights::Any, 1), &["not a list of vertices"]);
    }
}

#[test]
fn a_symmetric_matrix_may_use_either_triangle_for_an_entry_but_not_both() {
    let folder = Folder::new();
    let ending_in = |entry| folder.write("matrix.mtx", SYMMETRIC.replace("5 4 7", entry));
    assert!(edges(&ending_in("4 5 1.5D+01")).ends_with(&[(4, 5, 15.0), (5, 4, 15.0)]));
    for undirected in [false, true] {
        let input = InputSpec { undirected, ..ending_in("1 2 803") };
        assert_bad_input(read(&input, Weights::Any, 1), &["both 2 1 and 1 2"]);
    }
}

#[test]
fn mirror_images_that_lie_far_apart_are_refused() {
    let text = format!(
        "%%MatrixMarket matrix coordinate pattern symmetric\n2 2 9002\n2 1\n{}1 2\n",
        "1 1\n".repeat(9000)
    );
    assert_bad_input(read(&Folder::new().write("matrix.mtx", text), Weights::Any, 1), &["both 2 1 and 1 2"]);
}
