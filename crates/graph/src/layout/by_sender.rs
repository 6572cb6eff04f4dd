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
//! see it, so such a job always uses an index in which each sender's edges are in ascending order of target.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::partition::bounds_of;
use crate::{BLOCK_SENDERS, Block, RowShape, Rows};

/// Putting an edge with its sender's others costs as much as scanning this many.
const GROUPING_COST: u64 = 16;

/// One sender's edges.
pub struct OutEdges<'a> {
    pub sender: usize,
    /// In the sender's block.
    pub rows: &'a [u32],
    /// One for each row, or none.
    pub weights: &'a [f64],
}

#[derive(Debug, Default)]
pub(crate) struct Index {
    all: OnceLock<BySender>,
    /// What searches have cost so far, in edges scanned.
    spent: AtomicU64,
}

/// An index follows from its block, and so tells no two apart.
impl PartialEq for Index {
    fn eq(&self, _: &Index) -> bool {
        true
    }
}

/// The edges of all of a block's senders, or of some.
#[derive(Debug)]
pub(crate) struct BySender {
    bounds: Vec<u32>,
    rows: Vec<u32>,
    weights: Vec<f64>,
}

/// The order of each sender's edges.
#[derive(Clone, Copy)]
pub(crate) enum Order {
    ByRow,
    ByTarget,
}

/// The edges of a partition's own senders, or of the hubs.
pub(crate) struct Side<'a, D> {
    pub blocks: &'a [Block],
    pub senders: usize,
    pub degree: D,
}

impl<'a, D: Fn(usize) -> u32> Side<'a, D> {
    pub fn find<E>(
        &self,
        senders: &[usize],
        may_index: bool,
        mut take: impl FnMut(OutEdges) -> Result<(), E>,
    ) -> Result<u64, E> {
        let mut cost = 0;
        for senders in senders.chunk_by(|a, b| a / BLOCK_SENDERS == b / BLOCK_SENDERS) {
            let number = senders[0] / BLOCK_SENDERS;
            let (block, searched) = (&self.blocks[number], OnceLock::new());
            let found = block.index.all.get().unwrap_or_else(|| {
                let edges = block.senders().len() as u64;
                let wanted: u64 = senders.iter().map(|&sender| u64::from((self.degree)(sender))).sum();
                let (search_cost, index_cost) = (edges + wanted * GROUPING_COST, edges * GROUPING_COST);
                if block.index.spent.fetch_add(search_cost, Relaxed) + search_cost > index_cost && may_index {
                    cost += index_cost;
                    return self.index(number, Order::ByRow);
                }
                cost += search_cost;
                searched.get_or_init(|| self.group(number, senders.iter().copied(), Order::ByRow))
            });
            senders.iter().try_for_each(|&sender| take(found.of(sender)))?;
        }
        Ok(cost)
    }

    /// The first call for a block decides the order.
    #[inline]
    pub fn index(&self, block: usize, order: Order) -> &'a BySender {
        let all = block * BLOCK_SENDERS..self.senders.min((block + 1) * BLOCK_SENDERS);
        self.blocks[block].index.all.get_or_init(|| self.group(block, all, order))
    }

    fn group(&self, block: usize, senders: impl Iterator<Item = usize>, order: Order) -> BySender {
        let mut degrees = vec![0; BLOCK_SENDERS.min(self.senders - block * BLOCK_SENDERS)];
        senders.for_each(|sender| degrees[sender % BLOCK_SENDERS] = (self.degree)(sender));
        BySender::new(&self.blocks[block], &degrees, order)
    }
}

impl BySender {
    /// Leaves out the senders whose `degrees` are given as 0.
    fn new(block: &Block, degrees: &[u32], order: Order) -> BySender {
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
            Order::ByRow => visit_by_row(block, &is_wanted, place),
            Order::ByTarget => visit_by_target(block, &is_wanted, place),
        }
        BySender { bounds, rows, weights }
    }

    #[inline]
    pub fn of(&self, sender: usize) -> OutEdges<'_> {
        let within = sender % BLOCK_SENDERS;
        let edges = self.bounds[within] as usize..self.bounds[within + 1] as usize;
        let weights = self.weights.get(edges.clone()).unwrap_or_default();
        OutEdges { sender, rows: &self.rows[edges], weights }
    }
}

/// Gives `place` each edge whose sender is wanted, and its row.
fn visit_by_row(block: &Block, is_wanted: &[bool; BLOCK_SENDERS], mut place: impl FnMut(usize, usize)) {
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
fn visit_by_target(block: &Block, is_wanted: &[bool; BLOCK_SENDERS], mut place: impl FnMut(usize, usize)) {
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
