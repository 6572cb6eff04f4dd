//! A vertex's neighbours in the simple undirected graph: without direction, self-loops or duplicate edges.

use lockstep_program::{Program, Vertex, VertexId};

/// An id, and how many edges join it to the vertex that names it: 1, or 2 if there is one each way.
pub(crate) type Neighbour = (VertexId, u8);

/// Returns them in ascending order, and takes no memory. The program must list both its out-edges and its in-edges.
pub(crate) fn neighbours<'a, P: Program>(
    vertex: &Vertex<'a, P>,
) -> impl Iterator<Item = Neighbour> + use<'a, P> {
    let mut targets = vertex.edges().map(|edge| edge.target);
    let mut sources = vertex.in_edges().map(|edge| edge.source);
    let (own, mut target, mut source) = (vertex.id(), targets.next(), sources.next());
    let merged = std::iter::from_fn(move || {
        let next = target.or(source)?.min(source.or(target)?);
        let edges = u8::from(target == Some(next)) + u8::from(source == Some(next));
        while target == Some(next) {
            target = targets.next();
        }
        while source == Some(next) {
            source = sources.next();
        }
        Some((next, edges))
    });
    merged.filter(move |&(id, _)| id != own)
}
