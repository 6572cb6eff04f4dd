//! An input file as the Parquet library reads it, holding one bounded range in memory.

use std::fmt::Display;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use super::guarded;
use super::pages::PageSource;
use crate::Error;
use crate::file::encoding::Encoding;
use crate::file::{BUCKET_READ_BYTES, FOLDER_READ_BYTES, GLANCE_BYTES, InputFile, damaged};

#[derive(Clone)]
pub(super) struct Window {
    shared: Arc<Shared>,
    /// Nothing from here on is read.
    end: u64,
    /// The latest read, and where it started.
    held: Arc<Mutex<(u64, Bytes)>>,
}

struct Shared {
    file: InputFile,
    /// The library turns errors into text, but an outage must not be mistaken for damage.
    failure: OnceLock<Error>,
}

impl Window {
    /// Begins by holding a prefix of the file.
    pub(super) fn new(file: InputFile, first_bytes: Bytes) -> Window {
        let (end, held) = (file.object.bytes, Arc::new(Mutex::new((0, first_bytes))));
        Window { shared: Arc::new(Shared { file, failure: OnceLock::new() }), end, held }
    }

    /// Another window on the same file, which begins by holding what this one holds.
    pub(super) fn ending_at(&self, end: u64) -> Window {
        let held = Arc::new(Mutex::new(self.held.lock().clone()));
        Window { shared: self.shared.clone(), end: end.min(self.end), held }
    }

    /// Reads `range` at once if it is small, for the windows that are made from this one to share. Small
    /// row groups would otherwise cost a request for each column.
    pub(super) fn prefetch(&self, range: Range<u64>) -> Result<()> {
        let most_bytes = if self.shared.file.is_glance { FOLDER_READ_BYTES } else { BUCKET_READ_BYTES };
        match range.end.checked_sub(range.start) {
            Some(bytes) if bytes <= most_bytes => self.at_least(range.start, bytes).map(drop),
            _ => Ok(()),
        }
    }

    pub(super) fn url(&self) -> &str {
        &self.shared.file.url
    }

    /// Runs a call into the library that reads through windows on this file.
    pub(super) fn guarded<T>(&self, call: impl FnOnce() -> Result<T>) -> Result<T, Error> {
        guarded(call).map_err(|detail| self.blame(detail))
    }

    /// Why decoding failed: the storage, if a read did, and otherwise the file.
    pub(super) fn blame(&self, detail: impl Display) -> Error {
        self.shared.failure.get().cloned().unwrap_or_else(|| damaged(self.url(), Encoding::Parquet, detail))
    }

    fn fail(&self, error: Error) -> ParquetError {
        ParquetError::General(self.shared.failure.get_or_init(|| error).to_string())
    }

    /// At least `bytes` bytes from `start` on.
    fn at_least(&self, start: u64, bytes: u64) -> Result<Bytes> {
        if start.saturating_add(bytes) > self.end {
            return Err(ParquetError::EOF(format!("{bytes} bytes are missing at offset {start}")));
        }
        let (held_start, held) = &mut *self.held.lock();
        if start < *held_start || start + bytes > *held_start + held.len() as u64 {
            let file = &self.shared.file;
            // From a folder or a read-ahead, a page is read when its header has told its size.
            let end = start + bytes + GLANCE_BYTES;
            let is_request =
                file.reads_ahead() && file.read_ahead.block_end(end, file.object.bytes).is_none();
            let block_bytes = if is_request { BUCKET_READ_BYTES } else { 1 };
            let passed =
                start.checked_sub(*held_start).map_or(held.len(), |passed| held.len().min(passed as usize));
            let mut buffer = rest_of(std::mem::take(held), passed);
            let end = end.next_multiple_of(block_bytes);
            // A small remainder is not worth another request.
            let end = if end + block_bytes / 4 < self.end { end } else { self.end };
            let unread = start + buffer.len() as u64..end;
            buffer.reserve_exact((unread.end - unread.start) as usize);
            file.read(unread, &mut buffer).map_err(|error| self.fail(error))?;
            (*held_start, *held) = (start, buffer.into());
        }
        Ok(held.slice((start - *held_start) as usize..))
    }
}

/// Reusing the buffer, when no page still points into it, spares the page faults of a new one.
fn rest_of(held: Bytes, passed: usize) -> Vec<u8> {
    match held.try_into_mut().map(Vec::from) {
        Ok(mut buffer) => {
            buffer.drain(..passed);
            buffer
        }
        Err(shared) => shared[passed..].to_vec(),
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.end
    }
}

impl ChunkReader for Window {
    type T = Cursor;

    fn get_read(&self, start: u64) -> Result<Cursor> {
        Ok(Cursor { window: self.clone(), ready: Bytes::new(), next: start })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        Ok(self.at_least(start, length as u64)?.slice(..length))
    }
}

impl PageSource for Window {
    fn admit(&self, bytes: u64) -> Result<()> {
        self.shared.file.room.admit(self.url(), "a page", bytes).map_err(|error| self.fail(error))
    }
}

/// The library reads a page's header through this.
/// It fails at the end of its window, where the library would otherwise go on asking for more.
pub(super) struct Cursor {
    window: Window,
    ready: Bytes,
    /// The offset of the byte after `ready`.
    next: u64,
}

impl Read for Cursor {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.ready.is_empty() && !into.is_empty() {
            self.ready = self.window.at_least(self.next, 1)?;
            self.next += self.ready.len() as u64;
        }
        (&mut self.ready).reader().read(into)
    }
}
