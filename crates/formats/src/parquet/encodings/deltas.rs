//! The encoding `DELTA_BINARY_PACKED`, which holds integers, and the lengths of strings.
//!
//! After a header with the first number come *blocks* of differences. A block has its least difference, the widths
//! of its *miniblocks*, and then each miniblock's differences less that least one, packed. Sums wrap at 64
//! bits, so for a column of 32 bits only the lower half of each decoded number is its value.

use bytes::Bytes;
use lockstep_graph::bytes::{take_bytes, take_count};

use super::packed::unpack;

#[derive(Clone)]
pub(crate) struct Deltas {
    input: Bytes,
    miniblocks_in_a_block: usize,
    numbers_in_a_miniblock: usize,
    /// The numbers that have not been read.
    left: usize,
    /// The number before the next, or the first number if `is_at_first`.
    last: u64,
    is_at_first: bool,
    least_difference: u64,
    /// Where in the input the widths of the current block's later miniblocks are.
    later_widths: std::ops::Range<usize>,
    width: usize,
    left_in_miniblock: usize,
    next_bit: usize,
}

impl Deltas {
    pub(crate) fn new(input: Bytes) -> Option<Deltas> {
        let mut rest = &input[..];
        let mut take_size = || Some(u32::try_from(take_count(&mut rest)?).ok()? as usize);
        let (numbers_in_a_block, miniblocks_in_a_block, left) = (take_size()?, take_size()?, take_size()?);
        let first = take_zigzag(&mut rest)?;
        let numbers_in_a_miniblock = numbers_in_a_block.checked_div(miniblocks_in_a_block)?;
        let is_possible = numbers_in_a_miniblock > 0
            && numbers_in_a_miniblock.is_multiple_of(32)
            && numbers_in_a_block.is_multiple_of(miniblocks_in_a_block);
        let next_bit = 8 * (input.len() - rest.len());
        is_possible.then_some(Deltas {
            input,
            miniblocks_in_a_block,
            numbers_in_a_miniblock,
            left,
            last: first,
            is_at_first: true,
            least_difference: 0,
            later_widths: 0..0,
            width: 0,
            left_in_miniblock: 0,
            next_bit,
        })
    }

    /// How many numbers the header declares, less those that have been read.
    pub(crate) fn left(&self) -> usize {
        self.left
    }

    pub(crate) fn read(&mut self, mut into: &mut [u64]) -> Option<()> {
        self.left = self.left.checked_sub(into.len())?;
        if self.is_at_first
            && let Some(first) = into.split_off_first_mut()
        {
            (*first, self.is_at_first) = (self.last, false);
        }
        while !into.is_empty() {
            if self.left_in_miniblock == 0 {
                self.begin_miniblock()?;
            }
            let part = into.split_off_mut(..self.left_in_miniblock.min(into.len()))?;
            let (least, mut last) = (self.least_difference, self.last);
            unpack(&self.input, self.next_bit, self.width, part, |excess| {
                last = last.wrapping_add(excess.wrapping_add(least));
                last
            })?;
            self.last = last;
            self.next_bit += part.len() * self.width;
            self.left_in_miniblock -= part.len();
        }
        Some(())
    }

    /// Returns the input that follows the numbers. It must be called before any of them is read.
    pub(crate) fn rest(&self) -> Option<Bytes> {
        let mut ahead = self.clone();
        for _ in 0..self.left.saturating_sub(1).div_ceil(self.numbers_in_a_miniblock) {
            ahead.begin_miniblock()?;
            ahead.next_bit += self.numbers_in_a_miniblock * ahead.width;
        }
        // A writer may leave out the padding at the very end.
        Some(self.input.slice(self.input.len().min(ahead.next_bit / 8)..))
    }

    #[inline]
    fn begin_miniblock(&mut self) -> Option<()> {
        if self.later_widths.is_empty() {
            let mut rest = self.input.get(self.next_bit / 8..)?;
            self.least_difference = take_zigzag(&mut rest)?;
            take_bytes(&mut rest, self.miniblocks_in_a_block)?;
            let end = self.input.len() - rest.len();
            (self.later_widths, self.next_bit) = (end - self.miniblocks_in_a_block..end, 8 * end);
        }
        self.width = self.input[self.later_widths.next()?].into();
        self.left_in_miniblock = self.numbers_in_a_miniblock;
        Some(())
    }
}

pub(crate) fn take_zigzag(input: &mut &[u8]) -> Option<u64> {
    take_count(input).map(|zigzag| zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
}

#[cfg(test)]
mod tests {
    use lockstep_graph::bytes::put_count;

    use super::*;

    fn put_zigzag(out: &mut Vec<u8>, number: i64) {
        put_count(out, (number << 1 ^ number >> 63).cast_unsigned());
    }

    /// Returns `count` numbers and their encoding. All padding is ones, as are the widths of unused miniblocks.
    fn sample(block: usize, miniblocks: usize, width: usize, count: usize) -> (Vec<u64>, Vec<u8>) {
        let (first, least, mut out) = (i64::MAX, i64::MIN + 3, Vec::new());
        [block, miniblocks, count].into_iter().for_each(|size| put_count(&mut out, size as u64));
        put_zigzag(&mut out, first);
        let excess =
            |row| (u128::from((row as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)) << width >> 64) as u64;
        let (mut numbers, miniblock) = (vec![first.cast_unsigned()], block / miniblocks);
        for excesses in Vec::from_iter((1..count).map(excess)).chunks(block) {
            let used = excesses.len().div_ceil(miniblock);
            put_zigzag(&mut out, least);
            out.extend((0..miniblocks).map(|index| if index < used { width as u8 } else { 0xff }));
            let bit = |at: usize| excesses.get(at / width).map_or(1, |it| (it >> (at % width) & 1) as u8);
            let byte = |byte: usize| (0..8).map(|at| bit(8 * byte + at) << at).sum::<u8>();
            out.extend((0..used * miniblock * width / 8).map(byte));
            for &excess in excesses {
                numbers.push(numbers[numbers.len() - 1].wrapping_add_signed(least).wrapping_add(excess));
            }
        }
        (numbers, out)
    }

    #[test]
    fn every_width_and_shape_of_block_is_read_in_parts_of_any_size() {
        for (block, miniblocks) in [(128, 4), (128, 1), (384, 4)] {
            for width in 0..=64 {
                for (count, part) in [(1, 1), (2, 1), (33, 33), (129, 7), (130, 128), (500, 61)] {
                    let (expected, encoded) = sample(block, miniblocks, width, count);
                    let mut deltas = Deltas::new([&encoded[..], b"rest"].concat().into()).unwrap();
                    assert_eq!(deltas.rest().unwrap(), "rest");
                    let mut found = vec![0; count];
                    found.chunks_mut(part).for_each(|part| deltas.read(part).unwrap());
                    assert!(
                        found == expected,
                        "{count} of width {width} in blocks of {block} / {miniblocks}"
                    );
                    assert_eq!(deltas.read(&mut [0]), None);
                }
            }
        }
    }
}
