//! Sorts edges into chunks for their partitions.

use lockstep_protocol::PartitionId;

use crate::{Chunk, Cuts};

/// Edges that wait in all of a router's bins together, if partitions are few enough.
const WAITING_EDGES: usize = 1 << 16;

pub struct Router<'a> {
    cuts: &'a Cuts,
    wanted: &'a [bool],
    has_hubs: Vec<bool>,
    /// A bin of `bin_edges` places for each partition. One array, so that an edge is one write.
    bins: Vec<[u64; 2]>,
    /// Laid out like `bins`, once any edge has a weight.
    weights: Vec<f64>,
    filled: Vec<u32>,
    bin_edges: usize,
    outgoing: Chunk,
}

impl<'a> Router<'a> {
    /// Edges of partitions that are not `wanted` are dropped.
    pub fn new(cuts: &'a Cuts, wanted: &'a [bool]) -> Router<'a> {
        let partitions = cuts.partitions();
        let mut has_hubs = vec![false; partitions];
        cuts.hubs().iter().for_each(|&hub| has_hubs[cuts.partition_of(hub).index()] = true);
        let bin_edges = Router::bin_edges(partitions);
        let (bins, filled) = (vec![[0; 2]; partitions * bin_edges], vec![0; partitions]);
        Router {
            cuts,
            wanted,
            has_hubs,
            bins,
            weights: Vec::new(),
            filled,
            bin_edges,
            outgoing: Chunk::default(),
        }
    }

    /// Odd, so that the bins' next places do not all compete for the same sets of the cache.
    fn bin_edges(partitions: usize) -> usize {
        (WAITING_EDGES / partitions).clamp(32, 4096) | 1
    }

    /// At most.
    pub fn heap_bytes(partitions: usize) -> usize {
        partitions * Router::bin_edges(partitions) * size_of::<([u64; 2], f64)>()
    }

    /// Calls `emit` with each chunk that is ready.
    pub fn route<E>(
        &mut self,
        input: &Chunk,
        mut emit: impl FnMut(PartitionId, &Chunk) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Some(partition) = self.only_partition(input) {
            return if self.wanted[partition.index()] { emit(partition, input) } else { Ok(()) };
        }
        if !input.weights.is_empty() {
            self.weights.resize(self.bins.len(), 0.0);
        }
        for (index, (&source, &target)) in input.sources.iter().zip(&input.targets).enumerate() {
            let mut partition = self.cuts.partition_of(source);
            if self.has_hubs[partition.index()] && self.cuts.hub_number(source).is_some() {
                partition = self.cuts.partition_of(target);
            }
            let filled = &mut self.filled[partition.index()];
            let place = partition.index() * self.bin_edges + *filled as usize;
            self.bins[place] = [source, target];
            if let Some(&weight) = input.weights.get(index) {
                self.weights[place] = weight;
            }
            *filled += u32::from(self.wanted[partition.index()]);
            if *filled as usize == self.bin_edges {
                emit(partition, self.empty_bin(partition))?;
            }
        }

        let mut vertices = input.vertices.clone();
        vertices.sort_unstable();
        vertices.dedup();
        for ids in vertices.chunk_by(|&a, &b| self.cuts.partition_of(a) == self.cuts.partition_of(b)) {
            let partition = self.cuts.partition_of(ids[0]);
            if self.wanted[partition.index()] {
                emit(partition, &Chunk { vertices: ids.to_vec(), ..Chunk::default() })?;
            }
        }
        Ok(())
    }

    /// Calls `emit` with the edges that still wait.
    pub fn finish<E>(mut self, mut emit: impl FnMut(PartitionId, &Chunk) -> Result<(), E>) -> Result<(), E> {
        for partition in (0..self.filled.len() as u32).map(PartitionId) {
            if self.filled[partition.index()] > 0 {
                emit(partition, self.empty_bin(partition))?;
            }
        }
        Ok(())
    }

    /// Input that is sorted by source, as crawls are, mostly comes in chunks for a single partition.
    fn only_partition(&self, input: &Chunk) -> Option<PartitionId> {
        let partition = self.cuts.partition_of(*input.sources.first()?);
        let start = self.cuts.start_of(partition)?;
        let span = self.cuts.start_of(PartitionId(partition.0 + 1)).unwrap_or(u64::MAX) - start;
        let all_within = || input.sources.iter().all(|source| source.wrapping_sub(start) < span);
        (!self.has_hubs[partition.index()] && input.vertices.is_empty() && all_within()).then_some(partition)
    }

    fn empty_bin(&mut self, partition: PartitionId) -> &Chunk {
        let first = partition.index() * self.bin_edges;
        let places = first..first + std::mem::take(&mut self.filled[partition.index()]) as usize;
        self.outgoing.clear();
        self.outgoing.sources.extend(self.bins[places.clone()].iter().map(|&[source, _]| source));
        self.outgoing.targets.extend(self.bins[places.clone()].iter().map(|&[_, target]| target));
        self.outgoing.weights.extend_from_slice(self.weights.get(places).unwrap_or_default());
        &self.outgoing
    }
}
