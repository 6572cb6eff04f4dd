//! Programs that take messages early, held to the harness, which never delivers any early.

use lockstep_program::{Aggregate, InEdges, Messages, Min, Parameters, Program, Vertex, Weights};
use lockstep_programs::{CoreNumbers, StrongComponents};
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, Edge, THREE};
use super::{graph, program, scramble, serial};

/// A long strip of streets, of which some are closed and some run one way.
pub fn streets(seed: u64) -> Vec<Edge> {
    let streets = (0..4000u64).flat_map(|id| [(id, id + 1), (id, id + 5)]);
    let ways = streets.flat_map(|(from, to)| [(from, to, 1.0), (to, from, 1.0)]);
    ways.zip(seed << 32..).filter(|&(_, nth)| !scramble(nth).is_multiple_of(5)).map(|(way, _)| way).collect()
}

/// Returns the supersteps of three members, with and without early messages.
fn assert_matches_serial_run<P: Program>(edges: &[Edge]) -> [u64; 2] {
    let (values, messages) = serial::run(program::<P>(&[]), edges);
    let run = |cluster: Cluster| cluster.run(program::<P>(&[]), edges).unwrap();
    for (members, exchange, threads, bytes) in
        [(1, Direct, 2, 1 << 30), (3, Direct, 1, 0), (5, Relayed, 2, 1 << 30)]
    {
        let cluster = Cluster { members, exchange, threads, strict: false, allowance_bytes: bytes, ..THREE };
        let cluster = Cluster { page_bytes: bytes as u64, ..cluster };
        let stopped = run(Cluster { stop_at: Some(3 + members as u64), members: 2, ..cluster });
        for resume_from in [&[][..], &stopped.snapshots] {
            let outcome = run(Cluster { resume_from, ..cluster });
            assert!(outcome.values == values, "{members} members, resumed {}", !resume_from.is_empty());
            assert_eq!(
                (outcome.totals.messages_sent, outcome.totals.messages_received),
                (messages, messages)
            );
        }
    }
    [false, true].map(|strict| run(Cluster { strict, ..THREE }).supersteps)
}

#[test]
fn strong_components_of_streets_take_a_fraction_of_the_supersteps() {
    let [early, strict] = assert_matches_serial_run::<StrongComponents>(&streets(1));
    assert!(early * 5 < strict, "{early} against {strict}");
}

#[test]
fn peeling_streets_takes_fewer_supersteps() {
    let [early, strict] = assert_matches_serial_run::<CoreNumbers>(&streets(2));
    assert!(early < strict, "{early} against {strict}");
}

#[test]
fn a_frontier_may_meet_hubs_and_grow_dense_within_a_superstep() {
    assert_matches_serial_run::<StrongComponents>(&graph());
    assert_matches_serial_run::<CoreNumbers>(&graph());
}

/// Finds the distances from vertex 1,000, along the edges and against them.
struct BothWays;

impl Program for BothWays {
    type Value = f64;
    type Message = f64;
    type Combiner = Min<f64>;
    type Aggregator = ();

    const IN_EDGES: InEdges = InEdges::Followed;
    const WEIGHTS: Weights = Weights::NonNegative;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(BothWays)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let distance = if vertex.id() == 1000 { 0.0 } else { messages.combined() };
        if vertex.superstep() == 0 {
            *vertex.value = f64::INFINITY;
        }
        if distance < *vertex.value {
            *vertex.value = distance;
            vertex.send_to_neighbours(distance);
            vertex.send_to_in_neighbours(distance);
        }
        vertex.vote_to_halt();
    }

    fn along_edge(&self, distance: f64, weight: f64) -> f64 {
        distance + weight
    }

    fn takes_messages_early(&self, superstep: u64, _: &Aggregate<Self>) -> bool {
        superstep > 0
    }
}

#[test]
fn a_search_within_a_shard_meets_the_weight_of_each_edge_in_both_directions() {
    let weigh = |((from, to, _), nth): (Edge, u64)| (from, to, (scramble(nth) % 50) as f64 / 7.0);
    for edges in [streets(3).into_iter().zip(0..).map(weigh).collect(), graph()] {
        let (values, _) = serial::run(BothWays, &edges);
        for (has_memory_for_index, page_bytes) in [(true, u64::MAX), (true, 0), (false, u64::MAX)] {
            let cluster = Cluster { strict: false, threads: 2, has_memory_for_index, page_bytes, ..THREE };
            let stopped = Cluster { stop_at: Some(2), members: 4, ..cluster }.run(BothWays, &edges).unwrap();
            let outcome =
                Cluster { resume_from: &stopped.snapshots, ..cluster }.run(BothWays, &edges).unwrap();
            assert!(stopped.values != values && outcome.values == values);
            assert_eq!(outcome.totals.messages_sent, outcome.totals.messages_received);
        }
    }
}

#[test]
fn levels_that_leave_vertices_asleep_skip_no_core() {
    let clique = |size: u64| {
        (0..size).flat_map(move |to| (0..to).map(move |from| (size * 100 + from, size * 100 + to, 1.0)))
    };
    let sizes = [2, 3, 15, 16, 17, 18, 20, 33, 49, 70];
    let edges = Vec::from_iter(sizes.into_iter().flat_map(clique));
    let cores = Cluster { strict: false, ..THREE }.run(program::<CoreNumbers>(&[]), &edges).unwrap().values;
    assert_eq!(cores.len() as u64, sizes.iter().sum::<u64>());
    assert!(cores.iter().all(|(id, core)| *core == id / 100 - 1), "{cores:?}");
}
