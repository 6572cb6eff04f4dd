//! Requests for other vertices' values.

use lockstep_program::{Messages, Parameters, Program, Sum, Vertex};

use super::cluster::{Cluster, Edge, THREE};
use super::{VERTICES, assert_matches_serial_run, scramble};

/// Makes no, one or two requests, of few vertices or of any, sleeps through some responses, and hashes all it sees.
struct Curious;

impl Program for Curious {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Curious)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let seen = [vertex.id(), vertex.response().map_or(1, |value| value << 1), messages.combined()];
        let dice = seen.into_iter().fold(*vertex.value, |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        let among = if vertex.superstep() % 2 == 0 { VERTICES } else { 3 };
        let requests = if vertex.superstep() == 5 { 0 } else { dice % 3 };
        for nth in 0..requests {
            vertex.request(scramble(dice + nth) % among);
        }
        if vertex.superstep() < 8 && (dice >> 20) % 4 == 0 {
            vertex.send_to_neighbours(dice);
        }
        if vertex.superstep() >= 8 || (dice >> 30) % 4 == 0 {
            vertex.vote_to_halt();
        }
    }
}

#[test]
fn responses_match_a_serial_run() {
    assert_matches_serial_run::<Curious>(&[]);
}

/// Every vertex requests this one.
struct Follow(u64);

impl Program for Follow {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const REQUESTS: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        parameters.required("leader").map(Follow)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        if let Some(&value) = vertex.response() {
            *vertex.value = value;
            vertex.vote_to_halt();
        } else {
            *vertex.value = vertex.id();
            vertex.request(self.0);
        }
    }
}

#[test]
fn requests_for_one_vertex_cross_the_network_merged() {
    let chain: Vec<Edge> = (0..100_000).map(|id| (id, id + 1, 1.0)).collect();
    let outcome = THREE.run(Follow(77), &chain).unwrap();
    assert!(outcome.values.values().all(|&value| value == 77));
    assert!(outcome.totals.network_bytes < 10_000, "{:?}", outcome.totals);
}

/// Every vertex requests one of the first thousand, and takes its value.
struct Join;

impl Program for Join {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Join)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        *vertex.value = vertex.response().copied().unwrap_or(!vertex.id());
        match vertex.superstep() {
            0 => vertex.request(scramble(vertex.id()) % 1000),
            _ => vertex.vote_to_halt(),
        }
    }
}

#[test]
fn requests_that_do_not_fit_spill_and_are_all_answered() {
    let chain: Vec<Edge> = (0..12_000).map(|id| (id, id + 1, 1.0)).collect();
    for (allowance_bytes, spills) in [(0, true), (1 << 20, false)] {
        let outcome = Cluster { allowance_bytes, threads: 2, ..THREE }.run(Join, &chain).unwrap();
        assert!(outcome.values.iter().all(|(&id, &value)| value == !(scramble(id) % 1000)));
        assert_eq!(outcome.totals.spilled_bytes > 0, spills);
    }
}
