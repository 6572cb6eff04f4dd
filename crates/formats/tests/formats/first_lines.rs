//! What stands at the top of a text file. A line that could be a header, a comment or a row is never guessed at.

use lockstep_formats::{Listing, Result, Weights};
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{Folder, assert_bad_input, edges, read, string_edges, string_vertices, with_columns};

fn with_header(input: InputSpec, header: bool) -> InputSpec {
    InputSpec { header: Some(header), ..input }
}

fn with_vertices(folder: &Folder, name: &str, text: &str, column: Option<&str>) -> InputSpec {
    let (vertices, vertex_column) = (Some(folder.write(name, text).edges), column.map(Into::into));
    InputSpec { vertices, vertex_column, ..folder.write("edges", "5 6\n") }
}

fn vertices(name: &str, text: &str, column: Option<&str>) -> Result<Vec<u64>> {
    read(&with_vertices(&Folder::new(), name, text, column), Weights::Any, 2).map(|graph| graph.vertices)
}

fn strings(name: &str, text: &str, column: Option<&str>) -> Result<Vec<String>> {
    string_vertices(with_vertices(&Folder::new(), name, text, column))
}

#[test]
fn the_header_option_never_drops_the_edge_below_a_comment() {
    let folder = Folder::new();
    let snap = with_header(folder.write("roads", "# Roads\n# FromNodeId\tToNodeId\n0\t1\n2\t3\n"), true);
    assert_eq!(edges(&snap), [(0, 1, 1.0), (2, 3, 1.0)]);
    assert_eq!(string_edges(snap).unwrap(), ["0|1|1", "2|3|1"]);
    for text in ["# follower followee\n10 11\n2 3\n", "#a,b\n10,11\n2,3\n", "% 4 vertices\n10 11\n2 3\n"] {
        let input = with_header(with_columns(folder.write("edges", text), &["1", "2"]), true);
        assert_bad_input(Listing::list(&input), &["line 2", "--no-header"]);
        assert_eq!(edges(&with_header(input, false)).len(), 2);
    }
    let words = with_header(folder.write("edges.csv", "# follower,followee\nann,bob\ncy,di\n"), true);
    assert_bad_input(string_edges(with_columns(words.clone(), &["1", "2"])), &["--no-header"]);
    assert_eq!(string_edges(with_columns(words, &["follower", "followee"])).unwrap().len(), 2);
    let numbered = with_header(folder.write("edges.csv", "# made today\n0,1\n5,6\n"), true);
    assert_eq!(edges(&with_columns(numbered, &["name:0", "name:1"])), [(5, 6, 1.0)]);
}

#[test]
fn what_pandas_writes_above_and_beside_unnamed_columns_is_refused() {
    let folder = Folder::new();
    for (text, columns) in [
        ("0,1\n1,2\n", &[][..]),
        ("0;1;2\n1;2;0.5\n", &[]),
        ("# made today\n0,1\n1,2\n", &[]),
        ("0\t1\n100\t200\n", &[]),
        (" 0 1\n0 100 200\n", &[]),
        (",0,1\n0,100,200\n", &["2", "3"]),
        ("index,0,1\n0,100,200\n", &["2", "3"]),
        ("0,1,kind\n100,200,road\n", &[]),
        ("0,1,2,3\n5,6,7,8\n", &["1", "2"]),
        ("1,0\n100,200\n", &[]),
        ("1\t0\t2\n100\t200\t5\n", &[]),
    ] {
        let input = with_columns(folder.write("edges", text), columns);
        assert_bad_input(Listing::list(&input), &["pandas", "--no-header", "--header"]);
        assert_bad_input(string_edges(input), &["pandas"]);
    }
    assert_bad_input(Listing::list(&folder.write("edges", "0\t1\tweight\n1\t2\t0.5\n")), &["--header"]);
    assert_eq!(edges(&with_header(folder.write("edges", "0,1\n1,2\n"), false)).len(), 2);
    assert_eq!(edges(&folder.write("edges", "1,0\n2,0\n")).len(), 2);
    for text in ["0,10,20\n1,30,40\n", "0\t10\t20\n1\t30\t40\n2\t50\t60\n"] {
        assert_bad_input(Listing::list(&folder.write("edges", text)), &["index", "--columns"]);
        assert_eq!(edges(&with_columns(folder.input("edges"), &["2", "3"]))[0], (10, 20, 1.0));
    }
    for (text, row, header) in [("0\n7\n", &[0, 7][..], &[7][..]), ("0,1\n7,8\n", &[0, 7], &[7])] {
        for column in [None, Some("1")] {
            assert_bad_input(vertices("v.csv", text, column), &["position:1", "name:0"]);
        }
        assert_eq!(vertices("v.csv", text, Some("position:1")).unwrap(), row);
        assert_eq!(vertices("v.csv", text, Some("name:0")).unwrap(), header);
    }
    for text in ["0,70\n1,80\n", "0\t70\n1\t80\n", "3,000\n", "4 5 6\n"] {
        assert_bad_input(vertices("listed", text, None), &["--vertex-column"]);
    }
}

#[test]
fn ordinary_lists_need_no_option_whatever_they_start_with() {
    let folder = Folder::new();
    for (name, text) in [
        ("email.txt", "0 1\n2 3\n2 4\n"),
        ("snap.txt", "# Nodes: 4 Edges: 2\n0\t1\n100\t200\n"),
        ("graphalytics.e", "0 1\n100 200\n"),
        ("generated/part-00000.csv", "0,1\n100,200\n1,0\n"),
        ("spark/part-00000-9f1c2b7e-5d0a-4c3e-8a6b-1e2d3c4b5a69-c000.csv", "0,1\n0,20\n"),
        ("hadoop/part-r-00000", "0,1\n1,2\n"),
        ("small.tsv", "7\t5\n1\t2\n3\t4\n6\t7\n2\t5\n1\t6\n"),
        ("path.tsv", "0\t1\t2\n1\t2\t5\n2\t3\t4\n"),
        ("star.tsv", "0\t9\t2\n1\t9\t5\n2\t9\t4\n"),
        ("weighted.csv", "0,7,0.5\n1,8,2.0\n"),
        ("named.csv", "src,dst,weight\n0,1,2\n1,5,3\n"),
    ] {
        let rows = text.lines().filter(|line| !line.starts_with(['#', 's'])).count();
        assert_eq!(edges(&folder.write(name, text)).len(), rows, "{name}");
    }
    for (name, text, expected) in [
        ("v.csv", "0\n1\n", [0, 1]),
        ("v.csv", "0,Paris\n70,Rome\n", [0, 70]),
        ("departments.txt", "0 1\n1 21\n", [0, 1]),
        ("graph.v", "0\n70\n", [0, 70]),
        ("out/part-00000.csv", "0,1\n70,1\n", [0, 70]),
        ("pages.txt", "0 Paris\n1 New York\n", [0, 1]),
    ] {
        assert_eq!(vertices(name, text, None).unwrap(), expected, "{name}");
    }
}

#[test]
fn a_first_row_that_resembles_a_header_is_not_dropped() {
    let folder = Folder::new();
    for column in [None, Some("1")] {
        assert_eq!(vertices("v.csv", "17,node\n18,way\n", column).unwrap(), [17, 18]);
        assert_bad_input(vertices("v.csv", "17,node\n", column), &["position:1"]);
        assert_bad_input(vertices("v.csv", "NULL\n18\n", column), &["line 1"]);
        assert_bad_input(strings("v.csv", "ID\nIN\n", column), &["position:1"]);
    }
    assert_eq!(vertices("v.csv", "2019,id\n30,7\n", None).unwrap(), [7]);
    assert_bad_input(vertices("v.txt", "0\n1\n", Some("0")), &["name:0"]);
    assert_bad_input(strings("v.csv", "node\nway\n", Some("1")), &["position:1"]);
    assert_eq!(strings("v.csv", "ID\nIN\n", Some("position:1")).unwrap(), ["ID", "IN"]);
    assert_eq!(strings("v.csv", "ID\nIN\n", Some("ID")).unwrap(), ["IN"]);
    assert_eq!(strings("v.csv", "id\nID\n", None).unwrap(), ["ID"]);
    for (text, ids) in [("ID\t0.5\nIN\t0.5\n", ["ID", "IN"]), ("ID\tDE\nDE\tDE\n", ["ID", "DE"])] {
        assert_eq!(strings("out/part-00000.tsv", text, Some("position:1")).unwrap(), ids);
        for column in [None, Some("1")] {
            assert_bad_input(strings("out/part-00000.tsv", text, column), &["position:1"]);
        }
    }
    for text in ["0 1\n2 3\n", "1 0\n0 2\n"] {
        let input = with_columns(folder.write("edges", text), &["0", "1"]);
        assert_bad_input(Listing::list(&input), &["positions from 1"]);
        assert_bad_input(string_edges(input), &["positions from 1"]);
    }
}

#[test]
fn a_header_does_not_become_an_edge_between_strings() {
    let folder = Folder::new();
    for (text, phrase) in [
        ("\u{feff}src,dst\na,b\n\u{feff}src,dst\nb,c\n", "byte order mark"),
        ("\u{feff}v1,v3\n\u{feff}v2,v3\n", "byte order mark"),
        ("source,target\na,b\nSource,Target\n", "repeats the header"),
        ("# src\tdst\na\tb\n# src\tdst\n", "repeats the header"),
        ("org.name,person.name\na,b\n", "--no-header"),
        ("payer,payee,net.amount\na,b,3\n", "--no-header"),
        ("follower,followee,2019\na,b,3\n", "--no-header"),
    ] {
        let input = with_columns(folder.write("edges", text), &["1", "2"]);
        assert_bad_input(string_edges(input), &[phrase]);
    }
    let reversed = folder.write("edges", "com.example,org.wikipedia\ncom.other,de.example\n");
    assert_eq!(string_edges(reversed).unwrap().len(), 2);
}

#[test]
fn a_row_or_a_header_is_not_taken_for_a_comment() {
    let folder = Folder::new();
    for value in ["#NUM!", "#DIV/0!", "#NULL!", "#SPILL!", "#¡REF!", "#NV", "#####"] {
        let input = folder.write("edges", format!("src,dst\n1,2\n{value},5\n"));
        assert_bad_input(read(&input, Weights::Any, 1), &["line 3", value]);
    }
    for text in [
        "#,follower,followee\n1,10,20\n",
        "# id,follower,followee\n1,10,20\n",
        "# columns: dst src\n10 20\n",
        "# columns: number src dst\n1 10 20\n",
        "# 1 is the target, 2 is the source\n10 20\n",
    ] {
        assert_bad_input(Listing::list(&folder.write("edges", text)), &["comment", "--columns"]);
    }
    for text in ["% of votes\tpoll\nann\tbob\n", "# of votes,poll\n"] {
        assert_bad_input(
            string_edges(with_header(folder.write("edges", text), false)),
            &["comment or a row"],
        );
    }
    let tags = folder.write("edges", "# weight,src,dst\n#rust,1,2\n7,3,4\n");
    assert_bad_input(read(&tags, Weights::Ignored, 1), &["comment or a row"]);
    let prose = "# Links to pages, taken from a crawl\n#TODO\n#####\n# follower followee\n1 2\n#3 4\n";
    assert_eq!(edges(&folder.write("edges", prose)), [(1, 2, 1.0)]);
}

#[test]
fn a_first_line_that_may_give_the_counts_is_refused() {
    let folder = Folder::new();
    for (vertices, count) in [(5, 6), (90, 60), (1_000, 20_000)] {
        let rows = String::from_iter((0..count).map(|row| format!("{} {}\n", row * 7 % vertices, row % 5)));
        for counts in [format!("{vertices} {count}"), format!("{vertices} {vertices} {count}")] {
            let input = folder.write("edges", format!("{counts}\n{rows}"));
            assert_bad_input(Listing::list(&input), &["numbers of vertices and edges", "--no-header"]);
            assert_bad_input(Listing::list(&InputSpec { ids: Ids::String, ..input.clone() }), &["line 1"]);
            assert_eq!(edges(&with_header(input, false)).len(), count + 1);
        }
    }
}

fn lines_of(edges: impl IntoIterator<Item = (u64, u64)>) -> String {
    edges.into_iter().map(|(source, target)| format!("{source}\t{target}\n")).collect()
}

#[test]
fn a_first_edge_between_the_greatest_ids_is_not_taken_for_the_counts() {
    let folder = Folder::new();
    let small = |rows| (0..rows).map(|row| (row * 7 % 50, row % 11));
    for text in [
        lines_of((0..100).rev().map(|id| (id, id + 1))),
        lines_of((0..3_000).rev().map(|id| (id, id + 1))),
        lines_of((0..100).rev().map(|leaf| (100, leaf))),
        lines_of([(1_000, 2_000)].into_iter().chain(small(200))),
        lines_of([(1 << 63, u64::MAX)].into_iter().chain(small(2_000))),
    ] {
        assert_eq!(edges(&folder.write("edges.tsv", &text)).len(), text.lines().count());
    }
    let counted_both_ways = lines_of([(50, 400)].into_iter().chain(small(200)));
    assert_bad_input(Listing::list(&folder.write("edges.tsv", counted_both_ways)), &["numbers of vertices"]);
}

#[test]
fn the_header_of_pandas_is_noticed_above_small_ids_where_the_rows_tell_it_apart() {
    let folder = Folder::new();
    let weighted = String::from_iter((0..30).map(|row| format!("{}\t{}\t{row}.0\n", row % 7, row % 5)));
    for (name, text) in [
        ("edges.tsv", format!("0\t1\t2\n{weighted}")),
        ("part-00000.csv", format!("0\t1\t2\n{weighted}").replace('\t', ",")),
        ("part-0.csv", "0,1\n40,17\n3,25\n".to_owned()),
    ] {
        assert_bad_input(Listing::list(&folder.write(name, text)), &["pandas", "--header"]);
    }
    assert_eq!(edges(&folder.write("edges.tsv", format!("0\t1\t2.0\n{weighted}"))).len(), 31);
}

#[test]
fn string_vertices_in_a_csv_are_split_at_its_delimiter_or_refused() {
    for column in [None, Some("1"), Some("position:1")] {
        for (name, text) in [
            ("v.csv", "a.org\t7\nb.org\t7\n"),
            ("v.csv", "\"a.org\";7\nb.org;7\n"),
            ("V.CSV", "a.org,7\nb.org,7\n"),
        ] {
            assert_eq!(strings(name, text, column).unwrap(), ["a.org", "b.org"], "{name}: {text}");
        }
        for text in ["a.org;7\nb.org;7\n", "a.org;0,5\nb.org;0,5\n"] {
            assert_bad_input(strings("v.csv", text, column), &["several delimiters"]);
        }
    }
    for (text, ids) in [
        ("Le Mans\t0,5\nLyon\t0,5\n", ["Le Mans", "Lyon"]),
        ("a.org,x;y\nb.org,x;z\n", ["a.org", "b.org"]),
        ("Le Mans\nLyon\n", ["Le Mans", "Lyon"]),
        ("/a;session=1\n/b\n", ["/a;session=1", "/b"]),
    ] {
        assert_eq!(strings("v.csv", text, Some("1")).unwrap(), ids);
    }
}

#[test]
fn one_odd_row_does_not_leave_the_string_vertices_of_a_csv_unsplit() {
    for text in ["/a;session=1\t7\n/b\t7\n", "/a;session=1\t0,5\n/b\t0,5\n", "/a;session=1,7\n/b,7\n"] {
        assert_eq!(strings("v.csv", text, Some("1")).unwrap(), ["/a;session=1", "/b"], "{text}");
    }
    let late_tab = format!("{}lyon\t7\n", "paris\n".repeat(5000));
    for text in ["lyon;7\n# the end\n", "lyon;7\nparis;8\nnice\n", "nice\nlyon\t7\n", &late_tab] {
        assert_bad_input(strings("v.csv", text, Some("1")), &["several delimiters"]);
    }
    assert_eq!(strings("v.csv", "a\n\"b\tc\"\n", Some("1")).unwrap(), ["a", "b\tc"]);
    assert_eq!(strings("v.csv", "a,1\nb\tc,2\n", Some("1")).unwrap(), ["a", "b\tc"]);
}
