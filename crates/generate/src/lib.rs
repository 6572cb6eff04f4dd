//! Seeded graphs for tests and benchmarks.
//!
//! A [`GraphSpec`] names one graph, on any machine and however it is cut into files or threads. The
//! out-edges of each vertex are a function of the seed and that vertex alone, so a [`Graph`] gives any
//! range of them without the rest, in constant memory. [`generate`] writes them all to files.

mod files;
mod graph;
mod power_law;
mod random;
mod road;
#[cfg(test)]
mod tests;
mod web;

use std::ops::RangeInclusive;

pub use files::{Generated, generate};
pub use graph::{Edge, Graph};

/// Above these, the 53 bits of an `f64` could no longer single out a vertex.
pub const SCALES: RangeInclusive<u32> = 2..=40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GraphSpec {
    pub kind: Kind,
    /// The graph has about 2^scale vertices.
    pub scale: u32,
    pub seed: u64,
    pub ids: Ids,
    /// For a web graph, how many out-links its one directory page has; `None` for just a few.
    pub directory_links: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// 16 edges a vertex, skewed in both directions, without locality.
    PowerLaw,
    /// About 16 links a page, most of them within a site; dangling pages, and a few huge hubs.
    Web,
    /// A weighted street grid with gaps and fast roads.
    Road,
}

/// How vertices are named. The graph's structure is the same under each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ids {
    /// From 0 to 2^scale, in the order that has the graph's locality.
    Natural,
    /// The same numbers, shuffled.
    Scrambled,
    /// Any 64-bit numbers.
    Random,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    BadSpec(String),
    #[error("{0} is not empty; choose another folder, or empty this one")]
    OutputInUse(String),
    #[error(transparent)]
    Store(#[from] lockstep_store::Error),
    #[error("could not write the edges: {0}")]
    Write(#[from] std::io::Error),
}
