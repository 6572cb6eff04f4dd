//! What reading costs a real S3 server. This is the only test in its process, because it sets the environment.

mod served;
#[expect(dead_code, reason = "shared with the tests on folders")]
#[path = "formats/support.rs"]
mod support;

use lockstep_formats::{Listing, Reader, Weights};
use lockstep_protocol::{InputSpec, OutputFormat};
use lockstep_store::Store;
use lockstep_testkit::Direction;
use support::{Folder, encode, gzip, read_splits, sample_edges, with_columns};

#[test]
fn however_a_file_is_split_each_byte_is_fetched_about_once_and_in_few_requests() {
    let (server, proxy) = served::start();
    let bucket = server.new_bucket_url();
    let store = Store::open(&bucket).unwrap();

    for edges in [sample_edges(600_000), sample_edges(5_000)] {
        let text = encode(OutputFormat::Tsv, &edges);
        let parquet = encode(OutputFormat::Parquet, &edges);
        for (path, content) in [("a.gz", gzip(&text)), ("b.tsv", text), ("c.parquet", parquet)] {
            let file_bytes = content.len() as u64;
            store.put(path, content.into()).unwrap();
            let input = InputSpec { edges: format!("{bucket}/{path}"), ..InputSpec::default() };
            let count = |text| proxy.requests().iter().filter(|line| line.contains(text)).count() as u64;
            let gets = || count("GET ");
            let before = (gets(), proxy.bytes_carried(Direction::FromTarget), count("list-type"));
            let listing = Listing::list(&input).unwrap();
            // One request asks whether the file's name is also a folder's.
            assert_eq!(count("list-type") - before.2, 1);
            // The look at the first rows reads at most a page of each column, however large the file is.
            let (requests, bytes) =
                (gets() - before.0 - 1, proxy.bytes_carried(Direction::FromTarget) - before.1);
            assert!(requests <= 5 && bytes <= 512 << 10, "listing {path}: {requests} GETs, {bytes} bytes");
            for splits in [1, 3, 500] {
                let before = (gets(), proxy.bytes_carried(Direction::FromTarget));
                let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
                assert!(
                    read_splits(&reader, &listing.splits(splits)).unwrap().edges == edges,
                    "{path} in {splits}"
                );
                let (requests, bytes) =
                    (gets() - before.0, proxy.bytes_carried(Direction::FromTarget) - before.1);

                let cost =
                    format!("{path}, {file_bytes} bytes in {splits} splits: {requests} GETs, {bytes} bytes");
                let to_open = if splits == 1 && file_bytes < 1 << 20 { 0 } else { 2 };
                assert!(requests <= to_open + file_bytes.div_ceil(8 << 20), "{cost}");
                assert!(bytes <= file_bytes + file_bytes / 100 + (96 << 10), "{cost}");
            }
        }
    }

    // These files must not be read ahead: one has a large row group after a small one, and the other a wide column that nobody wants.
    let folder = Folder::new();
    folder.python(
        "table = pa.table({'src': range(700_000), 'dst': range(1, 700_001)})
plain = dict(compression='none', use_dictionary=False)
with pq.ParquetWriter('large', table.schema, **plain) as writer:
    writer.write_table(table.slice(0, 1000))
    writer.write_table(table.slice(1000))
wide = table.slice(0, 50_000).append_column('text', [['x' * 200] * 50_000])
pq.write_table(wide, 'wide', row_group_size=50_000, **plain)",
    );
    for (name, rows) in [("large", 700_000), ("wide", 50_000)] {
        store.put(name, std::fs::read(folder.input(name).edges).unwrap().into()).unwrap();
        let input = with_columns(
            InputSpec { edges: format!("{bucket}/{name}"), ..InputSpec::default() },
            &["src", "dst"],
        );
        let listing = Listing::list(&input).unwrap();
        let (reader, before) = (
            Reader::new(&listing, &input, Weights::Any).unwrap(),
            proxy.bytes_carried(Direction::FromTarget),
        );
        let edges = read_splits(&reader, &listing.splits(1)).unwrap().edges;
        assert!(edges.into_iter().eq((0..rows).map(|row| (row, row + 1, 1.0))), "{name}");
        let bytes = proxy.bytes_carried(Direction::FromTarget) - before;
        assert!(bytes <= 16 * rows + (128 << 10), "{name}: {bytes} bytes");
    }

    // Each of these has two blocks. Only the first, of which nothing is known, needs a request for its footer.
    folder.python(
        "table = pa.table({'src': range(700_000), 'dst': range(1, 700_001)})
pq.write_table(table, 'even', row_group_size=20_000, compression='none', use_dictionary=False)",
    );
    let mut even = std::fs::read(folder.input("even").edges).unwrap();
    (0..3).for_each(|nth| store.put(&format!("even/{nth}.parquet"), even.clone().into()).unwrap());
    let input = InputSpec { edges: format!("{bucket}/even"), ..InputSpec::default() };
    let read = |listing: &Listing, splits: std::ops::Range<usize>| {
        let (reader, before) = (Reader::new(listing, &input, Weights::Any).unwrap(), proxy.requests().len());
        let graph = read_splits(&reader, &listing.splits(9)[splits]);
        graph.map(|graph| (graph.edges, proxy.requests().len() - before))
    };
    let listing = Listing::list(&input).unwrap();
    let (edges, requests) = read(&listing, 0..9).unwrap();
    assert!(edges.into_iter().eq((0..3).flat_map(|_| 0..700_000).map(|row| (row, row + 1, 1.0))));
    assert_eq!((requests, read(&listing, 4..5).unwrap().1), (1 + 3 * 2, 2));

    // A sound footer does not excuse a damaged start, even if a later split has opened the file.
    even[0] = b'X';
    store.put("even/1.parquet", even.into()).unwrap();
    let refusal = Listing::list(&input).and_then(|listing| {
        let (reader, splits) = (Reader::new(&listing, &input, Weights::Any)?, listing.splits(9));
        read_splits(&reader, &[splits[4].clone(), splits[3].clone()])
    });
    assert!(
        refusal.unwrap_err().to_string().contains("1.parquet is truncated, damaged or not a Parquet file")
    );
}
