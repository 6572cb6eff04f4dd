//! Sorts edges into chunks for their partitions.

use std::hint::select_unpredictable;

use lockstep_protocol::PartitionId;

use crate::{Chunk, Cuts, Hubs};

/// Edges that wait in all of a router's bins together, if partitions are few enough.
const WAITING_EDGES: usize = 1 << 16;

/// Where a chunk belongs: with a partition's own edges and vertices, or with its edges from hubs.
/// The sources of the latter are the hubs' numbers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bin(pub u64);

impl Bin {
    fn new(partition: PartitionId, from_hubs: bool) -> Bin {
        Bin(u64::from(partition.0) * 2 + u64::from(from_hubs))
    }

    pub fn partition(self) -> PartitionId {
        PartitionId((self.0 / 2) as u32)
    }

    /// Which of its partition's two it is.
    pub fn side(self) -> usize {
        (self.0 % 2) as usize
    }
}

pub struct Router<'a> {
    cuts: &'a Cuts,
    wanted: &'a [bool],
    /// `bin_edges` places for each bin. One array, so that an edge is one write.
    bins: Vec<[u64; 2]>,
    /// Laid out like `bins`, once any edge has a weight.
    weights: Vec<f64>,
    filled: Vec<u32>,
    bin_edges: usize,
    hub_numbers: Vec<u32>,
    outgoing: Chunk,
}

impl<'a> Router<'a> {
    /// Edges of partitions that are not `wanted` are dropped.
    pub fn new(cuts: &'a Cuts, wanted: &'a [bool]) -> Router<'a> {
        let (count, bin_edges) = (2 * cuts.partitions(), Router::bin_edges(cuts.partitions()));
        let (bins, filled) = (vec![[0; 2]; count * bin_edges], vec![0; count]);
        let (weights, hub_numbers, outgoing) = Default::default();
        Router { cuts, wanted, bins, weights, filled, bin_edges, hub_numbers, outgoing }
    }

    /// Odd, so that the bins' next places do not all compete for the same sets of the cache.
    fn bin_edges(partitions: usize) -> usize {
        (WAITING_EDGES / (2 * partitions)).clamp(16, 4096) | 1
    }

    /// At most.
    pub fn heap_bytes(partitions: usize) -> usize {
        2 * partitions * Router::bin_edges(partitions) * size_of::<([u64; 2], f64)>()
    }

    /// Calls `emit` with each chunk that is ready.
    pub fn route<E>(
        &mut self,
        input: &Chunk,
        mut emit: impl FnMut(Bin, &Chunk) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Some(partition) = self.only_partition(input) {
            return if self.wanted[partition.index()] {
                emit(Bin::new(partition, false), input)
            } else {
                Ok(())
            };
        }
        if !input.weights.is_empty() {
            self.weights.resize(self.bins.len(), 0.0);
        }
        self.cuts.hubs().number(&input.sources, &mut self.hub_numbers);
        for (index, (&source, &target)) in input.sources.iter().zip(&input.targets).enumerate() {
            let hub = self.hub_numbers[index];
            let (holder, source) =
                select_unpredictable(hub == Hubs::NONE, (source, source), (target, hub.into()));
            let bin = Bin::new(self.cuts.partition_of(holder), hub != Hubs::NONE);
            let filled = &mut self.filled[bin.0 as usize];
            let place = bin.0 as usize * self.bin_edges + *filled as usize;
            self.bins[place] = [source, target];
            if let Some(&weight) = input.weights.get(index) {
                self.weights[place] = weight;
            }
            *filled += u32::from(self.wanted[bin.partition().index()]);
            if *filled as usize == self.bin_edges {
                emit(bin, self.empty(bin))?;
            }
        }

        let mut vertices = input.vertices.clone();
        vertices.sort_unstable();
        vertices.dedup();
        for ids in vertices.chunk_by(|&a, &b| self.cuts.partition_of(a) == self.cuts.partition_of(b)) {
            let partition = self.cuts.partition_of(ids[0]);
            if self.wanted[partition.index()] {
                emit(Bin::new(partition, false), &Chunk { vertices: ids.to_vec(), ..Chunk::default() })?;
            }
        }
        Ok(())
    }

    /// Calls `emit` with the edges that still wait.
    pub fn finish<E>(mut self, mut emit: impl FnMut(Bin, &Chunk) -> Result<(), E>) -> Result<(), E> {
        for bin in (0..self.filled.len() as u64).map(Bin) {
            if self.filled[bin.0 as usize] > 0 {
                emit(bin, self.empty(bin))?;
            }
        }
        Ok(())
    }

    /// Input that is sorted by source, as crawls are, mostly comes in chunks for a single partition.
    fn only_partition(&self, input: &Chunk) -> Option<PartitionId> {
        let partition = self.cuts.partition_of(*input.sources.first()?);
        let start = self.cuts.start_of(partition);
        let span = self.cuts.end_of(partition).unwrap_or(u64::MAX) - start;
        let all_within = || input.sources.iter().all(|source| source.wrapping_sub(start) < span);
        (input.vertices.is_empty() && all_within() && self.cuts.hubs_in(partition).is_empty())
            .then_some(partition)
    }

    fn empty(&mut self, bin: Bin) -> &Chunk {
        let first = bin.0 as usize * self.bin_edges;
        let places = first..first + std::mem::take(&mut self.filled[bin.0 as usize]) as usize;
        self.outgoing.clear();
        self.outgoing.sources.extend(self.bins[places.clone()].iter().map(|&[source, _]| source));
        self.outgoing.targets.extend(self.bins[places.clone()].iter().map(|&[_, target]| target));
        self.outgoing.weights.extend_from_slice(self.weights.get(places).unwrap_or_default());
        &self.outgoing
    }
}
