//! What the per-vertex function can do with its vertex and its messages.

use std::fmt::Display;

use crate::change::Change;
use crate::program::{Given, Unread};
use crate::{
    Aggregate, Combiner, Edge, EdgeProperties, Edges, Fold, InEdges, Messages, Number, Program,
    PropertyOwner, PropertyType, Random, TriangleCount, Vertex, VertexId, VertexProperty, combine_all, fail,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct InEdge {
    pub source: VertexId,
    /// It is 1 if the input gives none, or the program ignores weights.
    pub weight: f64,
}

impl<'a, P: Program> Vertex<'a, P> {
    #[inline]
    pub fn id(&self) -> VertexId {
        self.host.id(self.index)
    }

    /// Counts from 0.
    #[inline]
    pub fn superstep(&self) -> u64 {
        self.superstep.number
    }

    /// Returns the number of vertices in the whole graph, as it is now.
    #[inline]
    pub fn vertex_count(&self) -> u64 {
        self.superstep.vertex_count
    }

    /// The number that the job's `--initial` files give this vertex, as an `f64`, `u64` or `i64`. `None` for a
    /// vertex that they do not name. The program must ask [`Parameters::has_initial_values`](crate::Parameters).
    /// The job fails if an integer is wanted and the number is no such integer.
    ///
    /// # Panics
    /// After superstep 0.
    #[inline]
    pub fn initial<T: TryFrom<Number, Error: Display>>(&self) -> Option<T> {
        Some(
            T::try_from(self.given().initial?).unwrap_or_else(|why| fail(format!("its initial value {why}"))),
        )
    }

    /// Returns the vertex's weight in the job's `--seeds` table, or `None` if it is no seed. The weights are scaled to
    /// sum to 1. The program must ask [`Parameters::has_seeds`](crate::Parameters::has_seeds).
    ///
    /// # Panics
    /// After superstep 0.
    #[inline]
    pub fn seed_weight(&self) -> Option<f64> {
        self.given().seed_weight
    }

    /// Returns whether the job's `--targets` table lists the vertex. The program must ask
    /// [`Parameters::has_targets`](crate::Parameters::has_targets).
    ///
    /// # Panics
    /// After superstep 0.
    #[inline]
    pub fn is_target(&self) -> bool {
        self.given().is_target
    }

    #[inline]
    fn given(&self) -> Given {
        assert!(self.superstep() == 0, "initial values, seeds and targets can be read only in superstep 0");
        self.host.given(self.index)
    }

    /// Returns one of the vertex's [properties](Program::properties), or `None` if `--vertices` has no row for it.
    #[inline]
    pub fn property<T: PropertyType>(&self, property: VertexProperty<T>) -> Option<T> {
        self.host.properties().get(PropertyOwner::Vertex, (self.index, 0), property.0)
    }

    /// Returns the out-edges with their [properties](Program::properties), in the order of [`Self::edges`]. The vertex stays
    /// free to send meanwhile.
    pub fn edge_properties(&self) -> impl Iterator<Item = EdgeProperties> + use<P> {
        let (source, vertex) = (self.host.properties().clone(), self.index);
        (0..self.out_degree).map_while(move |nth| EdgeProperties::new(&source, (vertex, nth)))
    }

    /// Returns random numbers that depend on nothing but the `seed`, this vertex's id and the superstep, so that any
    /// workers and any recovery give the same. Asking twice in one superstep gives the same stream twice.
    #[inline]
    pub fn random(&self, seed: u64) -> Random {
        Random::new(seed, self.id(), self.superstep())
    }

    /// How many messages [`Self::send_to_neighbours`] sends. Duplicate edges and self-loops count.
    #[inline]
    pub fn out_degree(&self) -> u64 {
        self.out_degree
    }

    /// Out-edge number `nth`, below [`Self::out_degree`]. The program must declare [`Edges::Own`].
    pub fn edge(&self, nth: u64) -> Edge {
        const { assert!(matches!(P::EDGES, Edges::Own), "a program that reads its edges declares Edges::Own") };
        assert!(nth < self.out_degree, "there is no edge {nth} among {}", self.out_degree);
        (self.edge)(nth)
    }

    /// All out-edges, in ascending order of target on any number of workers. The vertex stays free to send
    /// meanwhile. The program must declare [`Edges::Own`].
    pub fn edges(&self) -> impl Iterator<Item = Edge> + use<'a, P> {
        const { assert!(matches!(P::EDGES, Edges::Own), "a program that reads its edges declares Edges::Own") };
        (0..self.out_degree).map(self.edge)
    }

    /// Sends `message`, as it is, along one of [`Self::edges`]. The program must declare [`Edges::Own`].
    #[inline]
    pub fn send_along(&mut self, edge: Edge, message: P::Message) {
        const { assert!(matches!(P::EDGES, Edges::Own), "a program that sends along an edge declares Edges::Own") };
        self.host.send(edge.target, message);
    }

    /// Sends `message` along every edge, through [`Program::along_edge`] if weights are used.
    /// This is by far the cheapest way to send: it records one value, and the engine does the rest.
    #[inline]
    pub fn send_to_neighbours(&mut self, message: P::Message) {
        if let Some(earlier) = self.outcome.to_neighbours.replace(message) {
            self.host.send_to_neighbours(self.index, earlier);
        }
    }

    /// Returns how many messages [`Self::send_to_in_neighbours`] sends. The program must declare [`Program::IN_EDGES`].
    #[inline]
    pub fn in_degree(&self) -> u64 {
        const {
            assert!(
                !matches!(P::IN_EDGES, InEdges::Ignored),
                "a program that counts in-edges declares IN_EDGES"
            )
        };
        self.host.in_degree(self.index)
    }

    /// Returns all in-edges, in ascending order of source. The vertex stays free to send meanwhile. The program must
    /// declare [`InEdges::Listed`].
    pub fn in_edges(&self) -> impl Iterator<Item = InEdge> + use<'a, P> {
        const { assert!(P::IN_EDGES.are_listed(), "a program that lists in-edges declares InEdges::Listed") };
        let reversed = (self.out_degree..self.out_degree + self.in_degree()).map(self.edge);
        reversed.map(|Edge { target, weight }| InEdge { source: target, weight })
    }

    /// Sends `message` back along every in-edge, through [`Program::along_edge`] if weights are used. The program must
    /// declare [`InEdges::Followed`].
    #[inline]
    pub fn send_to_in_neighbours(&mut self, message: P::Message) {
        const {
            assert!(
                P::IN_EDGES.are_followed(),
                "a program that sends along in-edges declares InEdges::Followed"
            )
        };
        self.host.send_to_in_neighbours(self.index, message);
    }

    /// Sends `message` to any vertex. The job fails if there is none with that id, unless the program
    /// [drops such messages](Program::drops_unknown_ids). It must declare [`Program::SENDS_BY_ID`].
    #[inline]
    pub fn send(&mut self, to: VertexId, message: P::Message) {
        const { assert!(P::SENDS_BY_ID, "a program that sends to an id declares SENDS_BY_ID") };
        self.host.send(to, message);
    }

    /// Asks for the value that any vertex has at the end of this superstep, without waking it. A later request
    /// replaces an earlier one. Those for one id are merged, so a whole graph may ask for the same. The job
    /// fails if there is no such vertex, unless the program [drops such requests](Program::drops_unknown_ids). It must
    /// declare [`Program::REQUESTS`].
    #[inline]
    pub fn request(&mut self, of: VertexId) {
        const { assert!(P::REQUESTS, "a program that requests values declares REQUESTS") };
        self.host.request(self.index, of);
    }

    /// What this vertex requested in the superstep before. It is no message, and wakes nobody.
    #[inline]
    pub fn response(&self) -> Option<&P::Value> {
        self.host.response(self.index)
    }

    /// Returns all out-edges in ascending order of target, each with the [view](Program::view) of the value that its target
    /// had when this superstep began. The program must declare [`Program::VIEWS_NEIGHBOURS`].
    ///
    /// # Panics
    /// Unless the superstep [needs views](Program::needs_views).
    #[inline]
    pub fn neighbours(&self) -> impl Iterator<Item = (Edge, P::Message)> + use<P> {
        const { assert!(P::VIEWS_NEIGHBOURS, "a program that views its neighbours declares VIEWS_NEIGHBOURS") };
        let all = self.host.neighbourhoods().expect("needs_views is false in this superstep").clone();
        (all.bounds[self.index] as usize..all.bounds[self.index + 1] as usize).map(move |edge| {
            let (mirror, weight) =
                (all.mirrors[edge] as usize, all.weights.get(edge).copied().unwrap_or(1.0));
            (Edge { target: all.ids[mirror], weight }, all.views[mirror].clone())
        })
    }

    /// Returns the count that the program has [asked for](Program::TRIANGLES), in superstep 0. It returns `None` for all vertices
    /// if a worker lacks the memory to count, with `--strict`, and in the harness.
    #[inline]
    pub fn triangles(&self) -> Option<TriangleCount> {
        const {
            assert!(
                P::TRIANGLES.is_some() && matches!(P::EDGES, Edges::Own) && P::IN_EDGES.are_listed(),
                "a program that counts triangles declares TRIANGLES, Edges::Own and InEdges::Listed"
            )
        };
        self.host.triangles(self.index)
    }

    /// Removes all of this vertex's edges to `target`, but none that lead back. See [`Program::CHANGES_GRAPH`].
    #[inline]
    pub fn remove_edges(&mut self, target: VertexId) {
        self.change(Change::RemoveEdges { target });
    }

    /// Adds an edge from this vertex to any other, but none that leads back. The weight counts as 1 if the program ignores
    /// weights. See [`Program::CHANGES_GRAPH`].
    #[inline]
    pub fn add_edge(&mut self, target: VertexId, weight: f64) {
        self.change(Change::AddEdge { target, weight });
    }

    /// Puts this vertex in one *group* with any `other`, and so with all that are contracted with either. A group becomes one
    /// vertex, with the id and the value of its smallest member, and the edges and messages of all. Edges within it become
    /// self-loops. The other members get their results from [`Program::expand`]. See [`Program::CHANGES_GRAPH`].
    #[inline]
    pub fn contract_with(&mut self, other: VertexId) {
        self.change(Change::ContractWith(other));
    }

    /// Removes this vertex with its edges in both directions, and drops its messages. Its value is then its result. If it is
    /// contracted in the same superstep, its whole group is removed. See [`Program::CHANGES_GRAPH`].
    #[inline]
    pub fn remove(&mut self) {
        self.change(Change::Remove);
    }

    #[inline]
    fn change(&mut self, change: Change) {
        const { assert!(P::CHANGES_GRAPH, "a program that changes the graph declares CHANGES_GRAPH") };
        self.host.change(self.index, change);
    }

    /// Contributes to what [`Self::aggregated`] gives in the next superstep.
    #[inline]
    pub fn aggregate(&mut self, item: Aggregate<P>) {
        P::Aggregator::fold(self.aggregate, item);
    }

    /// The fold of all contributions of the superstep before, as [`Program::master`] left it. In superstep 0,
    /// the identity.
    #[inline]
    pub fn aggregated(&self) -> &Aggregate<P> {
        &self.superstep.aggregated
    }

    /// Sleeps from the next superstep on, until a message arrives.
    #[inline]
    pub fn vote_to_halt(&mut self) {
        self.outcome.halted = true;
    }
}

impl<'a, P: Program> Messages<'a, P> {
    /// All of them merged by the program's combiner; its identity if there are none.
    #[inline]
    pub fn combined(self) -> P::Message {
        const { assert!(<P::Combiner as Combiner<P::Message>>::COMBINES, "this program has no combiner") };
        match self.unread {
            Unread::Combined { total, .. } => total,
            Unread::Singly(messages) => combine_stream::<P>(None, messages),
        }
    }

    /// As [`Self::combined`], but `None` if there are none.
    #[inline(always)]
    pub fn combined_if_any(self) -> Option<P::Message> {
        const { assert!(<P::Combiner as Combiner<P::Message>>::COMBINES, "this program has no combiner") };
        match self.unread {
            Unread::Combined { total, any } => any.then_some(total),
            Unread::Singly(messages) => Some(combine_stream::<P>(Some(messages.next()?), messages)),
        }
    }
}

/// Out of line, so that the usual case above stays small enough to inline.
#[inline(never)]
fn combine_stream<P: Program>(
    first: Option<P::Message>,
    rest: &mut dyn Iterator<Item = P::Message>,
) -> P::Message {
    combine_all::<_, P::Combiner>(first.into_iter().chain(rest))
}

impl<P: Program> Iterator for Messages<'_, P> {
    type Item = P::Message;

    #[inline]
    fn next(&mut self) -> Option<P::Message> {
        match &mut self.unread {
            Unread::Combined { total, any } => {
                std::mem::take(any).then(|| std::mem::replace(total, P::Combiner::empty()))
            }
            Unread::Singly(messages) => messages.next(),
        }
    }
}
