//! `pagerank` with `--personalise`, `--seeds` or `--weighted`. They are programs of their own, so that plain
//! [`PageRank`] pays for neither.
//!
//! A vertex's *preference* `p` is its share of the seeds' weights, which is 0 for a vertex that is no seed. Without
//! seeds it is `1/N`.
//! Ranks start at `p`. Each update gives a vertex
//! `(1 - d) * p + d * (sum of rank * weight/out-weight over its in-edges + dangling * p)`, where `dangling` is
//! the rank of all vertices whose out-edges weigh nothing. So a vertex that no seed leads to has rank 0.
//! With initial values, ranks start as they do in [`PageRank`], whatever the preferences are.

use std::collections::BTreeSet;

use lockstep_program::{
    Column, DoubleDouble, Edges, Master, Messages, NamedColumn, Output, Parameters, Precision, Program, Sum,
    Vertex, VertexId, Weights, combine_all, fail, record,
};

use crate::PageRank;
use crate::pagerank::{DanglingAndChange, Total, rounded};

/// A vertex sends its *share*, the rank for each unit of weight. With heavy edges that can be too small for a float,
/// although what an edge carries is not. Such a share is sent multiplied by this, -2^1020, and its sign says so.
const MAGNIFIED: f64 = -0.25 / f64::MIN_POSITIVE;

/// PageRank that jumps only to some seeds. Every edge weighs 1.
pub struct PersonalisedPageRank<T = f64>(Walk<T>);

impl<T: Total> Program for PersonalisedPageRank<T> {
    type Value = SeededRank;
    type Message = T;
    type Combiner = T::Sum;
    type Aggregator = DanglingAndChange<T>;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Walk::new(parameters).map(PersonalisedPageRank)
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        self.0.plain.aggregator_names()
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let out_degree = vertex.out_degree() as f64;
        let share_of = |rank| rank / out_degree;
        *vertex.value = self.0.update(vertex, messages, *vertex.value, out_degree, |_| 1.0, share_of);
    }

    fn master(&self, master: &mut Master<Self>) {
        self.0.plain.stop_at_tolerance(master);
    }

    fn has_converged(&self, aggregated: &(T, T)) -> Option<bool> {
        self.0.plain.has_converged(aggregated)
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
pub struct WeightedPageRank<T = f64>(Walk<T>);

impl<T: Total> Program for WeightedPageRank<T> {
    type Value = WeightedRank;
    type Message = T;
    type Combiner = T::Sum;
    type Aggregator = DanglingAndChange<T>;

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
            let sum = compensated_sum(vertex.edges().map(|edge| edge.weight));
            if sum != 0.0 && !sum.is_normal() {
                fail(format!("its out-edges weigh {sum:e} in all; rescale the weights"));
            }
            vertex.value.out_weight = sum;
        }
        let WeightedRank { seeded, out_weight } = *vertex.value;
        let least_weight = |vertex: &Vertex<Self>| {
            vertex
                .edges()
                .map(|edge| edge.weight)
                .filter(|&weight| weight > 0.0)
                .fold(f64::INFINITY, f64::min)
        };
        let share_of = |rank: f64| match rank / out_weight {
            ..f64::MIN_POSITIVE if rank > 0.0 => rank * MAGNIFIED / out_weight,
            // Only an initial value can be so large.
            f64::INFINITY => fail(format!(
                "its initial value {rank:e} is too large for out-edges that weigh {out_weight:e} in all; rescale either"
            )),
            share => share,
        };
        vertex.value.seeded = self.0.update(vertex, messages, seeded, out_weight, least_weight, share_of);
    }

    #[inline]
    fn along_edge(&self, share: T, weight: f64) -> T {
        let share: f64 = share.into();
        (share * weight * if share < 0.0 { 1.0 / MAGNIFIED } else { 1.0 }).into()
    }

    fn master(&self, master: &mut Master<Self>) {
        self.0.plain.stop_at_tolerance(master);
    }

    fn has_converged(&self, aggregated: &(T, T)) -> Option<bool> {
        self.0.plain.has_converged(aggregated)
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

/// An error in an out-weight would create or destroy rank in every update.
fn compensated_sum(terms: impl Iterator<Item = f64>) -> f64 {
    combine_all::<_, Sum<DoubleDouble>>(terms.map(DoubleDouble::from)).into()
}

struct Walk<T> {
    /// The plain PageRank, which holds the options.
    plain: PageRank<T>,
    /// The vertices that `--personalise` names.
    seeds: BTreeSet<VertexId>,
    has_seed_table: bool,
}

impl<T: Total> Walk<T> {
    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let seeds: BTreeSet<_> = parameters.optional_vertices("personalise")?.unwrap_or_default();
        let has_seed_table = parameters.has_weighted_seeds();
        if has_seed_table && !seeds.is_empty() {
            return Err("give only one of --personalise and --seeds".into());
        }
        Ok(Walk { plain: PageRank::new(parameters)?, seeds, has_seed_table })
    }

    fn preference<P: Program>(&self, vertex: &Vertex<P>) -> f64 {
        match self.seeds.len() {
            _ if self.has_seed_table => vertex.seed_weight().unwrap_or(0.0),
            0 => 1.0 / vertex.vertex_count() as f64,
            seeds if self.seeds.contains(&vertex.id()) => 1.0 / seeds as f64,
            _ => 0.0,
        }
    }

    /// Gives the vertex's next rank, and has passed it on.
    #[inline(always)]
    fn update<P>(
        &self,
        vertex: &mut Vertex<P>,
        messages: Messages<P>,
        SeededRank { rank: before, preference }: SeededRank,
        out_weight: f64,
        least_weight: impl FnOnce(&Vertex<P>) -> f64,
        share_of: impl FnOnce(f64) -> f64,
    ) -> SeededRank
    where
        P: Program<Message = T, Aggregator = DanglingAndChange<T>>,
    {
        let PageRank { iterations, damping: d, .. } = self.plain;
        let (dangling, change) = rounded(vertex.aggregated());
        let preference = if vertex.superstep() == 0 { self.preference(vertex) } else { preference };
        let scale = self.plain.scale(vertex, change, before, || least_weight(vertex) / out_weight);
        let rank = match vertex.superstep() {
            0 => self.plain.first_rank(vertex, preference),
            _ => (1.0 - d) * preference + d * (scale * (messages.combined().into() + dangling * preference)),
        };
        let (dangling, share) = if out_weight == 0.0 { (rank, 0.0) } else { (0.0, share_of(rank)) };
        vertex.aggregate((dangling.into(), (rank - scale * before).abs().into()));
        if vertex.superstep() < iterations {
            // Even nothing, as a superstep in which all send is the cheapest.
            vertex.send_to_neighbours(share.into());
        } else {
            vertex.vote_to_halt();
        }
        SeededRank { rank, preference }
    }
}

record! {
    /// Written as the rank.
    #[derive(Clone, Copy, Default)]
    pub struct SeededRank {
        pub rank: f64,
        preference: f64,
    }
}

impl Output for SeededRank {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::F64(values.iter().map(|value| value.rank).collect()))]
    }
}

record! {
    /// Written as the rank.
    #[derive(Clone, Copy, Default)]
    pub struct WeightedRank {
        seeded: SeededRank,
        out_weight: f64,
    }
}

impl Output for WeightedRank {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        SeededRank::columns(&Vec::from_iter(values.iter().map(|value| value.seeded)))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::Harness;

    use super::*;

    fn ranks(harness: Harness<WeightedPageRank>) -> Result<Vec<f64>, String> {
        Ok(harness.run()?.values.values().map(|value| value.seeded.rank).collect())
    }

    /// Its ranks fall by about a hundredth at each step away from vertex 0.
    fn path(weight: f64, options: &[(&str, &str)]) -> Harness<WeightedPageRank> {
        let options = [&[("personalise", "0"), ("damping", "0.02"), ("iterations", "150")], options].concat();
        let edges = (0..150).flat_map(|id| [(id, id + 1, weight), (id + 1, id, weight)]);
        Harness::from_options(&options).unwrap().weighted_edges(edges)
    }

    #[track_caller]
    fn assert_close(found: &[f64], expected: &[f64]) {
        for (found, expected) in found.iter().zip(expected) {
            assert!(
                expected.is_normal() && (found / expected - 1.0).abs() < 1e-12,
                "{found:e} for {expected:e}"
            );
        }
    }

    #[test]
    fn ranks_do_not_depend_on_the_unit_of_the_weights() {
        let expected = ranks(path(1.0, &[])).unwrap();
        assert!(expected[150] < 1e-298);
        for weight in [f64::MIN_POSITIVE, 1e-300, 1e18, 1e300, f64::MAX / 2.0] {
            assert_close(&ranks(path(weight, &[])).unwrap(), &expected);
        }
    }

    #[test]
    fn initial_values_of_any_unit_give_the_right_ranks_or_fail_the_job() {
        let from = |weight, unit: f64| {
            let values = (0..=150).map(|id| (id, unit * 0.5f64.powi(id as i32 / 2)));
            let options = [("initial", "given"), ("iterations", "1")];
            ranks(path(weight, &options).initial(values.filter(|(_, value)| *value > 0.0)))
        };
        let expected = from(1.0, 1.0).unwrap();
        for (weight, unit) in [(1e300, 1e-30), (1e18, 1e-270), (1.0, 1e300), (1e-300, 1e-200)] {
            assert_close(&from(weight, unit).unwrap(), &expected);
        }
        assert!(from(1e-300, 1e10).unwrap_err().contains("rescale"));
        assert!(from(1.0, 1e-300).unwrap_err().contains("too small to pass on"));
    }

    #[test]
    fn no_rank_is_made_or_lost_by_an_error_in_an_out_weight() {
        let star = (1..=4096).flat_map(|leaf| [(0, leaf, 0.99), (leaf, 0, 0.99)]);
        let options = [("personalise", "0"), ("damping", "1"), ("iterations", "1")];
        let ranks = ranks(Harness::from_options(&options).unwrap().weighted_edges(star)).unwrap();
        assert!((ranks[1] * 4096.0 - 1.0).abs() < 1e-15, "{:e}", ranks[1] * 4096.0 - 1.0);
    }

    #[test]
    fn a_vertex_without_an_initial_value_starts_at_an_even_share_whatever_its_preference() {
        let options = [("personalise", "0"), ("damping", "1"), ("iterations", "1"), ("initial", "")];
        let ring = Harness::from_options(&options).unwrap().edges([(0, 1), (1, 2), (2, 3), (3, 0)]);
        assert_eq!(ranks(ring.initial([(2, 0.125), (3, 0.375)])).unwrap(), [0.375, 0.25, 0.25, 0.125]);
    }
}
