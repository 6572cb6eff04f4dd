use std::cmp::Reverse;

use lockstep_program::{Edges, Messages, NoCombiner, Parameters, Program, Signedness, Vertex, VertexId};

use crate::tally::tally;

/// Communities by label propagation (Raghavan, Albert and Kumara, 2007), as LDBC Graphalytics defines it.
///
/// A vertex's label starts as its id. In each update, all at once take the label that is most frequent at the
/// other ends of their in-edges and out-edges, and of several such the smallest. Each edge counts, so a neighbour
/// that is linked both ways counts twice, and so does a self-loop. A vertex without edges keeps its id.
pub struct Communities {
    iterations: u64,
    ids: Signedness,
}

impl Program for Communities {
    type Value = VertexId;
    type Message = VertexId;
    type Combiner = NoCombiner;
    type Aggregator = ();

    const EDGES: Edges = Edges::Both;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Communities {
            iterations: parameters.optional("iterations")?.unwrap_or(10),
            ids: parameters.signedness(),
        })
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let commonest =
            tally(messages).max_by_key(|&(label, count)| (count, Reverse(self.ids.sort_key(label))));
        *vertex.value = commonest.map_or_else(|| vertex.id(), |(label, _)| label);
        if vertex.superstep() < self.iterations {
            vertex.send_to_neighbours(*vertex.value);
        } else {
            vertex.vote_to_halt();
        }
    }

    fn supersteps(&self) -> Option<u64> {
        Some(self.iterations.saturating_add(1))
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}
