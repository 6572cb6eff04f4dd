//! What a table's names say about its columns, for a client that knows a schema and has no file of it.

use lockstep_protocol::InputSpec;
use serde::Serialize;

use crate::reader::batch::Weights;
use crate::reader::columns::{Request, Table};
use crate::reader::names;

/// The columns that a job would choose in a file with some names, for each use of that file.
#[derive(Debug, Serialize)]
pub struct Naming {
    /// The role for which each name is well known, if any.
    meanings: Vec<Option<&'static str>>,
    hold_vertices: Vec<bool>,
    edges: Verdict,
    weighted_edges: Verdict,
    undirected_edges: Verdict,
    vertices: Verdict,
    values: Verdict,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Verdict {
    /// These count from 0, and are in the order of their roles.
    Positions(Vec<usize>),
    Refusal(String),
}

impl Naming {
    pub fn of(present: &[&str]) -> Naming {
        let choose_for = |input: &InputSpec, table, weights| match Request::new(table, input, weights, None)
            .by_name("", present)
        {
            Ok(it) => Verdict::Positions([it.source].into_iter().chain(it.target).chain(it.weight).collect()),
            Err(why) => Verdict::Refusal(why),
        };
        let choose = |table, weights| choose_for(&InputSpec::default(), table, weights);
        let undirected = InputSpec { undirected: true, ..InputSpec::default() };
        Naming {
            meanings: present.iter().map(|name| meaning(name)).collect(),
            hold_vertices: present.iter().map(|name| names::holds_vertices(name)).collect(),
            edges: choose(Table::Edges, Weights::Ignored),
            weighted_edges: choose(Table::Edges, Weights::Any),
            undirected_edges: choose_for(&undirected, Table::Edges, Weights::Ignored),
            vertices: choose(Table::Vertices, Weights::Ignored),
            values: choose(Table::InitialValues, Weights::Ignored),
        }
    }
}

fn meaning(name: &str) -> Option<&'static str> {
    let meanings = [
        ("source", names::is_source(name)),
        ("target", names::is_target(name)),
        ("weight", names::is_weight(name)),
        ("id", names::is_id(name)),
        ("value", names::is_well_known(name)),
    ];
    meanings.into_iter().find_map(|(meaning, applies)| applies.then_some(meaning))
}
