//! Those targets of a sorted chunk that lie near its sources, as 16-bit offsets from a base.
//!
//! ```text
//! base  flags ...  offsets ...
//! ```
//! This is patched frame-of-reference coding, with a bitmap that tells the near targets from the exceptions. The builder
//! keeps the two kinds apart too, so it takes each in bulk.

use std::hint::select_unpredictable;

use bytemuck::cast_slice;
use multiversion::multiversion;

use crate::bytes::{put_count, take_bytes, take_count};

#[derive(Default)]
pub(crate) struct NearTargets {
    base: u64,
    /// This has a bit for each edge, which is set if its target is near.
    flags: Vec<u64>,
    offsets: Vec<u16>,
}

/// A near target lies at most this far from the middle of its chunk's sources.
pub(crate) const REACH: u64 = 1 << 15;

pub(super) fn base_around(middle: u64) -> u64 {
    middle.saturating_sub(REACH)
}

#[inline(always)]
pub(super) fn is_near(base: u64, target: u64) -> bool {
    target.wrapping_sub(base) < 2 * REACH
}

impl NearTargets {
    /// The offsets count from this id, modulo 2^64.
    pub fn base(&self) -> u64 {
        self.base
    }

    pub fn flags(&self) -> &[u64] {
        &self.flags
    }

    pub fn offsets(&self) -> &[u16] {
        &self.offsets
    }

    pub(super) fn clear(&mut self) {
        self.flags.clear();
        self.offsets.clear();
    }

    /// Takes the `targets` that are near the `base`, and replaces the contents of `far` by the others.
    pub(super) fn split(&mut self, base: u64, targets: &[u64], far: &mut Vec<u64>) {
        self.base = base;
        self.offsets.clear();
        far.clear();
        split(targets, (base, 2 * REACH), &mut self.flags, (&mut self.offsets, |it| it as u16), far);
    }

    /// Undoes [`Self::split`], and replaces the contents of `targets`.
    pub(super) fn merge(&self, far: &[u64], targets: &mut Vec<u64>) {
        let mut near = 0;
        targets.clear();
        targets.extend((0..self.offsets.len() + far.len()).map(|edge| {
            let is_near = self.flags[edge / 64] >> (edge % 64) & 1 == 1;
            let if_near = self.base.wrapping_add(self.offsets.get(near).map_or(0, |&offset| offset.into()));
            let if_far = far.get(edge - near).copied().unwrap_or(0);
            near += usize::from(is_near);
            select_unpredictable(is_near, if_near, if_far)
        }));
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        put_count(out, self.base);
        out.extend_from_slice(cast_slice(&self.flags));
        out.extend_from_slice(cast_slice(&self.offsets));
    }

    /// Reads the near targets among so many `edges`. It must be empty.
    pub(super) fn take(&mut self, input: &mut &[u8], edges: usize) -> Option<()> {
        self.base = take_count(input)?;
        let flags = take_bytes(input, edges.div_ceil(64) * size_of::<u64>())?;
        self.flags.extend(flags.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)));
        if !edges.is_multiple_of(64) && self.flags[edges / 64] >> (edges % 64) != 0 {
            return None;
        }
        let count: usize = self.flags.iter().map(|word| word.count_ones() as usize).sum();
        let offsets = take_bytes(input, count * size_of::<u16>())?;
        self.offsets.extend(offsets.as_chunks().0.iter().map(|&offset| u16::from_le_bytes(offset)));
        Some(())
    }
}

/// Appends the offsets of the `ids` in the range of this `start` and `length` to `inside`, and the other ids to `outside`.
/// It replaces the `flags` by a bit for each id, which is set if that is inside.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub(crate) fn split<T, F: Fn(u64) -> T>(
    ids: &[u64],
    (start, length): (u64, u64),
    flags: &mut Vec<u64>,
    (inside, narrow): (&mut Vec<T>, F),
    outside: &mut Vec<u64>,
) {
    flags.clear();
    for ids in ids.chunks(64) {
        let is_inside = |(nth, id): (usize, &u64)| u64::from(id.wrapping_sub(start) < length) << nth;
        let word = ids.iter().enumerate().map(is_inside).fold(0, |word, bit| word | bit);
        flags.push(word);
        inside.extend(ones(word).map(|nth| narrow(ids[nth].wrapping_sub(start))));
        outside.extend(ones(word ^ (u64::MAX >> (64 - ids.len()))).map(|nth| ids[nth]));
    }
}

/// Returns the places of the bits that are set.
#[inline(always)]
fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    (0..word.count_ones()).map(move |_| {
        let place = word.trailing_zeros() as usize;
        word &= word - 1;
        place
    })
}
