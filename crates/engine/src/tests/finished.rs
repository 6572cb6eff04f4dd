//! Resuming from the snapshot of a finished computation, on a plan that has only the vertices.

use lockstep_graph::Renumbering;
use lockstep_programs::ShortestPaths;
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, THREE};
use super::{graph, program};
use crate::KnownVertices;

#[test]
fn results_are_the_same_whichever_vertices_the_members_remember() {
    // These vertices are named only by an edge of another partition, and by an edge from a hub.
    let edges = [graph(), vec![(3, 5000, 1.0), (7, 6000, 1.0), (2999, u64::MAX, 1.0)]].concat();
    let run = |cluster: Cluster| cluster.run(program::<ShortestPaths>(&[("source", "2")]), &edges).unwrap();
    let nothing = Vec::from_iter((0..5).map(|_| KnownVertices::default()));
    for strict in [true, false] {
        let whole = run(Cluster { members: 5, threads: 2, strict, ..THREE });
        for (members, exchange, known) in [
            (5, Direct, &whole.vertices),
            (4, Direct, &whole.vertices),
            (4, Relayed, &whole.vertices),
            (5, Relayed, &nothing),
        ] {
            let known_vertices = Some(&known[..]);
            let resumed =
                run(Cluster { members, exchange, resume_from: &whole.snapshots, known_vertices, ..THREE });
            assert!(resumed.values == whole.values && resumed.totals == whole.totals, "{members} members");
        }
        // A member that was not told of the end makes a whole plan.
        let resumed = run(Cluster { threads: 2, strict, resume_from: &whole.snapshots, ..THREE });
        assert!(resumed.values == whole.values && resumed.work.is_empty());
    }
}

#[test]
fn vertices_that_were_remembered_under_other_ids_are_found_again() {
    let new = || program::<ShortestPaths>(&[("source", &(!2u64).to_string())]);
    let other = THREE.run(new(), &graph()[..2000]).unwrap();
    let renumbered = Cluster { renumbering: |_| Some(Renumbering(1)), ..THREE };
    let whole = renumbered.run(new(), &graph()).unwrap();
    let resumed =
        Cluster { resume_from: &whole.snapshots, known_vertices: Some(&other.vertices), ..renumbered };
    assert!(resumed.run(new(), &graph()).unwrap().values == whole.values);
}
