//! Builds a partition from its chunks.
//!
//! Invariant: the result depends only on which edges there are, not on their order. Sums along its
//! rows therefore have the same bits however the shuffle's frames were interleaved.

use super::block;
use super::partition::bounds_of;
use crate::route::coding;
use crate::{BLOCK_SENDERS, Block, Chunk, Cuts, Numbering, Packed, Partition};

#[derive(Debug, PartialEq)]
pub enum BuildError {
    Malformed,
    /// A partition holds fewer than 2^32 edges.
    TooManyEdges,
}

/// Working memory, reused from one partition to the next.
#[derive(Default)]
pub struct Builder {
    edges: Chunk,
    numbering: Numbering,
    /// Target numbers and weights, grouped by sender.
    numbers: Vec<u32>,
    weights: Vec<f64>,
    /// For each *run*: consecutive edges of one source. Most inputs list a vertex's edges together.
    sender_numbers: Vec<u32>,
    run_lengths: Vec<u32>,
    cursors: Vec<u32>,
    for_blocks: block::Memory,
}

impl Builder {
    /// Takes the pages of the partition's two [bins](crate::Bin). Each holds whole encoded chunks, and is
    /// freed as soon as it has been read.
    pub fn build(
        &mut self,
        cuts: &Cuts,
        [own, from_hubs]: [Vec<Vec<u8>>; 2],
    ) -> Result<Partition, BuildError> {
        self.read(own, false)?;
        self.numbering.number(&self.edges.vertices);
        let listed = Packed::new(&self.numbering.distinct);
        self.numbering.number(&self.edges.sources);
        std::mem::swap(&mut self.sender_numbers, &mut self.numbering.numbers);
        let (senders, degrees) = self.order_senders();
        let blocks = self.blocks(&degrees);

        let mut hub_degrees = vec![0; if from_hubs.is_empty() { 0 } else { cuts.hubs().ids().len() }];
        self.read(from_hubs, true)?;
        self.sender_numbers.clear();
        self.sender_numbers.extend(self.edges.sources.iter().map(|&hub| hub as u32));
        for (&hub, &length) in self.sender_numbers.iter().zip(&self.run_lengths) {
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

    /// Leaves one source for each run.
    fn read(&mut self, pages: Vec<Vec<u8>>, from_hubs: bool) -> Result<(), BuildError> {
        self.edges.clear();
        for page in pages {
            let mut input = &page[..];
            while !input.is_empty() {
                coding::decode(&mut input, from_hubs, &mut self.edges).ok_or(BuildError::Malformed)?;
            }
        }
        if ![0, self.edges.targets.len()].contains(&self.edges.weights.len()) {
            return Err(BuildError::Malformed);
        }
        if self.edges.len() >= u32::MAX as usize {
            return Err(BuildError::TooManyEdges);
        }
        collapse_runs(&mut self.edges.sources, &mut self.run_lengths);
        Ok(())
    }

    /// Lays out the edges that were read, once their senders are numbered.
    fn blocks(&mut self, degrees: &[u32]) -> Vec<Block> {
        self.numbering.number(&self.edges.targets);
        let bounds = bounds_of(degrees);
        self.group_by_sender(&bounds);
        let block = |(first, degrees): (usize, &[u32])| {
            let edges = bounds[first] as usize..bounds[first + degrees.len()] as usize;
            let weights = self.weights.get(edges.clone()).unwrap_or_default();
            Block::new(degrees, &self.numbers[edges], weights, &self.numbering.distinct, &mut self.for_blocks)
        };
        (0..).step_by(BLOCK_SENDERS).zip(degrees.chunks(BLOCK_SENDERS)).map(block).collect()
    }

    /// Renumbers each block's senders by falling degree, roughly, so that the messages that are read most
    /// often share cache lines. Among like degrees the ids keep their order, and so their locality.
    fn order_senders(&mut self) -> (Packed, Vec<u32>) {
        let ids = &self.numbering.distinct;
        let mut degrees = vec![0u32; ids.len()];
        let runs = self.sender_numbers.iter().zip(&self.run_lengths);
        runs.for_each(|(&sender, &length)| degrees[sender as usize] += length);
        let mut order: Vec<u32> = (0..ids.len() as u32).collect();
        for block in order.chunks_mut(BLOCK_SENDERS) {
            block.sort_by_key(|&sender| degrees[sender as usize].leading_zeros() / 2);
        }
        self.cursors.resize(ids.len(), 0);
        (0..).zip(&order).for_each(|(place, &sender)| self.cursors[sender as usize] = place);
        self.sender_numbers.iter_mut().for_each(|sender| *sender = self.cursors[*sender as usize]);
        let (ids, degrees): (Vec<u64>, _) =
            order.iter().map(|&sender| (ids[sender as usize], degrees[sender as usize])).unzip();
        (Packed::new(&ids), degrees)
    }

    /// A counting sort. Order within a sender matters only between duplicate edges of unlike weight.
    fn group_by_sender(&mut self, bounds: &[u32]) {
        self.cursors.clear();
        self.cursors.extend_from_slice(bounds);
        self.numbers.resize(self.edges.targets.len(), 0);
        self.weights.resize(self.edges.weights.len(), 0.0);
        let mut edge = 0;
        for (&sender, &length) in self.sender_numbers.iter().zip(&self.run_lengths) {
            let first = self.cursors[sender as usize];
            self.cursors[sender as usize] += length;
            for place in first as usize..(first + length) as usize {
                self.numbers[place] = self.numbering.numbers[edge];
                if let Some(&weight) = self.edges.weights.get(edge) {
                    self.weights[place] = weight;
                }
                edge += 1;
            }
        }
        if self.weights.is_empty() {
            return;
        }
        let mut pairs = Vec::new();
        for edges in bounds.windows(2).map(|bounds| bounds[0] as usize..bounds[1] as usize) {
            pairs.extend(edges.clone().map(|edge| (self.numbers[edge], self.weights[edge].to_bits())));
            pairs.sort_unstable();
            for (edge, (number, bits)) in edges.zip(pairs.drain(..)) {
                (self.numbers[edge], self.weights[edge]) = (number, f64::from_bits(bits));
            }
        }
    }
}

/// Keeps one of each run of equal `ids`, and gives the runs' `lengths`. No branch depends on an id.
fn collapse_runs(ids: &mut Vec<u64>, lengths: &mut Vec<u32>) {
    lengths.resize(ids.len(), 0);
    let Some(&(mut last)) = ids.first() else { return };
    let (mut run, mut length) = (0, 0);
    for index in 0..ids.len() {
        let id = ids[index];
        run += usize::from(id != last);
        length = std::hint::select_unpredictable(id == last, length + 1, 1);
        (ids[run], lengths[run], last) = (id, length, id);
    }
    ids.truncate(run + 1);
    lengths.truncate(run + 1);
}
