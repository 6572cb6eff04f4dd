//! A list that few vertices use. It takes one word of a value, where a vector takes three.

use std::cmp::Ordering;

use lockstep_program::Datum;

/// It is encoded as a vector is.
#[derive(Clone, Default)]
#[expect(clippy::box_collection, reason = "the box is what makes it small")]
pub struct RareList<T>(Option<Box<Vec<T>>>);

impl<T: Datum> RareList<T> {
    pub const EMPTY: Self = RareList(None);

    pub fn push(&mut self, item: T) {
        self.0.get_or_insert_default().push(item);
    }

    pub fn items(&self) -> &Vec<T> {
        self.0.as_deref().unwrap_or(const { &Vec::new() })
    }
}

impl<T: Datum> Datum for RareList<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.items().encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let items = Vec::decode(input)?;
        Some(RareList((!items.is_empty()).then(|| Box::new(items))))
    }

    fn order(&self, other: &Self) -> Ordering {
        self.items().order(other.items())
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |items| size_of::<Vec<T>>() + items.heap_bytes())
    }
}
