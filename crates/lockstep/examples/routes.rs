//! Finds a route of the fewest hops from `--from` to `--to`, and to every vertex that is no farther.
//! Values and messages are routes, so they vary in size.

use lockstep::{Edges, Master, Max, Messages, NoCombiner, Parameters, Program, Vertex, VertexId};

pub struct Routes {
    from: VertexId,
    to: VertexId,
}

impl Program for Routes {
    type Value = Vec<VertexId>;
    type Message = Vec<VertexId>;
    type Combiner = NoCombiner;
    /// 1 in the superstep in which `to` is reached.
    type Aggregator = Max<u64>;

    const EDGES: Edges = Edges::Own;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Routes { from: parameters.required_vertex("from")?, to: parameters.required_vertex("to")? })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, mut messages: Messages<Self>) {
        let heard = if vertex.id() == self.from { Some(Vec::new()) } else { messages.next() };
        if let Some(mut route) = heard.filter(|_| vertex.value.is_empty()) {
            route.push(vertex.id());
            for edge in vertex.edges().filter(|edge| !route.contains(&edge.target)) {
                vertex.send_along(edge, route.clone());
            }
            vertex.aggregate((vertex.id() == self.to).into());
            *vertex.value = route;
        }
        vertex.vote_to_halt();
    }

    fn master(&self, master: &mut Master<Self>) {
        if *master.aggregated == 1 {
            master.end_job();
        }
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        vec![self.from, self.to]
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}

fn main() -> std::process::ExitCode {
    lockstep::main::<Routes>()
}
