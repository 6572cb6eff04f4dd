//! Frames over one non-blocking socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustix::net::{RecvFlags, recv};

use crate::Header;
use crate::frame::{Frame, HEADER_BYTES, Path};

/// Small frames, of which a relay sees many, share a system call up to this size.
const READ_AHEAD_BYTES: usize = 8 << 10;

/// Frames that the kernel has not yet taken.
#[derive(Default)]
pub(crate) struct Outgoing {
    frames: VecDeque<([u8; HEADER_BYTES], Arc<Vec<u8>>)>,
    /// Of the first frame.
    written_bytes: usize,
    pub queued_bytes: usize,
    /// Whether anything was written since the last ping was considered.
    pub active: bool,
}

impl Outgoing {
    pub fn push(&mut self, header: Header, path: Path, payload: Arc<Vec<u8>>) {
        self.queued_bytes += HEADER_BYTES + payload.len();
        self.frames.push_back((header.encode(path, payload.len()), payload));
    }

    /// Writes as much as the socket takes now.
    pub fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        while self.queued_bytes > 0 {
            let parts = self.frames.iter().take(64).flat_map(|(header, payload)| [&header[..], &payload[..]]);
            let mut slices: Vec<IoSlice> = parts.map(IoSlice::new).collect();
            let mut slices = &mut slices[..];
            IoSlice::advance_slices(&mut slices, self.written_bytes);
            let Some(written) = unless_blocked(socket.write_vectored(slices))? else { break };
            self.active = true;
            self.queued_bytes -= written;
            self.written_bytes += written;
            while let Some((_, payload)) =
                self.frames.pop_front_if(|(_, payload)| HEADER_BYTES + payload.len() <= self.written_bytes)
            {
                self.written_bytes -= HEADER_BYTES + payload.len();
            }
        }
        Ok(())
    }
}

/// What has been taken from the socket, but not yet given out as a frame.
#[derive(Default)]
pub(crate) struct Incoming {
    ahead: Vec<u8>,
    /// Of `ahead`.
    used_bytes: usize,
    /// With the length that its payload will have.
    begun: Option<(Frame, usize)>,
}

impl Incoming {
    /// Whether [`Self::read`] can get on even if the socket has nothing.
    pub fn is_ahead(&self) -> bool {
        self.ahead.len() - self.used_bytes >= HEADER_BYTES
    }

    /// Reads on, and gives the frame if that completes it.
    pub fn read(&mut self, socket: &TcpStream) -> io::Result<Option<Frame>> {
        while self.begun.is_none() {
            if let Some((header, rest)) = self.ahead[self.used_bytes..].split_first_chunk() {
                let (header, path, length) = Header::decode(header).ok_or(ErrorKind::InvalidData)?;
                let mut payload = Vec::with_capacity(length);
                payload.extend_from_slice(&rest[..length.min(rest.len())]);
                self.used_bytes += HEADER_BYTES + payload.len();
                self.begun = Some((Frame { header, path, payload }, length));
                break;
            }
            self.ahead.drain(..std::mem::take(&mut self.used_bytes));
            if !fill(socket, &mut self.ahead, READ_AHEAD_BYTES)? {
                return Ok(None);
            }
        }
        let (frame, length) = self.begun.as_mut().expect("the loop ends on one");
        while frame.payload.len() < *length {
            if !fill(socket, &mut frame.payload, *length)? {
                return Ok(None);
            }
        }
        Ok(self.begun.take().map(|(frame, _)| frame))
    }
}

/// Adds to `buffer` until it has `length` bytes at most. Tells whether there was anything to add.
fn fill(socket: &TcpStream, buffer: &mut Vec<u8>, length: usize) -> io::Result<bool> {
    let missing = length - buffer.len();
    buffer.reserve_exact(missing);
    let received = recv(socket, &mut buffer.spare_capacity_mut()[..missing], RecvFlags::empty());
    let read = unless_blocked(received.map(|((filled, _), _)| filled.len()).map_err(io::Error::from))?;
    // SAFETY: `recv` has initialised the first `read` bytes of the spare capacity.
    unsafe { buffer.set_len(buffer.len() + read.unwrap_or(0)) };
    Ok(read.is_some())
}

/// `None` if the call should be tried later. Moving no bytes means that the peer has gone.
fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        Err(error) => Err(error),
    }
}
