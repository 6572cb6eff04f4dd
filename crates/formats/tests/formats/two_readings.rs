//! Text that would parse as another graph than its writer meant. It is refused where a sign shows that, and is warned of
//! where a sound file can have the same sign.

use lockstep_formats::{Listing, Weights};
use lockstep_protocol::{Ids, InputSpec};
use lockstep_store::Store;
use lockstep_store::outputs::digest_of_files;

use crate::support::{
    Folder, assert_bad_input, edges, read, spelled, string_edges, string_vertices, with_columns,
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

/// Fails unless the input is refused, is warned of, or has the edges that were `meant`.
fn assert_noticed(text: &str, meant: &[(u64, u64, f64)]) {
    let folder = Folder::new();
    let input = folder.write("edges.csv", text);
    if let Ok(graph) = read(&input, Weights::Any, 1) {
        assert!(graph.edges == meant || !warnings(&input).is_empty(), "it is read as another graph");
    }
}

#[test]
#[should_panic(expected = "read as another graph")]
fn text_that_is_cut_between_two_lines_is_noticed() {
    assert_noticed("src,dst\n1,2\n", &[(1, 2, 1.0), (2, 3, 1.0)]);
}

#[test]
#[should_panic(expected = "read as another graph")]
fn a_header_of_numbers_above_small_ids_is_noticed() {
    assert_noticed("1,2\n2,3\n", &[(2, 3, 1.0)]);
}

#[test]
#[should_panic(expected = "read as another graph")]
fn a_bit_that_turns_one_digit_into_another_is_noticed() {
    assert_noticed("src,dst\n1,3\n", &[(1, 2, 1.0)]);
}

#[test]
#[should_panic(expected = "read as another graph")]
fn an_id_that_is_rounded_to_a_round_one_beside_its_neighbours_is_noticed() {
    // C's `%g` writes both 1000000 and 1000001 so.
    assert_noticed("src,dst\n999999,1e+06\n", &[(999_999, 1_000_001, 1.0)]);
}

#[test]
#[should_panic(expected = "read as another graph")]
fn a_part_without_names_is_compared_with_every_header_of_its_table() {
    let folder = Folder::new();
    folder.write("tuesday/0.csv", "target,source\n12,11\n");
    folder.write("tuesday/1.csv", "13,12\n");
    assert_bad_input(read(&folder.input(""), Weights::Any, 1), &["same header"]);
    folder.write("monday/0.csv", "source,target\n10,11\n");
    if let Ok(graph) = read(&folder.input(""), Weights::Any, 1) {
        assert!(graph.edges.contains(&(12, 13, 1.0)), "it is read as another graph");
    }
}

/// Reads string vertices from a folder whose files are named as those of a job's output.
fn vertices_in_parts(parts: &[&str]) -> lockstep_formats::Result<Vec<String>> {
    let folder = Folder::new();
    for (number, text) in parts.iter().enumerate() {
        folder.write(&format!("pages/part-0000{number}.csv"), text);
    }
    folder.write("pages/_SUCCESS", "");
    let vertices = Some(folder.input("pages").edges);
    string_vertices(InputSpec { vertices, ..folder.write("edges.csv", "src,dst\na,b\n") })
}

#[test]
fn a_word_above_numbers_in_the_first_part_is_no_row_of_an_output() {
    for first in ["url,5\na,1\n", "url,b\na,b\n", "url,x\na,y\n", "url,1\na,y\n"] {
        assert_eq!(vertices_in_parts(&[first, "b,2\n"]).unwrap(), ["url", "a", "b"]);
    }
    for rows in ["a,1\n", "", "a,1\nc,\n", "a,NA\n"] {
        assert_bad_input(
            vertices_in_parts(&[&format!("url,clicks\n{rows}"), "b,2\n"]),
            &["could be a header"],
        );
    }
}

#[test]
fn a_copied_output_does_not_lose_a_first_row_that_has_a_well_known_name() {
    assert_eq!(vertices_in_parts(&["node,b\na,a\n", "b,b\n"]).unwrap(), ["node", "a", "b"]);
    assert_bad_input(vertices_in_parts(&["node,c\na,a\n", "b,b\n", "c,c\n"]), &["node,c", "position:1"]);
    for (header, again) in [("id,value\n", ""), ("id,c\n", "id,c\n")] {
        let folder = Folder::new();
        folder.write("out/part-00000.csv", format!("{header}v1,v1\n"));
        folder.write("out/part-00001.csv", format!("{again}v2,v1\n"));
        folder.write("out/_SUCCESS", "");
        let labels = Some(folder.input("out").edges);
        let input = InputSpec { labels, ids: Ids::String, ..folder.write("edges.csv", "src,dst\n") };
        assert_eq!(spelled(&input).unwrap().0, ["v1|v1|1", "v2|v1|1"]);
    }
}

#[test]
#[should_panic(expected = "read as another graph")]
fn a_header_of_years_in_a_folder_like_an_output_is_noticed() {
    if let Ok(vertices) = vertices_in_parts(&["name,2023,2024\na,1,2\n"]) {
        assert!(vertices == ["a"], "it is read as another graph");
    }
}

#[test]
fn a_receipt_shows_that_a_first_line_is_a_row() {
    let (folder, name, rows) = (Folder::new(), "part-00000.csv", "node,c\nv1,v2\n");
    folder.write(&format!("out/{name}"), rows);
    let receipt = format!(r#"[0,{{"parts":{}}}]"#, digest_of_files([(name, rows.len())].into_iter()));
    Store::open(&folder.input("out").edges).unwrap().put_labelled("_SUCCESS", &receipt).unwrap();
    let vertices_at = |url: &str| {
        let vertices = Some(folder.input(url).edges);
        string_vertices(InputSpec { vertices, ..folder.write("edges.csv", "src,dst\na,b\n") }).unwrap()
    };
    for url in ["out", "out/part-*", "out/part-00000.csv"] {
        assert_eq!(vertices_at(url), ["node", "v1"]);
    }
    folder.write("out/notes.txt", "Monday's run\n");
    assert_eq!(vertices_at("out/part-*"), ["node", "v1"]);
    folder.write(&format!("out/{name}"), format!("id,value\n{rows}"));
    assert_eq!(vertices_at("out/part-*"), ["node", "v1"]);
}

#[test]
#[should_panic(expected = "read as another graph")]
fn the_first_row_of_a_copied_output_of_one_part_is_kept() {
    if let Ok(vertices) = vertices_in_parts(&["node,c\nv1,v2\n"]) {
        assert!(vertices == ["node", "v1"], "it is read as another graph");
    }
}
