//! Runs a vertex program in Python, which was compiled to a shared library or else is interpreted (`interpreted/`).
//!
//! The library describes itself in a manifest (`manifest.rs`), and has a few functions with a C interface
//! (`abi.rs`). `program.rs` makes an ordinary [`Program`](lockstep_program::Program) of those, so that it is
//! placed, saved and recovered like any other. The engine's types are fixed when it is compiled, and a
//! library's only when it is loaded, so the engine is compiled for a few shapes (`shapes.rs`), and a library
//! gets the first that fits.

mod abi;
mod arena;
mod callbacks;
mod interpreted;
mod library;
mod loaded;
mod manifest;
mod ordered;
mod parameters;
mod program;
mod record;
mod shape;
mod shapes;
mod wide;
mod words;

pub use interpreted::{Interpreters, python, reason_to_interpret};
pub use library::Library;
pub use loaded::{Loaded, code_in};

#[cfg(test)]
mod tests;
