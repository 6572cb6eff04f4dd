//! Files as people, spreadsheets and warehouses save them, and the advice that a refusal gives.

use lockstep_formats::{Error, Weights};
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{
    Folder, assert_bad_input, edges, gzip, read, string_edges, string_vertices, with_columns,
};

fn with_delimiter(input: InputSpec, delimiter: &str) -> InputSpec {
    InputSpec { delimiter: Some(delimiter.parse().unwrap()), ..input }
}

fn as_text(input: &InputSpec) -> lockstep_formats::Result<Vec<String>> {
    match input.ids {
        Ids::String | Ids::Binary => string_edges(input.clone()),
        Ids::Number => read(input, Weights::Any, 3).map(|graph| {
            graph.edges.iter().map(|(from, to, weight)| format!("{from}|{to}|{weight}")).collect()
        }),
    }
}

fn refusal(input: &InputSpec) -> String {
    match as_text(input) {
        Err(Error::BadInput(message)) => message,
        other => panic!("{other:?} is no refusal"),
    }
}

#[test]
fn a_padded_header_shows_that_spaces_are_no_part_of_string_ids() {
    let folder = Folder::new();
    for text in [
        "source, target\nann, bo\nbo, \"c y \"\n",
        "source ; target\nann ; bo \n bo;\"c y \"\n",
        "\"source\", target\r\nann, bo\r\nbo , \"c y \" \r\n",
        "\"source\", \"target\"\n\"ann\", \"bo\"\n\"bo\", \"c y \"\n",
    ] {
        assert_eq!(string_edges(folder.write("edges", text)).unwrap(), ["ann|bo|1", "bo|c y |1"], "{text:?}");
    }
}

#[test]
fn any_other_space_beside_a_string_id_needs_an_option() {
    let folder = Folder::new();
    for (text, padded) in [("src,dst\nann, bo\n", ", "), ("src\tdst\nann\t bo\n", "\\t ")] {
        let input = folder.write("edges", text);
        let advice = format!("--delimiter '{padded}'");
        assert_bad_input(string_edges(input.clone()), &["line 2", "space", &advice, "--no-quotes"]);
        assert_eq!(string_edges(with_delimiter(input.clone(), padded)).unwrap(), ["ann|bo|1"]);
        assert_eq!(string_edges(InputSpec { quotes: Some(false), ..input }).unwrap(), ["ann| bo|1"]);
    }
    let vertices = Some(folder.write("vertices.csv", "id\nann \n").edges);
    let input = InputSpec { vertices, ..folder.write("edges", "src,dst\na,b\n") };
    assert_bad_input(string_vertices(input.clone()), &["vertices.csv, line 2", "space"]);
    assert_eq!(string_vertices(with_delimiter(input, ", ")).unwrap(), ["ann"]);
}

#[test]
fn rows_of_empty_cells_are_blank_wherever_they_are() {
    let folder = Folder::new();
    for blank in [",,", ",", " , , ", "\"\",\"\",\"\"", "  "] {
        let text =
            format!("{blank}\r\nsource,target,weight\r\n{blank}\r\n1,2,4.5\r\n{blank}\r\n2,3,2\r\n{blank}");
        for text in [text.replace(',', ";"), text.clone()] {
            assert_eq!(edges(&folder.write("edges.csv", &text)), [(1, 2, 4.5), (2, 3, 2.0)], "{text:?}");
            assert_eq!(string_edges(folder.input("edges.csv")).unwrap(), ["1|2|4.5", "2|3|2"], "{text:?}");
        }
    }
    assert_bad_input(
        read(&folder.write("lacking.csv", "1,2,3\n,,3\n"), Weights::Any, 1),
        &["line 2", "missing"],
    );
    let punctuation = folder.write("words.tsv", "src\tdst\n,\t,\n\t\n");
    assert_eq!(string_edges(punctuation).unwrap(), [",|,|1"]);
}

#[test]
fn a_title_above_the_header_is_named_as_such() {
    let folder = Folder::new();
    for ids in [Ids::Number, Ids::String] {
        let input =
            InputSpec { ids, ..folder.write("edges.csv", "Monthly report,\n,\nsource,target\n1,2\n") };
        assert_bad_input(as_text(&input), &["line 1", "above what looks like the header"]);
    }
}

#[test]
fn a_given_delimiter_is_the_only_one() {
    let folder = Folder::new();
    let many = String::from_iter((0..5000).map(|row| format!("{row}|{}|13 May, 2010\n", row + 1)));
    let input = folder.write("edges.csv", format!("Person1.id|Person2.id|creation date\n{many}"));
    let input = with_columns(with_delimiter(input, "|"), &["Person1.id", "Person2.id"]);
    assert_eq!(edges(&input), Vec::from_iter((0..5000).map(|row| (row, row + 1, 1.0))));

    let names = with_delimiter(folder.write("names.csv", "src;dst\nLee, Ann;Bo\tX\n"), ";");
    let vertices = Some(folder.write("part-00000.tsv", "Cy\t0.5\n").edges);
    assert_eq!(string_edges(names.clone()).unwrap(), ["Lee, Ann|Bo\tX|1"]);
    let vertex_column = Some("position:1".to_owned());
    assert_eq!(string_vertices(InputSpec { vertices, vertex_column, ..names }).unwrap(), ["Cy"]);
}

#[test]
fn the_advised_options_read_the_file() {
    let folder = Folder::new();
    for (text, ids, advice) in [
        ("7|8\n8|9\n", Ids::Number, "--delimiter '|'"),
        ("src|dst\n7|8\n8|9\n", Ids::Number, "--delimiter '|'"),
        ("7:8\n8:9\n", Ids::Number, "--delimiter ':'"),
        ("src,dst\nann,bo\nbo,cy\n", Ids::Number, "--ids string"),
        ("ann,bo\nbo,cy\n", Ids::Number, "--ids string --no-header"),
        ("src|dst\nann|bo\nbo|cy\n", Ids::Number, "--ids string --delimiter '|'"),
        ("ann|bo\nbo|cy\n", Ids::String, "--delimiter '|' --no-header"),
        ("ann, bo\nbo, cy\n", Ids::String, "--delimiter ', ' --no-header"),
    ] {
        let expected = if text.contains("ann") { ["ann|bo|1", "bo|cy|1"] } else { ["7|8|1", "8|9|1"] };
        for input in [folder.write("edges", text), folder.write("edges.gz", gzip(text.as_bytes()))] {
            let mut input = InputSpec { ids, ..input };
            let message = refusal(&input);
            assert!(message.contains(&format!(", pass {advice}")), "{message}");
            input.ids = if advice.contains("--ids string") { Ids::String } else { ids };
            input.header = advice.contains("--no-header").then_some(false);
            input.delimiter = advice.split('\'').nth(1).map(|it| it.parse().unwrap());
            assert_eq!(as_text(&input).unwrap(), expected, "{text:?}");
        }
    }
}

#[test]
fn string_ids_are_not_advised_where_they_would_give_another_graph() {
    let folder = Folder::new();
    for (text, cause) in [
        ("1\t2,3,4\n2\t1\n3\t4,1,5\n", "adjacency list"),
        ("1\t2\n2\t1 3 4\n", "adjacency list"),
        ("1\t[2, 3]\n2\t[1]\n", "adjacency list"),
        ("1,\"2,3\"\n2,1\n", "adjacency list"),
        ("1: 2 3\n2: 1 3\n", "adjacency list"),
        ("src\tdst\nann\tbo\nbo\tcy,di\n", "not a vertex id"),
        ("src,dst\n1,2\n3,NA\n", "missing"),
        ("src,dst\nNULL,2\n", "missing"),
        ("1,2\n3,4\nTotal,2\n", "not a vertex id"),
        ("follower,followee\n1,2\n", "--columns"),
    ] {
        let message = refusal(&folder.write("links.txt", text));
        assert!(message.contains(cause) && !message.contains("--ids"), "{message}");
        assert!(!message.contains("--delimiter"), "{message}");
    }
}

#[test]
fn decimals_are_ids_and_weights_however_they_are_stored() {
    let folder = Folder::new();
    folder.python(
        "from decimal import Decimal
def table(id_type, weight_type):
    ids = lambda shift: pa.array([Decimal(row - 5 + shift) for row in range(20_000)], id_type)
    weights = [None if row % 5 == 0 else Decimal(row) / 10 for row in range(20_000)]
    return pa.table({'src': ids(0), 'dst': ids(1), 'weight': pa.array(weights, weight_type)})
wide = table(pa.decimal128(38, 0), pa.decimal128(38, 30))
pq.write_table(wide, 'dictionary', row_group_size=7_000)
for encoding in 'PLAIN', 'DELTA_BYTE_ARRAY', 'BYTE_STREAM_SPLIT':
    pq.write_table(wide, encoding, use_dictionary=False, column_encoding=encoding)
pq.write_table(table(pa.decimal256(50, 10), pa.decimal128(12, 2)), 'scaled')
narrow = table(pa.decimal128(9, 0), pa.decimal128(18, 3))
pq.write_table(narrow, 'integers', store_decimal_as_integer=True)
duckdb.from_arrow(narrow).write_parquet('duckdb')
pl.from_arrow(wide).write_parquet('polars')
def write(name, *ids):
    column = pa.array(map(Decimal, ids), pa.decimal128(38, 0))
    pq.write_table(pa.table({'src': column, 'dst': column}), name)
write('hashes', 1, 2**64 - 1)
write('mixed', -1, 2**63)
write('vast', 1, 2**64)",
    );
    let weight = |row| if row % 5 == 0 { 1.0 } else { format!("{row}e-1").parse().unwrap() };
    let expected =
        Vec::from_iter((0..20_000i64).map(|row| ((row - 5) as u64, (row - 4) as u64, weight(row))));
    for name in "dictionary PLAIN DELTA_BYTE_ARRAY BYTE_STREAM_SPLIT scaled integers duckdb polars".split(' ')
    {
        assert!(edges(&folder.input(name)) == expected, "{name}");
    }
    assert_eq!(edges(&folder.input("hashes")), [(1, 1, 1.0), (u64::MAX, u64::MAX, 1.0)]);
    assert_bad_input(read(&folder.input("mixed"), Weights::Any, 1), &["row 2", "no 64-bit type"]);
    assert_bad_input(read(&folder.input("vast"), Weights::Any, 1), &["row 2", "does not fit"]);
}

#[test]
fn a_parquet_part_without_rows_may_have_any_columns() {
    let folder = Folder::new();
    folder.python(
        "import os
for name, ids in ('numbers', [1, 2]), ('strings', ['a', 'b']):
    os.mkdir(name)
    pq.write_table(pa.table({'src': pa.nulls(0), 'dst': pa.nulls(0)}), f'{name}/0.parquet')
    pq.write_table(pa.table({}), f'{name}/1.parquet')
    pq.write_table(pa.table({'dst': ids[1:], 'src': ids[:1]}), f'{name}/2.parquet')
    pq.write_table(pa.table({'other': pa.array([], pa.float64())}), f'{name}/3.parquet')",
    );
    assert_eq!(edges(&folder.input("numbers")), [(1, 2, 1.0)]);
    assert_eq!(string_edges(folder.input("strings")).unwrap(), ["a|b|1"]);
}
