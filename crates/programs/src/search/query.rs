//! The options that all searches share.

use std::collections::BTreeSet;

use lockstep_program::{
    Column, Declarations, NamedColumn, Parameters, Program, Signedness, Vertex, VertexId, Weights,
};

use crate::bfs::UNREACHED;

pub struct Query {
    sources: BTreeSet<VertexId>,
    has_seeds: bool,
    pub has_targets: bool,
    /// It is infinite if there is none.
    pub max_distance: f64,
    /// Whether every edge counts as 1, and distances are written as integers.
    counts_hops: bool,
    pub ids: Signedness,
}

impl Query {
    pub fn new(parameters: &mut Parameters) -> Result<Query, String> {
        let has_seeds = parameters.has_seeds();
        let sources = parameters.optional_vertices("source")?;
        if sources.is_none() && !has_seeds {
            return Err("this program needs --source or --seeds".into());
        }
        let max_distance: Option<f64> = parameters.optional("max-distance")?;
        if let Some(distance) = max_distance.filter(|it| it.is_nan() || *it < 0.0) {
            return Err(format!("--max-distance {distance}: must be 0 or more"));
        }
        Ok(Query {
            sources: sources.unwrap_or_default(),
            has_seeds,
            has_targets: parameters.has_targets(),
            // A limit of infinity still leaves out the vertices that are not reached.
            max_distance: max_distance.map_or(f64::INFINITY, |distance| distance.min(f64::MAX)),
            counts_hops: parameters.optional("hops")?.unwrap_or(false),
            ids: parameters.signedness(),
        })
    }

    /// Whether the vertex is a source. This may be called only in superstep 0.
    #[inline]
    pub fn is_source<P: Program>(&self, vertex: &Vertex<P>) -> bool {
        self.has_seeds && vertex.seed_weight().is_some()
            || !self.sources.is_empty() && self.sources.contains(&vertex.id())
    }

    /// Whether the vertex is a target. This may be called only in superstep 0.
    #[inline]
    pub fn is_target<P: Program>(&self, vertex: &Vertex<P>) -> bool {
        self.has_targets && vertex.is_target()
    }

    pub fn named_sources(&self) -> Vec<VertexId> {
        self.sources.iter().copied().collect()
    }

    pub fn declarations<P: Program>(&self) -> Declarations {
        let weights = if self.counts_hops { Weights::Ignored } else { Weights::NonNegative };
        Declarations { weights, ..Declarations::of::<P>() }
    }

    /// The engine calls no `along_edge` where weights are ignored, so a hop is added before a message is sent.
    /// Returns that hop, if hops are counted.
    #[inline]
    pub fn hop(&self) -> Option<f64> {
        self.counts_hops.then_some(1.0)
    }

    /// Whether the output has a row for a vertex at this distance.
    #[inline]
    pub fn writes(&self, is_target: bool, distance: f64) -> bool {
        (is_target || !self.has_targets) && distance <= self.max_distance
    }

    pub fn value_column(&self, distances: impl Iterator<Item = f64>) -> NamedColumn {
        let column = match self.counts_hops {
            true => Column::U64(distances.map(|hops| (hops as u64).min(UNREACHED)).collect()),
            false => Column::F64(distances.collect()),
        };
        ("value", column)
    }
}
