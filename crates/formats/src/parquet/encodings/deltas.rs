//! The encoding `DELTA_BINARY_PACKED`, which holds integers, and the lengths of strings.
//!
//! After a header with the first number come *blocks* of differences. A block has its least difference, the widths
//! of its *miniblocks*, and then each miniblock's differences less that least one, packed. Sums wrap, so the
//! lower half of a number that is decoded here is right for a column of 32 bits.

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

    /// The input after all the numbers, of which none may have been read.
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

fn take_zigzag(input: &mut &[u8]) -> Option<u64> {
    take_count(input).map(|zigzag| zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
}
