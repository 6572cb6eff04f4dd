//! A list that few vertices use. It takes one word of a value, where a vector takes three.

use std::cmp::Ordering;

use lockstep_program::{Datum, reserve_memory};

/// A full list grows by one part in this many. If lists doubled, those of all vertices could do so in one superstep.
const GROWTH_SHARE: u64 = 8;
/// The box takes this much, with what the allocator adds to it and to the items.
const BOX_BYTES: usize = 48;

/// It is encoded as a vector is.
#[derive(Default)]
#[expect(clippy::box_collection, reason = "the box is what makes it small")]
pub struct RareList<T>(Option<Box<Vec<T>>>);

impl<T: Datum> RareList<T> {
    pub const EMPTY: Self = RareList(None);

    pub fn push(&mut self, item: T) {
        let items = self.0.get_or_insert_default();
        if items.len() == items.capacity() {
            // The list may move, and leave a hole that nothing fills.
            reserve_memory(Self::most_bytes(items.len() as u64 + 1) as usize);
            items.reserve_exact(1 + items.len() / GROWTH_SHARE as usize);
        }
        items.push(item);
    }

    /// Returns the most that a list of so many `items` owns on the heap.
    pub fn most_bytes(items: u64) -> u64 {
        BOX_BYTES as u64 + (items + items / GROWTH_SHARE) * size_of::<T>() as u64
    }

    pub fn items(&self) -> &Vec<T> {
        self.0.as_deref().unwrap_or(const { &Vec::new() })
    }
}

impl<T: Datum> Clone for RareList<T> {
    #[inline]
    fn clone(&self) -> Self {
        RareList(self.0.as_ref().inspect(|_| reserve_memory(self.heap_bytes())).cloned())
    }
}

impl<T: Datum> Datum for RareList<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.items().encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let items = Vec::decode(input)?;
        if items.is_empty() {
            return Some(Self::EMPTY);
        }
        reserve_memory(Self::most_bytes(items.len() as u64) as usize);
        Some(RareList(Some(Box::new(items))))
    }

    fn order(&self, other: &Self) -> Ordering {
        self.items().order(other.items())
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |items| BOX_BYTES + items.heap_bytes())
    }
}
