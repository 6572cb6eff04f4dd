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
//!
//! In a small world the pivot's label reaches most vertices within a superstep or two. They then keep it to
//! themselves unless a neighbour lacks it, which skips most edges, as Afforest does (Sutton et al., 2018).

#[path = "../../../programs/src/order.rs"]
mod order;

use lockstep_program::{Edges, Max, Messages, Min, Parameters, Program, Signedness, Sum, Vertex, VertexId};

use self::order::Order;

/// Labels each vertex with the smallest id in its component, direction ignored.
#[derive(Default)]
pub struct Components {
    ids: Signedness,
}

// The stages, which all vertices go through together.
/// The pivot is found, ...
const ELECT: u32 = 0;
/// ... and its label spreads alone, for as long as its front grows fourfold and is small beside the graph.
const FLOOD: u32 = 1;
/// Labels spread, until none changes.
const HOOK: u32 = 2;
/// In this phase no vertex sends a label. The pivot's has just gone along two edges of each vertex, so most have it.
const HUSH: u32 = 3;
/// Those that still lack it tell their labels. Those that have it will reply if they hear one.
const CALL: u32 = 4;
/// The pivot's component is done, as an aggregator has its smallest id. In the others, ids go to the root, ...
const GATHER: u32 = 5;
/// ... which keeps the smallest, ...
const CHOOSE: u32 = 6;
/// ... for the rest to copy.
const COPY: u32 = 7;

const PIVOTS_LABEL: u64 = 0;
/// What a vertex hears from nobody. As a label it is the last, so it is never news.
const NOTHING: u64 = u64::MAX;

impl Program for Components {
    /// A label, and from [`GATHER`] on an id. After [`CHOOSE`] alone, it is an id's sort key.
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    /// How many vertices told their label, and the edges of those that took the pivot's. Then what all hand on from
    /// superstep to superstep: the stage, the pivot's degree and id, and the least sort key with the pivot's label.
    type Aggregator = (Sum<u64>, Sum<u64>, (Max<u32>, Max<(u64, VertexId)>, Min<u64>));

    const EDGES: Edges = Edges::Both;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Components { ids: parameters.signedness() })
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec![
            "vertices that told",
            "edges won",
            "stage",
            "pivot's degree and id",
            "smallest id with the pivot",
        ]
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (.., (last_stage, mut pivot, mut smallest)) = *vertex.aggregated();
        let stage = stage(vertex);
        let (order, before, heard) = (Order { pivot: pivot.1 }, *vertex.value, messages.combined());
        let mut value = before.min(heard);
        match stage {
            ELECT => (value, pivot) = (NOTHING, (vertex.out_degree(), vertex.id())),
            FLOOD if last_stage == ELECT && vertex.id() == order.pivot => value = PIVOTS_LABEL,
            FLOOD => {}
            HOOK..=CALL if before == PIVOTS_LABEL => {}
            HOOK..=CALL => value = hook(vertex, &order, heard),
            GATHER if before == PIVOTS_LABEL => {
                value = self.ids.sort_key(smallest);
                vertex.vote_to_halt();
            }
            GATHER => {
                value = order.id_of(before);
                let key = self.ids.sort_key(vertex.id());
                if key < self.ids.sort_key(value) {
                    vertex.send(value, key);
                }
            }
            CHOOSE => {
                value = self.ids.sort_key(before).min(heard);
                vertex.request(before);
            }
            COPY.. => {
                value = self.ids.sort_key(*vertex.response().expect("every vertex has asked its root"));
                vertex.vote_to_halt();
            }
        }
        *vertex.value = value;

        let tells = match (last_stage, stage) {
            // Even those that have told, as a superstep in which all send is the cheapest.
            (FLOOD, HOOK) => true,
            (CALL, HOOK) if before == PIVOTS_LABEL => heard != NOTHING,
            (_, FLOOD | HOOK) => value < before,
            (_, CALL) => value != PIVOTS_LABEL,
            _ => false,
        };
        if tells {
            vertex.send_to_neighbours(value);
        }
        let mut edges_won = 0;
        if stage < GATHER && value == PIVOTS_LABEL && value < before {
            (edges_won, smallest) = (vertex.out_degree(), smallest.min(self.ids.sort_key(vertex.id())));
        }
        vertex.aggregate((tells.into(), edges_won, (stage, pivot, smallest)));
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}

#[inline(always)]
fn stage(vertex: &Vertex<Components>) -> u32 {
    let (tellers, edges_won, (last_stage, ..)) = *vertex.aggregated();
    let (superstep, vertices) = (vertex.superstep(), vertex.vertex_count());
    match last_stage {
        _ if superstep == 0 => ELECT,
        FLOOD if (1 << (2 * superstep)..vertices / 64).contains(&edges_won) => FLOOD,
        HOOK if edges_won > 2 * vertices => HUSH,
        HOOK | CALL if tellers > 0 => HOOK,
        HOOK | CALL => GATHER,
        _ => last_stage + 1,
    }
}

/// Returns the vertex's next label. `heard` is the best from its neighbours and its descendants.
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
    // A root asks its best neighbour instead, which may have had a better label to keep quiet about.
    let parent = if label == own { heard } else { label };
    if label != PIVOTS_LABEL && parent != NOTHING {
        vertex.request(order.id_of(parent));
    }
    label
}
