//! Bit packing in groups of 32 numbers, each group at the width of its largest number.
//!
//! ```text
//! group   width:u8             number ...    every number, in `width` bits
//!       | REPEATS|width:u8  mask:u32  number ...    only those that differ from the one before, as the mask says
//! ```
//!
//! The second form is for real crawls. Neighbouring pages of a site often have the same in-links, so half of a crawl's
//! values can equal the one before them.

use lockstep_graph::bytes::take_bytes;

pub const GROUP: usize = 32;

pub type Group = [u64; GROUP];

const REPEATS: u8 = 0x80;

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
    let differs = |nth: usize| u32::from(numbers[nth] != numbers[nth - 1]) << nth;
    let mask = (1..GROUP).fold(1, |mask, nth| mask | differs(nth)) & u32::MAX >> (GROUP - count);
    let distinct = mask.count_ones() as usize;
    if (count - distinct) * width <= u32::BITS as usize {
        out.push(width as u8);
        return put_bits(&numbers[..count], width, out);
    }
    out.push(REPEATS | width as u8);
    out.extend_from_slice(&mask.to_le_bytes());
    let (mut kept, mut rest) = ([0; GROUP], mask);
    for number in &mut kept[..distinct] {
        *number = numbers[rest.trailing_zeros() as usize % GROUP];
        rest &= rest - 1;
    }
    put_bits(&kept[..distinct], width, out);
}

/// Fills the first `count` of the `numbers`. Returns `None` if the `input` does not start with such a group.
#[inline(always)]
pub fn take_group(input: &mut &[u8], count: usize, numbers: &mut Group) -> Option<()> {
    let header = *input.split_off_first()?;
    let width = usize::from(header & !REPEATS);
    if header & REPEATS == 0 {
        return take_bits(input, width, &mut numbers[..count]);
    }
    let mask = u32::from_le_bytes(take_bytes(input, 4)?.try_into().ok()?);
    if mask & 1 == 0 {
        return None;
    }
    let (mut kept, mut seen) = ([0; GROUP], 0);
    take_bits(input, width, &mut kept[..mask.count_ones() as usize])?;
    for (nth, number) in numbers.iter_mut().enumerate() {
        seen += (mask >> nth & 1) as usize;
        *number = kept[(seen - 1) % GROUP];
    }
    Some(())
}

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
                pending |= number << (bits % 8);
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
        ..=MOST_PACKED_BITS => (1 << width) - 1,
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
    fn a_run_of_equal_numbers_is_stored_once() {
        assert_eq!(packed(&[1 << 23; GROUP]).len(), 1 + 4 + 3);
        assert_eq!(packed(&[0; GROUP]).len(), 1);
        assert_eq!(packed(&Vec::from_iter(0..GROUP as u64)).len(), 1 + GROUP * 5 / 8);
    }
}
