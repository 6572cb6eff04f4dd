//! Tables that have only one meaning are read without an option, and their ambiguous neighbours are not.

use lockstep_formats::{Listing, Weights, declared_ids};
use lockstep_protocol::{IdTable, Ids, InputSpec, VertexTable};

use crate::support::{
    Folder, assert_bad_input, edges, read, spelled, string_edges, table_rows, with_columns,
};

/// Reads one row whose cells are their own positions, from 1.
fn ends(header: &str, ignores_direction: bool) -> lockstep_formats::Result<(u64, u64)> {
    let row = Vec::from_iter((1..=header.split(',').count()).map(|it| it.to_string())).join(",");
    let folder = Folder::new();
    let input = InputSpec { ignores_direction, ..folder.write("edges.csv", format!("{header}\n{row}\n")) };
    read(&input, Weights::Ignored, 1).map(|graph| (graph.edges[0].0, graph.edges[0].1))
}

#[test]
fn two_names_that_differ_only_in_their_end_are_the_ends() {
    for (header, expected) in [
        ("from_account,to_account", (1, 2)),
        ("dst_idx,src_idx", (2, 1)),
        ("srcaddr,dstaddr,bytes,packets", (1, 2)),
        ("timestamp,FromStation,ToStation,fare", (2, 3)),
        ("year,Origin Airport,seats,Destination Airport", (2, 4)),
        ("from_account,to_account,amount,booking_date,currency", (1, 2)),
        (",host_to,host_from", (3, 2)),
        ("Unnamed: 0,from_account,to_account", (2, 3)),
        ("from_port,to_port", (1, 2)),
        ("src_port,dst_port,src,dst", (3, 4)),
    ] {
        assert_eq!(ends(header, false), Ok(expected), "{header}");
    }
    for header in [
        "from_account,to_bank",
        "src_ip,src_port,dst_ip,dst_port",
        "valid_from,valid_to,employee,boss",
        "employee,from_date,to_date",
        "payer,payee,from_currency,to_currency",
        "from_currency,to_currency,payer,payee",
        "From Bank,Account,To Bank,Account",
        "from_state,to_state,id,parent",
        "source,from_account,to_account",
    ] {
        assert_bad_input(ends(header, false), &["--columns"]);
    }
}

#[test]
fn a_pair_of_names_is_a_header_above_strings_that_are_unlike_it() {
    let folder = Folder::new();
    assert_eq!(string_edges(folder.write("a.csv", "to_host,from_host\nbo,ann\n")).unwrap(), ["ann|bo|1"]);
    assert_bad_input(string_edges(folder.write("b.csv", "src_a,dst_a\nsrc_b,dst_b\n")), &["--no-header"]);
    assert_eq!(string_edges(folder.write("c.csv", "src_1,dst_1\nsrc_2,dst_2\n")).unwrap().len(), 2);
}

#[test]
fn any_two_columns_are_the_ends_where_direction_does_not_matter() {
    for (header, expected) in [("u,v", (1, 2)), ("user_id,friend_id", (1, 2)), (",u,v", (2, 3))] {
        assert_eq!(ends(header, true), Ok(expected), "{header}");
        assert_bad_input(ends(header, false), &["--columns"]);
    }
    for header in [
        "u,v,w",
        "id,weight",
        "id,score",
        "index,user",
        "u,v,weight",
        "level_0,level_1,0",
        "level_0,level_1,count",
        "index,variable,count",
        ",neighbour,count",
        "src,dist,count",
        "src,timestamp",
    ] {
        assert_bad_input(ends(header, true), &["--columns"]);
    }
    let folder = Folder::new();
    let undirected = |name| InputSpec { undirected: true, ..folder.input(name) };
    folder.write("stacked.csv", ",level_1,0\n10,11,2\n");
    assert_bad_input(
        Listing::list(&InputSpec { header: Some(true), ..undirected("stacked.csv") }),
        &["--columns"],
    );
    folder.write("roads/a.csv", "u,v,length\n1,2,0.5\n");
    folder.write("roads/b.csv", "u,v,length\n2,3,4\n");
    assert_bad_input(read(&undirected("roads"), Weights::Any, 1), &["--columns"]);
    assert_eq!(edges(&with_columns(undirected("roads"), &["u", "v", "length"])), [(1, 2, 0.5), (2, 3, 4.0)]);
    for (folder_name, first, second) in [("one", "src,dst", "person,age"), ("two", "u,v", "person,age")] {
        folder.write(&format!("{folder_name}/a.csv"), format!("{first}\n1,2\n"));
        folder.write(&format!("{folder_name}/b.csv"), format!("{second}\n1,40\n"));
        assert_bad_input(read(&undirected(folder_name), Weights::Any, 1), &["same header"]);
    }
    folder.write("friends/user=7/a.csv", "friend,since\n8,2019\n");
    assert_bad_input(Listing::list(&undirected("friends")), &["user", "the source or the target"]);
}

#[test]
fn two_files_are_one_table_only_if_their_headers_name_the_same_ends() {
    // Headers of one group mean the same. The flag says whether they may stand beside parts without a header.
    let groups: [(&[&str], bool); 7] = [
        (&["src,dst", "source,target", "From,To"], true),
        (&["node_1,node_2", "Node1,Node2"], true),
        (&["c0,c1"], true),
        (&["from_x,to_x"], true),
        (&["id,target", "ID,Target"], false),
        (&["id,label"], false),
        (&["id1,label"], false),
    ];
    let headers =
        groups.iter().enumerate().flat_map(|(nth, it)| it.0.iter().map(move |header| (*header, nth, it.1)));
    let is_read = |texts: [String; 2]| {
        let folder = Folder::new();
        ["a.csv", "b.csv"].into_iter().zip(texts).for_each(|(name, text)| drop(folder.write(name, text)));
        read(&InputSpec { ignores_direction: true, ..folder.input("") }, Weights::Ignored, 1).is_ok()
    };
    let table = |header| format!("{header}\n11,12\n");
    for (one, group, names_the_ends) in headers.clone() {
        for (other, others_group, _) in headers.clone() {
            assert_eq!(is_read([table(one), table(other)]), group == others_group, "{one} and {other}");
        }
        assert_eq!(is_read([table(one), "13,14\n".into()]), names_the_ends, "{one} before none");
        assert_eq!(is_read(["13,14\n".into(), table(one)]), names_the_ends, "{one} after none");
    }
}

#[test]
fn a_line_of_several_cells_is_split_by_a_later_column_and_is_otherwise_no_single_id() {
    let folder = Folder::new();
    let graph = InputSpec { ids: Ids::String, ..folder.write("edges.csv", "src,dst\na,b\n") };
    let table = |text: &str, columns: &[&str]| {
        let (url, columns) =
            (folder.write("list.txt", text).edges, columns.iter().map(|&it| it.into()).collect());
        Some(IdTable { url, columns, may_have_weights: true })
    };
    let without = |text: &str, columns: &[&str]| {
        let rows =
            table_rows(&InputSpec { without: table(text, columns), ..graph.clone() }, VertexTable::Without);
        rows.map(|rows| Vec::from_iter(rows.into_iter().map(|row| row.0)))
    };
    for (text, column) in [("404 /a\n500 /b\n", "2"), ("status url\ngone /a\nodd /b\n", "url")] {
        assert_eq!(without(text, &[column]).unwrap(), ["/a", "/b"], "{text}");
    }
    for text in ["/a 404\n/b 500\n", "/a,404\n/b,500\n"] {
        for columns in [&[][..], &["1"], &["position:1"]] {
            assert_bad_input(without(text, columns), &["one id", "header id", "tabs", "--delimiter"]);
        }
    }
    assert_bad_input(without("/a Not Found\n/b Gone\n", &["1"]), &["one id", "header id", "tabs"]);
    assert_bad_input(
        Listing::list(&InputSpec { seeds: table("/a 4\n/b 5\n", &[]), ..graph.clone() }),
        &["one id"],
    );
    assert_eq!(without("id\nAnn Lee\nBo Chan\n", &[]).unwrap(), ["Ann Lee", "Bo Chan"]);
    assert_eq!(without("full name\nAnn Lee\n", &["full name"]).unwrap(), ["Ann Lee"]);
    assert_eq!(without("New York\nParis\n", &["1"]).unwrap(), ["New York", "Paris"]);
    assert_eq!(without("/a,1\n/b\n", &[]).unwrap(), ["/a,1", "/b"]);
}

/// Reads the first column of a folder with these `parts` as `--without`.
fn ids_in_parts(parts: &[&[&str]], delimiter: Option<&str>) -> lockstep_formats::Result<Vec<String>> {
    let folder = Folder::new();
    let graph = folder.write("edges.txt", "src,dst\na,b\n".replace(',', delimiter.unwrap_or(",")));
    for (nth, lines) in parts.iter().enumerate() {
        folder.write(&format!("list/{nth}.txt"), lines.join("\n") + "\n");
    }
    let list =
        IdTable { url: folder.input("list").edges, columns: vec!["1".into()], may_have_weights: false };
    let delimiter = delimiter.map(|it| it.parse().unwrap());
    let input = InputSpec { ids: Ids::String, without: Some(list), delimiter, ..graph };
    Ok(table_rows(&input, VertexTable::Without)?.into_iter().map(|row| row.0).collect())
}

#[test]
fn a_list_of_whole_lines_is_read_whole_or_refused_however_it_is_divided() {
    let titles = ["Boston", "Apollo 11", "New York", "Paris,1900", "Route 66"];
    for delimiter in [None, Some("\t"), Some(",")] {
        for (turn, cut) in (0..titles.len()).flat_map(|turn| (1..titles.len()).map(move |cut| (turn, cut))) {
            let mut lines = titles;
            lines.rotate_left(turn);
            let parts = [&lines[..cut], &lines[cut..]];
            let all_have = |text| parts[0].iter().all(|line| line.contains(text));
            let found = ids_in_parts(&parts, delimiter);
            match delimiter {
                None if all_have(' ') || all_have(',') => assert_bad_input(found, &["could be one id"]),
                Some(",") if parts.iter().any(|part| part[0].contains(',')) => {
                    assert_bad_input(found, &["columns"]);
                }
                _ => assert_eq!(found.unwrap(), lines, "{parts:?} with {delimiter:?}"),
            }
        }
    }
}

#[test]
fn a_given_delimiter_decides_whether_a_line_is_one_id() {
    let parts: [&[&str]; 2] = [&["Apollo 11"], &["Gemini 4"]];
    assert_bad_input(ids_in_parts(&parts, None), &["could be one id"]);
    assert_eq!(ids_in_parts(&parts, Some("\t")).unwrap(), ["Apollo 11", "Gemini 4"]);
    assert_eq!(ids_in_parts(&parts, Some(" ")).unwrap(), ["Apollo", "Gemini"]);
}

#[test]
fn the_advice_for_seeds_before_numbers_keeps_their_weights() {
    let folder = Folder::new();
    let graph = InputSpec { ids: Ids::String, ..folder.write("edges.csv", "src,dst\nalice,bob\n") };
    for text in ["alice 9\nbob 1\n", "alice,9\nbob,1\n"] {
        let seeds = |columns: Vec<String>| {
            let table =
                IdTable { url: folder.write("seeds.txt", text).edges, columns, may_have_weights: true };
            table_rows(&InputSpec { seeds: Some(table), ..graph.clone() }, VertexTable::Seeds)
        };
        let refusal = seeds(Vec::new()).unwrap_err().to_string();
        let advice = refusal.split("--seed-columns ").nth(1).and_then(|it| it.split(' ').next()).unwrap();
        let rows = seeds(advice.split(',').map(String::from).collect()).unwrap();
        let weights = Vec::from_iter(rows.iter().map(|(id, weight)| (&**id, f64::from(*weight))));
        assert_eq!(weights, [("alice", 9.0), ("bob", 1.0)], "{refusal}");
    }
}

#[test]
fn a_word_below_the_names_of_the_ends_is_told_of_string_ids() {
    let folder = Folder::new();
    let refusal = |rows: &str| {
        read(&folder.write("edges.csv", format!("source,target\n{rows}")), Weights::Any, 1)
            .unwrap_err()
            .to_string()
    };
    for rows in ["ann,\"Lee, Bo\"\nann,cy\n", "\"Lee, Bo\",ann\n", "17,18\n18,a19\n"] {
        assert!(refusal(rows).contains("--ids string"), "{}", refusal(rows));
    }
    for rows in ["ann,\"[bo, cy]\"\n", "1,\"2, 3\"\n", "1,2\nsource,target\n"] {
        assert!(!refusal(rows).contains("is an id, pass --ids string"), "{}", refusal(rows));
    }
}

#[test]
fn a_whole_number_with_a_point_is_an_id_unless_a_float_may_have_rounded_it() {
    let folder = Folder::new();
    let to = |id: &str| folder.write("edges.csv", format!("src,dst\n7.0,{id}\n"));
    for (text, id) in
        [("12.0", 12), ("12.000000", 12), ("1234.000", 1234), ("9007199254740991.0", (1 << 53) - 1)]
    {
        assert_eq!(edges(&to(text)), [(7, id, 1.0)]);
    }
    for text in ["9007199254740992.0", "-9007199254740992.0", "12.000", "12.5", "12.", ".0", "+12.0"] {
        assert_bad_input(read(&to(text), Weights::Any, 1), &[text]);
    }
    assert_eq!(edges(&folder.write("bare", "0,1,1.0\n1,2,1.0\n".replace(',', " "))).len(), 2);
    assert_bad_input(
        Listing::list(&folder.write("indexed", "0,11.0,12.0\n1,12.0,13.0\n")),
        &["pandas' index"],
    );
}

#[test]
fn only_columns_that_are_marked_as_text_declare_string_ids() {
    let folder = Folder::new();
    folder.python(
        "import os; os.mkdir('parts')
pq.write_table(pa.table({'src': pa.nulls(0), 'dst': pa.nulls(0)}), 'parts/0.parquet')
pq.write_table(pa.table({'src': ['7'], 'dst': ['07'], 'a': [1], 'b': [2]}), 'parts/1.parquet')
pq.write_table(pa.table({'src': [b'a'], 'dst': [b'b']}), 'bytes.parquet')
pq.write_table(pa.table({'src': ['a'], 'dst': [1]}), 'mixed.parquet')",
    );
    let list = InputSpec {
        edges: format!("list:{}", folder.write("list", "parts/1.parquet\n").edges),
        ..InputSpec::default()
    };
    for input in [folder.input("parts"), list] {
        assert_eq!(declared_ids(&input), Ok(Ids::String));
    }
    let chosen = with_columns(folder.input("parts"), &["a", "b"]);
    for input in
        [chosen, folder.input("bytes.parquet"), folder.input("mixed.parquet"), folder.write("text", "a b\n")]
    {
        assert_eq!(declared_ids(&input), Ok(Ids::Number), "{}", input.edges);
    }
}

#[test]
fn beside_inferred_strings_a_whole_float_is_refused_in_every_table_and_other_ids_are_read() {
    let folder = Folder::new();
    folder.python("pq.write_table(pa.table({'src': ['1'], 'dst': ['100000']}), 'edges.parquet')");
    let edges = InputSpec { ids: Ids::String, are_ids_inferred: true, ..folder.input("edges.parquet") };
    let read_beside = |edges: &InputSpec, id: &str| {
        let ids = folder.write("ids.csv", format!("id\n7\n{id}\n")).edges;
        let values = Some(folder.write("values.csv", format!("id,value\n7,7\n{id},7\n")).edges);
        let table = || Some(IdTable { url: ids.clone(), columns: Vec::new(), may_have_weights: false });
        [
            table_rows(&InputSpec { initial: values.clone(), ..edges.clone() }, VertexTable::Initial)
                .map(drop),
            table_rows(&InputSpec { seeds: table(), ..edges.clone() }, VertexTable::Seeds).map(drop),
            table_rows(&InputSpec { targets: table(), ..edges.clone() }, VertexTable::Targets).map(drop),
            spelled(&InputSpec { vertices: Some(ids.clone()), ..edges.clone() }).map(drop),
            spelled(&InputSpec { labels: values.clone(), ..edges.clone() }).map(drop),
        ]
    };
    let declared = InputSpec { are_ids_inferred: false, ..edges.clone() };
    for id in ["1.0", "\"1.0\"", "-3.00", "1e+05", "1.000000000000000000e+00", "1.2E+11"] {
        read_beside(&edges, id).into_iter().for_each(|it| assert_bad_input(it, &["pass --ids string"]));
        assert!(read_beside(&declared, id).iter().all(Result::is_ok), "{id}");
    }
    for id in ["1", "007", "1.10", "12e45", "+4930123", "1.0.0", "example.com"] {
        assert!(read_beside(&edges, id).iter().all(Result::is_ok), "{id}");
    }
}
