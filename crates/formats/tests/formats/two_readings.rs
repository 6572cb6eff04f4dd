//! Text that would parse as another graph than its writer meant. It is refused where a sign shows that, and is warned of
//! where a sound file can have the same sign.

use lockstep_formats::{Listing, Weights};
use lockstep_protocol::{IdTable, Ids, InputSpec, VertexTable};

use crate::support::{
    Folder, assert_bad_input, edges, read, string_edges, string_vertices, table_rows, with_columns,
};

fn warnings(input: &InputSpec) -> String {
    Listing::list(input).unwrap().reading().warnings.concat()
}

#[test]
fn advice_makes_no_vertex_of_what_stands_between_the_ids() {
    let folder = Folder::new();
    for link in ["->", "--", "pp", "knows"] {
        let input = folder.write("edges", format!("101 {link} 102\n102 {link} 103\n"));
        assert_bad_input(Listing::list(&input), &["\"101\" and \"102\", pass --columns 1,3"]);
    }
    for text in ["v1 -> v2\nv2 -> v3\n", "1 -> 2\n", "101\tpp\t102\n102\tpd\t103\n"] {
        assert_bad_input(string_edges(folder.write("edges", text)), &["pass --columns 1,3"]);
    }
    let refusal =
        Listing::list(&folder.write("edges", "1 2 {'weight': 2.5}\n2 3 {'weight': 1}\n")).unwrap_err();
    assert!(!refusal.to_string().contains("--delimiter"), "{refusal}");
    assert_eq!(string_edges(folder.write("edges", "1 hub 5\n2 hub 3\n")).unwrap(), ["1|hub|5", "2|hub|3"]);
}

#[test]
fn marks_around_string_ids_do_not_become_parts_of_them() {
    let folder = Folder::new();
    let rows = |form: &str| {
        let text =
            [("u1", "u2"), ("u2", "u3")].map(|(a, b)| form.replace('A', a).replace('B', b) + "\n").concat();
        string_edges(InputSpec {
            header: Some(false),
            ..with_columns(folder.write("edges", text), &["1", "2"])
        })
    };
    for form in ["A\x01B\x012025-01-01 10:00", "A|B|0,5", "A::B::2025-01-01 10:00", "A^B^a b", "A~B~0,5"] {
        assert_bad_input(rows(form), &["several delimiters"]);
    }
    for (form, phrase) in
        [("(A,B)", "brackets"), ("[A,B]", "brackets"), ("Edge(A,B,1)", "brackets"), ("A: B", "colon")]
    {
        assert_bad_input(rows(form), &[phrase]);
    }
    for form in
        ["gi|7|A,gi|8|B", "auth0|A,B", "std::x::A std::y::B", "A_(film),B_(film)", "(A),(B)", "\"(A\",B)"]
    {
        assert_eq!(rows(form).unwrap().len(), 2, "{form}");
    }
    assert_bad_input(string_edges(folder.write("edges.csv", "src,dst\na,\tb\n")), &["beside an id"]);
}

#[test]
fn lgl_is_refused_but_numbered_sections_are_read() {
    let folder = Folder::new();
    for (name, text) in [("graph.lgl", "# 10\n11 2\n"), ("graph.txt", "# 10\n11 2\n12 5\n# 11\n12 3\n")] {
        assert_bad_input(Listing::list(&folder.write(name, text)), &["LGL"]);
    }
    for text in ["# 2019\n1 2\n# 2020\n2 3\n", "# 1\n1 2\n# 2\n2 3\n"] {
        assert_eq!(edges(&folder.write("graph.txt", text)).len(), 2);
    }
}

#[test]
fn a_spreadsheets_error_is_no_comment_in_any_language() {
    let folder = Folder::new();
    for row in ["#NV;Bonn;7", "#N/D;#N/D;#N/D", "#N/B", "#Н/Д;Bonn;7", "#####;Bonn;7"] {
        let input = folder.write("edges.csv", format!("src;name;dst\n5;Ulm;6\n{row}\n"));
        assert_bad_input(read(&input, Weights::Ignored, 1), &["line 3"]);
    }
    assert_eq!(edges(&folder.write("edges", "5 6\n#NV roads\n#END\n")), [(5, 6, 1.0)]);
    assert_eq!(edges(&folder.write("edges", "#####,\r\nsrc,dst\r\n5,6\r\n")), [(5, 6, 1.0)]);
}

#[test]
fn a_matrix_of_three_vertices_is_refused() {
    let folder = Folder::new();
    for text in ["0,0,1\n0,0,1\n1,1,0\n", "0 2.5 4\n2.5 0 7\n4 7 0\n", "0 1 0\n0 0 1\n1 0 0\n"] {
        assert_bad_input(
            Listing::list(&folder.write("edges", text)),
            &["adjacency matrix", "--columns 1,2,3"],
        );
    }
    assert_eq!(edges(&with_columns(folder.input("edges"), &["1", "2", "3"])).len(), 3);
}

#[test]
fn a_sign_that_a_sound_input_can_have_too_is_reported() {
    let folder = Folder::new();
    assert!(warnings(&folder.write("cut.csv", "src,dst\n110,111\n111,11")).contains("cut short"));
    assert!(warnings(&folder.write("numbered", "1,2\n110,111\n112,113\n114,115\n")).contains("--header"));
    let above_words = InputSpec { ids: Ids::String, ..folder.write("words", "1,2\na,b\nb,c\nc,d\n") };
    assert!(warnings(&above_words).contains("--header"));
    assert!(
        warnings(&folder.write("indexed", "1,110,5\n2,112,6\n3,114,7\n4,116,8\n")).contains("--columns 2,3")
    );
    let write_part =
        |number| folder.write(&format!("spark/part-0000{number}-c000.csv"), "1,2\n2,3\n3,4\n4,5\n");
    write_part(0);
    write_part(2);
    assert!(warnings(&folder.input("spark")).contains("no part number 1"));
    write_part(1);
    assert_eq!(warnings(&folder.input("spark")), "");
    folder.write("spark/late.0a1b2c3d", "5,6\n");
    assert!(warnings(&folder.input("spark")).contains("unfinished download"));
}

/// The manual lists these under what Lockstep cannot notice.
#[test]
fn a_valid_list_of_edges_is_read_whatever_its_writer_meant() {
    let folder = Folder::new();
    for (mistake, text, expected) in [
        ("cut between lines", "src,dst\n1,2\n", &[(1, 2, 1.0)][..]),
        ("a flipped bit", "src,dst\n1,3\n", &[(1, 3, 1.0)]),
        ("a header of numbers", "1,2\n2,3\n", &[(1, 2, 1.0), (2, 3, 1.0)]),
        ("vertices with coordinates", "1,40,73\n2,41,74\n", &[(1, 40, 73.0), (2, 41, 74.0)]),
    ] {
        let input = folder.write("node.csv", text);
        assert_eq!((&edges(&input)[..], &*warnings(&input)), (expected, ""), "{mistake}");
    }
    assert_eq!(
        edges(&InputSpec { header: Some(true), ..folder.write("edges", "1,2\n2,3\n") }),
        [(2, 3, 1.0)]
    );
}

#[test]
fn an_id_that_may_be_rounded_to_a_power_of_ten_is_refused() {
    // C's `%g` writes both 1000000 and 1000001 so.
    let folder = Folder::new();
    let input = folder.write("edges.csv", "src,dst\n999999,1e+06\n7,999999\n");
    assert_bad_input(read(&input, Weights::Any, 1), &["may have been rounded", "scipen"]);
}

fn edges_in_parts(parts: &[&str]) -> lockstep_formats::Result<usize> {
    let folder = Folder::new();
    for (number, text) in parts.iter().enumerate() {
        folder.write(&format!("part-{number:05}-c000.csv"), text);
    }
    let found = read(&folder.input(""), Weights::Any, 3)?.edges;
    assert!(found.iter().all(|edge| (edge.0, edge.1) == (11, 12)), "{parts:?} gave {found:?}");
    Ok(found.len())
}

#[test]
fn a_part_without_names_is_compared_with_every_header_of_its_table() {
    let (usual, reversed, bare) = ("source,target\n11,12\n", "target,source\n12,11\n", "11,12\n");
    for [one, other, last] in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let in_order = |parts: [&str; 3]| edges_in_parts(&[parts[one], parts[other], parts[last]]);
        for odd in [reversed, "target,source\n", "year,source,target\n", "# target,source\n"] {
            assert_bad_input(in_order([usual, odd, bare]), &["--columns"]);
        }
        let weighted = ["src,dst,cost\n11,12,1\n", "src,dst,length\n11,12,1\n", "11,12,1\n"];
        assert_bad_input(in_order(weighted), &["same header"]);
        assert_eq!(in_order([usual, "src,dst\n11,12\n", bare]), Ok(3));
        assert_eq!(in_order([usual, reversed, "target,source\n"]), Ok(2));
    }
}

#[test]
fn a_part_that_the_listing_has_not_seen_is_held_to_the_others() {
    let with = |changes: &[(usize, &'static str)]| {
        let mut parts = ["source,target\n11,12\n"; 300];
        changes.iter().for_each(|&(at, text)| parts[at] = text);
        edges_in_parts(&parts)
    };
    let (reversed, bare) = ("target,source\n12,11\n", "11,12\n");
    assert_eq!(with(&[(100, reversed)]), Ok(300));
    assert_eq!(with(&[(1, bare), (200, bare)]), Ok(300));
    assert_bad_input(with(&[(1, bare), (100, reversed)]), &["part-00100", "same header"]);
    assert_bad_input(with(&[(100, reversed), (200, bare)]), &["part-00200", "no header"]);
}

#[test]
fn string_ids_in_parts_without_a_receipt_need_their_columns_chosen() {
    for (parts, column, expected) in [
        (&["name,2023,2024\na,1,2\n"][..], "name", &["a"][..]),
        (&["url,clicks\na,1\n", "url,clicks\nb,2\n"], "url", &["a", "b"]),
        (&["id,value\nv1,v2\n"], "id", &["v1"]),
        (&["id,value\nv1,v2\n"], "position:1", &["id", "v1"]),
        (&["node,c\nv1,v2\n"], "position:1", &["node", "v1"]),
        (&["node,c\na,a\n", "b,b\n", "c,c\n"], "position:1", &["node", "a", "b", "c"]),
        (&["url,5\na,1\n", "b,2\n"], "position:1", &["url", "a", "b"]),
    ] {
        let folder = Folder::new();
        for (number, text) in parts.iter().enumerate() {
            folder.write(&format!("pages/part-0000{number}.csv"), text);
        }
        folder.write("pages/_SUCCESS", "");
        let (url, bare) = (Some(folder.input("pages").edges), folder.write("edges.csv", "src,dst\na,b\n"));
        let input = InputSpec { vertices: url.clone(), ..bare.clone() };
        assert_bad_input(string_vertices(input.clone()), &["receipt", "--vertex-column position:1"]);
        assert_bad_input(string_edges(InputSpec { labels: url, ..bare }), &["receipt", "--initial-columns"]);
        assert_eq!(
            string_vertices(InputSpec { vertex_column: Some(column.into()), ..input }).unwrap(),
            expected
        );
    }
}

#[test]
fn a_receipt_shows_that_a_first_line_is_a_row() {
    let (folder, name, rows) = (Folder::new(), "out/part-00000.csv", "node,c\nv1,v2\n");
    folder.write(name, rows);
    folder.write_receipt("out");
    let vertices_at = |url: &str| {
        let vertices = Some(folder.input(url).edges);
        string_vertices(InputSpec { vertices, ..folder.write("edges.csv", "src,dst\na,b\n") })
    };
    for url in ["out", "out/part-*", name] {
        assert_eq!(vertices_at(url).unwrap(), ["node", "v1"]);
    }
    folder.write("out/notes.txt", "Monday's run\n");
    assert_eq!(vertices_at("out/part-*").unwrap(), ["node", "v1"]);
    folder.write(name, format!("id,value\n{rows}"));
    assert_bad_input(vertices_at("out/part-*"), &["receipt"]);
}

fn without(folder: &Folder, text: &str, columns: &[&str]) -> InputSpec {
    let (url, columns) =
        (folder.write("spam.csv", text).edges, columns.iter().map(|&it| it.into()).collect());
    let without = Some(IdTable { url, columns, may_have_weights: false });
    InputSpec { without, ..folder.write("edges.csv", "src,dst\n1,2\n") }
}

#[test]
fn a_table_that_is_one_file_without_bytes_is_warned_of() {
    let folder = Folder::new();
    assert!(warnings(&without(&folder, "", &[])).contains("spam.csv has no bytes"));
    assert_eq!(warnings(&without(&folder, "id\n", &[])), "");
}

#[test]
fn the_ids_of_a_subgraph_are_read_as_pandas_writes_them_and_two_on_a_line_are_refused() {
    let folder = Folder::new();
    let ids = |text, columns: &[&str]| {
        let rows = table_rows(&without(&folder, text, columns), VertexTable::Without);
        rows.map(|rows| Vec::from_iter(rows.into_iter().map(|(id, _)| id)).join(" "))
    };
    assert_eq!(ids("Unnamed: 0,account\n0,7\n1,9\n", &[]).unwrap(), "7 9");
    assert_bad_input(ids(",0\n0,7\n1,9\n", &[]), &["pandas", "--without-column", "name:0"]);
    assert_eq!(ids(",0\n0,7\n1,9\n", &["name:0"]).unwrap(), "7 9");
    assert_bad_input(ids("7 9\n", &[]), &["a line of its own", "--without-column"]);
    assert_eq!(ids("7 9\n", &["1"]).unwrap(), "7");
}
