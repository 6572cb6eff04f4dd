//! A decoder asks before it takes much memory.

use std::io::Write;

use lockstep_formats::{Error, Listing, Reader, Room, Weights};
use lockstep_protocol::InputSpec;

use crate::support::{Folder, assert_bad_input, read, read_splits};

/// Returns the number of edges, or the MiB that were refused.
fn read_within(input: &InputSpec, limit_mib: u64) -> Result<usize, u64> {
    let room = Room::new(move |bytes| if bytes <= limit_mib << 20 { Ok(()) } else { Err(bytes) });
    let listing = Listing::list(input).unwrap();
    let reader = Reader::new(&listing, input, Weights::Ignored).unwrap().within(room);
    match read_splits(&reader, &listing.splits(3)) {
        Ok(graph) => Ok(graph.edges.len()),
        Err(Error::NoRoom { needed_bytes, .. }) => Err(needed_bytes >> 20),
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_large_page_or_dictionary_is_admitted_by_its_decompressed_size() {
    let folder = Folder::new();
    folder.python(
        "few, many = pa.repeat(7, 2**20), pa.array(range(2**20))
large = dict(compression='zstd', data_page_size=2**30, dictionary_pagesize_limit=2**30, max_rows_per_page=2**30)
pq.write_table(pa.table({'src': few, 'dst': many}), 'usual.parquet')
pq.write_table(pa.table({'src': few, 'dst': few}), 'page.parquet', use_dictionary=False, **large)
pq.write_table(pa.table({'src': few, 'dst': many}), 'dictionary.parquet', **large)",
    );
    assert_eq!(read_within(&folder.input("usual.parquet"), 0), Ok(1 << 20));
    assert_eq!(read_within(&folder.input("page.parquet"), 7), Err(8));
    assert!(matches!(read_within(&folder.input("dictionary.parquet"), 20), Err(24..32)));
    for name in ["page.parquet", "dictionary.parquet"] {
        assert_eq!(read_within(&folder.input(name), 32), Ok(1 << 20));
    }
}

#[test]
fn a_page_is_not_unpacked_beyond_the_size_for_which_it_was_admitted() {
    let folder = Folder::new();
    folder.python(
        "ids = pa.repeat(7, 2**20)
one_page = dict(data_page_size=2**30, max_rows_per_page=2**30, use_dictionary=False, data_page_version='1.0')
schema = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in ['src', 'dst']])
for codec in 'gzip', 'brotli', 'lz4', 'snappy', 'zstd':
    pq.write_table(pa.table([ids, ids], schema=schema), codec, compression=codec, **one_page)
    file = open(codec, 'rb').read()
    # A header begins with the page's type and its size, which is 8 MiB.
    true = bytes.fromhex('1500 1580808008')
    assert file.count(true) == 2
    for name, false in ('less', '1500 1580808001'), ('more', '1500 1580808009'):
        open(f'{codec}-{name}', 'wb').write(file.replace(true, bytes.fromhex(false)))
    # These keep the file's length by taking the place of a part of the statistics.
    start, end = file.index(true), file.index(bytes.fromhex('1c1808'))
    head, rest = file[start + len(true):end], file[end:]
    length = rest.index(bytes.fromhex('0000'), rest.index(bytes.fromhex('1808'), 30) + 10) + 2
    for name, false in ('reordered', '2580808008 050200 0506'), ('twice', '1500 1502 050480808008 0506'):
        header = bytes.fromhex(false) + head[1:]
        padding = end - start + length - len(header) - 3
        header += bytes([0xf8, padding]) + bytes(padding) + b'\\0'
        open(f'{codec}-{name}', 'wb').write(file[:start] + header + rest[length:])",
    );
    for codec in ["gzip", "brotli", "lz4", "snappy", "zstd"] {
        assert_eq!(read_within(&folder.input(codec), 9), Ok(1 << 20));
        for forgery in ["less", "more", "reordered", "twice"] {
            let input = folder.input(&format!("{codec}-{forgery}"));
            let why = if forgery == "reordered" { "does not begin with" } else { "does not unpack to" };
            assert_bad_input(read(&input, Weights::Ignored, 1), &["damaged", why]);
        }
    }
}

#[test]
fn the_look_at_an_input_finds_its_columns_without_decoding_a_large_page() {
    let folder = Folder::new();
    folder.python(
        "ids = pa.repeat(7, 5 << 20)
one_page = dict(row_group_size=2**30, data_page_size=2**30, max_rows_per_page=2**30, use_dictionary=False)
pq.write_table(pa.table({'src': ids, 'dst': ids}), 'edges.parquet', compression='zstd', **one_page)",
    );
    let reading = Listing::list(&folder.input("edges.parquet")).unwrap().reading();
    assert_eq!((reading.columns.len(), reading.first_edge), (2, None));
}

#[test]
fn a_large_zstd_window_is_admitted_in_any_frame_unless_the_file_is_short() {
    let frame = |window_log, comments: usize| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(window_log).unwrap();
        encoder.write_all((("#".repeat(999) + "\n").repeat(comments) + "1 2\n").as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    let folder = Folder::new();
    assert_eq!(read_within(&folder.write("short.zst", frame(27, 1000)), 0), Ok(1));
    assert_eq!(read_within(&folder.write("usual.zst", frame(21, 6000)), 0), Ok(1));
    let partly_filled = folder.write("partly-filled.zst", frame(27, 12_000));
    assert_eq!([read_within(&partly_filled, 11), read_within(&partly_filled, 24)], [Err(128), Ok(1)]);
    let later = folder.write("later.zst", [frame(21, 6000), frame(25, 34_000)].concat());
    assert_eq!([read_within(&later, 31), read_within(&later, 33)], [Err(32), Ok(2)]);
}

#[test]
fn a_symmetric_matrix_of_mixed_triangles_is_searched_whole_in_little_memory() {
    const VERTICES: usize = 600_000;
    let entry =
        |row: usize| if row.is_multiple_of(2) { format!("{row} 1\n") } else { format!(" 1\t{row}\n") };
    let (folder, entries) = (Folder::new(), String::from_iter((2..=VERTICES).map(entry)));
    let top =
        format!("%%MatrixMarket matrix coordinate pattern symmetric\n{VERTICES} {VERTICES} {VERTICES}\n");
    assert_eq!(
        read_within(&folder.write("sound.mtx", format!("{top}{entries}1 1\n")), 0),
        Ok(2 * VERTICES - 1)
    );
    for row in [2, 4, 6, 8] {
        let input = folder.write("twice.mtx", format!("{top}{entries}1 {row}\n"));
        let listing = Listing::list(&input).unwrap();
        let reader = Reader::new(&listing, &input, Weights::Ignored).unwrap().within(Room::new(Err));
        assert_bad_input(read_splits(&reader, &listing.splits(3)), &[&format!("both {row} 1 and 1 {row}")]);
    }
}
