//! What tests need to meet the real world: an [`S3Server`], a [`Proxy`] that breaks connections on
//! command, and a [`python`] with DuckDB, Polars and pyarrow.
//!
//! Nothing here is a mock, and nothing is skipped: a missing tool fails the test and says how to get it.

mod bvgraph;
mod hostile;
mod proxy;
mod s3;
mod tools;

pub use bvgraph::{crawl_edges, write_bvgraph};
pub use hostile::nested_parquet;
pub use proxy::{Direction, Proxy, Stall};
pub use s3::S3Server;
pub use tools::{python, weed};
