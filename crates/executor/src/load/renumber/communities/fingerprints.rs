//! Short hashes that stand for the vertices while labels travel.
//!
//! Two vertices with one fingerprint count as one until they are numbered, which costs a little locality and nothing else.
//! The width depends on the graph alone.

use crate::all_to_all::{AllToAll, home_hash};

/// The other bits of a word number the voters of one home.
pub const MOST_BITS: u32 = 38;
const LEAST_BITS: u32 = 23;
/// With so many bits more than the number of edges has, about one page of a crawl in 128 shares its fingerprint.
const SPARE_BITS: u32 = 2;

/// Each home has a range of the fingerprints. It is the home of the vertex too, but for a few at the ends of the ranges.
#[derive(Clone, Copy)]
pub struct Fingerprints {
    pub bits: u32,
    homes: u64,
}

impl Fingerprints {
    pub fn new(all_to_all: &AllToAll, edges: u64) -> Fingerprints {
        let bits = (u64::BITS - edges.leading_zeros() + SPARE_BITS).clamp(LEAST_BITS, MOST_BITS);
        Fingerprints { bits, homes: all_to_all.homes() as u64 }
    }

    #[inline]
    pub fn of(self, name: u64) -> u64 {
        home_hash(name) >> (u64::BITS - self.bits)
    }

    #[inline]
    pub fn home_of(self, fingerprint: u64) -> usize {
        ((fingerprint * self.homes) >> self.bits) as usize
    }

    pub fn first_at(self, home: usize) -> u64 {
        ((home as u64) << self.bits).div_ceil(self.homes)
    }
}
