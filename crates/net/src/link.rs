//! Frames over one non-blocking socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustix::net::{RecvFlags, recv};

use crate::Header;
use crate::frame::HEADER_BYTES;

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
    pub fn push(&mut self, header: Header, payload: Arc<Vec<u8>>) {
        self.queued_bytes += HEADER_BYTES + payload.len();
        self.frames.push_back((header.encode(payload.len()), payload));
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

/// A frame that has partly arrived. Nothing beyond its end is ever taken from the socket.
#[derive(Default)]
pub(crate) struct Incoming {
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    payload: Vec<u8>,
}

impl Incoming {
    /// Reads on, and gives the frame if that completes it.
    pub fn read(&mut self, mut socket: &TcpStream) -> io::Result<Option<(Header, Vec<u8>)>> {
        while self.header_bytes < HEADER_BYTES {
            let Some(read) = unless_blocked(socket.read(&mut self.header[self.header_bytes..]))? else {
                return Ok(None);
            };
            self.header_bytes += read;
        }
        let (header, length) = Header::decode(&self.header).ok_or(ErrorKind::InvalidData)?;
        while let missing @ 1.. = length - self.payload.len() {
            self.payload.reserve_exact(missing);
            let received =
                recv(socket, &mut self.payload.spare_capacity_mut()[..missing], RecvFlags::empty());
            let Some(read) =
                unless_blocked(received.map(|((filled, _), _)| filled.len()).map_err(io::Error::from))?
            else {
                return Ok(None);
            };
            // SAFETY: `recv` has initialised the first `read` bytes of the spare capacity.
            unsafe { self.payload.set_len(self.payload.len() + read) };
        }
        self.header_bytes = 0;
        Ok(Some((header, std::mem::take(&mut self.payload))))
    }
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
