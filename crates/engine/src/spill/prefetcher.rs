//! Read-ahead for direct I/O, which the kernel does not provide. Background threads read chunks into a few fixed buffers.
//!
//! Invariant: a reader waits only for a chunk that a thread is reading now, and reads any other itself. So wrong or missing
//! requests cost only time, and an error always reaches the thread that needs the chunk.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::scratch::{AlignedBuffer, Extent};

const CHUNK_BYTES: usize = 512 << 10;
const MOST_BUFFERS: usize = 16;
/// This is the depth of the disk's queue.
const MOST_THREADS: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A chunk that has not been taken while so many others had to be read without a buffer is no longer expected to be.
const STALE_MISSES: u64 = 128;

#[derive(Default)]
pub(super) struct Prefetcher {
    state: Mutex<State>,
    has_work: Condvar,
    has_read: Condvar,
}

/// This has the number that the caller has given to an extent, and the offset of a chunk within it.
type ChunkId = (u64, usize);

#[derive(Default)]
struct State {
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
    Queued(Weak<Extent>),
    Reading,
    Ready { buffer: AlignedBuffer, misses: u64 },
}

impl Prefetcher {
    /// Lets the buffers take up to so many `bytes`, and returns how many they will take at most.
    pub fn allow(&self, bytes: u64) -> u64 {
        let state = &mut *self.state.lock();
        state.most_buffers = MOST_BUFFERS.min(bytes as usize / CHUNK_BYTES);
        state.free_buffers.truncate(state.most_buffers.saturating_sub(state.used_buffers));
        (state.most_buffers * CHUNK_BYTES) as u64
    }

    /// Begins to read an `extent`. No other extent may ever have its `number`.
    pub fn request(self: &Arc<Self>, number: u64, extent: &Arc<Extent>) {
        let state = &mut *self.state.lock();
        for start in (0..extent.bytes()).step_by(CHUNK_BYTES).filter(|_| state.most_buffers > 0) {
            if let Entry::Vacant(entry) = state.chunks.entry((number, start)) {
                entry.insert(Chunk::Queued(Arc::downgrade(extent)));
                state.queue.push_back((number, start));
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
        for (start, blocks) in (0..).step_by(CHUNK_BYTES).zip(blocks.chunks_mut(CHUNK_BYTES)) {
            let Some(mut buffer) = self.take((number, start)) else {
                extent.read_directly(start, blocks)?;
                continue;
            };
            blocks.copy_from_slice(buffer.blocks(blocks.len()));
            self.state.lock().release(buffer);
            self.has_work.notify_one();
        }
        Ok(())
    }

    fn take(&self, id: ChunkId) -> Option<AlignedBuffer> {
        let mut state = self.state.lock();
        self.has_read.wait_while(&mut state, |state| matches!(state.chunks.get(&id), Some(Chunk::Reading)));
        if let Some(Chunk::Ready { buffer, .. }) = state.chunks.remove(&id) {
            return Some(buffer);
        }
        state.misses += 1;
        if state.misses.is_multiple_of(STALE_MISSES) {
            state.drop_stale_chunks();
            self.has_work.notify_all();
        }
        None
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            let Some((id, extent, mut buffer)) = state.begin_next() else {
                if self.has_work.wait_for(&mut state, IDLE_TIMEOUT).timed_out() {
                    state.threads -= 1;
                    return;
                }
                continue;
            };
            let is_read = MutexGuard::unlocked(&mut state, || {
                extent.upgrade().is_some_and(|it| it.read_directly(id.1, buffer.blocks(CHUNK_BYTES)).is_ok())
            });
            if is_read {
                let misses = state.misses;
                state.chunks.insert(id, Chunk::Ready { buffer, misses });
            } else {
                state.chunks.remove(&id);
                state.release(buffer);
            }
            self.has_read.notify_all();
        }
    }
}

impl State {
    /// Returns the oldest request with a buffer for it, if there is one of each.
    fn begin_next(&mut self) -> Option<(ChunkId, Weak<Extent>, AlignedBuffer)> {
        while self.used_buffers < self.most_buffers {
            let id = self.queue.pop_front()?;
            if let Some(Chunk::Queued(extent)) = self.chunks.get(&id) {
                let extent = extent.clone();
                self.chunks.insert(id, Chunk::Reading);
                self.used_buffers += 1;
                return Some((id, extent, self.free_buffers.pop().unwrap_or_default()));
            }
        }
        None
    }

    fn release(&mut self, buffer: AlignedBuffer) {
        self.used_buffers -= 1;
        if self.used_buffers + self.free_buffers.len() < self.most_buffers {
            self.free_buffers.push(buffer);
        }
    }

    fn drop_stale_chunks(&mut self) {
        let horizon = self.misses - STALE_MISSES;
        let is_stale =
            |_: &_, chunk: &mut _| matches!(*chunk, Chunk::Ready { misses, .. } if misses <= horizon);
        self.used_buffers -= self.chunks.extract_if(is_stale).count();
    }
}
