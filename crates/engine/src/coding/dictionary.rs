//! Dictionary coding, for a history's first batch.
//!
//! ```text
//! field   block ...  offsets      for each message 0 or the number of an earlier new value, and then the new values
//! ```
//!
//! Programs begin with few different values. Most of PageRank's first sums are one over a degree, and labels have many owners.
//! A batch in which all differ pays one byte for each block.

use super::levels::{BLOCK, Blocks, put_block, take_block};
use super::offsets::{put_offsets, take_offsets};
use super::rounding::Quantiser;

/// A value is remembered if its slot is free. The frequent ones come early, and so get short numbers too.
const SLOT_BITS: u32 = 12;

/// Appends the rounded `fields`, and leaves them in `last`. Returns their sum.
pub fn put_first(
    fields: &[[u8; 8]],
    quantiser: Quantiser,
    last: &mut [u64],
    blocks: &mut Blocks,
    out: &mut Vec<u8>,
) -> u64 {
    let (mut slots, mut new_fields, mut newest) =
        ([0u16; 1 << SLOT_BITS], Vec::with_capacity(fields.len()), None);
    for (fields, last) in fields.chunks(BLOCK).zip(last.chunks_mut(BLOCK)) {
        for ((&field, last), number) in fields.iter().zip(last).zip(&mut blocks.numbers) {
            let step = quantiser.step_of(field);
            let slot = &mut slots[(step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize];
            // The offsets take only a bit for a value that follows its like.
            let is_known = *slot > 0
                && newest != Some(step)
                && quantiser.step_of(new_fields[usize::from(*slot) - 1]) == step;
            (*last, *number) = (step << quantiser.dropped_bits, if is_known { (*slot).into() } else { 0 });
            newest = (!is_known).then_some(step);
            if !is_known {
                new_fields.push(field);
                if *slot == 0 {
                    *slot = new_fields.len().try_into().unwrap_or(0);
                }
            }
        }
        put_block(blocks, fields.len(), out);
    }
    put_offsets(&new_fields, quantiser, out);
    sum_of(last)
}

/// Fills `last` with what [`put_first`] wrote, and returns the same sum.
pub fn take_first(
    input: &mut &[u8],
    dropped_bits: u32,
    last: &mut [u64],
    blocks: &mut Blocks,
) -> Option<u64> {
    for numbers in last.chunks_mut(BLOCK) {
        take_block(input, numbers.len(), blocks)?;
        numbers.copy_from_slice(&blocks.numbers[..numbers.len()]);
    }
    let (mut new_fields, mut seen) = (vec![0; last.iter().filter(|&&number| number == 0).count()], 0);
    take_offsets(input, dropped_bits, &mut new_fields)?;
    for last in &mut *last {
        seen += u64::from(*last == 0);
        *last = *new_fields.get((if *last == 0 { seen } else { *last } - 1) as usize)?;
    }
    Some(sum_of(last))
}

fn sum_of(fields: &[u64]) -> u64 {
    fields.iter().fold(0, |sum, &field| sum.wrapping_add(field))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bits_each(count: usize, value_of: impl Fn(u64) -> f64) -> f64 {
        let draw = |nth: usize| value_of(xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes())).to_le_bytes();
        let (fields, quantiser) = (Vec::from_iter((0..count).map(draw)), Quantiser::new(16, 0.0));
        let (mut sent, mut received, mut out) = (vec![0; count], vec![0; count], Vec::new());
        let blocks = &mut Box::default();
        let sum = put_first(&fields, quantiser, &mut sent, blocks, &mut out);
        assert_eq!(take_first(&mut &out[..out.len() - 1], 16, &mut received, blocks), None);
        assert_eq!(take_first(&mut &out[..], 16, &mut received, blocks), Some(sum));
        assert!(
            sent == received
                && fields.iter().zip(received).all(|(&field, it)| it == quantiser.step_of(field) << 16)
        );
        out.len() as f64 * 8.0 / count as f64
    }

    #[test]
    fn a_batch_of_any_length_reads_back_and_few_different_values_take_few_bits() {
        for count in [1, 2, 100, BLOCK, BLOCK + 1, 100_000] {
            let all_differ = bits_each(count, |draw| 1.0 + (draw >> 11) as f64 / (1u64 << 53) as f64);
            let of_degrees = bits_each(count, |draw| 1e-9 / (1 + draw % 30) as f64);
            bits_each(count, |draw| (draw % 70_000) as f64);
            assert!(
                count < BLOCK || (all_differ < 38.5 && of_degrees < 8.0),
                "{all_differ} and {of_degrees}"
            );
        }
    }
}
