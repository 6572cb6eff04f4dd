//! The `checksum` program on a graph of one vertex for each partition.
//!
//! A message that is lost, repeated or stale, or a vertex from the wrong superstep, changes the answer for
//! good. Executors push messages along out-edges; the reference is one serial loop.

use lockstep_protocol::{JobKey, PartitionId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// At the start of a superstep.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vertex {
    pub id: PartitionId,
    pub value: u64,
    /// The sum of the messages that wait for it.
    pub inbox: u64,
}

/// Each job has its own, so that one job's output never passes for another's.
#[derive(Clone, Copy)]
pub struct Graph {
    pub job: JobKey,
    pub vertices: u32,
    pub last_superstep: u64,
}

impl Graph {
    pub fn initial(&self, id: PartitionId) -> Vertex {
        Vertex { id, value: self.mix(id.0.into()), inbox: 0 }
    }

    /// Updates the vertex, and gives the messages that it sends.
    pub fn compute(&self, superstep: u64, vertex: &mut Vertex) -> Option<(PartitionId, u64)> {
        vertex.value = self.mix(vertex.value.wrapping_add(std::mem::take(&mut vertex.inbox)));
        (superstep < self.last_superstep).then(|| (self.target(vertex.id), vertex.value))
    }

    /// All vertices at the start of each superstep, and after the last.
    pub fn reference(&self) -> Vec<Vec<Vertex>> {
        let mut history =
            vec![(0..self.vertices).map(|id| self.initial(PartitionId(id))).collect::<Vec<_>>()];
        for superstep in 0..=self.last_superstep {
            let mut vertices = history[superstep as usize].clone();
            let messages: Vec<_> = vertices.iter_mut().flat_map(|it| self.compute(superstep, it)).collect();
            for (target, message) in messages {
                let inbox = &mut vertices[target.index()].inbox;
                *inbox = inbox.wrapping_add(message);
            }
            history.push(vertices);
        }
        history
    }

    fn target(&self, source: PartitionId) -> PartitionId {
        PartitionId((self.mix(!u64::from(source.0)) % u64::from(self.vertices)) as u32)
    }

    fn mix(&self, value: u64) -> u64 {
        xxh3_64_with_seed(&value.to_le_bytes(), self.job.0)
    }
}

/// What a saved graph file, a checkpoint file or a part of the output holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    pub superstep: u64,
    pub vertices: Vec<Vertex>,
}

impl File {
    pub fn partitions(&self) -> Vec<PartitionId> {
        self.vertices.iter().map(|vertex| vertex.id).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a file is plain data")
    }

    /// `None` if it is truncated.
    pub fn decode(bytes: &[u8]) -> Option<File> {
        postcard::from_bytes(bytes).ok()
    }
}
