//! State is restored only into partitions that hold the edges which it was computed on.

use lockstep_programs::{Checksum, ShortestPaths};

use super::cluster::{Cluster, Edge, THREE};
use super::{program, scramble};
use crate::Error;

/// Each vertex has eight edges, so the cuts and the vertices stay the same whichever edge is changed.
fn regular() -> Vec<Edge> {
    (0..8000).map(|edge| (edge / 8, scramble(edge) % 1000, (edge % 5 + 1) as f64)).collect()
}

#[test]
fn a_restore_refuses_any_edge_that_leads_elsewhere_and_takes_the_same_edges_in_any_order() {
    let new = || program::<Checksum>(&[("iterations", "4")]);
    let stopped = Cluster { stop_at: Some(2), ..THREE }.run(new(), &regular()).unwrap();
    let resume = |edges: &[Edge]| Cluster { resume_from: &stopped.snapshots, ..THREE }.run(new(), edges);
    let mut reversed = regular();
    reversed.reverse();
    assert!(resume(&reversed).unwrap().values == THREE.run(new(), &regular()).unwrap().values);
    for seed in 0..10 {
        let mut edges = regular();
        // Two edges of different senders exchange their targets, so every degree stays.
        let one = scramble(seed) as usize % 7000;
        let other = (one + 8..).find(|&it| edges[it].1 != edges[one].1).unwrap();
        (edges[one].1, edges[other].1) = (edges[other].1, edges[one].1);
        assert!(matches!(resume(&edges).err(), Some(Error::WrongGraph(_))), "seed {seed}");
    }
}

#[test]
fn a_restore_refuses_another_weight() {
    let new = || program::<ShortestPaths>(&[("source", "0")]);
    let stopped = Cluster { stop_at: Some(1), ..THREE }.run(new(), &regular()).unwrap();
    let mut edges = regular();
    edges[4321].2 += 1.0;
    let resumed = Cluster { resume_from: &stopped.snapshots, ..THREE }.run(new(), &edges);
    assert!(matches!(resumed.err(), Some(Error::WrongGraph(_))));
}
