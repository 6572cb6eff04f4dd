//! A set of few ids that every edge of the input is looked up in: a Bloom filter with one hash.
//!
//! A wide job's filter outgrows the cache. So a summary, which does not, says which of its words have any bit set.

use std::iter::zip;

use lockstep_graph::prefetch_past;

/// So about one other id in this many passes.
const BITS_AN_ID: usize = 512;
const MOST_BITS: usize = 1 << 26;
/// So many ids are looked up together.
const BLOCK_IDS: usize = 256;

pub struct Filter {
    words: Vec<u32>,
    /// This has a bit for each word.
    summary: Vec<u32>,
    shift: u32,
}

impl Filter {
    pub fn new(ids: impl ExactSizeIterator<Item = u64>) -> Filter {
        let bits = (ids.len() * BITS_AN_ID).clamp(BITS_AN_ID, MOST_BITS).next_power_of_two();
        let (words, summary) = (vec![0; bits / 32], vec![0; (bits / 32).div_ceil(32)]);
        let mut filter = Filter { words, summary, shift: u64::BITS - bits.ilog2() };
        for id in ids {
            let bit = filter.bit(id);
            filter.words[bit / 32] |= 1 << (bit % 32);
            filter.summary[bit / 32 / 32] |= 1 << (bit / 32 % 32);
        }
        filter
    }

    #[inline]
    pub fn may_hold(&self, id: u64) -> bool {
        let bit = self.bit(id);
        is_set(&self.summary, bit / 32) && is_set(&self.words, bit)
    }

    /// Sets each of the `values` to `u64::MAX` if the filter may hold the id in the same place. Nothing branches on that.
    pub fn strike_out(&self, ids: &[u64], values: &mut [u64]) {
        let mut suspects = [0u8; BLOCK_IDS];
        for (ids, values) in zip(ids.chunks(BLOCK_IDS), values.chunks_mut(BLOCK_IDS)) {
            let mut count = 0;
            for (nth, &id) in ids.iter().enumerate() {
                suspects[count % BLOCK_IDS] = nth as u8;
                count += usize::from(is_set(&self.summary, self.bit(id) / 32));
            }
            let suspects = suspects[..count].iter().map(|&nth| (nth as usize, self.bit(ids[nth as usize])));
            suspects.clone().for_each(|(_, bit)| prefetch_past(&self.words[..], bit / 8));
            suspects.for_each(|(nth, bit)| values[nth] |= u64::from(is_set(&self.words, bit)).wrapping_neg());
        }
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

#[inline(always)]
fn is_set(words: &[u32], bit: usize) -> bool {
    words[bit / 32] >> (bit % 32) & 1 == 1
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn exactly_those_ids_pass_that_share_a_bit_with_a_member() {
        let mut random = fastrand::Rng::with_seed(1);
        for members in [0, 1, 300, 200_000] {
            let ids = Vec::from_iter((0..members + 100_001).map(|_| random.u64(..)));
            let filter = Filter::new(ids[..members].iter().copied());
            let bits: HashSet<usize> = ids[..members].iter().map(|&id| filter.bit(id)).collect();
            let mut values = vec![7; ids.len()];
            filter.strike_out(&ids, &mut values);
            for (&id, value) in zip(&ids, values) {
                let passes = bits.contains(&filter.bit(id));
                assert_eq!((filter.may_hold(id), value), (passes, if passes { u64::MAX } else { 7 }));
            }
        }
    }
}
