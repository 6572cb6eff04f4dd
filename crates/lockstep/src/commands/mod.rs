//! What each command does, once its options are parsed.

pub mod completions;
pub mod demo;
pub mod doctor;
pub mod graphs;
pub mod job;
pub mod prepare;
pub mod run;
pub mod serve;
