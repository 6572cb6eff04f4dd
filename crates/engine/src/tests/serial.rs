//! What the harness, which shares nothing with the engine, makes of a program.

use std::collections::BTreeMap;

use lockstep_program::{Harness, Output, Program};

use super::cluster::{Edge, bits};

/// Gives each vertex's value (floats as their bits), and how many messages were sent.
pub fn run<P: Program>(program: P, edges: &[Edge]) -> (BTreeMap<u64, u64>, u64) {
    let report = Harness::new(program).weighted_edges(edges.iter().copied()).run().unwrap();
    let (ids, values): (Vec<u64>, Vec<P::Value>) = report.values.into_iter().unzip();
    (ids.into_iter().zip(bits(P::Value::columns(&values).remove(0).1)).collect(), report.messages)
}
