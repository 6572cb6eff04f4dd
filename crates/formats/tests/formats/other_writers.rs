//! What other tools write by default is read, or is refused under its own name.

use std::io::Write;

use lockstep_formats::{Listing, Weights};
use lockstep_program::Number;
use lockstep_protocol::{InputSpec, VertexTable};

use crate::support::{Folder, assert_bad_input, edges, gzip, read, string_edges, table_rows, with_columns};

#[test]
fn a_quote_may_be_escaped_by_a_backslash() {
    let folder = Folder::new();
    let row = |line: &str| string_edges(folder.write("edges.csv", format!("src,dst\n{line}\n")));
    for (line, edge) in [
        (r#"ann,"\"Bo\" Lee""#, r#"ann|"Bo" Lee|1"#),
        (r#""a\"",",b""#, r#"a"|,b|1"#),
        (r#""C:\","D:\""#, r"C:\|D:\|1"),
    ] {
        assert_eq!(row(line).unwrap(), [edge]);
    }
    assert_bad_input(row(r#"ann,"\"a\\b\"""#), &["backslashes"]);
    let anchors = folder.write("edges.csv", "src,anchor,dst\n1,\"the \\\"best\\\", 7\",2\n");
    assert_eq!(read(&anchors, Weights::Ignored, 1).unwrap().edges, [(1, 2, 1.0)]);
}

#[test]
fn an_id_with_an_exponent_is_read_unless_it_may_be_rounded() {
    let folder = Folder::new();
    let to = |id: &str| folder.write("edges.csv", format!("src,dst\n7,{id}\n"));
    for (text, id) in
        [("1e+05", 100_000), ("5.000000000000000000e+00", 5), ("0.000000e+00", 0), ("1.001E+03", 1001)]
    {
        assert_eq!(edges(&to(text)), [(7, id, 1.0)]);
    }
    for text in [
        "1.23457E+11",
        "1.2E+11",
        "1E+05",
        "1.23457e+11",
        "1.2346e+06",
        "1.2e+02",
        "9.007199254740992000e+15",
        "2.5e+00",
        "1.000",
    ] {
        assert_bad_input(read(&to(text), Weights::Any, 1), &[text]);
    }
}

#[test]
fn a_short_id_needs_a_plain_one_of_its_length_anywhere_in_its_file() {
    let (folder, filler) = (Folder::new(), "7,8,123456789\n".repeat(2000));
    for (short, id, no_evidence, evidence) in [
        ("1.2e+07", 12_000_000, "7,9999999", "7,10000001"),
        ("1.2e+07", 12_000_000, "10000001,7", "7,10000001"),
        ("1e+06", 1_000_000, "7,999999", "7,1000001"),
        ("1e+06", 1_000_000, "1000001,7", "7,1000001"),
        ("1e+06", 1_000_000, "7,1.000001e+06", "7,-1000001"),
    ] {
        for splits in [1, 5] {
            let beside = |plain: &str| {
                let text = format!("src,dst,weight\n{filler}9,{short},1\n{filler}{plain},1");
                read(&folder.write("edges.csv", text), Weights::Any, splits)
            };
            assert!(beside(evidence).unwrap().edges.contains(&(9, id, 1.0)));
            assert_bad_input(beside(no_evidence), &["may have been rounded"]);
        }
    }
}

#[test]
fn the_row_names_of_r_are_no_ids() {
    let folder = Folder::new();
    let table = folder.write("edges", "\"from\" \"to\"\n\"1\" 5 6\n\"2\" 6 7\n");
    assert_eq!(edges(&table), [(5, 6, 1.0), (6, 7, 1.0)]);
    assert_bad_input(Listing::list(&with_columns(table, &["1", "2"])), &["row names"]);
    let all_quoted = folder.write("edges", "\"from\",\"to\"\n\"1\",\"5\",\"6\"\n");
    assert_bad_input(Listing::list(&all_quoted), &["row names"]);
}

#[test]
fn a_part_without_rows_or_without_weights_agrees_with_the_others() {
    let folder = Folder::new();
    folder.python(
        "import numpy, pandas as pd
pd.DataFrame([]).to_csv('a.csv')
pd.DataFrame(columns=['to', 'from']).to_csv('b.csv')
for name, weights in dict(c=[None], d=[2.5], e=numpy.array([0.5], 'float16')).items():
    pq.write_table(pa.table({'src': [1], 'dst': [2], 'weight': weights}), f'{name}.parquet')",
    );
    assert_eq!(edges(&folder.input("")), [(1, 2, 1.0), (1, 2, 2.5), (1, 2, 0.5)]);
}

#[test]
fn parts_are_not_read_against_the_header_beside_them() {
    for (name, mark) in [("header.csv", ""), ("schema.csv", ""), ("header.csv", "# "), ("schema.csv", "#")] {
        let folder = Folder::new();
        let beside = |header: &str, row: &str| {
            folder.write(name, format!("{mark}{header}\n"));
            folder.write("rows.csv", format!("{row}\n"));
            folder.input("")
        };
        assert_eq!(edges(&beside("source,target,weight", "11,12,7")), [(11, 12, 7.0)]);
        assert_eq!(edges(&beside("\"\"", "11,12")), [(11, 12, 1.0)]);
        for (header, row) in [
            ("target,source", "12,11"),
            ("source,target,timestamp", "11,12,1700000000"),
            ("year,source,target", "2020,11,12"),
        ] {
            let refusal = read(&beside(header, row), Weights::Any, 1).unwrap_err().to_string();
            assert!(refusal.contains(name) && !refusal.contains("--no-header"), "{refusal}");
        }
        assert_bad_input(read(&folder.input(""), Weights::Ignored, 1), &[name, "rows.csv"]);
        assert_eq!(edges(&with_columns(folder.input(""), &["2", "3"])), [(11, 12, 1.0)]);
        let other = Folder::new();
        let input =
            InputSpec { initial: Some(beside("value,id", "5,11").edges), ..other.write("edges", "5 11\n") };
        assert_bad_input(table_rows(&input, VertexTable::Initial), &[name, "rows.csv"]);
    }
}

#[test]
fn every_table_is_read_by_its_content_and_not_by_its_name() {
    let folder = Folder::new();
    folder.python("pq.write_table(pa.table({'id': [2], 'value': [0.5]}), '000000_0')");
    folder.write("values.csv.gz", gzip(b"id,value\n2,0.5\n"));
    folder.write("000000_1", gzip(b"2\t0.5\n"));
    for name in ["000000_0", "values.csv.gz", "000000_1"] {
        let input = InputSpec { initial: Some(folder.input(name).edges), ..folder.write("edges", "1 2\n") };
        assert_eq!(table_rows(&input, VertexTable::Initial), Ok(vec![("2".to_owned(), Number::F64(0.5))]));
    }
    assert_eq!(string_edges(folder.write("genes.tsv", "PAR1\tF2\t0.5\n")).unwrap(), ["PAR1|F2|0.5"]);
}

#[test]
fn a_long_window_and_padding_are_no_damage() {
    let (folder, text) = (Folder::new(), b"src,dst\n5,6\n");
    let mut long = zstd::Encoder::new(Vec::new(), 1).unwrap();
    long.window_log(28).unwrap();
    long.write_all(text).unwrap();
    assert_eq!(edges(&folder.write("edges.zst", long.finish().unwrap())), [(5, 6, 1.0)]);
    let padded = [gzip(text), vec![0; 500]].concat();
    assert_eq!(edges(&folder.write("edges.gz", &padded)), [(5, 6, 1.0)]);
    let with_a_hole = folder.write("edges.gz", [padded, gzip(b"7,8\n")].concat());
    assert_bad_input(read(&with_a_hole, Weights::Any, 1), &["damaged", "zeros"]);
}

#[test]
fn a_binary_format_is_named_by_its_start_or_else_by_its_ending() {
    let folder = Folder::new();
    for (name, start, what) in [
        ("part-00000.deflate", &b"x\x9c"[..], "deflate"),
        ("edges.csv.snappy", b"\0\0\x02\x80", "Snappy"),
        ("edges.csv.lz4", b"\0\0\x02\x80", "LZ4"),
        ("edges.Z", b"\x1f\x9d", "LZW"),
        ("edges", b"\xff\xff\xff\xff", "Arrow"),
        ("edges.parquet", b"PARE", "encrypted"),
    ] {
        assert_bad_input(
            Listing::list(&folder.write(name, [start, b"\0\r\x99"].concat())),
            &[what, "does not read"],
        );
    }
    assert_eq!(edges(&folder.write("uol.com.br", "1 2\n")), [(1, 2, 1.0)]);
}

#[test]
fn a_writers_private_field_in_a_footer_is_passed_over() {
    let folder = Folder::new();
    folder.python(
        r"pq.write_table(pa.table({'src': [5], 'dst': [6]}), 'plain', store_schema=False)
body = open('plain', 'rb').read()[:-4]
start = len(body) - 4 - int.from_bytes(body[-4:], 'little')
metadata, list_as_15, int64_as_1 = b'\x1c', b'\x09\x1e\x2c\0\0', b'\x05\x02\x04'
footer = body[start:-4].replace(metadata + b'\x15\x04\x19', metadata + list_as_15 + int64_as_1 + b'\x19')
assert footer != body[start:-4]
open('edges.parquet', 'wb').write(body[:start] + footer + len(footer).to_bytes(4, 'little') + b'PAR1')",
    );
    assert_eq!(edges(&folder.input("edges.parquet")), [(5, 6, 1.0)]);
}

#[test]
fn parquet_with_an_obsolete_codec_or_encoding_is_not_called_damaged() {
    let folder = Folder::new();
    folder.python(
        r"pq.write_table(pa.table({'src': [5], 'dst': [6]}), 'plain', compression=None,
    use_dictionary=False, data_page_version='1.0')
plain = open('plain', 'rb').read()
open('LZO', 'wb').write(plain.replace(b'src\x15\x00', b'src\x15\x06'))
open('BIT_PACKED', 'wb').write(plain.replace(b'\x15\x00\x15\x06\x15\x06', b'\x15\x00\x15\x08\x15\x06'))",
    );
    for name in ["LZO", "BIT_PACKED"] {
        assert_bad_input(
            Listing::list(&folder.input(name)),
            &[&format!("{name}, which Lockstep does not read")],
        );
    }
}
