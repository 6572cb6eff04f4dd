//! What a line of text means, and what is said when it means nothing.

use lockstep_formats::Weights;
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, edges, read, string_edges, with_columns};

#[test]
fn every_dialect_gives_the_same_edges() {
    let folder = Folder::new();
    for text in [
        "1\t2\n3\t4\t0.5\n",
        "1 2\n3 4 .5",
        "1,2\r\n3,4,5e-1\r\n",
        "1,2,\n3,4,0.5,\n",
        "1;2\n3;4;0.5\n",
        "  1 \t 2  \n\n \t\r\n3   4  0.5 \n\n",
        "1 , 2\n3,\t4 ,0.5\n",
        "# comment\n% another\n1 2\n  # 5 6\n3 4 0.5\n#",
        "\u{feff}1 2\n0000000000000000000000003 4 0.5\n",
        "\"1\",\"2\"\n\"3\",\"4\",\"0.5\"\n",
        "\u{feff}# comment\n\nFromNodeId\tToNodeId\tlength\r\n1\t2\r\n3\t4\t0.5",
        "\"from node\",\"to node\",\"cost\"\n1,2\n3,4,0.5\n",
        "Weight,Target,Source\n,2,1\n0.5,4,3\n",
        ",src,dst,weight\n0,1,2,1\n1,3,4,0.5\n",
        "\tsrc\tdst\tweight\n0\t1\t2\t\n1\t3\t4\t0.5\n",
    ] {
        assert_eq!(edges(&folder.write("edges", text)), [(1, 2, 1.0), (3, 4, 0.5)], "{text:?}");
    }
}

#[test]
fn a_bad_line_is_named_with_its_file_its_number_and_a_remedy() {
    let folder = Folder::new();
    for (line, phrase) in [
        ("1 x", "\"x\" is not a vertex id"),
        ("src dst", "if this line is a header or a comment"),
        ("1;2", "the delimiter of the file's first line"),
        ("7", "needs a source and a target"),
        ("1\t\t2", "\"\" is not a vertex id"),
        ("1,000 2,000", "is not a vertex id"),
        ("1 18446744073709551616", "out of range"),
        ("-9223372036854775809 2", "out of range"),
        ("1.5 2", "whole numbers"),
        ("1 2e3", "whole numbers"),
        ("1 2 -0.5", "is negative"),
        ("1 2 NaN", "not a number"),
        ("1 2 0,5", "not a number"),
        ("1 2 3\r4 5 6", "carriage return"),
        ("# comment\r4 5", "carriage return"),
        ("\0\0 \0\0", "not text"),
    ] {
        let good = "10 20\n".repeat(500);
        let input = folder.write("edges.tsv", format!("# comment\n\n{good}{line}\n{good}"));
        for splits in [1, 2, 9] {
            assert_bad_input(read(&input, Weights::NonNegative, splits), &["edges.tsv, line 503:", phrase]);
        }
    }
}

#[test]
fn line_numbers_are_true_far_into_a_split_file() {
    let folder = Folder::new();
    let input = folder.write("edges.tsv", "1000000 2000000\n".repeat(100_000) + "oops");
    for splits in [1, 3] {
        assert_bad_input(read(&input, Weights::Ignored, splits), &["line 100001:"]);
    }
}

#[test]
fn a_malformed_first_edge_never_passes_for_a_header() {
    let folder = Folder::new();
    for line in
        ["1 x", "x 1", "1x 2y", "-1.5 -2.5", "1|2", "nan nan", "x y 0.5", "'1','2'", "x", "\u{1} \u{2}"]
    {
        let input = folder.write("edges", format!("{line}\n3 4\n"));
        assert_bad_input(read(&input, Weights::Ignored, 1), &["line 1:"]);
    }
}

#[test]
fn the_header_option_overrides_the_guess() {
    let folder = Folder::new();
    let numeric = InputSpec { header: Some(true), ..folder.write("numeric", "0,1\n5,6\n") };
    assert_eq!(edges(&numeric), [(5, 6, 1.0)]);
    let named = InputSpec { header: Some(false), ..folder.write("named", "a,b\n5,6\n") };
    assert_bad_input(read(&named, Weights::Any, 1), &["line 1:"]);
}

#[test]
fn named_columns_are_found_past_text_that_holds_delimiters() {
    let folder = Folder::new();
    for text in ["label,b,km,a\n\"x, \"\"y\"\", 9\",2,0.5,1\n", "label\tb\tkm\ta\nx 9, y\t2\t0.5\t1\n"] {
        let input = folder.write("edges", text);
        assert_eq!(edges(&with_columns(input.clone(), &["a", "b", "km"])), [(1, 2, 0.5)]);
        assert_eq!(edges(&with_columns(input, &["a", "b"])), [(1, 2, 1.0)]);
    }
}

#[test]
fn columns_that_cannot_be_found_are_refused() {
    let folder = Folder::new();
    let read_columns = |text, names| read(&with_columns(folder.write("edges", text), names), Weights::Any, 1);
    assert_bad_input(read_columns("a,b\n1,2\n", &["a", "c"]), &["no column \"c\"", "[\"a\", \"b\"]"]);
    assert_bad_input(read_columns("1,2\n", &["a", "b"]), &["needs a header"]);
    assert_bad_input(read_columns("a,b\n1,2\n", &["a"]), &["--columns takes"]);
}

#[test]
fn weights_are_checked_only_as_far_as_the_program_needs() {
    let folder = Folder::new();
    let negative = folder.write("negative", "1 2 -3\n");
    assert_eq!(edges(&negative), [(1, 2, -3.0)]);
    let words = folder.write("words", "1 2 NaN\n3 4 heavy\n");
    assert_eq!(read(&words, Weights::Ignored, 1).unwrap().edges, [(1, 2, 1.0), (3, 4, 1.0)]);
    assert_bad_input(read(&words, Weights::Any, 1), &["line 1:", "not a number"]);
}

#[test]
fn weights_have_the_bits_that_the_standard_library_gives() {
    let folder = Folder::new();
    let weights = [
        "0.1",
        "0.3",
        "123456.789012345",
        "9007199254740993",
        "0.30000000000000004",
        "5e-324",
        "1e999",
        "-0",
        "7.",
    ];
    let text: String = weights.repeat(20).iter().map(|weight| format!("1 2 {weight}\n")).collect();
    let found = read(&folder.write("edges", text), Weights::NonNegative, 1).unwrap().edges;
    let expected = weights.repeat(20).into_iter().map(|weight| weight.parse::<f64>().unwrap().to_bits());
    assert!(found.iter().map(|edge| edge.2.to_bits()).eq(expected));
}

#[test]
fn vertices_are_read_alike_whatever_is_said_of_the_edges() {
    let folder = Folder::new();
    folder.write("vertices/a", "7\tlabel\n# comment\n18446744073709551615\tname\n");
    folder.write("vertices/b", "id,label\n9,x");
    let input = InputSpec {
        vertices: Some(folder.input("vertices").edges),
        header: Some(true),
        ..with_columns(folder.write("edges", "a b\n1 2\n"), &["b", "a"])
    };
    for splits in [1, 30] {
        let graph = read(&input, Weights::Any, splits).unwrap();
        assert_eq!((graph.edges, graph.vertices), (vec![(2, 1, 1.0)], vec![7, u64::MAX, 9]));
    }
}

#[test]
fn an_endless_line_is_refused_without_being_held() {
    let folder = Folder::new();
    let input = folder.write("edges", "1 2\n");
    std::fs::File::options().write(true).open(&input.edges).unwrap().set_len(1 << 40).unwrap();
    assert_bad_input(read(&input, Weights::Any, 1), &["line 2:", "longer than"]);
}

#[test]
fn a_row_with_more_cells_than_the_first_is_refused() {
    let folder = Folder::new();
    let two = |text: &str| with_columns(folder.write("edges", text), &["1", "2"]);
    let joined = two(&["1,9\n".repeat(50), "3,45,6\n".into(), "7,8\n".repeat(50)].concat());
    assert_bad_input(read(&joined, Weights::Ignored, 1), &["line 51", "3 columns"]);
    for text in ["/a,/b\n/maps/52.5,13.4,/c\n", "/maps/52.5,13.4,/c\n/a,/b\n", "/a /b\nNew York Boston\n"] {
        assert_bad_input(string_edges(two(text)), &["line 2", "columns"]);
    }
    for (name, text) in [("v.csv", "5\n3,000\n"), ("v.txt", "4\n5 6 9\n"), ("v.txt", "4,a\n3,000,b\n5,c\n")] {
        let input = InputSpec { vertices: Some(folder.write(name, text).edges), ..two("7,8\n") };
        assert_bad_input(read(&input, Weights::Ignored, 1), &[name, "line 2", "columns"]);
    }
}

#[test]
fn a_zero_byte_is_refused_wherever_it_falls() {
    let folder = Folder::new();
    for (header, row) in [("", "10,20,0.5\n"), ("note,src,dst\n", "abc,10,20\n"), ("", "10,20\n#ab\n")] {
        for place in 0..row.len() {
            let mut text = [header, &row.repeat(100)].concat().into_bytes();
            text[header.len() + 50 * row.len() + place..][..2 * row.len()].fill(0);
            let input = folder.write("edges", text);
            assert_bad_input(read(&input, Weights::Ignored, 1), &["zero byte"]);
            if !header.is_empty() {
                assert_bad_input(string_edges(with_columns(input, &["src", "dst"])), &["zero byte"]);
            }
        }
    }
}
