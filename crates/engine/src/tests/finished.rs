//! Resuming from the snapshot of a finished computation, on a plan that has only the vertices.

use lockstep_graph::Renumbering;
use lockstep_programs::ShortestPaths;
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, THREE};
use super::{graph, program};

#[test]
fn results_are_the_same_on_a_plan_of_vertex_lists() {
    // These vertices are named only by an edge of another partition, and by an edge from a hub.
    let edges = [graph(), vec![(3, 5000, 1.0), (7, 6000, 1.0), (2999, u64::MAX, 1.0)]].concat();
    let run = |cluster: Cluster| cluster.run(program::<ShortestPaths>(&[("source", "2")]), &edges).unwrap();
    for strict in [true, false] {
        let whole = run(Cluster { members: 5, threads: 2, strict, ..THREE });
        for (members, exchange) in [(5, Direct), (4, Direct), (4, Relayed), (5, Relayed)] {
            let vertex_lists = Some(&whole.vertex_lists);
            let resumed =
                run(Cluster { members, exchange, resume_from: &whole.snapshots, vertex_lists, ..THREE });
            assert!(resumed.values == whole.values && resumed.totals == whole.totals, "{members} members");
        }
        // A member that was not told of the end makes a whole plan.
        let resumed = run(Cluster { threads: 2, strict, resume_from: &whole.snapshots, ..THREE });
        assert!(resumed.values == whole.values && resumed.work.is_empty());
    }
}

#[test]
fn names_come_from_the_vertex_lists_unless_a_partition_has_the_same_renumbering() {
    let new = || program::<ShortestPaths>(&[("source", &(!2u64).to_string())]);
    let renumbered = Cluster { renumbering: |_| Some(Renumbering(1)), ..THREE };
    let whole = renumbered.run(new(), &graph()).unwrap();
    for holders in [renumbered, THREE] {
        let resumed =
            Cluster { resume_from: &whole.snapshots, vertex_lists: Some(&whole.vertex_lists), ..holders };
        assert!(resumed.run(new(), &graph()).unwrap().values == whole.values);
    }
}
