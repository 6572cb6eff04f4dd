//! Parquet as pyarrow, DuckDB and Polars write it.

use std::fs;
use std::ops::ControlFlow;

use lockstep_formats::{Batch, Listing, Reader, Weights};
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{Edge, Folder, assert_bad_input, edges, read, read_splits, with_columns};

/// Makes `table`, which holds [`table_edges`].
const TABLE: &str = "
rows = range(60_000)
table = pa.table({
    'src': [row // 10 for row in rows],
    'dst': pa.array([row * 0x9e3779b97f4a7c15 % 2**64 for row in rows], pa.uint64()),
    'weight': [None if row % 5 == 0 else row / 4 for row in rows],
})";

fn table_edges() -> Vec<Edge> {
    let weight = |row| if row % 5 == 0 { 1.0 } else { row as f64 / 4.0 };
    (0..60_000u64).map(|row| (row / 10, row.wrapping_mul(0x9e37_79b9_7f4a_7c15), weight(row))).collect()
}

#[test]
fn every_writer_codec_and_encoding_gives_the_same_edges() {
    let folder = Folder::new();
    folder.python(&format!(
        "{TABLE}
for codec in ['none', 'snappy', 'zstd', 'gzip', 'lz4', 'brotli']:
    pq.write_table(table, codec, compression=codec)
pq.write_table(table, 'small-groups', row_group_size=777)
pq.write_table(table, 'small-pages', data_page_size=1000, data_page_version='2.0', write_page_checksum=True)
encodings = dict(src='DELTA_BINARY_PACKED', dst='DELTA_BINARY_PACKED', weight='BYTE_STREAM_SPLIT')
pq.write_table(table, 'delta', use_dictionary=False, column_encoding=encodings)
pl.from_arrow(table).write_parquet('polars')
duckdb.from_arrow(table).write_parquet('duckdb')"
    ));
    for name in "none snappy zstd gzip lz4 brotli small-groups small-pages delta polars duckdb".split(' ') {
        assert!(edges(&folder.input(name)) == table_edges(), "{name}");
    }
}

#[test]
fn files_that_were_joined_are_refused_and_not_read_as_one_of_them() {
    let folder = Folder::new();
    folder.python(&format!(
        "{TABLE}
table = table.drop_columns('weight')
plain = dict(compression='none', use_dictionary=False, write_statistics=False)
writers = dict(
    plain=lambda part: pq.write_table(part, 'part', **plain),
    indexed=lambda part: pq.write_table(part, 'part', write_page_index=True, **plain),
    polars=lambda part: pl.from_arrow(part).write_parquet('part'),
    duckdb=lambda part: duckdb.from_arrow(part).write_parquet('part'),
)
for name, write in writers.items():
    for rows in [0, 30_000]:
        with open(f'{{name}}-{{rows}}', 'wb') as joined:
            for part in table.slice(0, 30_000), table.slice(30_000, rows):
                write(part)
                joined.write(open('part', 'rb').read())"
    ));
    for writer in ["plain", "indexed", "polars", "duckdb"] {
        for name in [0, 30_000].map(|rows| format!("{writer}-{rows}")) {
            assert_bad_input(read(&folder.input(&name), Weights::Any, 3), &[&name, "joined"]);
        }
    }
}

#[test]
fn joined_files_are_refused_whatever_their_gaps_and_wherever_their_offsets_count_from() {
    let folder = Folder::new();
    folder.python(&format!(
        "{TABLE}
table = table.drop_columns('weight')
def written(part, before=b''):
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, part.schema, compression='none', use_dictionary=False, write_statistics=False) as writer:
        sink.write((before + b'PAR1')[4:])
        writer.write_table(part)
    return sink.getvalue().to_pybytes()
def with_gap(data):
    footer = len(data) - 8 - int.from_bytes(data[-8:-4], 'little')
    return data[:footer] + bytes(1_500_000) + data[footer:]
first, last = written(table.slice(0, 30_000)), written(table.slice(30_000, 30_000))
open('gap', 'wb').write(with_gap(first))
open('gaps', 'wb').write(with_gap(first) + with_gap(last))
open('appended', 'wb').write(written(table.slice(30_000, 30_000), before=first))"
    ));
    assert!(read(&folder.input("gap"), Weights::Any, 3).is_ok());
    for name in ["gaps", "appended"] {
        assert_bad_input(read(&folder.input(name), Weights::Any, 3), &[name, "joined"]);
    }
}

#[test]
fn splits_share_the_rows_evenly_however_they_are_grouped() {
    let folder = Folder::new();
    folder.python(&format!(
        "{TABLE}
for rows in [100, 7_001, 60_000]:
    pq.write_table(table, f'{{rows}}.parquet', row_group_size=rows, data_page_size=10_000)"
    ));
    for name in ["100.parquet", "7001.parquet", "60000.parquet"] {
        let input = folder.input(name);
        let listing = Listing::list(&input).unwrap();
        let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
        for count in [2, 3, 8, 9, 61] {
            let shares: Vec<_> = listing
                .splits(count)
                .chunks(1)
                .map(|split| read_splits(&reader, split).unwrap().edges)
                .collect();
            assert!(shares.concat() == table_edges(), "{name} in {count}");
            assert!(shares.iter().all(|share| share.len() * count < 60_000 * 6 / 5), "{name} in {count}");
        }
    }
}

#[test]
fn every_integer_type_holds_ids_and_weights_up_to_its_limit() {
    let folder = Folder::new();
    folder.python(
        "for bits in [8, 16, 32, 64]:
    for kind, limit in [(f'uint{bits}', 2**bits - 1), (f'int{bits}', 2**(bits - 1) - 1)]:
        pq.write_table(pa.table({name: pa.array([limit], kind) for name in '012'}), kind)
pq.write_table(pa.table({'0': [1], '1': [2], '2': pa.array([0.1], 'float32')}), 'float32')",
    );
    for bits in [8, 16, 32, 64] {
        let unsigned = u64::MAX >> (64 - bits);
        for (name, limit) in [(format!("uint{bits}"), unsigned), (format!("int{bits}"), unsigned / 2)] {
            assert_eq!(edges(&folder.input(&name)), [(limit, limit, limit as f64)], "{name}");
        }
    }
    assert_eq!(edges(&folder.input("float32")), [(1, 2, f64::from(0.1f32))]);
}

#[test]
fn columns_are_chosen_by_option_then_by_name_then_by_position() {
    let folder = Folder::new();
    folder.python(
        "write = lambda name, **columns: pq.write_table(pa.table(columns), name)
write('named', tags=[{'x': 7, 'y': 8}], weight=[0.5], Target=[2], other=[9], Source=[1])
write('pandas', src=[1], dst=[2], __index_level_0__=[9])
write('labelled', src=[1], dst=[2], weight=['x'])
write('unknown', a=[1], b=[2])
write('ids', id=[4, 5])
write('no-rows', src=pa.array([], 'int64'), dst=pa.array([], 'int64'))",
    );
    assert_eq!(edges(&folder.input("named")), [(1, 2, 0.5)]);
    assert_eq!(edges(&with_columns(folder.input("named"), &["other", "Source"])), [(9, 1, 1.0)]);
    assert_eq!(edges(&folder.input("pandas")), [(1, 2, 1.0)]);
    assert_eq!(edges(&folder.input("no-rows")), []);
    assert_bad_input(read(&folder.input("unknown"), Weights::Ignored, 1), &["[\"a\", \"b\"]", "--columns"]);

    let input = InputSpec { vertices: Some(folder.input("ids").edges), ..folder.input("labelled") };
    let graph = read(&input, Weights::Ignored, 3).unwrap();
    assert_eq!((graph.edges, graph.vertices), (vec![(1, 2, 1.0)], vec![4, 5]));
    assert_bad_input(read(&input, Weights::Any, 1), &["\"weight\" does not hold", "--columns"]);
}

#[test]
fn bad_columns_and_values_are_named() {
    let folder = Folder::new();
    folder.python(
        "import datetime, decimal
def write(name, good, bad, column):
    columns = {'src': [1] * 20_001, 'dst': [2] * 20_001, column: [good] * 20_000 + [bad]}
    pq.write_table(pa.table(columns), name, row_group_size=9_000, store_decimal_as_integer=True)
write('null', 1, None, 'dst')
write('nan', 1.0, float('nan'), 'weight')
write('downhill', 1, -1, 'weight')
not_ids = dict(float=1.0, text='1', list=[1], date=datetime.date(2020, 1, 1))
write('decimal', decimal.Decimal('1.0'), decimal.Decimal('1.5'), 'src')
for name, value in not_ids.items():
    write(name, value, value, 'src')
pq.write_table(pa.table({'a': [1]}), 'one-column')",
    );
    let refuses = |name, phrases: &[&str]| {
        assert_bad_input(read(&folder.input(name), Weights::NonNegative, 2), phrases)
    };
    refuses("decimal", &["decimal, row 20001, column \"src\"", "1.5 is not a whole number"]);
    refuses("null", &["null, row 20001, column \"dst\"", "is null"]);
    refuses("nan", &["row 20001, column \"weight\"", "not a number"]);
    refuses("downhill", &["row 20001, column \"weight\"", "is negative"]);
    refuses("one-column", &["a source and a target", "[\"a\"]"]);
    for name in ["float", "text", "list", "date"] {
        refuses(name, &[name, "\"src\" does not hold integers", "[\"src\", \"dst\"]"]);
    }
}

/// Without page checksums a damaged value can go unnoticed, but a row must never go missing.
#[test]
fn damage_to_any_byte_gives_an_error_or_every_row() {
    let folder = Folder::new();
    folder.python(&format!(
        "{TABLE}
options = dict(row_group_size=20, store_schema=False)
pq.write_table(table[:40], 'dictionary', **options)
pq.write_table(table[:40], 'delta', compression='none', data_page_version='2.0', use_dictionary=False,
               column_encoding=dict(src='DELTA_BINARY_PACKED', weight='BYTE_STREAM_SPLIT'), **options)"
    ));
    for name in ["dictionary", "delta"] {
        let intact = fs::read(folder.input(name).edges).unwrap();
        for place in 0..intact.len() {
            for flipped in [0x01, 0x02, 0x80, 0xff] {
                let mut damaged = intact.clone();
                damaged[place] ^= flipped;
                match read(&folder.write("damaged.parquet", damaged), Weights::Any, 3) {
                    Ok(graph) => assert_eq!(graph.edges.len(), 40, "{name}, byte {place} ^ {flipped}"),
                    Err(error) => assert!(crate::support::blames_content(&error), "{error:?}"),
                }
            }
        }
    }
}

#[test]
fn a_count_in_a_page_is_refused_before_memory_is_taken_for_it() {
    let folder = Folder::new();
    folder.python(
        r"ids = ['a' * (row % 7) + str(row) for row in range(300)]
table, plain = pa.table({'src': ids, 'dst': ids}), dict(compression='none', store_schema=False)
def write(name, count, nth, **options):
    pq.write_table(table, name, **plain, **options)
    pieces = open(name, 'rb').read().split(count)
    huge = count[:-2] + b'\xfe\xff\xff\x7f'
    open(name + '-damaged', 'wb').write(count.join(pieces[:nth]) + huge + count.join(pieces[nth:]))
write('dictionary', b'\x4c\x15\xd8\x04', 1)
for version in '12':
    for name, encoding, nth in [('lengths', 'DELTA_LENGTH_BYTE_ARRAY', 1), ('suffixes', 'DELTA_BYTE_ARRAY', 2)]:
        write(name + version, b'\x80\x01\x04\xac\x02', nth, use_dictionary=False, column_encoding=encoding,
              data_page_version=version + '.0')",
    );
    let rows = |name: &str| {
        let (input, mut rows) = (InputSpec { ids: Ids::String, ..folder.input(name) }, 0);
        let listing = Listing::list(&input)?;
        let reader = Reader::new(&listing, &input, Weights::Any)?;
        reader.read_strings(&listing.splits(1)[0], &|_| 0, &mut |batch| {
            let Batch::Edges { sources, .. } = batch else { unreachable!() };
            rows += sources.len();
            ControlFlow::Continue(())
        })?;
        Ok(rows)
    };
    for name in ["dictionary", "lengths1", "lengths2", "suffixes1", "suffixes2"] {
        assert_eq!(rows(name).unwrap(), 300);
        assert_bad_input(rows(&format!("{name}-damaged")), &["counts more values than it can hold"]);
    }
}

#[test]
fn a_field_of_a_false_type_cannot_hide_a_deep_schema() {
    let files = [100_000, 1].map(|depth| lockstep_testkit::nested_parquet(depth, "g", 1));
    let [deep, flat] = files.each_ref().map(|file| &file[6..file.len() - 8]);
    // The version claims to be bytes. The library takes their length for the version, and goes on to the deep schema.
    let version = [0x18, deep.len() as u8 | 128, (deep.len() >> 7) as u8 | 128, (deep.len() >> 14) as u8];
    let footer = [&version[..], deep, flat].concat();
    let file = [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    let folder = Folder::new();
    assert_bad_input(read(&folder.write("a.parquet", file), Weights::Any, 1), &["schema cannot be decoded"]);
}

#[test]
fn columns_of_every_logical_type_and_of_ordinary_depth_may_lie_beside_the_edges() {
    let folder = Folder::new();
    folder.python(
        r#"
rows = duckdb.sql("""select 1 src, 2 dst, 1.5::decimal(9, 2) a, time '01:02' b, timestamp_ns '2020-01-01' c,
    date '2020-01-01' d, 3::utinyint e, 'text' f, '{}'::json g, uuid() h, [{'i': map {1: [2]}}] i, interval 1 day j""")
rows.write_parquet('duckdb.parquet')
table = pq.read_table('duckdb.parquet').append_column('k', pa.nulls(1)).append_column('l', pa.nulls(1, pa.float16()))
pq.write_table(table, 'arrow.parquet')
pl.from_arrow(table.drop_columns(['g', 'h', 'j', 'l'])).write_parquet('polars.parquet')
"#,
    );
    for name in ["duckdb.parquet", "arrow.parquet", "polars.parquet"] {
        assert_eq!(read(&folder.input(name), Weights::Ignored, 1).unwrap().edges, [(1, 2, 1.0)], "{name}");
    }
}
