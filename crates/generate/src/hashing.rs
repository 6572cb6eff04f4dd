//! Gives ids that look like 64-bit hashes of URLs, as a crawler's do.
//!
//! The hash is a bijection that can be inverted, so no two vertices collide, and a check of an output finds the
//! vertex behind an id without a table.

use crate::random::{Permutation, Random};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hashing(Permutation);

impl Hashing {
    /// These are the ids that a graph of this `seed` has with [`Ids::Random`](crate::Ids::Random).
    pub(crate) fn new(seed: u64) -> Hashing {
        Hashing(Permutation::of_ids(u64::BITS, &Random::new(seed)))
    }

    #[inline]
    pub fn hash(&self, id: u64) -> u64 {
        self.0.apply(id)
    }

    /// Returns the id that has this `hash`.
    #[inline]
    pub fn invert(&self, hash: u64) -> u64 {
        self.0.invert(hash)
    }
}
