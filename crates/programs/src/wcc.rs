//! Connected components, in a number of supersteps that grows with the logarithm of the graph.
//!
//! Vertices are put in a scrambled order that starts with a *pivot*, the vertex of highest degree. A vertex's
//! *label* is the place in that order of its *parent*, the first vertex that it knows to be in its component.
//! It tells its neighbours of every change, and that alone makes the answer right, after as many supersteps as
//! a component is wide. Two steps of Shiloach and Vishkin's make it quick, much as in FastSV (Zhang, Azad and
//! Hu, 2020): a vertex takes its parent's label, which halves the way to the root of its tree, and passes
//! a still better one on to its grandparent, which hooks the whole tree to another.
//!
//! The order is scrambled so that sorted ids are no special case, and so that roots, which all their
//! trees ask for, lie on all workers rather than among the smallest ids.

use lockstep_program::{Edges, Max, Messages, Min, Parameters, Program, Sum, Vertex, VertexId};

/// Labels each vertex with the smallest id in its component, direction ignored.
pub struct Components;

// The stages, which all vertices go through together.
/// The pivot is found.
const ELECT: u32 = 0;
/// Its label spreads alone, for as long as each superstep more than triples the vertices that have it.
/// In a small world that is nearly all of them, and each sends only once.
const FLOOD: u32 = 1;
/// All labels spread, until none changes.
const HOOK: u32 = 2;
/// The pivot's component is done, as an aggregator has its smallest id. In the others, ids go to the root, ...
const GATHER: u32 = 3;
/// ... which keeps the smallest, ...
const CHOOSE: u32 = 4;
/// ... for the rest to copy.
const COPY: u32 = 5;

const PIVOTS_LABEL: u64 = 0;

impl Program for Components {
    /// A label, and from [`GATHER`] on an id.
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    /// How many labels changed, and then what all vertices hand on from superstep to superstep: the stage, the
    /// pivot's degree and id, how many changes there were before, and the smallest id with the pivot's label.
    type Aggregator = (Sum<u64>, (Max<u32>, Max<(u64, VertexId)>, Max<u64>, Min<VertexId>));

    const EDGES: Edges = Edges::Both;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Components)
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (changes, (last_stage, mut pivot, earlier_changes, mut smallest)) = *vertex.aggregated();
        let stage = match last_stage {
            _ if vertex.superstep() == 0 => ELECT,
            FLOOD if changes > 2 * earlier_changes => FLOOD,
            HOOK if changes > 0 => HOOK,
            _ => last_stage + 1,
        };
        let (order, before, heard) = (Order { pivot: pivot.1 }, *vertex.value, messages.combined());
        let best = before.min(heard);
        *vertex.value = match stage {
            ELECT => {
                pivot = (vertex.out_degree(), vertex.id());
                u64::MAX
            }
            FLOOD if last_stage == ELECT && vertex.id() == order.pivot => PIVOTS_LABEL,
            FLOOD => best,
            HOOK if before == PIVOTS_LABEL => before,
            HOOK => hook(vertex, &order, heard),
            GATHER if before == PIVOTS_LABEL => {
                vertex.vote_to_halt();
                smallest
            }
            GATHER => {
                let (id, root) = (vertex.id(), order.id_of(before));
                if id < root {
                    vertex.send(root, id);
                }
                root
            }
            CHOOSE => {
                vertex.request(before);
                best
            }
            COPY.. => {
                vertex.vote_to_halt();
                *vertex.response().expect("every vertex has asked its root")
            }
        };
        let changed = stage <= HOOK && *vertex.value < before;
        if changed {
            vertex.send_to_neighbours(*vertex.value);
            if *vertex.value == PIVOTS_LABEL {
                smallest = smallest.min(vertex.id());
            }
        }
        vertex.aggregate((changed.into(), (stage, pivot, earlier_changes + changes, smallest)));
    }
}

/// Gives the vertex's next label. `heard` is the best from its neighbours and its descendants.
#[inline(always)]
fn hook(vertex: &mut Vertex<Components>, order: &Order, heard: u64) -> u64 {
    let own = order.label_of(vertex.id());
    let mut label = own.min(*vertex.value).min(heard);
    if let Some(&grandparent) = vertex.response() {
        if heard < grandparent {
            vertex.send(order.id_of(grandparent), heard);
        }
        label = label.min(grandparent);
    }
    if label != own && label != PIVOTS_LABEL {
        vertex.request(order.id_of(label));
    }
    label
}

/// A bijection between ids and labels, in which the pivot has [`PIVOTS_LABEL`].
struct Order {
    pivot: VertexId,
}

impl Order {
    /// Their product is 1, modulo 2^64.
    const FACTORS: (u64, u64) = (0x9e37_79b9_7f4a_7c15, 0xf1de_83e1_9937_733d);

    fn label_of(&self, id: VertexId) -> u64 {
        Order::scramble(id ^ self.pivot, Order::FACTORS.0)
    }

    fn id_of(&self, label: u64) -> VertexId {
        Order::scramble(label, Order::FACTORS.1) ^ self.pivot
    }

    fn scramble(bits: u64, factor: u64) -> u64 {
        let product = bits.wrapping_mul(factor);
        (product ^ (product >> 32)).wrapping_mul(factor)
    }
}
