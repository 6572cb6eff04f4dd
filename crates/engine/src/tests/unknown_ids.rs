//! Messages and requests for ids that are no vertices.

use lockstep_program::{Harness, Messages, Parameters, Program, Sum, Vertex};
use lockstep_protocol::FailureReason;

use super::cluster::THREE;
use super::{VERTICES, assert_matches_serial_run, graph, scramble};
use crate::Error;

/// Sends to and asks for ids of which half are no vertices, or just once to one of those.
enum Stray {
    Everywhere,
    OneMessage,
    OneRequest,
}

impl Program for Stray {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Stray::Everywhere)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let seen = [vertex.id(), vertex.response().map_or(1, |value| value << 1), messages.combined()];
        let dice = seen.into_iter().fold(*vertex.value, |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        match (self, vertex.superstep(), vertex.id()) {
            (_, 5.., _) => vertex.vote_to_halt(),
            (Stray::Everywhere, ..) => {
                vertex.send(dice % (2 * VERTICES), dice);
                vertex.request((dice >> 20) % (2 * VERTICES));
            }
            (Stray::OneMessage, 2, 1234) => vertex.send(VERTICES, 1),
            (Stray::OneRequest, 2, 1234) => vertex.request(VERTICES),
            _ => {}
        }
    }

    fn drops_unknown_ids(&self) -> bool {
        matches!(self, Stray::Everywhere)
    }
}

#[test]
fn a_program_may_have_them_dropped_and_counts_still_reconcile() {
    assert_matches_serial_run::<Stray>(&[]);
}

#[test]
fn otherwise_they_fail_the_job_and_the_harness_alike() {
    for (new, start) in [
        (
            (|| Stray::OneMessage) as fn() -> Stray,
            "in superstep 2 the program sent a message to 3000, which is not a",
        ),
        (|| Stray::OneRequest, "in superstep 2 the program requested 3000, which is not a"),
    ] {
        let why = Harness::new(new()).weighted_edges(graph()).run().err().unwrap();
        assert!(why.starts_with(start), "{why}");
        assert_eq!(THREE.run(new(), &graph()).err(), Some(Error::FailureReason(FailureReason::Fatal(why))));
    }
}
