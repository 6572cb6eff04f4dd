//! Carries out one order to protect or upload a segment, in fixed buffers.
//!
//! Data fragments are sent straight from the segment. Parity fragments are first written to temporary files, so that each
//! target is served at its own speed and a slow one holds up no other.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_protocol::{FileName, Fragment, Protect, SegmentName, Sources, TransferFailure, Upload};
use lockstep_store::bundle::{BundleReader, Source};
use lockstep_store::{Pace, Store};

use crate::coding::Striping;
use crate::disk::writer::Reading;
use crate::disk::{FileReader, Files, KeptFile};
use crate::fetch::Fetcher;
use crate::net::client::{FileClient, call_each};
use crate::net::lasting::LastingConnections;
use crate::placement::is_wide;
use crate::watched_writer::WatchedWriter;

/// A segment of a narrow code is sent to so many targets at once. More would take more of the link from the supersteps.
const SENDERS: usize = 2;

/// A segment is fetched and uploaded in pieces of this size.
const PIECE_BYTES: u64 = 256 << 10;

/// An upload is tried so often within this time before it is reported to have failed. The leader drops a checkpoint whose
/// uploads fail, so a store that fails the first write of every path would otherwise never get one.
const QUICK_TRIES: u32 = 5;
const QUICK_TRIES_TIME: Duration = Duration::from_secs(3);

pub(crate) struct Transfer {
    pub files: Arc<Files>,
    pub client: FileClient,
    pub connections: Arc<LastingConnections>,
    pub store: Store,
    /// All transfers of the worker add to this.
    pub sent_bytes: Arc<AtomicU64>,
}

impl Transfer {
    pub fn protect(&self, order: &Protect) -> Result<u64, TransferFailure> {
        let pace = Pace::new(order.bytes_per_second);
        let segment = self.obtain(order.segment, &order.sources, &pace)?;
        let segment_bytes = segment.trailer.segment_bytes;
        let striping = Striping::new(order.code, segment_bytes).map_err(unavailable)?;
        let parity = self.encode(order, &segment, striping).map_err(unavailable)?;
        // Each rank begins with another target, so that no target gets all of its fragments at once.
        let mut targets = Vec::from_iter(&order.targets);
        targets.rotate_left(order.segment.rank.index() % order.targets.len().max(1));
        let send = |index: u8, address: &str| {
            let name = fragment_name(order, index);
            let Some(mut link) = self.connections.begin_put(&self.client, address, name, segment_bytes)?
            else {
                return Ok(());
            };
            let mut put = |bytes: &[u8]| self.send(&pace, bytes.len(), || link.put(bytes));
            match parity.get(&index) {
                Some(file) => self.files.open(file.clone()).read(0..u64::MAX, put)?,
                None => {
                    let mut reader = self.files.open(segment.clone());
                    for stripe in striping.stripes() {
                        read_padded(&mut reader, striping.data_shard(stripe, index), &mut put)?;
                    }
                }
            }
            let stream = link.end_put()?;
            // A narrow code needs few handshakes, and the many workers of one host must not hold more of its connections.
            if is_wide(order.code) {
                self.connections.keep(address, stream, self.files.spare_memory_bytes());
            }
            io::Result::Ok(())
        };
        let failures = call_each(targets, SENDERS, order.targets.len(), |(index, address)| {
            let error = send(*index, address).err()?;
            tracing::debug!("cannot put a fragment of segment {} at {address}: {error}", order.segment);
            Some(address.clone())
        });
        parity.into_values().for_each(|file| self.files.retire(file));
        match Vec::from_iter(failures.into_iter().flatten()) {
            addresses if addresses.is_empty() => Ok(segment_bytes),
            _ if self.files.get(order.segment.into()).is_none() => {
                Err(unavailable("its file cannot be read"))
            }
            addresses => Err(TransferFailure::Undelivered(addresses)),
        }
    }

    fn send<T>(&self, pace: &Pace, bytes: usize, send: impl FnOnce() -> T) -> T {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
        pace.transfer(bytes as u64, send)
    }

    /// Writes the parity fragments that the order has targets for. They are in no index, so dropping them deletes them.
    fn encode(
        &self,
        order: &Protect,
        segment: &Arc<KeptFile>,
        striping: Striping,
    ) -> io::Result<BTreeMap<u8, Arc<KeptFile>>> {
        let mut writers = BTreeMap::new();
        for &(index, _) in order.targets.iter().filter(|(index, _)| *index >= order.code.data) {
            // A scan after a crash takes such a file for a sound fragment, which it is.
            writers.insert(
                index,
                segment.watching(|| self.files.create(fragment_name(order, index), Reading::Soon))?,
            );
        }
        if !writers.is_empty() {
            let mut reader = self.files.open(segment.clone());
            let read = |stripe, index, shard: &mut Vec<u8>| {
                self.client.check()?;
                shard.clear();
                read_padded(&mut reader, striping.data_shard(stripe, index), |it| {
                    io::Write::write_all(shard, it)
                })
            };
            striping.encode(read, |index, shard| {
                writers
                    .get_mut(&index)
                    .map_or(Ok(()), |it| segment.watching(|| it.write(shard).and_then(|()| it.pause())))
            })?;
        }
        let finished = writers
            .into_iter()
            .map(|(index, it)| (index, segment.watching(|| it.finish(Some(striping.segment_bytes)))));
        finished.map(|(index, file)| Ok((index, Arc::new(file?)))).collect()
    }

    pub fn upload(&self, order: &Upload) -> Result<u64, TransferFailure> {
        let segment = self.obtain(order.segment, &order.sources, &Pace::new(None))?;
        let began = Instant::now();
        let is_worth_repeating = |outcome: &Result<u64, TransferFailure>| {
            matches!(outcome, Err(TransferFailure::Store(_))) && began.elapsed() < QUICK_TRIES_TIME
        };
        for _ in 1..QUICK_TRIES {
            let outcome = self.write_to_store(order, segment.clone());
            if !is_worth_repeating(&outcome) {
                return outcome;
            }
        }
        self.write_to_store(order, segment)
    }

    fn write_to_store(&self, order: &Upload, segment: Arc<KeptFile>) -> Result<u64, TransferFailure> {
        let (bytes, pace) = (segment.trailer.content_bytes, Pace::new(order.permit.bytes_per_second));
        let mut writer = WatchedWriter::create(&self.store, &order.path).map_err(TransferFailure::Store)?;
        let mut reader = self.files.open(segment);
        // A slow upload must still notice within a second that it has been cancelled.
        let piece_bytes = pace.bytes_per_second().map_or(PIECE_BYTES, |it| it.clamp(1, PIECE_BYTES));
        for start in (0..bytes).step_by(piece_bytes as usize) {
            let mut piece = Vec::new();
            let read = reader.read(start..start + piece_bytes, |it| io::Write::write_all(&mut piece, it));
            read.and_then(|()| self.client.check()).map_err(unavailable)?;
            self.send(&pace, piece.len(), || writer.write(piece)).map_err(TransferFailure::Store)?;
        }
        self.client.check().map_err(unavailable)?;
        writer.finish(bytes).map_err(TransferFailure::Store)
    }

    /// Returns the whole segment. If the worker lacks it, it is fetched, verified, and kept from then on.
    fn obtain(
        &self,
        name: SegmentName,
        sources: &Sources,
        pace: &Pace,
    ) -> Result<Arc<KeptFile>, TransferFailure> {
        if let Some(file) = self.files.get(name.into()) {
            return Ok(file);
        }
        let from_workers = || {
            let mut fetcher = Fetcher::open(&self.client, name, sources).map_err(io::Error::other)?;
            let bytes = fetcher.segment_bytes;
            self.copy(name, bytes, pace, |range, into| {
                fetcher.read_into(range, into).map_err(io::Error::other)
            })
        };
        let from_store = |path| {
            let object = self.store.head(path).map_err(io::Error::other)?;
            let read =
                |range, into: &mut _| self.store.read_range(&object, range, into).map_err(io::Error::other);
            self.copy(name, object.bytes, pace, read)
        };
        let file = from_workers().or_else(|error| sources.stored.as_deref().map_or(Err(error), from_store));
        self.files.keep(file.map_err(unavailable)?);
        self.files.get(name.into()).ok_or_else(|| unavailable("its file cannot be read"))
    }

    /// Copies a segment into a new file, and checks it as a bundle, so that damage is never sealed with fresh checksums.
    fn copy(
        &self,
        name: SegmentName,
        bytes: u64,
        pace: &Pace,
        mut read: impl FnMut(Range<u64>, &mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<KeptFile> {
        let (mut writer, mut piece) = (self.files.create(name.into(), Reading::Soon)?, Vec::new());
        for start in (0..bytes).step_by(PIECE_BYTES as usize) {
            let end = start.saturating_add(PIECE_BYTES).min(bytes);
            self.client.check()?;
            piece.clear();
            pace.transfer(end - start, || read(start..end, &mut piece))?;
            writer.write(&piece)?;
        }
        let file = Arc::new(writer.finish(None)?);
        let source = Box::new(LocalSegment { files: self.files.clone(), file: file.clone() });
        let verified = BundleReader::from_source(source, &name.to_string()).and_then(|it| it.verify_all());
        verified.map_err(io::Error::other)?;
        Ok(Arc::into_inner(file).expect("the reader has been dropped"))
    }
}

struct LocalSegment {
    files: Arc<Files>,
    file: Arc<KeptFile>,
}

impl Source for LocalSegment {
    fn name(&self) -> String {
        format!("segment {}", self.file.trailer.name.segment)
    }

    fn bytes(&self) -> u64 {
        self.file.trailer.content_bytes
    }

    fn read_into(&self, range: Range<u64>, into: &mut Vec<u8>) -> lockstep_store::Result<()> {
        let read = self.files.open(self.file.clone()).read(range, |bytes| io::Write::write_all(into, bytes));
        read.map_err(|error| lockstep_store::Error::Corrupt(format!("{} is corrupt: {error}", self.name())))
    }
}

/// Reads a range that has zeros where it reaches beyond the file.
fn read_padded(
    reader: &mut FileReader,
    range: Range<u64>,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut missing_bytes = (range.end - range.start) as usize;
    reader.read(range, |bytes| {
        missing_bytes -= bytes.len();
        take(bytes)
    })?;
    take(&vec![0; missing_bytes])
}

fn fragment_name(order: &Protect, index: u8) -> FileName {
    FileName { segment: order.segment, fragment: Some(Fragment { code: order.code, index }) }
}

fn unavailable(why: impl ToString) -> TransferFailure {
    TransferFailure::Unavailable(why.to_string())
}
