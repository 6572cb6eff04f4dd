use lockstep_program::{Messages, Parameters, Program, Sum, Vertex, split_mix};

/// A vertex starts at its id. Each update adds the values over its in-edges to its own, modulo 2^64,
/// and takes SplitMix64's output for that state. One message lost or repeated changes the answer for
/// good, whereas PageRank would forget it.
pub struct Checksum {
    iterations: u64,
}

impl Program for Checksum {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Checksum { iterations: parameters.optional("iterations")?.unwrap_or(20) })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value = match vertex.superstep() {
            0 => vertex.id(),
            _ => split_mix(vertex.value.wrapping_add(messages.combined())),
        };
        if vertex.superstep() < self.iterations {
            vertex.send_to_neighbours(*vertex.value);
        } else {
            vertex.vote_to_halt();
        }
    }

    fn supersteps(&self) -> Option<u64> {
        Some(self.iterations.saturating_add(1))
    }
}
