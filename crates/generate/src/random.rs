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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Permutation {
    width_bits: u32,
    rounds: [Round; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Round {
    offset: u64,
    odd: u64,
    /// The product of this and `odd` is 1, modulo 2^64.
    inverse: u64,
}

impl Permutation {
    pub fn new(width_bits: u32, random: &mut Random) -> Permutation {
        let round = |_| {
            let (offset, odd) = (random.bits(), random.bits() | 1);
            // An odd number is its own inverse in three bits, and each step of Newton's method doubles those.
            let step = |inverse: u64, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
            Round { offset, odd, inverse: (0..5).fold(odd, step) }
        };
        Permutation { width_bits, rounds: std::array::from_fn(round) }
    }

    /// Returns the permutation that renames the vertices of the graph that is drawn from `random`.
    pub fn of_ids(width_bits: u32, random: &Random) -> Permutation {
        Permutation::new(width_bits, &mut random.fork(1))
    }

    /// Adding, multiplying by an odd number and folding the high half down are each invertible.
    #[inline]
    pub fn apply(&self, number: u64) -> u64 {
        self.rounds.iter().fold(number, |number, round| {
            self.fold(number.wrapping_add(round.offset).wrapping_mul(round.odd) & self.mask())
        })
    }

    #[inline]
    pub fn invert(&self, number: u64) -> u64 {
        self.rounds.iter().rfold(number, |number, round| {
            self.fold(number).wrapping_mul(round.inverse).wrapping_sub(round.offset) & self.mask()
        })
    }

    /// This is its own inverse.
    #[inline]
    fn fold(&self, number: u64) -> u64 {
        number ^ (number >> self.width_bits.div_ceil(2))
    }

    #[inline]
    fn mask(&self) -> u64 {
        u64::MAX >> (64 - self.width_bits)
    }
}
