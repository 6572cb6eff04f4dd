//! Textbook algorithms. Each returns one value for each vertex, by index.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rayon::prelude::*;

use crate::graph::{Adjacency, Graph};

/// Kahan's summation, whose error does not grow with the number of terms. That of a plain sum over a
/// hub's in-edges could use up the whole bound that the engine is held to.
pub(crate) fn compensated_sum(terms: impl Iterator<Item = f64>) -> f64 {
    let (mut sum, mut excess) = (0.0, 0.0);
    for term in terms {
        let corrected = term - excess;
        let next = sum + corrected;
        excess = (next - sum) - corrected;
        sum = next;
    }
    sum
}

/// Power iteration from 1/N, never renormalised:
/// `(1 - d) / N + d * (sum of rank / out-degree over in-edges + dangling rank / N)`.
/// It ends early after the first update whose changes sum to less than `tolerance`.
pub(crate) fn pagerank(graph: Graph, iterations: u64, damping: f64, tolerance: Option<f64>) -> Vec<f64> {
    let vertices = graph.ids.len();
    let mut out_degrees = vec![0u64; vertices];
    graph.edges.iter().for_each(|edge| out_degrees[edge.source] += 1);
    let sources = Adjacency::new(graph, |edge| edge.target, |edge| edge.source);
    let dangling: Vec<usize> = (0..vertices).filter(|&vertex| out_degrees[vertex] == 0).collect();

    let n = vertices as f64;
    let mut ranks = vec![1.0 / n; vertices];
    for _ in 0..iterations {
        let dangling_rank = compensated_sum(dangling.iter().map(|&vertex| ranks[vertex]));
        let shares: Vec<f64> =
            ranks.par_iter().zip(&out_degrees).map(|(rank, &degree)| rank / degree as f64).collect();
        let update = |vertex| {
            let linked_rank = compensated_sum(sources.of(vertex).iter().map(|&source| shares[source]));
            (1.0 - damping) / n + damping * (linked_rank + dangling_rank / n)
        };
        let before = std::mem::replace(&mut ranks, (0..vertices).into_par_iter().map(update).collect());
        let changes = ranks.iter().zip(&before).map(|(new, old)| (new - old).abs());
        if tolerance.is_some_and(|tolerance| compensated_sum(changes) < tolerance) {
            break;
        }
    }
    ranks
}

/// Dijkstra's algorithm. Rounded addition is monotonic, so it finds the least rounded sum too.
pub(crate) fn sssp(graph: Graph, source: usize) -> Vec<f64> {
    let mut distances = vec![f64::INFINITY; graph.ids.len()];
    let targets = Adjacency::new(graph, |edge| edge.source, |edge| (edge.target, edge.weight));
    distances[source] = 0.0;
    // Floats that are not negative are ordered as their bits are.
    let mut frontier = BinaryHeap::from([Reverse((0f64.to_bits(), source))]);
    while let Some(Reverse((bits, vertex))) = frontier.pop() {
        let distance = f64::from_bits(bits);
        if distance > distances[vertex] {
            continue;
        }
        for &(target, weight) in targets.of(vertex) {
            if distance + weight < distances[target] {
                distances[target] = distance + weight;
                frontier.push(Reverse((distances[target].to_bits(), target)));
            }
        }
    }
    distances
}

/// Union-find with path halving, in which the smaller root wins.
pub(crate) fn wcc(graph: Graph) -> Vec<u64> {
    fn root(parents: &mut [usize], mut vertex: usize) -> usize {
        while parents[vertex] != vertex {
            parents[vertex] = parents[parents[vertex]];
            vertex = parents[vertex];
        }
        vertex
    }
    let mut parents: Vec<usize> = (0..graph.ids.len()).collect();
    for edge in &graph.edges {
        let (one, other) = (root(&mut parents, edge.source), root(&mut parents, edge.target));
        parents[one.max(other)] = one.min(other);
    }
    (0..graph.ids.len()).map(|vertex| graph.ids[root(&mut parents, vertex)]).collect()
}

/// From its id, each vertex repeatedly becomes `split_mix(own value + the values over in-edges)`.
pub(crate) fn checksum(graph: Graph, iterations: u64) -> Vec<u64> {
    let mut values = graph.ids.clone();
    let sources = Adjacency::new(graph, |edge| edge.target, |edge| edge.source);
    for _ in 0..iterations {
        let update = |vertex: usize| {
            let received = sources.of(vertex).iter().map(|&source| values[source]);
            split_mix(received.fold(values[vertex], u64::wrapping_add))
        };
        values = (0..values.len()).into_par_iter().map(update).collect();
    }
    values
}

/// The next output of SplitMix64 (Steele, Lea and Flood, 2014) in the given state.
fn split_mix(state: u64) -> u64 {
    let mut bits = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
