//! Each of Parquet's encodings, as pyarrow, DuckDB, Polars and the `parquet` crate write it.

use std::fs;
use std::sync::Arc;

use lockstep_formats::Weights;
use lockstep_protocol::InputSpec;
use parquet::basic::Encoding;
use parquet::data_type::{DataType, DoubleType, FloatType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;

use crate::support::{Folder, assert_bad_input, edges, read, string_edges, with_columns};

/// `write_all` writes a table as `NAME/text.tsv`, and beside that in each of the `encodings`, which are those of the
/// ids and of the weights: in both versions of data page, with columns that allow nulls and, if it has none, that do not.
const WRITERS: &str = r"
import os, random
random.seed(1)
def write_all(name, table, encodings):
    os.mkdir(name)
    with open(f'{name}/text.tsv', 'w', encoding='utf-8') as text:
        text.write('src\tdst\tweight\n')
        for source, target, weight in zip(*table.to_pydict().values()):
            text.write(f'{source}\t{target}\t{1 if weight is None else weight}\n')
    required = pa.schema([field.with_nullable(table[field.name].null_count > 0) for field in table.schema])
    for ids, weights in encodings:
        chosen = dict(src=ids, dst=ids, weight=weights)
        options = dict(use_dictionary=False, column_encoding=chosen) if ids else dict(dictionary_pagesize_limit=30_000)
        for version in ['1.0', '2.0']:
            for kind, schema, page_bytes in [('nullable', table.schema, 1 << 20), ('required', required, 3000)]:
                pq.write_table(table.cast(schema), f'{name}/{ids}-{version}-{kind}', compression='zstd',
                               data_page_version=version, data_page_size=page_bytes, **options)
    pl.from_arrow(table).write_parquet(f'{name}/polars')
    for version in ['v1', 'v2']:
        duckdb.register('edges', table)
        duckdb.sql(f'''copy edges to '{name}/duckdb-{version}' (format parquet, compression zstd, parquet_version {version})''')
def some_null(values):
    return [None if 2000 < row < 4000 or row % 1000 > 900 and row % 3 else value for row, value in enumerate(values)]
";

/// Checks that `read` makes the same of each file that `write_all` wrote.
fn assert_all_agree<T: PartialEq>(folder: &Folder, name: &str, read: impl Fn(InputSpec) -> Vec<T>) {
    let expected = read(folder.input(&format!("{name}/text.tsv")));
    let files = Vec::from_iter(fs::read_dir(folder.input(name).edges).unwrap());
    assert!(expected.len() > 10_000 && files.len() == 20);
    for file in files {
        let path = format!("{name}/{}", file.as_ref().unwrap().file_name().display());
        assert!(read(folder.input(&path)) == expected, "{path}");
    }
}

#[test]
fn numbers_in_every_encoding_give_the_edges_of_their_text() {
    let folder = Folder::new();
    // The targets' differences have each width in turn, and the rows fill more than one batch.
    folder.python(&format!(
        "{WRITERS}
rows = range(10_401)
for kind, bits, weight_kind in [('int64', 64, 'float64'), ('uint64', 64, 'int64'), ('int32', 32, 'float32'), ('uint32', 32, 'int32')]:
    def number(width):
        value = random.getrandbits(width)
        return value - 2**bits if kind[0] == 'i' and value >> bits - 1 else value
    is_float = weight_kind[0] == 'f'
    weights = [random.random() if is_float else random.randrange(-99, 99) for row in rows]
    table = pa.table(dict(
        src=pa.array([row // 20 for row in rows], kind),
        dst=pa.array([number(row // 160 % (bits + 1)) for row in rows], kind),
        weight=pa.array(some_null(weights) if bits == 64 else weights, weight_kind),
    ))
    delta, split = 'DELTA_BINARY_PACKED', 'BYTE_STREAM_SPLIT'
    write_all(kind, table, [(None, None), ('PLAIN', 'PLAIN'), (split, split), (delta, split if is_float else delta)])"
    ));
    for kind in ["int64", "uint64", "int32", "uint32"] {
        assert_all_agree(&folder, kind, |input| edges(&input));
    }
}

#[test]
fn strings_in_every_encoding_give_the_edges_of_their_text() {
    let folder = Folder::new();
    // A source repeats, or is a prefix of the one before it. Two targets may share half of a character.
    folder.python(&format!(
        "{WRITERS}
rows = range(10_401)
table = pa.table(dict(
    src=[f'https://site{{row // 50}}.org/' + 'x' * (row // 3 * 5 % 7) for row in rows],
    dst=[random.choice('éèa') + str(random.getrandbits(row % 40)) for row in rows],
    weight=some_null([random.random() for row in rows]),
))
write_all('urls', table, [(ids, 'PLAIN') for ids in [None, 'PLAIN', 'DELTA_BYTE_ARRAY', 'DELTA_LENGTH_BYTE_ARRAY']])"
    ));
    assert_all_agree(&folder, "urls", |input| string_edges(input).unwrap());
}

#[test]
fn weights_in_alp_are_read_with_their_nulls_and_exceptions() {
    fn put<T: DataType>(
        group: &mut SerializedRowGroupWriter<Vec<u8>>,
        values: &[T::T],
        levels: Option<&[i16]>,
    ) {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<T>().write_batch(values, levels, None).unwrap();
        column.close().unwrap();
    }
    let ids = Vec::from_iter(0..20_000);
    let is_present = |row: i64| !(4000..11_000).contains(&row) && row % 13 > 0;
    let weight = |row: i64| if row % 50 == 0 { (row as f64).sqrt() } else { row as f64 / 100.0 };
    let levels = Vec::from_iter(ids.iter().map(|&row| i16::from(is_present(row))));
    let doubles = Vec::from_iter(ids.iter().copied().filter(|&row| is_present(row)).map(weight));
    let floats = Vec::from_iter(ids.iter().map(|&row| weight(row) as f32));

    let schema = "message edges { required int64 src; required int64 dst; optional double wide; required float narrow; }";
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_data_page_row_count_limit(3000)
        .set_column_encoding("wide".into(), Encoding::ALP)
        .set_column_encoding("narrow".into(), Encoding::ALP);
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Arc::new(properties.build())).unwrap();
    let mut group = file.next_row_group().unwrap();
    put::<Int64Type>(&mut group, &ids, None);
    put::<Int64Type>(&mut group, &ids, None);
    put::<DoubleType>(&mut group, &doubles, Some(&levels));
    put::<FloatType>(&mut group, &floats, None);
    group.close().unwrap();

    let folder = Folder::new();
    let input = folder.write("alp.parquet", file.into_inner().unwrap());
    let weights =
        |name| edges(&with_columns(input.clone(), &["src", "dst", name])).into_iter().map(|edge| edge.2);
    assert!(weights("wide").eq(ids.iter().map(|&row| if is_present(row) { weight(row) } else { 1.0 })));
    assert!(weights("narrow").eq(floats.into_iter().map(f64::from)));
}

#[test]
fn other_writers_names_for_absent_levels_and_for_a_dictionary_are_accepted() {
    let folder = Folder::new();
    // In a page's header, 0x15 starts the next integer field, and the byte after it is twice the encoding's number.
    folder.python(
        r"schema = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in ['src', 'dst']])
pq.write_table(pa.table(dict(src=[1, 2, 2], dst=[7, 8, 7]), schema), 'usual', compression='none', data_page_version='1.0')
for name, old, new in [('bit-packed', '1510 1506 1506', '1510 1508 1508'), ('rle-dictionary', '4c 1504 1500', '4c 1504 1510')]:
    usual = open('usual', 'rb').read()
    assert usual.count(bytes.fromhex(old)) == 2
    open(name, 'wb').write(usual.replace(bytes.fromhex(old), bytes.fromhex(new)))",
    );
    for name in ["bit-packed", "rle-dictionary"] {
        assert_eq!(edges(&folder.input(name)), [(1, 7, 1.0), (2, 8, 1.0), (2, 7, 1.0)], "{name}");
    }
}

#[test]
fn a_bad_string_is_named_by_its_row_in_every_encoding() {
    let folder = Folder::new();
    folder.python(
        r"for name, bad in [('null', None), ('binary', b'\xff')]:
    ids = [b'%d' % (row % 100) for row in range(12_000)]
    table = pa.table(dict(src=ids, dst=ids[:11_000] + [bad] + ids[11_001:]))
    for encoding in [None, 'PLAIN', 'DELTA_BYTE_ARRAY', 'DELTA_LENGTH_BYTE_ARRAY']:
        pq.write_table(table, f'{name}-{encoding}', use_dictionary=not encoding, column_encoding=encoding, data_page_size=500)",
    );
    for encoding in ["None", "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"] {
        for (name, problem) in [("null", "is null"), ("binary", "not UTF-8")] {
            let outcome = string_edges(folder.input(&format!("{name}-{encoding}")));
            assert_bad_input(outcome, &["row 11001, column \"dst\"", problem]);
        }
    }
}

/// Without page checksums a damaged value can go unnoticed, but a row must never go missing. With them, it cannot.
#[test]
fn a_damaged_page_gives_an_error_or_every_row_and_with_a_checksum_never_another_value() {
    let folder = Folder::new();
    folder.python(
        "numbers = pa.table(dict(src=[row // 9 for row in range(70)], dst=pa.array([row**3 % 11 for row in range(70)], 'int32'),
                        weight=pa.array([row if row % 30 else None for row in range(70)], 'int32')))
strings = numbers.cast(pa.schema(dict(src=pa.string(), dst=pa.string(), weight=pa.int32())))
def write(name, table, ids, weights, **options):
    chosen = dict(use_dictionary=False, column_encoding=dict(src=ids[0], dst=ids[1], weight=weights)) if ids else {}
    pq.write_table(table, name, store_schema=False, write_statistics=False, **chosen, **options)
delta, split = 'DELTA_BINARY_PACKED', 'BYTE_STREAM_SPLIT'
write('numbers', numbers, [delta, split], delta, compression='none')
write('numbers-checked', numbers, [delta, split], split, compression='zstd', write_page_checksum=True)
write('strings', strings, ['DELTA_BYTE_ARRAY', 'DELTA_LENGTH_BYTE_ARRAY'], split, compression='none', data_page_version='2.0')
write('strings-dictionary', strings, None, None, compression='none')",
    );
    for name in ["numbers", "numbers-checked", "strings", "strings-dictionary"] {
        let rows = |input| match name.starts_with("strings") {
            true => string_edges(input),
            false => Ok(read(&input, Weights::Any, 2)?.edges.iter().map(|it| format!("{it:?}")).collect()),
        };
        let (intact, expected) =
            (fs::read(folder.input(name).edges).unwrap(), rows(folder.input(name)).unwrap());
        let footer_bytes = u32::from_le_bytes(intact[intact.len() - 8..][..4].try_into().unwrap());
        let (mut refusals, mut other_values) = (0, Vec::new());
        for place in 4..intact.len() - 8 - footer_bytes as usize {
            for flipped in [0x01, 0x40, 0xff] {
                let mut damaged = intact.clone();
                damaged[place] ^= flipped;
                match rows(folder.write("damaged.parquet", damaged)) {
                    Ok(found) => {
                        assert_eq!(found.len(), 70, "{name}, byte {place} ^ {flipped}");
                        other_values.extend((found != expected).then_some((place, flipped)));
                    }
                    Err(error) if crate::support::blames_content(&error) => refusals += 1,
                    Err(error) => panic!("{name}, byte {place} ^ {flipped}: {error:?}"),
                }
            }
        }
        assert!(refusals > 100, "{name}");
        assert_eq!(other_values.is_empty(), name.ends_with("checked"), "{name}: {other_values:?}");
    }
}
