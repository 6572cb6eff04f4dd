//! Files whose ids are strings.

use lockstep_formats::Weights;
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, gzip, read, string_edges as edges, with_columns};

fn without_header(input: InputSpec) -> InputSpec {
    InputSpec { header: Some(false), ..input }
}

#[test]
fn every_byte_of_an_id_is_kept_but_the_quotes_of_csv() {
    let folder = Folder::new();
    for (name, text, expected) in [
        ("a.tsv", "\u{feff}# note\n\n#a\t\"a\"\n# a\t a, b \t2\r\n", ["#a|\"a\"|1", "# a| a, b |2"]),
        ("b.csv", "\"a,\"\"b\"\"\",c\td\n5\" disk,\"\"\"\", 2\n", ["a,\"b\"|c\td|1", "5\" disk|\"|2"]),
        ("c.txt", "a  b\n c,d e 2", ["a|b|1", "c,d|e|2"]),
    ] {
        for input in [folder.write(name, text), folder.write(&format!("{name}.gz"), gzip(text.as_bytes()))] {
            let quotes = name.ends_with(".tsv").then_some(false);
            assert_eq!(edges(InputSpec { quotes, ..without_header(input) }).unwrap(), expected);
        }
    }
    let like_names = folder.write("d.txt", "id,Target,Source\nx,b,a\ny,Target,Source\n");
    assert_eq!(edges(like_names).unwrap(), ["a|b|1", "Source|Target|1"]);
    let named = folder.write("named.tsv", "link\tpage\nb\ta\n");
    assert_eq!(edges(with_columns(named.clone(), &["page", "link"])).unwrap(), ["a|b|1"]);
    assert_eq!(edges(without_header(named)).unwrap(), ["link|page|1", "b|a|1"]);
}

#[test]
fn a_row_that_could_be_misread_is_an_error_that_names_its_line() {
    let folder = Folder::new();
    for (text, problem) in [
        (&b"a,b\nhttp://x/1,y,b\n"[..], "more columns"),
        (b"a b\nNew York Boston\n", "more columns"),
        (b"a,b\n\"two\nlines\",b\n", "stray quote"),
        (b"a,b\n\"a\"b,c\n", "stray quote"),
        (b"a\tb\na b\n", "too few columns"),
        (b"a\tb\n\tb\n", "empty id"),
        (b"a\tb\n\xff\tb\n", "UTF-8"),
    ] {
        assert_bad_input(edges(without_header(folder.write("edges", text))), &["line 2", problem]);
    }
    assert_bad_input(edges(folder.write("roads.gr", "p sp 1 0\n")), &["leave out --ids string"]);
}

#[test]
fn the_header_of_a_file_that_was_joined_on_is_no_edge_whatever_its_words() {
    let folder = Folder::new();
    for text in [
        "src,dst\na,b\nsource,target\n",
        "src,dst\na,b\n\"ToNodeId\",\"FromNodeId\"\n",
        "v1,v2\nv2,v1\nsrc,dst\n",
        ",src,dst\n0,a,b\n,from,to\n",
        "src,dst\na,b\n_source,<target>\n",
        "src\tdst\na\tb\n% from\tto\n",
    ] {
        assert_bad_input(edges(folder.write("edges", text)), &["line 3", "joined", "--columns"]);
    }
    for text in ["src,dst,day\na,b,1\nfrom,to,Day\n", "src,dst,day\na,b,1\nday,from,to\n"] {
        let input = with_columns(folder.write("edges", text), &["src", "dst"]);
        assert_bad_input(edges(input), &["line 3", "joined"]);
    }
    let words = folder.write("words", "src,dst\nto,town\nto,to\nfrom,to\n");
    assert_eq!(edges(with_columns(words.clone(), &["1", "2"])).unwrap().len(), 3);
    assert_eq!(edges(without_header(words)).unwrap().len(), 4);
}

#[test]
fn parquet_ids_must_be_of_the_kind_that_the_job_says_and_not_null() {
    let folder = Folder::new();
    folder.python(
        r#"
pl.DataFrame({"src": [" ", "two\nlines"], "dst": ["x", "x"]}).write_parquet("strings.parquet")
pl.DataFrame({"src": ["x", None], "dst": ["x", "x"]}).write_parquet("null.parquet")
pl.DataFrame({"src": ["x"], "dst": [1]}).write_parquet("mixed.parquet")
"#,
    );
    assert_eq!(edges(folder.input("strings.parquet")).unwrap(), [" |x|1", "two\nlines|x|1"]);
    assert_bad_input(read(&folder.input("strings.parquet"), Weights::Any, 1), &["pass --ids string"]);
    assert_bad_input(edges(folder.input("null.parquet")), &["row 2", "null"]);
    assert_bad_input(edges(folder.input("mixed.parquet")), &["\"dst\" does not hold strings"]);
}

#[test]
fn an_empty_string_in_parquet_is_no_id() {
    let folder = Folder::new();
    folder.python(
        r#"
table = pa.table({"src": ["a", "b"], "dst": ["c", ""]})
pq.write_table(table, "dictionary")
for encoding in "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY":
    pq.write_table(table, encoding, use_dictionary=False, column_encoding=encoding)
"#,
    );
    for name in ["dictionary", "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"] {
        assert_bad_input(edges(folder.input(name)), &["row 2", "\"dst\"", "empty"]);
    }
}
