//! A smaller form of a block than the saved one, for sending it over a link. It has no weights either.
//!
//! ```text
//! class_rows  long_edges  { ascending_targets } ...  { flags  low_byte ...  high_byte ... } ...
//! ```
//! A sender is coded as its difference from the last one, since the rows of near targets have near senders. Each batch of those has
//! a flag for each, which is set if it has a high byte.

use super::view::LONG;
use crate::bytes::{put_array, take_array, take_bytes};
use crate::{Ascending, Block, Packed};

/// The targets are dense in the partition's own range and sparse elsewhere, so short lists fit them best.
const BATCH_TARGETS: usize = 256;
const BATCH_SENDERS: usize = u64::BITS as usize;
/// A sender that is up to so much less than the last one still needs no high byte.
const BIAS: u16 = 96;

impl Block {
    pub(super) fn put_compact(&self, out: &mut Vec<u8>) {
        let (view, mut ids) = (self.view(), Vec::new());
        put_array(out, view.class_rows);
        put_array(out, view.long_edges);
        for first in (0..view.targets.len()).step_by(BATCH_TARGETS) {
            ids.clear();
            ids.extend(view.targets.slice(first..view.targets.len().min(first + BATCH_TARGETS)));
            ids.chunk_by(|a, b| a <= b).for_each(|run| Ascending::put(run, out));
        }
        let (mut last, mut lows, mut highs) = (0u16, [0; BATCH_SENDERS], [0; BATCH_SENDERS]);
        for batch in view.senders.chunks(BATCH_SENDERS) {
            let (mut flags, mut count) = (0u64, 0);
            for (nth, &sender) in batch.iter().enumerate() {
                let [low, high] = sender.wrapping_sub(last).wrapping_add(BIAS).to_le_bytes();
                (lows[nth], highs[count % BATCH_SENDERS], last) = (low, high, sender);
                flags |= u64::from(high != 0) << nth;
                count += usize::from(high != 0);
            }
            out.extend_from_slice(&flags.to_le_bytes());
            out.extend_from_slice(&lows[..batch.len()]);
            out.extend_from_slice(&highs[..count]);
        }
    }

    pub(super) fn take_compact(input: &mut &[u8]) -> Option<Block> {
        let class_rows: [u32; LONG + 2] = take_array(input)?.try_into().ok()?;
        let (long_edges, mut targets): (Vec<u32>, _) = (take_array(input)?, Vec::new());
        while targets.len() < class_rows[LONG + 1] as usize {
            Ascending::borrow(input)?.append_to(&mut targets);
        }
        let edges = Some(*long_edges.last()? as usize).filter(|&edges| edges <= input.len())?;
        let (mut senders, mut last) = (Vec::with_capacity(edges), 0u16);
        while senders.len() < edges {
            let flags = u64::from_le_bytes(take_bytes(input, size_of::<u64>())?.try_into().ok()?);
            let lows = take_bytes(input, BATCH_SENDERS.min(edges - senders.len()))?;
            let (mut highs, mut count) = ([0; BATCH_SENDERS], flags.count_ones() as usize);
            highs[..count].copy_from_slice(take_bytes(input, count)?);
            count = 0;
            senders.extend(lows.iter().enumerate().map(|(nth, &low)| {
                let flag = (flags >> nth) as u8 & 1;
                last = last.wrapping_add(u16::from_le_bytes([low, highs[count] * flag])).wrapping_sub(BIAS);
                count += usize::from(flag);
                last
            }));
        }
        Block::of_arrays(class_rows, long_edges, Packed::new(&targets), senders)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Alone, Chunk, Partition};

    #[test]
    fn a_graph_with_locality_comes_back_from_a_form_that_is_a_quarter_smaller() {
        let random =
            |nth: u64| nth.wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32).wrapping_mul(nth | 1) >> 30;
        let target = |nth: u64| if nth.is_multiple_of(4) { random(nth) } else { nth / 8 + random(nth) % 40 };
        let (sources, targets) = (0..600_000).map(|nth| (nth / 8, target(nth))).unzip();
        let graph = Chunk { sources, targets, ..Chunk::default() };
        let partition = Alone::build(&graph, &Alone::cut(&graph, 64, 1, true)).remove(0);
        let (mut saved, mut compact) = (Vec::new(), Vec::new());
        partition.put(&mut saved);
        partition.put_compact(&mut compact);
        assert!(4 * compact.len() < 3 * saved.len(), "{} of {} bytes", compact.len(), saved.len());
        assert!(Partition::take_compact(&mut &compact[..]) == Some(partition));
        assert!(Partition::take_compact(&mut &compact[..compact.len() / 2]).is_none());
    }
}
