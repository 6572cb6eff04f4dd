//! Parts, as we and others read them.

use std::io::{self, Write};

use lockstep_formats::{Column, ColumnKind, Head, Part, PartWriter, Signedness, Values, read_part};
use lockstep_protocol::OutputFormat;

use crate::support::{Folder, assert_bad_input};

const FORMATS: [OutputFormat; 3] = [OutputFormat::Parquet, OutputFormat::Tsv, OutputFormat::Csv];
const NAMES: [&str; 4] = ["value", "second", "third", "fourth"];

fn encode(format: OutputFormat, part: &Part, rows_per_call: usize) -> Vec<u8> {
    let columns = |rows: std::ops::Range<usize>| -> Vec<Column> {
        let slices = part.columns.iter().map(|values| match values {
            Values::F64(values) => Column::F64(&values[rows.clone()]),
            Values::U64(values) => Column::U64(&values[rows.clone()]),
            Values::I64(values) => Column::I64(&values[rows.clone()]),
            Values::Text(values) => Column::Text(&values[rows.clone()]),
        });
        slices.collect()
    };
    let heads: Vec<_> =
        NAMES.into_iter().zip(columns(0..0)).map(|(name, it)| Head::new(name, it.kind())).collect();
    let mut writer = PartWriter::new(format, ColumnKind::U64, &heads, Vec::new()).unwrap();
    for (call, ids) in part.ids.chunks(rows_per_call).enumerate() {
        writer
            .write(Column::U64(ids), &columns(call * rows_per_call..call * rows_per_call + ids.len()))
            .unwrap();
    }
    writer.finish().unwrap()
}

/// Ids that ascend past 2^63 by uneven steps, with floats of every size.
fn large_part() -> Part {
    let rows = 0..300_000u64;
    Part {
        signedness: Signedness::Unsigned,
        ids: rows.clone().map(|row| row.pow(3) * 683).collect(),
        columns: vec![Values::F64(
            rows.map(|row| f64::from_bits(row.wrapping_mul(0x9e37_79b9_7f4a_7c15) % (0x7ff << 52))).collect(),
        )],
    }
}

/// One of each kind, with the widest gaps between ids.
fn awkward_parts() -> [(&'static str, Part); 4] {
    let part = |values| Part {
        signedness: Signedness::Unsigned,
        ids: vec![0, 1, (1 << 63) + 1, u64::MAX],
        columns: vec![values],
    };
    [
        ("f64", part(Values::F64(vec![2.0, f64::INFINITY, 5e-324, 0.1 + 0.2]))),
        ("u64", part(Values::U64(vec![u64::MAX, 0, 1 << 63, 1]))),
        ("i64", part(Values::I64(vec![i64::MIN, -1, 0, i64::MAX]))),
        ("text", part(Values::Text(["é", "", "a,\t\"b\"", "c\nd"].map(String::from).to_vec()))),
    ]
}

fn wide_part() -> Part {
    let columns = awkward_parts().into_iter().rev().flat_map(|(_, part)| part.columns).collect();
    Part { signedness: Signedness::Unsigned, ids: vec![0, 1, 2, u64::MAX], columns }
}

#[test]
fn parts_read_back_exactly_and_do_not_depend_on_the_calls_that_wrote_them() {
    for part in awkward_parts().map(|(_, part)| part).into_iter().chain([large_part(), wide_part()]) {
        for format in FORMATS {
            let bytes = encode(format, &part, 1_000_000);
            assert!(bytes == encode(format, &part, 3), "{format:?}");
            assert!(read_part(&format!("part.{}", format.extension()), bytes).unwrap() == part, "{format:?}");
        }
    }
}

#[test]
fn text_has_no_header_and_the_shortest_floats() {
    let part = Part {
        signedness: Signedness::Unsigned,
        ids: vec![1, 2, 3, 4],
        columns: vec![Values::F64(vec![0.1, 2.0, 2.5e-10, f64::INFINITY])],
    };
    assert_eq!(encode(OutputFormat::Tsv, &part, 4), b"1\t0.1\n2\t2.0\n3\t2.5e-10\n4\tinf\n");
    assert_eq!(encode(OutputFormat::Csv, &part, 4), b"1,0.1\n2,2.0\n3,2.5e-10\n4,inf\n");
}

#[test]
fn duckdb_polars_and_pyarrow_read_a_folder_of_parts_as_it_is() {
    let folder = Folder::new();
    let empty = |values| Part { signedness: Signedness::Unsigned, ids: Vec::new(), columns: vec![values] };
    let empties = [
        Values::F64(vec![]),
        Values::U64(vec![]),
        Values::I64(vec![]),
        Values::Text(vec![]),
        Values::F64(vec![]),
    ];
    for ((name, part), no_values) in awkward_parts().into_iter().chain([("large", large_part())]).zip(empties)
    {
        folder.write(&format!("{name}/part-0.parquet"), encode(OutputFormat::Parquet, &empty(no_values), 1));
        folder.write(&format!("{name}/part-1.parquet"), encode(OutputFormat::Parquet, &part, 1000));
        folder.write(&format!("{name}/_SUCCESS"), "");
        folder.write(&format!("{name}.csv"), encode(OutputFormat::Csv, &part, 1000));
    }
    folder.python(
        "import csv
for name, kind, parse in [('f64', 'double', float), ('u64', 'uint64', int), ('i64', 'int64', int),
                          ('text', 'string', str), ('large', 'double', float)]:
    expected = [(int(id), parse(value)) for id, value in csv.reader(open(f'{name}.csv', encoding='utf-8'))]
    table = pq.read_table(name)
    assert table.schema == pa.schema([pa.field('id', 'uint64', False), pa.field('value', kind, False)])
    assert list(zip(*table.to_pydict().values())) == expected, name
    assert pl.read_parquet(name).rows() == expected, name
    assert duckdb.sql(f\"from '{name}/*.parquet'\").fetchall() == expected, name
    high = [row for row in expected if row[0] > 2**63]
    assert high and duckdb.sql(f\"from '{name}/*.parquet' where id > {2**63}\").fetchall() == high, name",
    );
}

#[test]
fn further_columns_have_their_names_and_every_row_has_all() {
    let folder = Folder::new();
    folder.write("wide.parquet", encode(OutputFormat::Parquet, &wide_part(), 3));
    folder.python(
        "table = pq.read_table('wide.parquet')
assert table.column_names == ['id', 'value', 'second', 'third', 'fourth']
assert table['third'].to_pylist() == [2**64 - 1, 0, 2**63, 1]",
    );
    assert_bad_input(read_part("part.csv", "1,2,3\n4,5\n"), &["part.csv", "row 2"]);
}

#[test]
fn an_empty_part_is_valid_and_a_truncated_one_is_not() {
    for format in FORMATS {
        let name = format!("part.{}", format.extension());
        let empty = Part {
            signedness: Signedness::Unsigned,
            ids: Vec::new(),
            columns: vec![Values::U64(Vec::new())],
        };
        assert_eq!(read_part(&name, encode(format, &empty, 1)), Ok(empty));
        let mut bytes = encode(format, &awkward_parts()[0].1, 1);
        bytes.pop();
        assert_bad_input(read_part(&name, bytes), &[&name, "truncated"]);
    }
}

struct FullDisk;

impl Write for FullDisk {
    fn write(&mut self, _: &[u8]) -> io::Result<usize> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn rows_reach_the_sink_before_the_end_and_its_errors_come_back_unchanged() {
    let ids: Vec<u64> = (0..300_000).collect();
    for format in FORMATS {
        let writer = || {
            PartWriter::new(format, ColumnKind::U64, &[Head::new("value", ColumnKind::U64)], FullDisk)
                .unwrap()
        };
        assert_eq!(
            writer().write(Column::U64(&ids), &[Column::U64(&ids)]).unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
        let mut small = writer();
        small.write(Column::U64(&[1]), &[Column::U64(&[1])]).unwrap();
        assert_eq!(small.finish().err().unwrap().kind(), io::ErrorKind::StorageFull, "{format:?}");
    }
}
