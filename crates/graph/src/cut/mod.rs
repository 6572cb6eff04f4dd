//! The first stage: from samples of the input to the ranges of ids, and the hubs.

pub mod choose;
pub mod cuts;
pub mod hubs;
pub mod mix;
pub mod ranges;
pub mod sample;
