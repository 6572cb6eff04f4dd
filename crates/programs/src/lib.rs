//! The built-in programs. They use the public trait and nothing else, as a user's would.

mod checksum;
mod pagerank;
mod predecessors;
mod sssp;
mod wcc;

pub use checksum::Checksum;
pub use pagerank::PageRank;
pub use predecessors::ShortestPathTree;
pub use sssp::ShortestPaths;
pub use wcc::Components;
