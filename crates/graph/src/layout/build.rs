//! Builds a partition from its chunks.
//!
//! Invariant: the result depends only on which edges there are, not on their order. Sums along its
//! rows therefore have the same bits however the shuffle's frames were interleaved.

use std::ops::Range;

use super::block;
use super::partition::bounds_of;
use super::places::Places;
use crate::prefetch::prefetch_for_sort;
use crate::{BLOCK_SENDERS, Block, Chunk, Cuts, Numbering, Packed, Partition, Record};

const LONGEST_WINDOW: u64 = 1 << 22;
/// With the ids of a window, their places still fit in 32 bits.
const MOST_EDGES: usize = u32::MAX as usize - LONGEST_WINDOW as usize;

#[derive(Debug, PartialEq)]
pub enum BuildError {
    Malformed,
    /// A partition holds a little fewer than 2^32 edges.
    TooManyEdges,
}

/// The encoded chunks of one bin, in pages that each hold whole chunks.
pub trait Pages {
    type Error: From<BuildError>;

    fn bytes(&self) -> u64;
    /// Hands each page to `take`, and frees it as soon as that returns.
    fn drain(self, take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), Self::Error>;
}

impl Pages for Vec<Vec<u8>> {
    type Error = BuildError;

    fn bytes(&self) -> u64 {
        self.iter().map(|page| page.len() as u64).sum()
    }

    fn drain(self, mut take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), BuildError> {
        self.into_iter().try_for_each(|page| take(&page))
    }
}

/// Working memory, reused from one partition to the next.
#[derive(Default)]
pub struct Builder {
    /// Chunks are decoded one at a time, so that each stays in cache.
    record: Record,
    chunk: Chunk,
    /// For each *run*: consecutive edges of one source. Most inputs list a vertex's edges together.
    senders: Places,
    run_lengths: Vec<u32>,
    /// For each edge, in the order in which they came.
    targets: Places,
    weights: Vec<f64>,
    vertices: Vec<u64>,
    numbering: Numbering,
    /// The targets' places and the weights, grouped by sender.
    grouped_targets: Vec<u32>,
    grouped_weights: Vec<f64>,
    cursors: Vec<u32>,
    for_blocks: block::Memory,
}

impl Builder {
    /// Takes the pages of the partition's two [bins](crate::Bin).
    pub fn build<P: Pages>(&mut self, cuts: &Cuts, [own, from_hubs]: [P; 2]) -> Result<Partition, P::Error> {
        self.read(cuts, own, false)?;
        self.numbering.number(&self.vertices);
        let listed = Packed::new(&self.numbering.distinct);
        self.senders.finish(&mut self.numbering);
        let (senders, degrees) = self.order_senders();
        let blocks = self.blocks(&degrees);

        let mut hub_degrees = vec![0; if from_hubs.bytes() == 0 { 0 } else { cuts.hubs().ids().len() }];
        self.read(cuts, from_hubs, true)?;
        for (&hub, &length) in self.senders.places.iter().zip(&self.run_lengths) {
            *hub_degrees.get_mut(hub as usize).ok_or(BuildError::Malformed)? += length;
        }
        let hub_blocks = self.blocks(&hub_degrees);
        let hub_degrees = Packed::new(&hub_degrees.into_iter().map(u64::from).collect::<Vec<_>>());
        Ok(Partition {
            senders,
            degrees,
            blocks,
            hub_degrees,
            hub_blocks,
            listed,
            names: None,
            strings: Default::default(),
        })
    }

    /// The places of senders `from_hubs` are the hubs' numbers.
    fn read<P: Pages>(&mut self, cuts: &Cuts, pages: P, from_hubs: bool) -> Result<(), P::Error> {
        let (bytes, mut is_first) = (pages.bytes(), true);
        self.begin(cuts, 0..0, from_hubs);
        pages.drain(|page| {
            if std::mem::take(&mut is_first) {
                self.begin(cuts, window_of(cuts, page, from_hubs, bytes), from_hubs);
            }
            self.add(page, from_hubs)
        })?;
        let is_sound = [0, self.targets.places.len()].contains(&self.weights.len());
        Ok(is_sound.then_some(()).ok_or(BuildError::Malformed)?)
    }

    fn begin(&mut self, cuts: &Cuts, window: Range<u64>, from_hubs: bool) {
        self.senders.begin(if from_hubs { 0..cuts.hubs().ids().len() as u64 } else { window.clone() });
        self.targets.begin(window);
        self.run_lengths.clear();
        self.weights.clear();
        self.vertices.clear();
    }

    fn add(&mut self, mut page: &[u8], from_hubs: bool) -> Result<(), BuildError> {
        while !page.is_empty() {
            self.record.take(&mut page, from_hubs).ok_or(BuildError::Malformed)?;
            self.record.merge_near();
            std::mem::swap(&mut self.chunk, &mut self.record.rest);
            if self.targets.places.len()
                + self.vertices.len()
                + self.chunk.targets.len()
                + self.chunk.vertices.len()
                > MOST_EDGES
            {
                return Err(BuildError::TooManyEdges);
            }
            self.senders.add(&self.chunk.sources);
            self.run_lengths.extend(self.record.run_lengths.iter().map(|&length| length as u32));
            self.run_lengths.resize(self.senders.places.len(), 1);
            self.targets.add(&self.chunk.targets);
            self.weights.extend_from_slice(&self.chunk.weights);
            self.vertices.extend_from_slice(&self.chunk.vertices);
        }
        Ok(())
    }

    /// Lays out the edges that were read, once their senders are numbered.
    fn blocks(&mut self, degrees: &[u32]) -> Vec<Block> {
        self.targets.finish(&mut self.numbering);
        let bounds = bounds_of(degrees);
        self.group_by_sender(&bounds);
        let block = |(first, degrees): (usize, &[u32])| {
            let edges = bounds[first] as usize..bounds[first + degrees.len()] as usize;
            let weights = self.grouped_weights.get(edges.clone()).unwrap_or_default();
            Block::new(
                degrees,
                &self.grouped_targets[edges],
                weights,
                &self.numbering.distinct,
                &mut self.for_blocks,
            )
        };
        (0..).step_by(BLOCK_SENDERS).zip(degrees.chunks(BLOCK_SENDERS)).map(block).collect()
    }

    /// Renumbers each block's senders by falling degree, roughly, so that the messages that are read most
    /// often share cache lines. Among like degrees the ids keep their order, and so their locality.
    fn order_senders(&mut self) -> (Packed, Vec<u32>) {
        let ids = &self.numbering.distinct;
        let mut degrees = vec![0u32; ids.len()];
        let runs = self.senders.places.iter().zip(&self.run_lengths);
        runs.for_each(|(&sender, &length)| degrees[sender as usize] += length);
        let mut order: Vec<u32> =
            (0..ids.len() as u32).filter(|&place| degrees[place as usize] > 0).collect();
        for block in order.chunks_mut(BLOCK_SENDERS) {
            block.sort_by_key(|&sender| degrees[sender as usize].leading_zeros() / 2);
        }
        self.cursors.resize(ids.len(), 0);
        (0..).zip(&order).for_each(|(place, &sender)| self.cursors[sender as usize] = place);
        self.senders.places.iter_mut().for_each(|sender| *sender = self.cursors[*sender as usize]);
        let (ids, degrees): (Vec<u64>, _) =
            order.iter().map(|&sender| (ids[sender as usize], degrees[sender as usize])).unzip();
        (Packed::new(&ids), degrees)
    }

    /// A counting sort. Order within a sender matters only between duplicate edges of unlike weight.
    fn group_by_sender(&mut self, bounds: &[u32]) {
        self.cursors.clear();
        self.cursors.extend_from_slice(bounds);
        self.grouped_targets.resize(self.targets.places.len(), 0);
        self.grouped_weights.resize(self.weights.len(), 0.0);
        let (cursors, targets, weights) =
            (&mut self.cursors[..], &mut self.grouped_targets[..], &mut self.grouped_weights[..]);
        let (ungrouped, mut edge) = (&self.targets.places[..], 0);
        for (run, (&sender, &length)) in self.senders.places.iter().zip(&self.run_lengths).enumerate() {
            prefetch_for_sort(&self.senders.places, run, cursors, targets);
            let first = cursors[sender as usize];
            cursors[sender as usize] += length;
            let (first, length) = (first as usize, length as usize);
            match length {
                1 => targets[first] = ungrouped[edge],
                _ => targets[first..first + length].copy_from_slice(&ungrouped[edge..edge + length]),
            }
            if !weights.is_empty() {
                weights[first..first + length].copy_from_slice(&self.weights[edge..edge + length]);
            }
            edge += length;
        }
        if weights.is_empty() {
            return;
        }
        let mut pairs = Vec::new();
        for edges in bounds.windows(2).map(|bounds| bounds[0] as usize..bounds[1] as usize) {
            pairs.extend(edges.clone().map(|edge| (targets[edge], weights[edge].to_bits())));
            pairs.sort_unstable();
            for (edge, (target, bits)) in edges.zip(pairs.drain(..)) {
                (targets[edge], weights[edge]) = (target, f64::from_bits(bits));
            }
        }
    }
}

/// Returns the range of the partition that a `page` is for, if it has few ids beside its edges, which take so many
/// `bytes` in all. Otherwise the range is empty.
fn window_of(cuts: &Cuts, mut page: &[u8], from_hubs: bool, bytes: u64) -> Range<u64> {
    let mut range = || {
        let mut record = Record::default();
        record.take(&mut page, from_hubs)?;
        let holders = if from_hubs { record.rest.targets } else { record.rest.sources };
        let partition = cuts.partition_of(*holders.first()?);
        let (range, edges) =
            (cuts.start_of(partition)..cuts.end_of(partition)?, cuts.edges()[partition.index()]);
        (range.end - range.start <= edges.min(bytes).min(LONGEST_WINDOW)).then_some(range)
    };
    range().unwrap_or_default()
}
