//! Bundles: one object that holds many checksummed pieces, each under a `u64` key.
//!
//! A reader gives back exactly what was written under this path, or [`Error::Corrupt`]. Every byte of
//! the object is covered by a checksum or compared with a constant. Numbers are little-endian `u64`s,
//! and checksums are XXH3:
//!
//! ```text
//! pieces    back to back
//! index     for each piece: key, length, checksum
//! trailer   number of pieces, checksum of the index seeded with the path, "LKSTBND1"
//! ```

use std::collections::HashMap;
use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::pace::Pace;
use crate::{Error, Object, Result, Store, Writer};

const MAGIC: u64 = u64::from_le_bytes(*b"LKSTBND1");
/// An entry of the index and the trailer are both three numbers.
const RECORD_BYTES: u64 = 24;
/// A large piece is written in slices of this size, so that a paced upload flows evenly.
const SLICE_BYTES: usize = 1 << 20;

/// Writes a bundle, which is invisible until finished and abandoned if dropped.
pub struct BundleWriter {
    writer: Writer,
    path: String,
    index: Vec<u8>,
    pace: Pace,
}

impl BundleWriter {
    /// Starts a bundle, to be written at no more than `bytes_per_second`.
    pub fn create(store: &Store, path: &str, bytes_per_second: Option<u64>) -> Result<Self> {
        let writer = store.writer(path)?;
        Ok(Self { writer, path: path.to_owned(), index: Vec::new(), pace: Pace::new(bytes_per_second) })
    }

    /// Adds a piece. A key may repeat, and its pieces keep their order.
    pub fn append(&mut self, key: u64, bytes: &[u8]) -> Result<()> {
        for slice in bytes.chunks(SLICE_BYTES) {
            self.pace.transfer(slice.len() as u64, || self.writer.write(slice))?;
        }
        self.index.extend(encode_record([key, bytes.len() as u64, xxh3_64(bytes)]));
        Ok(())
    }

    /// Makes the bundle visible and durable, and gives its size in bytes.
    pub fn finish(mut self) -> Result<u64> {
        let piece_count = self.index.len() as u64 / RECORD_BYTES;
        let checksum = index_checksum(&self.path, &self.index);
        self.index.extend(encode_record([piece_count, checksum, MAGIC]));
        self.writer.write(&self.index)?;
        self.writer.finish()
    }
}

/// Reads the pieces of a bundle, from any number of threads.
pub struct BundleReader {
    source: Source,
    pieces: HashMap<u64, Vec<Piece>>,
    pace: Pace,
}

struct Piece {
    range: Range<u64>,
    checksum: u64,
}

impl BundleReader {
    /// Reads and verifies the index. All threads together will read at most `bytes_per_second`.
    pub fn open(store: &Store, path: &str, bytes_per_second: Option<u64>) -> Result<Self> {
        let source = Source { store: store.clone(), object: store.head(path)? };
        let (index, index_start) = source.read_index(path)?;
        let mut pieces = HashMap::<u64, Vec<Piece>>::new();
        let mut start = 0u64;
        for [key, length, checksum] in index.chunks(RECORD_BYTES as usize).map(decode_record) {
            let end = start.saturating_add(length);
            pieces.entry(key).or_default().push(Piece { range: start..end, checksum });
            start = end;
        }
        if start != index_start {
            return Err(source.corrupt("its size disagrees with its index"));
        }
        Ok(Self { source, pieces, pace: Pace::new(bytes_per_second) })
    }

    /// Reads and verifies a key's pieces one at a time. A key that was never appended has none.
    pub fn pieces(&self, key: u64) -> impl Iterator<Item = Result<Vec<u8>>> + '_ {
        self.pieces.get(&key).into_iter().flatten().map(|Piece { range, checksum }| {
            let bytes = self.pace.transfer(range.end - range.start, || self.source.read(range.clone()))?;
            if xxh3_64(&bytes) != *checksum {
                return Err(self.source.corrupt(&format!("bytes {range:?} fail their checksum")));
            }
            Ok(bytes)
        })
    }
}

/// The version of the object that a reader opened.
struct Source {
    store: Store,
    object: Object,
}

impl Source {
    /// Gives the verified index, and its offset.
    fn read_index(&self, path: &str) -> Result<(Vec<u8>, u64)> {
        let truncated = || self.corrupt("it is truncated, or its trailer is damaged");
        let index_end = self.object.bytes.checked_sub(RECORD_BYTES).ok_or_else(truncated)?;
        let [piece_count, checksum, magic] = decode_record(&self.read(index_end..self.object.bytes)?);
        if magic != MAGIC || piece_count > index_end / RECORD_BYTES {
            return Err(truncated());
        }
        let index_start = index_end - piece_count * RECORD_BYTES;
        let index = self.read(index_start..index_end)?;
        if index_checksum(path, &index) != checksum {
            return Err(self.corrupt("its index is damaged, or it was written under another path"));
        }
        Ok((index, index_start))
    }

    fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.store.read_range(&self.object, range, &mut bytes) {
            Err(Error::Changed(_)) => Err(self.corrupt("it changed while it was being read")),
            outcome => outcome.map(|()| bytes),
        }
    }

    fn corrupt(&self, why: &str) -> Error {
        Error::Corrupt(format!("{} is corrupt: {why}", self.store.url_of(&self.object.path)))
    }
}

/// The path is the one within the store, so a whole store may be moved or mounted elsewhere.
fn index_checksum(path: &str, index: &[u8]) -> u64 {
    xxh3_64_with_seed(index, xxh3_64(path.as_bytes()))
}

fn encode_record(numbers: [u64; 3]) -> impl Iterator<Item = u8> {
    numbers.into_iter().flat_map(u64::to_le_bytes)
}

fn decode_record(record: &[u8]) -> [u64; 3] {
    let (numbers, _) = record.as_chunks();
    std::array::from_fn(|i| u64::from_le_bytes(numbers[i]))
}
