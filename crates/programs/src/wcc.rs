//! Connected components, in a number of supersteps that grows with the logarithm of the graph.
//!
//! Vertices are put in a scrambled order that starts with a *pivot*, the vertex of highest degree. Each
//! keeps as its label the first vertex that it knows of in its component, its *parent*, and tells its
//! neighbours of every change. That alone gives a component one label, after as many supersteps as it is
//! wide. Two steps of Shiloach and Vishkin's make it quick, much as in FastSV (Zhang, Azad and Hu, 2020):
//! a vertex takes its parent's label, which halves the way to the root of its tree, and passes any better
//! label on to its grandparent, which hooks the whole tree to another.
//!
//! The order is scrambled so that no numbering of the input is a bad one, and so that roots lie on all
//! workers rather than among the smallest ids. So a last step finds each component's smallest id.

use lockstep_program::{Edges, Max, Messages, Min, Parameters, Program, Sum, Vertex, VertexId};

/// Labels each vertex with the smallest id in its component, direction ignored.
pub struct Components;

// The stages, which all vertices go through together.
/// Find the pivot.
const ELECT: u32 = 0;
/// Only the pivot's label spreads. In a small world it soon has most vertices, and each sent but once.
const FLOOD: u32 = 1;
/// All other vertices tell their neighbours their own labels.
const ANNOUNCE: u32 = 2;
/// Until no label changes.
const HOOK: u32 = 3;
/// Ids go to their roots, ...
const GATHER: u32 = 4;
/// ... which keep the smallest, ...
const CHOOSE: u32 = 5;
/// ... for the others to copy.
const COPY: u32 = 6;

/// The flood goes on while each superstep multiplies what it has reached by this.
const FLOOD_GROWTH: u64 = 4;

impl Program for Components {
    /// A label, and in the end an id.
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    /// The pivot's degree and id, the stage, how many have the pivot's label, and how many changed theirs.
    type Aggregator = (Max<(u64, VertexId)>, Max<u32>, Sum<u64>, Sum<u64>);

    const EDGES: Edges = Edges::Both;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Components)
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let ((_, pivot), last_stage, flooded, changed) = *vertex.aggregated();
        let stage = match last_stage {
            _ if vertex.superstep() == 0 => ELECT,
            FLOOD if flooded >= FLOOD_GROWTH * flooded.saturating_sub(changed) => FLOOD,
            HOOK if changed > 0 => HOOK,
            _ => last_stage + 1,
        };
        let (id, before, heard) = (vertex.id(), *vertex.value, messages.combined());
        let order = Order { pivot };
        let mut label = if last_stage == ELECT { order.label_of(id) } else { before.min(heard) };
        match stage {
            ELECT => label = u64::MAX,
            FLOOD | ANNOUNCE => {
                if (label == 0 && before > 0) || (label > 0 && stage == ANNOUNCE) {
                    vertex.send_to_neighbours(label);
                }
            }
            HOOK => {
                let grandparent = vertex.response().copied().unwrap_or(before);
                if heard < grandparent && order.id_of(grandparent) != id {
                    vertex.send(order.id_of(grandparent), heard);
                }
                label = label.min(grandparent);
                if label < before {
                    vertex.send_to_neighbours(label);
                }
                if label > 0 && order.id_of(label) != id {
                    vertex.request(order.id_of(label));
                }
            }
            GATHER => {
                label = order.id_of(label);
                if id < label {
                    vertex.send(label, id);
                }
            }
            CHOOSE if before != id => vertex.request(before),
            CHOOSE => {}
            COPY.. => {
                label = vertex.response().copied().unwrap_or(label);
                vertex.vote_to_halt();
            }
        }
        *vertex.value = label;
        vertex.aggregate((
            (vertex.out_degree(), id),
            stage,
            u64::from(label == 0),
            u64::from(label < before),
        ));
    }
}

/// A bijection between ids and labels, in which the pivot's is 0.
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
