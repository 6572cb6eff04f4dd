//! Gathers small items into frames, one for each member, in memory that does not grow with their number.

use lockstep_graph::bytes::put_count;
use lockstep_net::Round;
use lockstep_protocol::Rank;

use crate::{Error, Result};

/// The total size of all the frames that one thread is filling.
const FILLING_BYTES: usize = 1 << 20;
const LARGEST_FRAME_BYTES: usize = 48 << 10;

/// One thread's, for one round. A frame is a series of `head, length, body`.
pub struct Frames<'a> {
    round: &'a Round<'a, Error>,
    /// By rank: the frame being filled, and the records in it.
    filling: Vec<(Vec<u8>, u64)>,
    /// A frame leaves once it has this much, except that it may grow to the largest size while it gets every item.
    frame_bytes: usize,
    latest: Rank,
    records_sent: u64,
}

impl<'a> Frames<'a> {
    pub fn new(round: &'a Round<'a, Error>, members: usize) -> Self {
        let frame_bytes = (FILLING_BYTES / members).min(LARGEST_FRAME_BYTES);
        Frames {
            round,
            filling: vec![Default::default(); members],
            frame_bytes,
            latest: Rank(0),
            records_sent: 0,
        }
    }

    /// `body` holds so many `records`, which the barrier counts.
    pub fn add(&mut self, to: Rank, head: &[u64], body: &[u8], records: u64) -> Result<()> {
        let previous = std::mem::replace(&mut self.latest, to);
        if previous != to && self.filling[previous.index()].0.len() >= self.frame_bytes {
            self.flush(previous)?;
        }
        let (frame, in_frame) = &mut self.filling[to.index()];
        if frame.is_empty() {
            frame.reserve(self.frame_bytes + body.len() + 64);
        }
        head.iter().for_each(|&count| put_count(frame, count));
        put_count(frame, body.len() as u64);
        frame.extend_from_slice(body);
        *in_frame += records;
        if frame.len() >= LARGEST_FRAME_BYTES { self.flush(to) } else { Ok(()) }
    }

    /// Sends what is left, and gives how many records were sent in all.
    pub fn finish(mut self) -> Result<u64> {
        self.round.members_in_turn().try_for_each(|member| self.flush(member))?;
        Ok(self.records_sent)
    }

    fn flush(&mut self, to: Rank) -> Result<()> {
        let (frame, records) = std::mem::take(&mut self.filling[to.index()]);
        self.records_sent += records;
        if records > 0 { self.round.send(to, records, frame) } else { Ok(()) }
    }
}
