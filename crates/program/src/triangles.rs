//! What a program and the engine tell each other about [triangles](crate::Program::TRIANGLES).

/// What a triangle adds to each of its corners. Direction, self-loops and duplicate edges make no more triangles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TriangleCredit {
    One,
    /// It adds 2 if the other corners have an edge each way, and otherwise 1.
    OppositeEdges,
}

/// See [`Vertex::triangles`](crate::Vertex::triangles).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TriangleCount {
    /// So many other vertices have an edge to or from this one.
    pub neighbours: u64,
    /// This is the sum of what its triangles [add](TriangleCredit).
    pub credit: u64,
}
