//! What precedes each payload on a link.

use lockstep_protocol::{Attempt, Rank};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Data,
    /// The sender's last frame of the round. Its payload is the sender's note.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub kind: Kind,
    pub attempt: Attempt,
    /// Counts the attempt's rounds, wrapping around.
    pub round: u32,
    /// Counts this round's frames on this link, wrapping around.
    pub sequence: u32,
    /// How many messages the payload stands for, before combining. For [`Kind::End`], how many
    /// the whole round's payloads on this link stood for.
    pub messages: u64,
}

/// A frame's first sender and last receiver. Either may be one link beyond the one that it is on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Path {
    pub from: Rank,
    pub to: Rank,
}

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub header: Header,
    pub path: Path,
    pub payload: Vec<u8>,
}

/// The header, the path and the payload's length.
pub(crate) const HEADER_BYTES: usize = 33;

impl Header {
    pub(crate) fn encode(self, path: Path, payload_bytes: usize) -> [u8; HEADER_BYTES] {
        let length = u32::try_from(payload_bytes).expect("a frame is shorter than 4 GiB");
        let mut bytes = [self.kind as u8; HEADER_BYTES];
        let fields = [self.attempt.0, self.round, self.sequence, path.from.0, path.to.0, length];
        for (field, at) in fields.into_iter().zip((1..).step_by(4)) {
            bytes[at..at + 4].copy_from_slice(&field.to_le_bytes());
        }
        bytes[25..].copy_from_slice(&self.messages.to_le_bytes());
        bytes
    }

    pub(crate) fn decode(bytes: &[u8; HEADER_BYTES]) -> Option<(Header, Path, usize)> {
        let field = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().expect("4 bytes"));
        let header = Header {
            kind: *[Kind::Data, Kind::End].get(usize::from(bytes[0]))?,
            attempt: Attempt(field(1)),
            round: field(5),
            sequence: field(9),
            messages: u64::from_le_bytes(bytes[25..].try_into().expect("8 bytes")),
        };
        Some((header, Path { from: Rank(field(13)), to: Rank(field(17)) }, field(21) as usize))
    }
}
