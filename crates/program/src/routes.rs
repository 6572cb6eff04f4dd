//! Searches from many sources, which the engine may run side by side on whole copies of the graph.

use crate::{Column, NamedColumn, Parameters, VertexId, Weights};

/// The hops to a vertex that is not reached, as in LDBC Graphalytics.
pub const UNREACHED_HOPS: u64 = i64::MAX as u64;

/// How a search measures a path, and how far it goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Metric {
    /// It is infinite if there is none.
    pub max_distance: f64,
    /// Whether every edge counts as 1, and distances are written as integers.
    pub counts_hops: bool,
}

impl Metric {
    pub fn new(parameters: &mut Parameters) -> Result<Metric, String> {
        let max_distance: Option<f64> = parameters.optional("max-distance")?;
        if let Some(distance) = max_distance.filter(|it| it.is_nan() || *it < 0.0) {
            return Err(format!("--max-distance {distance}: must be 0 or more"));
        }
        Ok(Metric {
            // A limit of infinity still leaves out the vertices that are not reached. A queue would put -0 before 0.
            max_distance: max_distance.map_or(f64::INFINITY, |distance| distance.abs().min(f64::MAX)),
            counts_hops: parameters.optional("hops")?.unwrap_or(false),
        })
    }

    pub fn weights(self) -> Weights {
        if self.counts_hops { Weights::Ignored } else { Weights::NonNegative }
    }

    pub fn value_column(self, distances: impl Iterator<Item = f64>) -> NamedColumn {
        let column = match self.counts_hops {
            true => Column::U64(distances.map(|hops| (hops as u64).min(UNREACHED_HOPS)).collect()),
            false => Column::F64(distances.collect()),
        };
        ("value", column)
    }
}

/// What a program says if its output has the shortest distance from each of several sources, with the columns `value` and `source`.
#[derive(Clone, Debug, PartialEq)]
pub struct Routes {
    pub metric: Metric,
    /// The sources that the options name. The job's seeds or pairs give the others.
    pub named_sources: Vec<VertexId>,
    /// Whether the output has the column `path` too.
    pub has_paths: bool,
}
