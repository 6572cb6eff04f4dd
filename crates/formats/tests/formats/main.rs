//! The crate through its public interface, on real files.

mod as_saved;
mod bvgraph;
mod columns;
mod compressed;
mod dimacs;
mod first_lines;
mod folders;
mod foreign;
mod generated;
mod initial;
mod listing;
mod matrix_market;
mod other_writers;
mod output;
mod parquet;
mod parquet_encodings;
mod random_tables;
mod room;
mod round_trip;
mod schema;
mod several;
mod splits;
mod strings;
mod support;
mod text;
mod two_readings;
