//! Every line is in exactly one split, and splits are even.

use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;

use lockstep_formats::{Listing, Reader, Split, Weights};
use lockstep_protocol::{InputSpec, OutputFormat};
use proptest::prelude::*;

use crate::support::{Edge, Folder, edges, encode, gzip, read, read_splits, sample_edges};

fn naive_edges(text: &str) -> Vec<Edge> {
    let lines = text.trim_start_matches('\u{feff}').lines().filter(|line| !line.starts_with(['#', 's']));
    let numbers =
        lines.map(|line| line.split_whitespace().map(|word| word.parse().unwrap()).collect::<Vec<u64>>());
    numbers
        .filter(|row| !row.is_empty())
        .map(|row| (row[0], row[1], row.get(2).map_or(1.0, |&weight| weight as f64)))
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn every_count_of_splits_reads_each_line_once(
        top in "\u{feff}?(# 1 2\n){0,2}(src dst cost\r?\n)?",
        rows in "(([0-9]{1,6}( [0-9]{1,19}( [0-9])?|\t[0-9]{1,19}(\t[0-9])?)|# 3 4| |)\r?\n){0,12}5 6\n?",
    ) {
        let text = top + &rows;
        let folder = Folder::new();
        let input = folder.write("edges", &text);
        for count in 0..=text.len() + 1 {
            let found = read(&input, Weights::Any, count).unwrap().edges;
            prop_assert_eq!(found, naive_edges(&text), "{} splits", count);
        }
    }
}

#[test]
fn lines_longer_than_a_read_or_a_split_are_read_once() {
    let folder = Folder::new();
    let filler = "9 9 ".repeat(100_000);
    let input = folder
        .write("edges", format!("# {filler}\nsrc,dst,weight,note\n1,2,3,{filler}\n# {filler}\n4,5,,\n"));
    for count in [1, 2, 5, 40] {
        assert_eq!(read(&input, Weights::Any, count).unwrap().edges, [(1, 2, 3.0), (4, 5, 1.0)]);
    }
}

#[test]
fn written_edges_read_back_in_every_format() {
    let folder = Folder::new();
    let written = sample_edges(300_000);
    for format in [OutputFormat::Tsv, OutputFormat::Csv, OutputFormat::Parquet] {
        let input = folder.write(&format!("edges.{}", format.extension()), encode(format, &written));
        assert!(edges(&input) == written, "{format:?}");
    }
}

#[test]
fn uneven_files_give_bounded_splits_that_cover_every_byte() {
    let folder = Folder::new();
    let compressed = gzip(b"1 2\n");
    folder.write("huge.tsv", "1 2\n".repeat(100_000));
    folder.write("small.tsv", "1 2\n");
    folder.write("empty.tsv", "");
    folder.write("small2.tsv.gz", &compressed);
    let splits = Listing::list(&folder.input("")).unwrap().splits(16);
    let total_cost: u64 = splits.iter().map(Split::cost).sum();
    assert!((16..=19).contains(&splits.len()));
    assert!(splits.iter().all(|split| split.cost() <= total_cost.div_ceil(16)));
    assert_eq!(splits.iter().map(Split::bytes).sum::<u64>(), 400_004 + compressed.len() as u64);
}

#[test]
fn reading_stops_when_the_sink_breaks() {
    let folder = Folder::new();
    let files = [OutputFormat::Tsv, OutputFormat::Parquet]
        .map(|format| folder.write(format.extension(), encode(format, &sample_edges(200_000))));
    let generated =
        InputSpec { edges: "generated:power-law?scale=14&copies=2".into(), ..InputSpec::default() };
    for input in files.into_iter().chain([generated]) {
        let listing = Listing::list(&input).unwrap();
        let mut batches = 0;
        let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
        let mut stop = |_: lockstep_formats::Batch<'_>| {
            batches += 1;
            ControlFlow::Break(())
        };
        reader.read(&listing.splits(1)[0], &mut stop).unwrap();
        assert_eq!(batches, 1);
    }
}

/// The file is mostly a hole, which takes no space.
#[test]
fn lines_beyond_4_gib_are_read() {
    let folder = Folder::new();
    let input = folder.write("edges.tsv", "1 2\n".repeat(8192));
    let tail: String = (0..1 << 16).map(|line| format!("{line:07} {line:07}\n")).collect();
    let file = std::fs::File::options().write(true).open(&input.edges).unwrap();
    file.write_all_at(tail.as_bytes(), 1 << 32).unwrap();
    let listing = Listing::list(&input).unwrap();
    let splits = listing.splits(2 * 4097);
    let last = read_splits(&Reader::new(&listing, &input, Weights::Any).unwrap(), &splits[2 * 4097 - 1..]);
    assert!(last.unwrap().edges.into_iter().eq((1 << 15..1 << 16).map(|line| (line, line, 1.0))));
}
