//! A graph of any size whose PageRank is known: copies of a base graph, joined by its far edges.
//!
//! Vertex `v` of copy `i` has the id `i * span + v`. Each edge of the base leaves every copy `i`, and
//! arrives in copy `(i + shift) mod copies`, where the shift depends on the edge alone. So every copy of
//! a vertex has the out-degree of the original, and one in-edge for each of the original's. By induction,
//! its rank after any number of updates is the original's divided by the number of copies.
//!
//! An edge between near ids has shift 0, so the lift has the locality of its base.

use serde::{Deserialize, Serialize};

use crate::BadSpec;
use crate::random::avalanche;

/// Ids are near if they differ by less than the span over this. Among 2^24 pages, those of a site are.
const NEIGHBOURHOODS: u64 = 256;
/// Each copy is at least one split of the input, and every worker lists all splits.
const MOST_COPIES: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lift {
    copies: u64,
    span_bits: u32,
}

impl Lift {
    pub(crate) fn new(copies: u64, span_bits: u32) -> Result<Lift, BadSpec> {
        if !(1..=MOST_COPIES).contains(&copies) {
            return Err(BadSpec(format!("the copies must be from 1 to {MOST_COPIES}, not {copies}")));
        }
        if 1u64.checked_shl(span_bits).and_then(|span| span.checked_mul(copies)).is_none() {
            return Err(BadSpec(format!("ids of {span_bits} bits leave no room for {copies} copies")));
        }
        Ok(Lift { copies, span_bits })
    }

    pub fn copies(self) -> u64 {
        self.copies
    }

    /// The ids of the base must be below this.
    pub fn span(self) -> u64 {
        1 << self.span_bits
    }

    /// The id in `copy` of a vertex of the base.
    #[inline]
    pub fn id(self, copy: u64, vertex: u64) -> u64 {
        copy << self.span_bits | vertex
    }

    /// The copy and the vertex of the base that make up an id.
    #[inline]
    pub fn place_of(self, id: u64) -> (u64, u64) {
        (id >> self.span_bits, id & (self.span() - 1))
    }

    /// Returns the copy of a `vertex` of the base that is fetched in the `nth` pass over the base. Each copy is in one pass.
    #[inline]
    pub fn fetched_copy(self, nth: u64, vertex: u64) -> u64 {
        let shifted = nth + (((avalanche(vertex) >> 32) * self.copies) >> 32);
        shifted.min(shifted.wrapping_sub(self.copies))
    }

    /// The id at which an edge of the base arrives when it leaves `copy`.
    #[inline]
    pub fn target(self, copy: u64, source: u64, target: u64) -> u64 {
        let is_far = source.abs_diff(target) >= self.span() / NEIGHBOURHOODS;
        let draw = avalanche(source.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ target) >> 32;
        // Without a division or a branch: near and far edges alternate unpredictably.
        let shifted = copy + u64::from(is_far) * ((draw * self.copies) >> 32);
        self.id(shifted.min(shifted.wrapping_sub(self.copies)), target)
    }
}
