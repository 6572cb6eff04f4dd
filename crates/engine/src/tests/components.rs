//! Components as a plain vertex program, on graphs whose answers are known by construction.

use std::collections::BTreeMap;

use super::cluster::{Cluster, Edge, THREE};
use super::plain_components::Components;
use super::{scramble, serial};

pub const BITS: u32 = 13;
const PLACES: u64 = 1 << BITS;

/// A forest, by the place that each place is joined to, which is no later than itself.
type Shape = fn(u64) -> u64;
/// The id of each place.
type Naming = fn(u64) -> u64;

pub const CHAIN: Shape = |place| place.saturating_sub(1);
pub const SHAPES: [(&str, Shape); 6] = [
    ("chain", CHAIN),
    ("star", |_| 0),
    ("binary tree", |place| place / 2),
    ("comb", |place| place.saturating_sub(if place % 90 == 0 { 90 } else { 1 })),
    ("pairs", |place| place & !1),
    // The pivot is in the star.
    ("star and chains", |place| {
        if place < 100 { 0 } else { place - u64::from(!place.is_power_of_two() && place > 100) }
    }),
];
pub const NAMINGS: [(&str, Naming); 4] = [
    ("from 0 up", |place| place),
    ("from the largest id down", |place| !place),
    ("with their bits reversed", u64::reverse_bits),
    ("at random", scramble),
];

/// The edges, which point either way, and each vertex's answer.
pub fn forest(shape: Shape, id: Naming) -> (Vec<Edge>, BTreeMap<u64, u64>) {
    let (mut roots, mut least) = (Vec::new(), BTreeMap::new());
    for place in 0..PLACES {
        let root = roots.get(shape(place) as usize).copied().unwrap_or(place);
        roots.push(root);
        least.entry(root).and_modify(|least| *least = id(place).min(*least)).or_insert(id(place));
    }
    let edge = |place| match scramble(place) % 2 {
        0 => (id(place), id(shape(place)), 1.0),
        _ => (id(shape(place)), id(place), 1.0),
    };
    let answers = (0..).zip(roots).map(|(place, root)| (id(place), least[&root]));
    ((0..PLACES).map(edge).collect(), answers.collect())
}

#[test]
fn forests_take_logarithmically_many_supersteps_however_they_are_numbered() {
    for (shape_name, shape) in SHAPES {
        for (nth, (naming_name, naming)) in NAMINGS.into_iter().enumerate() {
            let (edges, answers) = forest(shape, naming);
            let outcome = Cluster { combine: nth != 1, ..THREE }.run(Components::default(), &edges).unwrap();
            let case = format!("{shape_name}, numbered {naming_name}: {} supersteps", outcome.supersteps);
            assert!(outcome.values == answers, "{case}");
            assert!(outcome.supersteps <= 2 * u64::from(BITS) + 10, "{case}");
        }
    }
}

#[test]
fn components_can_move_to_other_members_after_every_superstep() {
    let (edges, answers) = forest(CHAIN, scramble);
    let mut outcome = Cluster { stop_at: Some(0), ..THREE }.run(Components::default(), &edges).unwrap();
    for superstep in 1..=THREE.run(Components::default(), &edges).unwrap().supersteps {
        let (members, resume_from) = (2 + superstep as usize % 3, &outcome.snapshots[..]);
        let cluster = Cluster { members, resume_from, stop_at: Some(superstep), ..THREE };
        outcome = cluster.run(Components::default(), &edges).unwrap();
    }
    assert!(outcome.values == answers);
}

/// A dense core with a sparse fringe, in which some vertices hang from the core and others form islands.
pub fn small_world(seed: u64, core: u64, fringe: u64) -> Vec<Edge> {
    let pick = |edge: u64, among: u64| scramble(scramble(edge) ^ seed) % among;
    let core_edges = (0..30 * core).map(|edge| (pick(edge, core), pick(!edge, 1 + pick(edge << 32, core))));
    let fringe_edges =
        (0..fringe * 2 / 3).map(|edge| (core + pick(edge, fringe), pick(!edge, core + fringe)));
    core_edges.chain(fringe_edges).map(|(a, b)| (scramble(a ^ seed), scramble(b ^ seed), 1.0)).collect()
}

/// By relaxing all edges until none is left to relax.
pub fn smallest_ids(edges: &[Edge]) -> BTreeMap<u64, u64> {
    let mut smallest = BTreeMap::from_iter(edges.iter().flat_map(|&(a, b, _)| [(a, a), (b, b)]));
    while edges.iter().any(|(a, b, _)| smallest[a] != smallest[b]) {
        for &(a, b, _) in edges {
            let least = smallest[&a].min(smallest[&b]);
            smallest.extend([(a, least), (b, least)]);
        }
    }
    smallest
}

#[test]
fn no_fringe_is_cut_off_while_the_pivots_component_keeps_quiet() {
    for seed in 0..100 {
        let edges = small_world(seed, 10 + seed, 50 * (1 + seed % 7));
        assert!(serial::run(Components::default(), &edges).0 == smallest_ids(&edges), "seed {seed}");
    }
}

#[test]
fn most_edges_of_a_small_world_carry_one_message_each_way() {
    let edges = small_world(1, 5000, 500);
    let outcome = THREE.run(Components::default(), &edges).unwrap();
    assert!(outcome.values == smallest_ids(&edges));
    assert!(outcome.totals.messages_sent < 3 * edges.len() as u64, "{:?}", outcome.totals);
}
