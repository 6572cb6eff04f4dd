//! The crate through its public interface, on real files.

mod bvgraph;
mod compressed;
mod dimacs;
mod generated;
mod initial;
mod listing;
mod output;
mod parquet;
mod splits;
mod strings;
mod support;
mod text;
