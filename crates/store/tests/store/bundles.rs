//! A bundle gives back what was written, or says that it is corrupt.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_store::bundle::{BundleReader, BundleWriter};
use lockstep_store::{Pace, Result, Store};

use crate::fixtures::{MIB, assert_fails, folder, pattern, proxied_bucket};

on_every_backend!(
    pieces_come_back_by_key_and_in_order,
    a_bundle_may_be_empty,
    a_bundle_under_another_path_is_corrupt,
    a_bundle_truncated_after_opening_is_corrupt,
);

const PIECES: [(u64, &[u8]); 4] = [(7, b"first"), (u64::MAX, b"other"), (7, b""), (7, b"third of seven")];

fn write(store: &Store, path: &str, pieces: &[(u64, &[u8])], bytes_per_second: Option<u64>) -> u64 {
    let mut writer = BundleWriter::create(store, path, Pace::new(bytes_per_second)).unwrap();
    pieces.iter().for_each(|(key, bytes)| writer.append(*key, bytes).unwrap());
    writer.finish().unwrap()
}

fn read(store: &Store, path: &str, keys: &[u64]) -> Result<Vec<Vec<u8>>> {
    let reader = BundleReader::open(store, path, Pace::new(None))?;
    keys.iter().flat_map(|&key| reader.pieces(key)).collect()
}

fn pieces_come_back_by_key_and_in_order(store: &Store) {
    let large = pattern(9 * MIB + 1);
    let bytes = write(store, "bundle", &[&[(1, &large[..])], &PIECES[..]].concat(), None);
    assert_eq!(bytes, store.head("bundle").unwrap().bytes);
    assert_eq!(read(store, "bundle", &[7]).unwrap(), [&b"first"[..], b"", b"third of seven"]);
    assert_eq!(read(store, "bundle", &[2, u64::MAX]).unwrap(), [b"other"]);
    assert!(read(store, "bundle", &[1]).unwrap() == [large]);
}

fn a_bundle_may_be_empty(store: &Store) {
    assert_fails!(read(store, "bundle", &[0]), NotFound);
    write(store, "bundle", &[], None);
    assert!(read(store, "bundle", &[0]).unwrap().is_empty());
}

fn a_bundle_under_another_path_is_corrupt(store: &Store) {
    write(store, "attempt-1/state", &PIECES, None);
    store.publish("attempt-1/state", "attempt-2/state").unwrap();
    assert_fails!(BundleReader::open(store, "attempt-2/state", Pace::new(None)), Corrupt, "attempt-2/state");
}

fn a_bundle_truncated_after_opening_is_corrupt(store: &Store) {
    write(store, "bundle", &PIECES, None);
    let reader = BundleReader::open(store, "bundle", Pace::new(None)).unwrap();
    store.put("bundle", "fi".into()).unwrap();
    assert_fails!(reader.pieces(u64::MAX).next().unwrap(), Corrupt);
}

#[test]
fn many_small_pieces_take_few_requests() {
    let bucket = proxied_bucket();
    let content = pattern(3 * MIB);
    // The first index is within the tail that is read first, and the second is not.
    for (piece_bytes, reads) in [(64 << 10, 3), (1 << 10, 4)] {
        let pieces: Vec<(u64, &[u8])> =
            (0..).zip(content.chunks(piece_bytes)).map(|(nth, it)| (nth % 2, it)).collect();
        write(&bucket.direct, "bundle", &pieces, None);
        let before = bucket.proxy.requests().len();
        let odd = content.chunks(piece_bytes).skip(1).step_by(2);
        assert!(read(&bucket.store, "bundle", &[1]).unwrap().iter().eq(odd));
        assert_eq!(bucket.proxy.requests().len() - before, 1 + reads);
    }
}

/// Asserts that each of the damaged forms of a bundle is caught.
fn assert_caught(damage: impl Fn(&[u8], usize) -> Vec<Vec<u8>>) {
    let (folder, store) = folder();
    write(&store, "bundle", &PIECES, None);
    let whole = store.get("bundle").unwrap();
    let verify = || BundleReader::open(&store, "bundle", Pace::new(None))?.verify_all();
    verify().unwrap();
    for damaged in (0..whole.len()).flat_map(|offset| damage(&whole, offset)) {
        fs::write(folder.path().join("bundle"), damaged).unwrap();
        assert_fails!(verify(), Corrupt);
        assert_fails!(read(&store, "bundle", &[7, u64::MAX]), Corrupt);
    }
}

#[test]
fn every_flipped_bit_is_caught() {
    assert_caught(|whole, at| {
        (0..8).map(|bit| [&whole[..at], &[whole[at] ^ (1 << bit)], &whole[at + 1..]].concat()).collect()
    });
}

#[test]
fn every_truncation_is_caught() {
    assert_caught(|whole, at| vec![whole[..at].to_vec(), whole[at + 1..].to_vec()]);
}

#[test]
fn every_inserted_byte_is_caught() {
    assert_caught(|whole, at| vec![[&whole[..=at], &[0], &whole[at + 1..]].concat()]);
}

#[test]
fn pacing_bounds_a_writer_and_all_readers_together() {
    let (_folder, store) = folder();
    let (piece, bytes_per_second) = (pattern(100_000), Some(1_000_000));
    let start = Instant::now();
    write(&store, "bundle", &[(0, &piece), (1, &piece), (2, &piece)], bytes_per_second);
    assert!(start.elapsed() >= Duration::from_millis(300));

    let start = Instant::now();
    let reader = &BundleReader::open(&store, "bundle", Pace::new(bytes_per_second)).unwrap();
    thread::scope(|scope| {
        for key in 0..3 {
            scope.spawn(move || reader.pieces(key).next().unwrap().unwrap());
        }
    });
    assert!(start.elapsed() >= Duration::from_millis(300));
}
