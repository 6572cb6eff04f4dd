//! `pagerank --personalise` and `pagerank --weighted`. They are programs of their own, so that plain
//! [`PageRank`] pays for neither.
//!
//! A vertex's *preference* `p` is `1/S` if it is one of `S` seeds and otherwise 0; without seeds it is `1/N`.
//! Ranks start at `p`. Each update gives a vertex
//! `(1 - d) * p + d * (sum of rank * weight/out-weight over its in-edges + dangling * p)`, where `dangling` is
//! the rank of all vertices whose out-edges weigh nothing. So a vertex that no seed leads to has rank 0.
//! Initial values take the place of `p` at the start, as they do that of `1/N` in [`PageRank`].

use std::collections::BTreeSet;

use lockstep_program::{
    Column, Datum, Edges, Messages, NamedColumn, Output, Parameters, Precision, Program, Sum, Vertex,
    VertexId, Weights, combine_all, fail,
};

use crate::PageRank;

/// PageRank that jumps only to some seeds. Every edge weighs 1.
pub struct PersonalisedPageRank(Walk);

impl Program for PersonalisedPageRank {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = DanglingAndChange;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Walk::new(parameters).map(PersonalisedPageRank)
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        self.0.plain.aggregator_names()
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value = self.0.update(vertex, messages, *vertex.value, vertex.out_degree() as f64);
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.0.seeds.iter().copied().collect()
    }

    fn precision(&self) -> Precision {
        self.0.plain.precision()
    }

    fn supersteps(&self) -> Option<u64> {
        self.0.plain.supersteps()
    }
}

/// PageRank that follows an edge in proportion to its weight. It may have seeds too.
pub struct WeightedPageRank(Walk);

impl Program for WeightedPageRank {
    type Value = WeightedRank;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = DanglingAndChange;

    const EDGES: Edges = Edges::Own;
    const WEIGHTS: Weights = Weights::NonNegative;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Walk::new(parameters).map(WeightedPageRank)
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        self.0.plain.aggregator_names()
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        if vertex.superstep() == 0 {
            let sum = combine_all::<_, Sum<f64>>(vertex.edges().map(|edge| edge.weight));
            if sum != 0.0 && !sum.is_normal() {
                fail(format!("its out-edges weigh {sum:e} in all; rescale the weights"));
            }
            vertex.value.out_weight = sum;
        }
        vertex.value.rank = self.0.update(vertex, messages, vertex.value.rank, vertex.value.out_weight);
    }

    #[inline]
    fn along_edge(&self, share: f64, weight: f64) -> f64 {
        share * weight
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.0.seeds.iter().copied().collect()
    }

    fn precision(&self) -> Precision {
        self.0.plain.precision()
    }

    fn supersteps(&self) -> Option<u64> {
        self.0.plain.supersteps()
    }
}

type DanglingAndChange = (Sum<f64>, Sum<f64>);

struct Walk {
    /// For its options.
    plain: PageRank,
    seeds: BTreeSet<VertexId>,
}

impl Walk {
    fn new(parameters: &mut Parameters) -> Result<Walk, String> {
        let seeds = parameters.optional_vertices("personalise")?.unwrap_or_default();
        Ok(Walk { plain: PageRank::new(parameters)?, seeds })
    }

    /// Gives the vertex's next rank, and has passed it on.
    #[inline(always)]
    fn update<P>(&self, vertex: &mut Vertex<P>, messages: Messages<P>, before: f64, out_weight: f64) -> f64
    where
        P: Program<Message = f64, Aggregator = DanglingAndChange>,
    {
        let PageRank { iterations, damping: d, tolerance, .. } = self.plain;
        let (dangling, change) = *vertex.aggregated();
        if vertex.superstep() > 1 && change < tolerance {
            vertex.vote_to_halt();
            return before;
        }
        let preference = match self.seeds.len() {
            0 => 1.0 / vertex.vertex_count() as f64,
            seeds if self.seeds.contains(&vertex.id()) => 1.0 / seeds as f64,
            _ => 0.0,
        };
        let scale = self.plain.scale(vertex.superstep(), change);
        let rank = match vertex.superstep() {
            0 => self.plain.first_rank(vertex, preference),
            _ => (1.0 - d) * preference + d * scale * (messages.combined() + dangling * preference),
        };
        let (dangling, share) = if out_weight == 0.0 { (rank, 0.0) } else { (0.0, rank / out_weight) };
        vertex.aggregate((dangling, (rank - scale * before).abs()));
        if vertex.superstep() < iterations {
            // Even nothing, as a superstep in which all send is the cheapest.
            vertex.send_to_neighbours(share);
        } else {
            vertex.vote_to_halt();
        }
        rank
    }
}

/// Written as the rank.
#[derive(Clone, Copy, Default)]
pub struct WeightedRank {
    rank: f64,
    out_weight: f64,
}

impl Datum for WeightedRank {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        (self.rank, self.out_weight).encode(out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Self> {
        Datum::decode(input).map(|(rank, out_weight)| WeightedRank { rank, out_weight })
    }

    fn order(&self, other: &Self) -> std::cmp::Ordering {
        (self.rank, self.out_weight).order(&(other.rank, other.out_weight))
    }
}

impl Output for WeightedRank {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::F64(values.iter().map(|value| value.rank).collect()))]
    }
}
