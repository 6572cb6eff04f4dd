//! The format of a kept file: its content in checksummed pages, and then a trailer that says what it is.
//!
//! ```text
//! page      up to 32 KiB of content, and its XXH3 seeded with the file's name and the page's number
//! trailer   a `Trailer` in postcard, padded with zeros to 120 bytes, and the XXH3 of those
//! ```
//!
//! Invariant: a read gives the bytes that were written at that place under that name, or fails with `InvalidData`.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use lockstep_protocol::FileName;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_BYTES: usize = 32 << 10;
const CHECKSUM_BYTES: usize = 8;
const STORED_PAGE_BYTES: u64 = (PAGE_BYTES + CHECKSUM_BYTES) as u64;
pub const TRAILER_BYTES: usize = 128;

/// A file of another format fails the checksum of its trailer.
const FORMAT: u64 = u64::from_le_bytes(*b"LKSTKPT1");

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trailer {
    pub name: FileName,
    pub content_bytes: u64,
    /// The size of the whole segment, which a fragment does not show.
    pub segment_bytes: u64,
}

impl Trailer {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a trailer is plain data");
        bytes.resize(TRAILER_BYTES - CHECKSUM_BYTES, 0);
        seal(&mut bytes, FORMAT);
        bytes
    }

    /// Reads the trailer, and checks that the file is as long as it says.
    pub fn read(file: &File) -> io::Result<Trailer> {
        let (file_bytes, mut bytes) = (file.metadata()?.len(), [0; TRAILER_BYTES]);
        let start = file_bytes.checked_sub(TRAILER_BYTES as u64).ok_or_else(damaged)?;
        file.read_exact_at(&mut bytes, start)?;
        let trailer: Trailer = postcard::from_bytes(unseal(&bytes, FORMAT)?).map_err(|_| damaged())?;
        let fits = trailer.content_bytes <= file_bytes && trailer.file_bytes() == file_bytes;
        fits.then_some(trailer).ok_or_else(damaged)
    }

    pub fn file_bytes(&self) -> u64 {
        let pages = self.content_bytes.div_ceil(PAGE_BYTES as u64);
        self.content_bytes + pages * CHECKSUM_BYTES as u64 + TRAILER_BYTES as u64
    }

    /// Reads one page into `buffer`, and returns its verified content.
    pub fn read_page<'a>(&self, file: &File, page: u64, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let content_bytes = (self.content_bytes - page * PAGE_BYTES as u64).min(PAGE_BYTES as u64);
        buffer.resize(content_bytes as usize + CHECKSUM_BYTES, 0);
        file.read_exact_at(buffer, page * STORED_PAGE_BYTES)?;
        unseal(buffer, page_seed(self.name, page))
    }
}

/// Turns the last so many bytes, which are a page's content, into the page as it is stored.
pub fn seal_page(bytes: &mut Vec<u8>, content_bytes: usize, name: FileName, page: u64) {
    let content = &bytes[bytes.len() - content_bytes..];
    bytes.extend(xxh3_64_with_seed(content, page_seed(name, page)).to_le_bytes());
}

fn page_seed(name: FileName, page: u64) -> u64 {
    let mut buffer = [0; TRAILER_BYTES];
    xxh3_64_with_seed(postcard::to_slice(&name, &mut buffer).expect("a name fits in a trailer"), page)
}

pub fn seal(bytes: &mut Vec<u8>, seed: u64) {
    bytes.extend(xxh3_64_with_seed(bytes, seed).to_le_bytes());
}

pub fn unseal(bytes: &[u8], seed: u64) -> io::Result<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk().ok_or_else(damaged)?;
    (xxh3_64_with_seed(content, seed) == u64::from_le_bytes(*checksum)).then_some(content).ok_or_else(damaged)
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is truncated or fails its checksum")
}
