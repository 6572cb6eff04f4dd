//! A bit for each of some places, which any thread may set.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub(crate) struct Marks {
    words: Vec<AtomicU64>,
    places: u64,
}

impl Marks {
    pub fn new(places: u64) -> Marks {
        Marks { words: bytemuck::zeroed_vec(places.div_ceil(64) as usize), places }
    }

    /// Whether the place is new.
    pub fn insert(&self, place: u64) -> bool {
        let bit = 1 << (place % 64);
        self.words[(place / 64) as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    pub fn contains(&self, place: u64) -> bool {
        self.words[(place / 64) as usize].load(Relaxed) & 1 << (place % 64) != 0
    }

    pub fn count(&self) -> u64 {
        self.words.iter().map(|word| u64::from(word.load(Relaxed).count_ones())).sum()
    }

    /// In ascending order.
    pub fn missing(&self) -> impl Iterator<Item = u64> {
        let with_gaps = (0..).zip(&self.words).filter(|(_, bits)| bits.load(Relaxed) != u64::MAX);
        let places = with_gaps.flat_map(|(word, _)| word * 64..self.places.min(word * 64 + 64));
        places.filter(|&place| !self.contains(place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pages that are never touched take no memory.
    #[test]
    fn places_that_are_2_to_the_32_apart_are_told_apart() {
        let marks = Marks::new((1 << 32) + 64);
        assert_eq!(
            [1 << 32, 0, 1 << 32, (1 << 32) + 1].map(|place| marks.insert(place)),
            [true, true, false, true]
        );
        assert_eq!(marks.missing().next(), Some(1));
    }
}
