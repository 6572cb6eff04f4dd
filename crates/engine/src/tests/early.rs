//! Programs that take messages early, held to the harness, which never delivers any early.

use lockstep_program::Program;
use lockstep_programs::{CoreNumbers, StrongComponents};
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, Edge, THREE};
use super::{graph, program, scramble, serial};

/// A long strip of streets, of which some are closed and some run one way.
fn streets(seed: u64) -> Vec<Edge> {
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
