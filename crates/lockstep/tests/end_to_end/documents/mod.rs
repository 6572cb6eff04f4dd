//! The documents and the benchmarks' scripts stay true to the code.

mod benchmark;
mod guarantees;
mod operations;
mod readme;
