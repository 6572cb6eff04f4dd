//! The messages that a sorter has not yet made a run of.
//!
//! Each waits with a *key*, which is its vertex or that vertex's id. A counting sort by the keys' ranks groups them, so each
//! distinct id is looked up once, in ascending order. A group is put in order only when it is read, within the cache.
//!
//! Messages that may own memory wait encoded, so that they keep nothing on the heap, and the sort moves only their places.

use std::cmp::Ordering;
use std::mem::needs_drop;

use lockstep_graph::Numbering;
use lockstep_program::Datum;

use crate::cache::{LINE_BYTES, prefetch_past};
use crate::{Error, Result};

/// The allocator takes about this much for itself beside a message's own bytes on the heap.
const ALLOCATION_BYTES: usize = 32;
/// A chunk of encoded messages takes more until it has this much.
const CHUNK_BYTES: usize = 1 << 17;
const MESSAGES_AHEAD: usize = 16;

/// Returns the vertex that a key stands for, or `None` if its messages are to be dropped. It is given ascending keys.
pub(crate) type Locate<'a> = &'a mut dyn FnMut(u64) -> Result<Option<u32>>;

/// Returns the memory that a `message` takes outside an array of such.
#[inline]
pub(crate) fn owned_bytes<M: Datum>(message: &M) -> usize {
    match message.heap_bytes() {
        0 => 0,
        bytes => bytes + ALLOCATION_BYTES,
    }
}

#[derive(Default)]
pub(crate) struct Unsorted<M> {
    keys: Vec<u64>,
    /// One of these two has an item for each key.
    messages: Vec<M>,
    places: Vec<u32>,
    encoded: Encoded,
    /// This is what the messages take as they are, or decoded, whichever is more. One group may have them all.
    bytes: usize,
}

/// A message's place is its chunk's number times [`CHUNK_BYTES`], plus its offset there.
#[derive(Default)]
struct Encoded(Vec<Vec<u8>>);

/// Messages in the order of their vertices, which are read once.
#[derive(Default)]
pub(crate) struct ByVertex<M> {
    /// This has each vertex with its count of messages.
    groups: std::vec::IntoIter<(u32, u32)>,
    messages: std::vec::IntoIter<M>,
    places: std::vec::IntoIter<u32>,
    encoded: Encoded,
    /// Whether a message has failed to decode.
    is_malformed: bool,
}

impl Encoded {
    /// Returns the place of what `encode` appends, and its length.
    #[inline]
    fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> (u32, usize) {
        if self.0.last().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES) {
            self.0.last_mut().into_iter().for_each(Vec::shrink_to_fit);
            self.0.push(Vec::with_capacity(if self.0.is_empty() {
                0
            } else {
                CHUNK_BYTES + CHUNK_BYTES / 32
            }));
        }
        let number = self.0.len() - 1;
        let (offset, chunk) = (self.0[number].len(), &mut self.0[number]);
        encode(chunk);
        ((number * CHUNK_BYTES + offset) as u32, chunk.len() - offset)
    }

    #[inline]
    fn from(&self, place: u32) -> &[u8] {
        &self.0[place as usize / CHUNK_BYTES][place as usize % CHUNK_BYTES..]
    }
}

impl<M: Datum> Unsorted<M> {
    /// The earlier messages must take less than 4 GiB.
    #[inline]
    pub fn push(&mut self, key: u64, message: M) {
        if needs_drop::<M>() {
            return self.push_with(key, message.heap_bytes(), |chunk| message.encode(chunk));
        }
        self.keys.push(key);
        self.messages.push(message);
        self.bytes += size_of::<u64>() + size_of::<M>();
    }

    /// Takes a message of a type that may own memory, as it is `encoded`. It will own so many `heap_bytes`.
    #[inline]
    pub fn push_encoded(&mut self, key: u64, (encoded, heap_bytes): (&[u8], usize)) {
        self.push_with(key, heap_bytes, |chunk| chunk.extend_from_slice(encoded));
    }

    #[inline]
    fn push_with(&mut self, key: u64, heap_bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        let (place, length) = self.encoded.push(encode);
        self.keys.push(key);
        self.places.push(place);
        self.bytes += size_of::<u64>() + (size_of::<u32>() + length).max(size_of::<M>() + heap_bytes);
    }

    /// Hands `take` each message with its vertex, in the order in which they came.
    #[inline]
    pub fn for_each(self, locate: Locate, mut take: impl FnMut(u32, M)) -> Result<()> {
        let (Unsorted { keys, messages, places, encoded, .. }, mut numbering) = (self, Numbering::default());
        numbering.number_mostly_distinct(&keys);
        drop(keys);
        let vertices: Vec<_> = numbering.distinct.iter().map(|&key| locate(key)).collect::<Result<_>>()?;
        let of_each = numbering.numbers.iter().map(|&number| vertices[number as usize]);
        let mut take_if_known = |vertex: Option<u32>, message| _ = vertex.map(|it| take(it, message));
        of_each.clone().zip(messages).for_each(|(vertex, message)| take_if_known(vertex, message));
        for (vertex, place) in of_each.zip(places) {
            take_if_known(vertex, M::decode(&mut encoded.from(place)).ok_or_else(Error::malformed_frame)?);
        }
        Ok(())
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Frees the room that has not been filled.
    pub fn shrink(&mut self) {
        self.keys.shrink_to_fit();
        self.messages.shrink_to_fit();
        self.places.shrink_to_fit();
        self.encoded.0.last_mut().into_iter().for_each(Vec::shrink_to_fit);
    }

    pub fn group(self, locate: Locate) -> Result<ByVertex<M>> {
        if self.keys.is_empty() {
            return Ok(ByVertex::default());
        }
        let (Unsorted { keys, messages, places, encoded, .. }, mut numbering) = (self, Numbering::default());
        numbering.number_mostly_distinct(&keys);
        drop(keys);
        let Numbering { distinct, numbers, .. } = numbering;
        let mut cursors = vec![0u32; distinct.len()];
        numbers.iter().for_each(|&number| cursors[number as usize] += 1);

        // The messages that are dropped go to the end.
        let (mut groups, mut kept, mut first_dropped) =
            (Vec::with_capacity(distinct.len()), 0, numbers.len() as u32);
        for (key, cursor) in distinct.into_iter().zip(&mut cursors) {
            let count = *cursor;
            if let Some(vertex) = locate(key)? {
                groups.push((vertex, count));
                (*cursor, kept) = (kept, kept + count);
            } else {
                first_dropped -= count;
                *cursor = first_dropped;
            }
        }
        Ok(ByVertex {
            groups: groups.into_iter(),
            messages: distribute(messages, &numbers, &mut cursors, kept),
            places: distribute(places, &numbers, &mut cursors, kept),
            encoded,
            is_malformed: false,
        })
    }
}

/// Puts each of the `items` at the cursor that has its number, and returns the first so many.
fn distribute<T: Default>(
    items: Vec<T>,
    numbers: &[u32],
    cursors: &mut [u32],
    kept: u32,
) -> std::vec::IntoIter<T> {
    let mut grouped = Vec::new();
    grouped.resize_with(items.len(), T::default);
    for (nth, item) in items.into_iter().enumerate() {
        if let Some(&later) = numbers.get(nth + MESSAGES_AHEAD) {
            prefetch_past(&grouped[..], cursors[later as usize] as usize * size_of::<T>());
        }
        let cursor = &mut cursors[numbers[nth] as usize];
        grouped[*cursor as usize] = item;
        *cursor += 1;
    }
    grouped.truncate(kept as usize);
    grouped.into_iter()
}

impl<M: Datum> ByVertex<M> {
    #[inline]
    pub fn next_vertex(&self) -> Option<u32> {
        self.groups.as_slice().first().map(|&(vertex, _)| vertex)
    }

    /// Appends the messages of a `vertex`, in no order, if it is next.
    #[inline]
    pub fn take(&mut self, vertex: u32, out: &mut Vec<M>) {
        let Some(&(_, count)) = self.groups.as_slice().first().filter(|group| group.0 == vertex) else {
            return;
        };
        self.groups.next();
        if !needs_drop::<M>() {
            return out.extend(self.messages.by_ref().take(count as usize));
        }
        for _ in 0..count {
            if let Some(&later) = self.places.as_slice().get(MESSAGES_AHEAD) {
                [0, LINE_BYTES].into_iter().for_each(|bytes| prefetch_past(self.encoded.from(later), bytes));
            }
            let message = self.places.next().and_then(|place| M::decode(&mut self.encoded.from(place)));
            self.is_malformed |= message.is_none();
            out.extend(message);
        }
    }

    /// Fails if a message that has been taken was left out, because it did not decode.
    #[inline]
    pub fn check(&self) -> Result<()> {
        if self.is_malformed { Err(Error::malformed_frame()) } else { Ok(()) }
    }
}

#[inline]
pub(crate) fn order<M: Datum>(a: &(u32, M), b: &(u32, M)) -> Ordering {
    a.0.cmp(&b.0).then_with(|| a.1.order(&b.1))
}
