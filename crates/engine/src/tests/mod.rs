mod bins;
mod changes;
mod cluster;
mod coding;
mod components;
mod contraction;
mod cramped;
mod early;
mod finished;
mod gathering;
mod guests;
mod in_edges;
mod initial;
mod large_counts;
mod loader;
mod malformed;
mod master;
mod original_ids;
mod other_edges;
mod paging;
#[path = "../../../lockstep/examples/components/program.rs"]
mod plain_components;
mod properties;
mod replay;
mod requests;
mod resending;
mod routes;
mod serial;
mod settling;
mod sinks;
mod snapshot;
mod sparse;
mod triangles;
mod unknown_ids;

use lockstep_program::{
    Column, Edges, Max, Messages, NamedColumn, NoCombiner, Output, Parameters, Program, Sum, Vertex, Weights,
};
use lockstep_programs::{Checksum, PageRank, ShortestPaths};
use lockstep_protocol::Exchange::{Direct, Relayed};
use lockstep_protocol::FailureReason;

use self::cluster::{Cluster, Edge, THREE};
use self::plain_components::Components;
use crate::{Compression, Error};

const VERTICES: u64 = 3000;

pub(crate) fn scramble(bits: u64) -> u64 {
    let product = bits.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ (product >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 8
}

/// Ids `0..VERTICES`: a long chain, random edges in its first half, three hubs out and one in, with duplicates.
fn graph() -> Vec<Edge> {
    let chain = (1..VERTICES).map(|id| (id - 1, id));
    let random = (0..9000).map(|edge| (scramble(edge) % 1500, scramble(!edge) % 1500));
    let hubs = (0..4500).map(|edge| ([7, 8, 2500][edge as usize % 3], scramble(edge) % 2900));
    let hubs = hubs.chain((0..2000).map(|edge| (scramble(edge) % 2900, 1400)));
    chain
        .chain(random)
        .chain(hubs)
        .zip(0..)
        .map(|((source, target), nth)| (source, target, (scramble(nth) % 50) as f64 / 7.0))
        .collect()
}

fn program<P: Program>(options: &[(&str, &str)]) -> P {
    Parameters::build(options.iter().map(|&(name, value)| (name.into(), value.into())).collect()).unwrap()
}

/// Directly and by relays, with and without the combiner, spilling or not, and resumed on other members from a snapshot.
fn assert_matches_serial_run<P: Program>(options: &[(&str, &str)]) {
    let (edges, new) = (graph(), || program::<P>(options));
    let (values, messages) = serial::run(new(), &edges);
    for (members, exchange, threads, combine, allowance_bytes) in [
        (1, Direct, 1, true, 0),
        (3, Direct, 2, true, 1 << 30),
        (5, Direct, 1, false, 1 << 30),
        (2, Direct, 3, false, 0),
        (5, Relayed, 2, true, 1 << 30),
        (11, Relayed, 1, true, 0),
        (7, Relayed, 1, false, 1 << 30),
    ] {
        // Compression is lossless for these programs, and so must make no difference.
        let compression = if threads == 1 { Compression::NONE } else { coding::ROUNDING };
        let cluster = Cluster { members, exchange, threads, combine, compression, allowance_bytes, ..THREE };
        let stopped = Cluster { stop_at: Some(3), members: 4, ..cluster }.run(new(), &edges).unwrap();
        for resume_from in [&[][..], &stopped.snapshots] {
            let outcome = Cluster { resume_from, ..cluster }.run(new(), &edges).unwrap();
            assert!(
                outcome.values == values,
                "{members} members, combine {combine}, resumed {}",
                !resume_from.is_empty()
            );
            assert_eq!(
                (outcome.totals.messages_sent, outcome.totals.messages_received),
                (messages, messages)
            );
            assert!(combine || (outcome.totals.spilled_bytes > 0) == (allowance_bytes == 0));
        }
    }
}

#[test]
fn a_restore_without_memory_for_messages_spills_them_and_loses_none() {
    let cluster = Cluster { combine: false, allowance_bytes: 0, ..THREE };
    let run = |cluster: Cluster| cluster.run(Erratic, &graph()).unwrap();
    let (whole, stopped) = (run(cluster), run(Cluster { stop_at: Some(3), ..cluster }));
    let resumed = run(Cluster { resume_from: &stopped.snapshots, ..cluster });
    assert!(resumed.values == whole.values && resumed.restore_spilled_bytes > 0);
    assert_eq!(resumed.totals.messages_received, whole.totals.messages_received);
}

#[test]
fn shared_memory_changes_no_value_and_no_count_even_if_only_some_frames_fit() {
    for (members, exchange, threads) in [(3, Direct, 2), (5, Relayed, 1)] {
        let run = |shared_message_bytes| {
            let cluster = Cluster { members, exchange, threads, shared_message_bytes, ..THREE };
            [cluster.run(Erratic, &graph()), cluster.run(program::<Checksum>(&[]), &graph())]
                .map(Result::unwrap)
        };
        let by_links = run(None);
        for (shared, by_links) in [run(Some(8)), run(Some(4))].iter().flat_map(|it| it.iter().zip(&by_links))
        {
            assert!(shared.values == by_links.values);
            assert_eq!(shared.totals, by_links.totals);
        }
    }
}

#[test]
fn dense_supersteps_match_a_serial_run() {
    assert_matches_serial_run::<Checksum>(&[("iterations", "6")]);
}

#[test]
fn weighted_supersteps_that_grow_dense_and_sparse_again_match_a_serial_run() {
    assert_matches_serial_run::<ShortestPaths>(&[("source", "2")]);
}

#[test]
fn edges_in_both_directions_match_a_serial_run() {
    assert_matches_serial_run::<Components>(&[]);
}

/// Sends in every way, halts at random, and hashes all that it sees, a wake-up by a zero included.
struct Erratic;

impl Program for Erratic {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = (Sum<u64>, Max<u64>);

    const WEIGHTS: Weights = Weights::Any;
    const SENDS_BY_ID: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Erratic)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (sum, most) = *vertex.aggregated();
        let seen = [vertex.id(), vertex.out_degree(), sum, most, messages.combined()];
        let dice = seen.into_iter().fold(*vertex.value, |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        vertex.aggregate((dice, dice));
        if vertex.superstep() < 9 && (vertex.id() == 7 || dice.is_multiple_of(1 << vertex.superstep())) {
            (0..=(dice >> 20) % 2).for_each(|nth| vertex.send_to_neighbours(dice + nth));
            vertex.send((dice >> 24) % VERTICES, (dice >> 22) % 2);
        }
        if vertex.superstep() >= 9 || (dice >> 40) % 4 > 0 {
            vertex.vote_to_halt();
        }
    }

    fn along_edge(&self, message: u64, weight: f64) -> u64 {
        message ^ weight.to_bits()
    }
}

#[test]
fn every_way_of_sending_at_once_matches_a_serial_run() {
    assert_matches_serial_run::<Erratic>(&[]);
}

/// Passes ever longer trails along its own edges, one by one, and keeps the least few that it hears.
struct Trails;

#[derive(Clone, Default)]
struct Heard(Vec<Vec<u64>>);

impl lockstep_program::Datum for Heard {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Vec::decode(input).map(Heard)
    }

    fn order(&self, other: &Self) -> std::cmp::Ordering {
        self.0.order(&other.0)
    }
}

impl Output for Heard {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        let hash = |heard: &Heard| heard.0.concat().into_iter().fold(0, |hash, id| scramble(hash ^ id));
        vec![("value", Column::U64(values.iter().map(hash).collect()))]
    }
}

impl Program for Trails {
    type Value = Heard;
    type Message = Vec<u64>;
    type Combiner = NoCombiner;
    type Aggregator = ();

    const EDGES: Edges = Edges::Own;
    const WEIGHTS: Weights = Weights::Any;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Trails)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let mut trails: Vec<Vec<u64>> = messages.collect();
        trails.sort();
        let trail = trails.first().cloned().unwrap_or_default();
        vertex.value.0.extend(trails.into_iter().take(3));
        for edge in vertex.edges().take(if vertex.superstep() < 5 { usize::MAX } else { 0 }) {
            vertex.send_along(edge, [&trail[..], &[vertex.id(), edge.weight.to_bits()]].concat());
        }
        vertex.vote_to_halt();
    }
}

#[test]
fn own_edges_and_data_of_varying_size_match_a_serial_run() {
    assert_matches_serial_run::<Trails>(&[]);
}

#[test]
fn rounding_depends_on_neither_threads_nor_spilling_nor_a_rollback() {
    let ranks = |cluster: Cluster| cluster.run(program::<PageRank>(&[]), &graph()).unwrap();
    for (combine, members, exchange) in [(true, 3, Direct), (false, 3, Direct), (true, 7, Relayed)] {
        let plain = Cluster { combine, members, exchange, ..THREE };
        let stopped = ranks(Cluster { stop_at: Some(5), ..plain });
        let varied = Cluster { threads: 4, allowance_bytes: 0, resume_from: &stopped.snapshots, ..plain };
        assert!(ranks(plain).values == ranks(varied).values);
    }
}

#[test]
fn a_stripe_may_have_more_mirrors_than_16_bits_count() {
    let edges: Vec<Edge> = (0..200_000).map(|edge| (edge % 5000, edge / 2 * 3, 1.0)).collect();
    let new = || program::<Checksum>(&[("iterations", "2")]);
    assert!(
        Cluster { members: 1, ..THREE }.run(new(), &edges).unwrap().values == serial::run(new(), &edges).0
    );
}

#[test]
fn without_room_for_the_index_sparse_supersteps_search_for_their_edges() {
    let cramped = Cluster { has_memory_for_index: false, ..THREE };
    let new = || program::<ShortestPaths>(&[("source", "2")]);
    assert!(cramped.run(new(), &graph()).unwrap().values == serial::run(new(), &graph()).0);
    // This one sends to its neighbours several times in a call.
    assert!(cramped.run(Erratic, &graph()).unwrap().values == serial::run(Erratic, &graph()).0);
}

#[test]
fn an_inbox_of_many_times_the_allowance_is_read_whole() {
    let star: Vec<Edge> = (1..400_000).map(|leaf| (leaf, 0, 1.0)).collect();
    let new = || program::<Checksum>(&[("iterations", "1")]);
    let outcome = Cluster { combine: false, allowance_bytes: 64 << 10, ..THREE }.run(new(), &star).unwrap();
    assert!(outcome.totals.spilled_bytes > 2 * 12 * 400_000 / 4 * 3, "runs were merged on disk too");
    assert!(outcome.values == serial::run(new(), &star).0);
}

struct Panicking;

impl Program for Panicking {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Self)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        assert!((vertex.id(), vertex.superstep()) != (1234, 2), "on purpose");
    }
}

#[test]
fn a_program_that_panics_fails_its_job_and_is_told_where() {
    let fatal = |why: &str| Some(Error::FailureReason(FailureReason::Fatal(why.into())));
    assert_eq!(
        THREE.run(Panicking, &graph()).err(),
        fatal("the program panicked at vertex 1234 in superstep 2: on purpose")
    );
}
