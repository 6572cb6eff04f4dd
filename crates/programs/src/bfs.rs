use std::collections::BTreeSet;

use lockstep_program::{Delivery, Messages, Min, Parameters, Program, UNREACHED_HOPS, Vertex, VertexId};

/// The fewest edges on a path from any source, following their direction and ignoring their weights.
/// Where there is no path it is 2^63 - 1, as in LDBC Graphalytics.
pub struct BreadthFirst {
    sources: BTreeSet<VertexId>,
}

impl Program for BreadthFirst {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregator = ();

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(BreadthFirst { sources: parameters.required_vertices("source")? })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let mut depth = messages.combined();
        if vertex.superstep() == 0 {
            *vertex.value = UNREACHED_HOPS;
            if self.sources.contains(&vertex.id()) {
                depth = 0;
            }
        }
        if depth < *vertex.value {
            *vertex.value = depth;
            vertex.send_to_neighbours(depth + 1);
        }
        vertex.vote_to_halt();
    }

    #[inline]
    fn priority(&self, depth: &u64) -> f64 {
        *depth as f64
    }

    #[inline]
    fn is_superseded(&self, depth: &u64, known: &u64) -> bool {
        depth >= known
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.sources.iter().copied().collect()
    }
}
