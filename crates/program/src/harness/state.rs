//! A vertex as the harness keeps it.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::rows::VertexRows;
use crate::{Edge, VertexId};

pub(super) type Vertices<V> = BTreeMap<VertexId, State<V>>;

#[derive(Default)]
pub(super) struct State<V> {
    pub value: V,
    pub halted: bool,
    pub edges: Vec<Edge>,
    /// These are reversed.
    pub in_edges: Vec<Edge>,
    pub rows: Rc<VertexRows>,
}

pub(super) fn add_edge<V: Default>(vertices: &mut Vertices<V>, source: VertexId, edge: Edge) {
    vertices.entry(source).or_default().edges.push(edge);
    vertices.entry(edge.target).or_default().in_edges.push(Edge { target: source, ..edge });
}

pub(super) fn sort_edges<V>(vertices: &mut Vertices<V>) {
    for edges in vertices.values_mut().flat_map(|state| [&mut state.edges, &mut state.in_edges]) {
        edges.sort_by_key(|edge| (edge.target, edge.weight.to_bits()));
    }
}
