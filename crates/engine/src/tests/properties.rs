//! Properties of edges, through a checkpoint.

use lockstep_program::{EdgeProperty, Messages, NoCombiner, Parameters, Program, Properties, Vertex};

use super::cluster::{Cluster, THREE};
use super::{graph, program};
use crate::Error;

/// Adds up its edges' tolls and targets in each of four supersteps, and counts those.
struct Tolls(EdgeProperty<u64>, Properties);

impl Program for Tolls {
    type Value = (u64, u32);
    type Message = ();
    type Combiner = NoCombiner;
    type Aggregator = ();

    fn new(_: &mut Parameters) -> Result<Self, String> {
        let mut properties = Properties::default();
        Ok(Tolls(properties.of_edges("toll"), properties))
    }

    fn properties(&self) -> Properties {
        self.1.clone()
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        let sum: u64 = vertex.edge_properties().map(|edge| edge.get(self.0) * edge.target).sum();
        *vertex.value = (vertex.value.0 + sum, vertex.value.1 + 1);
        if vertex.value.1 == 4 {
            vertex.vote_to_halt();
        }
    }
}

#[test]
fn a_job_resumes_with_the_same_properties_and_fails_with_others() {
    let edges = graph();
    let mut rows = Vec::from_iter(edges.iter().zip(0..).map(|(edge, toll)| [edge.0, edge.1, toll]));
    let run = |cluster: Cluster| cluster.run(program::<Tolls>(&[]), &edges);
    let stopped = run(Cluster { edge_rows: &rows, stop_at: Some(2), ..THREE }).unwrap();
    let resumed = Cluster { members: 5, page_bytes: 0, resume_from: &stopped.snapshots, ..THREE };

    let mut expected = vec![0; super::VERTICES as usize];
    rows.iter().for_each(|&[source, target, toll]| expected[source as usize] += 4 * toll * target);
    assert!(run(Cluster { edge_rows: &rows, ..resumed }).unwrap().values.into_values().eq(expected));

    rows[77][2] += 1;
    assert_eq!(run(Cluster { edge_rows: &rows, ..resumed }).err(), Some(Error::input_changed()));
}
