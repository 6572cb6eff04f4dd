//! Each of Parquet's encodings, as pyarrow, DuckDB and Polars write it.

use std::fs;

use lockstep_formats::{Error, Weights};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, edges, read, string_edges};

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
                    Err(Error::BadInput(_)) => refusals += 1,
                    Err(error) => panic!("{name}, byte {place} ^ {flipped}: {error:?}"),
                }
            }
        }
        assert!(refusals > 100, "{name}");
        assert_eq!(other_values.is_empty(), name.ends_with("checked"), "{name}: {other_values:?}");
    }
}
