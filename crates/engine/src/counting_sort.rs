//! Groups items by small keys, in linear time.

use std::ops::Range;

/// Items in the order of their keys. Those of one key keep the order in which they came.
pub(crate) struct Grouped<T> {
    pub items: Vec<T>,
    ends: Vec<u32>,
}

impl<T: Copy + Default> Grouped<T> {
    /// Sorts fewer than 2^32 items, whose keys are below `key_count`.
    pub fn new(keyed: impl Iterator<Item = (u32, T)> + Clone, key_count: usize) -> Self {
        let mut cursors = vec![0u32; key_count];
        keyed.clone().for_each(|(key, _)| cursors[key as usize] += 1);
        let count = cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
        let mut items = vec![T::default(); count as usize];
        for (key, item) in keyed {
            items[cursors[key as usize] as usize] = item;
            cursors[key as usize] += 1;
        }
        Grouped { items, ends: cursors }
    }

    pub fn key_count(&self) -> usize {
        self.ends.len()
    }

    /// Returns where the items of one `key` are.
    #[inline]
    pub fn range(&self, key: usize) -> Range<usize> {
        key.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)..self.ends[key] as usize
    }

    /// Returns the items of each key in turn.
    pub fn groups(&self) -> impl Iterator<Item = &[T]> {
        let mut start = 0;
        self.ends
            .iter()
            .map(move |&end| &self.items[std::mem::replace(&mut start, end) as usize..end as usize])
    }
}
