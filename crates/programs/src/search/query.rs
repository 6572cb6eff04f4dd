//! The options that all searches share.

use std::collections::BTreeSet;

use lockstep_program::{Declarations, Metric, Parameters, Program, Signedness, Vertex, VertexId};

pub struct Query {
    sources: BTreeSet<VertexId>,
    has_seeds: bool,
    pub has_targets: bool,
    pub metric: Metric,
    pub ids: Signedness,
}

impl Query {
    pub fn new(parameters: &mut Parameters) -> Result<Query, String> {
        let has_seeds = parameters.has_seeds();
        let sources = parameters.optional_vertices("source")?;
        if sources.is_none() && !has_seeds {
            return Err(parameters.lacks("--source or --seeds"));
        }
        Ok(Query {
            sources: sources.unwrap_or_default(),
            has_seeds,
            has_targets: parameters.has_targets(),
            metric: Metric::new(parameters)?,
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
        Declarations { weights: self.metric.weights(), ..Declarations::of::<P>() }
    }

    /// The engine calls no `along_edge` where weights are ignored, so a hop is added before a message is sent.
    /// Returns that hop, if hops are counted.
    #[inline]
    pub fn hop(&self) -> Option<f64> {
        self.metric.counts_hops.then_some(1.0)
    }

    /// Whether the output has a row for a vertex at this distance.
    #[inline]
    pub fn writes(&self, is_target: bool, distance: f64) -> bool {
        (is_target || !self.has_targets) && distance <= self.metric.max_distance
    }
}
