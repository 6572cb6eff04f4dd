//! What the vertices of a search for triangles tell each other, and themselves.

use std::cmp::Ordering;

use lockstep_program::Datum;

use super::list::List;
use crate::neighbours::Neighbour;

/// A vertex reads them in this order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Message {
    /// Of the sender.
    Size(u64, Neighbour),
    /// The reader's own list.
    Higher(List),
    /// The sender, and those of its neighbours that are higher than the reader.
    Offer(Neighbour, List),
    /// So many more edges have been found between the reader's neighbours.
    Credit(u64),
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
            Message::Higher(list) | Message::Offer(_, list) => list.heap_bytes(),
            _ => 0,
        }
    }
}
