//! A thin sample of the input, from which the partitioning is chosen.
//!
//! Invariant: a split's sample depends on that split alone, not on who reads it or when. So the partitioning
//! comes out the same in every attempt, and can be found again from the input if it is lost.

use multiversion::multiversion;

use crate::Chunk;

/// Each sampled edge or vertex stands for `stride` of its kind.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    pub edges: Vec<(u64, u64)>,
    /// Picked by a hash of the id, so that a vertex counts once however many edges name it.
    pub vertices: Vec<u64>,
}

impl Sample {
    /// The stride that puts about 512 edges in each partition's sample.
    pub fn stride(estimated_edges: u64, partitions: u32) -> u64 {
        (estimated_edges / (u64::from(partitions) * 512)).max(1)
    }

    pub fn merge<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Sample {
        let mut all = Sample::default();
        for sample in samples {
            all.edges.extend_from_slice(&sample.edges);
            all.vertices.extend_from_slice(&sample.vertices);
        }
        all.vertices.sort_unstable();
        all.vertices.dedup();
        all
    }
}

/// Samples one split.
pub struct Sampler {
    stride: u64,
    /// One edge is taken from each window of `stride`, at a random place, so that no period in the
    /// input can fall into step with it.
    window: u64,
    seed: u64,
    edges_seen: u64,
    takes_vertices: bool,
    /// The vertices sampled lately, by hash, which keeps a hub from being noted once for each edge.
    recent: Vec<Option<u64>>,
    sample: Sample,
}

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Few ids are sampled, so vector instructions first look whether any of so many is.
const GROUP_IDS: usize = 128;

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
fn least_hash(ids: &[u64]) -> u64 {
    let mut least = u64::MAX;
    for id in ids {
        least = least.min(id.wrapping_mul(GOLDEN));
    }
    least
}

impl Sampler {
    pub fn new(stride: u64, split: usize) -> Sampler {
        let seed = (split as u64) << 40;
        Sampler {
            stride,
            window: 0,
            seed,
            edges_seen: 0,
            takes_vertices: true,
            recent: vec![None; 1021],
            sample: Sample::default(),
        }
    }

    /// Leaves out the vertices, which cost a look at every id.
    pub fn of_edges(stride: u64, split: usize) -> Sampler {
        Sampler { takes_vertices: false, ..Sampler::new(stride, split) }
    }

    /// Returns how many edges and vertices that added to the sample.
    pub fn observe(&mut self, chunk: &Chunk) -> usize {
        let before = self.sample.edges.len() + self.sample.vertices.len();
        loop {
            let mixed = (self.seed + self.window + 1).wrapping_mul(GOLDEN);
            let offset = ((mixed ^ (mixed >> 29)).wrapping_mul(GOLDEN) >> 16) % self.stride;
            let index = (self.window * self.stride + offset - self.edges_seen) as usize;
            let Some(&source) = chunk.sources.get(index) else { break };
            self.sample.edges.push((source, chunk.targets[index]));
            self.window += 1;
        }
        self.edges_seen += chunk.sources.len() as u64;
        if self.takes_vertices {
            self.observe_vertices(chunk);
        }
        self.sample.edges.len() + self.sample.vertices.len() - before
    }

    fn observe_vertices(&mut self, chunk: &Chunk) {
        let threshold = u64::MAX / self.stride;
        let groups = [&chunk.sources, &chunk.targets, &chunk.vertices].map(|ids| ids.chunks(GROUP_IDS));
        for ids in groups.into_iter().flatten().filter(|ids| least_hash(ids) <= threshold) {
            for &id in ids.iter().filter(|id| id.wrapping_mul(GOLDEN) <= threshold) {
                if self.recent[(id % 1021) as usize].replace(id) != Some(id) {
                    self.sample.vertices.push(id);
                }
            }
        }
    }

    pub fn finish(self) -> Sample {
        Sample::merge([&self.sample])
    }
}
