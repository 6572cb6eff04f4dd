//! A whole graph in memory, with its vertices numbered in the order of their ids.

use std::ops::ControlFlow;

use lockstep_formats::{Batch, Listing, Reader, Split, Weights};
use lockstep_protocol::InputSpec;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::Error;

#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub source: usize,
    pub target: usize,
    pub weight: f64,
}

pub(crate) struct Graph {
    /// Ascending. A vertex's place here is its *index*, by which the edges name it.
    pub ids: Vec<u64>,
    pub edges: Vec<Edge>,
    indices: FxHashMap<u64, usize>,
}

/// What one split of the input holds.
#[derive(Default)]
struct Piece {
    edges: Vec<(u64, u64, f64)>,
    distinct_ids: Vec<u64>,
}

impl Graph {
    pub fn read(input: &InputSpec, weights: Weights) -> Result<Graph, Error> {
        let listing = Listing::list(input)?;
        let reader = Reader::new(&listing, input, weights)?;
        let splits = listing.splits(4 * rayon::current_num_threads());
        let pieces: Vec<Piece> =
            splits.par_iter().map(|split| Piece::read(&reader, split)).collect::<Result<_, _>>()?;

        let mut ids: Vec<u64> = pieces.par_iter().flat_map(|piece| &piece.distinct_ids).copied().collect();
        ids.par_sort_unstable();
        ids.dedup();
        let indices: FxHashMap<u64, usize> = ids.iter().copied().zip(0..).collect();

        let mut edges = Vec::new();
        for piece in pieces {
            edges.par_extend(piece.edges.par_iter().map(|(source, target, weight)| Edge {
                source: indices[source],
                target: indices[target],
                weight: *weight,
            }));
        }
        if input.undirected {
            let given = edges.len();
            edges.extend_from_within(..);
            edges[given..].par_iter_mut().for_each(|edge| std::mem::swap(&mut edge.source, &mut edge.target));
        }
        Ok(Graph { ids, edges, indices })
    }

    pub fn index_of(&self, id: u64) -> Option<usize> {
        self.indices.get(&id).copied()
    }
}

impl Piece {
    fn read(reader: &Reader, split: &Split) -> Result<Piece, Error> {
        let mut piece = Piece::default();
        reader.read(split, &mut |batch| {
            match batch {
                Batch::Edges { sources, targets, weights } => {
                    let edge = |at: usize| (sources[at], targets[at], *weights.get(at).unwrap_or(&1.0));
                    piece.edges.extend((0..sources.len()).map(edge));
                    piece.distinct_ids.extend(sources.iter().chain(targets));
                }
                Batch::Vertices(ids) => piece.distinct_ids.extend(ids),
            }
            ControlFlow::Continue(())
        })?;
        piece.distinct_ids.sort_unstable();
        piece.distinct_ids.dedup();
        piece.distinct_ids.shrink_to_fit();
        Ok(piece)
    }
}

/// Something from each edge, grouped by one of its ends.
pub(crate) struct Adjacency<T> {
    starts: Vec<usize>,
    entries: Vec<T>,
}

impl<T: Send> Adjacency<T> {
    pub fn new(
        graph: Graph,
        end: impl Fn(&Edge) -> usize + Sync,
        entry: impl Fn(&Edge) -> T + Sync,
    ) -> Adjacency<T> {
        let mut edges = graph.edges;
        edges.par_sort_unstable_by_key(&end);
        let start_of = |vertex| edges.partition_point(|edge| end(edge) < vertex);
        Adjacency {
            starts: (0..graph.ids.len() + 1).into_par_iter().map(start_of).collect(),
            entries: edges.par_iter().map(&entry).collect(),
        }
    }

    pub fn of(&self, vertex: usize) -> &[T] {
        &self.entries[self.starts[vertex]..self.starts[vertex + 1]]
    }
}
