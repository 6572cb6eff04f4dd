//! What the vertices of a search for triangles tell each other, and themselves.

use std::cmp::Ordering;

use lockstep_program::{Datum, VertexId};

use super::list::List;
use crate::neighbours::Neighbour;

/// A vertex reads them in this order.
#[derive(Clone)]
pub enum Message {
    /// Of the sender.
    Size(u64, Neighbour),
    /// The reader's own list.
    Higher(List),
    /// The sender, its edges to the reader, and those of its neighbours that are higher than the reader.
    Offer(VertexId, u8, List),
    /// So many more edges have been found between the reader's neighbours.
    Credit(u64),
}

impl Default for Message {
    fn default() -> Message {
        Message::Credit(0)
    }
}

impl Message {
    /// A vertex gets one list from each sender in a superstep, so lists need not be compared.
    #[inline]
    fn sort_key(&self) -> u128 {
        let (kind, size, number) = match *self {
            Message::Size(size, (id, _)) => (0, size, id),
            Message::Higher(_) => (1, 0, 0),
            Message::Offer(id, ..) => (2, 0, id),
            Message::Credit(edges) => (3, 0, edges),
        };
        u128::from(kind << 62 | size) << 64 | u128::from(number)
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
            Message::Offer(sender, edges, list) => {
                (3u8, *sender, *edges).encode(out);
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
            3 => Message::Offer(Datum::decode(input)?, Datum::decode(input)?, Datum::decode(input)?),
            4 => Message::Credit(Datum::decode(input)?),
            _ => return None,
        })
    }

    #[inline]
    fn order(&self, other: &Message) -> Ordering {
        self.sort_key().cmp(&other.sort_key())
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        match self {
            Message::Higher(list) | Message::Offer(.., list) => list.heap_bytes(),
            _ => 0,
        }
    }
}
