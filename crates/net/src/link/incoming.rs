//! The receiving half of a link, which takes each byte of the peer's stream once and assembles its frames.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use super::segment::{SEGMENT_HEADER_BYTES, Segment, is_farewell};
use super::wire::{Wire, unless_blocked};
use crate::frame::{Frame, HEADER_BYTES, Header};

/// Small frames, of which a relay sees many, share a system call up to this size.
const READ_AHEAD_BYTES: usize = 8 << 10;
/// A frame is given memory at most this far ahead of its bytes, whatever length it announces.
const GROWTH_BYTES: usize = 16 << 20;

/// What one call of [`Incoming::read`] came to.
pub(super) enum Reading {
    Header(Segment),
    /// Some bytes of a segment came, whether they were new or not.
    Bytes,
    /// The connection has nothing more for now.
    Nothing,
}

#[derive(Default)]
pub(super) struct Incoming {
    /// The stream has arrived up to here. This field and the next two are offsets in it.
    pub received: u64,
    /// The end of the last whole frame.
    pub completed: u64,
    /// The end of the last frame that was taken.
    pub taken: u64,
    frames: VecDeque<Frame>,
    /// The beginning of a frame's header.
    header: Vec<u8>,
    /// A frame whose payload is incomplete, and the length that it will have.
    begun: Option<(Frame, usize)>,
    connection: Cursor,
}

/// How far the present connection has been read.
#[derive(Default)]
struct Cursor {
    ahead: Vec<u8>,
    used_bytes: usize,
    /// Whether the last read found less than it asked for, so that another would most likely find nothing.
    was_drained: bool,
    /// The offset of the present segment's next byte, and how many bytes that segment has left.
    offset: u64,
    left: usize,
}

impl Incoming {
    /// Forgets the last connection. All of the stream that came over it is kept, even part of a frame.
    pub fn reconnect(&mut self) {
        self.connection = Cursor::default();
    }

    /// Forgets the connection. Returns what has been read of it and not used, and how many bytes its present segment has left.
    pub fn leave_connection(&mut self) -> (Vec<u8>, usize) {
        let Cursor { mut ahead, used_bytes, left, .. } = std::mem::take(&mut self.connection);
        (ahead.split_off(used_bytes), left)
    }

    pub fn has_frame(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Returns the offset up to which the stream is known to be needed before a frame can be taken.
    pub fn needed(&self) -> u64 {
        let length = self.begun.as_ref().map_or(0, |(_, length)| *length);
        if self.has_frame() { self.received } else { self.completed + (HEADER_BYTES + length) as u64 }
    }

    pub fn take(&mut self) -> Option<Frame> {
        let frame = self.frames.pop_front()?;
        self.taken += (HEADER_BYTES + frame.payload.len()) as u64;
        Some(frame)
    }

    /// Makes one step. A connection that gives an error must not be read again.
    pub fn read(&mut self, wire: &mut impl Wire) -> io::Result<Reading> {
        let cursor = &mut self.connection;
        let ahead = &cursor.ahead[cursor.used_bytes..];
        if let Some(header) = ahead.first_chunk().filter(|_| cursor.left == 0) {
            if is_farewell(header) {
                // The peer has turned to another attempt, and says no more until this end has too. It may hang up, though.
                return match unless_blocked(wire.read_onto(&mut Vec::new(), 1))? {
                    None => Ok(Reading::Nothing),
                    Some(_) => {
                        Err(io::Error::new(ErrorKind::InvalidData, "the peer went on after its farewell"))
                    }
                };
            }
            let segment = Segment::decode(header);
            if segment.offset > self.received {
                return Err(io::Error::new(ErrorKind::InvalidData, "the peer left out some of its bytes"));
            }
            cursor.used_bytes += SEGMENT_HEADER_BYTES;
            (cursor.offset, cursor.left) = (segment.offset, segment.length as usize);
            return Ok(Reading::Header(segment));
        }
        if cursor.left > 0 && !ahead.is_empty() {
            return self.use_what_is_ahead().map(|()| Reading::Bytes);
        }
        if std::mem::take(&mut cursor.was_drained) && !wire.is_ahead() {
            return Ok(Reading::Nothing);
        }
        // The bulk of a large frame goes straight into its payload.
        if let Some((frame, length)) = &mut self.begun
            && cursor.offset == self.received
            && let wanted @ READ_AHEAD_BYTES.. =
                cursor.left.min(*length - frame.payload.len()).min(GROWTH_BYTES)
        {
            make_room(&mut frame.payload, wanted, *length);
            let read = unless_blocked(wire.read_onto(&mut frame.payload, wanted))?;
            let Some(bytes) = read else { return Ok(Reading::Nothing) };
            (cursor.offset, cursor.left) = (cursor.offset + bytes as u64, cursor.left - bytes);
            self.advance(bytes);
            return Ok(Reading::Bytes);
        }
        cursor.ahead.drain(..std::mem::take(&mut cursor.used_bytes));
        let wanted = READ_AHEAD_BYTES - cursor.ahead.len();
        let read = unless_blocked(wire.read_onto(&mut cursor.ahead, wanted))?;
        let Some(bytes) = read else { return Ok(Reading::Nothing) };
        cursor.was_drained = bytes < wanted;
        match cursor.left == 0 && cursor.ahead.len() >= SEGMENT_HEADER_BYTES {
            true => self.read(wire),
            false => Ok(Reading::Bytes),
        }
    }

    /// Bytes that an earlier connection has already delivered are dropped here.
    fn use_what_is_ahead(&mut self) -> io::Result<()> {
        let mut cursor = std::mem::take(&mut self.connection);
        let ahead = &cursor.ahead[cursor.used_bytes..];
        let bytes = &ahead[..ahead.len().min(cursor.left)];
        let repeated = (self.received - cursor.offset).min(bytes.len() as u64) as usize;
        self.assemble(&bytes[repeated..])?;
        cursor.offset += bytes.len() as u64;
        cursor.left -= bytes.len();
        cursor.used_bytes += bytes.len();
        self.connection = cursor;
        Ok(())
    }

    fn assemble(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (buffer, length) = match &mut self.begun {
                Some((frame, length)) => (&mut frame.payload, *length),
                None => (&mut self.header, HEADER_BYTES),
            };
            let (part, rest) = bytes.split_at(bytes.len().min(length - buffer.len()));
            make_room(buffer, part.len(), length);
            buffer.extend_from_slice(part);
            if let Some(header) = self.header.first_chunk() {
                let Some((header, path, length)) = Header::decode(header) else {
                    self.header.truncate(HEADER_BYTES - part.len());
                    return Err(io::Error::new(ErrorKind::InvalidData, "a frame is of no known kind"));
                };
                self.header.clear();
                self.begun = Some((Frame { header, path, payload: Vec::new() }, length));
            }
            self.advance(part.len());
            bytes = rest;
        }
        Ok(())
    }

    fn advance(&mut self, bytes: usize) {
        self.received += bytes as u64;
        if let Some((frame, _)) = self.begun.take_if(|(frame, length)| frame.payload.len() == *length) {
            self.frames.push_back(frame);
            self.completed = self.received;
        }
    }
}

fn make_room(buffer: &mut Vec<u8>, more_bytes: usize, final_length: usize) {
    if buffer.capacity() - buffer.len() < more_bytes {
        buffer.reserve_exact((final_length - buffer.len()).min(GROWTH_BYTES));
    }
}

#[cfg(test)]
impl Incoming {
    pub fn reserved_bytes(&self) -> usize {
        self.begun.as_ref().map_or(0, |(frame, _)| frame.payload.capacity())
    }
}
