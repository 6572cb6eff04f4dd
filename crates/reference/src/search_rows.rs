//! The rows of a search, and the tree of shortest paths that they follow.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::adjacency::Adjacency;

/// Vertices are given by their indices.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Row {
    pub vertex: usize,
    pub source: Option<usize>,
    pub distance_bits: u64,
    pub predecessor: Option<usize>,
    pub path: Vec<usize>,
}

/// Returns each reached vertex's source and predecessor. Among the edges that give its distance exactly, it takes the
/// one from the least source if that counts, then with the fewest edges since the distance grew, then from the least id.
pub(crate) fn routes(
    edges: &Adjacency,
    distances: &[f64],
    sources: &[usize],
    by_source: bool,
) -> Vec<Option<(usize, usize)>> {
    let mut routes = vec![None; distances.len()];
    let start = |&source: &usize| Reverse((0, if by_source { source } else { 0 }, 0u64, source, source));
    let mut offers = BinaryHeap::from_iter(sources.iter().map(start));
    while let Some(Reverse((_, source, level_edges, predecessor, vertex))) = offers.pop() {
        if routes[vertex].is_some() {
            continue;
        }
        routes[vertex] = Some((source, predecessor));
        for (target, weight) in edges.weighted(vertex) {
            let distance = distances[vertex] + weight;
            if distance == distances[target]
                && distance.is_finite()
                && sources.binary_search(&target).is_err()
            {
                let level_edges = if distance == distances[vertex] { level_edges + 1 } else { 0 };
                offers.push(Reverse((distance.to_bits(), source, level_edges, vertex, target)));
            }
        }
    }
    routes
}
