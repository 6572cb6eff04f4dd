//! Some edges of one bin, as they cross the network and wait for the builder.
//!
//! ```text
//! holders  other ends  weights  vertices
//! ```
//! An edge's *holder* is the end by which it was routed: its source, or its target if the source is a hub. Edges are
//! sorted by holder, so the holders take few bits. The other end is the target's distance from the source, which is
//! short in a graph with locality, or else the hub's number.

use crate::compact::ascending::Scale;
use crate::compact::weights;
use crate::compact::widths::Widths;
use crate::{Ascending, Chunk};

#[derive(Default)]
pub(super) struct Encoder {
    /// By side.
    widths: [Widths; 2],
    bytes: Vec<u8>,
}

/// The other end of an edge that lies with its source. It is the zigzag code of the difference, modulo 2^64.
#[inline(always)]
pub(super) fn distance(source: u64, target: u64) -> u64 {
    let difference = target.wrapping_sub(source);
    (difference << 1) ^ (difference.cast_signed() >> 63).cast_unsigned()
}

#[inline(always)]
pub(super) fn target_at(source: u64, distance: u64) -> u64 {
    source.wrapping_add((distance >> 1) ^ (distance & 1).wrapping_neg())
}

impl Encoder {
    /// There is at least one edge, and the `holders` ascend in their high parts on this `scale`.
    pub fn edges(
        &mut self,
        side: usize,
        scale: Scale,
        holders: &[u64],
        other_ends: &[u64],
        weights: &[f64],
    ) -> &[u8] {
        self.bytes.clear();
        scale.put(holders, &mut self.bytes);
        self.widths[side].put(other_ends, &mut self.bytes);
        self.bytes.push(u8::from(!weights.is_empty()));
        if !weights.is_empty() {
            weights::put(weights, &mut self.bytes);
        }
        Ascending::put(&[], &mut self.bytes);
        &self.bytes
    }

    /// The `ids` ascend.
    pub fn vertices(&mut self, ids: &[u64]) -> &[u8] {
        self.bytes.clear();
        Ascending::put(&[], &mut self.bytes);
        Ascending::put(ids, &mut self.bytes);
        &self.bytes
    }
}

/// Gives the least holder of the edges at the front of `input`, if there are any.
pub(crate) fn least_holder(mut input: &[u8]) -> Option<u64> {
    Ascending::borrow(&mut input)?.least()
}

/// Appends what is at the front of `input` to `chunk`. The sources of edges `from_hubs` are the hubs' numbers.
pub(crate) fn decode(input: &mut &[u8], from_hubs: bool, chunk: &mut Chunk) -> Option<()> {
    let (holders, first) = (Ascending::borrow(input)?, chunk.sources.len());
    if !holders.is_empty() {
        let Chunk { sources, targets, weights, .. } = chunk;
        if from_hubs {
            holders.append_to(targets);
            Widths::take(input, holders.len(), sources)?;
        } else {
            holders.append_to(sources);
            Widths::take(input, holders.len(), targets)?;
            for (target, &source) in targets[first..].iter_mut().zip(&sources[first..]) {
                *target = target_at(source, *target);
            }
        }
        if *input.split_off_first()? != 0 {
            weights.extend(weights::take(input).filter(|taken| taken.len() == holders.len())?);
        }
    }
    Ascending::borrow(input)?.append_to(&mut chunk.vertices);
    Some(())
}
