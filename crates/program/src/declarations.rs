//! What a program asks of the engine, gathered in one value.

use crate::{Combiner, Delivery, Edges, InEdges, Program, Weights};

/// The constants of a [`Program`], which says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declarations {
    pub edges: Edges,
    pub in_edges: InEdges,
    pub weights: Weights,
    pub delivery: Delivery,
    /// Whether it has a combiner.
    pub combines: bool,
    pub sends_by_id: bool,
    pub requests: bool,
    pub views_neighbours: bool,
    pub changes_graph: bool,
}

impl Declarations {
    /// Does not compile unless they [agree](Self::agree).
    pub const fn of<P: Program>() -> Declarations {
        const {
            let declarations = Declarations {
                edges: P::EDGES,
                in_edges: P::IN_EDGES,
                weights: P::WEIGHTS,
                delivery: P::DELIVERY,
                combines: <P::Combiner as Combiner<P::Message>>::COMBINES,
                sends_by_id: P::SENDS_BY_ID,
                requests: P::REQUESTS,
                views_neighbours: P::VIEWS_NEIGHBOURS,
                changes_graph: P::CHANGES_GRAPH,
            };
            assert!(
                declarations.agree(),
                "a program with Delivery::AnyOrder has a combiner, sends only to all neighbours, ignores in-edges, and \
                 neither views neighbours nor changes the graph"
            );
            declarations
        }
    }

    /// Whether one program can have them all.
    pub const fn agree(&self) -> bool {
        let sends_singly = self.sends_by_id || self.requests || matches!(self.edges, Edges::Own);
        let needs_barriers = self.views_neighbours || self.changes_graph;
        matches!(self.delivery, Delivery::NextSuperstep)
            || (self.combines
                && !sends_singly
                && !needs_barriers
                && matches!(self.in_edges, InEdges::Ignored))
    }
}
