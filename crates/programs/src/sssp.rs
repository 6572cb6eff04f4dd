use std::collections::BTreeSet;

use lockstep_program::{Delivery, Messages, Min, Parameters, Program, Vertex, VertexId, Weights};

/// The least sum of weights along a path from any source, added up in `f64` from the source on;
/// infinity where there is no path. Rounded addition is monotone, so this is Dijkstra's answer bit for bit.
pub struct ShortestPaths {
    sources: BTreeSet<VertexId>,
}

impl Program for ShortestPaths {
    type Value = f64;
    type Message = f64;
    type Combiner = Min<f64>;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(ShortestPaths { sources: parameters.required_vertices("source")? })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let mut distance = messages.combined();
        if vertex.superstep() == 0 {
            *vertex.value = f64::INFINITY;
            if self.sources.contains(&vertex.id()) {
                distance = 0.0;
            }
        }
        if distance < *vertex.value {
            *vertex.value = distance;
            vertex.send_to_neighbours(distance);
        }
        vertex.vote_to_halt();
    }

    #[inline]
    fn along_edge(&self, distance: f64, weight: f64) -> f64 {
        distance + weight
    }

    #[inline]
    fn priority(&self, distance: &f64) -> f64 {
        *distance
    }

    #[inline]
    fn is_superseded(&self, distance: &f64, known: &f64) -> bool {
        distance >= known
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.sources.iter().copied().collect()
    }
}
