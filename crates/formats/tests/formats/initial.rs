//! Files of initial values.

use std::ops::ControlFlow;

use lockstep_formats::{IdsSeen, Listing, Result, TableReader};
use lockstep_program::Number::{self, F64, I64, U64};
use lockstep_protocol::{InputSpec, VertexTable};

use crate::support::{Folder, assert_bad_input, gzip};

fn read(folder: &Folder, name: &str) -> Result<Vec<(u64, Number)>> {
    let input = InputSpec { initial: Some(folder.input(name).edges), ..folder.write("edges", "1 2\n") };
    let (reader, mut rows) =
        (TableReader::new(&Listing::list(&input)?, &input, VertexTable::Initial)?.unwrap(), Vec::new());
    for split in reader.splits() {
        reader.read_each(&split, IdsSeen::default().decide()?, None, &mut |id, value| {
            rows.extend(id.map(|id| (id, value)));
            ControlFlow::Continue(())
        })?;
    }
    Ok(rows)
}

#[test]
fn each_row_group_of_a_large_file_is_in_one_split() {
    let folder = Folder::new();
    folder.python(
        "import numpy
ids = numpy.arange(1_500_000)
pq.write_table(pa.table({'id': ids, 'value': ids / 7}), 'large.parquet', row_group_size=100_003, compression=None)",
    );
    assert!(
        read(&folder, "large.parquet")
            .unwrap()
            .into_iter()
            .eq((0..1_500_000).map(|id| (id, F64(id as f64 / 7.0))))
    );
}

#[test]
fn text_may_have_a_header_comments_and_more_columns() {
    let folder = Folder::new();
    folder.write("a.csv", "# last night\nid,rank,n\r\n1,0.5,\r\n\n2,18446744073709551615,7\n3,-4,\n4, inf,");
    let rows = [(1, F64(0.5)), (2, U64(u64::MAX)), (3, I64(-4)), (4, F64(f64::INFINITY))];
    assert_eq!(read(&folder, "a.csv"), Ok(rows.into()));
}

#[test]
fn the_id_and_the_value_are_found_by_name() {
    let folder = Folder::new();
    folder.python(
        "write = lambda name, **columns: pq.write_table(pa.table(columns), name + '.parquet')
write('ages', age=[30], id=[7])
write('wide', tags=[{'x': 1, 'y': 2}], value=[30], id=[7], other=[1.5])
write('part-00000', id=[7], distance=[30], hops=[2])",
    );
    for name in ["ages.parquet", "wide.parquet", "part-00000.parquet"] {
        assert_eq!(read(&folder, name), Ok(vec![(7, I64(30))]), "{name}");
    }
    for text in ["age,id\n30,7\n", ",page,rank\n0,7,30\n", "7\t30\t2\n"] {
        folder.write("text", text);
        assert_eq!(read(&folder, "text"), Ok(vec![(7, U64(30))]), "{text:?}");
    }
}

#[test]
fn each_line_is_in_one_split_wherever_the_cut_falls() {
    const SPLIT_BYTES: usize = 8 << 20;
    let folder = Folder::new();
    let comments = ("#".repeat(9_999) + "\n").repeat(SPLIT_BYTES / 10_000 + 2);
    for rows_start in SPLIT_BYTES - 13..SPLIT_BYTES + 2 {
        folder.write("a.tsv", comments[..rows_start - 1].to_owned() + "\n11\t12\n13\t14\n15\t16");
        assert_eq!(read(&folder, "a.tsv"), Ok(vec![(11, U64(12)), (13, U64(14)), (15, U64(16))]));
    }
}

#[test]
fn what_is_not_a_whole_set_of_ids_and_numbers_is_refused() {
    let folder = Folder::new();
    for (name, content, phrase) in [
        ("words", &b"1 0.5\n2 half\n"[..], "line 2: \"half\""),
        ("first", b"1 half\n", "line 1: \"half\""),
        ("second", b"id value\nid value\n", "line 2: \"id\""),
        ("gap", b"1,,2\n", "line 1: \"\" is not a number"),
        ("tabs", b"1\t\t2\n", "line 1: \"\" is not a number"),
        ("unclear", b"id,age,height\n1,2,3\n", "--initial-columns"),
        ("comma", b"4,1\n5,0,25\n", "line 2: \"5,0,25\" has 3 columns"),
        ("indexed", b"0,7,0.5\n1,8,0.5\n", "--initial-columns"),
        ("numbered", b"0,1\n7,0.5\n", "name:0,name:1"),
        ("a.gz", &gzip(b"1 2\n3 half\n"), "line 2: \"half\""),
        ("a.parquet", b"PAR1 and no more", "not a Parquet file"),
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

#[test]
fn parquet_may_have_decimals_and_parts_without_rows() {
    let folder = Folder::new();
    folder.python(
        "import decimal, os
os.mkdir('ranks')
column = lambda *texts: pa.array(map(decimal.Decimal, texts))
pq.write_table(pa.table({'id': pa.nulls(0)}), 'ranks/a.parquet')
pq.write_table(pa.table({'id': column('1', '2'), 'value': column('0.1', '3')}), 'ranks/b.parquet')
pq.write_table(pa.table({'id': column('3'), 'value': column('-4')}), 'ranks/c.parquet')",
    );
    assert_eq!(read(&folder, "ranks"), Ok(vec![(1, F64(0.1)), (2, F64(3.0)), (3, I64(-4))]));
}

#[test]
fn the_advice_for_an_unclear_first_line_names_the_tables_own_option() {
    let folder = Folder::new();
    let initial = Some(folder.write("start.tsv", "host\tpr\nann\t0.5\n").edges);
    let input = InputSpec {
        initial,
        ids: lockstep_protocol::Ids::String,
        ..folder.write("edges", "src,dst\nann,bo\n")
    };
    assert_bad_input(Listing::list(&input), &["--initial-columns position:1,position:2"]);
}
