//! Lockstep runs one small function for each vertex of a graph that is too large for one machine.
//!
//! This is the crate that a vertex program depends on. The built-in [`programs`] are written against
//! what is exported here and nothing else, so each is also an example.

pub use lockstep_program::*;
pub use lockstep_programs as programs;
