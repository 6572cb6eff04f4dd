//! How a graph is loaded.

use serde::{Deserialize, Serialize};

/// What a load is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Each edge has a reversed copy.
    pub both_ways: bool,
    /// The edges of a vertex that has very many may lie with their targets.
    pub split_hubs: bool,
    /// If the ids have no locality, vertices are renumbered into compact regions.
    pub regions: bool,
}
