//! Seeded graphs for tests and benchmarks.
//!
//! A [`GraphSpec`] names one graph, on any machine and however it is cut into files or threads. The
//! out-edges of each vertex are a function of the seed and that vertex alone, so a [`Graph`] gives any
//! range of them without the rest, in constant memory. A [`Lift`] joins copies of any graph into
//! a larger one whose PageRank is known, and a [`Hashing`] hides its locality. A [`Recipe`] names any of these in a
//! URL that a job takes as its input.

mod duplicates;
mod edge;
mod graph;
mod hashing;
mod labels;
mod lift;
mod power_law;
mod random;
mod recipe;
mod road;
#[cfg(test)]
mod tests;
mod web;

use std::ops::RangeInclusive;

pub use edge::Edge;
use serde::{Deserialize, Serialize};

pub use self::graph::Graph;
pub use self::hashing::Hashing;
pub use self::labels::Labels;
pub use self::lift::Lift;
pub use self::recipe::{Base, Recipe};
pub use self::road::{StreetWeights, Streets};

/// Above these, the 53 bits of an `f64` could no longer single out a vertex.
pub const SCALES: RangeInclusive<u32> = 2..=40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphSpec {
    pub kind: Kind,
    /// The graph has about 2^scale vertices.
    pub scale: u32,
    pub seed: u64,
    pub ids: Ids,
    /// For a web graph, how many out-links its one directory page has; `None` for just a few.
    pub directory_links: Option<u64>,
    /// For a road graph, a square grid with this many junctions a side, in place of the scale.
    pub side: Option<u64>,
    /// For a road graph.
    pub streets: Streets,
    /// For a chain, this many vertices, in place of the scale.
    pub length: Option<u64>,
}

impl GraphSpec {
    /// With natural ids, from seed 1.
    pub const fn new(kind: Kind, scale: u32) -> GraphSpec {
        GraphSpec {
            kind,
            scale,
            seed: 1,
            ids: Ids::Natural,
            directory_links: None,
            side: None,
            streets: Streets::USUAL,
            length: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// 16 edges a vertex, skewed in both directions, without locality.
    PowerLaw,
    /// About 16 links a page, most of them within a site; dangling pages, and a few huge hubs.
    Web,
    /// A weighted street grid with gaps and fast roads.
    Road,
    /// An edge from each vertex to the next: the longest component that so many vertices can make.
    Chain,
    /// Matches between records, weighted by probability, whose components are known: see [`Labels`].
    Duplicates,
}

/// How vertices are named. The graph's structure is the same under each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ids {
    /// From 0 up, in the order that has the graph's locality.
    Natural,
    /// Shuffled among the numbers below the next power of two.
    Scrambled,
    /// Any 64-bit numbers.
    Random,
}

impl Kind {
    pub const NAMES: [(&str, Kind); 5] = [
        ("power-law", Kind::PowerLaw),
        ("web", Kind::Web),
        ("road", Kind::Road),
        ("chain", Kind::Chain),
        ("duplicates", Kind::Duplicates),
    ];
}

impl Ids {
    pub const NAMES: [(&str, Ids); 3] =
        [("natural", Ids::Natural), ("scrambled", Ids::Scrambled), ("random", Ids::Random)];
}

/// Why there is no such graph.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadSpec(String);
