//! Each way of delivering messages loses a member while memory is short, and is held to an answer from elsewhere.
//!
//! The allowances count data and no code, and the loss comes at a chosen superstep. So neither the build nor the host decides anything.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_program::Program;
use lockstep_programs::{
    Checksum, Clustering, Communities, CoreNumbers, Louvain, ShortestPaths, StrongComponents, Triangles,
};

use super::changes::graph_with_whole_weights;
use super::cluster::{Cluster, Edge, THREE};
use super::early::streets;
use super::gathering::Gossip;
use super::settling::grid;
use super::triangles::{plain_count, with_core};
use super::{Erratic, Trails, graph, program, serial};
use crate::{AnyProgram, erase};

const COMBINED: Cluster = Cluster { strict: false, threads: 2, ..THREE };
const UNCOMBINED: Cluster = Cluster { combine: false, ..COMBINED };

/// Each has the bytes for messages and for pages, before the loss and after it. Survivors have more to hold, so a way that has
/// fitted may no longer fit.
const ROOMS: [[(usize, u64); 2]; 4] = [
    [(0, 0), (0, 0)],
    [(256 << 10, 8000), (256 << 10, 8000)],
    [(1 << 30, u64::MAX), (0, 0)],
    [(0, 0), (1 << 30, 0)],
];

fn lose_a_member<P: Program>(cluster: Cluster, new: impl Fn() -> P, edges: &[Edge], superstep: u64) -> bool {
    lose_a_member_and_get(&serial::run(new(), edges).0, cluster, erase(new()), edges, superstep)
}

/// Three members stop before the `superstep`, and two go on from their snapshots. Returns whether those have spilled any messages.
fn lose_a_member_and_get(
    values: &BTreeMap<u64, u64>,
    cluster: Cluster,
    program: Arc<dyn AnyProgram>,
    edges: &[Edge],
    superstep: u64,
) -> bool {
    let run = |cluster: Cluster, (allowance_bytes, page_bytes)| {
        Cluster { allowance_bytes, page_bytes, ..cluster }.run_erased(program.clone(), edges).unwrap()
    };
    let spills = ROOMS.map(|room @ [before, after]| {
        let stopped = run(Cluster { stop_at: Some(superstep), ..cluster }, before);
        let resumed = run(Cluster { members: 2, resume_from: &stopped.snapshots, ..cluster }, after);
        assert!(resumed.supersteps > superstep, "the loss came too late with {room:?}");
        assert!(resumed.paged_out_bytes > 0, "all fitted in {room:?}");
        assert!(resumed.values == *values, "with {room:?}");
        assert_eq!(resumed.totals.messages_sent, resumed.totals.messages_received, "with {room:?}");
        resumed.restore_spilled_bytes + resumed.totals.spilled_bytes > stopped.totals.spilled_bytes
    });
    spills.contains(&true)
}

#[test]
fn gathered_messages_of_one_size_and_of_many() {
    assert!(lose_a_member(UNCOMBINED, || program::<Checksum>(&[("iterations", "6")]), &graph(), 3));
    assert!(lose_a_member(UNCOMBINED, || Gossip(20), &graph(), 2));
}

#[test]
fn addressed_messages_of_one_size_and_of_many() {
    lose_a_member(COMBINED, || Erratic, &graph(), 2);
    assert!(lose_a_member(UNCOMBINED, || Erratic, &graph(), 2));
    assert!(lose_a_member(UNCOMBINED, || Trails, &graph(), 2));
}

#[test]
fn thin_frontiers_of_strong_components_and_of_peeling() {
    for superstep in [2, 5] {
        lose_a_member(COMBINED, || program::<StrongComponents>(&[]), &streets(1), superstep);
        lose_a_member(COMBINED, || program::<CoreNumbers>(&[]), &streets(2), superstep);
    }
}

#[test]
fn the_buckets_of_shortest_paths() {
    for edges in [grid(70, true, |dice| (dice % 9) as f64), graph()] {
        lose_a_member(COMBINED, || program::<ShortestPaths>(&[("source", "2")]), &edges, 2);
    }
}

#[test]
fn louvain_in_its_first_level_and_in_a_later_one() {
    let (edges, new) = (graph_with_whole_weights(), || program::<Louvain>(&[("weighted", "true")]));
    let supersteps = COMBINED.run(new(), &edges).unwrap().supersteps;
    for superstep in [5, supersteps - 10] {
        lose_a_member(COMBINED, new, &edges, superstep);
    }
}

#[test]
fn label_propagation() {
    assert!(lose_a_member(UNCOMBINED, || program::<Communities>(&[("iterations", "5")]), &graph(), 2));
}

#[test]
fn triangles_that_are_counted_or_searched_for_by_messages() {
    let (edges, searching) = (with_core(|id| id), Cluster { strict: true, ..UNCOMBINED });
    let (counts, triangles) = (plain_count(&edges), erase(program::<Triangles>(&[])));
    // A count is a single superstep, so a loss can only come before it.
    lose_a_member_and_get(&counts, UNCOMBINED, triangles.clone(), &edges, 0);
    assert!(lose_a_member_and_get(&counts, searching, triangles, &edges, 2));
    assert!(lose_a_member(searching, || program::<Clustering>(&[]), &edges, 2));
}
