//! The built-in programs. They use the public trait and nothing else, as a user's would.

mod bfs;
mod biased_pagerank;
mod cdlp;
mod checksum;
mod harmonic;
mod kcore;
mod louvain;
mod neighbours;
mod order;
mod pagerank;
mod predecessors;
mod scc;
mod search;
mod sssp;
mod tally;
mod triangles;
mod wcc;

pub use bfs::BreadthFirst;
pub use biased_pagerank::{PersonalisedPageRank, WeightedPageRank};
pub use cdlp::Communities;
pub use checksum::Checksum;
pub use harmonic::Harmonic;
pub use kcore::CoreNumbers;
pub use louvain::Louvain;
pub use pagerank::{PageRank, Total};
pub use predecessors::ShortestPathTree;
pub use scc::StrongComponents;
pub use search::{DistanceSearch, EachSource, NearestSearch, RouteSearch};
pub use sssp::ShortestPaths;
pub use triangles::{Clustering, TriangleSearch, Triangles};
pub use wcc::{Components, SizedComponents};
