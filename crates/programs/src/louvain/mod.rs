//! Communities of high modularity, by the Louvain method (Blondel et al., 2008).
//!
//! Modularity is the sum over all communities of `inner/total - resolution * (volume/total)^2`. Each edge counts from both ends:
//! `inner` is the weight within the community, `volume` that of all its vertices' edges, and `total` that of the graph.
//!
//! In each *level*, vertices move to the neighbouring community that gains most. Then the edges within communities are contracted.
//! That also splits a community that has fallen apart, so all are connected. The job ends with a level in which no vertex moves,
//! and so no two communities would gain by merging.
//!
//! Moves are synchronous, and can spoil each other's gains. So a *sweep* is divided into rounds, and each vertex moves in a random
//! one. A hub or a contracted vertex that is alone also never joins a smaller community. Otherwise two that both gain by a small one
//! would join it together, and so each other. If the moves still undo each other, as on a dense graph with two sides, the level
//! begins again with more rounds.
//!
//! After a round, two more supersteps bring all volumes up to date. Those are left out while all communities are so small that
//! their volumes only break ties, as in the first levels of a road network. Members then go by their own estimates.

mod candidates;
mod schedule;

use lockstep_program::{
    Aggregate, Broadcast, Column, Declarations, Edges, Master, Messages, NamedColumn, Output, ParallelEdges,
    Parameters, Program, Sum, Vertex, VertexId, Weights, fail, record, split_mix,
};

use self::candidates::{Candidate, with_candidates};
use self::schedule::{ADD_UP, CONTRACT, LEARN, MOVE, START, Schedule, TINY_TOTAL};

/// A vertex with more edges than this is a hub. Holding back the others too would cost small graphs 1% (journal/louvain.md).
const HUB_EDGES: u64 = 64;
/// A vertex stays unless a move gains this share of its degree, so rounding moves none.
const LEAST_MOVE_GAIN: f64 = 1e-12;
/// Volumes are not brought up to date while they take less than this off the modularity.
const NEGLIGIBLE_EXPECTED: f64 = 1e-4;

/// Labels each vertex with the smallest id in its community, direction ignored.
pub struct Louvain {
    resolution: f64,
    is_weighted: bool,
    seed: u64,
}

record! {
    /// It is written as its community.
    #[derive(Clone, Copy, Default)]
    pub struct Member {
        community: VertexId,
        degree: f64,
        /// This is the part of its degree that is in self-loops.
        loops: f64,
        /// This is the volume of its own community.
        volume: f64,
        /// This is the volume of the community that has its id, which it may have left.
        namesake_volume: f64,
    }
}

impl Program for Louvain {
    type Value = Member;
    /// A view is a community and its volume. A message has only a change of volume.
    type Message = (VertexId, f64);
    type Combiner = (Sum<u64>, Sum<f64>);
    /// The first sums are of gains, of degrees, of self-loops, and of squared degrees. The last two are of the turns: what the
    /// moves have promised, and the terms of the modularity before them.
    type Aggregator =
        (Broadcast<f64>, Broadcast<Schedule>, (Sum<f64>, Sum<f64>, Sum<f64>, Sum<f64>), (Sum<f64>, Sum<f64>));

    const EDGES: Edges = Edges::Both;
    const WEIGHTS: Weights = Weights::NonNegative;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;
    const VIEWS_NEIGHBOURS: bool = true;
    const CHANGES_GRAPH: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let resolution = parameters.optional("resolution")?.unwrap_or(1.0);
        if !(0.0..f64::INFINITY).contains(&resolution) {
            return Err(format!("--resolution must be finite and not negative, but is {resolution}"));
        }
        let is_weighted = parameters.optional("weighted")?.unwrap_or(false);
        Ok(Louvain { resolution, is_weighted, seed: parameters.optional("seed")?.unwrap_or(0) })
    }

    fn declarations(&self) -> Declarations {
        let weights = if self.is_weighted { Weights::NonNegative } else { Weights::Ignored };
        Declarations { weights, ..Declarations::of::<Self>() }
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let community = vertex.value.community;
        match vertex.aggregated().1.phase {
            START => {
                let (degree, loops) = Louvain::count_as_community(vertex);
                *vertex.value =
                    Member { community: vertex.id(), degree, loops, volume: degree, namesake_volume: degree };
            }
            MOVE => {
                let (id, schedule) = (vertex.id(), vertex.aggregated().1);
                vertex.value.namesake_volume += messages.combined().1;
                if community == id {
                    vertex.value.volume = vertex.value.namesake_volume;
                }
                let square = (vertex.value.namesake_volume / schedule.unit()).powi(2);
                vertex.aggregate((0.0, Schedule::default(), (0.0, 0.0, 0.0, square), (0.0, 0.0)));
                if schedule.is_turn_of(id) {
                    self.try_to_move(vertex);
                }
            }
            ADD_UP => {
                vertex.value.namesake_volume += messages.combined().1;
                if community != vertex.id() {
                    vertex.request(community);
                }
            }
            LEARN => vertex.value.volume = vertex.response().unwrap_or(vertex.value).namesake_volume,
            _ if vertex.neighbours().all(|(edge, _)| edge.target == vertex.id()) => {
                Louvain::count_as_community(vertex);
                vertex.remove();
            }
            _ => {
                let id = vertex.id();
                for (edge, _) in
                    vertex.neighbours().filter(|(edge, view)| edge.target < id && view.0 == community)
                {
                    vertex.contract_with(edge.target);
                }
            }
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        let (_, mut schedule, (gain, degrees, loops, squares), (promised, found)) = *master.aggregated;
        if master.superstep() == 0 {
            if !(degrees * degrees).is_finite() {
                fail("the weights are too large to add up");
            }
            if degrees.is_subnormal() {
                fail("the weights are too small to divide by; rescale them");
            }
            // Without any weight, nothing gains and the modularity is 0.
            schedule.total = if degrees > 0.0 { degrees } else { 1.0 };
            if schedule.total < TINY_TOTAL {
                // The vertices start again, now that they know the unit.
                return master.aggregated.1 = schedule;
            }
        }
        let expected = squares / (schedule.total / schedule.unit()).powi(2);
        let modularity = schedule.removed_modularity + (loops / schedule.total - self.resolution * expected);
        schedule.add_turns(gain, promised, found);
        schedule.phase = match schedule.phase {
            START => {
                master.aggregated.0 = modularity;
                schedule.begin_level()
            }
            MOVE if master.has_messages() && self.resolution * expected >= NEGLIGIBLE_EXPECTED => ADD_UP,
            ADD_UP => LEARN,
            MOVE | LEARN => schedule.end_round(master.aggregated.0).unwrap_or_else(|| {
                master.end_job();
                CONTRACT
            }),
            _ => schedule.end_level(modularity),
        };
        if (schedule.phase, schedule.round) == (MOVE, 0) {
            schedule.salt = split_mix(split_mix(self.seed) ^ master.superstep());
        }
        master.aggregated.1 = schedule;
    }

    #[inline]
    fn view(&self, member: &Member) -> (VertexId, f64) {
        (member.community, member.volume)
    }

    fn needs_views(&self, aggregated: &Aggregate<Self>) -> bool {
        matches!(aggregated.1.phase, START | MOVE | CONTRACT)
    }

    fn parallel_edges(&self) -> ParallelEdges {
        ParallelEdges::Sum
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec![
            "modularity",
            "schedule",
            "gain",
            "degrees",
            "self-loops",
            "squared degrees",
            "promised",
            "found",
        ]
    }
}

impl Louvain {
    /// Aggregates the terms of the modularity that the vertex has by itself, and returns its degree and its self-loops.
    fn count_as_community(vertex: &mut Vertex<Self>) -> (f64, f64) {
        let (id, mut degree, mut loops) = (vertex.id(), 0.0, 0.0);
        for (edge, _) in vertex.neighbours() {
            degree += edge.weight;
            loops += if edge.target == id { edge.weight } else { 0.0 };
        }
        let square = (degree / vertex.aggregated().1.unit()).powi(2);
        vertex.aggregate((0.0, Schedule::default(), (0.0, degree, loops, square), (0.0, 0.0)));
        (degree, loops)
    }

    #[inline(never)]
    fn try_to_move(&self, vertex: &mut Vertex<Self>) {
        let schedule = vertex.aggregated().1;
        let Member { community: own, degree, loops, volume, .. } = *vertex.value;
        let expected_share = self.resolution * degree / schedule.total;
        // Self-loops are subtracted afterwards, since reading each target would be a second cache miss.
        let edges = vertex.neighbours().map(|(edge, (community, volume))| Candidate {
            community,
            volume,
            weight: edge.weight,
        });
        let (mut staying, mut best) =
            (-loops - expected_share * (volume - degree), (f64::NEG_INFINITY, own, 0.0));
        let is_large = loops > 0.0 || vertex.out_degree() > HUB_EDGES;
        let least_to_join = (if is_large && volume <= degree { degree } else { 0.0 }, split_mix(own));
        with_candidates(vertex.out_degree(), edges, |&Candidate { community, volume, weight }| {
            let gain = weight - expected_share * volume;
            if community == own {
                staying += weight;
            } else if (gain > best.0 || (gain == best.0 && split_mix(community) < split_mix(best.1)))
                && (volume, split_mix(community)) > least_to_join
            {
                best = (gain, community, volume);
            }
        });
        let found = staying + loops - expected_share * degree;
        vertex.aggregate((0.0, Schedule::default(), (0.0, 0.0, 0.0, 0.0), (0.0, found)));
        if best.0 - staying > LEAST_MOVE_GAIN * degree {
            (vertex.value.community, vertex.value.volume) = (best.1, best.2 + degree);
            vertex.send(own, (0, -degree));
            vertex.send(best.1, (0, degree));
            // A large vertex can spoil the gains of others, so its move calls for another sweep however little it gains.
            let at_stake = best.0 - staying + expected_share * degree;
            vertex.aggregate((0.0, Schedule::default(), (at_stake, 0.0, 0.0, 0.0), (best.0 - staying, 0.0)));
        }
    }
}

impl Output for Member {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        vec![("value", Column::U64(values.iter().map(|member| member.community).collect()))]
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::Harness;

    use super::*;

    #[test]
    fn the_modularity_does_not_depend_on_the_unit_of_the_weights() {
        let modularity = |weight| {
            let triangles = [(0, 1), (1, 2), (2, 0), (3, 4), (4, 5), (5, 3), (0, 3)];
            let harness = Harness::<Louvain>::from_options(&[("weighted", "true")])?;
            let report = harness.weighted_edges(triangles.map(|(from, to)| (from, to, weight))).run()?;
            Ok::<_, String>(report.aggregates.last().unwrap().0)
        };
        for weight in [1.0, 1e150, 1e-101, 1e-160, 1e-170, f64::MIN_POSITIVE] {
            assert!((modularity(weight).unwrap() - 5.0 / 14.0).abs() < 1e-12, "{weight:e}");
        }
        assert!(modularity(1e-320).unwrap_err().contains("too small"));
        assert!(modularity(1e160).unwrap_err().contains("too large"));
    }
}
