//! One member's account of one round. No sockets and no clock.
//!
//! Invariant: the barrier opens only when, from every member, each frame of this attempt and round
//! has arrived exactly once, and the messages in them add up to what that member says it sent.

use lockstep_protocol::{Attempt, Rank};

use crate::{Error, Header, Kind};

pub struct Barrier {
    attempt: Attempt,
    round: u32,
    sent: Vec<Count>,
    received: Vec<Count>,
    members_ended: usize,
}

#[derive(Clone, Copy, Default)]
struct Count {
    frames: u32,
    messages: u64,
    ended: bool,
}

/// What to do with a frame's payload.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrival {
    Data,
    Note,
    Discard,
}

impl Barrier {
    /// `members` includes this one, whose frames to itself are counted like any others.
    pub fn new(attempt: Attempt, round: u32, members: usize) -> Barrier {
        let counts = vec![Count::default(); members];
        Barrier { attempt, round, sent: counts.clone(), received: counts, members_ended: 0 }
    }

    /// The header for the next frame to `to`. Frames must leave in the order of these calls.
    pub fn data_for(&mut self, to: Rank, messages: u64) -> Header {
        self.sent[to.index()].messages += messages;
        self.next_header(to, Kind::Data, messages)
    }

    pub fn end_for(&mut self, to: Rank) -> Header {
        self.next_header(to, Kind::End, self.sent[to.index()].messages)
    }

    fn next_header(&mut self, to: Rank, kind: Kind, messages: u64) -> Header {
        let sent = &mut self.sent[to.index()];
        assert!(!sent.ended, "nothing follows the end of a round");
        let header =
            Header { kind, attempt: self.attempt, round: self.round, sequence: sent.frames, messages };
        (sent.frames, sent.ended) = (sent.frames.wrapping_add(1), kind == Kind::End);
        header
    }

    /// Accounts for a frame from a member that is [awaited](Self::awaits).
    pub fn handle(&mut self, from: Rank, header: Header) -> Result<Arrival, Error> {
        if header.kind == Kind::Ping || header.attempt != self.attempt {
            return Ok(Arrival::Discard);
        }
        let received = &mut self.received[from.index()];
        if received.ended || (header.round, header.sequence) != (self.round, received.frames) {
            let (sent, due) = ((header.round, header.sequence), (self.round, received.frames));
            return Err(Error::Mismatch(from, format!("sent (round, frame) {sent:?} where {due:?} was due")));
        }
        if header.kind == Kind::Data {
            received.frames = received.frames.wrapping_add(1);
            received.messages += header.messages;
            return Ok(Arrival::Data);
        }
        if header.messages != received.messages {
            let (sent, arrived) = (header.messages, received.messages);
            return Err(Error::Mismatch(from, format!("sent {sent} messages, but {arrived} arrived")));
        }
        received.ended = true;
        self.members_ended += 1;
        Ok(Arrival::Note)
    }

    /// What a member sends after its end belongs to the next round, and must be left unread till then.
    pub fn awaits(&self, from: Rank) -> bool {
        !self.received[from.index()].ended
    }

    pub fn is_open(&self) -> bool {
        self.members_ended == self.received.len()
    }
}
