use lockstep_program::{Edges, Messages, Min, Parameters, Program, Vertex, VertexId};

/// Labels each vertex with the smallest id in its component, direction ignored. A label moves one
/// edge a superstep, so this takes about as many supersteps as the widest component's diameter.
pub struct Components;

impl Program for Components {
    type Value = VertexId;
    type Message = VertexId;
    type Combiner = Min<VertexId>;
    type Aggregator = ();

    const EDGES: Edges = Edges::Both;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Components)
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let first = vertex.superstep() == 0;
        let label = if first { vertex.id() } else { messages.combined() };
        if first || label < *vertex.value {
            *vertex.value = label;
            vertex.send_to_neighbours(label);
        }
        vertex.vote_to_halt();
    }
}
