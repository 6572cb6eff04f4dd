//! Gives ids places in an ascending list, where most of the ids lie in one short range.
//!
//! All sources of a partition lie in its own range, and in a graph with locality so do most targets. The list has every
//! id of that *window*, whether it occurs or not, so those need only a subtraction. The others are [numbered](Numbering).

use std::ops::Range;

use crate::Numbering;

/// Its buffers are reused from one partition to the next.
#[derive(Default)]
pub(super) struct Places {
    window: Range<u64>,
    /// For each id that was added. Until [`Self::finish`] it is the id's offset in the window, or else the window's length
    /// plus its index in `outside`.
    pub places: Vec<u32>,
    /// Only the first `outside_count` are of this partition.
    outside: Vec<u64>,
    outside_count: usize,
}

impl Places {
    /// The length of the `window` and the number of ids must add up to less than 2^32.
    pub fn begin(&mut self, window: Range<u64>) {
        (self.window, self.outside_count) = (window, 0);
        self.places.clear();
    }

    /// No branch depends on an id, since near and far ones alternate without pattern.
    pub fn add(&mut self, ids: &[u64]) {
        let (start, length, mut count) =
            (self.window.start, self.window.end - self.window.start, self.outside_count);
        self.outside.resize(self.outside.len().max(count + ids.len()), 0);
        let first = self.places.len();
        self.places.resize(first + ids.len(), 0);
        let outside = &mut self.outside[..];
        for (&id, place) in ids.iter().zip(&mut self.places[first..]) {
            let offset = id.wrapping_sub(start);
            outside[count] = id;
            *place = std::hint::select_unpredictable(offset < length, offset, length + count as u64) as u32;
            count += usize::from(offset >= length);
        }
        self.outside_count = count;
    }

    /// Leaves the list in `numbering.distinct`.
    pub fn finish(&mut self, numbering: &mut Numbering) {
        numbering.number(&self.outside[..self.outside_count]);
        let Numbering { distinct, numbers, .. } = numbering;
        if self.window.is_empty() {
            return std::mem::swap(&mut self.places, numbers);
        }
        let (below, length) =
            (distinct.partition_point(|&id| id < self.window.start), self.window.clone().count());
        distinct.splice(below..below, self.window.clone());
        if self.outside_count == 0 {
            return;
        }
        let (below, length) = (below as u32, length as u32);
        for place in &mut self.places {
            let number = numbers[place.saturating_sub(length) as usize];
            let if_outside = number + u32::from(number >= below) * length;
            *place = std::hint::select_unpredictable(*place < length, place.wrapping_add(below), if_outside);
        }
    }
}
