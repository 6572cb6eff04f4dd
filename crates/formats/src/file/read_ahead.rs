//! Fetches consecutive splits of a file in a bucket as aligned blocks, and not each by a request of its own.
//!
//! Servers keep an object in parts or chunks of some megabytes, and may fetch all of each that a request touches. Requests for
//! single splits made one server move 2.25 times the input (`journal/bucket-io.md`).

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Result;

/// This serves one thread's reads, of one file at a time. By default it reads nothing ahead.
#[derive(Clone, Default)]
pub struct ReadAhead {
    /// The bytes before this offset are all wanted.
    end: u64,
    /// This is the latest block, and its offset.
    held: Arc<Mutex<(u64, Vec<u8>)>>,
}

impl ReadAhead {
    /// Turns to another file, or another part of one, and keeps only its buffer.
    pub(crate) fn begin(&mut self, end: u64) {
        self.end = end;
        self.held.lock().1.clear();
    }

    /// Returns how far a read that ends at `end` is continued in a file of so many bytes, if all of that block is wanted.
    pub(crate) fn block_end(&self, end: u64, file_bytes: u64) -> Option<u64> {
        Some(end.next_multiple_of(BUCKET_READ_BYTES).min(file_bytes)).filter(|&end| end <= self.end)
    }

    /// Appends a `range` of a file of so many bytes to `into`. What is not held comes from `fetch`, which appends too.
    pub(super) fn read(
        &self,
        mut range: Range<u64>,
        file_bytes: u64,
        into: &mut Vec<u8>,
        mut fetch: impl FnMut(Range<u64>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let (start, held) = &mut *self.held.lock();
        if let Some(ready) = range.start.checked_sub(*start).and_then(|passed| held.get(passed as usize..)) {
            let bytes = ready.len().min((range.end - range.start) as usize);
            into.extend_from_slice(&ready[..bytes]);
            range.start += bytes as u64;
        }
        if range.is_empty() {
            return Ok(());
        }
        let Some(block_end) = self.block_end(range.end, file_bytes).filter(|&end| end > range.end) else {
            return fetch(range, into);
        };
        // A split of text is read a little beyond its end, so the next one may begin in the last bytes of the old block.
        let follows = *start + held.len() as u64 == range.start;
        let kept = if follows { held.len().min(2 * GLANCE_BYTES as usize) } else { 0 };
        held.drain(..held.len() - kept);
        *start = range.start - kept as u64;
        held.reserve_exact((block_end - range.start) as usize);
        fetch(range.start..block_end, held).inspect_err(|_| held.clear())?;
        into.extend_from_slice(&held[kept..][..(range.end - range.start) as usize]);
        Ok(())
    }
}

/// A request to a bucket should take much longer than its round trip.
pub(crate) const BUCKET_READ_BYTES: u64 = 8 << 20;

/// For reads of which only the first line or so is wanted.
pub(crate) const GLANCE_BYTES: u64 = 8 << 10;
