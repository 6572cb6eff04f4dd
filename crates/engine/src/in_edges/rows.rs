//! Delivers messages backwards along edges, by finding the rows of a block whose targets have sent one.
//!
//! A block is a piece of a partition's edges, and a row is its edges to one target, as `lockstep_graph::Block` lays them out.
//! Here the targets send, and the block's *senders*, which are the edges' sources, receive.

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::{BlockView, RowShape, words};
use lockstep_program::Datum;

use crate::cache::prefetch_past;
use crate::partition::BlockPage;
use crate::spill::unsorted::order;
use crate::{Page, PageBuffer, PageKind, Pager, Result};

/// Searching for a target's row costs about as much as passing over this many rows.
const SEARCH_COST: usize = 8;
/// A row's message is fetched this many rows early, and its index twice as many.
const AHEAD_ROWS: usize = 16;

/// A block with a number for each row's target, and for each sender. The targets' numbers ascend as their ids do.
pub(super) struct NumberedBlock {
    block: BlockPage,
    numbers: Page,
}

pub(super) struct NumberedView<'a> {
    pub block: BlockView<'a>,
    targets: &'a [u32],
    pub senders: &'a [u32],
}

impl NumberedBlock {
    pub fn new(block: &BlockPage, targets: &[u32], senders: &[u32], pager: &Arc<Pager>) -> Result<Self> {
        let mut numbers = Vec::new();
        words::put(&mut numbers, targets);
        words::put(&mut numbers, senders);
        Ok(NumberedBlock { block: block.clone(), numbers: pager.keep(PageKind::Tape, numbers)? })
    }

    pub fn read<'a>(&self, [block, numbers]: &'a mut [PageBuffer; 2]) -> Result<NumberedView<'a>> {
        let input = &mut self.numbers.read_as(numbers)?;
        let (targets, senders) = (words::take(input), words::take(input));
        Ok(NumberedView { block: self.block.read(block)?, targets, senders })
    }
}

/// The messages of some targets.
pub(super) struct TargetMessages<'a, M> {
    /// The sender of each message, ascending.
    pub targets: &'a [u32],
    pub messages: &'a [M],
    /// Unless it is empty, it has the index of each target's first message. That of a target without any is not its own.
    pub first_index: &'a [u32],
}

impl NumberedView<'_> {
    /// Returns about how many of the `sent` messages are within the range of the block's targets.
    pub fn count_within(&self, sent: &[u32]) -> usize {
        let counts = self.block.classes().map(|class| within(sent, &self.targets[class.range()]).len());
        counts.max().unwrap_or(0)
    }

    /// Calls `visit` with each message whose target has a row, and with that row's edges. Returns how many edges those were.
    #[inline]
    pub fn visit<M>(
        &self,
        &TargetMessages { targets: sent, messages, first_index }: &TargetMessages<M>,
        mut visit: impl FnMut(&M, Range<usize>),
    ) -> u64 {
        let mut count = 0;
        for class in self.block.classes() {
            let (targets, shape) = (&self.targets[class.range()], self.block.shape(class));
            let near = within(sent, targets);
            if first_index.is_empty() || near.len() * SEARCH_COST < targets.len() {
                join(&sent[near.clone()], targets, |index, row| {
                    let edges = edges_of(&shape, row);
                    count += edges.len() as u64;
                    visit(&messages[near.start + index], edges);
                });
                continue;
            }
            for (row, target) in targets.iter().enumerate() {
                if let Some(&far) = targets.get(row + 2 * AHEAD_ROWS) {
                    prefetch_past(&first_index[far as usize], 0);
                    let near = first_index[targets[row + AHEAD_ROWS] as usize] as usize;
                    if let Some((target, message)) = sent.get(near).zip(messages.get(near)) {
                        prefetch_past(target, 0);
                        prefetch_past(message, 0);
                    }
                }
                let (mut index, edges) = (first_index[*target as usize] as usize, edges_of(&shape, row));
                while sent.get(index) == Some(target) {
                    count += edges.len() as u64;
                    visit(&messages[index], edges.clone());
                    index += 1;
                }
            }
        }
        count
    }
}

/// Makes the `senders` ascend, and keeps their `messages` with them.
pub(super) fn sort_by_sender<M: Datum>(senders: &mut [u32], messages: &mut [M]) {
    if !senders.is_sorted() {
        let mut both = Vec::from_iter(senders.iter().copied().zip(messages.iter_mut().map(std::mem::take)));
        both.sort_by(order);
        senders
            .iter_mut()
            .zip(messages)
            .zip(both)
            .for_each(|((sender, message), it)| (*sender, *message) = it);
    }
}

/// Returns the part of `sent` that lies between the first and the last of some `targets`. Both ascend.
#[inline]
fn within(sent: &[u32], targets: &[u32]) -> Range<usize> {
    let (first, last) = (targets[0], targets[targets.len() - 1]);
    sent.partition_point(|&it| it < first)..sent.partition_point(|&it| it <= last)
}

#[inline(always)]
fn edges_of(shape: &RowShape, row: usize) -> Range<usize> {
    match shape {
        RowShape::Short { edges, length } => edges.start + row * length..edges.start + (row + 1) * length,
        RowShape::Long { bounds } => bounds[row] as usize..bounds[row + 1] as usize,
    }
}

/// A leapfrog join: calls `found` with the indices of each pair of equal items. Both lists ascend, and only `left` has repeats.
#[inline]
pub(super) fn join(left: &[u32], right: &[u32], mut found: impl FnMut(usize, usize)) {
    let (mut in_left, mut in_right) = (0, 0);
    while let Some((&a, &b)) = left.get(in_left).zip(right.get(in_right)) {
        if a == b {
            found(in_left, in_right);
            in_left += 1;
        } else if a < b {
            in_left += count_below(&left[in_left..], b);
        } else {
            in_right += count_below(&right[in_right..], a);
        }
    }
}

/// Gallops from the start of the ascending `items`, so it is quick if few are below the `bound`.
#[inline]
pub(super) fn count_below<T: Copy + Ord>(items: &[T], bound: T) -> usize {
    let (mut start, mut end) = (0, 1);
    while items.get(end - 1).is_some_and(|&item| item < bound) {
        (start, end) = (end, 2 * end);
    }
    start + items[start..items.len().min(end - 1)].partition_point(|&item| item < bound)
}
