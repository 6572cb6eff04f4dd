//! What a host gives to the vertices that view their neighbours.

use std::sync::Arc;

use crate::VertexId;

/// The out-edges of some vertices as compressed sparse rows, with a *mirror* for each distinct target. Other vertices
/// may share the mirrors.
#[derive(Default)]
pub struct Neighbourhoods<M> {
    /// This has each vertex's first edge, and then the number of edges.
    pub bounds: Vec<u32>,
    /// This has the mirror of each edge.
    pub mirrors: Vec<u32>,
    /// This has the weight of each edge, or is empty if all weigh 1.
    pub weights: Vec<f64>,
    /// This has the id of each mirror.
    pub ids: Arc<Vec<VertexId>>,
    /// This has the [view](crate::Program::view) of each mirror.
    pub views: Arc<Vec<M>>,
}
