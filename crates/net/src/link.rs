//! Frames over one non-blocking stream.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::Arc;

use crate::Header;
use crate::frame::{Frame, HEADER_BYTES, Path};
use crate::quic::Channel;

/// Small frames, of which a relay sees many, share a system call up to this size.
const READ_AHEAD_BYTES: usize = 8 << 10;
/// A frame is given memory at most this far ahead of its bytes, whatever length it announces.
const GROWTH_BYTES: usize = 16 << 20;

/// Frames that the kernel has not yet taken.
#[derive(Default)]
pub(crate) struct Outgoing {
    frames: VecDeque<([u8; HEADER_BYTES], Arc<Vec<u8>>)>,
    /// Of the first frame.
    written_bytes: usize,
    /// What the stream has taken from the frames, but may not have passed on.
    unflushed_bytes: usize,
    /// Includes those.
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
    pub fn flush(&mut self, stream: &Channel) -> io::Result<()> {
        while self.queued_bytes > 0 {
            match stream.flush() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                flushed => flushed?,
            }
            self.queued_bytes -= std::mem::take(&mut self.unflushed_bytes);
            if self.frames.is_empty() {
                break;
            }
            let parts = self.frames.iter().take(64).flat_map(|(header, payload)| [&header[..], &payload[..]]);
            let mut slices: Vec<IoSlice> = parts.map(IoSlice::new).collect();
            let mut slices = &mut slices[..];
            IoSlice::advance_slices(&mut slices, self.written_bytes);
            let Some(written) = unless_blocked(stream.write_vectored(slices))? else { break };
            self.active = true;
            self.unflushed_bytes = written;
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
    pub fn is_ahead(&self, stream: &Channel) -> bool {
        self.ahead.len() - self.used_bytes >= HEADER_BYTES || stream.is_ahead()
    }

    /// Reads on, and gives the frame if that completes it.
    pub fn read(&mut self, stream: &Channel) -> io::Result<Option<Frame>> {
        while self.begun.is_none() {
            if let Some((header, rest)) = self.ahead[self.used_bytes..].split_first_chunk() {
                let (header, path, length) = Header::decode(header).ok_or(ErrorKind::InvalidData)?;
                let mut payload = Vec::with_capacity(length.min(GROWTH_BYTES));
                payload.extend_from_slice(&rest[..length.min(rest.len())]);
                self.used_bytes += HEADER_BYTES + payload.len();
                self.begun = Some((Frame { header, path, payload }, length));
                break;
            }
            self.ahead.drain(..std::mem::take(&mut self.used_bytes));
            if !fill(stream, &mut self.ahead, READ_AHEAD_BYTES)? {
                return Ok(None);
            }
        }
        let (frame, length) = self.begun.as_mut().expect("the loop ends on one");
        while frame.payload.len() < *length {
            let step_end = (frame.payload.len() + 1).next_multiple_of(GROWTH_BYTES);
            if !fill(stream, &mut frame.payload, step_end.min(*length))? {
                return Ok(None);
            }
        }
        Ok(self.begun.take().map(|(frame, _)| frame))
    }
}

/// Adds to `buffer` until it has `length` bytes at most. Tells whether there was anything to add.
fn fill(stream: &Channel, buffer: &mut Vec<u8>, length: usize) -> io::Result<bool> {
    Ok(unless_blocked(stream.read_onto(buffer, length - buffer.len()))?.is_some())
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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use lockstep_protocol::{Attempt, Rank};
    use lockstep_security::Stream;

    use super::*;
    use crate::Kind;

    #[test]
    fn a_frame_takes_memory_as_its_bytes_arrive_whatever_length_it_announces() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (near, mut incoming) =
            (Channel::Tcp(Stream::clear(listener.accept().unwrap().0)), Incoming::default());
        std::thread::spawn(move || {
            let header = Header { kind: Kind::Data, attempt: Attempt(1), round: 0, sequence: 0, messages: 0 };
            far.write_all(&header.encode(Path { from: Rank(0), to: Rank(1) }, u32::MAX as usize))?;
            far.write_all(&vec![7; GROWTH_BYTES + 9])
        });
        assert!(incoming.read(&near).is_err());
        let payload = incoming.begun.unwrap().0.payload;
        assert!(payload == vec![7; GROWTH_BYTES + 9] && payload.capacity() <= 2 * GROWTH_BYTES);
    }
}
