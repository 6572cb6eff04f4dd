//! The master step, in both kinds of superstep.

use lockstep_program::{Broadcast, Delivery, Master, Messages, Parameters, Program, Sum, Vertex};
use lockstep_protocol::FailureReason;

use super::cluster::{Cluster, THREE};
use super::{VERTICES, assert_matches_serial_run, graph, scramble, serial};
use crate::Error;

/// Never halts or stops sending. Its master hashes every aggregate into a broadcast, and ends the job.
struct Steered {
    last: u64,
    panics: bool,
}

impl Program for Steered {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = (Sum<u64>, Broadcast<u64>);

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Steered { last: 6, panics: false })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, mut messages: Messages<Self>) {
        vertex.aggregate((0, 99));
        // A vertex that settles is called once without messages, and then again with it.
        if messages.next().is_none() || *vertex.value % 8 != vertex.superstep() {
            let (sum, broadcast) = *vertex.aggregated();
            *vertex.value = scramble(*vertex.value ^ sum ^ broadcast ^ vertex.id()) << 3 | vertex.superstep();
            vertex.aggregate((*vertex.value, 0));
            vertex.send_to_neighbours(1);
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        // In between, the broadcast must keep its value.
        if master.superstep().is_multiple_of(2) {
            master.aggregated.1 = scramble(master.aggregated.0 ^ master.aggregated.1 ^ master.vertex_count());
        }
        if master.superstep() == self.last {
            assert!(!self.panics, "on purpose");
            master.end_job();
        }
    }
}

#[test]
fn broadcasts_and_an_early_end_match_a_serial_run() {
    assert_matches_serial_run::<Steered>(&[]);
}

#[test]
fn a_job_that_settles_obeys_its_master_and_counts_the_messages_left_unread() {
    let (edges, new) = (graph(), || Steered { last: 6, panics: false });
    let (values, messages) = serial::run(new(), &edges);
    assert_eq!((values.len() as u64, messages), (VERTICES, 7 * edges.len() as u64));
    let settling = Cluster { strict: false, ..THREE };
    let stopped = Cluster { stop_at: Some(2), members: 4, ..settling }.run(new(), &edges).unwrap();
    let ended = settling.run(new(), &edges).unwrap();
    for resume_from in [&[][..], &stopped.snapshots, &ended.snapshots] {
        let outcome = Cluster { resume_from, ..settling }.run(new(), &edges).unwrap();
        assert!(outcome.values == values);
        assert_eq!(outcome.supersteps, 7);
        assert_eq!((outcome.totals.messages_sent, outcome.totals.messages_received), (messages, messages));
    }
}

#[test]
fn a_master_that_panics_fails_its_job_and_is_told_when() {
    let why = "the program's master step panicked after superstep 2: on purpose";
    assert_eq!(
        THREE.run(Steered { last: 2, panics: true }, &graph()).err(),
        Some(Error::FailureReason(FailureReason::Fatal(why.into())))
    );
}
