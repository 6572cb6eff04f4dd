//! Counts that do not fit in 32 bits.

use lockstep_program::{Messages, Parameters, Program, Sum, Vertex};

use super::cluster::{Cluster, THREE};

const LEAVES: u64 = 12;
const EDGES_TO_A_LEAF: u64 = 1 << 15;
const CALLS: u64 = (1 << 32) / (LEAVES * EDGES_TO_A_LEAF) + 1;

/// Vertex 0 sends a 1 along its edges again and again, and the others count what they get.
struct Shout;

impl Program for Shout {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Shout)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value += messages.combined();
        if (vertex.id(), vertex.superstep()) == (0, 0) {
            (0..CALLS).for_each(|_| vertex.send_to_neighbours(1));
        }
        vertex.vote_to_halt();
    }
}

#[test]
fn more_than_2_to_the_32_messages_in_a_superstep_arrive_and_their_count_outlives_a_rollback() {
    let star: Vec<_> =
        (0..LEAVES * EDGES_TO_A_LEAF).map(|edge| (0, (1 + edge % LEAVES) << 32, 1.0)).collect();
    let stopped = Cluster { stop_at: Some(1), ..THREE }.run(Shout, &star).unwrap();
    let outcome = Cluster { members: 2, resume_from: &stopped.snapshots, ..THREE }.run(Shout, &star).unwrap();
    let messages: u64 = outcome.values.values().sum();
    assert!(messages == CALLS * star.len() as u64 && messages > 1 << 32);
    assert_eq!([outcome.totals.messages_sent, outcome.totals.messages_received], [messages; 2]);
}
