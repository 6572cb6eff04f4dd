//! Putting and getting files on a worker's port.
//!
//! ```text
//! Get   ->  Found, and the range in chunks      | Absent
//! Put   ->  Ready, then the content in chunks -> Kept | Refused
//!       ->  Kept, if the worker has the file    | Refused
//! WantRoom -> Kept, if files on the disk may yet give way | Absent
//! ```
//!
//! A chunk is a 4-byte length of at most a page, and then that many bytes. An empty chunk ends the content, so a file
//! that is cut off never passes for a whole one. Streams are encrypted, so chunks need no checksums.

pub(crate) mod client;
pub(crate) mod lasting;
pub(crate) mod pool;
pub(crate) mod server;

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::ops::Range;
use std::time::Duration;

use lockstep_protocol::{FileName, channel};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::PAGE_BYTES;

/// An encrypted stream holds about this much in each direction.
const STREAM_BUFFER_BYTES: usize = PAGE_BYTES + 1024;

/// Between two files it holds this much, which is enough for requests and replies.
const IDLE_BUFFER_BYTES: usize = 1 << 10;

/// A worker hangs up on a caller that is silent for this long. Callers give a request up much sooner, so this only frees the
/// buffers and the file of one that is gone.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Debug, Serialize, Deserialize)]
pub enum FileRequest {
    /// The range is cut short at the end of the file.
    Get(FileName, Range<u64>),
    /// A fragment comes with the size of its segment.
    Put(FileName, Option<u64>),
    /// The worker's own executor needs the disk for the job's messages.
    WantRoom,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FileReply {
    Found { segment_bytes: u64 },
    Absent,
    Ready,
    Kept,
    Refused(String),
}

fn receive<T: DeserializeOwned>(stream: impl Read) -> io::Result<T> {
    channel::receive_at_most(stream, PAGE_BYTES as u32)
}

fn send_chunks(mut stream: impl Write, bytes: &[u8]) -> io::Result<()> {
    for chunk in bytes.chunks(PAGE_BYTES) {
        let length = (chunk.len() as u32).to_le_bytes();
        let mut slices = &mut [IoSlice::new(&length), IoSlice::new(chunk)][..];
        while !slices.is_empty() {
            match stream.write_vectored(slices) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                written => IoSlice::advance_slices(&mut slices, written?),
            }
        }
    }
    Ok(())
}

fn end_chunks(mut stream: impl Write) -> io::Result<()> {
    stream.write_all(&[0; LENGTH_BYTES])?;
    stream.flush()
}

fn receive_chunks(mut stream: impl Read, mut take: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let (mut length, mut chunk) = ([0; LENGTH_BYTES], Vec::new());
    loop {
        stream.read_exact(&mut length)?;
        match u32::from_le_bytes(length) as usize {
            0 => return Ok(()),
            length if length > PAGE_BYTES => return Err(nonsense("a chunk is too long")),
            length => chunk.resize(length, 0),
        }
        stream.read_exact(&mut chunk)?;
        take(&chunk)?;
    }
}

fn nonsense(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}
