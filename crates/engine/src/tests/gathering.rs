//! Messages to all neighbours without a combiner, held to the harness with every amount of room for them.

use lockstep_program::{Messages, NoCombiner, Parameters, Program, Vertex, Weights};
use lockstep_programs::Checksum;

use super::cluster::{Cluster, Edge, THREE};
use super::{VERTICES, assert_matches_serial_run, graph, program, scramble, serial};

/// Sends lists of so many numbers or fewer, ever more rarely, and hashes those that it gets in their order.
pub struct Gossip(pub u64);

impl Program for Gossip {
    type Value = u64;
    type Message = Vec<u64>;
    type Combiner = NoCombiner;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::Any;
    const SENDS_BY_ID: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Gossip(4))
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        // Some vertices leave messages unread.
        let heard = messages.take(if vertex.id().is_multiple_of(5) { 2 } else { usize::MAX }).flatten();
        let dice = heard.fold(*vertex.value ^ vertex.id(), |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        let list = |seed: u64| Vec::from_iter((0..seed % self.0).map(|nth| scramble(seed ^ nth) % 5));
        if vertex.superstep() < 9 && dice.is_multiple_of(1 << vertex.superstep().saturating_sub(1)) {
            if vertex.id() == 7 || (dice >> 20).is_multiple_of(16) {
                vertex.send_to_neighbours(list(dice >> 8));
                vertex.send((dice >> 24) % VERTICES, list(dice >> 12));
            }
            vertex.send_to_neighbours(list(dice >> 16));
        }
        if vertex.superstep() > 0 {
            vertex.vote_to_halt();
        }
    }

    fn along_edge(&self, mut list: Vec<u64>, weight: f64) -> Vec<u64> {
        list.insert(0, weight.to_bits() % 3);
        list
    }
}

#[test]
fn lists_that_are_gathered_addressed_and_from_hubs_are_read_in_one_order() {
    assert_matches_serial_run::<Gossip>(&[]);
}

#[test]
fn lists_are_addressed_after_all_if_only_their_slots_have_room() {
    let (values, messages) = serial::run(Gossip(200), &graph());
    // The first has no room for the index, and the second none for the lists of the densest supersteps.
    let network_bytes = [64 << 10, 2 << 20, 1 << 30].map(|allowance_bytes| {
        let outcome = Cluster { allowance_bytes, ..THREE }.run(Gossip(200), &graph()).unwrap();
        assert!(outcome.values == values, "with {allowance_bytes} bytes");
        assert_eq!((outcome.totals.messages_sent, outcome.totals.messages_received), (messages, messages));
        outcome.totals.network_bytes
    });
    let [addressed, tried_both, gathered] = network_bytes;
    assert!(gathered < addressed && addressed < tried_both, "{network_bytes:?}");
}

#[test]
fn a_message_to_all_neighbours_crosses_once_for_each_member() {
    let edges = Vec::<Edge>::from_iter((0..100_000).map(|nth| (nth % 1000, scramble(nth) % 1000, 1.0)));
    let new = || program::<Checksum>(&[("iterations", "4")]);
    let outcome = Cluster { combine: false, ..THREE }.run(new(), &edges).unwrap();
    assert!(outcome.values == serial::run(new(), &edges).0);
    // In each of four supersteps, each vertex tells two other members eight bytes.
    assert!(outcome.totals.network_bytes < 2 * (4 * 1000 * 2 * 8), "{:?}", outcome.totals);
}

#[test]
fn a_vertex_that_would_gather_too_much_at_once_reads_its_messages_from_the_sorter() {
    let star = Vec::<Edge>::from_iter((0..12_000).map(|leaf| (leaf, leaf % 2 * (leaf % VERTICES), 1.0)));
    let outcome = THREE.run(Gossip(400), &star).unwrap();
    assert!(outcome.values == serial::run(Gossip(400), &star).0);
}
