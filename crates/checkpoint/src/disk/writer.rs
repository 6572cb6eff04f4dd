//! Writes a file's pages in large, aligned batches, since a call to the disk costs much more than the bytes of one page.
//!
//! A fragment is read only after a loss, so its batches bypass the page cache. That saves a copy, and the fresh pages that are
//! dear on a virtual machine. See journal/checkpoint-roofline.md.

use std::io;
use std::sync::Arc;

use lockstep_protocol::FileName;

use super::buffers::BATCH_BYTES;
use super::space::{BLOCK_BYTES, BlobWriter};
use super::{Files, KeptFile, PAGE_BYTES, Trailer, pages};
use crate::placement::is_wide;

/// Whether a file is expected to be read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Soon,
    AfterALoss,
}

/// Writes a file, and deletes it if dropped. It must be dropped after any error.
pub(crate) struct FileWriter {
    name: FileName,
    reading: Reading,
    blob: BlobWriter,
    buffer: Buffer,
    content_bytes: u64,
}

struct Buffer {
    files: Arc<Files>,
    /// From `start` on, these are the bytes that the blob has yet to get.
    bytes: Vec<u8>,
    start: usize,
    /// Whether this is one of the worker's [large buffers](super::buffers). Any other holds one page.
    is_lent: bool,
}

impl Buffer {
    fn waiting_bytes(&self) -> usize {
        self.bytes.len() - self.start
    }

    /// Makes room for a page. Nothing may be waiting.
    fn prepare(&mut self) {
        if !self.is_lent
            && let Some(bytes) = self.files.buffers.lend()
        {
            self.start = bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
            (self.bytes, self.is_lent) = (bytes, true);
            self.bytes.resize(self.start, 0);
        }
        self.bytes.reserve_exact(PAGE_BYTES + size_of::<u64>());
    }

    fn give_back(&mut self) {
        if std::mem::take(&mut self.is_lent) {
            self.start = 0;
            self.files.buffers.take_back(std::mem::take(&mut self.bytes));
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.give_back();
    }
}

impl Files {
    /// Starts a file, which nobody sees until it is given to [`Files::keep`].
    pub fn create(self: &Arc<Self>, name: FileName, reading: Reading) -> io::Result<FileWriter> {
        let fragment = name.fragment.map_or(String::new(), |it| format!("-fragment{}", it.index));
        let stem = format!("{}{fragment}", name.segment);
        let is_one_of_many = name.fragment.is_some_and(|it| is_wide(it.code));
        let reused = if reading == Reading::Soon { self.reuse(name, &stem) } else { None };
        let blob = reused.map_or_else(|| BlobWriter::create(&self.space, &stem, is_one_of_many), Ok);
        let blob = blob.inspect_err(|error| self.refuse(error))?;
        Ok(FileWriter::new(self.clone(), name, reading, blob))
    }
}

impl FileWriter {
    fn new(files: Arc<Files>, name: FileName, reading: Reading, blob: BlobWriter) -> FileWriter {
        let buffer = Buffer { files, bytes: Vec::new(), start: 0, is_lent: false };
        FileWriter { name, reading, blob, buffer, content_bytes: 0 }
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.buffer.waiting_bytes() == 0 {
                self.buffer.prepare();
            }
            let room = PAGE_BYTES - self.content_bytes as usize % PAGE_BYTES;
            let (first, rest) = bytes.split_at(bytes.len().min(room));
            self.buffer.bytes.extend_from_slice(first);
            self.content_bytes += first.len() as u64;
            if first.len() == room {
                self.seal(PAGE_BYTES);
                self.pass_batch_on()?;
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Lets other writers have the buffer until the next write, unless a page is unfinished.
    pub fn pause(&mut self) -> io::Result<()> {
        if self.content_bytes.is_multiple_of(PAGE_BYTES as u64) {
            self.pass_on(self.buffer.waiting_bytes())?;
            self.buffer.give_back();
        }
        Ok(())
    }

    /// `segment_bytes` must be given for a fragment.
    pub fn finish(mut self, segment_bytes: Option<u64>) -> io::Result<KeptFile> {
        let (name, content_bytes) = (self.name, self.content_bytes);
        if let last_page_bytes @ 1.. = content_bytes as usize % PAGE_BYTES {
            self.seal(last_page_bytes);
        }
        let trailer = Trailer { name, content_bytes, segment_bytes: segment_bytes.unwrap_or(content_bytes) };
        self.buffer.bytes.extend(trailer.encode());
        self.pass_on(self.buffer.waiting_bytes())?;
        Ok(KeptFile::new(trailer, self.blob.finish()?))
    }

    /// The page's content is the last so many bytes of the buffer.
    fn seal(&mut self, page_bytes: usize) {
        let page = (self.content_bytes - 1) / PAGE_BYTES as u64;
        pages::seal_page(&mut self.buffer.bytes, page_bytes, self.name, page);
    }

    /// A batch ends at a multiple of its size, so that the next is aligned even if this one was not.
    fn pass_batch_on(&mut self) -> io::Result<()> {
        let waiting_bytes = self.buffer.waiting_bytes();
        match BATCH_BYTES - self.blob.bytes() as usize % BATCH_BYTES {
            _ if !self.buffer.is_lent => self.pass_on(waiting_bytes),
            bytes if bytes <= waiting_bytes => self.pass_on(bytes),
            _ => Ok(()),
        }
    }

    fn pass_on(&mut self, bytes: usize) -> io::Result<()> {
        let range = self.buffer.start..self.buffer.start + bytes;
        // A call that waits for the disk would cost a page or two more than the cache does.
        let bypasses_cache = self.reading == Reading::AfterALoss && bytes > 2 * PAGE_BYTES;
        let appended = self.blob.append(&self.buffer.bytes[range.clone()], bypasses_cache);
        self.buffer.bytes.drain(range);
        appended.inspect_err(|error| self.buffer.files.refuse(error))
    }
}
