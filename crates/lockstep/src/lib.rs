//! Lockstep runs one small function for each vertex of a graph that is too large for one machine.
//!
//! This is the crate that a vertex program depends on. The built-in [`programs`] are written against
//! what is exported here and nothing else, so each is also an example.

// These macros panic on a closed pipe. `display::result` and `display::note` do not.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod args;
mod choice;
mod commands;
mod display;
mod driven;
mod local;
mod logging;
mod own_binary;
mod own_build;

#[doc(hidden)]
pub use commands::command;
pub use lockstep_program::*;
pub use lockstep_programs as programs;
pub use own_binary::main;
