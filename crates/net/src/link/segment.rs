//! The unit in which a link's bytes cross a connection.

/// The header of a segment. It is followed by `length` bytes of the sender's stream.
///
/// Each of the first four fields is an offset in one of the link's two streams. Each header repeats all that
/// its sender knows, so a header that is lost with its connection never needs to be sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Segment {
    /// Where the bytes that follow belong in the sender's stream.
    pub offset: u64,
    /// The end of all that the sender has queued, which tells the peer how much credit it wants.
    pub queued: u64,
    /// The sender acknowledges the peer's stream up to here.
    pub received: u64,
    /// The peer may send its stream up to here.
    pub granted: u64,
    pub length: u32,
    /// A ping asks for a segment in reply, although it has no bytes to acknowledge.
    pub is_ping: bool,
    /// For how long the sender has not attended to its links, in all.
    pub absent_micros: u64,
}

pub(super) const SEGMENT_HEADER_BYTES: usize = 45;

/// The byte that says whether a header is a ping has this value in a [farewell](super::Handover).
const FAREWELL: u8 = 2;

/// Returns the header that ends a link's use of a connection, and names the link that is to follow by its `token`.
pub(super) fn farewell(token: u64) -> [u8; SEGMENT_HEADER_BYTES] {
    let mut bytes = Segment { offset: token, ..Segment::default() }.encode();
    bytes[36] = FAREWELL;
    bytes
}

pub(super) fn is_farewell(header: &[u8; SEGMENT_HEADER_BYTES]) -> bool {
    header[36] == FAREWELL
}

impl Segment {
    pub fn encode(self) -> [u8; SEGMENT_HEADER_BYTES] {
        let mut bytes = [self.is_ping.into(); SEGMENT_HEADER_BYTES];
        let offsets = [self.offset, self.queued, self.received, self.granted];
        for (place, offset) in bytes.as_chunks_mut().0.iter_mut().zip(offsets) {
            *place = offset.to_le_bytes();
        }
        bytes[32..36].copy_from_slice(&self.length.to_le_bytes());
        bytes[37..].copy_from_slice(&self.absent_micros.to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; SEGMENT_HEADER_BYTES]) -> Segment {
        let [offset, queued, received, granted] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        let length = u32::from_le_bytes(bytes[32..36].try_into().expect("4 bytes"));
        let absent_micros = u64::from_le_bytes(bytes[37..].try_into().expect("8 bytes"));
        Segment { offset, queued, received, granted, length, is_ping: bytes[36] != 0, absent_micros }
    }
}
