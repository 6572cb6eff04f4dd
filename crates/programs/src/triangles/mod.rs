//! Triangles and local clustering coefficients, by finding each triangle once, at its middle corner (Schank and Wagner, 2005).
//!
//! The engine counts them itself if it has the memory. What follows is the same search by messages, which needs next to none.
//!
//! Vertices are ordered by *size*, roughly their degree, and then by id. Each lists its *higher* neighbours, and
//! *offers* each of them the rest of the list. A vertex that finds its own higher neighbours in an offer has found
//! triangles, and credits their corners. In a graph of `E` edges no list is much longer than `√(2E)`, and a hub's is short.
//!
//! Invariant: a value is two numbers, and a call holds no more than a few lists. All else that a vertex must
//! remember it sends to itself, because messages go to disk when memory is short, and values cannot.

mod list;
mod message;

use lockstep_program::{
    Column, Edges, InEdges, Max, Messages, NamedColumn, NoCombiner, Output, Parameters, Program, Rows,
    TriangleCount, TriangleCredit, Vertex, record,
};

use self::list::{Accounts, List};
use self::message::Message;
use crate::neighbours::{Neighbour, neighbours};

/// The local clustering coefficient, as LDBC Graphalytics defines it. A vertex's neighbours are the `k` other vertices that it has an edge to or
/// from. Its coefficient is the share of the `k(k - 1)` ordered pairs of them that are an edge, or 0 if `k < 2`.
/// Self-loops and duplicate edges change nothing.
pub type Clustering = TriangleSearch<true>;

/// Counts the triangles that each vertex is in. Direction, self-loops and duplicate edges change nothing.
pub type Triangles = TriangleSearch<false>;

/// See [`Clustering`] and [`Triangles`].
pub struct TriangleSearch<const COEFFICIENT: bool>;

/// All vertices with up to so many neighbours have this size, so they need not tell it. A vertex also makes so many of its
/// shortest offers at once, so those of this size get all theirs in one superstep.
const LEAST_SIZE: u64 = 64;
/// A vertex makes so many offers in each later superstep, whose offers thus hold at most this many ids for each edge.
const OFFERS_A_SUPERSTEP: u64 = 16;

record! {
    /// It is written as the coefficient.
    #[derive(Clone, Copy, Default)]
    pub struct Neighbourhood {
        neighbours: u64,
        /// So many have been found between neighbours so far.
        edges: u64,
    }
}

impl<const COEFFICIENT: bool> Program for TriangleSearch<COEFFICIENT> {
    type Value = Neighbourhood;
    type Message = Message;
    type Combiner = NoCombiner;
    /// The length of the longest list.
    type Aggregator = Max<u64>;

    const EDGES: Edges = Edges::Own;
    const IN_EDGES: InEdges = InEdges::Listed;
    const SENDS_BY_ID: bool = true;
    const TRIANGLES: Option<TriangleCredit> =
        Some(if COEFFICIENT { TriangleCredit::OppositeEdges } else { TriangleCredit::One });

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(TriangleSearch)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        match vertex.superstep() {
            0 => match vertex.triangles() {
                Some(TriangleCount { neighbours, credit }) => {
                    *vertex.value = Neighbourhood { neighbours, edges: credit }
                }
                None => return Self::tell_size(vertex),
            },
            1 => Self::make_offers(vertex, Self::list_higher(vertex, messages)),
            _ => {
                let higher = Self::take_offers(vertex, messages);
                Self::make_offers(vertex, higher);
            }
        }
        vertex.vote_to_halt();
    }

    fn rows(&self, values: &[Neighbourhood], _: &u64) -> Rows {
        let counts = || vec![("value", Column::U64(values.iter().map(|it| it.edges).collect()))];
        Rows { vertices: None, columns: if COEFFICIENT { Output::columns(values) } else { counts() } }
    }
}

impl<const COEFFICIENT: bool> TriangleSearch<COEFFICIENT> {
    /// A triangle counts once however its sides are directed, so then every neighbour has one edge.
    fn neighbours<'a>(vertex: &Vertex<'a, Self>) -> impl Iterator<Item = Neighbour> + use<'a, COEFFICIENT> {
        neighbours(vertex).map(|(id, edges)| (id, if COEFFICIENT { edges } else { 1 }))
    }

    fn tell_size(vertex: &mut Vertex<Self>) {
        let (id, size) = (vertex.id(), Self::neighbours(vertex).count() as u64);
        vertex.value.neighbours = size;
        if size > LEAST_SIZE {
            Self::neighbours(vertex)
                .for_each(|(neighbour, edges)| vertex.send(neighbour, Message::Size(size, (id, edges))));
        }
    }

    /// Returns the vertex's higher neighbours, lowest first.
    fn list_higher(vertex: &Vertex<Self>, messages: Messages<Self>) -> List {
        let own_place = (vertex.value.neighbours.max(LEAST_SIZE), vertex.id());
        let if_higher = |message| match message {
            Message::Size(size, neighbour @ (id, _)) => ((size, id) > own_place).then_some(neighbour),
            _ => unreachable!("superstep 0 tells of nothing but sizes"),
        };
        let told = Vec::from_iter(messages.filter_map(if_higher));
        if own_place.0 > LEAST_SIZE {
            return List::new(&told);
        }
        let silent = Self::neighbours(vertex)
            .filter(|neighbour| neighbour.0 > own_place.1 && !told.contains(neighbour));
        List::new(&Vec::from_iter(silent.chain(told.iter().copied())))
    }

    /// Returns the vertex's higher neighbours, which come before any offer.
    fn take_offers(vertex: &mut Vertex<Self>, messages: Messages<Self>) -> List {
        let (mut higher, mut accounts) = (List::default(), None);
        for message in messages {
            match message {
                Message::Higher(list) => higher = list,
                Message::Offer(lowest, edges_to_lowest, offered) => {
                    // Each corner is credited with the edges of the opposite side.
                    let accounts = accounts.get_or_insert_with(|| Accounts::new(&higher));
                    let (mut lowests_credit, mut own_credit) = (0, 0);
                    for (highest, far_edges) in offered.iter() {
                        let edges_to_highest = accounts.credit(highest, edges_to_lowest);
                        lowests_credit += u64::from(edges_to_highest);
                        own_credit += u64::from(far_edges * edges_to_highest.min(1));
                    }
                    vertex.value.edges += own_credit;
                    if lowests_credit > 0 {
                        vertex.send(lowest, Message::Credit(lowests_credit));
                    }
                }
                Message::Credit(edges) => vertex.value.edges += edges,
                Message::Size(..) => unreachable!("sizes are told before the offers begin"),
            }
        }
        for (highest, credit) in accounts.into_iter().flat_map(Accounts::into_credits) {
            vertex.send(highest, Message::Credit(credit));
        }
        higher
    }

    fn make_offers(vertex: &mut Vertex<Self>, higher: List) {
        let (id, superstep) = (vertex.id(), vertex.superstep());
        let made_after = LEAST_SIZE + (superstep - 1) * OFFERS_A_SUPERSTEP;
        let made_before = if superstep == 1 { 0 } else { made_after - OFFERS_A_SUPERSTEP };
        // The last of a list has nothing to be offered.
        let middles = (0..higher.len().saturating_sub(1)).rev();
        for nth in middles.take(made_after as usize).skip(made_before as usize) {
            let (middle, edges) = higher.get(nth);
            vertex.send(middle, Message::Offer(id, edges, higher.after(nth)));
        }
        vertex.aggregate(higher.len() as u64);
        // No lower neighbour has a list that is longer than this vertex's size.
        let longest = vertex.value.neighbours.max(LEAST_SIZE).min(*vertex.aggregated());
        let may_get_offers = superstep == 1 || made_before + 1 < longest;
        if may_get_offers && higher.len() > 0 {
            vertex.send(id, Message::Higher(higher));
        }
    }
}

impl Output for Neighbourhood {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        let coefficient = |&Neighbourhood { neighbours, edges }| match neighbours {
            0 | 1 => 0.0,
            _ => edges as f64 / (neighbours as f64 * (neighbours - 1) as f64),
        };
        vec![("value", Column::F64(values.iter().map(coefficient).collect()))]
    }
}
