//! Sorts edges into chunks for their partitions.

use lockstep_protocol::PartitionId;

use crate::{Chunk, Cuts};

/// Edges that wait in all of a router's chunks together, if partitions are few enough.
const WAITING_EDGES: usize = 1 << 17;

pub struct Router<'a> {
    cuts: &'a Cuts,
    wanted: &'a [bool],
    has_hubs: Vec<bool>,
    waiting: Vec<Chunk>,
    chunk_edges: usize,
}

impl<'a> Router<'a> {
    /// Edges of partitions that are not `wanted` are dropped.
    pub fn new(cuts: &'a Cuts, wanted: &'a [bool]) -> Router<'a> {
        let mut has_hubs = vec![false; cuts.partitions()];
        cuts.hubs().iter().for_each(|&hub| has_hubs[cuts.partition_of(hub).index()] = true);
        let chunk_edges = (WAITING_EDGES / cuts.partitions()).clamp(32, 4096).next_power_of_two();
        Router { cuts, wanted, has_hubs, waiting: vec![Chunk::default(); cuts.partitions()], chunk_edges }
    }

    /// Calls `emit` with each chunk that fills up.
    pub fn route<E>(
        &mut self,
        input: &Chunk,
        mut emit: impl FnMut(PartitionId, &Chunk) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut emit_if_full = |partition, chunk: &mut Chunk| {
            if chunk.len() >= self.chunk_edges {
                emit(partition, chunk)?;
                chunk.clear();
            }
            Ok(())
        };
        for (index, (&source, &target)) in input.sources.iter().zip(&input.targets).enumerate() {
            let mut partition = self.cuts.partition_of(source);
            if self.has_hubs[partition.index()] && self.cuts.hub_number(source).is_some() {
                partition = self.cuts.partition_of(target);
            }
            if self.wanted[partition.index()] {
                let chunk = &mut self.waiting[partition.index()];
                chunk.sources.push(source);
                chunk.targets.push(target);
                if let Some(&weight) = input.weights.get(index) {
                    chunk.weights.push(weight);
                }
                emit_if_full(partition, chunk)?;
            }
        }
        for &id in &input.vertices {
            let partition = self.cuts.partition_of(id);
            if self.wanted[partition.index()] {
                let chunk = &mut self.waiting[partition.index()];
                chunk.vertices.push(id);
                emit_if_full(partition, chunk)?;
            }
        }
        Ok(())
    }

    /// The chunks that never filled up.
    pub fn finish(self) -> impl Iterator<Item = (PartitionId, Chunk)> {
        (0..).map(PartitionId).zip(self.waiting).filter(|(_, chunk)| !chunk.is_empty())
    }
}
