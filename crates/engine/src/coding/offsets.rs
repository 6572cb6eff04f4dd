//! Frame-of-reference coding, for members that have no memory for histories.
//!
//! ```text
//! field   { least  offsets } ...    for each group
//! ```
//!
//! A group's numbers are [packed](super::packing) as offsets from its least. Floats of like size have the same sign and nearly the
//! same exponent, so those cost about four bits rather than twelve, and rounded bits cost none.

use lockstep_graph::bytes::{put_count, take_count};
use multiversion::multiversion;

use super::packing::{GROUP, put_group, take_group};
use super::rounding::Quantiser;

/// Appends the rounded `fields`, and returns their sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn put_offsets(fields: &[[u8; 8]], quantiser: Quantiser, out: &mut Vec<u8>) -> u64 {
    let mut sum = 0u64;
    for fields in fields.chunks(GROUP) {
        let mut group = [0; GROUP];
        let offsets = &mut group[..fields.len()];
        for (offset, field) in offsets.iter_mut().zip(fields) {
            *offset = quantiser.step_of(*field);
            sum = sum.wrapping_add(*offset << quantiser.dropped_bits);
        }
        let least = offsets.iter().fold(u64::MAX, |least, &number| least.min(number));
        offsets.iter_mut().for_each(|offset| *offset -= least);
        put_count(out, least);
        put_group(&group, fields.len(), out);
    }
    sum
}

/// Fills `fields` with what [`put_offsets`] wrote, and returns the same sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn take_offsets(input: &mut &[u8], dropped_bits: u32, fields: &mut [u64]) -> Option<u64> {
    let (mut sum, mut offsets) = (0u64, [0; GROUP]);
    for fields in fields.chunks_mut(GROUP) {
        let least = take_count(input)?;
        take_group(input, fields.len(), &mut offsets)?;
        for (field, offset) in fields.iter_mut().zip(&offsets) {
            *field = least.wrapping_add(*offset) << dropped_bits;
            sum = sum.wrapping_add(*field);
        }
    }
    Some(sum)
}
