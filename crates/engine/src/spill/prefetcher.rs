//! Read-ahead for direct I/O, which the kernel does not provide. Background threads read chunks of pages into fixed buffers.
//! Several chunks share a buffer, and neighbours in a file share a read.
//!
//! Invariant: a reader waits only for a chunk that a thread is reading now, and reads any other itself. So wrong or missing
//! requests cost only time, and an error always reaches the thread that needs the chunk.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::scratch::{AlignedBuffer, Extent, whole_blocks};

const CHUNK_BYTES: usize = 128 << 10;
const BUFFER_BYTES: usize = 4 * CHUNK_BYTES;
/// This is the depth of the disk's queue.
const MOST_THREADS: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A chunk that has not been taken while so many others were asked for in vain is no longer expected to be.
const STALE_MISSES: u64 = 128;

#[derive(Default)]
pub(super) struct Prefetcher {
    state: Mutex<PrefetcherState>,
    has_work: Condvar,
    has_read: Condvar,
}

/// This has the number that the caller has given to an extent, and the offset of a chunk within it.
type ChunkId = (u64, usize);

#[derive(Default)]
struct PrefetcherState {
    chunks: HashMap<ChunkId, Chunk>,
    /// The requests in their order. Those whose chunks are no longer queued are skipped.
    queue: VecDeque<ChunkId>,
    free_buffers: Vec<AlignedBuffer>,
    used_buffers: usize,
    most_buffers: usize,
    threads: usize,
    misses: u64,
}

enum Chunk {
    /// The number is its size in whole blocks.
    Queued(Weak<Extent>, usize),
    Reading,
    Ready {
        buffer: Arc<AlignedBuffer>,
        offset: usize,
        misses: u64,
    },
}

/// A chunk that a thread is reading, and its place in that thread's buffer.
struct Read {
    id: ChunkId,
    extent: Weak<Extent>,
    place: Range<usize>,
}

/// Says where a request joins the queue.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Urgency {
    InTurn,
    Next,
}

impl Prefetcher {
    /// Lets the buffers take up to so many `bytes`, and returns how many they will take at most.
    pub fn allow(&self, bytes: u64) -> u64 {
        let state = &mut *self.state.lock();
        state.most_buffers = bytes as usize / BUFFER_BYTES;
        if state.used_buffers > state.most_buffers {
            state.drop_chunks_up_to(u64::MAX);
        }
        state.free_buffers.truncate(state.most_buffers.saturating_sub(state.used_buffers));
        (state.most_buffers * BUFFER_BYTES) as u64
    }

    /// Begins to read an `extent`. No other extent may ever have its `number`.
    pub fn request(self: &Arc<Self>, number: u64, extent: &Arc<Extent>, urgency: Urgency) {
        let state = &mut *self.state.lock();
        for start in (0..extent.bytes()).step_by(CHUNK_BYTES).filter(|_| state.most_buffers > 0) {
            if let Entry::Vacant(entry) = state.chunks.entry((number, start)) {
                let bytes = whole_blocks(CHUNK_BYTES.min(extent.bytes() - start));
                entry.insert(Chunk::Queued(Arc::downgrade(extent), bytes));
                let place = if urgency == Urgency::Next { start / CHUNK_BYTES } else { usize::MAX };
                state.queue.insert(place.min(state.queue.len()), (number, start));
            }
        }
        if state.threads < MOST_THREADS.min(state.most_buffers) {
            let prefetcher = self.clone();
            let spawned = thread::Builder::new().name("prefetch".into()).spawn(move || prefetcher.serve());
            state.threads += usize::from(spawned.is_ok());
        }
        if state.used_buffers < state.most_buffers {
            self.has_work.notify_all();
        }
    }

    /// Reads an `extent` into the start of `blocks`, which are from an [`AlignedBuffer`].
    pub fn read(&self, number: u64, extent: &Extent, blocks: &mut [u8]) -> io::Result<()> {
        // This is where the chunks begin that the caller is yet to read itself.
        let mut unread = 0;
        for start in (0..extent.bytes()).step_by(CHUNK_BYTES) {
            let Some((buffer, offset)) = self.take((number, start)) else { continue };
            let end = extent.bytes().min(start + CHUNK_BYTES);
            blocks[start..end].copy_from_slice(&buffer.contents()[offset..][..end - start]);
            if self.state.lock().release(buffer) {
                self.has_work.notify_one();
            }
            extent.read_directly(unread..start, &mut blocks[unread..])?;
            unread = end;
        }
        extent.read_directly(unread..extent.bytes(), &mut blocks[unread..])
    }

    /// Returns the buffer that has a chunk, and its offset there.
    fn take(&self, id: ChunkId) -> Option<(Arc<AlignedBuffer>, usize)> {
        let mut state = self.state.lock();
        self.has_read.wait_while(&mut state, |state| matches!(state.chunks.get(&id), Some(Chunk::Reading)));
        if let Chunk::Ready { buffer, offset, .. } = state.chunks.remove(&id)? {
            return Some((buffer, offset));
        }
        state.misses += 1;
        if state.misses.is_multiple_of(STALE_MISSES) {
            let horizon = state.misses - STALE_MISSES;
            state.drop_chunks_up_to(horizon);
            self.has_work.notify_all();
        }
        None
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            let Some((reads, mut buffer)) = state.begin_next() else {
                if self.has_work.wait_for(&mut state, IDLE_TIMEOUT).timed_out() {
                    state.threads -= 1;
                    return;
                }
                continue;
            };
            let is_read =
                MutexGuard::unlocked(&mut state, || fill(buffer.blocks(BUFFER_BYTES), &reads).is_some());
            let (buffer, misses) = (Arc::new(buffer), state.misses);
            for Read { id, place, .. } in reads {
                match is_read {
                    true => state
                        .chunks
                        .insert(id, Chunk::Ready { buffer: buffer.clone(), offset: place.start, misses }),
                    false => state.chunks.remove(&id),
                };
            }
            state.release(buffer);
            self.has_read.notify_all();
        }
    }
}

/// Returns `None` if any of the `reads` fails, or is of a page that has been dropped.
fn fill(blocks: &mut [u8], reads: &[Read]) -> Option<()> {
    let reads: Vec<_> =
        reads.iter().map(|read| Some((read.extent.upgrade()?, read))).collect::<Option<_>>()?;
    for run in reads.chunk_by(|(extent, read), (next, later)| {
        extent.coincides(read.id.1 + read.place.len(), next, later.id.1)
    }) {
        let ((extent, first), (last_extent, last)) = (&run[0], &run[run.len() - 1]);
        let bytes = last.place.start - first.place.start + CHUNK_BYTES.min(last_extent.bytes() - last.id.1);
        extent.read_directly(first.id.1..first.id.1 + bytes, &mut blocks[first.place.start..]).ok()?;
    }
    Some(())
}

impl PrefetcherState {
    /// Returns a buffer and as many of the first requests as fit in it, if there are both.
    fn begin_next(&mut self) -> Option<(Vec<Read>, AlignedBuffer)> {
        let (mut reads, mut end) = (Vec::new(), 0);
        while let Some(&id) = self.queue.front().filter(|_| self.used_buffers < self.most_buffers) {
            if let Some(Chunk::Queued(extent, bytes)) = self.chunks.get(&id) {
                if end + bytes > BUFFER_BYTES {
                    break;
                }
                reads.push(Read { id, extent: extent.clone(), place: end..end + bytes });
                end += bytes;
                self.chunks.insert(id, Chunk::Reading);
            }
            self.queue.pop_front();
        }
        self.used_buffers += usize::from(!reads.is_empty());
        (!reads.is_empty()).then(|| (reads, self.free_buffers.pop().unwrap_or_default()))
    }

    /// Returns whether that has freed the `buffer`, since it has no other chunk.
    fn release(&mut self, buffer: Arc<AlignedBuffer>) -> bool {
        let Some(buffer) = Arc::into_inner(buffer) else { return false };
        self.used_buffers -= 1;
        if self.used_buffers + self.free_buffers.len() < self.most_buffers {
            self.free_buffers.push(buffer);
        }
        true
    }

    /// Drops the chunks that were ready when there had been so many misses.
    fn drop_chunks_up_to(&mut self, horizon: u64) {
        let is_old =
            |_: &_, chunk: &mut _| matches!(*chunk, Chunk::Ready { misses, .. } if misses <= horizon);
        for (_, chunk) in Vec::from_iter(self.chunks.extract_if(is_old)) {
            if let Chunk::Ready { buffer, .. } = chunk {
                self.release(buffer);
            }
        }
    }
}
