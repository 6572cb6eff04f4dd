//! Which column is taken for what. A table is either read as its names say, or refused with the option to pass.

use lockstep_formats::{Listing, Weights};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, edges, read, string_edges, with_columns};

#[test]
fn an_empty_cell_does_not_shift_the_columns() {
    let folder = Folder::new();
    for delimiter in ["\t", ",", ";"] {
        let write = |text: &str| folder.write("edges", text.replace('|', delimiter));
        // There are enough rows for the vectorised parsers to take some.
        let seen = write(&format!("src|dst|weight|seen\n{}", "1|2||1700000000\n".repeat(50)));
        assert_eq!(edges(&seen), [(1, 2, 1.0); 50]);
        assert_eq!(edges(&with_columns(seen, &["src", "dst", "weight"])), [(1, 2, 1.0); 50]);
        for text in ["src|dst|weight\n3||2\n", "1|2|5\n3||2\n", "1|2\n|3|2\n"] {
            assert_bad_input(read(&write(text), Weights::Ignored, 1), &["line 2", "\"\" is not a vertex id"]);
        }
    }
}

#[test]
fn a_row_whose_columns_may_have_shifted_is_refused() {
    let folder = Folder::new();
    for (top, good, bad) in [
        ("src dst weight seen\n", "1 2 3 4\n", "1 2  1700000000\n"),
        ("src dst weight\n", "1 2 3\n", "3  2\n"),
        ("", "1 2 3\n", " 3 2\n"),
        ("src dst\n", "1 2\n", "1 5 6\n"),
        ("src,dst,weight\n", "1,2,3\n", "1,2,0,5\n"),
        ("", "1,2,3\n", "1,2,0,5\n"),
        ("id,src,dst,weight\n", "1,2,3,4\n", "1,2,3\n"),
        ("src,dst,note\n", "1,2,x\n", "1,2,\"two\n3,4,lines\"\n"),
        ("", "1\t2\n", "1,000\n"),
        ("src,dst\n", "1,2\n", "#N/A,2\n"),
        ("src,dst\n", "1,2\n", "dst,src\n"),
    ] {
        let input = folder.write("edges", [top, &good.repeat(50), bad, &good.repeat(50)].concat());
        let line = format!("line {}:", 51 + top.lines().count());
        for weights in [Weights::Ignored, Weights::Any] {
            assert_bad_input(read(&input, weights, 1), &[&line]);
        }
    }
}

#[test]
fn names_decide_in_any_order_and_case() {
    let folder = Folder::new();
    for text in [
        "id,source,destination,weight\n9,1,2,5\n",
        "destination,source,cost\n2,1,5\n",
        "src,dst,year,distance\n1,2,1999,5\n",
        "length,TO_URL,from_url,Weight\n9,2,1,5\n",
        "Unnamed: 0,page_id_from,page_id_to,weight,valid_from\n9,1,2,5,9\n",
        "tag,src,dst,weight\n#rust,1,2,5\n",
        "# Nodes: 2\n# ToNodeId\tFromNodeId\tweight\n2\t1\t5\n",
        ",column0,column1,column2\n9,1,2,5\n",
    ] {
        assert_eq!(edges(&folder.write("edges", text)), [(1, 2, 5.0)], "{text:?}");
    }
    assert_eq!(edges(&folder.write("edges", "id,source,destination\n9,1,2\n")), [(1, 2, 1.0)]);
    assert_eq!(edges(&with_columns(folder.write("edges", "#x,2,1,9,5\n"), &["3", "2", "5"])), [(1, 2, 5.0)]);
}

#[test]
fn what_names_do_not_settle_is_refused_when_the_input_is_listed() {
    let folder = Folder::new();
    for (text, shown) in [
        (",follower,followee\n0,1,2\n", "[\"\", \"follower\", \"followee\"]"),
        ("cited,citing\n1,2\n", "\"cited\""),
        ("source,from,to\n1,2,3\n", "\"from\""),
        ("src,dst,dst\n1,2,3\n", "\"dst\", \"dst\""),
        ("a,b,valid_from,valid_to\n1,2,3,4\n", "\"valid_to\""),
        ("1 2 3 4\n", "4 columns"),
    ] {
        assert_bad_input(Listing::list(&folder.write("edges", text)), &[shown, "--columns"]);
    }
    let twice = folder.write("edges", "a,b,b\n1,2,3\n");
    assert_bad_input(Listing::list(&with_columns(twice.clone(), &["a", "b"])), &["several columns \"b\""]);
    assert_bad_input(Listing::list(&with_columns(twice.clone(), &["a", "a"])), &["chosen twice"]);
    assert_eq!(edges(&with_columns(twice, &["1", "3"])), [(1, 3, 1.0)]);
}

#[test]
fn a_comment_that_may_be_prose_does_not_move_the_columns() {
    let folder = Folder::new();
    for text in ["# format: src dst\n1 2 5\n", "# source -> target\n1 2 5\n", "# dst src\n2 1 5\n"] {
        assert_bad_input(read(&folder.write("edges", text), Weights::Ignored, 1), &["comment", "--columns"]);
        assert!(read(&with_columns(folder.write("edges", text), &["1", "2"]), Weights::Ignored, 1).is_ok());
    }
    assert_eq!(edges(&folder.write("edges", "# dst src\n# made today\n2 1\n")), [(1, 2, 1.0)]);
    assert_eq!(edges(&folder.write("edges", "# src dst\n1 2 5\n")), [(1, 2, 5.0)]);
    assert_eq!(edges(&folder.write("edges", "# edges from source to target\n1 2\n")), [(1, 2, 1.0)]);
}

#[test]
fn between_spaces_an_empty_cell_in_the_first_line_does_not_shift_the_columns() {
    let folder = Folder::new();
    for text in [" src dst weight\n0 10 20 \n1 20 30 \n", " src label dst\n0 10  20\n"] {
        let input = folder.write("edges", text);
        assert_bad_input(read(&input, Weights::Ignored, 1), &["index=False"]);
        assert_bad_input(string_edges(input), &["index=False"]);
    }
    let many = "10 20 5\n".repeat(3000);
    for text in [" 70 3\n10 20 5\n", "70  3\n10 20 5\n", &format!("1 2 \n{many}30  4\n{many}")] {
        assert_bad_input(read(&folder.write("edges", text), Weights::Ignored, 3), &["empty cell"]);
    }
    for text in
        [" src dst\n1000  20\n  10  20\n", " src dst\n 1 2\n 2 3\n", " 1  2\n10 20\n", "1 2 \n2 3 5\n"]
    {
        assert_eq!(edges(&folder.write("edges", text)).len(), 2, "{text}");
    }
}

#[test]
fn between_spaces_empty_weights_hide_neither_a_numbered_header_nor_a_later_gap() {
    let folder = Folder::new();
    let numbered = folder.write("edges", " 0 1 2\n0 10 20 \n1 20 30 \n");
    assert_bad_input(read(&numbered, Weights::Ignored, 1), &["pandas"]);
    let with_a_late_gap = |row: &str| folder.write("edges", format!("{}30  4\n", row.repeat(3000)));
    assert_bad_input(read(&with_a_late_gap("1 2 \n"), Weights::Ignored, 3), &["empty cell"]);
    for row in ["1 2\n", "1  2 \n"] {
        assert_eq!(edges(&with_a_late_gap(row)).len(), 3001, "{row}");
    }
}

#[test]
fn between_spaces_a_gap_among_empty_weights_is_refused_wherever_it_is() {
    let folder = Folder::new();
    for text in ["1 2 \n30  4\n", "1 2 \r\n 30 4\r\n", "30  4\n1 2 \n"] {
        assert_bad_input(read(&folder.write("edges", text), Weights::Ignored, 1), &["empty cell"]);
    }
    let strings = with_columns(folder.write("edges", "ann bob \nbob ann \nann  4\n"), &["1", "2"]);
    assert_bad_input(string_edges(strings), &["empty cell"]);
    let commented = format!("1 2 \n# a comment\n{}30  4\n", "1 2 \n".repeat(3000));
    assert_bad_input(read(&folder.write("edges", commented), Weights::Ignored, 3), &["empty cell"]);
    let indexed = folder.write("edges", " src dst weight\n0 10 20 \n# a comment here too\n1 20 30 \n");
    assert_bad_input(read(&indexed, Weights::Ignored, 1), &["index=False"]);
    for text in ["1 2 \n3 4 \n", "1  2\n3  4\n", " 1 2\n 3 4\n", "1  2 \n10 2 \n", "1 2 \n3 4 5\n"] {
        assert_eq!(edges(&folder.write("edges", text)).len(), 2, "{text}");
    }
}

#[test]
fn given_names_are_not_looked_up_in_a_comment_that_may_be_prose() {
    let folder = Folder::new();
    let under = |comment: &str, columns| {
        with_columns(folder.write("edges", format!("# {comment}\n1 2 3\n")), columns)
    };
    for comment in ["a cites b", "a -> b", "b to a", "columns: a b", "columns:\ta\tb", "columns:, a, b"] {
        assert_bad_input(Listing::list(&under(comment, &["a", "b"])), &["comment", "positions"]);
        assert_eq!(edges(&under(comment, &["1", "2"])), [(1, 2, 1.0)]);
    }
    for comment in ["a weight b", "a\tyear\tb", "a, year, b"] {
        assert_eq!(edges(&under(comment, &["a", "b"])), [(1, 3, 1.0)], "{comment}");
    }
    assert_eq!(edges(&under("a km b", &["a", "b", "km"])), [(1, 3, 2.0)]);
    assert_eq!(edges(&under("year a b", &["a", "b"])), [(2, 3, 1.0)]);
}

#[test]
fn an_unclear_weight_stops_only_a_program_that_uses_weights() {
    let folder = Folder::new();
    for text in ["src,dst,year\n1,2,7\n", "src,dst,cost,length\n1,2,7,7\n", "# from to sign\n1 2 7\n"] {
        let input = folder.write("edges", text);
        assert_eq!(read(&input, Weights::Ignored, 1).unwrap().edges, [(1, 2, 1.0)]);
        assert_bad_input(read(&input, Weights::Any, 1), &[",WEIGHT to choose one", "a weight of 1"]);
        assert_eq!(edges(&with_columns(input.clone(), &["1", "2"])), [(1, 2, 1.0)]);
        assert_eq!(edges(&with_columns(input, &["1", "2", "3"])), [(1, 2, 7.0)]);
    }
    for weight in ["0,5", "NA", "NULL", "\\N"] {
        let input = folder.write("edges", format!("src;dst;weight\n1;2;{weight}\n"));
        assert_bad_input(read(&input, Weights::Any, 1), &["line 2", "is not a number"]);
    }
}

#[test]
fn the_files_of_a_folder_may_differ_in_order_but_not_in_meaning() {
    let two = |first, second| {
        let folder = Folder::new();
        folder.write("a", first);
        folder.write("b", second);
        read(&folder.input(""), Weights::Any, 3).map(|graph| graph.edges)
    };
    assert_eq!(two("src,dst\n1,2\n", "DST\tSRC\n4\t3\n"), Ok(vec![(1, 2, 1.0), (3, 4, 1.0)]));
    assert_eq!(two("src,dst\n1,2\n", "3,4\n"), Ok(vec![(1, 2, 1.0), (3, 4, 1.0)]));
    assert_bad_input(two("dst,src\n2,1\n", "4,3\n"), &["/a, line 1", "/b the source is column 1"]);
    assert_bad_input(two("src,dst,weight\n1,2,5\n", "src,dst\n3,4\n"), &["the same header"]);
}

#[test]
fn the_ids_of_vertices_are_found_by_name() {
    let folder = Folder::new();
    folder.python("pq.write_table(pa.table({'age': [30], 'ID': [7]}), 'people.parquet')");
    folder.write("people.csv", "age,id\n30,7\n");
    folder.write("indexed.csv", ",person\n0,7\n");
    folder.write("unclear.csv", "age,person\n30,7\n");
    let vertices = |name, column: Option<&str>| {
        let (vertices, vertex_column) = (Some(folder.input(name).edges), column.map(Into::into));
        let input = InputSpec { vertices, vertex_column, ..folder.write("edges", "1 2\n") };
        read(&input, Weights::Any, 1).map(|graph| graph.vertices)
    };
    for name in ["people.parquet", "people.csv", "indexed.csv"] {
        assert_eq!(vertices(name, None), Ok(vec![7]), "{name}");
    }
    assert_bad_input(vertices("unclear.csv", None), &["[\"age\", \"person\"]", "--vertex-column"]);
    assert_eq!(vertices("unclear.csv", Some("person")), Ok(vec![7]));
}

#[test]
fn with_string_ids_a_first_line_is_settled_by_its_names_or_refused() {
    let folder = Folder::new();
    for (text, edge) in [
        ("to_url,from_url\nb,a\n", "a|b|1"),
        ("\"src\"\t\"dst\"\n\"a\"\t\"b\tc\"\n", "a|b\tc|1"),
        ("# from\tto\n#a\t%b\n", "#a|%b|1"),
        ("http://a\tb\n", "http://a|b|1"),
        ("a b 2\n", "a|b|2"),
        ("0\t1\n", "0|1|1"),
    ] {
        assert_eq!(string_edges(folder.write("edges", text)).unwrap(), [edge]);
    }
    for (text, phrase) in [
        ("alice,bob\n", "pass --no-header"),
        ("0,1\nalice,bob\n", "pass --no-header"),
        ("http://a;b;0,5\n", "several delimiters"),
        ("http://a\tknows\tb\n", "--columns"),
        ("src,dst\na,b\ndst,src\n", "repeats the header"),
        ("src\tdst\na\t\\N\n", "null"),
        ("src\tdst\na\t\"b\"\n", "--no-quotes"),
        ("src dst\na b\n# note\n", "comments must come before"),
    ] {
        assert_bad_input(string_edges(folder.write("edges", text)), &[phrase]);
    }
}

#[test]
fn a_first_line_of_string_ids_is_an_edge_if_it_is_like_the_rows_below() {
    let folder = Folder::new();
    for text in [
        "v17,v3\nv4,v5\n",
        "v17,v3\n",
        "v0 v1\nv1 v2\n",
        "page_1\tpage_2\r\npage_2\tpage_3\r\n",
        "example.com,example.de\na,b\n",
        "bbc.co.uk,lemonde.fr\nox.ac.uk,b\n",
        "10.0.0.1,10.0.0.2\n10.0.0.3,10.0.0.4\n",
        "fe12ab9c,c0ffee00\na,b\n",
        "alice,bob\nbob,carol\ncarol,alice\n",
    ] {
        assert_eq!(
            string_edges(folder.write("edges", text)).unwrap().len(),
            text.lines().count(),
            "{text:?}"
        );
    }
    for text in [
        "follower,followee\na,b\nfollower,followee\n",
        "0,1,2\na,b,0\nb,c,1\n",
        "0,1\n\n5,7\na,b\n",
        "word,synonym\nterm,word\n",
        "user1,user2\nuser17,user3\n",
        "tract2010,tract2020\nt1,t2\n",
        "a.name,b.name\nexample.com,example.org\n",
    ] {
        assert_bad_input(string_edges(folder.write("edges", text)), &["pass --no-header"]);
    }
    let named = folder.write("edges", "from_url,to_url\nto_url,a\nb,from_url\n");
    assert_eq!(string_edges(named).unwrap(), ["to_url|a|1", "b|from_url|1"]);
}

#[test]
fn a_listing_says_which_columns_it_took_and_gives_the_first_edge() {
    let folder = Folder::new();
    folder.write("edges/a", "");
    let edges = folder.write("edges/b", "year,dst,src,weight\n1999,2,1,0.5\n").edges;
    let [vertices, initial] =
        [("people", "7\n"), ("ages", "age,id\n30,7\n")].map(|(name, text)| folder.write(name, text).edges);
    let input = InputSpec {
        vertices: Some(vertices.clone()),
        initial: Some(initial.clone()),
        ..folder.input("edges")
    };
    assert_eq!(
        Listing::list(&input).unwrap().reading().sentences(),
        [
            format!(
                "in {edges}, the source is column 3 \"src\", the target is column 2 \"dst\", the weight (if the \
                 program uses weights) is column 4 \"weight\""
            ),
            format!("in {vertices}, the vertex is column 1"),
            format!("in {initial}, the id is column 2 \"id\", the initial value is column 1 \"age\""),
            "the first edge is 1 -> 2, with weight 0.5".to_owned(),
        ]
    );
}

#[test]
fn numbers_that_could_be_names_or_positions_are_refused() {
    let folder = Folder::new();
    folder.python("pq.write_table(pa.table({'0': [10], '1': [20], '2': [30], '3': [40]}), 'edges.parquet')");
    let text = InputSpec { header: Some(true), ..folder.write("edges.csv", "0,1,2,3\n10,20,30,40\n") };
    for input in [folder.input("edges.parquet"), text] {
        let chosen = |names| with_columns(input.clone(), names);
        let advice = ["--columns name:1,name:2", "--columns position:1,position:2"];
        assert_bad_input(Listing::list(&chosen(&["1", "2"])), &advice);
        assert_eq!(edges(&chosen(&["name:1", "name:2"])), [(20, 30, 1.0)]);
        assert_eq!(edges(&chosen(&["position:1", "position:2"])), [(10, 20, 1.0)]);
        assert_eq!(edges(&chosen(&["0", "1"])), [(10, 20, 1.0)]);
    }
    let (table, plain) = (Some(folder.input("edges.parquet").edges), folder.write("edges", "1 2\n"));
    let vertices = InputSpec { vertices: table.clone(), vertex_column: Some("1".into()), ..plain.clone() };
    assert_bad_input(Listing::list(&vertices), &["--vertex-column position:1"]);
    assert_bad_input(Listing::list(&InputSpec { vertex_column: None, ..vertices }), &["--vertex-column ID"]);
    let initial = InputSpec { initial: table, initial_columns: vec!["1".into(), "2".into()], ..plain };
    assert_bad_input(Listing::list(&initial), &["--initial-columns position:1,position:2"]);
    assert_eq!(
        edges(&with_columns(folder.write("edges", "name:ID,b\n1,2\n"), &["b", "name:ID"])),
        [(2, 1, 1.0)]
    );
}

#[test]
fn an_index_without_a_name_that_may_hold_the_ids_is_not_passed_over() {
    let folder = Folder::new();
    folder.python(
        "import pandas as pd
def write(name, index, **columns):
    pd.DataFrame(columns, index).to_parquet(f'{name}.parquet')
    pd.DataFrame(columns, index).to_csv(f'{name}.csv')
write('towns', [17, 4, 9], population=[500, 600, 700])
write('ranged', range(1, 4), population=[500, 600, 700])
write('ranks', [17, 4, 9], rank=[0.5, 0.25, 0.25], degree=[1, 2, 3])
write('counted', None, page=[500, 600, 700])
write('filtered', [17, 4, 9], id=[500, 600, 700])",
    );
    let edges = folder.write("edges", "1 2\n");
    for format in ["parquet", "csv"] {
        let url = |name| Some(folder.input(&format!("{name}.{format}")).edges);
        let vertices = |name, column: Option<&str>| {
            let (vertices, vertex_column) = (url(name), column.map(Into::into));
            read(&InputSpec { vertices, vertex_column, ..edges.clone() }, Weights::Any, 1)
                .map(|it| it.vertices)
        };
        for name in ["towns", "ranged"] {
            assert_bad_input(vertices(name, None), &["index", "--vertex-column"]);
        }
        for (name, column) in [("towns", Some("population")), ("counted", None), ("filtered", None)] {
            assert_eq!(vertices(name, column), Ok(vec![500, 600, 700]));
        }
        let ranks = InputSpec { initial: url("ranks"), ..edges.clone() };
        assert_bad_input(Listing::list(&ranks), &["index", "--initial-columns"]);
    }
}

#[test]
fn an_index_that_pandas_keeps_only_in_the_metadata_is_not_passed_over() {
    let folder = Folder::new();
    folder.python(
        "import pandas as pd
write = lambda name, index, **columns: pd.DataFrame(columns, pd.RangeIndex(1, name=index)).to_parquet(name)
write('towns', 'id', population=[500])
write('unclear', 'town', population=[500])
write('numbered', 'row', id=[500])
write('edges', 'row', src=[1], dst=[2])",
    );
    let vertices = |name, column: Option<&str>| {
        let (vertices, vertex_column) = (Some(folder.input(name).edges), column.map(Into::into));
        read(&InputSpec { vertices, vertex_column, ..folder.input("edges") }, Weights::Any, 1)
            .map(|it| it.vertices)
    };
    assert_bad_input(vertices("towns", None), &["\"id\"", "index=True"]);
    assert_bad_input(vertices("unclear", None), &["\"town\"", "--vertex-column"]);
    assert_eq!(vertices("unclear", Some("population")), Ok(vec![500]));
    assert_eq!(vertices("numbered", None), Ok(vec![500]));
}

#[test]
fn edges_below_the_least_weight_leave_only_their_vertices() {
    let folder = Folder::new();
    let input =
        InputSpec { min_weight: Some(0.9), ..folder.write("edges", "1 2 0.9\n3 4 -1\n5 6\n2 7 0.89\n") };
    for (weights, first) in [(Weights::Ignored, 1.0), (Weights::NonNegative, 0.9)] {
        let graph = read(&input, weights, 3).unwrap();
        assert_eq!((graph.edges, graph.vertices), (vec![(1, 2, first), (5, 6, 1.0)], vec![3, 4, 2, 7]));
    }
    let all = InputSpec { min_weight: Some(-2.0), ..input };
    assert_bad_input(read(&all, Weights::NonNegative, 1), &["line 2", "negative"]);
}
