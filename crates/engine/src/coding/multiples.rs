//! A lossless coding without state, for floats that are small multiples of a power of two. Sums of [rounded changes] are such.
//!
//! ```text
//! group   exponent:u16        multiples           the floats over their greatest common power of two, zigzag coded and packed
//!       | SHIFTED|exponent    shifts  odd parts   each multiple without its trailing zeros
//!       | 0:u16               bits                if that would not give the same bits back
//! ```
//!
//! A sender with many edges rounds finely, so one such term in a group leaves the other sums with many trailing zeros.
//!
//! [rounded changes]: lockstep_program::Program::by_changes

use multiversion::multiversion;

use super::packing::{GROUP, Group, put_group, take_group};

/// Floats near this are the integers, so adding it converts either way in instructions that have vector forms.
const INTEGERS: f64 = (3u64 << 51) as f64;
const MANTISSA_BITS: u32 = 52;
const MANTISSA: u64 = (1 << MANTISSA_BITS) - 1;
/// This is the exponent of 1, and half the sum of those of any power of two and its inverse.
const EXPONENT_OF_ONE: u64 = 1023;

const SHIFTED: u16 = 0x8000;
/// A number's shift takes about four bits, so a group is shifted only if that saves this many for each.
const LEAST_SAVED_BITS: u64 = 5;

/// Appends the `fields`, and returns the sum of their bits.
#[multiversion(targets(
    "x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+lzcnt",
    "x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"
))]
pub fn put_multiples(fields: &[[u8; 8]], out: &mut Vec<u8>) -> u64 {
    let mut sum = 0u64;
    for fields in fields.chunks(GROUP) {
        let mut all = [0; GROUP];
        all.iter_mut().zip(fields).for_each(|(bits, field)| *bits = u64::from_le_bytes(*field));
        sum = all.iter().fold(sum, |sum, &bits| sum.wrapping_add(bits));
        let finest = all.iter().fold(i64::MAX, |finest, &bits| finest.min(lowest_bit(bits)));
        let exponent = (finest.cast_unsigned() >> MANTISSA_BITS).clamp(1, 2 * EXPONENT_OF_ONE - 1);
        let (unit, inverse) = (power_of_two(exponent), power_of_two(2 * EXPONENT_OF_ONE - exponent));
        let (mut numbers, mut differing) = ([0; GROUP], 0);
        for (number, &bits) in numbers.iter_mut().zip(&all) {
            let multiple =
                (f64::from_bits(bits) * inverse + INTEGERS).to_bits().wrapping_sub(INTEGERS.to_bits());
            *number = multiple << 1 ^ (multiple.cast_signed() >> 63).cast_unsigned();
            differing |= bits ^ float_of(*number, unit);
        }
        // A shift counts the trailing zeros and the one above them. It is 0 for the multiple 0.
        let size_of = |number: u64| (number >> 1) + (number & 1);
        let shifts: Group = numbers
            .map(|number| if number == 0 { 0 } else { u64::from(size_of(number).trailing_zeros()) + 1 });
        if differing != 0 {
            out.extend(0u16.to_le_bytes());
            numbers = all;
        } else if shifts.iter().sum::<u64>() < LEAST_SAVED_BITS * fields.len() as u64 {
            out.extend((exponent as u16).to_le_bytes());
        } else {
            out.extend((SHIFTED | exponent as u16).to_le_bytes());
            put_group(&shifts, fields.len(), out);
            for (number, shift) in numbers.iter_mut().zip(shifts) {
                *number = size_of(*number).unbounded_shr(shift as u32) << 1 | *number & 1;
            }
        }
        put_group(&numbers, fields.len(), out);
    }
    sum
}

/// Fills `fields` with what [`put_multiples`] wrote, and returns the same sum.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt+lzcnt"))]
pub fn take_multiples(input: &mut &[u8], fields: &mut [u64]) -> Option<u64> {
    let (mut sum, mut numbers, mut shifts) = (0u64, [0; GROUP], [0; GROUP]);
    for fields in fields.chunks_mut(GROUP) {
        let head = u16::from_le_bytes(input.split_off(..2)?.try_into().ok()?);
        let exponent = head & !SHIFTED;
        if head & SHIFTED == 0 {
            take_group(input, fields.len(), &mut numbers)?;
        } else {
            take_group(input, fields.len(), &mut shifts)?;
            take_group(input, fields.len(), &mut numbers)?;
            for (number, &shift) in numbers.iter_mut().zip(&shifts) {
                let whole = (*number | 1).unbounded_shl(shift as u32).wrapping_sub(*number & 1);
                *number = if shift == 0 { 0 } else { whole };
            }
        }
        for (field, &number) in fields.iter_mut().zip(&numbers) {
            *field = if exponent == 0 { number } else { float_of(number, power_of_two(exponent.into())) };
            sum = sum.wrapping_add(*field);
        }
    }
    Some(sum)
}

/// Returns the bits of the greatest power of two that divides a float. They order as the floats do, and 0 has the greatest.
#[inline(always)]
fn lowest_bit(bits: u64) -> i64 {
    let size = bits << 1 >> 1;
    let rest = if size & MANTISSA == 0 { 0 } else { size & size.wrapping_sub(1) };
    if size == 0 {
        i64::MAX
    } else {
        ((f64::from_bits(size) - f64::from_bits(rest)).to_bits() << 1 >> 1).cast_signed()
    }
}

#[inline(always)]
fn power_of_two(exponent: u64) -> f64 {
    f64::from_bits(exponent << MANTISSA_BITS)
}

/// Returns the bits of the multiple of a `unit` that has this zigzag `number`.
#[inline(always)]
fn float_of(number: u64, unit: f64) -> u64 {
    let multiple = number >> 1 ^ (number & 1).wrapping_neg();
    let float = (f64::from_bits(INTEGERS.to_bits().wrapping_add(multiple)) - INTEGERS) * unit;
    // Processors differ in the NaNs that they make, so none is ever coded this way.
    if float.is_nan() { 0 } else { float.to_bits() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many bytes the `floats` take.
    fn assert_read_back(floats: &[f64]) -> usize {
        let (mut coded, mut read) = (Vec::new(), vec![0; floats.len()]);
        let sum = put_multiples(bytemuck::cast_slice(floats), &mut coded);
        let mut input = &coded[..];
        assert_eq!(take_multiples(&mut input, &mut read), Some(sum));
        assert!(input.is_empty() && read == bytemuck::cast_slice::<_, u64>(floats), "{floats:?}");
        assert_eq!(take_multiples(&mut &coded[..coded.len() - 1], &mut read), None);
        coded.len()
    }

    #[test]
    fn any_floats_read_back_and_small_multiples_take_few_bits() {
        let noise = |nth: u64| xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes());
        let multiples = |unit: f64| Vec::from_iter((0..1000).map(|nth| f64::from(noise(nth) as i16) * unit));
        for exponent in [-1022, -70, 0, 900] {
            assert!(assert_read_back(&multiples(2f64.powi(exponent))) <= 1000 * 17 / 8);
        }
        let mixed = multiples(1.0)
            .into_iter()
            .zip(0..)
            .map(|(it, nth)| it * [0.0, 1.0, 1024.0, 65536.0][nth % 4] + 0.0);
        assert!(assert_read_back(&Vec::from_iter(mixed)) <= 1000 * 23 / 8);
        assert!(assert_read_back(&[0.0; 320]) <= 30);
        assert_read_back(&Vec::from_iter((0..1000).map(|nth| f64::from_bits(noise(nth)))));
        for odd in [-0.0, 0.1, 5e-324, 2f64.powi(51), -(2f64.powi(52)), f64::MAX, f64::INFINITY, f64::NAN] {
            assert_read_back(&[odd]);
            assert_read_back(&[&multiples(1.0)[..40], &[odd]].concat());
        }
    }
}
