//! An edge of a generated graph.

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub source: u64,
    pub target: u64,
    /// 1 unless the graph [is weighted](crate::Graph::is_weighted).
    pub weight: f64,
}
