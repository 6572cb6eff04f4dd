//! Delta coding of the floats in the log, each against its sender's last one.
//!
//! ```text
//! body    chunk ...  sum:u64
//! chunk   dropped_bits:u8  width:u8 for each group  row ...
//! ```
//!
//! The changes of a *group* are zigzag coded, and packed at the width of the largest. Packing is vertical, as in SIMD-BP128 (Lemire and
//! Boytsov, 2015): a *row* has one word for each of four streams of bits, which all advance alike. The [links' coder](crate::coding)
//! saves a few more bits, but takes several times as long as a copy.

use multiversion::multiversion;

use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};
use crate::coding::rounding::{can_round_all, round};

const LANES: usize = 4;
const GROUP: usize = 32;
const CHUNK_GROUPS: usize = 32;
const CHUNK_FLOATS: usize = CHUNK_GROUPS * GROUP;

type Row = [u64; LANES];
type Group = [u64; GROUP];

/// It has room for a chunk at full width, and for one more row to be read or written behind that.
type Rows = [Row; CHUNK_FLOATS / LANES + 1];

/// Has the bits of the floats that were last put. It begins with zeros.
#[derive(Default)]
pub struct Deltas(Vec<Group>);

impl Deltas {
    /// Returns the memory that it takes for so many `floats`.
    pub fn bytes(floats: usize) -> usize {
        floats.div_ceil(GROUP) * size_of::<Group>()
    }

    /// Appends the encoded `floats`, less so many `dropped_bits`. A chunk keeps all its bits unless the bound on the error covers it.
    pub fn put(&mut self, floats: &[[u8; 8]], dropped_bits: u32, out: &mut Vec<u8>) {
        self.0.resize(floats.len().div_ceil(GROUP), [0; GROUP]);
        // Only what is written of this is ever touched.
        out.reserve_exact(self.0.len() * (size_of::<Group>() + 2) + size_of::<u64>());
        let (mut rows, mut sum) = ([Row::default(); _], 0u64);
        for (floats, last) in floats.chunks(CHUNK_FLOATS).zip(self.0.chunks_mut(CHUNK_GROUPS)) {
            let dropped_bits = if can_round_all(floats) { dropped_bits } else { 0 };
            out.push(dropped_bits as u8);
            sum = sum.wrapping_add(put_chunk(floats, dropped_bits, last, &mut rows, out));
        }
        out.extend(sum.to_le_bytes());
    }
}

/// Turns the bits of the `floats` that were put before into those of the body in the `input`. Returns `None` if the result is not what was put.
pub fn take(input: &mut &[u8], floats: &mut [u64]) -> Option<()> {
    let (mut rows, mut sum) = ([Row::default(); _], 0u64);
    for floats in floats.chunks_mut(CHUNK_FLOATS) {
        let dropped_bits = input.split_off_first().map(|&bits| u32::from(bits)).filter(|&it| it < 64)?;
        let mut take = |groups: &mut [Group]| take_chunk(input, dropped_bits, groups, &mut rows);
        let chunk_sum = if let (groups, []) = floats.as_chunks_mut() {
            take(groups)?
        } else {
            let mut padded = vec![[0; GROUP]; floats.len().div_ceil(GROUP)];
            padded.as_flattened_mut()[..floats.len()].copy_from_slice(floats);
            let chunk_sum = take(&mut padded)?;
            floats.copy_from_slice(&padded.as_flattened()[..floats.len()]);
            chunk_sum
        };
        sum = sum.wrapping_add(chunk_sum);
    }
    (*input.split_off(..size_of::<u64>())? == sum.to_le_bytes()).then_some(())
}

/// The rounded `floats` take the place of the `last` ones. Returns their sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt"))]
fn put_chunk(
    floats: &[[u8; 8]],
    dropped_bits: u32,
    last: &mut [Group],
    rows: &mut Rows,
    out: &mut Vec<u8>,
) -> u64 {
    let ((groups, rest), mut padded) = (floats.as_chunks::<GROUP>(), [[0; 8]; GROUP]);
    padded[..rest.len()].copy_from_slice(rest);
    let (mut widths, mut pending, mut bit, mut sums) = ([0; CHUNK_GROUPS], Row::default(), 0, Row::default());
    for (nth, (last, width)) in last.iter_mut().zip(&mut widths).enumerate() {
        let floats = groups.get(nth).unwrap_or(&padded);
        prefetch_all(floats, size_of::<[f64; CHUNK_FLOATS]>());
        prefetch_all(last, STREAM_AHEAD_BYTES);
        let (mut changes, mut all) = ([0; GROUP], 0);
        for ((change, last), &float) in changes.iter_mut().zip(&mut *last).zip(floats) {
            let step = round(u64::from_le_bytes(float), dropped_bits);
            let difference = step.wrapping_sub(*last >> dropped_bits);
            (*change, *last) = (difference << 1 ^ (difference >> 63).wrapping_neg(), step << dropped_bits);
            all |= *change;
        }
        add_rows(&mut sums, last);
        *width = (u64::BITS - all.leading_zeros()) as u8;
        let width = usize::from(*width);
        for changes in changes.as_chunks::<LANES>().0 {
            let (row, taken) = (&mut rows[bit / 64], bit % 64);
            let stays = u64::from(taken + width < 64).wrapping_neg();
            for lane in 0..LANES {
                row[lane] = pending[lane] | changes[lane] << taken;
                pending[lane] = row[lane] & stays | changes[lane] >> 1 >> (63 - taken);
            }
            bit += width;
        }
    }
    rows[bit / 64] = pending;
    out.extend_from_slice(&widths[..last.len()]);
    out.extend_from_slice(bytemuck::cast_slice(&rows[..bit.div_ceil(64)]));
    sums.into_iter().fold(0, u64::wrapping_add)
}

/// Applies to `last` what [`put_chunk`] wrote, and returns the same sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt"))]
fn take_chunk(input: &mut &[u8], dropped_bits: u32, last: &mut [Group], rows: &mut Rows) -> Option<u64> {
    let widths = input.split_off(..last.len()).filter(|widths| widths.iter().all(|&width| width <= 64))?;
    let widths = widths.iter().map(|&width| usize::from(width));
    let bits = widths.clone().sum::<usize>() * (GROUP / LANES);
    let used: &mut [u8] = bytemuck::cast_slice_mut(&mut rows[..bits.div_ceil(64)]);
    used.copy_from_slice(input.split_off(..used.len())?);
    let (mut bit, mut sums) = (0, Row::default());
    for (last, width) in last.iter_mut().zip(widths) {
        prefetch_all(last, STREAM_AHEAD_BYTES);
        let mask = u64::MAX.checked_shr(64 - width as u32).unwrap_or(0);
        for last in last.as_chunks_mut::<LANES>().0 {
            let (low, high, taken) = (rows[bit / 64], rows[bit / 64 + 1], bit % 64);
            for lane in 0..LANES {
                let change = (low[lane] >> taken | high[lane] << 1 << (63 - taken)) & mask;
                let difference = change >> 1 ^ (change & 1).wrapping_neg();
                last[lane] = (last[lane] >> dropped_bits).wrapping_add(difference) << dropped_bits;
            }
            bit += width;
        }
        add_rows(&mut sums, last);
    }
    Some(sums.into_iter().fold(0, u64::wrapping_add))
}

#[inline(always)]
fn add_rows(sums: &mut Row, group: &Group) {
    for row in group.as_chunks::<LANES>().0 {
        *sums = std::array::from_fn(|lane| sums[lane].wrapping_add(row[lane]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(floats: &mut [u64], mut body: &[u8]) -> Option<Vec<u64>> {
        take(&mut body, floats)?;
        body.is_empty().then(|| floats.to_vec())
    }

    fn noise(turn: u32, nth: usize) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&nth.to_le_bytes(), turn.into())
    }

    #[test]
    fn floats_read_back_rounded_at_every_width_and_any_bits_that_cannot_be_rounded_are_kept() {
        for (floats, dropped) in [(1, 0), (31, 15), (1024, 0), (2100, 15), (2100, 52)] {
            let (mut sender, mut receiver) = (Deltas::default(), vec![0; floats]);
            for turn in 0..64 {
                let bits = Vec::from_iter((0..floats).map(|nth| 1f64.to_bits() ^ noise(turn, nth) >> turn));
                let mut body = Vec::new();
                sender.put(bytemuck::cast_slice(&bits), dropped, &mut body);
                let expected = bits.chunks(CHUNK_FLOATS).flat_map(|chunk| {
                    let dropped = if can_round_all(bytemuck::cast_slice(chunk)) { dropped } else { 0 };
                    chunk.iter().map(move |&it| round(it, dropped) << dropped)
                });
                assert_eq!(read(&mut receiver, &body), Some(expected.collect()), "turn {turn}");
            }
        }
    }

    #[test]
    fn a_body_that_is_cut_short_or_follows_another_than_was_read_is_refused() {
        let mut sender = Deltas::default();
        let [first, second] = [0, 1].map(|turn| {
            let (bits, mut body) = (Vec::from_iter((0..100).map(|nth| noise(turn, nth))), Vec::new());
            sender.put(bytemuck::cast_slice(&bits), 0, &mut body);
            body
        });
        assert!((0..first.len()).all(|end| read(&mut [0; 100], &first[..end]).is_none()));
        assert_eq!(read(&mut [0; 100], &second), None);
    }
}
