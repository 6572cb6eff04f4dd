//! Turns edges that are grouped by sender into blocks, whose rows group them by target. In the terms of sparse matrices,
//! it converts CSR to CSC.
//!
//! Near edges take one counting sort, and far ones a radix sort. Both are stable, so the senders of a row ascend.

use bytemuck::{Pod, Zeroable, cast_slice_mut};

use super::block::{self, RowsByTarget};
use super::gather::Edges;
use super::view::LONG;
use crate::compact::numbering::bounds;
use crate::compact::radix_sort::sort_by_key;
use crate::{BLOCK_SENDERS, Block};

/// A far edge as it is sorted. Its target is counted from the least of its bin.
trait FarEdge: Pod {
    const IS_WEIGHTED: bool = false;

    fn new(sender: u16, target: u64, weight: impl Fn() -> f64) -> Self;
    fn sender(self) -> u16;
    fn target(self) -> u64;

    fn weight(self) -> f64 {
        1.0
    }
}

/// This is for targets of up to 48 bits.
impl FarEdge for u64 {
    fn new(sender: u16, target: u64, _: impl Fn() -> f64) -> u64 {
        target << 16 | u64::from(sender)
    }

    fn sender(self) -> u16 {
        self as u16
    }

    fn target(self) -> u64 {
        self >> 16
    }
}

/// It has one weight or none.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Wide<Weights>(u64, Weights, u16);

impl<const N: usize> FarEdge for Wide<[f64; N]>
where
    [f64; N]: Pod,
{
    const IS_WEIGHTED: bool = N > 0;

    fn new(sender: u16, target: u64, weight: impl Fn() -> f64) -> Self {
        Wide(target, [(); N].map(|()| weight()), sender)
    }

    fn sender(self) -> u16 {
        self.2
    }

    fn target(self) -> u64 {
        self.0
    }

    fn weight(self) -> f64 {
        { self.1 }.first().copied().unwrap_or(1.0)
    }
}

/// Returns the weight of an edge that stands for two parallel ones.
pub type MergeWeights = fn(f64, f64) -> f64;

/// Asks for one edge from each source to each target.
pub(super) struct Merging<'a> {
    pub merge: MergeWeights,
    /// These are of the senders in their order, and are lowered by the edges that go.
    pub degrees: &'a mut [u32],
}

/// Its buffers are reused from one bin to the next.
#[derive(Default)]
pub(super) struct Transposer {
    /// These two have all edges of the bin, grouped by sender.
    near: Vec<u32>,
    far: Vec<u64>,
    spare: Vec<u64>,
    numbers_in_block: Vec<u16>,
    rows: RowWriter,
    for_blocks: block::Memory,
}

/// The rows of one block, in the order of their targets. Only the first `rows` and `edges` items of its arrays are of that block.
#[derive(Default)]
struct RowWriter {
    rows: usize,
    edges: usize,
    targets: Vec<u64>,
    starts: Vec<u32>,
    senders: Vec<u16>,
    weights: Vec<f64>,
    cursors: Vec<u32>,
}

impl Transposer {
    /// Lays out the `edges`, whose degrees have been counted, with their senders in this `order`. If their bin `is_large`, the
    /// buffers are freed as it goes.
    pub fn blocks(
        &mut self,
        edges: &mut Edges,
        order: &[u32],
        is_large: bool,
        merging: Option<Merging>,
    ) -> Vec<Block> {
        let (least, most) = bounds(edges.far.targets.iter().copied());
        if !edges.weights.is_empty() {
            self.blocks_with::<Wide<[f64; 1]>>(edges, order, least, is_large, merging)
        } else if most.saturating_sub(least) >> 48 == 0 {
            self.blocks_with::<u64>(edges, order, least, is_large, merging)
        } else {
            self.blocks_with::<Wide<[f64; 0]>>(edges, order, least, is_large, merging)
        }
    }

    fn blocks_with<Far: FarEdge>(
        &mut self,
        edges: &mut Edges,
        order: &[u32],
        least: u64,
        is_large: bool,
        mut merging: Option<Merging>,
    ) -> Vec<Block> {
        let near = first_items(&mut self.near, edges.near.targets.len());
        edges.near.group(order, near, |run, targets, _, _| run.copy_from_slice(targets));
        let far = first_edges::<Far>(&mut self.far, edges.far.targets.len());
        group_far(edges, order, least, far, &mut self.numbers_in_block);
        if is_large {
            edges.free_runs();
        }
        let (near_bounds, far_bounds) = (&edges.near.bounds, &edges.far.bounds);
        let block = |first: usize| {
            let last = order.len().min(first + BLOCK_SENDERS);
            let far = &mut far[far_bounds[first] as usize..far_bounds[last] as usize];
            let spare = first_edges(&mut self.spare, far.len());
            sort_by_key(far, spare, Far::target);
            if is_large {
                self.spare = Vec::new();
            }
            let (below, above) =
                far.split_at(far.partition_point(|&it| least + it.target() < edges.window.start));
            self.rows.add_far(below, least);
            self.rows.add_near(near, &near_bounds[first..=last], edges.window.start);
            self.rows.add_far(above, least);
            if let Some(Merging { merge, degrees }) = &mut merging {
                self.rows.merge_parallel_edges(Far::IS_WEIGHTED.then_some(*merge), &mut degrees[first..last]);
            }
            Block::new(self.rows.finish(Far::IS_WEIGHTED), &mut self.for_blocks)
        };
        let blocks = (0..order.len()).step_by(BLOCK_SENDERS).map(block).collect();
        if is_large {
            *self = Transposer::default();
        }
        blocks
    }
}

/// Fills `far` with the far `edges` by sender.
fn group_far<Far: FarEdge>(
    edges: &mut Edges,
    order: &[u32],
    least: u64,
    far: &mut [Far],
    numbers_in_block: &mut Vec<u16>,
) {
    let numbers_in_block = first_items(numbers_in_block, edges.senders.count());
    order
        .iter()
        .enumerate()
        .for_each(|(nth, &it)| numbers_in_block[it as usize] = (nth % BLOCK_SENDERS) as u16);
    let weights = &edges.weights[..];
    edges.far.group(
        order,
        far,
        #[inline(always)]
        |run, targets, first, sender| {
            let sender = numbers_in_block[sender as usize];
            for ((edge, target), index) in run.iter_mut().zip(targets).zip(first..) {
                *edge = Far::new(sender, target - least, || weights[index]);
            }
        },
    )
}

impl RowWriter {
    /// Appends the rows of some `far` edges, which are sorted by target. No branch depends on a target.
    fn add_far<Far: FarEdge>(&mut self, far: &[Far], least: u64) {
        let Some(&first) = far.first() else { return };
        let targets = &mut first_items(&mut self.targets, self.rows + far.len())[self.rows..];
        let ends = &mut first_items(&mut self.starts, self.rows + far.len() + 1)[self.rows + 1..];
        let senders = &mut first_items(&mut self.senders, self.edges + far.len())[self.edges..];
        let (mut row, mut last) = (0, first.target());
        for ((&edge, sender), end) in far.iter().zip(&mut *senders).zip(self.edges as u32 + 1..) {
            row += usize::from(edge.target() != last);
            last = edge.target();
            (targets[row], ends[row], *sender) = (least + last, end, edge.sender());
        }
        if Far::IS_WEIGHTED {
            let weights = &mut first_items(&mut self.weights, self.edges + far.len())[self.edges..];
            weights.iter_mut().zip(far).for_each(|(it, edge)| *it = edge.weight());
            // The order in which duplicates of an edge came must not show.
            let mut rest = weights;
            for duplicates in far.chunk_by(|a, b| a.sender() == b.sender() && a.target() == b.target()) {
                let weights = rest.split_off_mut(..duplicates.len()).expect("each edge has a weight");
                weights.sort_unstable_by_key(|weight| weight.to_bits());
            }
        }
        (self.rows, self.edges) = (self.rows + row + 1, self.edges + far.len());
    }

    /// Appends the rows of the `near` edges within these `bounds`, which are those of each of the block's senders.
    fn add_near(&mut self, near: &[u32], bounds: &[u32], window_start: u64) {
        let offsets = &near[bounds[0] as usize..bounds[bounds.len() - 1] as usize];
        let Some((least, most)) = bounds_of_offsets(offsets) else { return };
        let cursors = first_items(&mut self.cursors, (most - least) as usize + 1);
        cursors.fill(0);
        offsets.iter().for_each(|offset| cursors[(offset - least) as usize] += 1);

        // Many ids have no edge from the block, and no pattern says which. Their rows are overwritten, which needs no branch.
        let most_rows = self.rows + offsets.len().min(cursors.len());
        let targets = first_items(&mut self.targets, most_rows);
        let ends = &mut first_items(&mut self.starts, most_rows + 1)[1..];
        let (mut row, mut end) = (self.rows, self.edges as u32);
        for (cursor, target) in cursors.iter_mut().zip(window_start + u64::from(least)..) {
            let length = std::mem::replace(cursor, end);
            end += length;
            (targets[row], ends[row]) = (target, end);
            row += usize::from(length > 0);
        }
        (self.rows, self.edges) = (row, end as usize);

        let senders = first_items(&mut self.senders, self.edges);
        for (sender, bounds) in bounds.windows(2).enumerate() {
            for offset in &near[bounds[0] as usize..bounds[1] as usize] {
                let cursor = &mut cursors[(offset - least) as usize];
                senders[std::mem::replace(cursor, *cursor + 1) as usize] = sender as u16;
            }
        }
    }

    /// Parallel edges are neighbours in a row, in the order of their weights' bits. So the merged weights depend only on which
    /// edges there are. `merge` is `None` if they have no weights.
    fn merge_parallel_edges(&mut self, merge: Option<MergeWeights>, degrees: &mut [u32]) {
        let (senders, weights, mut start, mut kept) = (&mut self.senders[..], &mut self.weights[..], 0, 0);
        for end in &mut first_items(&mut self.starts, self.rows + 1)[1..] {
            let mut last = None;
            for edge in std::mem::replace(&mut start, *end as usize)..*end as usize {
                let sender = senders[edge];
                let is_parallel = last.replace(sender) == Some(sender);
                if let Some(merge) = merge {
                    match is_parallel {
                        true => weights[kept - 1] = merge(weights[kept - 1], weights[edge]),
                        false => weights[kept] = weights[edge],
                    }
                }
                if is_parallel {
                    degrees[usize::from(sender)] -= 1;
                } else {
                    senders[kept] = sender;
                    kept += 1;
                }
            }
            *end = kept as u32;
        }
        self.edges = kept;
    }

    /// Returns the rows, and begins those of the next block.
    fn finish(&mut self, is_weighted: bool) -> RowsByTarget<'_> {
        let (rows, edges) = (std::mem::take(&mut self.rows), std::mem::take(&mut self.edges));
        RowsByTarget {
            targets: &self.targets[..rows],
            starts: first_items(&mut self.starts, rows + 1),
            padded_senders: first_items(&mut self.senders, edges + LONG),
            weights: if is_weighted { &self.weights[..edges] } else { &[] },
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn bounds_of_offsets(offsets: &[u32]) -> Option<(u32, u32)> {
    let (mut least, mut most) = (*offsets.first()?, 0);
    for &offset in offsets {
        (least, most) = (least.min(offset), most.max(offset));
    }
    Some((least, most))
}

/// Returns so many items of a `buffer` that never shrinks. They hold whatever they did, since clearing them would take a pass.
fn first_items<T: Copy + Default>(buffer: &mut Vec<T>, count: usize) -> &mut [T] {
    buffer.resize(buffer.len().max(count), T::default());
    &mut buffer[..count]
}

fn first_edges<Far: FarEdge>(buffer: &mut Vec<u64>, count: usize) -> &mut [Far] {
    let bytes = count * size_of::<Far>();
    cast_slice_mut(
        &mut cast_slice_mut::<_, u8>(first_items(buffer, bytes.div_ceil(size_of::<u64>())))[..bytes],
    )
}
