//! Local clustering coefficients, by finding each triangle once, at its middle corner (Schank and Wagner, 2005).
//!
//! Vertices are ordered by *size*, roughly their degree, and then by id. Each lists its *higher* neighbours, and
//! *offers* each of them the rest of the list. A vertex that finds its own higher neighbours in an offer has found
//! triangles, and credits their corners. In a graph of `E` edges no list is longer than `√(2E)`, and a hub's is short.
//!
//! Invariant: a value is three numbers, and a call holds no more than a few lists. All else that a vertex must
//! remember it sends to itself, because messages go to disk when memory is short, and values cannot.

mod message;

use lockstep_program::{
    Column, Datum, Max, Messages, NamedColumn, NoCombiner, Output, Parameters, Program, Vertex,
};

use self::message::{Message, Neighbour};
use crate::tally::tally;

/// As LDBC Graphalytics defines it. A vertex's neighbours are the `k` other vertices that it has an edge to or
/// from. Its coefficient is the share of the `k(k - 1)` ordered pairs of them that are an edge, or 0 if `k < 2`.
/// Self-loops and duplicate edges change nothing.
pub struct Clustering;

/// For each vertex. So a superstep's offers hold at most this many ids for each edge of the graph.
const OFFERS_A_SUPERSTEP: usize = 16;

// The supersteps.
/// Targets learn of their in-edges, ...
const ANNOUNCE: u64 = 0;
/// ... and tell both ends of each, without self-loops and duplicates.
const REPLY: u64 = 1;
/// All now know their neighbours, and tell them their size.
const INTRODUCE: u64 = 2;
/// From here on they make offers, and take up those of the superstep before.
const OFFER: u64 = 3;

impl Program for Clustering {
    type Value = Neighbourhood;
    type Message = Message;
    type Combiner = NoCombiner;
    /// The length of the longest list.
    type Aggregator = Max<u64>;

    const SENDS_BY_ID: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Clustering)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let id = vertex.id();
        match vertex.superstep() {
            ANNOUNCE => {
                vertex.value.size = vertex.out_degree();
                vertex.send_to_neighbours(Message::Edge(id));
            }
            REPLY => {
                for (source, _) in tally(messages.map(Message::other_end).filter(|&source| source != id)) {
                    vertex.value.size += 1;
                    vertex.send(source, Message::Edge(id));
                    vertex.send(id, Message::Edge(source));
                }
            }
            INTRODUCE => {
                for (neighbour, edges) in tally(messages.map(Message::other_end)) {
                    vertex.value.neighbours += 1;
                    vertex.send(neighbour, Message::Size(vertex.value.size, (id, edges as u8)));
                }
            }
            OFFER.. => {
                let higher = count_triangles(vertex, messages);
                make_offers(vertex, higher);
            }
        }
        vertex.vote_to_halt();
    }
}

/// Gives the vertex's higher neighbours, lowest first. They come before any offer.
fn count_triangles(vertex: &mut Vertex<Clustering>, messages: Messages<Clustering>) -> Vec<Neighbour> {
    let own_place = (vertex.value.size, vertex.id());
    let mut higher = Vec::new();
    // The same by id, each with the credit that it has earned.
    let mut accounts: Vec<(Neighbour, u64)> = Vec::new();
    for message in messages {
        match message {
            Message::Size(size, neighbour) => {
                higher.extend(((size, neighbour.0) > own_place).then_some(neighbour))
            }
            Message::Higher(list) => higher = list,
            Message::Offer((lowest, edges_to_lowest), offered) => {
                if accounts.is_empty() {
                    accounts.extend(higher.iter().map(|&neighbour| (neighbour, 0)));
                    accounts.sort_unstable();
                }
                // Each corner is credited with the edges of the opposite side.
                let mut lowests_credit = 0;
                for (highest, far_edges) in offered {
                    if let Ok(found) = accounts.binary_search_by_key(&highest, |&((id, _), _)| id) {
                        let ((_, edges_to_highest), highests_credit) = &mut accounts[found];
                        lowests_credit += u64::from(*edges_to_highest);
                        vertex.value.edges += u64::from(far_edges);
                        *highests_credit += u64::from(edges_to_lowest);
                    }
                }
                if lowests_credit > 0 {
                    vertex.send(lowest, Message::Credit(lowests_credit));
                }
            }
            Message::Credit(edges) => vertex.value.edges += edges,
            Message::Edge(_) => unreachable!("edges are told of before the offers begin"),
        }
    }
    for ((highest, _), credit) in accounts.into_iter().filter(|&(_, credit)| credit > 0) {
        vertex.send(highest, Message::Credit(credit));
    }
    higher
}

fn make_offers(vertex: &mut Vertex<Clustering>, higher: Vec<Neighbour>) {
    let (id, made) = (vertex.id(), (vertex.superstep() - OFFER) as usize * OFFERS_A_SUPERSTEP);
    // The last of a list has nothing to be offered.
    for nth in (made..higher.len().saturating_sub(1)).take(OFFERS_A_SUPERSTEP) {
        let (middle, edges) = higher[nth];
        vertex.send(middle, Message::Offer((id, edges), higher[nth + 1..].to_vec()));
    }
    vertex.aggregate(higher.len() as u64);
    let may_get_offers = made == 0 || made as u64 + 1 < *vertex.aggregated();
    if may_get_offers && !higher.is_empty() {
        vertex.send(id, Message::Higher(higher));
    }
}

/// Written as the coefficient.
#[derive(Clone, Copy, Default)]
pub struct Neighbourhood {
    /// The vertex's out-edges, and the other vertices that have an edge to it.
    size: u64,
    neighbours: u64,
    /// Between neighbours, as found so far.
    edges: u64,
}

impl Neighbourhood {
    fn fields(&self) -> (u64, u64, u64) {
        (self.size, self.neighbours, self.edges)
    }

    fn coefficient(&self) -> f64 {
        match self.neighbours {
            0 | 1 => 0.0,
            neighbours => self.edges as f64 / (neighbours as f64 * (neighbours - 1) as f64),
        }
    }
}

impl Datum for Neighbourhood {
    fn encode(&self, out: &mut Vec<u8>) {
        self.fields().encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Datum::decode(input).map(|(size, neighbours, edges)| Neighbourhood { size, neighbours, edges })
    }

    fn order(&self, other: &Self) -> std::cmp::Ordering {
        self.fields().cmp(&other.fields())
    }
}

impl Output for Neighbourhood {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::F64(values.iter().map(Neighbourhood::coefficient).collect()))]
    }
}
