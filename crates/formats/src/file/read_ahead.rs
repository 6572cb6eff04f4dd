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
    /// This is the file's last block, if that was [fetched out of turn](Self::hold_last_block).
    last: Arc<Mutex<Vec<u8>>>,
}

impl ReadAhead {
    /// Turns to another file, or another part of one, and keeps only its buffers.
    pub(crate) fn begin(&mut self, end: u64) {
        self.end = end;
        self.held.lock().1.clear();
        self.last.lock().clear();
    }

    /// Returns how far a read that ends at `end` is continued in a file of so many bytes, if all of that block is wanted.
    pub(crate) fn block_end(&self, end: u64, file_bytes: u64) -> Option<u64> {
        Some(end.next_multiple_of(BUCKET_READ_BYTES).min(file_bytes)).filter(|&end| end <= self.end)
    }

    /// Fetches the last block of a file of so many bytes now, if the whole file is wanted. A footer then needs no request of its own.
    pub(super) fn hold_last_block(
        &self,
        file_bytes: u64,
        fetch: impl FnOnce(Range<u64>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let start = file_bytes.saturating_sub(1) / BUCKET_READ_BYTES * BUCKET_READ_BYTES;
        let last = &mut *self.last.lock();
        let (held_start, held) = &*self.held.lock();
        if self.end < file_bytes
            || !last.is_empty()
            || held_start + held.len() as u64 > start && !held.is_empty()
        {
            return Ok(());
        }
        last.reserve_exact((file_bytes - start) as usize);
        fetch(start..file_bytes, last).inspect_err(|_| last.clear())
    }

    /// Appends a `range` of a file of so many bytes to `into`. What is not held comes from `fetch`, which appends too.
    pub(super) fn read(
        &self,
        range: Range<u64>,
        file_bytes: u64,
        into: &mut Vec<u8>,
        fetch: impl FnMut(Range<u64>, &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let last = self.last.lock();
        let last_start = file_bytes - last.len() as u64;
        self.read_in_turn(range.start.min(last_start)..range.end.min(last_start), file_bytes, into, fetch)?;
        let [start, end] = [range.start, range.end].map(|it| it.saturating_sub(last_start) as usize);
        into.extend_from_slice(&last[start..end]);
        Ok(())
    }

    fn read_in_turn(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_whose_end_is_read_first_is_fetched_once_in_aligned_blocks() {
        let (mut random, mut ahead) = (fastrand::Rng::with_seed(1), ReadAhead::default());
        for bytes in [1000, BUCKET_READ_BYTES, BUCKET_READ_BYTES + 1, 2 * BUCKET_READ_BYTES, 20_000_000] {
            let (mut file, mut fetched) = (vec![0; bytes as usize], Vec::new());
            random.fill(&mut file);
            let mut fetch = |range: Range<u64>, into: &mut Vec<u8>| {
                into.extend_from_slice(&file[range.start as usize..range.end as usize]);
                fetched.push(range);
                Ok(())
            };
            let (mut all, mut footer) = (Vec::new(), Vec::new());
            ahead.begin(bytes);
            ahead.read(0..10, bytes, &mut all, &mut fetch).unwrap();
            ahead.hold_last_block(bytes, &mut fetch).unwrap();
            ahead.read(bytes - 500..bytes, bytes, &mut footer, &mut fetch).unwrap();
            while let start = all.len() as u64
                && start < bytes
            {
                let end = bytes.min(start + random.u64(1..1 << 20));
                ahead.read(start..end, bytes, &mut all, &mut fetch).unwrap();
            }
            assert!(all == file && footer == file[file.len() - 500..]);
            fetched.sort_by_key(|range| range.start);
            let blocks = (0..bytes).step_by(BUCKET_READ_BYTES as usize);
            assert_eq!(fetched, Vec::from_iter(blocks.map(|it| it..bytes.min(it + BUCKET_READ_BYTES))));
        }
    }
}
