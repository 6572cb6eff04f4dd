//! Codes a chunk of edges as a *record*. Spools, the shuffle and the builder all use this one coding, so a spooled chunk
//! that lies in one partition is never coded again.
//!
//! ```text
//! form  holders  run lengths  other ends  weights  vertices
//! ```
//! An edge's *holder* is the end that decides its partition: its source, or its target if the source is a hub. The other end
//! is its target, or else the hub's number. The form is a byte of flags, which say how each part is coded and whether it is
//! there. A record keeps the order of its edges.

use std::iter::repeat_n;

use super::near::{self, NearTargets};
use crate::compact::ascending::Scale;
use crate::compact::bit_fields::width_of;
use crate::compact::weights;
use crate::compact::widths::Widths;
use crate::{Ascending, Chunk, Packed};

/// The holders are [`Ascending`], and not [`Packed`].
const ASCENDING_HOLDERS: u8 = 1;
/// The holders are run-length coded.
const RUNS: u8 = 2;
/// The other ends are [distances](distance) or hubs' numbers, in [`Widths`]. Otherwise they are [`Packed`] targets.
const DISTANCES: u8 = 4;
/// [`NearTargets`] come before the packed ones.
const NEAR: u8 = 8;
const WEIGHTS: u8 = 16;
const ASCENDING_VERTICES: u8 = 32;

/// Shorter runs save few bits, and loops over them are mispredicted.
const LEAST_MEAN_RUN: usize = 4;
/// The coding of the targets is chosen by looking at one edge in so many.
const SAMPLE_EVERY: usize = 32;
/// Distances take about three times as long to code as whole bytes do, so they must save this many bits an edge. Their
/// selectors, and what their four widths waste, take about five of those back.
const LEAST_SAVED_BITS: u64 = 24;
/// A sorted chunk may cross the network as it is, so its bits cost more.
const LEAST_SAVED_BITS_IF_SORTED: u64 = 16;

#[derive(Default)]
pub struct Encoder {
    /// These are for distances, and for hubs' numbers.
    end_widths: [Widths; 2],
    length_widths: Widths,
    run_holders: Vec<u64>,
    numbers: Vec<u64>,
    near: NearTargets,
    bytes: Vec<u8>,
}

/// Returns the zigzag code of the difference between a target and its source, modulo 2^64.
#[inline(always)]
pub(super) fn distance(source: u64, target: u64) -> u64 {
    let difference = target.wrapping_sub(source);
    (difference << 1) ^ (difference.cast_signed() >> 63).cast_unsigned()
}

#[inline(always)]
fn target_at(source: u64, distance: u64) -> u64 {
    source.wrapping_add((distance >> 1) ^ (distance & 1).wrapping_neg())
}

impl Encoder {
    /// Makes the sizes of the next records independent of those before.
    pub fn forget(&mut self) {
        (self.end_widths, self.length_widths) = Default::default();
    }

    /// Codes any chunk, with its sources as the holders.
    pub fn chunk(&mut self, Chunk { sources, targets, weights, vertices }: &Chunk) -> &[u8] {
        let bounds = sources.first().copied().zip(sources.last().copied()).filter(|_| sources.is_sorted());
        self.put_holders(sources, bounds);
        let base = bounds.map_or(0, |(least, most)| near::base_around(least.midpoint(most)));
        // The builder takes all weighted edges for far ones.
        let near_base = bounds.filter(|_| weights.is_empty()).map(|_| base);
        let form = form_of_targets(sources, targets, bounds.is_some(), near_base);
        self.bytes[0] |= form;
        match form {
            DISTANCES => {
                self.numbers.clear();
                self.numbers.extend(sources.iter().zip(targets).map(|(&from, &to)| distance(from, to)));
                self.end_widths[0].put(&self.numbers, &mut self.bytes);
            }
            NEAR => {
                self.near.split(base, targets, &mut self.numbers);
                self.near.put(&mut self.bytes);
                Packed::put_ids(&self.numbers, &mut self.bytes);
            }
            _ => Packed::put_ids(targets, &mut self.bytes),
        }
        self.finish(weights, vertices)
    }

    /// Codes the edges that a router has gathered for one `side` of a partition. The `holders` lie within the `bounds`, and
    /// ascend in their high parts on the [`Scale`] of those.
    pub(super) fn routed(
        &mut self,
        side: usize,
        bounds: (u64, u64),
        holders: &[u64],
        other_ends: &[u64],
        weights: &[f64],
    ) -> &[u8] {
        self.put_holders(holders, Some(bounds));
        self.bytes[0] |= DISTANCES;
        self.end_widths[side].put(other_ends, &mut self.bytes);
        self.finish(weights, &[])
    }

    /// Begins a record. The holders have `bounds` if they ascend.
    fn put_holders(&mut self, holders: &[u64], bounds: Option<(u64, u64)>) {
        let has_runs = find_runs(holders, &mut self.run_holders, &mut self.numbers);
        let holders = if has_runs { &self.run_holders } else { holders };
        self.bytes.clear();
        self.bytes.push(u8::from(has_runs) * RUNS + u8::from(bounds.is_some()) * ASCENDING_HOLDERS);
        match bounds {
            // The scale of fewer ids is no finer, so the runs' holders ascend on it too.
            Some((least, most)) => Scale::new(holders.len(), least, most).put(holders, &mut self.bytes),
            None => Packed::put_ids(holders, &mut self.bytes),
        }
        if has_runs {
            self.length_widths.put(&self.numbers, &mut self.bytes);
        }
    }

    fn finish(&mut self, weights: &[f64], vertices: &[u64]) -> &[u8] {
        if !weights.is_empty() {
            self.bytes[0] |= WEIGHTS;
            weights::put(weights, &mut self.bytes);
        }
        if vertices.is_sorted() {
            self.bytes[0] |= ASCENDING_VERTICES;
            Ascending::put(vertices, &mut self.bytes);
        } else {
            Packed::put_ids(vertices, &mut self.bytes);
        }
        &self.bytes
    }
}

/// Returns whether the runs of equal `ids` are long enough to code. If so, it gives the id and the length of each.
fn find_runs(ids: &[u64], run_ids: &mut Vec<u64>, lengths: &mut Vec<u64>) -> bool {
    let sampled = ids.windows(2).step_by(ids.len() / 256 * 2 + 1);
    if sampled.clone().filter(|pair| pair[0] != pair[1]).count() * LEAST_MEAN_RUN >= sampled.len() {
        return false;
    }
    // Each run's end is overwritten until the run is over, so no branch depends on an id.
    lengths.resize(ids.len(), 0);
    let (ends, mut run) = (&mut lengths[..], 0);
    for (end, pair) in (1..).zip(ids.windows(2)) {
        ends[run] = end;
        run += usize::from(pair[0] != pair[1]);
    }
    ends[run] = ids.len() as u64;
    lengths.truncate(run + 1);
    run_ids.clear();
    run_ids.extend(lengths.iter().map(|&end| ids[end as usize - 1]));
    let mut start = 0;
    for end in lengths {
        *end -= std::mem::replace(&mut start, *end);
    }
    true
}

/// Returns [`DISTANCES`], [`NEAR`] or neither. Targets can be near only if there is a base.
fn form_of_targets(sources: &[u64], targets: &[u64], is_sorted: bool, near_base: Option<u64>) -> u8 {
    let sampled = || sources.iter().copied().zip(targets.iter().copied()).step_by(SAMPLE_EVERY);
    let count = sampled().len() as u64;
    let differing = sampled().fold(0, |bits, (_, target)| bits | (target ^ targets[0]));
    let packed_bits = u64::from(width_of(differing).next_multiple_of(8));
    let near =
        near_base.map_or(0, |base| sampled().filter(|edge| near::is_near(base, edge.1)).count() as u64);
    let near = if near * 4 > count { near } else { 0 };
    let least_saved_bits = if is_sorted { LEAST_SAVED_BITS_IF_SORTED } else { LEAST_SAVED_BITS };
    let distance_bits: u64 = sampled().map(|(from, to)| u64::from(width_of(distance(from, to)))).sum();
    if distance_bits + count * least_saved_bits < near * u64::from(u16::BITS) + (count - near) * packed_bits {
        DISTANCES
    } else {
        u8::from(near > 0) * NEAR
    }
}

/// A record that is decoded only as far as the builder needs. Its buffers are reused from one record to the next.
#[derive(Default)]
pub struct Record {
    /// This has one source for each run, and lacks the near targets.
    pub(crate) rest: Chunk,
    /// This is empty if each edge has a source of its own.
    pub(crate) run_lengths: Vec<u64>,
    pub(crate) near: NearTargets,
    spare: Vec<u64>,
}

impl Record {
    /// Returns the chunk that [`Encoder::chunk`] was given.
    pub fn decode(&mut self, mut input: &[u8]) -> Option<&mut Chunk> {
        self.take(&mut input, false)?;
        self.expand_runs();
        self.merge_near();
        Some(&mut self.rest)
    }

    pub(crate) fn edges(&self) -> usize {
        self.rest.targets.len() + self.near.offsets().len()
    }

    /// Removes the next record from the front of `input`. The sources of edges `from_hubs` are the hubs' numbers.
    pub(crate) fn take(&mut self, input: &mut &[u8], from_hubs: bool) -> Option<()> {
        let form = *input.split_off_first()?;
        let has = |flag: u8| form & flag != 0;
        self.rest.clear();
        self.run_lengths.clear();
        self.near.clear();
        take_ids(input, has(ASCENDING_HOLDERS), &mut self.rest.sources)?;
        let mut edges = self.rest.sources.len();
        if has(RUNS) {
            Widths::take(input, edges, &mut self.run_lengths)?;
            edges = self.run_lengths.iter().try_fold(0usize, |sum, &more| sum.checked_add(more as usize))?;
        }
        if has(DISTANCES) {
            Widths::take(input, edges, &mut self.rest.targets)?;
        } else {
            if has(NEAR) {
                self.near.take(input, edges)?;
            }
            Packed::take_ids(input, &mut self.rest.targets)?;
        }
        if self.edges() != edges || self.run_lengths.contains(&0) || (from_hubs && has(NEAR)) {
            return None;
        }
        if from_hubs {
            self.expand_runs();
            std::mem::swap(&mut self.rest.sources, &mut self.rest.targets);
        } else if has(DISTANCES) {
            self.add_sources_to_distances();
        }
        if has(WEIGHTS) {
            self.rest.weights = weights::take(input).filter(|weights| weights.len() == edges)?;
        }
        take_ids(input, has(ASCENDING_VERTICES), &mut self.rest.vertices)
    }

    fn add_sources_to_distances(&mut self) {
        let Chunk { sources, targets, .. } = &mut self.rest;
        repeat_each(sources, &self.run_lengths, &mut self.spare);
        let sources = if self.run_lengths.is_empty() { &*sources } else { &self.spare };
        for (target, &source) in targets.iter_mut().zip(sources) {
            *target = target_at(source, *target);
        }
    }

    /// Gives each edge a source of its own.
    fn expand_runs(&mut self) {
        if !self.run_lengths.is_empty() {
            repeat_each(&self.rest.sources, &self.run_lengths, &mut self.spare);
            std::mem::swap(&mut self.rest.sources, &mut self.spare);
            self.run_lengths.clear();
        }
    }

    /// Puts the near targets back among the others.
    pub(crate) fn merge_near(&mut self) {
        if !self.near.offsets().is_empty() {
            self.near.merge(&self.rest.targets, &mut self.spare);
            std::mem::swap(&mut self.rest.targets, &mut self.spare);
            self.near.clear();
        }
    }
}

fn take_ids(input: &mut &[u8], ascend: bool, ids: &mut Vec<u64>) -> Option<()> {
    if ascend {
        Ascending::borrow(input).map(|list| list.append_to(ids))
    } else {
        Packed::take_ids(input, ids)
    }
}

/// Replaces the contents of `out`.
fn repeat_each(ids: &[u64], counts: &[u64], out: &mut Vec<u64>) {
    out.clear();
    ids.iter().zip(counts).for_each(|(&id, &count)| out.extend(repeat_n(id, count as usize)));
}
