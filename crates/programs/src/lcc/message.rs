//! What the vertices of `lcc` tell each other, and themselves.

use std::cmp::Ordering;

use lockstep_program::{Datum, VertexId};

/// An id, and how many edges join it to the vertex that names it: 1, or 2 if there is one each way.
pub type Neighbour = (VertexId, u8);

/// A vertex reads them in this order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Message {
    /// There is an edge to or from this vertex.
    Edge(VertexId),
    /// Of the sender.
    Size(u64, Neighbour),
    /// The reader's own list.
    Higher(Vec<Neighbour>),
    /// The sender, and those of its neighbours that are higher than the reader.
    Offer(Neighbour, Vec<Neighbour>),
    /// So many more edges have been found between the reader's neighbours.
    Credit(u64),
}

impl Message {
    pub(super) fn other_end(self) -> VertexId {
        match self {
            Message::Edge(id) => id,
            _ => unreachable!("the first two supersteps tell of nothing but edges"),
        }
    }
}

impl Default for Message {
    fn default() -> Message {
        Message::Credit(0)
    }
}

impl Datum for Message {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Message::Edge(id) => (0u8, *id).encode(out),
            Message::Size(size, sender) => (1u8, *size, *sender).encode(out),
            Message::Higher(list) => {
                2u8.encode(out);
                list.encode(out);
            }
            Message::Offer(sender, list) => {
                (3u8, *sender).encode(out);
                list.encode(out);
            }
            Message::Credit(edges) => (4u8, *edges).encode(out),
        }
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Message> {
        Some(match u8::decode(input)? {
            0 => Message::Edge(Datum::decode(input)?),
            1 => Message::Size(Datum::decode(input)?, Datum::decode(input)?),
            2 => Message::Higher(Datum::decode(input)?),
            3 => Message::Offer(Datum::decode(input)?, Datum::decode(input)?),
            4 => Message::Credit(Datum::decode(input)?),
            _ => return None,
        })
    }

    #[inline]
    fn order(&self, other: &Message) -> Ordering {
        self.cmp(other)
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        match self {
            Message::Higher(list) | Message::Offer(_, list) => list.capacity() * size_of::<Neighbour>(),
            _ => 0,
        }
    }
}
