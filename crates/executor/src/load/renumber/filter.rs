//! A set of few ids that every edge of the input is looked up in: a Bloom filter with one hash.

use std::iter::zip;

/// So about one other id in this many passes.
const BITS_AN_ID: usize = 512;
const MOST_BITS: usize = 1 << 26;

pub struct Filter {
    words: Vec<u64>,
    shift: u32,
}

impl Filter {
    pub fn new(ids: impl ExactSizeIterator<Item = u64>) -> Filter {
        let bits = (ids.len() * BITS_AN_ID).clamp(BITS_AN_ID, MOST_BITS).next_power_of_two();
        let mut filter = Filter { words: vec![0; bits / 64], shift: u64::BITS - bits.ilog2() };
        for id in ids {
            let bit = filter.bit(id);
            filter.words[bit / 64] |= 1 << (bit % 64);
        }
        filter
    }

    #[inline]
    pub fn may_hold(&self, id: u64) -> bool {
        let bit = self.bit(id);
        self.words[bit / 64] >> (bit % 64) & 1 == 1
    }

    /// The pairs of `keys` and `values` whose key it may hold.
    pub fn select<'a>(&'a self, keys: &'a [u64], values: &'a [u64]) -> impl Iterator<Item = (u64, u64)> {
        zip(keys, values).map(|(&key, &value)| (key, value)).filter(|&(key, _)| self.may_hold(key))
    }

    #[inline]
    fn bit(&self, id: u64) -> usize {
        (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }
}
