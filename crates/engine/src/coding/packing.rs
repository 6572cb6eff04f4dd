//! Bit packing in groups of 32 numbers, each group at the width of its largest number or in an exponential Golomb code.
//!
//! ```text
//! group     code:u8                    numbers    every number
//!         | REPEATS|code:u8  mask:u32  numbers    only those that differ from the one before, as the mask says
//! numbers   number ...                            each in `code` bits
//!         | prefix ...  suffix ...                if `code` is GOLOMB + the code's order
//! ```
//!
//! An exponential Golomb code of order `k` gives each number its own length, so that a group's largest does not widen the rest.
//! A number's suffix is all but the leading bit of `number + 2^k`, and its prefix says in unary how much longer than `k` that is.
//! The prefixes come first, and the order is so high that 16 of them fit in one word. So no number waits for the one before it to be decoded.
//!
//! The mask is for real crawls. Neighbouring pages of a site often have the same in-links, so half of a crawl's
//! values can equal the one before them.

use lockstep_graph::bytes::take_bytes;

pub const GROUP: usize = 32;

pub type Group = [u64; GROUP];

const REPEATS: u8 = 0x80;
const GOLOMB: usize = 65;

/// So many prefixes of a Golomb code are read as one word.
const WORD_PREFIXES: usize = 16;
/// Wider numbers are beyond [`floor_log2`].
const MOST_GOLOMB_WIDTH: usize = 51;

/// A number of up to this many bits lies within one word that starts at a whole byte. Wider ones are stored in 64.
const MOST_PACKED_BITS: usize = 56;

/// This has room for a group's numbers, and for a whole word to be read or written at the last of them.
type Buffer = [u8; 8 * GROUP + 8];

/// Fills a buffer with numbers of up to [`MOST_PACKED_BITS`].
struct BitWriter<'a> {
    buffer: &'a mut Buffer,
    /// This holds the bits of the last byte, which are fewer than eight.
    pending: u64,
    bits: usize,
}

impl BitWriter<'_> {
    /// Appends to `out` the bits that `write` puts.
    #[inline(always)]
    fn append(out: &mut Vec<u8>, write: impl FnOnce(&mut BitWriter)) {
        let start = out.len();
        out.extend_from_slice(&[0; size_of::<Buffer>()]);
        let buffer = out.last_chunk_mut().expect("it has just been added");
        let mut writer = BitWriter { buffer, pending: 0, bits: 0 };
        write(&mut writer);
        let bytes = writer.bits.div_ceil(8);
        out.truncate(start + bytes);
    }

    /// The `number` must fit in that `width`.
    #[inline(always)]
    fn put(&mut self, number: u64, width: usize) {
        let (start, taken) = (self.bits / 8 % (8 * GROUP), self.bits % 8);
        self.pending |= number << taken;
        self.buffer[start..start + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.pending >>= (taken + width) & 56;
        self.bits += width;
    }
}

/// Returns at least [`MOST_PACKED_BITS`] from this `bit` on.
#[inline(always)]
fn word_at(buffer: &Buffer, bit: usize) -> u64 {
    let start = bit / 8 % (8 * GROUP);
    u64::from_le_bytes(buffer[start..start + 8].try_into().expect("a word has eight bytes")) >> (bit % 8)
}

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
    out[header] = REPEATS | put_numbers(&select(numbers, mask), distinct, width, out);
}

/// Returns the `numbers` that the `mask` names, followed by zeros.
#[inline(always)]
pub fn select(numbers: &Group, mut mask: u32) -> Group {
    let mut kept = [0; GROUP];
    for number in &mut kept[..mask.count_ones() as usize] {
        *number = numbers[mask.trailing_zeros() as usize % GROUP];
        mask &= mask - 1;
    }
    kept
}

/// Appends the first `count` of the `numbers`, whose largest has this `width`, and returns their code.
#[inline(always)]
fn put_numbers(numbers: &Group, count: usize, width: usize, out: &mut Vec<u8>) -> u8 {
    if let Some((order, suffix_widths)) = golomb_code(numbers, count, width) {
        // The loops over a whole group are unrolled.
        match count {
            GROUP => put_golomb(numbers, order, &suffix_widths, out),
            _ => put_golomb(&numbers[..count], order, &suffix_widths[..count], out),
        }
        return (GOLOMB as u64 + order) as u8;
    }
    match width {
        64 => out.extend_from_slice(bytemuck::cast_slice(&numbers[..count])),
        _ => BitWriter::append(
            out,
            #[inline(always)]
            |writer| numbers[..count].iter().for_each(|&number| writer.put(number, width)),
        ),
    }
    width as u8
}

/// Returns the order of a Golomb code and the width of each suffix, if that code is the shorter one.
#[inline(always)]
fn golomb_code(numbers: &Group, count: usize, width: usize) -> Option<(u64, Group)> {
    if !(2..=MOST_GOLOMB_WIDTH).contains(&width) {
        return None;
    }
    // The best order is about the mean of the numbers' logarithms.
    let logarithms: u64 = numbers.iter().map(|number| floor_log2(number | 1)).sum();
    let (mut order, mut widths) =
        (u64::from((logarithms as u32 + count as u32 / 2) / count as u32), [0; GROUP]);
    loop {
        let (mut all_excess, mut most_excess) = (0, 0);
        for (widths, numbers) in
            widths.chunks_exact_mut(WORD_PREFIXES).zip(numbers.chunks_exact(WORD_PREFIXES))
        {
            let mut excess = 0;
            for (width, number) in widths.iter_mut().zip(numbers) {
                *width = floor_log2(number + (1 << order));
                excess += (*width - order) as usize;
            }
            (all_excess, most_excess) = (all_excess + excess, most_excess.max(excess));
        }
        if WORD_PREFIXES + most_excess <= MOST_PACKED_BITS {
            return (count * (order as usize + 1) + 2 * all_excess < count * width)
                .then_some((order, widths));
        }
        order += 1;
    }
}

/// The `number` must be from 1 to below 2^52. Unlike counting its leading zeros, this way has a vector form.
#[inline(always)]
fn floor_log2(number: u64) -> u64 {
    const INTEGERS: f64 = (1u64 << 52) as f64;
    ((f64::from_bits(INTEGERS.to_bits() | number) - INTEGERS).to_bits() >> 52) - 1023
}

#[inline(always)]
fn put_golomb(numbers: &[u64], order: u64, suffix_widths: &[u64], out: &mut Vec<u8>) {
    let (mut suffixes, mut prefix_widths) = ([0; GROUP], [0; GROUP]);
    for (nth, (number, width)) in numbers.iter().zip(suffix_widths).enumerate().take(GROUP) {
        (suffixes[nth], prefix_widths[nth]) =
            ((number + (1 << order)) ^ 1 << (width % 64), width + 1 - order);
    }
    BitWriter::append(
        out,
        #[inline(always)]
        |writer| {
            for widths in prefix_widths[..numbers.len()].chunks(WORD_PREFIXES) {
                let (mut prefixes, mut last) = (0, 1u64);
                for width in widths {
                    last <<= width % 64;
                    prefixes |= last;
                }
                writer.put(prefixes >> 1, last.trailing_zeros() as usize);
            }
            suffixes
                .iter()
                .zip(suffix_widths)
                .for_each(|(&suffix, &width)| writer.put(suffix, width as usize));
        },
    );
}

/// Returns how many bits the `numbers` took.
#[inline(always)]
fn take_golomb(buffer: &Buffer, order: usize, numbers: &mut [u64]) -> Option<usize> {
    let (mut widths, mut bit) = ([0; GROUP], 0);
    for widths in widths[..numbers.len()].chunks_mut(WORD_PREFIXES) {
        let (mut prefixes, mut end) = (word_at(buffer, bit), 0);
        for width in widths {
            let one = prefixes.trailing_zeros() as usize;
            (*width, end) = ((order + one).wrapping_sub(end) % 64, one + 1);
            prefixes &= prefixes.wrapping_sub(1);
        }
        bit += Some(end).filter(|&end| end <= MOST_PACKED_BITS)?;
    }
    for (number, width) in numbers.iter_mut().zip(&widths) {
        (*number, bit) = (word_at(buffer, bit), bit + width);
    }
    for (number, &width) in numbers.iter_mut().zip(&widths) {
        *number = (*number & ((1 << width) - 1) | 1 << width).wrapping_sub(1 << order);
    }
    Some(bit)
}

#[inline(always)]
fn take_numbers(input: &mut &[u8], code: usize, numbers: &mut [u64]) -> Option<()> {
    let (rest, mut padded) = (*input, None);
    // Whole words are read, so only the last groups of an input are copied, to where there is room behind them.
    let buffer: &Buffer = rest.first_chunk().unwrap_or_else(|| {
        let buffer: &mut Buffer = padded.insert([0; _]);
        buffer[..rest.len()].copy_from_slice(rest);
        buffer
    });
    let bits = match code {
        GOLOMB.. if numbers.len() == GROUP => take_golomb(buffer, code - GOLOMB, &mut numbers[..GROUP])?,
        GOLOMB.. => take_golomb(buffer, code - GOLOMB, numbers)?,
        0 => {
            numbers.fill(0);
            0
        }
        width @ (..=MOST_PACKED_BITS | 64) => {
            for (nth, number) in numbers.iter_mut().enumerate() {
                *number = word_at(buffer, nth * width) & u64::MAX >> (64 - width);
            }
            numbers.len() * width
        }
        _ => return None,
    };
    take_bytes(input, bits.div_ceil(8)).map(drop)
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
        for (width, count) in
            (12..=MOST_GOLOMB_WIDTH).flat_map(|width| (1..=GROUP).map(move |count| (width, count)))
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
