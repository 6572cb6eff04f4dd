//! The built-in `wcc`, on graphs whose answers are known by construction or by relaxation.

use std::collections::BTreeMap;

use lockstep_programs::{Components, SizedComponents};
use lockstep_protocol::Exchange::Relayed;

use super::cluster::{Cluster, Edge, Outcome, THREE};
use super::components::{BITS, CHAIN, NAMINGS, SHAPES, forest, small_world, smallest_ids};
use super::scramble;
use crate::erase_component_program;

fn contract(cluster: Cluster, edges: &[Edge]) -> Outcome {
    cluster.run_erased(erase_component_program(Components::default()), edges).unwrap()
}

fn shuffled(mut edges: Vec<Edge>) -> Vec<Edge> {
    edges.sort_by_key(|&(source, target, _)| scramble(source ^ scramble(target)));
    edges
}

#[test]
fn forests_take_few_supersteps_however_they_are_numbered_and_ordered() {
    for (shape_name, shape) in SHAPES {
        for (naming_name, naming) in NAMINGS {
            let (edges, answers) = forest(shape, naming);
            for edges in [edges.clone(), shuffled(edges)] {
                let outcome = contract(THREE, &edges);
                let case = format!("{shape_name}, numbered {naming_name}: {} supersteps", outcome.supersteps);
                assert!(outcome.values == answers, "{case}");
                assert!(outcome.supersteps <= 2 * u64::from(BITS), "{case}");
            }
        }
    }
}

#[test]
fn a_contraction_can_move_to_other_members_after_every_superstep_with_its_links_on_scratch() {
    let (edges, answers) = forest(CHAIN, scramble);
    let edges = shuffled(edges);
    let mut outcome = contract(Cluster { stop_at: Some(0), ..THREE }, &edges);
    while outcome.values.is_empty() {
        let (members, resume_from) = (2 + outcome.supersteps as usize % 3, &outcome.snapshots[..]);
        let stop_at = Some(outcome.supersteps + 1);
        outcome = contract(Cluster { members, resume_from, stop_at, page_bytes: 0, ..THREE }, &edges);
    }
    assert!(outcome.supersteps > 10 && outcome.values == answers);
    assert_eq!(outcome.totals.messages_sent, outcome.totals.messages_received);
    assert!(contract(Cluster { resume_from: &outcome.snapshots, ..THREE }, &edges).values == answers);
}

#[test]
fn labels_do_not_depend_on_members_threads_or_relays() {
    for seed in 0..30 {
        let edges = shuffled(small_world(seed, 1 + seed, 300 * (seed % 7)));
        let (members, threads) = (1 + seed as usize % 6, 1 + seed as usize % 4);
        let outcome = contract(Cluster { members, threads, exchange: Relayed, ..THREE }, &edges);
        assert!(outcome.values == smallest_ids(&edges), "seed {seed}");
    }
}

#[test]
fn the_least_and_the_greatest_id_are_vertices_like_any_other() {
    let edges = [(0, u64::MAX, 1.0), (1 << 63, 1 << 63, 1.0), (u64::MAX - 1, u64::MAX, 1.0)];
    for edges in [&edges[..1], &edges] {
        assert_eq!(contract(THREE, edges).values, smallest_ids(edges));
    }
}

#[test]
fn sizes_count_each_vertex_once_although_it_is_in_many_tables() {
    const VERTICES: u64 = 100_000;
    // Each vertex has two edges to earlier ones of its component. The components begin at the cubes.
    let cubes = Vec::from_iter((0..50u64).map(|root| root.pow(3).min(VERTICES)));
    let component = |place| {
        let next = cubes.partition_point(|&cube| cube <= place);
        cubes[next - 1]..cubes[next]
    };
    let edge = |nth: u64| {
        let (place, first) = (nth / 2, component(nth / 2).start);
        (scramble(place), scramble(first + scramble(nth) % (place - first).max(1)), 1.0)
    };
    let edges = shuffled((0..2 * VERTICES).map(edge).collect());
    let program = erase_component_program(SizedComponents::default());
    let outcome = Cluster { column: 1, ..THREE }.run_erased(program, &edges).unwrap();
    let sizes = (0..VERTICES).map(|place| (scramble(place), component(place).count() as u64));
    assert!(outcome.values == BTreeMap::from_iter(sizes));
}
