//! Passes a connection from the link of one attempt to that of a later one, which saves a handshake. It has no socket and no clock.
//!
//! Each end completes the segment that it was writing, and then sends a *farewell*, whose token names the new attempt and both
//! ends' ranks in it. It discards all that comes before the peer's farewell. The old link's unsent frames are simply dropped.
//!
//! Invariant: the new link reads no byte of the old one's, and the old link reads none of the new one's. An end that is still in
//! the old attempt stops at the farewell, and nothing follows that until the end has sent its own.

use std::io::{self, ErrorKind, IoSlice};

use super::segment::{SEGMENT_HEADER_BYTES, Segment, farewell, is_farewell};
use super::wire::{Wire, unless_blocked};

const DISCARDED_AT_ONCE_BYTES: usize = 64 << 10;

/// What each end's farewell must say.
#[derive(Clone, Copy)]
pub(crate) struct Tokens {
    pub own: u64,
    pub peers: u64,
}

pub(crate) struct Handover {
    unsent: Vec<u8>,
    is_sent: bool,
    /// This has been read and not used.
    ahead: Vec<u8>,
    /// The peer's present segment has so many bytes left, counting those that are `ahead`.
    left: usize,
    /// This is `None` once it has come.
    awaited_token: Option<u64>,
}

impl Handover {
    pub(super) fn new(mut unsent: Vec<u8>, (ahead, left): (Vec<u8>, usize), tokens: Tokens) -> Handover {
        unsent.extend(farewell(tokens.own));
        Handover { unsent, is_sent: false, ahead, left, awaited_token: Some(tokens.peers) }
    }

    /// Writes and reads all that it can. Returns whether the connection is ready for the new link. After an error it is of no use.
    pub fn advance(&mut self, wire: &mut impl Wire) -> io::Result<bool> {
        self.write(wire)?;
        self.read(wire)?;
        Ok(!self.wants_to_write() && !self.wants_to_read())
    }

    pub fn wants_to_write(&self) -> bool {
        !self.is_sent
    }

    pub fn wants_to_read(&self) -> bool {
        self.awaited_token.is_some()
    }

    fn write(&mut self, wire: &mut impl Wire) -> io::Result<()> {
        while !self.unsent.is_empty() {
            let written = unless_blocked(wire.write_vectored(&[IoSlice::new(&self.unsent)]))?;
            let Some(written) = written else { return Ok(()) };
            self.unsent.drain(..written);
        }
        self.is_sent = unless_blocked(wire.flush().map(|()| 1))?.is_some();
        Ok(())
    }

    /// This never asks for a byte beyond the next header, which may be the last.
    fn read(&mut self, wire: &mut impl Wire) -> io::Result<()> {
        while let Some(token) = self.awaited_token {
            self.left -= self.ahead.drain(..self.left.min(self.ahead.len())).len();
            match self.ahead.first_chunk() {
                Some(header) if !is_farewell(header) => {
                    self.left = SEGMENT_HEADER_BYTES + Segment::decode(header).length as usize
                }
                Some(_) if self.ahead == farewell(token) => self.awaited_token = None,
                Some(_) => {
                    return Err(io::Error::new(ErrorKind::InvalidData, "the peer is in another attempt"));
                }
                None => {
                    let wanted =
                        (self.left + SEGMENT_HEADER_BYTES - self.ahead.len()).min(DISCARDED_AT_ONCE_BYTES);
                    if unless_blocked(wire.read_onto(&mut self.ahead, wanted))?.is_none() {
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}
