//! The edges of a few senders, out of blocks that are laid out by target.
//!
//! A block is either *searched*, by one scan of its senders' numbers, or has an *index* of all its edges by
//! sender. The index costs many searches, so it is built only once searches would have cost as much: a job
//! never pays more than twice what the better choice would have been.
//!
//! Invariant: both give the same edges in the same order, so the choice leaves no trace in an answer, and
//! need be neither saved nor repeated after a rollback.
//!
//! That order is the rows', which depends on how the graph was cut. A program that reads its edges must not
//! see it, so such a job has each sender's edges in ascending order of target.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::partition::bounds_of;
use crate::prefetch::ITEMS_AHEAD;
use crate::{BLOCK_SENDERS, BlockView, Packed, RowShape, Rows};

/// Putting an edge with its sender's others costs as much as scanning this many.
const GROUPING_COST: u64 = 16;

/// A sender whose edges are wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender {
    /// Its number in its partition, or among the hubs.
    pub number: usize,
    pub degree: u32,
}

/// One sender's edges.
pub struct OutEdges<'a> {
    pub sender: usize,
    /// These are rows of the sender's block.
    pub rows: &'a [u32],
    /// One for each of the `rows`, or none.
    pub weights: &'a [f64],
    /// One for each row of the block.
    pub targets: Packed<&'a [u8]>,
}

/// Finds the edges of one block by sender. Once it has built its index, it no longer reads the block.
#[derive(Default)]
pub struct SenderIndex {
    all: OnceLock<(BySender, Packed)>,
    /// What searches have cost so far, in edges scanned.
    spent: AtomicU64,
}

/// The edges of all of a block's senders, or of some.
struct BySender {
    bounds: Vec<u32>,
    rows: Vec<u32>,
    weights: Vec<f64>,
}

/// The order of each sender's edges.
#[derive(Clone, Copy)]
pub enum EdgeOrder {
    ByRow,
    ByTarget,
}

impl SenderIndex {
    /// Hands the edges of each of the `senders` to `take`, and returns the cost of finding them, in edges scanned. That comes
    /// to nothing in the long run, if there is memory so that it `may_index` them. All calls must ask for the same `order`.
    pub fn find<'a, E>(
        &self,
        read_block: impl FnOnce() -> Result<BlockView<'a>, E>,
        senders: &[Sender],
        (order, may_index): (EdgeOrder, bool),
        mut take: impl FnMut(OutEdges) -> Result<(), E>,
    ) -> Result<u64, E> {
        let mut take_all = |found: &BySender, targets| {
            senders.iter().try_for_each(|sender| take(found.of(sender.number, targets)))
        };
        if let Some((all, targets)) = self.all.get() {
            return take_all(all, targets.as_view()).map(|()| 0);
        }
        let block = read_block()?;
        let (edges, wanted) =
            (block.senders().len() as u64, senders.iter().map(|it| u64::from(it.degree)).sum::<u64>());
        let (search_cost, index_cost) = (edges + wanted * GROUPING_COST, edges * GROUPING_COST);
        if self.spent.fetch_add(search_cost, Relaxed) + search_cost > index_cost && may_index {
            let (all, targets) = self.build(block, order);
            return take_all(all, targets.as_view()).map(|()| index_cost);
        }
        take_all(&BySender::of_some(block, senders, order), block.targets).map(|()| search_cost)
    }

    /// Returns an index for [`Self::out_edge`] that has only the edges of these `senders`.
    pub fn of_some(block: BlockView, senders: &[Sender]) -> SenderIndex {
        let found = BySender::of_some(block, senders, EdgeOrder::ByTarget);
        SenderIndex { all: (found, block.targets.with_own_bytes()).into(), spent: 0.into() }
    }

    /// Builds the index that [`Self::out_edge`] needs, unless there is one.
    pub fn build_by_target<'a, E>(
        &self,
        read_block: impl FnOnce() -> Result<BlockView<'a>, E>,
    ) -> Result<(), E> {
        if self.all.get().is_none() {
            self.build(read_block()?, EdgeOrder::ByTarget);
        }
        Ok(())
    }

    /// Returns the target and weight of one of a sender's edges, which are in ascending order of target. Duplicate edges
    /// are in the order of their weights' bits. It returns `None` until the index is built.
    #[inline]
    pub fn out_edge(&self, sender: usize, nth: usize) -> Option<(u64, f64)> {
        let (all, targets) = self.all.get()?;
        let OutEdges { rows, weights, .. } = all.of(sender, targets.as_view());
        // The senders that follow in the index are mostly those that are called soon.
        if let Some(&later) = all.rows.get(all.bounds[sender % BLOCK_SENDERS] as usize + nth + ITEMS_AHEAD) {
            targets.prefetch(later as usize);
        }
        Some((targets.get(rows[nth] as usize), weights.get(nth).copied().unwrap_or(1.0)))
    }

    fn build(&self, block: BlockView, order: EdgeOrder) -> &(BySender, Packed) {
        self.all.get_or_init(|| {
            let mut degrees = vec![0; block.sender_count()];
            block.senders().iter().for_each(|&sender| degrees[usize::from(sender)] += 1);
            (BySender::new(block, &degrees, order), block.targets.with_own_bytes())
        })
    }
}

impl BySender {
    fn of_some(block: BlockView, senders: &[Sender], order: EdgeOrder) -> BySender {
        let mut degrees = vec![0; block.sender_count()];
        senders.iter().for_each(|sender| degrees[sender.number % BLOCK_SENDERS] = sender.degree);
        BySender::new(block, &degrees, order)
    }

    /// Leaves out the senders whose `degrees` are given as 0.
    fn new(block: BlockView, degrees: &[u32], order: EdgeOrder) -> BySender {
        let mut is_wanted = [false; BLOCK_SENDERS];
        is_wanted.iter_mut().zip(degrees).for_each(|(is_wanted, &degree)| *is_wanted = degree > 0);
        let bounds = bounds_of(degrees);
        let (mut cursors, edges) = (bounds.clone(), bounds[degrees.len()] as usize);
        let (mut rows, mut weights) = (vec![0; edges], vec![0.0; edges.min(block.weights.len())]);
        let place = |edge: usize, row: usize| {
            let cursor = &mut cursors[usize::from(block.senders()[edge])];
            rows[*cursor as usize] = row as u32;
            if let Some(&weight) = block.weights.get(edge) {
                weights[*cursor as usize] = weight;
            }
            *cursor += 1;
        };
        match order {
            EdgeOrder::ByRow => visit_by_row(block, &is_wanted, place),
            EdgeOrder::ByTarget => visit_by_target(block, &is_wanted, place),
        }
        BySender { bounds, rows, weights }
    }

    #[inline]
    fn of<'a>(&'a self, sender: usize, targets: Packed<&'a [u8]>) -> OutEdges<'a> {
        let within = sender % BLOCK_SENDERS;
        let edges = self.bounds[within] as usize..self.bounds[within + 1] as usize;
        let weights = self.weights.get(edges.clone()).unwrap_or_default();
        OutEdges { sender, rows: &self.rows[edges], weights, targets }
    }
}

/// Gives `place` each edge whose sender is wanted, and its row.
fn visit_by_row(block: BlockView, is_wanted: &[bool; BLOCK_SENDERS], mut place: impl FnMut(usize, usize)) {
    for class in block.classes() {
        let (edges, first_row) = (block.edges(class), class.range().start);
        let senders = &block.senders()[edges.clone()];
        match block.shape(class) {
            RowShape::Short { length, .. } => scan(senders, is_wanted, |nth| {
                place(edges.start + nth, first_row + (nth as u32 / length as u32) as usize)
            }),
            RowShape::Long { bounds } => {
                let mut row = 0;
                scan(senders, is_wanted, |nth| {
                    while bounds[row + 1] as usize <= edges.start + nth {
                        row += 1;
                    }
                    place(edges.start + nth, first_row + row)
                })
            }
        }
    }
}

/// As [`visit_by_row`], in ascending order of target. The targets ascend within each class, so this is a merge.
fn visit_by_target(block: BlockView, is_wanted: &[bool; BLOCK_SENDERS], mut place: impl FnMut(usize, usize)) {
    let mut classes = Vec::from_iter(block.classes());
    let head =
        |class: usize, rows: Rows| rows.range().next().map(|row| Reverse((block.targets.get(row), class)));
    let mut heads =
        BinaryHeap::from_iter(classes.iter().enumerate().filter_map(|(nth, &rows)| head(nth, rows)));
    while let Some(Reverse((_, class))) = heads.pop() {
        let row = classes[class].take_first(1);
        let edges = block.edges(row);
        scan(&block.senders()[edges.clone()], is_wanted, |nth| place(edges.start + nth, row.range().start));
        heads.extend(head(class, classes[class]));
    }
}

/// Gives `found` the position of each of `senders` that is wanted. One branch serves eight that are not.
#[inline(always)]
fn scan(senders: &[u16], is_wanted: &[bool; BLOCK_SENDERS], mut found: impl FnMut(usize)) {
    let is_wanted = |&sender: &u16| is_wanted[usize::from(sender)];
    let mut look_closely = |first: usize, senders: &[u16]| {
        (first..).zip(senders).filter(|(_, sender)| is_wanted(sender)).for_each(|(nth, _)| found(nth))
    };
    let (eights, rest) = senders.as_chunks::<8>();
    for (nth, eight) in eights.iter().enumerate() {
        if eight.iter().fold(false, |any, sender| any | is_wanted(sender)) {
            look_closely(nth * 8, eight);
        }
    }
    look_closely(eights.len() * 8, rest);
}
