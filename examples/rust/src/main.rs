//! Katz centrality: 1, plus the number of walks that end at a vertex, each weighed by `alpha` to the
//! power of its length. Walks longer than `iterations` are left out.

use lockstep::{Messages, Parameters, Program, Sum, Vertex};

struct Katz {
    alpha: f64,
    iterations: u64,
}

impl Program for Katz {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = ();

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let iterations = parameters.optional("iterations")?.unwrap_or(20);
        Ok(Katz { alpha: parameters.required("alpha")?, iterations })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value = 1.0 + self.alpha * messages.combined();
        if vertex.superstep() < self.iterations {
            vertex.send_to_neighbours(*vertex.value);
        } else {
            vertex.vote_to_halt();
        }
    }
}

fn main() -> std::process::ExitCode {
    lockstep::main::<Katz>()
}
