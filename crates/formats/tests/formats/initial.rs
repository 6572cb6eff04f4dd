//! Files of initial values.

use lockstep_formats::{InitialReader, Listing, Result};
use lockstep_program::Number::{self, F64, I64, U64};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, gzip};

fn read(folder: &Folder, name: &str) -> Result<Vec<(u64, Number)>> {
    let input = InputSpec { initial: Some(folder.input(name).edges), ..folder.write("edges", "1 2\n") };
    let reader = InitialReader::new(&Listing::list(&input)?)?.unwrap();
    Ok(reader
        .splits()
        .iter()
        .map(|split| reader.read(split, lockstep_formats::IdsSeen::default().decide()?))
        .collect::<Result<Vec<_>>>()?
        .concat())
}

#[test]
fn text_may_have_a_header_comments_and_more_columns() {
    let folder = Folder::new();
    folder.write("a.csv", "# last night\nid,rank\r\n1,0.5\r\n\n2\t18446744073709551615\t7\n3  -4\n4, inf");
    let rows = [(1, F64(0.5)), (2, U64(u64::MAX)), (3, I64(-4)), (4, F64(f64::INFINITY))];
    assert_eq!(read(&folder, "a.csv"), Ok(rows.into()));
}

#[test]
fn each_line_is_in_one_split_wherever_the_cut_falls() {
    const SPLIT_BYTES: usize = 8 << 20;
    let folder = Folder::new();
    for rows_start in SPLIT_BYTES - 13..SPLIT_BYTES + 2 {
        folder.write("a.tsv", "#".repeat(rows_start - 1) + "\n11\t12\n13\t14\n15\t16");
        assert_eq!(read(&folder, "a.tsv"), Ok(vec![(11, U64(12)), (13, U64(14)), (15, U64(16))]));
    }
}

#[test]
fn what_is_not_a_whole_set_of_ids_and_numbers_is_refused() {
    let folder = Folder::new();
    for (name, content, phrase) in [
        ("words", &b"1 0.5\n2 half\n"[..], "\"2 half\""),
        ("first", b"1 half\n", "\"1 half\""),
        ("second", b"id value\nid value\n", "\"id value\""),
        ("gap", b"1,,2\n", "\"1,,2\""),
        ("a.gz", &gzip(b"1 2\n"), "plain text, or Parquet"),
        ("a.parquet", b"PAR1 and no more", "cannot give initial values"),
    ] {
        folder.write(name, content);
        assert_bad_input(read(&folder, name), &[name, phrase]);
    }
    folder.write("out/part-00000.tsv", "1\t2\n");
    assert_bad_input(read(&folder, "out"), &["no _SUCCESS"]);
    assert_eq!(read(&folder, "out/part-*"), Ok(vec![(1, U64(2))]));
    folder.write("out/_SUCCESS", "");
    assert_eq!(read(&folder, "out"), Ok(vec![(1, U64(2))]));
}
