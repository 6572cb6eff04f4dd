//! What a job can read and write, and what it says of input that is bad.

mod bad_input;
mod buckets;
mod bvgraph;
mod columns;
mod formats;
mod generated;
mod initial;
mod several;
mod signed_ids;
mod string_ids;
