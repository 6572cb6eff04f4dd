//! Textbook algorithms. Each returns one value for each vertex, by index.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;

use crate::Error;
use crate::adjacency::{Adjacency, Direction};
use crate::graph::Graph;
use crate::program::UNTIL_CONVERGED;

/// Kahan's summation, whose error does not grow with the number of terms. That of a plain sum over a
/// hub's in-edges could use up the whole bound that the engine is held to.
pub(crate) fn compensated_sum(terms: impl Iterator<Item = f64>) -> f64 {
    let mut total = Compensated::default();
    terms.for_each(|term| total.add(term));
    total.sum
}

#[derive(Clone, Copy, Default)]
struct Compensated {
    sum: f64,
    excess: f64,
}

impl Compensated {
    fn add(&mut self, term: f64) {
        let corrected = term - self.excess;
        let next = self.sum + corrected;
        *self = Compensated { sum: next, excess: (next - self.sum) - corrected };
    }
}

/// How far rounding may move the sum of an update's changes in a job. It is usually about 1e-16.
const CHANGE_NOISE: f64 = 1e-14;

/// No job makes more updates to reach a tolerance, unless it is given a number of iterations.
const MOST_UPDATES: u64 = 100_000;

/// Power iteration from the preferences `p`, which go by the weights of the `seeds` or else are even:
/// `(1 - d) * p + d * (sum of rank * weight / out-weight over in-edges + dangling rank * p)`, never renormalised.
/// It ends early after the first update whose changes sum to less than `tolerance`.
/// With `initial` ranks it starts from those, and from `1/N` where there is none, all scaled to sum to 1.
///
/// It also gives the *close calls*: the other updates after which rounding could rightly have stopped a job.
pub(crate) fn pagerank(
    graph: &Graph,
    iterations: u64,
    damping: f64,
    tolerance: Option<f64>,
    seeds: Option<Vec<Option<f64>>>,
    initial: Option<Vec<Option<f64>>>,
) -> Result<(Vec<f64>, Vec<u64>), Error> {
    let vertices = graph.vertices.len();
    let sources = Adjacency::read(graph, Direction::In)?;
    let mut out_weights = vec![Compensated::default(); vertices];
    (0..vertices)
        .flat_map(|vertex| sources.weighted(vertex))
        .for_each(|(source, weight)| out_weights[source].add(weight));
    let out_weights: Vec<f64> = out_weights.into_iter().map(|total| total.sum).collect();
    let dangling: Vec<usize> = (0..vertices).filter(|&vertex| out_weights[vertex] == 0.0).collect();
    let seed_weight = compensated_sum(seeds.iter().flatten().flatten().copied());
    let preference = |vertex: usize| match &seeds {
        Some(seeds) => seeds[vertex].unwrap_or(0.0) / seed_weight,
        None => 1.0 / vertices as f64,
    };

    let mut ranks: Vec<f64> = (0..vertices).map(preference).collect();
    if let Some(initial) = initial {
        ranks
            .iter_mut()
            .zip(initial)
            .for_each(|(rank, given)| *rank = given.unwrap_or(1.0 / vertices as f64));
        let sum = compensated_sum(ranks.iter().copied());
        ranks.iter_mut().for_each(|rank| *rank /= sum);
    }
    let (mut answer, mut close_calls) = (None, Vec::new());
    for updates in 1..=if iterations == UNTIL_CONVERGED { MOST_UPDATES } else { iterations } {
        let dangling_rank = compensated_sum(dangling.iter().map(|&vertex| ranks[vertex]));
        let share = |(rank, &weight): (&f64, &f64)| if weight > 0.0 { rank / weight } else { 0.0 };
        let shares: Vec<f64> = ranks.par_iter().zip(&out_weights).map(share).collect();
        // A fraction of the out-weight is at most 1, so no magnitude of weights spoils this product.
        let carried = |(source, weight): (usize, f64)| match graph.is_weighted && weight > 0.0 {
            true => ranks[source] * (weight / out_weights[source]),
            false => shares[source] * weight,
        };
        let update = |vertex| {
            let linked_rank = compensated_sum(sources.weighted(vertex).map(carried));
            (1.0 - damping + damping * dangling_rank) * preference(vertex) + damping * linked_rank
        };
        let next = (0..vertices).into_par_iter().map(update).collect();
        let before = std::mem::replace(&mut ranks, next);
        let Some(tolerance) = tolerance.filter(|&tolerance| tolerance > 0.0) else { continue };
        let change = compensated_sum(ranks.iter().zip(&before).map(|(new, old)| (new - old).abs()));
        let stops_below = |limit| change < limit || updates == iterations;
        if answer.is_none() && stops_below(tolerance) {
            answer = Some(ranks.clone());
        } else if stops_below(tolerance + CHANGE_NOISE) {
            close_calls.push(updates);
        }
        if change < tolerance - CHANGE_NOISE {
            break;
        }
    }
    if answer.is_none() && iterations == UNTIL_CONVERGED {
        return Err(Error::BadProgram(format!(
            "the ranks do not reach --tolerance in {MOST_UPDATES} updates"
        )));
    }
    Ok((answer.unwrap_or(ranks), close_calls))
}

/// Dijkstra's algorithm. Rounded addition is monotonic, so it finds the least rounded sum too.
pub(crate) fn sssp(graph: &Graph, sources: &[usize]) -> Result<Vec<f64>, Error> {
    Ok(dijkstra(&Adjacency::read(graph, Direction::Out)?, graph.vertices.len(), sources, f64::INFINITY))
}

/// The distances that are beyond the `limit` may be too large.
pub(crate) fn dijkstra(targets: &Adjacency, vertices: usize, sources: &[usize], limit: f64) -> Vec<f64> {
    let mut distances = vec![f64::INFINITY; vertices];
    lower_distances(targets, &mut distances, sources, limit, |_, _| {});
    distances
}

/// Searches as far as the `sources` give less than the known `distances`, and tells `lowered` of each that it lowers.
pub(crate) fn lower_distances(
    targets: &Adjacency,
    distances: &mut [f64],
    sources: &[usize],
    limit: f64,
    mut lowered: impl FnMut(usize, f64),
) {
    sources.iter().for_each(|&source| distances[source] = 0.0);
    // Floats that are not negative are ordered as their bits are.
    let mut frontier: BinaryHeap<_> =
        sources.iter().map(|&source| Reverse((0f64.to_bits(), source))).collect();
    while let Some(Reverse((bits, vertex))) = frontier.pop() {
        let distance = f64::from_bits(bits);
        if distance > distances[vertex].min(limit) {
            continue;
        }
        for (target, weight) in targets.weighted(vertex) {
            if distance + weight < distances[target] {
                distances[target] = distance + weight;
                lowered(target, distances[target]);
                frontier.push(Reverse((distances[target].to_bits(), target)));
            }
        }
    }
}

/// Breadth-first search with a queue.
pub(crate) fn bfs(graph: &Graph, sources: &[usize]) -> Result<Vec<u64>, Error> {
    const UNREACHED: u64 = (1 << 63) - 1;
    let mut depths = vec![UNREACHED; graph.vertices.len()];
    let targets = Adjacency::read(graph, Direction::Out)?;
    sources.iter().for_each(|&source| depths[source] = 0);
    let mut queue = VecDeque::from_iter(sources.iter().copied());
    while let Some(vertex) = queue.pop_front() {
        for target in targets.of(vertex) {
            if depths[target] == UNREACHED {
                depths[target] = depths[vertex] + 1;
                queue.push_back(target);
            }
        }
    }
    Ok(depths)
}

/// Union-find with path halving, in one pass over the edges. The smaller root wins, so a parent is always
/// a smaller index in the same component, whichever thread wrote it last. Only joining needs compare-and-swap.
pub(crate) fn wcc(graph: &Graph) -> Result<Vec<u64>, Error> {
    let parents: Vec<AtomicU64> = (0..graph.vertices.len() as u64).map(AtomicU64::new).collect();
    let parent = |vertex: u64| &parents[vertex as usize];
    let root = |mut vertex: u64| loop {
        let above = parent(vertex).load(Relaxed);
        let two_above = parent(above).load(Relaxed);
        if above == two_above {
            return above;
        }
        parent(vertex).store(two_above, Relaxed);
        vertex = two_above;
    };
    graph.scan(|edges| {
        for edge in edges {
            let (mut one, mut other) = (root(edge.source as u64), root(edge.target as u64));
            while one != other
                && parent(one.max(other))
                    .compare_exchange(one.max(other), one.min(other), Relaxed, Relaxed)
                    .is_err()
            {
                (one, other) = (root(one), root(other));
            }
        }
    })?;
    // A parent comes before its children, so it has its label by then.
    let mut labels: Vec<u64> = parents.into_iter().map(AtomicU64::into_inner).collect();
    for (vertex, id) in graph.vertices.ids().enumerate() {
        let parent = labels[vertex] as usize;
        labels[vertex] = if parent == vertex { id } else { labels[parent] };
    }
    Ok(labels)
}

/// From its id, each vertex repeatedly becomes `split_mix(own value + the values over in-edges)`.
pub(crate) fn checksum(graph: &Graph, iterations: u64) -> Result<Vec<u64>, Error> {
    let mut values: Vec<u64> = graph.vertices.ids().collect();
    let sources = Adjacency::read(graph, Direction::In)?;
    for _ in 0..iterations {
        let update = |vertex: usize| {
            let received = sources.of(vertex).map(|source| values[source]);
            split_mix(received.fold(values[vertex], u64::wrapping_add))
        };
        values = (0..values.len()).into_par_iter().map(update).collect();
    }
    Ok(values)
}

/// The same, with a pass over the input for each update, and nothing held but two numbers a vertex.
pub(crate) fn streamed_checksum(graph: &Graph, iterations: u64) -> Result<Vec<u64>, Error> {
    let mut values = Vec::with_capacity(graph.vertices.len());
    values.extend(graph.vertices.ids());
    let mut received: Vec<AtomicU64> = bytemuck::zeroed_vec(values.len());
    for _ in 0..iterations {
        graph.scan(|edges| {
            for edge in edges {
                received[edge.target].fetch_add(values[edge.source], Relaxed);
            }
        })?;
        values.par_iter_mut().zip(&mut received).for_each(|(value, received)| {
            *value = split_mix(value.wrapping_add(std::mem::take(received.get_mut())));
        });
    }
    Ok(values)
}

/// The next output of SplitMix64 (Steele, Lea and Flood, 2014) in the given state.
pub(crate) fn split_mix(state: u64) -> u64 {
    let mut bits = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
