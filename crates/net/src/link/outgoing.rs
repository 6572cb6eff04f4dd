//! The sending half of a link, which keeps each frame until the peer has acknowledged all of it.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::sync::Arc;

use super::segment::Segment;
use super::wire::{Wire, unless_blocked};
use crate::frame::HEADER_BYTES;

/// Acknowledgements and credit wait behind one segment at most.
const MOST_SEGMENT_BYTES: u64 = 256 << 10;
const MOST_FRAMES_IN_A_WRITE: usize = 64;

#[derive(Default)]
pub(super) struct Outgoing {
    frames: VecDeque<KeptFrame>,
    /// The end of the last frame. This field and the next three are offsets in the stream.
    pub queued: u64,
    /// The peer's credit reaches this far.
    pub limit: u64,
    pub acknowledged: u64,
    /// The present connection has taken the stream up to here.
    pub sent: u64,
    /// What the connection has yet to take of the segment that is being written.
    header_left: Vec<u8>,
    body_left: usize,
}

struct KeptFrame {
    start: u64,
    header: [u8; HEADER_BYTES],
    payload: Arc<Vec<u8>>,
}

impl KeptFrame {
    fn end(&self) -> u64 {
        self.start + (HEADER_BYTES + self.payload.len()) as u64
    }
}

impl Outgoing {
    pub fn push(&mut self, header: [u8; HEADER_BYTES], payload: Arc<Vec<u8>>) {
        let frame = KeptFrame { start: self.queued, header, payload };
        self.queued = frame.end();
        self.frames.push_back(frame);
    }

    pub fn kept_bytes(&self) -> u64 {
        self.frames.front().map_or(0, |first| self.queued - first.start)
    }

    /// Returns the bytes that the peer has made room for and has not acknowledged.
    pub fn in_flight_bytes(&self) -> u64 {
        self.limit.min(self.queued).saturating_sub(self.acknowledged)
    }

    /// Goes back to the first byte that may have been lost with the last connection.
    pub fn rewind(&mut self) {
        self.sent = self.acknowledged;
        self.header_left.clear();
        self.body_left = 0;
    }

    pub fn acknowledge(&mut self, received: u64, granted: u64) {
        self.acknowledged = self.acknowledged.max(received);
        self.limit = self.limit.max(granted);
        self.release();
    }

    /// After a rewind the peer may acknowledge bytes that this connection has not carried. They are skipped, but
    /// only between segments, because a segment that has begun must be completed.
    fn release(&mut self) {
        if !self.is_within_segment() {
            self.sent = self.sent.max(self.acknowledged);
        }
        let done = self.acknowledged.min(self.sent);
        while self.frames.pop_front_if(|frame| frame.end() <= done).is_some() {}
    }

    pub fn is_within_segment(&self) -> bool {
        !self.header_left.is_empty() || self.body_left > 0
    }

    /// Returns how many bytes the next segment could carry.
    pub fn next_length(&self) -> u32 {
        self.limit.min(self.queued).saturating_sub(self.sent).min(MOST_SEGMENT_BYTES) as u32
    }

    pub fn begin(&mut self, segment: Segment) {
        self.header_left.extend(segment.encode());
        self.body_left = segment.length as usize;
    }

    /// Forgets the connection. Returns what that has yet to take of the present segment.
    pub fn leave_connection(&mut self) -> Vec<u8> {
        let rest = Vec::from_iter(self.rest_of_segment(usize::MAX)).concat();
        self.rewind();
        rest
    }

    /// Returns what the connection has yet to take of the present segment, as far as that lies in so many frames.
    fn rest_of_segment(&self, most_frames: usize) -> impl Iterator<Item = &[u8]> {
        let first = self.frames.partition_point(|frame| frame.end() <= self.sent);
        let mut skip = self.frames.get(first).map_or(0, |frame| self.sent - frame.start) as usize;
        let mut left = self.body_left;
        let frames = self.frames.range(first..).take(most_frames);
        let body = frames.flat_map(|frame| [&frame.header[..], &frame.payload[..]]).map_while(move |part| {
            let skipped = skip.min(part.len());
            let length = left.checked_sub(1).map(|_| left.min(part.len() - skipped))?;
            (skip, left) = (skip - skipped, left - length);
            Some(&part[skipped..][..length])
        });
        [&self.header_left[..]].into_iter().chain(body).filter(|part| !part.is_empty())
    }

    /// Writes more of the present segment. Returns whether the connection took anything.
    pub fn write(&mut self, wire: &mut impl Wire) -> io::Result<bool> {
        let slices: Vec<IoSlice> = self.rest_of_segment(MOST_FRAMES_IN_A_WRITE).map(IoSlice::new).collect();
        let Some(written) = unless_blocked(wire.write_vectored(&slices))? else { return Ok(false) };

        let of_body = written - self.header_left.drain(..written.min(self.header_left.len())).len();
        self.body_left -= of_body;
        self.sent += of_body as u64;
        self.release();
        Ok(true)
    }
}
