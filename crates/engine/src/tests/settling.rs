//! Programs that take their messages in any order.

use std::time::Duration;

use lockstep_net::Mesh;
use lockstep_program::{Delivery, Edges, Max, Messages, Min, Parameters, Program, Sum, Vertex};
use lockstep_programs::{EachSource, ShortestPaths};
use lockstep_protocol::Exchange::{Direct, Relayed};
use lockstep_protocol::FailureReason;

use super::cluster::{Cluster, Edge, THREE, partition};
use super::{graph, program, scramble, serial};
use crate::{Error, settling_pays};

const SETTLING: Cluster = Cluster { strict: false, ..THREE };

/// On several clusters, and resumed on others from snapshots that hold messages back.
fn assert_matches_serial_run<P: Program>(options: &[(&str, &str)], edges: &[Edge]) {
    let new = || program::<P>(options);
    let (values, _) = serial::run(new(), edges);
    for (stop_at, members, exchange, threads) in
        [(1, 1, Direct, 1), (2, 3, Direct, 2), (4, 2, Direct, 7), (6, 7, Relayed, 1)]
    {
        let cluster = Cluster { members, exchange, threads, ..SETTLING };
        let stopped = Cluster { stop_at: Some(stop_at), members: 4, ..cluster }.run(new(), edges).unwrap();
        assert!(stopped.values != values, "the snapshot of superstep {stop_at} has work left");
        let with_and_without_room = |resume_from| [true, false].map(|it| (resume_from, it));
        for (resume_from, has_memory_for_index) in
            [&[][..], &stopped.snapshots].into_iter().flat_map(with_and_without_room)
        {
            let outcome = Cluster { resume_from, has_memory_for_index, ..cluster }.run(new(), edges).unwrap();
            assert!(outcome.values == values, "{members} members, resumed {}", !resume_from.is_empty());
            assert_eq!(outcome.totals.messages_sent, outcome.totals.messages_received);
        }
    }
}

/// Streets to the right and down, and if `both_ways`, back.
pub fn grid(side: u64, both_ways: bool, weight: impl Fn(u64) -> f64) -> Vec<Edge> {
    let onward = (0..side * side).flat_map(|id| [(id, id + 1), (id, id + side)]);
    let streets = onward.filter(|&(from, to)| to < side * side && (to == from + side || to % side > 0));
    let edges =
        streets.flat_map(|(from, to)| [(from, to), (to, from)].into_iter().take(1 + both_ways as usize));
    edges.zip(0..).map(|((from, to), nth)| (from, to, weight(scramble(nth)))).collect()
}

#[test]
fn shortest_paths_through_hubs_match_a_serial_run() {
    assert_matches_serial_run::<ShortestPaths>(&[("source", "2")], &graph());
}

#[test]
fn shortest_paths_match_a_serial_run_whatever_the_weights() {
    let weights: [fn(u64) -> f64; 3] = [
        |dice| (dice % 3) as f64,
        |dice| 1.7f64.powi((dice % 200) as i32 - 100),
        |dice| (dice % 9) as f64 * 1e306,
    ];
    for weight in weights {
        assert_matches_serial_run::<ShortestPaths>(&[("source", "0,35")], &grid(70, true, weight));
    }
}

/// Counts the paths that end at each vertex of an acyclic graph, so one message more or less shows.
struct Paths;

impl Program for Paths {
    type Value = u64;
    /// A count, and the length of the longest of those paths.
    type Message = (u64, u32);
    type Combiner = (Sum<u64>, Max<u32>);
    type Aggregator = ();

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Paths)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (count, length) = if vertex.superstep() == 0 { (1, 0) } else { messages.combined() };
        *vertex.value = vertex.value.wrapping_add(count);
        vertex.send_to_neighbours((count / 3, length + 1));
        vertex.send_to_neighbours((count - count / 3, length + 1));
        vertex.vote_to_halt();
    }

    fn priority(&self, &(_, length): &(u64, u32)) -> f64 {
        length.into()
    }
}

#[test]
fn no_message_is_lost_or_delivered_twice() {
    let mut edges = grid(40, false, |_| 1.0);
    edges.extend((0..4000).map(|nth| (3, 4 + scramble(nth) % 1500, 1.0)));
    assert_matches_serial_run::<Paths>(&[], &edges);
}

/// Spreads the least of the vertices' labels. Some stay awake, and have a better one in superstep 30.
struct Latecomers;

impl Program for Latecomers {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregator = Max<u64>;

    const EDGES: Edges = Edges::Both;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Latecomers)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (id, is_late) = (vertex.id(), vertex.id() % 500 == 77);
        let mut label = messages.combined();
        match vertex.superstep() {
            0 => (*vertex.value, label) = (u64::MAX, scramble(id) | 1 << 40),
            30 if is_late => label = label.min(*vertex.aggregated() + id),
            _ => {}
        }
        if label < *vertex.value {
            *vertex.value = label;
            vertex.send_to_neighbours(label);
        }
        match is_late && vertex.superstep() < 30 {
            true => vertex.aggregate(id),
            false => vertex.vote_to_halt(),
        }
    }

    fn priority(&self, label: &u64) -> f64 {
        -(*label as f64)
    }

    fn is_superseded(&self, label: &u64, known: &u64) -> bool {
        label >= known
    }
}

#[test]
fn vertices_that_stay_awake_are_called_in_every_superstep_even_with_the_worst_priorities() {
    let islands = (0..2000).filter(|id| id % 25 > 0).map(|id| (id - 1, id, 1.0));
    assert_matches_serial_run::<Latecomers>(&[], &islands.collect::<Vec<_>>());
}

/// Counts hops from vertex 0, which calls out in every superstep until all are reached. The others stay
/// awake until they are.
struct Watchful;

impl Program for Watchful {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    /// How many are still to be reached.
    type Aggregator = Sum<u64>;

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Watchful)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        if vertex.id() == 0 {
            return match vertex.superstep() == 0 || *vertex.aggregated() > 0 {
                true => vertex.send_to_neighbours(1),
                false => vertex.vote_to_halt(),
            };
        }
        if vertex.superstep() == 0 {
            *vertex.value = u64::MAX;
        }
        let hops = messages.combined();
        if hops < *vertex.value {
            *vertex.value = hops;
            vertex.send_to_neighbours(hops + 1);
        }
        match *vertex.value {
            u64::MAX => vertex.aggregate(1),
            _ => vertex.vote_to_halt(),
        }
    }

    fn priority(&self, &hops: &u64) -> f64 {
        hops as f64
    }
}

#[test]
fn vertices_that_stay_awake_neither_use_up_a_superstep_nor_hold_the_threshold_back() {
    let cluster = Cluster { members: 1, stop_at: Some(60), ..SETTLING };
    let outcome = cluster.run(Watchful, &grid(300, true, |_| 1.0)).unwrap();
    assert!(outcome.values.into_iter().eq((0..300 * 300).map(|id| (id, id / 300 + id % 300))));
}

#[test]
fn urgent_messages_in_every_superstep_do_not_hold_the_others_back_for_ever() {
    let edges = Vec::from_iter((1..200).map(|id| (id - 1, id, 1.0)).chain([(0, 199, 1.0)]));
    let outcome = Cluster { stop_at: Some(60), ..SETTLING }.run(Watchful, &edges).unwrap();
    assert!(outcome.values.into_iter().eq((0..199).map(|id| (id, id)).chain([(199, 1)])));
}

#[test]
fn settling_saves_most_supersteps_and_repeats_little_work() {
    let edges = grid(300, true, |dice| (1 + dice % 20) as f64);
    let run = |cluster: Cluster| cluster.run(program::<ShortestPaths>(&[("source", "0")]), &edges).unwrap();
    let (strict, settled) = (run(THREE), run(SETTLING));
    assert!(settled.values == strict.values);
    assert!(settled.supersteps * 6 < strict.supersteps, "{} supersteps", settled.supersteps);
    assert!(settled.totals.messages_sent < edges.len() as u64 * 3 / 2);
}

#[test]
fn a_later_search_from_each_source_sends_hardly_more_than_it_would_alone() {
    let (edges, sources) =
        (grid(300, true, |dice| (1 + dice % 100) as f64), ["7", "30150", "45020", "89000"]);
    let messages = |sources: &str| {
        SETTLING.run(program::<EachSource>(&[("source", sources)]), &edges).unwrap().totals.messages_sent
    };
    let (together, alone): (u64, u64) = (messages(&sources.join(",")), sources.map(messages).iter().sum());
    assert!(together < alone * 11 / 10, "{together} against {alone}");
}

#[test]
fn settling_pays_on_a_grid_unless_its_ids_are_scrambled() {
    let mesh = &Mesh::on_loopback(1, Direct, Duration::from_secs(60)).unwrap()[0];
    let pays = |name: fn(u64) -> u64| {
        let edges =
            grid(70, true, |_| 1.0).into_iter().map(|(from, to, weight)| (name(from), name(to), weight));
        let (partitioning, partitions) = partition::<ShortestPaths>(&edges.collect::<Vec<_>>(), |_| None);
        settling_pays(
            mesh,
            &super::cluster::paged(partitions, &partitioning, &crate::Pager::new(Default::default())),
        )
        .unwrap()
    };
    assert_eq!([pays(|id| id), pays(scramble)], [true, false]);
}

#[test]
fn a_plan_counts_what_all_members_can_send_to_one_even_through_relays() {
    let edges = Vec::from_iter((50..6000).flat_map(|id| [(id - 1, id, 1.0), (id, id % 50, 1.0)]));
    for exchange in [Direct, Relayed] {
        let cluster = Cluster { members: 12, exchange, stop_at: Some(0), ..SETTLING };
        let arrivals = cluster.run(program::<ShortestPaths>(&[("source", "49")]), &edges).unwrap().arrivals;
        assert_eq!(arrivals, 11 * 50);
    }
}

#[test]
fn a_member_sends_one_message_to_a_vertex_however_many_threads_it_has() {
    let edges = Vec::from_iter((500..24_000).map(|id| (id, scramble(id) % 500, 1.0)));
    let run = |threads| Cluster { threads, stop_at: Some(1), ..SETTLING }.run(Paths, &edges).unwrap().totals;
    let (one, four) = (run(1), run(4));
    assert_eq!(four.messages_received, one.messages_received);
    assert!(four.network_bytes <= one.network_bytes + 100, "{four:?} against {one:?}");
}

struct Panicking;

impl Program for Panicking {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregator = ();

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Panicking)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        assert!((vertex.id(), vertex.superstep()) != (1234, 2), "on purpose");
    }
}

#[test]
fn a_panic_names_its_vertex() {
    let why = "the program panicked at vertex 1234 in superstep 2: on purpose";
    assert_eq!(
        SETTLING.run(Panicking, &graph()).err(),
        Some(Error::FailureReason(FailureReason::Fatal(why.into())))
    );
}
