//! The chunks that pass between the steps.

use std::ops::Range;

use lockstep_graph::Chunk;

/// The chunks that are made here have up to so many edges.
pub const CHUNK_EDGES: usize = 1 << 13;

/// Yields each *run* of consecutive edges that have one source.
pub fn runs(chunk: &Chunk) -> impl Iterator<Item = (u64, Range<usize>)> {
    chunk.sources.chunk_by(u64::eq).scan(0, |end, run| {
        *end += run.len();
        Some((run[0], *end - run.len()..*end))
    })
}
