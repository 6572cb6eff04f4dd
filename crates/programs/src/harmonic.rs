//! Harmonic centrality by HyperBall (Boldi and Vigna, *In-core computation of geometric centralities with HyperBall*, 2013).
//!
//! After superstep `t`, a vertex's HyperLogLog counter holds the vertices from which it is at most `t` hops away. What
//! the counter's estimate gains in that superstep is so many vertices at `t` hops, and each adds `1/t`. Only a counter
//! that has changed is passed on, and the job ends when none has.
//!
//! The estimate is Ertl's (*New cardinality estimation algorithms for HyperLogLog sketches*, 2017). The classic one
//! switches formulas for small sets, and can fall when a vertex is added.

use lockstep_program::{
    Array, Max, Messages, NamedColumn, Output, Parameters, Program, Vertex, record, split_mix,
};

/// Estimates the sum of `1/hops` from every other vertex to each. A counter has room for `ROOM` registers.
pub struct Harmonic<const ROOM: usize> {
    seed: u64,
    /// A power of two. Any further room stays 0.
    registers: usize,
    /// For each number of empty registers, what they add to the sum of the others' `2^-register`.
    weights_of_empty: Vec<f64>,
    /// An estimate is this divided by that sum.
    scale: f64,
}

record! {
    /// Written as the centrality.
    #[derive(Clone, Default)]
    pub struct Ball<Counter> {
        counter: Counter,
        size: f64,
        centrality: f64,
    }
}

impl<Counter> Output for Ball<Counter> {
    fn columns(balls: &[Self]) -> Vec<NamedColumn> {
        f64::columns(&Vec::from_iter(balls.iter().map(|ball| ball.centrality)))
    }
}

impl<const ROOM: usize> Harmonic<ROOM> {
    /// The hash's low bits choose the register, which gets the position of the first 1 among the others.
    fn counter_of(&self, id: u64) -> Array<u8, ROOM> {
        let (hash, mask) = (split_mix(split_mix(self.seed) ^ id), self.registers as u64 - 1);
        let mut counter = Array::default();
        counter[(hash & mask) as usize] = (hash | mask).leading_zeros() as u8 + 1;
        counter
    }

    #[inline]
    fn estimate(&self, counter: &Array<u8, ROOM>) -> f64 {
        // Several sums let the additions overlap.
        let (mut sums, mut empty) = ([0.0; 8], 0);
        for registers in counter[..self.registers].as_chunks::<8>().0 {
            for (sum, &register) in sums.iter_mut().zip(registers) {
                let power = f64::from_bits((1023 - u64::from(register)) << 52);
                *sum += if register == 0 { 0.0 } else { power };
                empty += usize::from(register == 0);
            }
        }
        self.scale / (sums.iter().sum::<f64>() + self.weights_of_empty[empty])
    }
}

/// Ertl's σ(x) = x + x² + 2x⁴ + 4x⁸ + …, for x below 1.
fn sigma(x: f64) -> f64 {
    x + (0..40).map(|k| x.powf(2f64.powi(k + 1)) * 2f64.powi(k)).sum::<f64>()
}

impl<const ROOM: usize> Program for Harmonic<ROOM> {
    type Value = Ball<Array<u8, ROOM>>;
    type Message = Array<u8, ROOM>;
    type Combiner = Max<Array<u8, ROOM>>;
    type Aggregator = ();

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let registers: usize = parameters.optional("registers")?.unwrap_or(64);
        if !registers.is_power_of_two() || !(16..=ROOM).contains(&registers) {
            return Err(format!("--registers {registers}: must be a power of two from 16 to 1024"));
        }
        let count = registers as f64;
        Ok(Harmonic {
            seed: parameters.optional("seed")?.unwrap_or(0),
            registers,
            weights_of_empty: (0..registers).map(|empty| count * sigma(empty as f64 / count)).collect(),
            // This is the constant of Flajolet et al., with their correction for few registers.
            scale: count * count * 0.7213 / (1.0 + 1.079 / count),
        })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let hops = vertex.superstep();
        let heard = if hops == 0 { self.counter_of(vertex.id()) } else { messages.combined() };
        let known = &vertex.value.counter;
        let counter = Array::from_fn(|nth| known[nth].max(heard[nth]));
        if counter != *known {
            let size = self.estimate(&counter);
            let gain = if hops == 0 { 0.0 } else { (size - vertex.value.size) / hops as f64 };
            *vertex.value = Ball { counter, size, centrality: vertex.value.centrality + gain };
            vertex.send_to_neighbours(counter);
        }
        vertex.vote_to_halt();
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::Harness;

    use super::*;

    /// In a complete binary tree whose edges lead to the root, 2^t vertices are t hops from that.
    #[test]
    fn estimates_have_little_bias_and_the_error_that_their_registers_allow() {
        for (registers, depth) in [(16, 8), (64, 2), (64, 6), (64, 9), (256, 9)] {
            let exact: f64 = (1..=depth).map(|hops| 2f64.powi(hops) / f64::from(hops)).sum();
            let error = |seed: u64| {
                let options = [("registers", &*registers.to_string()), ("seed", &*seed.to_string())];
                let tree = (2..2 << depth).map(|id| (id, id / 2));
                let report =
                    Harness::<Harmonic<256>>::from_options(&options).unwrap().edges(tree).run().unwrap();
                report.values[&1].centrality / exact - 1.0
            };
            let (errors, deviation) =
                (Vec::from_iter((0..100).map(error)), 1.04 / f64::from(registers).sqrt());
            let mean = errors.iter().sum::<f64>() / 100.0;
            let spread = (errors.iter().map(|it| it * it).sum::<f64>() / 100.0).sqrt();
            assert!(
                mean.abs() < deviation / 3.0 && spread < 1.2 * deviation,
                "{registers}, {depth}: {mean}, {spread}"
            );
        }
    }
}
