//! Graphs that loading has renumbered.

use lockstep_graph::Renumbering;
use lockstep_programs::ShortestPaths;
use lockstep_protocol::FailureReason;

use super::cluster::{Cluster, THREE};
use super::{graph, program};
use crate::Error;

const RENUMBERED: Cluster = Cluster { renumbering: |_| Some(Renumbering(1)), ..THREE };

fn paths_from(source: u64) -> ShortestPaths {
    program(&[("source", &source.to_string())])
}

#[test]
fn a_program_knows_its_vertices_by_their_names() {
    let plain = THREE.run(paths_from(7), &graph()).unwrap().values;
    for strict in [true, false] {
        let named = Cluster { strict, ..RENUMBERED }.run(paths_from(!7), &graph()).unwrap().values;
        assert!(named == plain.iter().map(|(id, &distance)| (!id, distance)).collect(), "strict {strict}");
    }
}

#[test]
fn state_from_another_renumbering_is_refused() {
    for strict in [true, false] {
        let run = |cluster| Cluster { strict, ..cluster }.run(paths_from(!7), &graph());
        let resume_from = &run(Cluster { stop_at: Some(2), ..RENUMBERED }).unwrap().snapshots;
        let resume =
            |renumbering| Cluster { strict, resume_from, renumbering, ..THREE }.run(paths_from(!7), &graph());
        assert!(resume(RENUMBERED.renumbering).is_ok());
        for other in [|_| Some(Renumbering(2)), THREE.renumbering] {
            assert!(matches!(resume(other), Err(Error::FailureReason(FailureReason::CheckpointDamaged(_)))));
        }
    }
}

#[test]
fn partitions_of_two_renumberings_make_no_plan() {
    let mixed = Cluster { renumbering: |partition| Some(Renumbering((partition.0 / 8).into())), ..THREE };
    let outcome = mixed.run(paths_from(!7), &graph());
    assert!(
        matches!(outcome, Err(Error::FailureReason(FailureReason::Broken(why))) if why.contains("numbered"))
    );
}
