//! What is measured while supersteps run.

pub mod recorder;
pub mod stopwatch;
