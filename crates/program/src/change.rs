//! How a program changes its graph.

use crate::{VertexId, Weights, fail};

/// What a vertex asks for. The barrier applies all changes of a superstep, in the order of these variants.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    RemoveEdges { target: VertexId },
    AddEdge { target: VertexId, weight: f64 },
    ContractWith(VertexId),
    Remove,
}

impl Change {
    /// Holds an added edge to the same rule for `weights` as those of the input.
    #[inline]
    pub fn checked(self, weights: Weights) -> Change {
        let Change::AddEdge { target, weight } = self else { return self };
        match weights {
            Weights::Ignored => Change::AddEdge { target, weight: 1.0 },
            Weights::Any if !weight.is_nan() => self,
            Weights::NonNegative if weight >= 0.0 => self,
            _ => fail(format!("it cannot add an edge of weight {weight}")),
        }
    }
}

/// What a change of the graph makes of all the edges that lead from one vertex to one other, or to itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ParallelEdges {
    #[default]
    Keep,
    /// They become one edge with the sum of their weights. If the program ignores the input's weights, that counts them.
    Sum,
    /// Only the lightest stays.
    Min,
    /// Only the heaviest stays.
    Max,
}

impl ParallelEdges {
    /// Returns the function that merges two weights, unless the edges are kept.
    pub fn merger(self) -> Option<fn(f64, f64) -> f64> {
        match self {
            ParallelEdges::Keep => None,
            ParallelEdges::Sum => Some(|a, b| a + b),
            ParallelEdges::Min => Some(|a, b| std::cmp::min_by(a, b, f64::total_cmp)),
            ParallelEdges::Max => Some(|a, b| std::cmp::max_by(a, b, f64::total_cmp)),
        }
    }
}
