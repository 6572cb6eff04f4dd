//! HyperBall's estimate of harmonic centrality, with the counters of all vertices updated in every round.

use rayon::prelude::*;

use crate::Error;
use crate::adjacency::{Adjacency, Direction};
use crate::algorithms::split_mix;
use crate::graph::Graph;

pub(crate) fn harmonic(graph: &Graph, registers: usize, seed: u64) -> Result<Vec<f64>, Error> {
    let sources = Adjacency::read(graph, Direction::In)?;
    let (index_bits, mut counters) = (registers.ilog2(), vec![0u8; graph.vertices.len() * registers]);
    for (counter, id) in counters.chunks_mut(registers).zip(graph.vertices.ids()) {
        let hash = split_mix(split_mix(seed) ^ id);
        counter[hash as usize % registers] = ((hash >> index_bits).leading_zeros() - index_bits + 1) as u8;
    }
    let mut centralities = vec![0.0; graph.vertices.len()];
    for hops in 1.. {
        let (mut next, of) = (counters.clone(), |vertex: usize| &counters[vertex * registers..][..registers]);
        next.par_chunks_mut(registers).zip(&mut centralities).enumerate().for_each(
            |(vertex, (union, centrality))| {
                for source in sources.of(vertex) {
                    union.iter_mut().zip(of(source)).for_each(|(own, other)| *own = (*own).max(*other));
                }
                if union != of(vertex) {
                    *centrality += (estimate(union) - estimate(of(vertex))) / f64::from(hops);
                }
            },
        );
        if next == counters {
            break;
        }
        counters = next;
    }
    Ok(centralities)
}

/// Ertl's estimator (2017, algorithm 6) without its term for full registers, and with the constant of Flajolet et al.
fn estimate(counter: &[u8]) -> f64 {
    let (count, mut histogram) = (counter.len() as f64, [0.0; 65]);
    counter.iter().for_each(|&register| histogram[usize::from(register)] += 1.0);
    let filled = histogram[1..].iter().rev().fold(0.0, |sum, registers| (sum + registers) / 2.0);
    let (mut power, mut factor, mut sigma) = (histogram[0] / count, 1.0, histogram[0] / count);
    while power > 0.0 {
        power *= power;
        (sigma, factor) = (sigma + power * factor, 2.0 * factor);
    }
    0.7213 / (1.0 + 1.079 / count) * count * count / (filled + count * sigma)
}
