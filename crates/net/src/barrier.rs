//! One member's account of one hop of a round. No sockets and no clock.
//!
//! Invariant: the barrier opens only when, from every peer, each frame of this attempt and round
//! has arrived exactly once, and the messages in them add up to what that peer says it sent.

use lockstep_protocol::{Attempt, Rank};

use crate::{Error, Header, Kind};

pub struct Barrier {
    attempt: Attempt,
    round: u32,
    /// The peers are in ascending order of rank.
    peers: Vec<PeerAccount>,
    peers_ended: usize,
}

struct PeerAccount {
    rank: Rank,
    sent: Count,
    received: Count,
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
    /// `peers` ascend.
    pub fn new(attempt: Attempt, round: u32, peers: impl IntoIterator<Item = Rank>) -> Barrier {
        let peer = |rank| PeerAccount { rank, sent: Count::default(), received: Count::default() };
        Barrier { attempt, round, peers: peers.into_iter().map(peer).collect(), peers_ended: 0 }
    }

    fn index(&self, peer: Rank) -> usize {
        self.peers.binary_search_by_key(&peer, |peer| peer.rank).expect("one of the barrier's peers")
    }

    /// The header for the next frame to `to`. Frames must leave in the order of these calls.
    pub fn data_for(&mut self, to: Rank, messages: u64) -> Header {
        let peer = self.index(to);
        self.peers[peer].sent.messages += messages;
        self.next_header(peer, Kind::Data, messages)
    }

    pub fn end_for(&mut self, to: Rank) -> Header {
        let peer = self.index(to);
        self.next_header(peer, Kind::End, self.peers[peer].sent.messages)
    }

    fn next_header(&mut self, peer: usize, kind: Kind, messages: u64) -> Header {
        let sent = &mut self.peers[peer].sent;
        assert!(!sent.ended, "nothing follows the end of a round");
        let header =
            Header { kind, attempt: self.attempt, round: self.round, sequence: sent.frames, messages };
        (sent.frames, sent.ended) = (sent.frames.wrapping_add(1), kind == Kind::End);
        header
    }

    /// Accounts for a frame from a member that is [awaited](Self::awaits).
    pub fn handle(&mut self, from: Rank, header: Header) -> Result<Arrival, Error> {
        if header.attempt != self.attempt {
            return Ok(Arrival::Discard);
        }
        let peer = self.index(from);
        let received = &mut self.peers[peer].received;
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
        self.peers_ended += 1;
        Ok(Arrival::Note)
    }

    /// What a member sends after its end belongs to the next round, and must be left unread till then.
    pub fn awaits(&self, from: Rank) -> bool {
        !self.peers[self.index(from)].received.ended
    }

    pub fn is_open(&self) -> bool {
        self.peers_ended == self.peers.len()
    }
}
