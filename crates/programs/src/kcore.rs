//! Core numbers, by peeling (Matula and Beck, 1983).
//!
//! The vertices of degree `k` or less are peeled off, which lowers their neighbours' degrees. When there are none left, the
//! master step raises `k` and wakes all vertices. So each edge carries two messages in the whole job. Only every sixteenth
//! level wakes the vertices whose degrees are still far above `k`.

use lockstep_program::{
    Aggregate, Broadcast, Column, Edges, InEdges, Master, Messages, Min, NamedColumn, Output, Parameters,
    Program, Sum, Vertex, record,
};

use crate::neighbours::neighbours;

/// Gives each vertex the greatest `k` such that it is in a subgraph where all have `k` neighbours or more. Direction,
/// self-loops and duplicate edges change nothing.
pub struct CoreNumbers;

/// A level that is a multiple of this wakes all vertices that stay. The others wake only those that are due before the next such.
const WINDOW_LEVELS: u64 = 16;

/// Returns the least degree of the vertices that level `k` leaves asleep.
#[inline]
fn horizon(k: u64) -> u64 {
    if k.is_multiple_of(WINDOW_LEVELS) { u64::MAX } else { k.next_multiple_of(WINDOW_LEVELS) }
}

record! {
    /// It is written as its number.
    #[derive(Clone, Copy, Default)]
    pub struct Core {
        /// Until the vertex is peeled, this counts its neighbours that are not.
        number: u64,
        is_peeled: bool,
    }
}

impl Program for CoreNumbers {
    type Value = Core;
    /// So many of the receiver's neighbours have been peeled.
    type Message = u64;
    type Combiner = Sum<u64>;
    /// The least degree of the vertices that were called and stay, a bound on that of all that stay, and `k`.
    type Aggregator = (Min<u64>, Broadcast<u64>, Broadcast<u64>);

    const EDGES: Edges = Edges::Own;
    const IN_EDGES: InEdges = InEdges::Listed;
    const SENDS_BY_ID: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(CoreNumbers)
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        vertex.vote_to_halt();
        if vertex.value.is_peeled {
            return;
        }
        if vertex.superstep() == 0 {
            vertex.value.number = neighbours(vertex).count() as u64;
        }
        vertex.value.number -= messages.combined();
        let k = vertex.aggregated().2;
        if vertex.value.number > k {
            if vertex.value.number < horizon(k) {
                vertex.aggregate((vertex.value.number, 0, 0));
            }
            return;
        }
        // Even if no neighbour is left, since the count of messages would otherwise depend on their order.
        neighbours(vertex).for_each(|(neighbour, _)| vertex.send(neighbour, 1));
        *vertex.value = Core { number: k, is_peeled: true };
    }

    fn master(&self, master: &mut Master<Self>) {
        let (least, bound, k) = *master.aggregated;
        // A bound that is not above `k` is of an earlier level.
        let bound = if bound > k { bound.min(least) } else { least.min(horizon(k)) };
        master.aggregated.1 = bound;
        if !master.has_messages() && bound < u64::MAX {
            master.aggregated.2 = bound;
            master.wake_all();
        }
    }

    fn takes_messages_early(&self, superstep: u64, _: &Aggregate<Self>) -> bool {
        superstep > 0
    }

    #[inline]
    fn is_idle(&self, core: &Core, &(.., k): &Aggregate<Self>) -> bool {
        core.is_peeled || core.number >= horizon(k)
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec!["least degree", "next k", "k"]
    }
}

impl Output for Core {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::U64(values.iter().map(|core| core.number).collect()))]
    }
}
