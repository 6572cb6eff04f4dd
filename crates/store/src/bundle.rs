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
//!
//! A bundle that will be copied to another path is sealed with a *label* instead, which its reader must know.

use std::collections::HashMap;
use std::ops::Range;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

use crate::pace::Pace;
use crate::{Error, Object, Result, Store, Writer};

const MAGIC: u64 = u64::from_le_bytes(*b"LKSTBND1");
/// An entry of the index and the trailer are both three numbers.
const RECORD_BYTES: u64 = 24;
/// A large piece is written in slices of this size, so that a paced upload flows evenly.
const SLICE_BYTES: usize = 1 << 20;
/// The first read of a bundle's end, which holds the trailer and most indexes.
const TAIL_BYTES: u64 = 16 << 10;
/// Neighbouring pieces are read together up to this size, since each read of a bucket is a request.
const GATHER_BYTES: u64 = 2 << 20;

/// Where a bundle is written.
pub trait Sink: Send {
    fn write(&mut self, bytes: &[u8]) -> Result<()>;
    /// Makes what was written visible, and returns its size in bytes.
    fn finish(self: Box<Self>) -> Result<u64>;
}

impl Sink for Writer {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        Writer::write(self, bytes)
    }

    fn finish(self: Box<Self>) -> Result<u64> {
        Writer::finish(*self)
    }
}

/// Where a bundle is read from.
pub trait Source: Send + Sync {
    /// Returns what errors call the bundle.
    fn name(&self) -> String;
    fn bytes(&self) -> u64;
    /// Appends exactly this range of the bundle to `into`.
    fn read_into(&self, range: Range<u64>, into: &mut Vec<u8>) -> Result<()>;
}

/// Writes a bundle, which is invisible until finished and abandoned if dropped.
pub struct BundleWriter {
    writer: Box<dyn Sink>,
    label: String,
    index: Vec<u8>,
    pace: Pace,
    /// It is set for a bundle that will be published.
    hasher: Option<Box<Xxh3Default>>,
}

impl BundleWriter {
    /// Starts a bundle, to be written at this `pace`.
    pub fn create(store: &Store, path: &str, pace: Pace) -> Result<Self> {
        Ok(Self { pace, hasher: None, ..Self::create_labelled(store, path, path)? })
    }

    /// Starts a bundle for [`BundleReader::open_labelled`].
    pub fn create_labelled(store: &Store, path: &str, label: &str) -> Result<Self> {
        Ok(Self { hasher: Some(Box::default()), ..Self::to_sink(Box::new(store.writer(path)?), label) })
    }

    /// Starts a labelled bundle outside any store.
    pub fn to_sink(writer: Box<dyn Sink>, label: &str) -> Self {
        Self { writer, label: label.to_owned(), index: Vec::new(), pace: Pace::new(None), hasher: None }
    }

    /// Adds a piece. A key may repeat, and its pieces keep their order.
    pub fn append(&mut self, key: u64, bytes: &[u8]) -> Result<()> {
        for slice in bytes.chunks(SLICE_BYTES) {
            self.pace.transfer(slice.len() as u64, || self.writer.write(slice))?;
        }
        self.hasher.iter_mut().for_each(|hasher| hasher.update(bytes));
        self.index.extend(encode_record([key, bytes.len() as u64, xxh3_64(bytes)]));
        Ok(())
    }

    /// Makes the bundle visible and durable, and gives its size in bytes.
    pub fn finish(self) -> Result<u64> {
        self.finish_with_checksum().map(|(bytes, _)| bytes)
    }

    /// Of a labelled bundle, this also gives what [`Store::checksum`] should find.
    pub fn finish_with_checksum(mut self) -> Result<(u64, u64)> {
        let piece_count = self.index.len() as u64 / RECORD_BYTES;
        let checksum = index_checksum(&self.label, &self.index);
        self.index.extend(encode_record([piece_count, checksum, MAGIC]));
        self.pace.transfer(self.index.len() as u64, || self.writer.write(&self.index))?;
        let mut hasher = self.hasher.unwrap_or_default();
        hasher.update(&self.index);
        Ok((self.writer.finish()?, hasher.digest()))
    }
}

/// Reads the pieces of a bundle, from any number of threads.
pub struct BundleReader {
    source: Box<dyn Source>,
    pieces: HashMap<u64, Vec<Piece>>,
    pace: Pace,
}

#[derive(Clone)]
struct Piece {
    range: Range<u64>,
    checksum: u64,
}

impl BundleReader {
    /// Reads and verifies the index. All threads together read it and the pieces at no more than `pace`.
    pub fn open(store: &Store, path: &str, pace: Pace) -> Result<Self> {
        Self::open_paced(store, path, path, pace)
    }

    /// Does the same for a bundle that was written under this `label`.
    pub fn open_paced(store: &Store, path: &str, label: &str, pace: Pace) -> Result<Self> {
        Self::at_pace(Box::new(StoredObject { store: store.clone(), object: store.head(path)? }), label, pace)
    }

    /// Opens that very version of an object, wherever it was written.
    pub fn open_labelled(store: &Store, object: Object, label: &str) -> Result<Self> {
        Self::from_source(Box::new(StoredObject { store: store.clone(), object }), label)
    }

    /// Opens a labelled bundle outside any store.
    pub fn from_source(source: Box<dyn Source>, label: &str) -> Result<Self> {
        Self::at_pace(source, label, Pace::new(None))
    }

    fn at_pace(source: Box<dyn Source>, label: &str, pace: Pace) -> Result<Self> {
        let (index, index_start) = source.read_index(label, &pace)?;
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
        Ok(Self { source, pieces, pace })
    }

    /// Of a key's pieces together.
    pub fn bytes(&self, key: u64) -> u64 {
        self.pieces.get(&key).into_iter().flatten().map(|piece| piece.range.end - piece.range.start).sum()
    }

    /// Replaces `bytes` by the first piece of a key that must have one. Reading many large pieces into
    /// one buffer saves a page fault for every 4 KiB.
    pub fn read_piece(&self, key: u64, bytes: &mut Vec<u8>) -> Result<()> {
        let first = self.pieces.get(&key).and_then(|pieces| pieces.first());
        let piece = first.ok_or_else(|| self.source.corrupt(&format!("it has no piece {key}")))?;
        bytes.clear();
        self.read_range(piece.range.clone(), bytes)?;
        self.verify(piece, bytes)
    }

    /// Reads and verifies a key's pieces a few at a time. A key that was never appended has none.
    pub fn pieces(&self, key: u64) -> impl Iterator<Item = Result<Vec<u8>>> + '_ {
        self.read_in_runs(self.pieces.get(&key).map_or(&[][..], Vec::as_slice))
    }

    /// Reads and verifies all pieces, and keeps none.
    pub fn verify_all(&self) -> Result<()> {
        let mut pieces = Vec::from_iter(self.pieces.values().flatten().cloned());
        pieces.sort_by_key(|piece| (piece.range.start, piece.range.end));
        self.read_in_runs(&pieces).try_for_each(|piece| piece.map(drop))
    }

    fn read_in_runs<'a>(&'a self, mut unread: &'a [Piece]) -> impl Iterator<Item = Result<Vec<u8>>> + 'a {
        let next_run = move || {
            let start = unread.first()?.range.start;
            let count =
                1 + unread[1..].iter().take_while(|piece| piece.range.end - start <= GATHER_BYTES).count();
            unread.split_off(..count)
        };
        std::iter::from_fn(next_run).flat_map(|run| self.read_run(run))
    }

    /// Reads some pieces, and whatever lies between them, at once.
    fn read_run(&self, run: &[Piece]) -> Vec<Result<Vec<u8>>> {
        let (start, end) = (run[0].range.start, run[run.len() - 1].range.end);
        let verified = |piece, bytes: Vec<u8>| self.verify(piece, &bytes).map(|()| bytes);
        let mut bytes = Vec::new();
        match (self.read_range(start..end, &mut bytes).map(|()| bytes), run) {
            (Err(error), _) => vec![Err(error)],
            (Ok(bytes), [piece]) => vec![verified(piece, bytes)],
            (Ok(bytes), _) => {
                let cut = |range: &Range<u64>| {
                    bytes[(range.start - start) as usize..(range.end - start) as usize].to_vec()
                };
                run.iter().map(|piece| verified(piece, cut(&piece.range))).collect()
            }
        }
    }

    fn read_range(&self, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        self.pace.transfer(range.end - range.start, || self.source.read_into(range, into))
    }

    fn verify(&self, Piece { range, checksum }: &Piece, bytes: &[u8]) -> Result<()> {
        match xxh3_64(bytes) == *checksum {
            true => Ok(()),
            false => Err(self.source.corrupt(&format!("bytes {range:?} fail their checksum"))),
        }
    }
}

/// The version of the object that a reader opened.
struct StoredObject {
    store: Store,
    object: Object,
}

impl Source for StoredObject {
    fn name(&self) -> String {
        self.store.url_of(&self.object.path)
    }

    fn bytes(&self) -> u64 {
        self.object.bytes
    }

    fn read_into(&self, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        match self.store.read_range(&self.object, range, into) {
            Err(Error::Changed(_)) => {
                Err((self as &dyn Source).corrupt("it changed while it was being read"))
            }
            outcome => outcome,
        }
    }
}

impl dyn Source {
    /// Returns the verified index, and its offset.
    fn read_index(&self, label: &str, pace: &Pace) -> Result<(Vec<u8>, u64)> {
        let truncated = || self.corrupt("it is truncated, or its trailer is damaged");
        let index_end = self.bytes().checked_sub(RECORD_BYTES).ok_or_else(truncated)?;
        let tail_start = self.bytes().saturating_sub(TAIL_BYTES);
        let tail = self.read(tail_start..self.bytes(), pace)?;
        let (before_trailer, trailer) = tail.split_at((index_end - tail_start) as usize);
        let [piece_count, checksum, magic] = decode_record(trailer);
        if magic != MAGIC || piece_count > index_end / RECORD_BYTES {
            return Err(truncated());
        }
        let index_start = index_end - piece_count * RECORD_BYTES;
        let index = match index_start.checked_sub(tail_start) {
            Some(offset) => before_trailer[offset as usize..].to_vec(),
            None => self.read(index_start..index_end, pace)?,
        };
        if index_checksum(label, &index) != checksum {
            return Err(self.corrupt("its index is damaged, or it was written under another path or label"));
        }
        Ok((index, index_start))
    }

    fn read(&self, range: Range<u64>, pace: &Pace) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        pace.transfer(range.end - range.start, || self.read_into(range, &mut bytes)).map(|()| bytes)
    }

    fn corrupt(&self, why: &str) -> Error {
        Error::Corrupt(format!("{} is corrupt: {why}", self.name()))
    }
}

/// A path is the one within the store, so a whole store may be moved or mounted elsewhere.
fn index_checksum(label: &str, index: &[u8]) -> u64 {
    xxh3_64_with_seed(index, xxh3_64(label.as_bytes()))
}

fn encode_record(numbers: [u64; 3]) -> impl Iterator<Item = u8> {
    numbers.into_iter().flat_map(u64::to_le_bytes)
}

fn decode_record(record: &[u8]) -> [u64; 3] {
    let (numbers, _) = record.as_chunks();
    std::array::from_fn(|i| u64::from_le_bytes(numbers[i]))
}
