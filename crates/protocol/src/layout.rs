//! How a graph is loaded, and what a prepared one is like.

use serde::{Deserialize, Serialize};

/// What a load is asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each edge has a reversed copy.
    pub both_ways: bool,
    /// The edges of a vertex that has very many may lie with their targets.
    pub split_hubs: bool,
    /// If the ids have no locality, vertices are renumbered into compact regions.
    pub regions: bool,
    /// Failing that, if the ids hide communities, vertices may be renumbered so that each is a run of ids.
    pub communities: bool,
}

/// What the coordinator and executors must know of a graph that `lockstep prepare` has saved, to tell
/// whether a job can take its partitions as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparedGraph {
    pub partitions: u32,
    pub layout: Layout,
    /// What came of the layout's leave to split hubs, and to renumber.
    pub has_hubs: bool,
    pub is_renumbered: bool,
    /// Whether the reversed copies are edges of the user's graph.
    pub is_undirected: bool,
    pub weights: InputWeights,
}

/// In ascending order, so that the greatest over any parts of an input holds for the whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InputWeights {
    #[default]
    Absent,
    NonNegative,
    SomeNegative,
}

impl InputWeights {
    pub fn of(weights: &[f64]) -> InputWeights {
        match weights.iter().fold(false, |is_negative, &weight| is_negative | (weight < 0.0)) {
            true => InputWeights::SomeNegative,
            false if weights.is_empty() => InputWeights::Absent,
            false => InputWeights::NonNegative,
        }
    }
}
