//! Bit packing in groups of 32 numbers, each group at the width of its largest number or in a Rice code.
//!
//! ```text
//! group     code:u8                    numbers    every number
//!         | REPEATS|code:u8  mask:u32  numbers    only those that differ from the one before, as the mask says
//! numbers   number ...                            each in `code` bits
//!         | quotients  remainder ...              if `code` is RICE + the bits of a remainder
//! ```
//!
//! A Rice code gives each number its own length, so that a group's largest does not widen the rest. The quotients are in
//! unary, and the remainders are so wide that all quotients fit in one word.
//!
//! The mask is for real crawls. Neighbouring pages of a site often have the same in-links, so half of a crawl's
//! values can equal the one before them.

use lockstep_graph::bytes::take_bytes;

pub const GROUP: usize = 32;

pub type Group = [u64; GROUP];

const REPEATS: u8 = 0x80;
const RICE: usize = 65;

/// A Rice code saves about one bit a number. Narrower numbers than this are quicker to send than to code so.
const LEAST_RICE_WIDTH: usize = 12;

/// A number of up to this many bits lies within one word that starts at a whole byte. Wider ones are stored in 64.
const MOST_PACKED_BITS: usize = 56;

/// Has room for a group's numbers, and for a whole word to be read or written at the last of them.
type Buffer = [u8; 8 * GROUP + 8];

/// Appends the first `count` of the `numbers`, which is at least one. The others must be 0.
#[inline(always)]
pub fn put_group(numbers: &Group, count: usize, out: &mut Vec<u8>) {
    let width = match 64 - numbers.iter().fold(0, |all, number| all | number).leading_zeros() as usize {
        width @ ..=MOST_PACKED_BITS => width,
        _ => 64,
    };
    if width == 0 {
        return out.push(0);
    }
    let differs = |nth: usize| u32::from(numbers[nth] != numbers[nth - 1]) << nth;
    let mask = (1..GROUP).fold(1, |mask, nth| mask | differs(nth)) & u32::MAX >> (GROUP - count);
    let (distinct, header) = (mask.count_ones() as usize, out.len());
    out.push(0);
    if (count - distinct) * width <= u32::BITS as usize {
        out[header] = put_numbers(numbers, count, width, out);
        return;
    }
    out.extend_from_slice(&mask.to_le_bytes());
    let (mut kept, mut rest) = ([0; GROUP], mask);
    for number in &mut kept[..distinct] {
        *number = numbers[rest.trailing_zeros() as usize % GROUP];
        rest &= rest - 1;
    }
    out[header] = REPEATS | put_numbers(&kept, distinct, width, out);
}

/// Appends the first `count` of the `numbers`, whose largest has this `width`, and returns their code.
#[inline(always)]
fn put_numbers(numbers: &Group, count: usize, width: usize, out: &mut Vec<u8>) -> u8 {
    let (code, width) = match remainder_bits(numbers, count, width) {
        None => (width, width),
        Some(low_bits) => {
            let (mut quotients, mut end) = (0u64, 0);
            for number in &numbers[..count] {
                end += (number >> low_bits) as usize + 1;
                quotients |= 1 << ((end - 1) % 64);
            }
            out.extend_from_slice(&quotients.to_le_bytes());
            out.truncate(out.len() - (64 - end) / 8);
            (RICE + low_bits, low_bits)
        }
    };
    put_bits(&numbers[..count], width, out);
    code as u8
}

/// Returns the width of the remainders, if a Rice code is the shorter one.
#[inline(always)]
fn remainder_bits(numbers: &Group, count: usize, width: usize) -> Option<usize> {
    if !(LEAST_RICE_WIDTH..=MOST_PACKED_BITS).contains(&width) {
        return None;
    }
    let sum = |low_bits: usize| numbers.iter().map(|number| number >> low_bits).sum::<u64>() as usize;
    // The quotients then add up to less than 64, or to less than 32 with one bit more.
    let low_bits = (sum(0).ilog2() - count.ilog2()) as usize;
    let low_bits = low_bits + usize::from(count + sum(low_bits) > 64);
    (count * low_bits + (count + sum(low_bits)).next_multiple_of(8) < count * width).then_some(low_bits)
}

#[inline(always)]
fn take_numbers(input: &mut &[u8], code: usize, numbers: &mut [u64]) -> Option<()> {
    let Some(low_bits) = code.checked_sub(RICE) else { return take_bits(input, code, numbers) };
    let padded = || input.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let mut unary = input.first_chunk().map_or_else(padded, |&word| u64::from_le_bytes(word));
    let (mut quotients, mut end) = ([0; GROUP], 0);
    for quotient in &mut quotients[..numbers.len()] {
        let one = unary.trailing_zeros();
        (*quotient, end) = (one.wrapping_sub(end), one + 1);
        unary &= unary.wrapping_sub(1);
    }
    take_bytes(input, end.div_ceil(8) as usize).filter(|_| end <= u64::BITS)?;
    take_bits(input, low_bits, numbers)?;
    numbers
        .iter_mut()
        .zip(&quotients)
        .for_each(|(number, &quotient)| *number |= u64::from(quotient) << low_bits);
    Some(())
}

/// Fills the first `count` of the `numbers`. Returns `None` if the `input` does not start with such a group.
#[inline(always)]
pub fn take_group(input: &mut &[u8], count: usize, numbers: &mut Group) -> Option<()> {
    let header = *input.split_off_first()?;
    let code = usize::from(header & !REPEATS);
    if header & REPEATS == 0 {
        return take_numbers(input, code, &mut numbers[..count]);
    }
    let mask = u32::from_le_bytes(take_bytes(input, 4)?.try_into().ok()?);
    if mask & 1 == 0 {
        return None;
    }
    let (mut kept, mut seen) = ([0; GROUP], 0);
    take_numbers(input, code, &mut kept[..mask.count_ones() as usize])?;
    for (nth, number) in numbers.iter_mut().enumerate() {
        seen += (mask >> nth & 1) as usize;
        *number = kept[(seen - 1) % GROUP];
    }
    Some(())
}

/// Appends the low `width` bits of each number.
#[inline(always)]
fn put_bits(numbers: &[u64], width: usize, out: &mut Vec<u8>) {
    match width {
        0 => {}
        64 => out.extend_from_slice(bytemuck::cast_slice(numbers)),
        _ => {
            let mut buffer: Buffer = [0; _];
            // `pending` holds the bits of the byte at `start` that are already taken, which are fewer than eight.
            let (mut pending, mut bits) = (0, 0);
            for &number in numbers {
                let (start, end) = (bits / 8 % (8 * GROUP), bits % 8 + width);
                pending |= (number & ((1 << width) - 1)) << (bits % 8);
                buffer[start..start + 8].copy_from_slice(&pending.to_le_bytes());
                pending >>= end / 8 * 8;
                bits += width;
            }
            out.extend_from_slice(&buffer[..bits.div_ceil(8)]);
        }
    }
}

#[inline(always)]
fn take_bits(input: &mut &[u8], width: usize, numbers: &mut [u64]) -> Option<()> {
    let ones = match width {
        0 => {
            numbers.fill(0);
            return Some(());
        }
        1..=MOST_PACKED_BITS => (1 << width) - 1,
        64 => u64::MAX,
        _ => return None,
    };
    let (rest, mut padded) = (*input, None);
    let packed = take_bytes(input, (numbers.len() * width).div_ceil(8))?;
    // Whole words are read, so only the last groups of an input are copied, to where there is room behind them.
    let buffer: &Buffer = rest.first_chunk().unwrap_or_else(|| {
        let buffer: &mut Buffer = padded.insert([0; _]);
        buffer[..packed.len()].copy_from_slice(packed);
        buffer
    });
    for (nth, number) in numbers.iter_mut().enumerate() {
        let start = nth * width / 8 % (8 * GROUP);
        let word = buffer[start..start + 8].try_into().expect("a word has eight bytes");
        *number = u64::from_le_bytes(word) >> (nth * width % 8) & ones;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed(numbers: &[u64]) -> Vec<u8> {
        let (mut group, mut out) = ([0; GROUP], Vec::new());
        group[..numbers.len()].copy_from_slice(numbers);
        put_group(&group, numbers.len(), &mut out);
        out
    }

    #[test]
    fn groups_of_every_width_and_length_read_back_and_a_truncated_one_is_refused() {
        for (width, count, run) in (0..=64)
            .flat_map(|width| (1..=GROUP).flat_map(move |count| [1, 3].map(|run| (width, count, run))))
        {
            let ones = u64::MAX.checked_shr(64 - width).unwrap_or(0);
            let number = |nth: usize| !(nth as u64 / run).wrapping_mul(0x9e37_79b9_7f4a_7c15) & ones;
            let numbers = Vec::from_iter((0..count).map(number));
            let (mut bytes, mut read) = (packed(&numbers), [0; GROUP]);
            assert_eq!(take_group(&mut &bytes[..bytes.len() - 1], count, &mut read), None);
            for following in [0, 300] {
                bytes.extend(std::iter::repeat_n(0xff, following));
                let mut input = &bytes[..];
                take_group(&mut input, count, &mut read).unwrap();
                assert_eq!((&read[..count], input.len()), (&numbers[..], following), "{width} bits");
            }
        }
    }

    #[test]
    fn a_few_large_numbers_do_not_widen_their_group_and_it_reads_back() {
        for (width, count) in (LEAST_RICE_WIDTH..=MOST_PACKED_BITS)
            .flat_map(|width| (1..=GROUP).map(move |count| (width, count)))
        {
            let number = |nth: usize| {
                (!(nth as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - width)) >> (nth % 16).min(4)
            };
            let numbers = Vec::from_iter((0..count).map(number));
            let (bytes, mut read) = (packed(&numbers), [0; GROUP]);
            assert!(count < GROUP || bytes.len() <= 1 + count * (width - 1) / 8, "{width} bits");
            assert!(
                (0..bytes.len()).all(|length| take_group(&mut &bytes[..length], count, &mut read).is_none())
            );
            let mut input = &bytes[..];
            take_group(&mut input, count, &mut read).unwrap();
            assert_eq!((&read[..count], input.len()), (&numbers[..], 0), "{count} of {width} bits");
        }
    }

    #[test]
    fn a_run_of_equal_numbers_is_stored_once() {
        assert_eq!(packed(&[1 << 23; GROUP]).len(), 1 + 4 + 3);
        assert_eq!(packed(&[0; GROUP]).len(), 1);
        assert_eq!(packed(&Vec::from_iter(0..GROUP as u64)).len(), 1 + GROUP * 5 / 8);
    }
}
