//! The edges of one range of ids.
//!
//! Invariant: a partition names vertices only by id, and never changes once built. So it is valid on
//! any worker and in any attempt, and can be saved while supersteps read it.

use std::ops::Range;
use std::sync::OnceLock;

use crate::bytes::{put_array, put_count, take_array, take_count};
use crate::{BLOCK_SENDERS, Block, Packed};

#[derive(Debug, PartialEq)]
pub struct Partition {
    /// The vertices with out-edges, hubs aside. A sender's number is its index here.
    pub senders: Packed,
    /// Of each sender.
    pub degrees: Vec<u32>,
    /// Block `b` has the edges of the senders from `b * BLOCK_SENDERS` on.
    pub blocks: Vec<Block>,
    pub hub_edges: HubEdges,
    /// The ids in this range that the job lists as vertices.
    pub listed: Packed,
    /// Built on first use, as a program whose supersteps are all busy never needs it.
    pub(crate) by_sender: OnceLock<BySender>,
}

/// The edges from hubs anywhere to this partition's vertices, ordered by hub and then by target.
#[derive(Debug, PartialEq)]
pub struct HubEdges {
    /// The numbers of the hubs that have edges here, ascending.
    pub(crate) hubs: Vec<u32>,
    /// The first edge of each of those, and the end of the last.
    pub(crate) bounds: Vec<u32>,
    pub targets: Packed,
    /// One for each edge, or none.
    pub weights: Vec<f64>,
}

impl HubEdges {
    pub fn of(&self, hub: u32) -> Range<usize> {
        self.hubs
            .binary_search(&hub)
            .map_or(0..0, |index| self.bounds[index] as usize..self.bounds[index + 1] as usize)
    }

    /// Each hub that has edges here, with their number.
    pub fn degrees(&self) -> impl Iterator<Item = (u32, u64)> {
        self.hubs.iter().map(|&hub| (hub, self.of(hub).len() as u64))
    }
}

/// The blocks' edges again, grouped by sender.
#[derive(Debug, PartialEq)]
pub(crate) struct BySender {
    bounds: Vec<u32>,
    /// Each edge's row in its sender's block.
    rows: Vec<u32>,
    weights: Vec<f64>,
}

impl Partition {
    /// Those in blocks; hub edges are not counted.
    pub fn block_edges(&self) -> u64 {
        self.blocks.iter().map(|block| block.senders.len() as u64).sum()
    }

    pub fn edges(&self) -> u64 {
        self.block_edges() + self.hub_edges.targets.len() as u64
    }

    pub fn rows(&self) -> u64 {
        self.blocks.iter().map(|block| block.targets.len() as u64).sum()
    }

    /// Without the edges by sender.
    pub fn heap_bytes(&self) -> usize {
        let ids = [&self.senders, &self.listed, &self.hub_edges.targets]
            .map(Packed::heap_bytes)
            .iter()
            .sum::<usize>();
        let blocks = self.blocks.iter().map(Block::heap_bytes).sum::<usize>();
        ids + blocks + size_of_val(&*self.degrees) + size_of_val(&*self.hub_edges.weights)
    }

    /// The target and weight of each of a sender's edges.
    pub fn out_edges(&self, sender: usize) -> impl Iterator<Item = (u64, f64)> {
        (0..self.degrees[sender] as usize).map(move |nth| self.out_edge(sender, nth))
    }

    #[inline]
    pub fn out_edge(&self, sender: usize, nth: usize) -> (u64, f64) {
        let by_sender = self.by_sender.get_or_init(|| self.group_by_sender());
        let edge = by_sender.bounds[sender] as usize + nth;
        let target = self.blocks[sender / BLOCK_SENDERS].targets.get(by_sender.rows[edge] as usize);
        (target, by_sender.weights.get(edge).copied().unwrap_or(1.0))
    }

    fn group_by_sender(&self) -> BySender {
        let bounds = bounds_of(&self.degrees);
        let mut cursors = bounds.clone();
        let mut rows = vec![0; self.block_edges() as usize];
        let mut weights = vec![0.0; self.blocks.iter().map(|block| block.weights.len()).sum()];
        for (block, cursors) in self.blocks.iter().zip(cursors.chunks_mut(BLOCK_SENDERS)) {
            block.rows().for_each(|(row, edges)| {
                for edge in edges {
                    let cursor = &mut cursors[usize::from(block.senders[edge])];
                    rows[*cursor as usize] = row;
                    if let Some(&weight) = block.weights.get(edge) {
                        weights[*cursor as usize] = weight;
                    }
                    *cursor += 1;
                }
            });
        }
        BySender { bounds, rows, weights }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.senders.put(out);
        put_array(out, &self.degrees);
        put_count(out, self.blocks.len() as u64);
        self.blocks.iter().for_each(|block| block.put(out));
        put_array(out, &self.hub_edges.hubs);
        put_array(out, &self.hub_edges.bounds);
        self.hub_edges.targets.put(out);
        put_array(out, &self.hub_edges.weights);
        self.listed.put(out);
    }

    pub fn take(input: &mut &[u8]) -> Option<Partition> {
        Some(Partition {
            senders: Packed::take(input)?,
            degrees: take_array(input)?,
            blocks: (0..take_count(input)?).map(|_| Block::take(input)).collect::<Option<_>>()?,
            hub_edges: HubEdges {
                hubs: take_array(input)?,
                bounds: take_array(input)?,
                targets: Packed::take(input)?,
                weights: take_array(input)?,
            },
            listed: Packed::take(input)?,
            by_sender: OnceLock::new(),
        })
    }
}

/// Where each of consecutive groups of these sizes starts, and where the last ends.
pub(crate) fn bounds_of(sizes: &[u32]) -> Vec<u32> {
    let ends = sizes.iter().scan(0, |end, size| {
        *end += size;
        Some(*end)
    });
    std::iter::once(0).chain(ends).collect()
}
