//! Changes the harness's graph, and maps the results back to its first vertices.

use std::collections::{BTreeMap, BTreeSet};

use super::state::{State, Vertices, add_edge, sort_edges};
use crate::host::{self, Change};
use crate::{Edge, Program, Signedness, VertexId};

/// The vertices that one change took out of the graph, each with its group and its last value.
pub(super) type Retired<V> = Vec<(VertexId, VertexId, V)>;

pub(super) fn apply<P: Program>(
    program: &P,
    ids: Signedness,
    superstep: u64,
    changes: &[(VertexId, Change)],
    vertices: &mut Vertices<P::Value>,
    inboxes: &mut BTreeMap<VertexId, Vec<P::Message>>,
) -> Result<Retired<P::Value>, String> {
    let (mut dropped, mut edges, mut parents, mut removed) =
        (BTreeSet::new(), vec![], BTreeMap::new(), vec![]);
    for &(id, change) in changes {
        match change {
            Change::AddEdge { target, .. } | Change::ContractWith(target)
                if !vertices.contains_key(&target) =>
            {
                return Err(host::unknown_in_change(ids.number(target), superstep));
            }
            Change::RemoveEdges { target } => _ = dropped.insert((id, target)),
            Change::AddEdge { target, weight } => edges.push((id, Edge { target, weight })),
            Change::ContractWith(other) => {
                let [one, other] = [id, other].map(|id| ids.sort_key(root(&mut parents, id)));
                parents.insert(ids.sort_key(one.max(other)), ids.sort_key(one.min(other)));
            }
            Change::Remove => removed.push(id),
        }
    }
    let groups = BTreeMap::from_iter(vertices.keys().map(|&id| (id, root(&mut parents, id))));
    let removed = BTreeSet::from_iter(removed.iter().map(|id| groups[id]));
    let heir = |id| groups.get(&id).copied().filter(|group| !removed.contains(group));

    let mut retired = Vec::new();
    for (id, State { value, edges: own, .. }) in std::mem::take(vertices) {
        edges.extend(own.into_iter().filter(|it| !dropped.contains(&(id, it.target))).map(|it| (id, it)));
        match heir(id) == Some(id) {
            true => _ = vertices.insert(id, State { value, ..State::default() }),
            false => retired.push((id, groups[&id], value)),
        }
    }
    let mut parallel = BTreeMap::<_, Vec<f64>>::new();
    for (source, Edge { target, weight }) in edges {
        let Some(ends) = heir(source).zip(heir(target)) else { continue };
        let weights = parallel.entry(ends).or_default();
        match (program.parallel_edges().merger(), weights.first_mut()) {
            (Some(merge), Some(first)) => *first = merge(*first, weight),
            _ => weights.push(weight),
        }
    }
    for ((source, target), weights) in parallel {
        weights.into_iter().for_each(|weight| add_edge(vertices, source, Edge { target, weight }));
    }
    sort_edges(vertices);
    for (id, messages) in std::mem::take(inboxes) {
        if let Some(heir) = heir(id) {
            inboxes.entry(heir).or_default().extend(messages);
        }
    }
    // A group that was removed comes before its members, which take their values from it.
    retired.sort_by_key(|&(id, group, _)| id != group);
    Ok(retired)
}

/// Finds a root in a union-find with path halving.
fn root(parents: &mut BTreeMap<VertexId, VertexId>, mut id: VertexId) -> VertexId {
    while let Some(&parent) = parents.get(&id).filter(|&&parent| parent != id) {
        let grandparent = parents.get(&parent).copied().unwrap_or(parent);
        parents.insert(std::mem::replace(&mut id, grandparent), grandparent);
    }
    id
}

/// Adds the vertices of the whole `history` to the final `values`.
pub(super) fn expand<P: Program>(
    program: &P,
    history: Vec<Retired<P::Value>>,
    values: &mut BTreeMap<VertexId, P::Value>,
) {
    for (id, group, mut value) in history.into_iter().rev().flatten() {
        if group != id {
            program.expand(&mut value, &values[&group]);
        }
        values.insert(id, value);
    }
}
