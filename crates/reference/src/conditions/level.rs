//! One pass that founds vertices along level edges, in bounded memory.
//!
//! It founds at least the target of each level edge whose source was founded before, so a pass that founds
//! nothing shows that nothing more can be. If the edges to unfounded vertices fit in one batch, it founds all that can be.

use parking_lot::Mutex;

use super::claims::Claims;
use crate::Error;
use crate::graph::Graph;
use crate::marks::Marks;

pub(super) fn follow(
    graph: &Graph,
    claims: &Claims,
    founded: &Marks,
    held_edges: usize,
) -> Result<(), Error> {
    let batch = Mutex::new(Vec::new());
    graph.scan(|edges| {
        // Whatever rests on a nearer vertex is founded already, so these are level.
        let level =
            edges.iter().filter(|edge| !founded.contains(edge.target as u64) && claims.rests_on(edge));
        let level: Vec<_> = level.map(|edge| (edge.source as u64, edge.target as u64)).collect();
        let full = {
            let mut batch = batch.lock();
            batch.extend(level);
            (batch.len() >= held_edges).then(|| std::mem::take(&mut *batch))
        };
        if let Some(full) = full {
            search(full, founded);
        }
    })?;
    search(batch.into_inner(), founded);
    Ok(())
}

/// Founds all that `edges` lead to from founded vertices.
fn search(mut edges: Vec<(u64, u64)>, founded: &Marks) {
    edges.sort_unstable();
    let mut ahead = Vec::new();
    for &(source, target) in &edges {
        if founded.contains(source) {
            ahead.push(target);
        }
        while let Some(vertex) = ahead.pop() {
            if founded.insert(vertex) {
                let onward = edges[edges.partition_point(|edge| edge.0 < vertex)..].iter();
                ahead.extend(onward.take_while(|edge| edge.0 == vertex).map(|edge| edge.1));
            }
        }
    }
}
