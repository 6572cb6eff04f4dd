//! Randomness that is a pure function of a seed and a place in the graph.
//!
//! Only integer arithmetic and the exactly rounded operations of IEEE 754 are used, here and by the
//! callers, so a seed gives the same graph on every platform.

use std::ops::Range;

/// The finaliser of MurmurHash3: a bijection in which each input bit affects each output bit.
pub(crate) fn avalanche(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 33)).wrapping_mul(0xff51_afd7_ed55_8ccd);
    bits = (bits ^ (bits >> 33)).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
    bits ^ (bits >> 33)
}

/// A stream of random numbers that can be forked without being advanced.
#[derive(Clone, Debug)]
pub(crate) struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(avalanche(seed))
    }

    /// An unrelated stream, which is the same whenever it is asked for with the same key.
    pub fn fork(&self, key: u64) -> Random {
        Random(avalanche(self.clone().bits() ^ key))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        avalanche(self.0)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    pub fn within(&mut self, range: Range<u64>) -> u64 {
        range.start + self.below(range.end - range.start)
    }

    pub fn percent(&mut self, percent: u64) -> bool {
        self.below(100) < percent
    }

    /// Uniform in [0, 1).
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// A number below `bound`, where the lowest fraction `f` of them is drawn [`skewed_share`]`(f)` of
    /// the time. How often each is drawn follows a power law of exponent 7/3.
    pub fn skewed_below(&mut self, bound: u64) -> u64 {
        let uniform = self.fraction();
        let squared = uniform * uniform;
        (squared * squared * bound as f64) as u64
    }
}

/// The cumulative distribution of [`Random::skewed_below`].
pub(crate) fn skewed_share(fraction: f64) -> f64 {
    fraction.sqrt().sqrt()
}

/// A random bijection on the numbers of a given width, in constant space.
#[derive(Clone, Debug)]
pub(crate) struct Permutation {
    width_bits: u32,
    rounds: [(u64, u64); 3],
}

impl Permutation {
    pub fn new(width_bits: u32, random: &mut Random) -> Permutation {
        Permutation { width_bits, rounds: std::array::from_fn(|_| (random.bits(), random.bits() | 1)) }
    }

    /// Adding, multiplying by an odd number and folding the high half down are each invertible.
    pub fn apply(&self, number: u64) -> u64 {
        let mask = u64::MAX >> (64 - self.width_bits);
        self.rounds.iter().fold(number, |number, &(offset, odd)| {
            let mixed = number.wrapping_add(offset).wrapping_mul(odd) & mask;
            mixed ^ (mixed >> self.width_bits.div_ceil(2))
        })
    }
}
