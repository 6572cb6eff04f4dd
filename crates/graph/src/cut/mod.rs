//! The first stage: from samples of the input to the ranges of ids, and the hubs.

pub mod choose;
pub mod hubs;
pub mod mix;
pub mod partitioning;
pub mod ranges;
pub mod sample;
