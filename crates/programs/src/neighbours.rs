//! A vertex's neighbours in the simple undirected graph: without direction, self-loops or duplicate edges.

use lockstep_program::{Program, Vertex, VertexId};

/// An id, and how many edges join it to the vertex that names it: 1, or 2 if there is one each way.
pub(crate) type Neighbour = (VertexId, u8);

/// Returns them in ascending order, and takes no memory. The program must list both its out-edges and its in-edges.
pub(crate) fn neighbours<'a, P: Program>(
    vertex: &Vertex<'a, P>,
) -> impl Iterator<Item = Neighbour> + use<'a, P> {
    let mut targets = vertex.edges().map(|edge| edge.target).peekable();
    let mut sources = vertex.in_edges().map(|edge| edge.source).peekable();
    let merged = std::iter::from_fn(move || {
        let next = *targets.peek().into_iter().chain(sources.peek()).min()?;
        let is_target = std::iter::from_fn(|| targets.next_if_eq(&next)).count() > 0;
        let is_source = std::iter::from_fn(|| sources.next_if_eq(&next)).count() > 0;
        Some((next, u8::from(is_target) + u8::from(is_source)))
    });
    let own = vertex.id();
    merged.filter(move |&(id, _)| id != own)
}
