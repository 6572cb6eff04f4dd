//! A user's program whose values are lists of ids: each vertex keeps those that link to it.

use lockstep::{Messages, NoCombiner, Parameters, Program, Vertex, VertexId};

struct Linkers {
    /// A vertex that must exist. It is read as a plain number, which only the engine can tell from a string's.
    needed: Option<VertexId>,
    sources: Vec<VertexId>,
    /// How many times a list has each linker.
    copies: usize,
}

impl Program for Linkers {
    type Value = Vec<VertexId>;
    type Message = VertexId;
    type Combiner = NoCombiner;
    type Aggregator = ();

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let sources = parameters.optional_vertices("source")?.unwrap_or_default();
        let copies = parameters.optional("copies")?.unwrap_or(1);
        Ok(Linkers { needed: parameters.optional("needed")?, sources, copies })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        if vertex.superstep() == 0 {
            vertex.send_to_neighbours(vertex.id());
        }
        vertex.value.extend(messages.flat_map(|linker| std::iter::repeat_n(linker, self.copies)));
        vertex.vote_to_halt();
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.sources.iter().copied().chain(self.needed).collect()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}

fn main() -> std::process::ExitCode {
    lockstep::main::<Linkers>()
}
