//! A hash of what a split holds, by which a later read proves that it has found the same.
//!
//! A file's version cannot prove that, since in a folder it is only a size and a time. The input's digest is the
//! wrapping sum of its splits' digests, so it does not depend on who has read which.

use bytemuck::cast_slice;
use lockstep_formats::Batch;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::strings::Table;

/// Each column has its own hasher, so that it does not matter where batches end.
#[derive(Default)]
pub(super) struct Digester {
    sources: Xxh3,
    targets: Xxh3,
    weights: Xxh3,
    vertices: Xxh3,
    pub batches: usize,
    pub edges: u64,
}

impl Digester {
    pub fn add(&mut self, batch: &Batch) {
        self.batches += 1;
        match batch {
            Batch::Vertices(ids) => self.vertices.update(cast_slice(ids)),
            Batch::Edges { sources, targets, weights } => {
                self.edges += sources.len() as u64;
                self.sources.update(cast_slice(sources));
                self.targets.update(cast_slice(targets));
                self.weights.update(cast_slice(weights));
            }
        }
    }

    /// String ids are in the batches as the numbers that `strings` gave them.
    pub fn finish(&self, split: usize, strings: &Table) -> u64 {
        let columns = [&self.sources, &self.targets, &self.weights, &self.vertices].map(Xxh3::digest);
        xxh3_64(cast_slice(&[&columns[..], &[strings.digest(), split as u64]].concat()))
    }
}
